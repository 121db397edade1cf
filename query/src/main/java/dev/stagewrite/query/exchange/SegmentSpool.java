package dev.stagewrite.query.exchange;

import dev.stagewrite.core.storage.Payload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Collects the segments of a map batch in a local file, and presents them in bucket order. */
final class SegmentSpool implements AutoCloseable {
  private final Path path;
  private final List<Segment> segments = new ArrayList<>();
  private long sizeBytes;
  private long rowCount;

  private record Segment(int bucket, long offset, long length, int crc32c) {}

  /** Takes ownership of the empty file at {@code path}. */
  SegmentSpool(Path path) {
    this.path = path;
  }

  /** Adds a Parquet file whose rows follow those of the bucket's earlier segments. */
  void addSegment(int bucket, Payload content, long segmentRowCount) {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.APPEND)) {
      ByteBuffer[] buffers = content.getBuffers().toArray(ByteBuffer[]::new);
      for (long remaining = content.getSizeBytes(); remaining > 0; ) {
        remaining -= channel.write(buffers);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    segments.add(new Segment(bucket, sizeBytes, content.getSizeBytes(), content.getCrc32c()));
    sizeBytes += content.getSizeBytes();
    rowCount += segmentRowCount;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  long getRowCount() {
    return rowCount;
  }

  /** Returns the content of the map batch's object, which is valid until {@link #close}. */
  Payload toPayload() {
    Payload file = Payload.ofFile(path);
    return Payload.of(
        sortSegments().stream()
            .flatMap(
                segment -> file.slice(segment.offset(), segment.length()).getBuffers().stream())
            .toList());
  }

  /** Returns the table of contents of {@link #toPayload}. */
  Segments describeSegments() {
    List<Segment> sorted = sortSegments();
    short[] buckets = new short[sorted.size()];
    for (int index = 0; index < buckets.length; index++) {
      buckets[index] = (short) sorted.get(index).bucket();
    }
    return new Segments(
        buckets,
        sorted.stream().mapToLong(Segment::length).toArray(),
        sorted.stream().mapToInt(Segment::crc32c).toArray());
  }

  private List<Segment> sortSegments() {
    return segments.stream().sorted(Comparator.comparingInt(Segment::bucket)).toList();
  }

  /** Deletes a file whose mapping would otherwise keep its space until it is garbage collected. */
  static void deleteMappedFile(Path mappedPath) {
    try {
      if (Files.exists(mappedPath)) {
        Files.write(mappedPath, new byte[0]);
        Files.delete(mappedPath);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    deleteMappedFile(path);
  }
}
