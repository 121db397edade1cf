package dev.stagewrite.store.raft;

import dev.stagewrite.store.peer.Topology;
import java.util.Map;

/**
 * Decides when a follower asks for leadership: if it is the preferred leader, or if the third
 * member cannot reach the current one. It must first have been healthy and have reached every
 * member for a delay, which doubles with each request and is reset by stable leadership. So a node
 * that keeps failing does not keep interrupting its group.
 */
final class LeaderBalancer {
  private static final int MINIMUM_DELAY_POLLS = Replica.toPollCount(3000);
  private static final int MAXIMUM_DELAY_POLLS = Replica.toPollCount(600_000);
  private static final int STABLE_LEADERSHIP_POLLS = Replica.toPollCount(60_000);
  private static final int SLOW_DISK_DELAY_POLLS = Replica.toPollCount(60_000);
  private final boolean preferred;
  private final int otherMemberCount;
  private int delayPolls = MINIMUM_DELAY_POLLS;
  private int healthyPollCount;
  private long leaderPollCount;

  LeaderBalancer(Topology topology, int groupIndex) {
    preferred = topology.getMembers(groupIndex).get(0) == topology.nodeIndex();
    otherMemberCount = topology.getOtherMembers(groupIndex).size();
  }

  /** Is called at every poll. Returns whether to request leadership now. */
  boolean shouldRequestLeadership(
      boolean isLeader, boolean isRepairing, ReplicaStatus own, Map<Integer, ReplicaStatus> peers) {
    leaderPollCount = isLeader ? leaderPollCount + 1 : 0;
    if (leaderPollCount == STABLE_LEADERSHIP_POLLS) {
      delayPolls = MINIMUM_DELAY_POLLS;
    }
    boolean isHealthyFollower =
        !isLeader
            && own.leaderKnown()
            && !ElectionTrigger.needsLeader(own)
            && own.hasSpace()
            && peers.values().stream().filter(ReplicaStatus::fenced).count() == otherMemberCount;
    // Copying bodies can take a restarted node's whole CPU, and its group would wait for it.
    boolean isBetterLeader =
        (preferred && !isRepairing)
            || peers.values().stream().anyMatch(ElectionTrigger::needsLeader);
    healthyPollCount = isBetterLeader && isHealthyFollower ? healthyPollCount + 1 : 0;
    if (healthyPollCount < delayPolls) {
      return false;
    }
    healthyPollCount = 0;
    delayPolls = Math.min(MAXIMUM_DELAY_POLLS, 2 * delayPolls);
    return true;
  }

  /** Lengthens the delay, because a follower cannot tell whether its disk is still slow. */
  void recordSlowDisk() {
    delayPolls = Math.max(delayPolls, SLOW_DISK_DELAY_POLLS);
  }
}
