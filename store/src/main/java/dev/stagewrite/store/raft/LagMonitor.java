package dev.stagewrite.store.raft;

import java.util.Collection;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Detects a replica that stays behind the other members of its group. Its own commit index cannot
 * show that, because it is as stale as its log.
 */
final class LagMonitor {
  private static final long LAG_LIMIT_MILLIS = 3000;
  private long targetIndex = -1;
  private long targetAtNanos = System.nanoTime();

  /** The latest time whose entries this replica has applied. */
  private long currentAtNanos = targetAtNanos;

  private long lagEntryCount;

  /** Is called at every poll, with the statuses of the members that respond. */
  synchronized void recordProgress(long appliedIndex, Collection<ReplicaStatus> peers) {
    // An entry that only one peer has may never be committed.
    long peerIndex = peers.stream().mapToLong(ReplicaStatus::lastEntryIndex).min().orElse(-1);
    lagEntryCount = Math.max(0, peerIndex - appliedIndex);
    if (!peers.isEmpty()) {
      targetIndex = Math.min(targetIndex, peerIndex);
    }
    if (appliedIndex >= targetIndex) {
      currentAtNanos = targetAtNanos;
      targetIndex = peerIndex;
      targetAtNanos = System.nanoTime();
    }
  }

  /** Also reports a replica whose polls have stopped, as on a stalled disk. */
  synchronized Optional<String> findProblem() {
    long lagMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - currentAtNanos);
    return lagMillis < LAG_LIMIT_MILLIS
        ? Optional.empty()
        : Optional.of(
            "the replica is %d ms and %d entries behind its peers"
                .formatted(lagMillis, lagEntryCount));
  }

  /** Returns the entries that the peers have and this replica lacks, once it is stale. */
  synchronized long getLagEntryCount() {
    return findProblem().isPresent() ? lagEntryCount : 0;
  }
}
