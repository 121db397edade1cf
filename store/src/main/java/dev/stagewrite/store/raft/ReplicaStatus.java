package dev.stagewrite.store.raft;

import org.apache.ratis.server.protocol.TermIndex;

/**
 * What a replica tells a peer that is recovering.
 *
 * @param fenced whether the replica takes part in Raft; see {@link RecoveryGate}
 * @param leaderKnown whether it is or follows a leader
 * @param leaderSilenceMillis how long it has waited for a message of its leader; 0 unless it
 *     follows one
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
