package dev.stagewrite.executor;

import dev.stagewrite.plan.StagePlan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Stands for exchanges to which it applies an operator while it decodes them, on one thread.
 * Closing it releases its heap, but not those exchanges, which belong to the batch.
 */
interface HeapSource extends BatchSource {
  /** Replaces some of {@code sources} as the stage's hints allow, and returns their replacement. */
  static @Nullable HeapSource replaceSources(
      StagePlan stage, List<BatchSource> sources, long heapBytes) {
    HeapSource join = HeapJoinSource.replaceSources(stage, sources, heapBytes);
    return join != null ? join : RepeatedKeySource.replaceSources(stage, sources, heapBytes);
  }

  /** Returns whether the rows of any pass have fit the heap. */
  boolean isUsed();
}
