package dev.stagewrite.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** A string column that has the same value in every row. Its chunks take about 50 bytes. */
public record ConstantColumn(String name, @Nullable String value) implements GeneratedColumn {
  @Override
  public SchemaElement toElement() {
    return new SchemaElement(name)
        .setType(Type.BYTE_ARRAY)
        .setConverted_type(ConvertedType.UTF8)
        .setRepetition_type(FieldRepetitionType.OPTIONAL);
  }

  @Override
  public ColumnMetaData writeChunk(
      long firstRowIndex, long rowCount, ByteArrayOutputStream output, long outputOffset)
      throws IOException {
    long dictionaryOffset = outputOffset + output.size();
    byte[] text = value == null ? new byte[0] : value.getBytes(UTF_8);
    int dictionaryBytes = Integer.BYTES + text.length;
    Util.writePageHeader(
        new PageHeader(PageType.DICTIONARY_PAGE, dictionaryBytes, dictionaryBytes)
            .setDictionary_page_header(new DictionaryPageHeader(1, Encoding.PLAIN)),
        output);
    output.write(prefixLength(text));

    long dataOffset = outputOffset + output.size();
    ByteArrayOutputStream page = new ByteArrayOutputStream();
    page.write(prefixLength(encodeRun(rowCount, value == null ? 0 : 1)));
    page.write(1); // The bit width of the dictionary indexes.
    page.write(encodeRun(rowCount, 0));
    Util.writePageHeader(
        new PageHeader(PageType.DATA_PAGE, page.size(), page.size())
            .setData_page_header(
                new DataPageHeader(
                    Math.toIntExact(rowCount),
                    Encoding.RLE_DICTIONARY,
                    Encoding.RLE,
                    Encoding.RLE)),
        output);
    page.writeTo(output);

    long sizeBytes = outputOffset + output.size() - dictionaryOffset;
    return new ColumnMetaData(
            Type.BYTE_ARRAY,
            List.of(Encoding.PLAIN, Encoding.RLE, Encoding.RLE_DICTIONARY),
            List.of(name),
            CompressionCodec.UNCOMPRESSED,
            rowCount,
            sizeBytes,
            sizeBytes,
            dataOffset)
        .setDictionary_page_offset(dictionaryOffset);
  }

  private static byte[] prefixLength(byte[] content) {
    return ByteBuffer.allocate(Integer.BYTES + content.length)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(content.length)
        .put(content)
        .array();
  }

  /** Returns one run of Parquet's RLE encoding for a bit width of 1. */
  private static byte[] encodeRun(long length, int bit) {
    ByteArrayOutputStream run = new ByteArrayOutputStream();
    GeneratedColumn.writeVarint(length << 1, run);
    run.write(bit);
    return run.toByteArray();
  }
}
