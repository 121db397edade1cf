package dev.stagewrite.query.exchange;

import dev.stagewrite.core.storage.Location;
import java.util.ArrayList;
import java.util.List;

/**
 * The table of contents of a map batch's object, stored in its fragment record. The object is a
 * concatenation of Parquet files, called segments, each with rows of one bucket, in bucket order.
 * The three arrays have one element for each segment.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared; a reducer holds millions of elements.
record Segments(short[] buckets, long[] lengths, int[] crc32cs) {
  /** The byte range of one segment. */
  record Range(Location location, long offset, long length, int crc32c) {}

  /**
   * Returns the segments of {@code bucket} in the object at {@code location}. They adjoin, and are
   * in the order of their rows.
   */
  List<Range> findRanges(Location location, int bucket) {
    List<Range> ranges = new ArrayList<>();
    long offset = 0;
    for (int index = 0; index < buckets.length; index++) {
      if (buckets[index] == bucket) {
        ranges.add(new Range(location, offset, lengths[index], crc32cs[index]));
      }
      offset += lengths[index];
    }
    return ranges;
  }
}
