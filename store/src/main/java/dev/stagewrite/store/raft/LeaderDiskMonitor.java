package dev.stagewrite.store.raft;

import dev.stagewrite.store.backend.Failures;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves leadership away from a slow or full disk. Ratis commits only what the leader's own disk
 * has, so such a leader would stall its group.
 */
final class LeaderDiskMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderDiskMonitor.class);
  private static final int POLL_LIMIT = Replica.toPollCount(1000);
  private final ReplicaEnvironment environment;
  private final int groupIndex;
  private final List<Integer> otherMembers;
  private final LeaderBalancer balancer;
  private final AtomicInteger fullPollCount = new AtomicInteger();
  private final SyncComparison syncs = new SyncComparison();
  private int slowPollCount;
  private volatile boolean areFollowersFull;

  LeaderDiskMonitor(ReplicaEnvironment environment, int groupIndex, LeaderBalancer balancer) {
    this.balancer = balancer;
    this.environment = environment;
    this.groupIndex = groupIndex;
    otherMembers = environment.topology().getOtherMembers(groupIndex);
  }

  /** Is called at every poll, with the statuses of the members that respond. */
  void checkDisk(RaftMember member, Map<Integer, ReplicaStatus> peers, LatencyMonitor latencies)
      throws IOException {
    areFollowersFull =
        !peers.isEmpty() && peers.values().stream().noneMatch(ReplicaStatus::hasSpace);
    slowPollCount =
        Math.max(0, slowPollCount + (syncs.isLeaderSlow(member.getLeaderProgress()) ? 1 : -1));
    if (slowPollCount >= POLL_LIMIT) {
      slowPollCount = 0;
      balancer.recordSlowDisk();
      transferLeadership(member, latencies, "slow");
    }
    if (otherMembers.isEmpty() || !member.isLeader() || environment.directory().hasSpace()) {
      fullPollCount.set(0);
      return;
    }
    fullPollCount.updateAndGet(count -> Math.min(POLL_LIMIT, count + 1));
    // Unless both followers have space, every majority includes a full disk.
    if (peers.values().stream().filter(ReplicaStatus::hasSpace).count() == otherMembers.size()) {
      fullPollCount.set(0);
      transferLeadership(member, latencies, "full");
    }
  }

  /** Returns whether a leader with a full disk may yet be replaced. May be called on any thread. */
  boolean canTransferLeadership() {
    return !otherMembers.isEmpty() && fullPollCount.get() < POLL_LIMIT;
  }

  /** A commit needs a follower's disk too, and followers refuse no entry. */
  void requireFollowerSpace() {
    if (areFollowersFull) {
      throw Failures.createDiskFull(
          "the disks of the store nodes " + otherMembers + " are full or unreachable");
    }
  }

  private void transferLeadership(RaftMember member, LatencyMonitor latencies, String diskState)
      throws IOException {
    int targetIndex = latencies.selectResponsiveMember();
    LOGGER.warn(
        "group={} transfers leadership to node {}: the local disk is {}",
        groupIndex,
        targetIndex,
        diskState);
    member.transferLeadership(targetIndex);
  }
}
