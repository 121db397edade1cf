package dev.stagewrite.exchange.block;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rows that a {@link BlockScanFunction} returns in place of those of a file. */
public abstract class HeapRows implements AutoCloseable {
  /** Starts a scan, on one thread, of the columns in {@code projection}. */
  abstract ChunkFiller startScan(
      RowType rowType, List<Integer> projection, @Nullable AllocationProbe probe)
      throws IOException;

  @Override
  public abstract void close();
}
