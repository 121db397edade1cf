package dev.stagewrite.query.plan;

import org.jspecify.annotations.Nullable;

/**
 * Other ways to run a stage that joins two PARTITIONED sources, among which its stage record
 * chooses.
 *
 * @param canBroadcast whether the whole stage is also right if the probe rows are divided in any
 *     way, provided that each batch sees at least the build rows with the keys of its probe rows
 * @param canFilterProbe whether a probe row may be dropped unless its key columns are equal ({@code
 *     =}) to those of a build row
 * @param probeBytesPerKey the estimated stored size of the probe rows that match one build row;
 *     null if unknown
 */
public record JoinOption(
    String probeView,
    String buildView,
    boolean canBroadcast,
    boolean canFilterProbe,
    @Nullable Long probeBytesPerKey) {
  /** Creates an option without an estimate. */
  public JoinOption(
      String probeView, String buildView, boolean canBroadcast, boolean canFilterProbe) {
    this(probeView, buildView, canBroadcast, canFilterProbe, null);
  }

  /** Returns this option for a stage that relies on the join's partitioning. */
  public JoinOption withoutBroadcast() {
    return new JoinOption(probeView, buildView, false, canFilterProbe, probeBytesPerKey);
  }
}
