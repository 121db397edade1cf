package dev.stagewrite.exchange;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.exchange.block.BlockInput;
import dev.stagewrite.exchange.block.BlockOutput;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The {@code producer} of the fragment record of a batch that wrote to an exchange.
 *
 * @param indexCount one more than the highest index that a segment could have
 * @param decodedBytes the size of the rows in DuckDB's vectors
 * @param digest a hash of the rows, by which another attempt's output can stand in for this one
 * @param isUnreduced whether the batch ran its stage's {@code unreducedSql}
 * @param encodedSegments for each segment its index, length, row count and CRC32C, as varints
 * @param content the segments, if they are so small that the record holds them in place of an
 *     object
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record ExchangeOutput(
    int indexCount,
    long decodedBytes,
    String digest,
    boolean isUnreduced,
    byte[] encodedSegments,
    byte @Nullable [] content) {
  static ExchangeOutput of(
      int indexCount, long decodedBytes, long digest, boolean isUnreduced, List<Segment> segments) {
    BlockOutput output = new BlockOutput();
    for (Segment segment : segments) {
      output.writeVarint(segment.index());
      output.writeVarint(segment.length());
      output.writeVarint(segment.rowCount());
      output.writeVarint(Integer.toUnsignedLong(segment.crc32c()));
    }
    return new ExchangeOutput(
        indexCount,
        decodedBytes,
        Long.toHexString(digest),
        isUnreduced,
        output.toByteArray(),
        null);
  }

  /** Returns the output that a record describes. */
  public static ExchangeOutput of(Fragment fragment) {
    return Json.decodeTree(
        requireNonNull(fragment.producer()),
        ExchangeOutput.class,
        "of batch " + fragment.batchIndex());
  }

  /** Returns the segments, which adjoin in index order. */
  List<Segment> decodeSegments() {
    List<Segment> segments = new ArrayList<>();
    long offset = 0;
    for (BlockInput input = new BlockInput(encodedSegments, 0); input.hasRemaining(); ) {
      Segment segment =
          new Segment(
              (int) input.readVarint(),
              offset,
              input.readVarint(),
              input.readVarint(),
              (int) input.readVarint());
      segments.add(segment);
      offset += segment.length();
    }
    return segments;
  }

  /** Returns whether each segment of {@code other} can stand in for this output's. */
  boolean hasSameRows(ExchangeOutput other) {
    return digest.equals(other.digest)
        && indexCount == other.indexCount
        && getRowCounts().equals(other.getRowCounts());
  }

  private Map<Integer, Long> getRowCounts() {
    return decodeSegments().stream().collect(Collectors.toMap(Segment::index, Segment::rowCount));
  }

  /** Returns the same output with its segments in the record. */
  public ExchangeOutput withContent(Payload payload) {
    ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(payload.getSizeBytes()));
    payload.getBuffers().forEach(bytes::put);
    return new ExchangeOutput(
        indexCount, decodedBytes, digest, isUnreduced, encodedSegments, bytes.array());
  }

  /** Returns the number of rows that any batch wrote, to its files or into its record. */
  public static long countRows(Fragment fragment) {
    JsonNode producer = fragment.producer();
    return producer != null && producer.has("content")
        ? of(fragment).decodeSegments().stream().mapToLong(Segment::rowCount).sum()
        : fragment.sumRowCounts();
  }

  /** Returns the fraction of all rows by which the largest partition exceeds the mean. */
  public double computeSkew() {
    LongSummaryStatistics rowCounts =
        decodeSegments().stream().mapToLong(Segment::rowCount).summaryStatistics();
    return rowCounts.getCount() == 0
        ? 0
        : (double) rowCounts.getMax() / (double) rowCounts.getSum() - 1.0 / indexCount;
  }
}
