package dev.stagewrite.executor;

import dev.stagewrite.core.exchange.Replacement;
import dev.stagewrite.core.job.Fragment;
import java.util.Optional;

/** One attempt of a batch, as a worker runs it: fetch, compute and stage, in this order. */
public interface RunnableBatch extends AutoCloseable {
  long getInputSizeBytes();

  /** Returns the bytes that it has produced so far. Thread-safe. */
  long getOutputSizeBytes();

  long getSpilledBytes();

  /** Names the input for messages. */
  String describeInput();

  /** Reads what computing needs, without a slot. */
  void fetchInput();

  /** Returns whether the fetch phase may be waiting for the query of a join filter. Thread-safe. */
  default boolean isEvaluatingJoinFilter() {
    return false;
  }

  /** Computes, in a slot. */
  void computeResult();

  /** Returns the record that won; empty if the job has ended. */
  Optional<Fragment> stageResult(Runnable beforeStaging);

  /** Returns the object that replaces lost exchange data, once a recovery is staged. */
  default Optional<Replacement> findReplacement() {
    return Optional.empty();
  }

  /** Makes the running phase and all later ones fail. Thread-safe. */
  void cancel();

  @Override
  void close();

  /** Returns what read the batch's SPLIT scan in the compute phase; empty without such a scan. */
  default Optional<ScanReader> findScanReader() {
    return Optional.empty();
  }
}
