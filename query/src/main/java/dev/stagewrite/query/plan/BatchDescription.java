package dev.stagewrite.query.plan;

import java.util.Map;

/**
 * What the plan stores for one batch that reads SPLIT scans.
 *
 * @param splits the batch's files by view name; a view without an entry has no rows
 */
public record BatchDescription(Map<String, BatchInput> splits) {
  /** The description of a batch that reads no SPLIT scan. */
  public static final BatchDescription EMPTY = new BatchDescription(Map.of());

  /** Returns the description of a batch that reads one SPLIT scan. */
  public static BatchDescription of(String viewName, BatchInput split) {
    return new BatchDescription(Map.of(viewName, split));
  }

  /** Returns the number of input bytes that the batch covers. */
  public long sumSizeBytes() {
    return splits.values().stream().mapToLong(BatchInput::sumSizeBytes).sum();
  }
}
