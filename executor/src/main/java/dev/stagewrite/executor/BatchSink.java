package dev.stagewrite.executor;

import dev.stagewrite.core.exchange.Replacement;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.exchange.block.KeyFilter;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Receives the result of one execution of a batch, under an attempt of its own. */
interface BatchSink extends AutoCloseable {
  /** Is called once, before any view of the batch's sources exists. */
  default void prepareSources(List<BatchSource> sources) {}

  /** Returns whether {@link #addRows} reads {@link BatchQuery#getDirectRows}. */
  default boolean acceptsDirectRows(DirectRows rows) {
    return false;
  }

  /** Returns whether {@link #addRows} runs the stage's own SQL, so that its scan may aggregate. */
  default boolean acceptsAggregatedScan() {
    return false;
  }

  /** Runs the stage's SQL for one pass, and encodes its rows. */
  void addRows(BatchQuery query, @Nullable KeyFilter keyFilter);

  /**
   * Ends the result, for which the batch had {@code inputRowCount} rows of its own; 0 if unknown.
   */
  default void finishOutput(long inputRowCount) {}

  /** Returns the size of the rows encoded so far. Any thread may call it. */
  long getSizeBytes();

  /** Uploads the remaining files. */
  void uploadFiles();

  /** Returns the record that won, or empty if the job has ended. */
  Optional<Fragment> stageFragment();

  /** Returns the object that replaces lost exchange data, once a recovery is staged. */
  default Optional<Replacement> findReplacement() {
    return Optional.empty();
  }

  @Override
  void close();
}
