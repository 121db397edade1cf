package dev.stagewrite.store.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.store.peer.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Runs the leadership policies of group 0, which prefers node 0, in simulated time. */
class SlowNodeTest {
  private static final ReplicaStatus HEALTHY = new ReplicaStatus(1, 1, 5, true, true, 0, true);
  private static final LongPredicate UNTHROTTLED = millis -> true;
  private static final int DURATION_MILLIS = 150_000;
  private static final int POLL_INTERVAL_MILLIS = 50;
  private final List<Node> nodes = new ArrayList<>();
  private long nowMillis;

  /** Handles messages and polls only in the milliseconds that {@code hasCpuTime} accepts. */
  private final class Node {
    private final LongPredicate hasCpuTime;
    private final List<Runnable> inbox = new ArrayList<>();
    private final Map<Integer, ReplicaStatus> peers;
    private final LatencyMonitor monitor;
    private final LeaderBalancer balancer;
    private long nextPollMillis;
    private boolean hasReportedLeader;
    private boolean hasRequestedLeadership;

    Node(int nodeIndex, LongPredicate hasCpuTime) {
      this.hasCpuTime = hasCpuTime;
      Topology topology = Topology.parseAddresses(List.of("a:1", "b:1", "c:1"), nodeIndex);
      List<Integer> otherMembers = topology.getOtherMembers(0);
      peers = otherMembers.stream().collect(Collectors.toMap(index -> index, index -> HEALTHY));
      monitor = new LatencyMonitor(otherMembers, () -> nowMillis, this::sendProbe);
      balancer = new LeaderBalancer(topology, 0);
    }

    private CompletableFuture<?> sendProbe(int targetIndex) {
      CompletableFuture<?> response = new CompletableFuture<>();
      nodes.get(targetIndex).inbox.add(() -> inbox.add(() -> response.complete(null)));
      return response;
    }

    void runMillisecond(int leaderIndex) {
      if (!hasCpuTime.test(nowMillis)) {
        return;
      }
      inbox.forEach(Runnable::run);
      inbox.clear();
      if (nowMillis >= nextPollMillis) {
        nextPollMillis = nowMillis + POLL_INTERVAL_MILLIS;
        monitor.pollMembers(Optional.of(leaderIndex));
        hasReportedLeader |= monitor.isLeaderSlow();
        hasRequestedLeadership |=
            balancer.shouldRequestLeadership(
                equals(nodes.get(leaderIndex)),
                false,
                HEALTHY,
                monitor.areAllMembersSlow() ? Map.of() : peers);
      }
    }
  }

  private static LongPredicate createCpuQuota(int periodMillis) {
    return millis -> millis % periodMillis < 60;
  }

  private void runNodes(int leaderIndex, LongPredicate... schedules) {
    for (LongPredicate schedule : schedules) {
      nodes.add(new Node(nodes.size(), schedule));
    }
    for (; nowMillis < DURATION_MILLIS; nowMillis++) {
      nodes.forEach(node -> node.runMillisecond(leaderIndex));
    }
  }

  /** An election needs two members that report the leader. */
  private void assertLeaderIsReplaced() {
    assertThat(nodes).filteredOn(node -> node.hasReportedLeader).hasSize(2);
  }

  @Test
  void unthrottledFollowersReplaceThrottledLeader() {
    runNodes(0, createCpuQuota(610), UNTHROTTLED, UNTHROTTLED);
    assertLeaderIsReplaced();
  }

  /** Expected to fail: the third member cannot tell two slow peers from its own slow link. */
  @Test
  void knownIssueThrottledLeaderStaysBesideThrottledFollower() {
    runNodes(0, createCpuQuota(610), createCpuQuota(730), UNTHROTTLED);
    assertThatThrownBy(this::assertLeaderIsReplaced).isInstanceOf(AssertionError.class);
  }

  /** Expected to fail: its own probes are answered within its time slice. */
  @Test
  void knownIssueThrottledNodeRequestsLeadership() {
    runNodes(1, createCpuQuota(610), UNTHROTTLED, UNTHROTTLED);
    assertThatThrownBy(() -> assertThat(nodes.get(0).hasRequestedLeadership).isFalse())
        .isInstanceOf(AssertionError.class);
  }
}
