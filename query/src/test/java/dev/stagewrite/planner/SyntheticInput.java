package dev.stagewrite.planner;

import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.RangeSink;
import dev.stagewrite.core.table.TableIdentity;
import dev.stagewrite.engine.Column;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.parquet.predicate.InputFilter;
import dev.stagewrite.parquet.predicate.ValueRange;
import dev.stagewrite.planner.source.InputSource;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/**
 * An input "e" of any size, whose Parquet files are computed when they are read. The column "k" is
 * run-length encoded, and its largest key in a row group is the smallest in the next. The column
 * "padding" takes the rest of each row group, and has no valid pages.
 *
 * @param runLength the number of rows with one key in one row group
 */
record SyntheticInput(int fileCount, int groupsPerFile, long groupBytes, int runLength)
    implements InputSource {
  static final int KEYS_PER_GROUP = 5;

  private static final byte[] MAGIC = "PAR1".getBytes(StandardCharsets.US_ASCII);
  private static final int FOOTER_BYTES_PER_GROUP = 512;

  /** Returns the key at {@code keyIndex} in the row group with a table-wide {@code groupIndex}. */
  static long getKey(long groupIndex, int keyIndex) {
    return groupIndex * (KEYS_PER_GROUP - 1) + keyIndex;
  }

  static int getFileIndex(Location location) {
    return Integer.parseInt(location.getName());
  }

  long getGroupOffset(int groupIndex) {
    return MAGIC.length + groupIndex * groupBytes;
  }

  int getGroupCount() {
    return fileCount * groupsPerFile;
  }

  private long getFileBytes() {
    return getGroupOffset(groupsPerFile) + (long) FOOTER_BYTES_PER_GROUP * (groupsPerFile + 1);
  }

  private String getPrefix() {
    return "s3://synthetic/%d-%d-%d/".formatted(groupsPerFile, groupBytes, runLength);
  }

  @Override
  public List<Column> getColumns() {
    return List.of(new Column("k", "BIGINT"), new Column("padding", "BIGINT"));
  }

  @Override
  public long sumSizeBytes() {
    return fileCount * getFileBytes();
  }

  @Override
  public List<String> getPartitionColumns() {
    return List.of();
  }

  @Override
  public boolean isTable(TableIdentity table) {
    return false;
  }

  @Override
  public PinnedInput pinInput(List<InputFilter> filters) {
    String prefix = getPrefix();
    List<Long> offsets = IntStream.range(0, groupsPerFile).mapToObj(this::getGroupOffset).toList();
    return PinnedInput.ofParquet(
        "e",
        getColumns(),
        IntStream.range(0, fileCount)
            .mapToObj(
                index ->
                    new InputFile(
                        Location.parse(prefix + index),
                        getFileBytes(),
                        "etag",
                        Map.of(),
                        null,
                        null,
                        offsets,
                        null))
            .toList());
  }

  @Override
  public Function<Location, ValueRange> readIntegerRanges(String columnName) {
    return file -> {
      long firstGroup = (long) getFileIndex(file) * groupsPerFile;
      return columnName.equals("k")
          ? new ValueRange(
              BigDecimal.valueOf(getKey(firstGroup, 0)),
              BigDecimal.valueOf(getKey(firstGroup + groupsPerFile, 0)),
              false,
              true)
          : ValueRange.UNKNOWN;
    };
  }

  /** Returns a store with this input's files, and the objects of {@code delegate}. */
  ObjectStore wrapStore(ObjectStore delegate) {
    return new InterceptingObjectStore() {
      @Override
      protected <T> T intercept(
          Operation operation, Location location, Function<ObjectStore, T> request) {
        return request.apply(delegate);
      }

      @Override
      public void readRange(
          Location location, @Nullable String etag, long offset, long length, RangeSink sink) {
        if (!location.uri().startsWith(getPrefix())) {
          delegate.readRange(location, etag, offset, length, sink);
          return;
        }
        try {
          byte[] content = new byte[Math.toIntExact(length)];
          for (Map.Entry<Long, byte[]> extent : encodeFile(getFileIndex(location)).entrySet()) {
            long start = Math.max(offset, extent.getKey());
            long end = Math.min(offset + length, extent.getKey() + extent.getValue().length);
            if (start < end) {
              System.arraycopy(
                  extent.getValue(),
                  (int) (start - extent.getKey()),
                  content,
                  (int) (start - offset),
                  (int) (end - start));
            }
          }
          sink.write(offset, ByteBuffer.wrap(content));
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    };
  }

  /** Returns the bytes of a file that are not zero, by offset. */
  private Map<Long, byte[]> encodeFile(int fileIndex) throws IOException {
    Map<Long, byte[]> extents = new TreeMap<>(Map.of(0L, MAGIC));
    List<RowGroup> rowGroups = new ArrayList<>();
    for (int index = 0; index < groupsPerFile; index++) {
      long firstKey = getKey((long) fileIndex * groupsPerFile + index, 0);
      long offset = getGroupOffset(index);
      ByteArrayOutputStream pages = new ByteArrayOutputStream();
      writeDictionaryPage(pages, firstKey);
      long dataOffset = offset + pages.size();
      writeDataPage(pages);
      extents.put(offset, pages.toByteArray());
      ColumnChunk keys = createChunk("k", dataOffset, pages.size());
      keys.getMeta_data()
          .setDictionary_page_offset(offset)
          .setStatistics(
              new Statistics()
                  .setNull_count(0)
                  .setMin_value(encodeLong(firstKey))
                  .setMax_value(encodeLong(firstKey + KEYS_PER_GROUP - 1)));
      ColumnChunk padding =
          createChunk("padding", offset + pages.size(), groupBytes - pages.size());
      rowGroups.add(new RowGroup(List.of(keys, padding), groupBytes, getGroupRowCount()));
    }
    List<SchemaElement> schema =
        new ArrayList<>(List.of(new SchemaElement("e").setNum_children(2)));
    for (Column column : getColumns()) {
      schema.add(
          new SchemaElement(column.name())
              .setType(Type.INT64)
              .setRepetition_type(FieldRepetitionType.REQUIRED));
    }
    ColumnOrder order = ColumnOrder.TYPE_ORDER(new TypeDefinedOrder());
    ByteArrayOutputStream footer = new ByteArrayOutputStream();
    Util.writeFileMetaData(
        new FileMetaData(1, schema, (long) groupsPerFile * getGroupRowCount(), rowGroups)
            .setColumn_orders(List.of(order, order)),
        footer);
    BytesUtils.writeIntLittleEndian(footer, footer.size());
    footer.write(MAGIC);
    extents.put(getFileBytes() - footer.size(), footer.toByteArray());
    return extents;
  }

  private int getGroupRowCount() {
    return KEYS_PER_GROUP * runLength;
  }

  private ColumnChunk createChunk(String name, long dataOffset, long sizeBytes) {
    return new ColumnChunk(dataOffset)
        .setMeta_data(
            new ColumnMetaData(
                Type.INT64,
                List.of(Encoding.PLAIN, Encoding.RLE_DICTIONARY),
                List.of(name),
                CompressionCodec.UNCOMPRESSED,
                getGroupRowCount(),
                sizeBytes,
                sizeBytes,
                dataOffset));
  }

  private static void writeDictionaryPage(ByteArrayOutputStream output, long firstKey)
      throws IOException {
    int sizeBytes = KEYS_PER_GROUP * Long.BYTES;
    Util.writePageHeader(
        new PageHeader(PageType.DICTIONARY_PAGE, sizeBytes, sizeBytes)
            .setDictionary_page_header(new DictionaryPageHeader(KEYS_PER_GROUP, Encoding.PLAIN)),
        output);
    for (int index = 0; index < KEYS_PER_GROUP; index++) {
      output.write(encodeLong(firstKey + index));
    }
  }

  private void writeDataPage(ByteArrayOutputStream output) throws IOException {
    ByteArrayOutputStream runs = new ByteArrayOutputStream();
    runs.write(BytesUtils.getWidthFromMaxInt(KEYS_PER_GROUP - 1));
    for (int index = 0; index < KEYS_PER_GROUP; index++) {
      BytesUtils.writeUnsignedVarInt(runLength << 1, runs);
      runs.write(index);
    }
    Util.writePageHeader(
        new PageHeader(PageType.DATA_PAGE, runs.size(), runs.size())
            .setData_page_header(
                new DataPageHeader(
                    getGroupRowCount(), Encoding.RLE_DICTIONARY, Encoding.RLE, Encoding.RLE)),
        output);
    runs.writeTo(output);
  }

  private static byte[] encodeLong(long value) {
    return ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN).putLong(value).array();
  }
}
