package dev.stagewrite.plan;

import dev.stagewrite.core.job.RefreshReport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What planning found out about the inputs, for the user. No batch reads it.
 *
 * @param refresh null unless the request is incremental
 */
public record InputReport(
    List<InputSummary> inputs, List<String> warnings, @Nullable RefreshReport refresh) {
  /** The report of a plan that has none. */
  public static final InputReport EMPTY = new InputReport(List.of(), List.of());

  /** Creates the report of a request that is not incremental. */
  public InputReport(List<InputSummary> inputs, List<String> warnings) {
    this(inputs, warnings, null);
  }

  /** The files of an input that the job reads, and the number that its filters exclude. */
  public record InputSummary(String name, int fileCount, long sizeBytes, int prunedFileCount) {}
}
