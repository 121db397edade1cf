package dev.stagewrite.query.exchange;

import dev.stagewrite.core.storage.Location;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The table of contents of a map batch's object, stored in its fragment record. The object is a
 * concatenation of Parquet files, called segments, each with rows of one bucket. The three lists
 * have one element for each segment.
 */
record Segments(List<Integer> buckets, List<Long> lengths, List<Integer> crc32cs) {
  /** The byte range of one segment. */
  record Range(Location location, long offset, long length, int crc32c) {}

  /**
   * Returns the segments of {@code bucket} in the object at {@code location}, in the order of their
   * rows.
   */
  List<Range> findRanges(Location location, int bucket) {
    List<Range> ranges = new ArrayList<>();
    long offset = 0;
    for (int index = 0; index < buckets.size(); index++) {
      if (buckets.get(index) == bucket) {
        ranges.add(new Range(location, offset, lengths.get(index), crc32cs.get(index)));
      }
      offset += lengths.get(index);
    }
    return ranges;
  }

  /** Returns the CRC32C of a file, and copies the file to {@code target}. */
  static int copyFile(Path path, OutputStream target) throws IOException {
    CRC32C checksum = new CRC32C();
    byte[] buffer = new byte[64 * 1024];
    try (InputStream source = Files.newInputStream(path)) {
      for (int length = source.read(buffer); length >= 0; length = source.read(buffer)) {
        checksum.update(buffer, 0, length);
        target.write(buffer, 0, length);
      }
    }
    return (int) checksum.getValue();
  }
}
