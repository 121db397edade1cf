package dev.stagewrite.store.raft;

import dev.stagewrite.store.backend.StoreException;
import dev.stagewrite.store.disk.DataDirectory;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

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
  private final long retainedEntryCount;

  /** The peers that have reported a full disk, and have not been current with free space since. */
  private final Set<Integer> fullPeers = new HashSet<>();

  /** By node index, the applied content bytes at the last poll at which that peer was current. */
  private final Map<Integer, Long> receivedBytesByPeer = new HashMap<>();

  private long pollCount;

  SpaceReclaimer(DataDirectory directory, int peerCount, long retainedEntryCount) {
    this.directory = directory;
    this.peerCount = peerCount;
    this.retainedEntryCount = retainedEntryCount;
  }

  /** Returns how many bytes the compaction of one replica may write. */
  static long getCompactionLimit(DataDirectory directory) {
    return directory.getCompactionBytes() / REPLICA_COUNT;
  }

  /** Is called at every poll, with the statuses of the members that respond. */
  void reclaimSpace(RaftMember member, Collection<ReplicaStatus> peers) throws IOException {
    boolean isFull = !directory.hasSpace();
    // Ratis takes one snapshot for each index, so a regular snapshot must compact too.
    long limitBytes = isFull ? getCompactionLimit(directory) : 0;
    member.setCompactionLimit(limitBytes);
    if (++pollCount % POLLS_PER_STEP != 0 || !isFull) {
      return;
    }
    // A peer that needs a purged entry would have to receive a whole snapshot.
    if (peers.size() == peerCount) {
      member.purgeLog(
          peers.stream().mapToLong(ReplicaStatus::lastEntryIndex).min().orElse(Long.MAX_VALUE) - 1);
    }
    long appliedIndex = member.getLastApplied().getIndex();
    if (limitBytes > 0
        && appliedIndex > member.getSnapshotIndex()
        && canTakeSnapshot(appliedIndex, peers, peerCount, retainedEntryCount)) {
      member.compactLog(0);
    }
  }

  /**
   * Returns whether a snapshot would purge entries that a peer with a full disk lacks. That peer
   * may have no space to receive the snapshot. Is called at every poll, with the statuses of the
   * members that respond.
   */
  boolean shouldRetainLog(RaftMember member, Map<Integer, ReplicaStatus> peers) {
    long appliedBytes = member.getAppliedContentBytes();
    long appliedIndex = member.getLastApplied().getIndex();
    peers.forEach(
        (nodeIndex, status) -> {
          if (isCurrent(status, appliedIndex, retainedEntryCount)) {
            receivedBytesByPeer.put(nodeIndex, appliedBytes);
          }
          if (!status.hasSpace()) {
            fullPeers.add(nodeIndex);
          } else if (isCurrent(status, appliedIndex, retainedEntryCount)) {
            fullPeers.remove(nodeIndex);
          }
        });
    // The longer log must not fill the local disk.
    return fullPeers.stream()
            .map(peers::get)
            .anyMatch(peer -> peer == null || !isCurrent(peer, appliedIndex, retainedEntryCount))
        && directory.getCompactionBytes() > 0;
  }

  /**
   * Returns whether the part of a retained log that a full peer lacks has reached {@code
   * intervalBytes}, or would take more of the full peer's disk than a snapshot. A quarter of the
   * interval is always kept, because the table files lack the write buffer.
   */
  boolean isLogTooLong(RaftMember member, long intervalBytes) {
    long receivedBytes =
        fullPeers.stream()
            .mapToLong(peer -> receivedBytesByPeer.getOrDefault(peer, 0L))
            .min()
            .orElse(0);
    long logBytes =
        Math.min(
            member.getContentBytesSinceSnapshot(), member.getAppliedContentBytes() - receivedBytes);
    try {
      return logBytes >= intervalBytes
          || (logBytes >= intervalBytes / 4
              && logBytes >= member.getState().database().getTableFileBytes());
    } catch (StoreException e) {
      // The database is closed while a received snapshot replaces it.
      return false;
    }
  }

  private static boolean isCurrent(ReplicaStatus peer, long appliedIndex, long retainedEntryCount) {
    return appliedIndex - peer.lastEntryIndex() <= retainedEntryCount / 2;
  }

  /**
   * Returns whether every peer can catch up from the log after a snapshot at {@code appliedIndex},
   * of which Ratis keeps only {@code retainedEntryCount} entries. Half of them are a margin for the
   * entries that are applied before the snapshot starts.
   */
  static boolean canTakeSnapshot(
      long appliedIndex, Collection<ReplicaStatus> peers, int peerCount, long retainedEntryCount) {
    return peers.size() == peerCount
        && peers.stream().allMatch(peer -> isCurrent(peer, appliedIndex, retainedEntryCount));
  }
}
