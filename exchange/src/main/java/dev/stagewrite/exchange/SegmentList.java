package dev.stagewrite.exchange;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.Objects;
import java.util.RandomAccess;

/** Segments in one primitive array, because a batch can read millions. It only grows. */
final class SegmentList extends AbstractList<Segment> implements RandomAccess {
  private static final int WORD_COUNT = 4;

  private long[] words = new long[WORD_COUNT];
  private int size;

  @Override
  public boolean add(Segment segment) {
    int start = size++ * WORD_COUNT;
    if (start == words.length) {
      words = Arrays.copyOf(words, 2 * start);
    }
    words[start] =
        ((long) segment.index() << Integer.SIZE) | Integer.toUnsignedLong(segment.crc32c());
    words[start + 1] = segment.offset();
    words[start + 2] = segment.length();
    words[start + 3] = segment.rowCount();
    return true;
  }

  @Override
  public Segment get(int index) {
    int start = Objects.checkIndex(index, size) * WORD_COUNT;
    return new Segment(
        (int) (words[start] >>> Integer.SIZE),
        words[start + 1],
        words[start + 2],
        words[start + 3],
        (int) words[start]);
  }

  @Override
  public int size() {
    return size;
  }
}
