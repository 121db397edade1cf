package dev.stagewrite.store.raft;

import org.apache.ratis.server.protocol.TermIndex;

/**
 * What an open replica tells a member that cannot open its own; see {@link ReplacementRule}.
 *
 * @param emptied whether the replica has started without entries, and has not caught up since
 * @param caughtUp whether it has passed its {@link RecoveryGate}
 */
record RecoveryStatus(
    boolean emptied,
    boolean caughtUp,
    long lastEntryTerm,
    long lastEntryIndex,
    long appliedTerm,
    long appliedIndex) {
  /** Returns whether this replica has applied a log as recent as that of {@code other}. */
  boolean hasApplied(RecoveryStatus other) {
    return TermIndex.valueOf(appliedTerm, appliedIndex)
            .compareTo(TermIndex.valueOf(other.lastEntryTerm, other.lastEntryIndex))
        >= 0;
  }
}
