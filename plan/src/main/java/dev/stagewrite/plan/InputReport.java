package dev.stagewrite.plan;

import java.util.List;

/** What planning found out about the inputs, for the user. No batch reads it. */
public record InputReport(List<InputSummary> inputs, List<String> warnings) {
  /** The report of a plan that has none. */
  public static final InputReport EMPTY = new InputReport(List.of(), List.of());

  /** The files of an input that the job reads, and the number that its filters exclude. */
  public record InputSummary(String name, int fileCount, long sizeBytes, int prunedFileCount) {}
}
