package dev.stagewrite.exchange;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.RecordFormat;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The records of consecutive batches of one stage, transposed. Its table has a row for each segment
 * index, so a consumer reads only the rows of its partitions. A row lists the batches that have
 * that segment, and ends with its CRC32C.
 *
 * @param sizes the total size of the segments of each index
 * @param rowCounts their total number of rows
 * @param rowOffsets where each row of the table starts, and after the last the table's size
 * @param table null if it is so large that it is stored in {@link IndexTables}
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record IndexGroup(
    List<Producer> producers,
    long[] sizes,
    long[] rowCounts,
    int[] rowOffsets,
    byte @Nullable [] table) {
  static final RecordFormat<IndexGroup> FORMAT =
      RecordFormat.of("exchange index", IndexGroup.class);

  private static final int ENTRY_BYTES = Short.BYTES + 3 * Long.BYTES + Integer.BYTES;

  /** The heap of a {@link Producer} with its location. */
  private static final int PRODUCER_BYTES = 320;

  /**
   * What one batch wrote. {@code location} is null if it had no rows, or its record has the {@code
   * content}.
   */
  record Producer(
      int batchIndex,
      @Nullable Location location,
      byte @Nullable [] content,
      int indexCount,
      long sizeBytes,
      long rowCount,
      long decodedBytes) {}

  static IndexGroup of(List<Fragment> fragments) {
    List<Producer> producers = new ArrayList<>();
    List<ExchangeOutput> outputs = fragments.stream().map(ExchangeOutput::of).toList();
    int rowCount = outputs.stream().mapToInt(ExchangeOutput::indexCount).max().orElse(0);
    long[] sizes = new long[rowCount];
    long[] rowCounts = new long[rowCount];
    int[] rowOffsets = new int[rowCount + 1];
    for (Fragment fragment : fragments) {
      ExchangeOutput output = outputs.get(producers.size());
      List<Segment> segments = output.decodeSegments();
      producers.add(
          new Producer(
              fragment.batchIndex(),
              fragment.files().isEmpty() ? null : fragment.files().get(0).location(),
              output.content(),
              output.indexCount(),
              segments.stream().mapToLong(Segment::length).sum(),
              segments.stream().mapToLong(Segment::rowCount).sum(),
              output.decodedBytes()));
      for (Segment segment : segments) {
        sizes[segment.index()] += segment.length();
        rowCounts[segment.index()] += segment.rowCount();
        rowOffsets[segment.index() + 1] += ENTRY_BYTES;
      }
    }
    for (int row = 0; row < rowCount; row++) {
      rowOffsets[row + 1] += rowOffsets[row] + Integer.BYTES;
    }
    return new IndexGroup(
        producers, sizes, rowCounts, rowOffsets, encodeTable(outputs, rowOffsets));
  }

  private static byte[] encodeTable(List<ExchangeOutput> outputs, int[] rowOffsets) {
    ByteBuffer table = ByteBuffer.allocate(rowOffsets[rowOffsets.length - 1]);
    int[] positions = rowOffsets.clone();
    for (int producer = 0; producer < outputs.size(); producer++) {
      for (Segment segment : outputs.get(producer).decodeSegments()) {
        table.position(positions[segment.index()]).putShort((short) producer);
        table.putLong(segment.offset()).putLong(segment.length()).putLong(segment.rowCount());
        table.putInt(segment.crc32c());
        positions[segment.index()] += ENTRY_BYTES;
      }
    }
    for (int row = 0; row < rowOffsets.length - 1; row++) {
      table.putInt(
          positions[row],
          computeChecksum(table.slice(rowOffsets[row], positions[row] - rowOffsets[row])));
    }
    return table.array();
  }

  private static int computeChecksum(ByteBuffer entries) {
    CRC32C checksum = new CRC32C();
    checksum.update(entries.duplicate());
    return (int) checksum.getValue();
  }

  int estimateHeapBytes() {
    return producers.stream()
            .mapToInt(
                producer ->
                    PRODUCER_BYTES + (producer.content() == null ? 0 : producer.content().length))
            .sum()
        + sizes.length * (2 * Long.BYTES + Integer.BYTES)
        + (table == null ? 0 : table.length);
  }

  IndexGroup withoutTable() {
    return new IndexGroup(producers, sizes, rowCounts, rowOffsets, null);
  }

  /**
   * Returns for each producer its segments with indexes from {@code firstRow} to before {@code
   * endRow}.
   */
  List<SegmentList> readSegments(
      IndexTables tables, Location tableLocation, int firstRow, int endRow) {
    int start = rowOffsets[firstRow];
    int length = rowOffsets[endRow] - start;
    ByteBuffer rows =
        table != null
            ? ByteBuffer.wrap(table).slice(start, length)
            : tables.readRange(tableLocation, rowOffsets[sizes.length], start, start + length);
    List<SegmentList> segments = Stream.generate(SegmentList::new).limit(producers.size()).toList();
    for (int row = firstRow; row < endRow; row++) {
      int end = rowOffsets[row + 1] - Integer.BYTES;
      ByteBuffer entries = rows.slice(rowOffsets[row] - start, end - rowOffsets[row]);
      if (computeChecksum(entries) != rows.getInt(end - start)) {
        throw StagewriteException.of(
            ErrorCode.CORRUPT_DATA, "Row %d of exchange index %s is corrupt", row, tableLocation);
      }
      while (entries.hasRemaining()) {
        segments
            .get(entries.getShort())
            .add(
                new Segment(
                    row,
                    entries.getLong(),
                    entries.getLong(),
                    entries.getLong(),
                    entries.getInt()));
      }
    }
    return segments;
  }
}
