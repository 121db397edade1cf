package dev.stagewrite.query.input;

import dev.stagewrite.query.input.parquet.ParquetField;
import dev.stagewrite.query.input.parquet.ParquetFooter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.BigInteger;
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
    try (DataInputStream input = new DataInputStream(new ByteArrayInputStream(content))) {
      ValueRange range = ValueRange.UNKNOWN;
      for (int index = 0; index <= fieldIndex; index++) {
        range =
            new ValueRange(
                readBound(input), readBound(input), input.readBoolean(), input.readBoolean());
      }
      return range;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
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

  private static @Nullable Object readBound(DataInputStream input) throws IOException {
    int length = input.readByte();
    if (length == UNKNOWN) {
      return null;
    }
    byte[] bytes = input.readNBytes(length);
    int scale = input.readShort();
    return scale == TEXT_SCALE ? bytes : new BigDecimal(new BigInteger(bytes), scale);
  }
}
