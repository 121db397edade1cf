package dev.stagewrite.store.raft;

import org.apache.ratis.server.protocol.TermIndex;

/**
 * What a replica tells the other members of its group.
 *
 * @param fenced whether the replica takes part in Raft; see {@link RecoveryGate}
 * @param leaderKnown whether it is or follows a leader
 * @param leaderSilenceMillis how long it has had neither a leader nor an election in progress
 */
record ReplicaStatus(
    long term,
    long lastEntryTerm,
    long lastEntryIndex,
    boolean fenced,
    boolean leaderKnown,
    long leaderSilenceMillis,
    boolean hasSpace) {
  TermIndex toLastEntry() {
    return TermIndex.valueOf(lastEntryTerm, lastEntryIndex);
  }
}
