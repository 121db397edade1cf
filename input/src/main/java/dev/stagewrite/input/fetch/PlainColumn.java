package dev.stagewrite.input.fetch;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.input.text.ValueParser;
import dev.stagewrite.parquet.GeneratedColumn;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimeType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;

/**
 * The values of one column of a {@link ColumnChunkWriter}, as one page in Parquet's plain encoding.
 */
final class PlainColumn {
  private static final int WIDE_DECIMAL_BYTES = 16;
  private static final int INTEGER_DIGITS = 9;

  private final SqlType.Kind kind;
  private final int scale;
  private final SchemaElement element;
  private final Type physicalType;

  /** A boolean takes a byte until the page is written. */
  private ByteBuffer values = ByteBuffer.allocate(64).order(ByteOrder.LITTLE_ENDIAN);

  private byte[] nullFlags = new byte[0];
  private int nullCount;
  private int lastValueOffset;

  PlainColumn(Column column) {
    kind = column.type().getKind();
    scale = kind == SqlType.Kind.DECIMAL ? column.type().getScale() : 0;
    element = createElement(column).setRepetition_type(FieldRepetitionType.OPTIONAL);
    physicalType = element.getType();
  }

  static boolean supportsType(SqlType type) {
    return switch (type.getKind()) {
      case NULL,
          VARCHAR,
          BOOLEAN,
          INTEGER,
          BIGINT,
          DECIMAL,
          DOUBLE,
          DATE,
          TIME,
          TIMESTAMP,
          TIMESTAMPTZ ->
          true;
      default -> false;
    };
  }

  private static SchemaElement createElement(Column column) {
    SchemaElement element = new SchemaElement(column.name());
    SqlType type = column.type();
    TimeUnit unit = TimeUnit.MICROS(new MicroSeconds());
    return switch (type.getKind()) {
      case BOOLEAN -> element.setType(Type.BOOLEAN);
      case INTEGER -> element.setType(Type.INT32);
      case BIGINT -> element.setType(Type.INT64);
      case DOUBLE -> element.setType(Type.DOUBLE);
      case DATE -> element.setType(Type.INT32).setConverted_type(ConvertedType.DATE);
      case TIME ->
          element.setType(Type.INT64).setLogicalType(LogicalType.TIME(new TimeType(false, unit)));
      case TIMESTAMP, TIMESTAMPTZ ->
          element
              .setType(Type.INT64)
              .setLogicalType(
                  LogicalType.TIMESTAMP(new TimestampType(type.equals(SqlType.TIMESTAMPTZ), unit)));
      case DECIMAL -> {
        element
            .setConverted_type(ConvertedType.DECIMAL)
            .setPrecision(type.getPrecision())
            .setScale(type.getScale());
        yield type.getPrecision() > ValueParser.LONG_DIGITS
            ? element.setType(Type.FIXED_LEN_BYTE_ARRAY).setType_length(WIDE_DECIMAL_BYTES)
            : element.setType(type.getPrecision() > INTEGER_DIGITS ? Type.INT64 : Type.INT32);
      }
      default -> element.setType(Type.BYTE_ARRAY).setConverted_type(ConvertedType.UTF8);
    };
  }

  SchemaElement getElement() {
    return element;
  }

  void appendNull(int rowIndex) {
    if (rowIndex >= nullFlags.length) {
      nullFlags = Arrays.copyOf(nullFlags, 2 * rowIndex + 1);
    }
    nullFlags[rowIndex] = 1;
    nullCount++;
  }

  /** Parses and appends a value, and returns the bytes that it takes. */
  int appendValue(byte[] text, int start, int end) {
    lastValueOffset = values.position();
    if (values.remaining() < end - start + WIDE_DECIMAL_BYTES) {
      values =
          ByteBuffer.allocate(2 * lastValueOffset + end - start + WIDE_DECIMAL_BYTES)
              .order(ByteOrder.LITTLE_ENDIAN)
              .put(values.flip());
    }
    switch (kind) {
      case BOOLEAN -> values.put((byte) (ValueParser.parseBoolean(text, start) ? 1 : 0));
      case INTEGER, BIGINT, DECIMAL -> appendNumber(text, start, end);
      case DOUBLE -> values.putDouble(ValueParser.parseDouble(text, start, end));
      case DATE -> values.putInt(ValueParser.parseDate(text, start, end));
      case TIME -> values.putLong(ValueParser.parseTime(text, start, end));
      case TIMESTAMP, TIMESTAMPTZ -> values.putLong(ValueParser.parseTimestamp(text, start, end));
      default -> values.putInt(end - start).put(text, start, end - start);
    }
    return values.position() - lastValueOffset;
  }

