package dev.stagewrite.store.raft;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves leadership away from a slow or full disk. Ratis commits only what the leader's own disk
 * has, so such a leader would stall its group.
 */
final class LeadershipTransfer {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeadershipTransfer.class);
  private static final int POLL_LIMIT = 20;
  private final ReplicaEnvironment environment;
  private final int groupIndex;
  private final List<Integer> otherMembers;
  private final Set<Integer> membersWithSpace = new HashSet<>();
  private final AtomicInteger fullPollCount = new AtomicInteger();
  private @Nullable StatusPoller poller;
  private int slowPollCount;

  LeadershipTransfer(ReplicaEnvironment environment, int groupIndex) {
    this.environment = environment;
    this.groupIndex = groupIndex;
    otherMembers = environment.topology().getOtherMembers(groupIndex);
  }

  /** Is called periodically by one thread. */
  void checkDisk(RaftMember member) throws IOException {
    slowPollCount = Math.max(0, slowPollCount + (member.isSlowestLeader() ? 1 : -1));
    if (slowPollCount >= POLL_LIMIT) {
      slowPollCount = 0;
      transferLeadership(member, "slow");
    }
    if (otherMembers.isEmpty() || !member.isLeader() || environment.directory().hasSpace()) {
      poller = null;
      membersWithSpace.clear();
      fullPollCount.set(0);
      return;
    }
    fullPollCount.updateAndGet(count -> Math.min(POLL_LIMIT, count + 1));
    poller = poller == null ? new StatusPoller(environment, groupIndex) : poller;
    poller
        .pollStatuses()
        .forEach(
            (node, status) -> {
              if (status.hasSpace()) {
                membersWithSpace.add(node);
              } else {
                membersWithSpace.remove(node);
              }
            });
    membersWithSpace.removeAll(poller.getFailures().keySet());
    // Unless both followers have space, every majority includes a full disk.
    if (membersWithSpace.containsAll(otherMembers)) {
      membersWithSpace.clear();
      fullPollCount.set(0);
      transferLeadership(member, "full");
    }
  }

  /** Returns whether a leader with a full disk may yet be replaced. May be called on any thread. */
  boolean isPossible() {
    return !otherMembers.isEmpty() && fullPollCount.get() < POLL_LIMIT;
  }

  private void transferLeadership(RaftMember member, String diskState) throws IOException {
    LOGGER.warn(
        "group={} transfers leadership to node {}: the local disk is {}",
        groupIndex,
        otherMembers.get(0),
        diskState);
    member.transferLeadership(otherMembers.get(0));
  }
}
