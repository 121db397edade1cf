package org.duckdb;

import dev.stagewrite.engine.NativeMemory;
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

  public boolean mayHaveNulls() {
    return validity != null;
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
    byte[] bytes = new byte[length];
    if (length > INLINE_STRING_BYTES) {
      NativeMemory.copyToArray(data.getLong(STRING_BYTES * row + Long.BYTES), bytes, 0, length);
      return bytes;
    }
    long head = data.getLong(STRING_BYTES * row + Integer.BYTES);
    int tail = data.getInt(STRING_BYTES * row + INLINE_STRING_BYTES);
    for (int index = 0; index < length; index++) {
      bytes[index] = (byte) ((index < Long.BYTES ? head : tail) >>> (Byte.SIZE * (index & 7)));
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
    long head = length;
    long tail = 0;
    for (int index = 0; index < Math.min(length, Integer.BYTES); index++) {
      head |= (bytes[index] & 0xffL) << (Byte.SIZE * (Integer.BYTES + index));
    }
    for (int index = Integer.BYTES; index < length; index++) {
      tail |= (bytes[index] & 0xffL) << (Byte.SIZE * (index - Integer.BYTES));
    }
    data.putLong(STRING_BYTES * row, head).putLong(STRING_BYTES * row + Long.BYTES, tail);
  }
}
