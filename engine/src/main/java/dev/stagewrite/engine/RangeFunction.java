package dev.stagewrite.engine;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBConnection;
import org.duckdb.StagewriteScalarFunction;
import org.duckdb.StagewriteVector;

/**
 * Finds the range of a sort key among sorted bounds, for which an ASOF join takes 2 µs a row.
 *
 * <p>The arguments are the key in hex, a fraction from 0 to below 1, and the result of {@link
 * #LOADER_NAME}. A key's range is the number of bounds up to it. But n equal bounds leave n - 1
 * ranges empty, among which the fraction divides the keys that equal them. Those ranges form a
 * <em>block</em>, and every other range is a block of its own. The result has the block's first
 * range in its high 32 bits, and the key's range in the low ones.
 */
public final class RangeFunction {
  /** The name by which SQL calls the function. */
  public static final String NAME = "stagewrite_find_range";

  /**
   * The function that takes the bounds in hex, joined by commas, and their digest. A query calls it
   * for one row, since DuckDB copies a constant string for each chunk.
   */
  public static final String LOADER_NAME = "stagewrite_load_bounds";

  private static final int STRING_BYTES = 16;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private volatile Bounds loadedBounds = parseBounds("", 0, "");

  /**
   * The distinct bounds in one array, so that a step of a search misses the cache at most once.
   *
   * @param words {@code width} for each bound: its text, padded with at least one zero byte
   * @param ranks for each bound and the end, the number of bounds below it, with their repetitions
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Bounds(String digest, long id, int width, long[] words, int[] ranks) {}

  private RangeFunction() {}

  static void registerFunctions(DuckDBConnection connection) throws SQLException {
    RangeFunction state = new RangeFunction();
    StagewriteScalarFunction loader = state::loadBounds;
    StagewriteScalarFunction finder = state::findRanges;
    loader.registerFunction(connection, LOADER_NAME, DuckDBColumnType.BIGINT);
    finder.registerFunction(connection, NAME, DuckDBColumnType.BIGINT);
  }

  private synchronized void loadBounds(
      List<StagewriteVector> arguments, int rowCount, StagewriteVector output) {
    String digest = new String(arguments.get(1).getString(0), US_ASCII);
    Bounds previous = loadedBounds;
    if (!previous.digest().equals(digest)) {
      loadedBounds =
          parseBounds(
              digest, previous.id() + 1, new String(arguments.get(0).getString(0), US_ASCII));
    }
    for (int row = 0; row < rowCount; row++) {
      output.getData().putLong(Long.BYTES * row, loadedBounds.id());
    }
  }

  private void findRanges(List<StagewriteVector> arguments, int rowCount, StagewriteVector output) {
    Bounds bounds = loadedBounds;
    long id = arguments.get(2).getData().getLong(0);
    if (id != bounds.id()) {
      throw new IllegalStateException("The bounds with id=" + id + " have been replaced");
    }
    ByteBuffer keys = arguments.get(0).getData();
    ByteBuffer fractions = arguments.get(1).getData();
    byte[] text = new byte[Long.BYTES * bounds.width()];
    long[] key = new long[bounds.width()];
    for (int row = 0; row < rowCount; row++) {
      // A key that is cut here is longer than every bound, so no comparison changes.
      int length = keys.getInt(STRING_BYTES * row);
      int usedLength = Math.min(length, text.length);
      if (length <= StringLayout.MAXIMUM_INLINE_BYTES) {
        keys.get(STRING_BYTES * row + Integer.BYTES, text, 0, usedLength);
      } else {
        NativeMemory.copyToArray(
            keys.getLong(STRING_BYTES * row + Long.BYTES), text, 0, usedLength);
      }
      Arrays.fill(text, usedLength, text.length, (byte) 0);
      readWords(text, key, 0);
      output
          .getData()
          .putLong(
              Long.BYTES * row, findRange(bounds, key, fractions.getDouble(Double.BYTES * row)));
    }
  }

  private static long findRange(Bounds bounds, long[] key, double fraction) {
    long[] words = bounds.words();
    int[] ranks = bounds.ranks();
    int low = 0;
    for (int count = ranks.length - 1; count > 0; ) {
      int half = count >>> 1;
      int offset = (low + half) * key.length;
      // Words of ASCII are not negative, so their differences do not overflow.
      long difference = 0;
      for (int word = 0; word < key.length && difference == 0; word++) {
        difference = words[offset + word] - key[word];
      }
      if (difference == 0) {
        long first = ranks[low + half] + 1L;
        long emptyCount = ranks[low + half + 1] - first;
        return first << Integer.SIZE | (first + (long) (fraction * (double) emptyCount));
      }
      int isAbove = (int) (difference >> (Long.SIZE - 1));
      low += (half + 1) & isAbove;
      count = (count + isAbove) >>> 1;
    }
    return (long) ranks[low] << Integer.SIZE | ranks[low];
  }

  private static Bounds parseBounds(String digest, long id, String joined) {
    String[] items = joined.isEmpty() ? new String[0] : joined.split(",", -1);
    int width = Arrays.stream(items).mapToInt(String::length).max().orElse(0) / Long.BYTES + 1;
    int[] ranks =
        IntStream.rangeClosed(0, items.length)
            .filter(
                index ->
                    index == 0 || index == items.length || !items[index].equals(items[index - 1]))
            .toArray();
    long[] words = new long[width * (ranks.length - 1)];
    for (int index = 0; index < ranks.length - 1; index++) {
      readWords(
          Arrays.copyOf(items[ranks[index]].getBytes(US_ASCII), Long.BYTES * width),
          words,
          width * index);
    }
    return new Bounds(digest, id, width, words, ranks);
  }

  private static void readWords(byte[] text, long[] words, int offset) {
    for (int index = 0; index < text.length / Long.BYTES; index++) {
      words[offset + index] = (long) WORDS.get(text, Long.BYTES * index);
    }
  }
}
