package dev.stagewrite.exchange;

import dev.stagewrite.engine.ChunkSource;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.exchange.block.KeyFilter;
import dev.stagewrite.exchange.block.RowType;
import org.jspecify.annotations.Nullable;

/** Takes the rows of one attempt, and returns them as the segments of one object. */
public interface SegmentSink extends AutoCloseable {
  /** Reads the bounds of a sink that has ranges. The stage's views must exist in {@code engine}. */
  void loadRanges(Engine engine);

  /**
   * Runs {@code query} and encodes the rows that pass {@code keyFilter}, after those of earlier
   * calls.
   */
  void writeRows(ChunkSource query, RowType rowType, @Nullable KeyFilter keyFilter);

  /** Returns the size of the rows encoded so far. Any thread may call it. */
  long getSizeBytes();

  /** Returns the object, whose payload is valid until this sink is closed. */
  ExchangeFile finishFile(boolean isUnreduced);

  @Override
  void close();
}
