package dev.stagewrite.store.raft;

import dev.stagewrite.store.disk.DataDirectory;
import java.io.IOException;
import java.util.Collection;

/**
 * Frees the space of deleted inline values while the disk is full. They stay in the log, the
 * database and the snapshot until further writes displace them, and a full store refuses those.
 */
final class SpaceReclaimer {
  private static final int POLLS_PER_STEP = Replica.toPollCount(2000);

  /** A node's three replicas may compact at the same time. */
  private static final int REPLICA_COUNT = 3;

  private final DataDirectory directory;
  private final int peerCount;
  private long pollCount;

  SpaceReclaimer(DataDirectory directory, int peerCount) {
    this.directory = directory;
    this.peerCount = peerCount;
  }

  /** Is called at every poll, with the statuses of the members that respond. */
  void reclaimSpace(RaftMember member, Collection<ReplicaStatus> peers) throws IOException {
    boolean isFull = !directory.hasSpace();
    // Ratis takes one snapshot for each index, so a regular snapshot must compact too.
    long limitBytes = isFull ? directory.getCompactionBytes() / REPLICA_COUNT : 0;
    member.setCompactionLimit(limitBytes);
    if (++pollCount % POLLS_PER_STEP != 0 || !isFull) {
      return;
    }
    // A peer that needs a purged entry would have to receive a whole snapshot.
    if (peers.size() == peerCount) {
      member.purgeLog(
          peers.stream().mapToLong(ReplicaStatus::lastEntryIndex).min().orElse(Long.MAX_VALUE) - 1);
    }
    if (limitBytes > 0 && member.getLastApplied().getIndex() > member.getSnapshotIndex()) {
      member.compactLog(0);
    }
  }
}
