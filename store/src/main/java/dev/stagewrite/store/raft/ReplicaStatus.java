package dev.stagewrite.store.raft;

import org.apache.ratis.server.protocol.TermIndex;

/**
 * What a replica tells a peer that is recovering.
 *
 * @param fenced whether the replica takes part in Raft; see {@link RecoveryGate}
 * @param leaderKnown whether it is or follows a leader
 */
record ReplicaStatus(
    long term, long lastEntryTerm, long lastEntryIndex, boolean fenced, boolean leaderKnown) {
  TermIndex toLastEntry() {
    return TermIndex.valueOf(lastEntryTerm, lastEntryIndex);
  }
}
