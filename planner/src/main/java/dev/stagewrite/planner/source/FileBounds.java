package dev.stagewrite.planner.source;

import dev.stagewrite.parquet.ParquetField;
import dev.stagewrite.parquet.ParquetFooter;
import dev.stagewrite.parquet.predicate.ValueRange;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/**
 * The range of each column of one Parquet file, packed into about 20 bytes a column, because the
 * bounds of all files are held until the query's filters are known.
 */
final class FileBounds {
  private static final int MAXIMUM_BOUND_BYTES = 64;
  private static final int UNKNOWN = -1;
  private static final int TEXT_SCALE = Short.MIN_VALUE;
  private static final int FLAG_COUNT = 2;
  private final byte[] content;

  FileBounds(ParquetFooter footer) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (DataOutputStream output = new DataOutputStream(bytes)) {
      for (ParquetField field : footer.getFields()) {
        ValueRange range = new ValueRange(null, null, false, false);
        for (RowGroup rowGroup : footer.getMetadata().getRow_groups()) {
          range = range.mergeWith(ValueRange.of(field, rowGroup));
        }
        writeBound(range.lower(), output);
        writeBound(range.upper(), output);
        output.writeBoolean(range.mayHaveNull());
        output.writeBoolean(range.mayHaveValue());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    content = bytes.toByteArray();
  }

  /** Returns the range of the top-level column at {@code fieldIndex}. */
  ValueRange getRange(int fieldIndex) {
    ByteBuffer input = ByteBuffer.wrap(content);
    for (int index = 0; index < fieldIndex; index++) {
      skipBound(input);
      skipBound(input);
      input.position(input.position() + FLAG_COUNT);
    }
    if (!input.hasRemaining()) {
      return ValueRange.UNKNOWN;
    }
    return new ValueRange(readBound(input), readBound(input), input.get() != 0, input.get() != 0);
  }

  private static void writeBound(@Nullable Object bound, DataOutputStream output)
      throws IOException {
    byte[] bytes =
        bound instanceof BigDecimal number ? number.unscaledValue().toByteArray() : (byte[]) bound;
    if (bytes == null || bytes.length > MAXIMUM_BOUND_BYTES) {
      output.writeByte(UNKNOWN);
      return;
    }
    output.writeByte(bytes.length);
    output.write(bytes);
    output.writeShort(bound instanceof BigDecimal number ? number.scale() : TEXT_SCALE);
  }

  private static void skipBound(ByteBuffer input) {
    int length = input.get();
    input.position(input.position() + (length == UNKNOWN ? 0 : length + Short.BYTES));
  }

  private static @Nullable Object readBound(ByteBuffer input) {
    int length = input.get();
    if (length == UNKNOWN) {
      return null;
    }
    byte[] bytes = new byte[length];
    input.get(bytes);
    int scale = input.getShort();
    return scale == TEXT_SCALE ? bytes : new BigDecimal(new BigInteger(bytes), scale);
  }
}
