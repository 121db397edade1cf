package dev.stagewrite.exchange.block;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Verified blocks in a local file. Each extent is a run of blocks of one exchange partition. A
 * batch can have millions, so they lie in primitive arrays. Immutable and thread-safe.
 */
public final class BlockFile {
  /** A file without rows. */
  public static final BlockFile EMPTY = new Builder().build(null);

  private static final int READ_BYTES = 64 << 10;

  /** The offset, length and row count of an extent. */
  private static final int WORD_COUNT = 3;

  private final @Nullable Path path;
  private final long[] words;

  /**
   * For each selected extent its partition in the high and its index in the low half, ascending.
   */
  private final long[] keys;

  private final long sizeBytes;
  private final long rowCount;

  /** Collects extents in the order of their rows. */
  public static final class Builder {
    private final LongStream.Builder words = LongStream.builder();
    private final LongStream.Builder keys = LongStream.builder();
    private int extentCount;

    /** Adds an extent after the earlier ones. */
    public Builder addExtent(int partition, long offset, long length, long rowCount) {
      words.add(offset).add(length).add(rowCount);
      keys.add(((long) partition << Integer.SIZE) | extentCount++);
      return this;
    }

    /** Returns the extents of the file at {@code path}, which is null only if there are none. */
    public BlockFile build(@Nullable Path path) {
      return new BlockFile(path, words.build().toArray(), keys.build().sorted().toArray());
    }
  }

  /** Describes a file of one partition. */
  public BlockFile(Path path, long sizeBytes, long rowCount) {
    this(path, new long[] {0, sizeBytes, rowCount}, new long[1]);
  }

  private BlockFile(@Nullable Path path, long[] words, long[] keys) {
    this.path = path;
    this.words = words;
    this.keys = keys;
    sizeBytes = Arrays.stream(keys).map(key -> words[WORD_COUNT * (int) key + 1]).sum();
    rowCount = Arrays.stream(keys).map(key -> words[WORD_COUNT * (int) key + 2]).sum();
  }

  public @Nullable Path getPath() {
    return path;
  }

  /** Returns the number of rows in all extents. */
  public long countRows() {
    return rowCount;
  }

  /** Returns the size of all extents. */
  public long sumSizeBytes() {
    return sizeBytes;
  }

  /** Opens the concatenated extents. */
  DataInputStream openStream() throws IOException {
    if (path == null) {
      return new DataInputStream(InputStream.nullInputStream());
    }
    int[] starts = Arrays.stream(keys).mapToInt(key -> WORD_COUNT * (int) key).sorted().toArray();
    return new DataInputStream(
        new BufferedInputStream(
            new ExtentStream(
                path,
                Arrays.stream(starts).mapToLong(start -> words[start]).toArray(),
                Arrays.stream(starts).mapToLong(start -> words[start + 1]).toArray()),
            (int) Math.min(READ_BYTES, sizeBytes + 1)));
  }

  /** Returns the blocks of the partitions from {@code first} to before {@code end}. */
  public BlockFile selectPartitions(int first, int end) {
    return new BlockFile(
        path, words, Arrays.copyOfRange(keys, countExtentsBelow(first), countExtentsBelow(end)));
  }

  private int countExtentsBelow(int partition) {
    int index = Arrays.binarySearch(keys, (long) partition << Integer.SIZE);
    return index < 0 ? -index - 1 : index;
  }
}
