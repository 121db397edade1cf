package org.duckdb;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.sql.SQLException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Bulk access to a flat vector of a {@link StagewriteScalarFunction}. The driver's vectors take a
 * lock and check the type for each value, and return decimals as objects.
 */
public final class StagewriteVector {
  private static final int STRING_BYTES = 16;
  private static final int INLINE_STRING_BYTES = 12;

  private final ByteBuffer pointer;
  private final int rowCount;
  private final DuckDBVectorTypeInfo type;
  private final ByteBuffer data;
  private @Nullable ByteBuffer validity;

  StagewriteVector(ByteBuffer pointer, int rowCount) throws SQLException {
    this.pointer = pointer;
    this.rowCount = rowCount;
    type = DuckDBVectorTypeInfo.fromVector(pointer);
    data =
        DuckDBBindings.duckdb_vector_get_data(pointer, (long) rowCount * type.widthBytes)
            .order(ByteOrder.LITTLE_ENDIAN);
    validity = DuckDBBindings.duckdb_vector_get_validity(pointer, rowCount);
  }

  public DuckDBColumnType getType() {
    return type.columnType;
  }

  public int getWidthBytes() {
    return type.widthBytes;
  }

  /** Returns 0 for a type other than DECIMAL. */
  public int getScale() {
    return type.columnType == DuckDBColumnType.DECIMAL ? type.decimalMeta.scale : 0;
  }

  public ByteBuffer getData() {
    return data;
  }

  public boolean isNull(int row) {
    return validity != null && (validity.get(row >>> 3) >> (row & 7) & 1) == 0;
  }

  public void setNull(int row) {
    ByteBuffer mask = validity;
    if (mask == null) {
      DuckDBBindings.duckdb_vector_ensure_validity_writable(pointer);
      mask = DuckDBBindings.duckdb_vector_get_validity(pointer, rowCount);
      validity = mask;
    }
    mask.put(row >>> 3, (byte) (mask.get(row >>> 3) & ~(1 << (row & 7))));
  }

  public byte[] getString(int row) {
    int length = data.getInt(STRING_BYTES * row);
    if (length > INLINE_STRING_BYTES) {
      return DuckDBBindings.duckdb_vector_get_string(data, row);
    }
    byte[] bytes = new byte[length];
    for (int index = 0; index < length; index++) {
      bytes[index] = data.get(STRING_BYTES * row + Integer.BYTES + index);
    }
    return bytes;
  }

  /** Stores the first {@code length} of {@code bytes}, which must be UTF-8. */
  public void setString(int row, byte[] bytes, int length) {
    if (length > INLINE_STRING_BYTES) {
      DuckDBBindings.duckdb_vector_assign_string_element_len(
          pointer, row, Arrays.copyOf(bytes, length));
      return;
    }
    data.putLong(STRING_BYTES * row, length).putLong(STRING_BYTES * row + Long.BYTES, 0);
    for (int index = 0; index < length; index++) {
      data.put(STRING_BYTES * row + Integer.BYTES + index, bytes[index]);
    }
  }
}
