package dev.stagewrite.parquet;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;

/** A column of a local copy whose values the source file does not store. */
public sealed interface GeneratedColumn permits BitmapColumn, ConstantColumn, SequenceColumn {
  /** Returns the column's name in the copy. */
  String name();

  /** Returns the column's element of the copy's schema. */
  SchemaElement toElement();

  /**
   * Appends the chunk of the {@code rowCount} rows from the source's row {@code firstRowIndex} to
   * {@code output}, whose first byte will lie at {@code outputOffset} of the copy.
   */
  ColumnMetaData writeChunk(
      long firstRowIndex, long rowCount, ByteArrayOutputStream output, long outputOffset)
      throws IOException;

  /** As {@link #writeChunk}, for a required column whose only page has {@code content}. */
  default ColumnMetaData writeOnlyPage(
      byte[] content,
      Encoding encoding,
      long rowCount,
      ByteArrayOutputStream output,
      long outputOffset)
      throws IOException {
    long offset = outputOffset + output.size();
    Util.writePageHeader(
        new PageHeader(PageType.DATA_PAGE, content.length, content.length)
            .setData_page_header(
                new DataPageHeader(
                    Math.toIntExact(rowCount), encoding, Encoding.RLE, Encoding.RLE)),
        output);
    output.write(content);
    long sizeBytes = outputOffset + output.size() - offset;
    return new ColumnMetaData(
        toElement().getType(),
        List.of(encoding),
        List.of(name()),
        CompressionCodec.UNCOMPRESSED,
        rowCount,
        sizeBytes,
        sizeBytes,
        offset);
  }

  /** Appends an unsigned integer in LEB128. */
  static void writeVarint(long value, ByteArrayOutputStream output) {
    long remainder = value;
    for (; (remainder & ~0x7FL) != 0; remainder >>>= 7) {
      output.write((int) (remainder & 0x7F) | 0x80);
    }
    output.write((int) remainder);
  }
}
