package dev.stagewrite.cluster.scheduling;

import org.jspecify.annotations.Nullable;

/** The plan's descriptions of a job's batches, for its assignments. No method blocks. */
public interface BatchInputs {
  /** Leaves every input to the worker, which reads it from the plan. */
  BatchInputs NONE =
      new BatchInputs() {
        @Override
        public boolean prepareInput(int batchIndex) {
          return true;
        }

        @Override
        public @Nullable String findInput(int batchIndex) {
          return null;
        }
      };

  /**
   * Starts reading the inputs from {@code batchIndex}, which never decreases, and returns whether
   * the first one has been read or given up.
   */
  boolean prepareInput(int batchIndex);

  /** Returns the JSON text of an input, or null if it is not in memory. */
  @Nullable String findInput(int batchIndex);
}
