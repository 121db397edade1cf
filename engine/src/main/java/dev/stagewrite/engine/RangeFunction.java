package dev.stagewrite.engine;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.duckdb.StagewriteScalarFunction;
import org.duckdb.StagewriteVector;

/**
 * Finds the range of a sort key among sorted bounds, for which an ASOF join takes 2 µs a row.
 *
 * <p>The arguments are the bounds in hex, joined by commas; their digest; the key in hex; and a
 * fraction from 0 to below 1. The first two are the same for all rows. A key's range is the number
 * of bounds up to it. But n equal bounds leave n - 1 ranges empty, among which the fraction divides
 * the keys that equal them. Those ranges form a <em>block</em>, and every other range is a block of
 * its own. The result has the block's first range in its high 32 bits, and the key's range in the
 * low ones.
 */
public final class RangeFunction implements StagewriteScalarFunction {
  /** The name by which SQL calls the function. */
  public static final String NAME = "stagewrite_find_range";

  private static final int STRING_BYTES = 16;

  private volatile Bounds cachedBounds = new Bounds("", List.of(), List.of(0));

  /** Distinct {@code keys}, and for each of them and the end, the number of bounds below it. */
  private record Bounds(String digest, List<byte[]> keys, List<Integer> ranks) {}

  @Override
  public void computeChunk(
      List<StagewriteVector> arguments, int rowCount, StagewriteVector output) {
    Bounds bounds = loadBounds(arguments.get(0), arguments.get(1));
    ByteBuffer keys = arguments.get(2).getData();
    ByteBuffer fractions = arguments.get(3).getData();
    byte[] key = new byte[StringLayout.MAXIMUM_INLINE_BYTES];
    for (int row = 0; row < rowCount; row++) {
      int length = keys.getInt(STRING_BYTES * row);
      if (length <= StringLayout.MAXIMUM_INLINE_BYTES) {
        keys.get(STRING_BYTES * row + Integer.BYTES, key, 0, length);
      } else {
        key = length > key.length ? new byte[2 * length] : key;
        NativeMemory.copyToArray(keys.getLong(STRING_BYTES * row + Long.BYTES), key, 0, length);
      }
      output
          .getData()
          .putLong(
              Long.BYTES * row,
              findRange(bounds, key, length, fractions.getDouble(Double.BYTES * row)));
    }
  }

  private static long findRange(Bounds bounds, byte[] key, int length, double fraction) {
    int low = 0;
    int high = bounds.keys().size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      byte[] bound = bounds.keys().get(middle);
      int order = Arrays.compareUnsigned(key, 0, length, bound, 0, bound.length);
      if (order == 0) {
        long first = bounds.ranks().get(middle) + 1L;
        long emptyCount = bounds.ranks().get(middle + 1) - first;
        return first << Integer.SIZE | (first + (long) (fraction * (double) emptyCount));
      }
      low = order > 0 ? middle + 1 : low;
      high = order > 0 ? high : middle;
    }
    long range = bounds.ranks().get(low);
    return range << Integer.SIZE | range;
  }

  private Bounds loadBounds(StagewriteVector text, StagewriteVector digests) {
    String digest = new String(digests.getString(0), US_ASCII);
    Bounds bounds = cachedBounds;
    if (!bounds.digest().equals(digest)) {
      bounds = new Bounds(digest, new ArrayList<>(), new ArrayList<>());
      String joined = new String(text.getString(0), US_ASCII);
      String[] items = joined.isEmpty() ? new String[0] : joined.split(",", -1);
      for (int index = 0; index < items.length; index++) {
        if (index == 0 || !items[index].equals(items[index - 1])) {
          bounds.keys().add(items[index].getBytes(US_ASCII));
          bounds.ranks().add(index);
        }
      }
      bounds.ranks().add(items.length);
      cachedBounds = bounds;
    }
    return bounds;
  }
}
