package dev.stagewrite.exchange;

import dev.stagewrite.core.storage.RangeSink;
import dev.stagewrite.engine.ResultStream;
import dev.stagewrite.engine.ScratchSpace;
import dev.stagewrite.exchange.block.BlockFile;
import dev.stagewrite.exchange.block.BlockWriter;
import dev.stagewrite.exchange.block.RowType;
import dev.stagewrite.plan.ExchangeRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * A consumer's rows, divided once by further bits of their key hashes into a local file. Each of
 * many passes then reads only its own rows (journal/refined-partitions.md).
 */
public final class RefinedRows implements AutoCloseable {
  /** The file stays on this machine, so strings are compressed only where that saves much space. */
  private static final double MINIMUM_COMPRESSION_RATIO = 2;

  /** Gives blocks of 512 partitions about 500 rows of 128 bytes. */
  private static final long BUFFER_BYTES = 32 << 20;

  private final Path scratchRoot;
  private @Nullable ScratchSpace scratchSpace;
  private @Nullable Path path;
  private @Nullable PartitionWindow window;
  private BlockFile blocks = BlockFile.EMPTY;

  /** Creates an instance without rows, which keeps its file below {@code scratchRoot}. */
  public RefinedRows(Path scratchRoot) {
    this.scratchRoot = scratchRoot;
  }

  /** Returns whether the rows have been divided into the partitions of {@code expectedWindow}. */
  public boolean hasWindow(PartitionWindow expectedWindow) {
    return expectedWindow.equals(window);
  }

  /** Replaces the rows by those of {@code query}, whose last column is the hash of their keys. */
  public void loadRows(ResultStream query, RowType rowType, PartitionWindow newWindow) {
    close();
    scratchSpace = ScratchSpace.open(scratchRoot);
    BlockFile.Builder extents = new BlockFile.Builder();
    try {
      path = scratchSpace.createInputFile();
      try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE);
          BlockWriter writer =
              new BlockWriter(
                  rowType,
                  newWindow.countPartitions(),
                  BUFFER_BYTES,
                  /* isDigestOrdered= */ false,
                  run -> appendRun(channel, run, newWindow.first(), extents))) {
        writer.setMinimumCompressionRatio(MINIMUM_COMPRESSION_RATIO);
        writer.setKeyReader(newWindow.createHashReader());
        writer.writeRows(query, null);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    blocks = extents.build(path);
    window = newWindow;
  }

  private static void appendRun(
      FileChannel channel, BlockWriter.Run run, int firstPartition, BlockFile.Builder extents) {
    int[] offsets = run.offsets();
    try {
      long start = channel.size();
      RangeSink.of(channel)
          .write(start, ByteBuffer.wrap(run.bytes(), 0, offsets[offsets.length - 1]));
      for (int index = 0; index < run.rowCounts().length; index++) {
        if (run.rowCounts()[index] > 0) {
          extents.addExtent(
              firstPartition + index,
              start + offsets[index],
              offsets[index + 1] - offsets[index],
              run.rowCounts()[index]);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the rows of {@code range}, whose parts are the partitions of the loaded window. */
  public BlockFile selectBlocks(ExchangeRange range) {
    return blocks.selectPartitions(range.firstPart(), range.endPart());
  }

  @Override
  public void close() {
    window = null;
    try {
      if (path != null) {
        Files.deleteIfExists(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      if (scratchSpace != null) {
        scratchSpace.close();
      }
      scratchSpace = null;
      path = null;
    }
  }
}
