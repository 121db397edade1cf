package dev.stagewrite.executor;

import dev.stagewrite.core.StagewriteException;

/** The fetched rows of one source of a batch. */
interface BatchSource extends AutoCloseable {
  /** Adds this source's view to {@code query}, and runs {@code statements} while it can be read. */
  void runWithView(BatchQuery query, Runnable statements);

  /** As {@link FetchedInput#deferTextValidation}. */
  default void deferTextValidation() {}

  /** Returns the number of fetched rows, or 0 if it is unknown. */
  long countRows();

  /**
   * Returns an error that names the input file that caused {@code failure}, or else {@code
   * failure}.
   */
  default StagewriteException explainFailure(StagewriteException failure) {
    return failure;
  }

  /**
   * Replaces {@link #close} if the batch will be attempted again once its lost input is replaced.
   */
  default void closeForRetry() {
    close();
  }

  @Override
  void close();
}
