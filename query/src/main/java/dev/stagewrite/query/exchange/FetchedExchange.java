package dev.stagewrite.query.exchange;

import dev.stagewrite.query.exchange.block.BlockFile;
import dev.stagewrite.query.fetch.ScratchFile;
import dev.stagewrite.query.plan.ExchangeRange;
import dev.stagewrite.query.plan.ReadMode;
import org.jspecify.annotations.Nullable;

/** A local copy of exchanged rows. Several engines may read it at once, until it is closed. */
public final class FetchedExchange implements AutoCloseable {
  /** No rows. */
  public static final FetchedExchange EMPTY = new FetchedExchange(BlockFile.EMPTY, null);

  private final BlockFile blocks;
  private final @Nullable ScratchFile file;

  FetchedExchange(BlockFile blocks, @Nullable ScratchFile file) {
    this.blocks = blocks;
    this.file = file;
  }

  public BlockFile getBlocks() {
    return blocks;
  }

  /**
   * Returns the blocks of those of {@code partitionCount} partitions that overlap {@code range}.
   */
  public BlockFile selectBlocks(ExchangeRange range, int partitionCount) {
    IndexRange partitions = IndexRange.of(range, ReadMode.PARTITIONED, partitionCount);
    return blocks.selectPartitions(partitions.first(), partitions.end());
  }

  @Override
  public void close() {
    if (file != null) {
      file.close();
    }
  }
}
