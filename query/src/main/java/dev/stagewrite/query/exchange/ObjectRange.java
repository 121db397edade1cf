package dev.stagewrite.query.exchange;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.RangeSink;
import dev.stagewrite.core.table.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Adjoining segments that batch {@code batchIndex} wrote, which one request reads.
 *
 * @param content all segments of the batch, if its record at {@code location} holds them
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record ObjectRange(
    int batchIndex, Location location, List<Segment> segments, byte @Nullable [] content) {
  ObjectRange(int batchIndex, Location location, List<Segment> segments) {
    this(batchIndex, location, segments, null);
  }

  long sumSizeBytes() {
    return segments.stream().mapToLong(Segment::length).sum();
  }

  /**
   * Passes the bytes to {@code sink}, at positions from 0.
   *
   * @throws StagewriteException CORRUPT_DATA if a segment does not have its recorded checksum
   */
  void readSegments(Table table, RangeSink sink) {
    long start = segments.get(0).offset();
    if (content != null) {
      try {
        sink.write(0, ByteBuffer.wrap(content, (int) start, (int) sumSizeBytes()));
        return;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    Verifier verifier = new Verifier();
    table
        .getEnvironment()
        .exchange()
        .readRange(
            table.getStore(),
            location,
            start,
            sumSizeBytes(),
            (position, data) -> {
              // A retry delivers bytes again, which must not replace the verified ones.
              long repeatedBytes = Math.min(data.remaining(), verifier.nextOffset - position);
              data.position(data.position() + (int) repeatedBytes);
              verifier.addBytes(data.duplicate());
              sink.write(position + repeatedBytes - start, data);
            });
    if (verifier.validCount < segments.size()) {
      throw StagewriteException.of(
          ErrorCode.CORRUPT_DATA,
          "Exchange object %s is corrupt: the %d bytes at offset %d do not have the recorded CRC32C",
          location,
          sumSizeBytes(),
          start);
    }
  }

  private final class Verifier {
    final CRC32C checksum = new CRC32C();
    long nextOffset = segments.get(0).offset();
    int segmentIndex;
    int validCount;

    void addBytes(ByteBuffer data) {
      while (data.hasRemaining()) {
        Segment segment = segments.get(segmentIndex);
        long end = segment.offset() + segment.length();
        int length = (int) Math.min(data.remaining(), end - nextOffset);
        checksum.update(data.slice(data.position(), length));
        data.position(data.position() + length);
        nextOffset += length;
        if (nextOffset == end) {
          validCount += (int) checksum.getValue() == segment.crc32c() ? 1 : 0;
          checksum.reset();
          segmentIndex++;
        }
      }
    }
  }
}
