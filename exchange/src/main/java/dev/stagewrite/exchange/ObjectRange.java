package dev.stagewrite.exchange;

import dev.stagewrite.core.exchange.ExchangeDirectory;
import dev.stagewrite.core.exchange.RangeRead;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.RangeSink;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Adjoining segments that batch {@code batchIndex} wrote, which one request reads.
 *
 * @param content all segments of the batch, if its record at {@code location} holds them
 * @param objectSizeBytes the size of the whole object; 0 if it is unknown
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record ObjectRange(
    int batchIndex,
    Location location,
    List<Segment> segments,
    byte @Nullable [] content,
    long objectSizeBytes) {
  ObjectRange(int batchIndex, Location location, List<Segment> segments) {
    this(batchIndex, location, segments, null, 0);
  }

  long sumSizeBytes() {
    return segments.stream().mapToLong(Segment::length).sum();
  }

  /** Returns the same segments in an identical object. */
  ObjectRange withLocation(Location newLocation) {
    // A record's content is not at the offsets of its segments, so it cannot be read again.
    return newLocation.equals(location)
        ? this
        : new ObjectRange(batchIndex, newLocation, segments, null, objectSizeBytes);
  }

  /**
   * Passes the bytes of one read of the segments to a sink, at positions from 0, and checks them.
   */
  final class Verifier {
    private final CRC32C checksum = new CRC32C();
    private long nextOffset = segments.get(0).offset();
    private int segmentIndex;
    private int validCount;

    RangeRead createRead(ExchangeDirectory.@Nullable Owner owner, RangeSink sink) {
      long start = segments.get(0).offset();
      return new RangeRead(
          location,
          start,
          sumSizeBytes(),
          (position, data) -> {
            // A retry delivers bytes again, which must not replace the verified ones.
            long repeatedBytes = Math.min(data.remaining(), nextOffset - position);
            data.position(data.position() + (int) repeatedBytes);
            addBytes(data.duplicate());
            sink.write(position + repeatedBytes - start, data);
          },
          objectSizeBytes,
          owner);
    }

    /**
     * Describes the failure of the finished read, unless every segment had its recorded checksum.
     */
    Optional<String> findFailure(Map<Location, String> lossCauses) {
      if (lossCauses.containsKey(location)) {
        return Optional.of("Exchange object " + location + " is lost: " + lossCauses.get(location));
      }
      return validCount == segments.size()
          ? Optional.empty()
          : Optional.of(
              String.format(
                  Locale.ROOT,
                  "Exchange object %s is corrupt: the %d bytes at offset %d do not have the recorded CRC32C",
                  location,
                  sumSizeBytes(),
                  segments.get(0).offset()));
    }

    private void addBytes(ByteBuffer data) {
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
