package dev.stagewrite.plan;

/**
 * Other ways to run a stage that joins two PARTITIONED sources, among which its stage record
 * chooses.
 *
 * @param canBroadcast whether the whole stage is also right if the probe rows are divided in any
 *     way, provided that each batch sees at least the build rows with the keys of its probe rows
 * @param canFilterProbe whether a probe row may be dropped unless its key columns are equal ({@code
 *     =}) to those of a build row
 */
public record JoinOption(
    String probeView, String buildView, boolean canBroadcast, boolean canFilterProbe) {
  /** A filter of this many keys takes 50 MB of each worker's heap. */
  public static final long MAXIMUM_FILTER_ROW_COUNT = 32_000_000;
}
