package dev.stagewrite.exchange;

import dev.stagewrite.exchange.block.BlockFile;
import dev.stagewrite.plan.ExchangeRange;
import dev.stagewrite.plan.ReadMode;

/** A local copy of exchanged rows. Several engines may read it at once, until it is closed. */
public final class FetchedExchange implements AutoCloseable {
  /** No rows. */
  public static final FetchedExchange EMPTY =
      new FetchedExchange(BlockFile.EMPTY, () -> {}, () -> {});

  private final BlockFile blocks;
  private final Runnable closeAction;
  private final Runnable retainAction;

  FetchedExchange(BlockFile blocks, Runnable closeAction, Runnable retainAction) {
    this.blocks = blocks;
    this.closeAction = closeAction;
    this.retainAction = retainAction;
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

  /** Replaces {@link #close}, and keeps the rows for the next attempt of the batch. */
  public void retainRows() {
    retainAction.run();
  }

  @Override
  public void close() {
    closeAction.run();
  }
}
