package dev.stagewrite.plan;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;

/**
 * Other ways to run a stage that joins two PARTITIONED sources, among which its stage record
 * chooses.
 *
 * @param canBroadcast whether the whole stage is also right if the probe rows are divided in any
 *     way, provided that each batch sees at least the build rows with the keys of its probe rows
 * @param canFilterProbe whether a probe row may be dropped unless its key columns are equal ({@code
 *     =}) to those of a build row
 * @param isBuildLarge whether the inputs' statistics rule out a broadcast, so that the probe side
 *     need not wait for the build side's size
 */
public record JoinOption(
    String probeView,
    String buildView,
    boolean canBroadcast,
    boolean canFilterProbe,
    @JsonSetter(nulls = Nulls.AS_EMPTY) boolean isBuildLarge) {
  /** A filter of this many keys takes 50 MB of each worker's heap. */
  public static final long MAXIMUM_FILTER_ROW_COUNT = 32_000_000;

  /** Exchanging one stored byte takes as long as adding this many decoded bytes to a hash table. */
  private static final int EXCHANGE_COST_FACTOR = 2;

  /** A hash table of this decoded size is built in a small part of any batch's time. */
  public static final long NEGLIGIBLE_BROADCAST_BYTES = 1_000_000;

  /** Creates an option whose build side has an unknown size. */
  public JoinOption(
      String probeView, String buildView, boolean canBroadcast, boolean canFilterProbe) {
    this(probeView, buildView, canBroadcast, canFilterProbe, false);
  }

  /** Returns the decoded size of the largest build side that is worth its copy in each batch. */
  public static long limitBroadcastBytes(long probeBytes, int batchCount) {
    return Math.max(NEGLIGIBLE_BROADCAST_BYTES, EXCHANGE_COST_FACTOR * probeBytes / batchCount);
  }
}