  private void appendNumber(byte[] text, int start, int end) {
    if (physicalType == Type.INT32) {
      values.putInt((int) ValueParser.parseUnscaled(text, start, end, scale));
    } else if (physicalType == Type.INT64) {
      values.putLong(ValueParser.parseUnscaled(text, start, end, scale));
    } else if (end - start + scale <= ValueParser.LONG_DIGITS) {
      long unscaled = ValueParser.parseUnscaled(text, start, end, scale);
      values.putLong(unscaled >> (Long.SIZE - 1)).putLong(Long.reverseBytes(unscaled));
    } else {
      BigInteger unscaled = ValueParser.parseWideUnscaled(text, start, end, scale);
      values
          .putLong(Long.reverseBytes(unscaled.shiftRight(Long.SIZE).longValue()))
          .putLong(Long.reverseBytes(unscaled.longValue()));
    }
  }

  /** Removes the latest value or NULL, which is that of {@code rowIndex}. */
  void discardValue(int rowIndex) {
    if (rowIndex < nullFlags.length && nullFlags[rowIndex] != 0) {
      nullFlags[rowIndex] = 0;
      nullCount--;
    } else {
      values.position(lastValueOffset);
    }
  }

  /** Writes the column chunk, which starts at {@code offset} of its file. */
  ColumnMetaData writeChunk(int rowCount, OutputStream output, long offset) throws IOException {
    ByteArrayOutputStream levels = new ByteArrayOutputStream();
    if (nullCount == 0) {
      GeneratedColumn.writeVarint((long) rowCount << 1, levels);
      levels.write(1);
    } else {
      byte[] bits = packBits(Arrays.copyOf(nullFlags, rowCount), rowCount, 0);
      GeneratedColumn.writeVarint((long) bits.length << 1 | 1, levels);
      levels.write(bits);
    }
    boolean isPacked = kind == SqlType.Kind.BOOLEAN;
    byte[] content = isPacked ? packBits(values.array(), values.position(), 1) : values.array();
    int contentBytes = isPacked ? content.length : values.position();
    int pageBytes = Integer.BYTES + levels.size() + contentBytes;
    ByteArrayOutputStream prefix = new ByteArrayOutputStream();
    Util.writePageHeader(
        new PageHeader(PageType.DATA_PAGE, pageBytes, pageBytes)
            .setData_page_header(
                new DataPageHeader(rowCount, Encoding.PLAIN, Encoding.RLE, Encoding.RLE)),
        prefix);
    prefix.write(
        ByteBuffer.allocate(Integer.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putInt(levels.size())
            .array());
    levels.writeTo(prefix);
    prefix.writeTo(output);
    output.write(content, 0, contentBytes);
    long sizeBytes = (long) prefix.size() + contentBytes;
    return new ColumnMetaData(
        physicalType,
        List.of(Encoding.PLAIN, Encoding.RLE),
        List.of(element.getName()),
        CompressionCodec.UNCOMPRESSED,
        rowCount,
        sizeBytes,
        sizeBytes,
        offset);
  }

  /** Sets one bit for each of the first {@code count} flags that equals {@code setValue}. */
  private static byte[] packBits(byte[] flags, int count, int setValue) {
    byte[] bits = new byte[(count + Byte.SIZE - 1) / Byte.SIZE];
    for (int index = 0; index < count; index++) {
      bits[index >> 3] |= (byte) ((flags[index] ^ setValue ^ 1) << (index & 7));
    }
    return bits;
  }

  /**
   * Removes all values. A buffer that was mostly unused is released, because another column may
   * need the memory.
   */
  void clearValues() {
    if (values.position() < values.capacity() / 4) {
      values = ByteBuffer.allocate(values.position()).order(ByteOrder.LITTLE_ENDIAN);
    }
    values.clear();
    nullFlags = new byte[0];
    nullCount = 0;
  }
}
