package dev.stagewrite.exchange.block;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Verified blocks in a local file.
 *
 * @param path null if there are no blocks
 */
public record BlockFile(@Nullable Path path, List<Extent> extents) {
  /** A file without rows. */
  public static final BlockFile EMPTY = new BlockFile(null, List.of());

  private static final int READ_BYTES = 64 << 10;

  /** Consecutive blocks of one exchange partition. */
  public record Extent(int partition, long offset, long length, long rowCount) {}

  /** Describes a file of one partition. */
  public BlockFile(Path path, long sizeBytes, long rowCount) {
    this(path, List.of(new Extent(0, 0, sizeBytes, rowCount)));
  }

  /** Returns the number of rows in all extents. */
  public long countRows() {
    return extents.stream().mapToLong(Extent::rowCount).sum();
  }

  /** Returns the size of all extents. */
  public long sumSizeBytes() {
    return extents.stream().mapToLong(Extent::length).sum();
  }

  /** Opens the concatenated extents. */
  DataInputStream openStream() throws IOException {
    return new DataInputStream(
        path == null
            ? InputStream.nullInputStream()
            : new BufferedInputStream(
                new ExtentStream(path, extents), (int) Math.min(READ_BYTES, sumSizeBytes() + 1)));
  }

  /** Returns the blocks of the partitions from {@code first} to before {@code end}. */
  public BlockFile selectPartitions(int first, int end) {
    return new BlockFile(
        path,
        extents.stream()
            .filter(extent -> extent.partition() >= first && extent.partition() < end)
            .toList());
  }
}
