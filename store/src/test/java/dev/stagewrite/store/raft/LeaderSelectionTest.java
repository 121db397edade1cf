package dev.stagewrite.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.store.peer.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Tests {@link ElectionTrigger} and {@link LeaderBalancer} for group 1, which prefers node 1. */
class LeaderSelectionTest {
  private static final int POLL_LIMIT = 100_000;
  private static final ReplicaStatus HEALTHY = new ReplicaStatus(1, 1, 5, true, true, 0, true);
  private static final Map<Integer, ReplicaStatus> PEERS = Map.of(0, HEALTHY, 2, HEALTHY);

  private static Topology createTopology(int nodeIndex) {
    return Topology.parseAddresses(List.of("a:1", "b:1", "c:1"), nodeIndex);
  }

  private static ReplicaStatus createLeaderless(long lastEntryIndex) {
    return new ReplicaStatus(1, 1, lastEntryIndex, true, false, 1000, true);
  }

  private static List<Integer> listCandidates(Map<Integer, ReplicaStatus> statuses) {
    return statuses.keySet().stream()
        .filter(
            node -> {
              Map<Integer, ReplicaStatus> peers = new HashMap<>(statuses);
              ReplicaStatus own = peers.remove(node);
              return new ElectionTrigger(createTopology(node), 1).isBestCandidate(own, peers);
            })
        .toList();
  }

  private static long countPollsUntilRequest(
      LeaderBalancer balancer,
      boolean isLeader,
      ReplicaStatus own,
      Map<Integer, ReplicaStatus> peers) {
    return 1
        + IntStream.range(1, POLL_LIMIT)
            .takeWhile(poll -> !balancer.shouldRequestLeadership(isLeader, false, own, peers))
            .count();
  }

  @Test
  void choosesOneCandidateByLogAndThenByPreference() {
    ReplicaStatus shorter = createLeaderless(5);
    assertThat(listCandidates(Map.of(0, createLeaderless(6), 1, shorter))).containsExactly(0);
    assertThat(listCandidates(Map.of(0, shorter, 2, shorter))).containsExactly(2);
    assertThat(listCandidates(Map.of(0, shorter, 1, shorter, 2, shorter))).containsExactly(1);
  }

  @Test
  void prefersCandidateWithSpaceOnlyAmongEqualLogs() {
    ReplicaStatus full = new ReplicaStatus(1, 1, 5, true, false, 1000, false);
    assertThat(listCandidates(Map.of(0, createLeaderless(5), 1, full))).containsExactly(0);
    assertThat(listCandidates(Map.of(0, createLeaderless(4), 1, full))).containsExactly(1);
    assertThat(listCandidates(Map.of(0, full, 1, full))).containsExactly(1);
  }

  @Test
  void startsNoElectionWithoutSecondLeaderlessMember() {
    assertThat(listCandidates(Map.of(1, createLeaderless(6), 2, HEALTHY))).isEmpty();
    assertThat(listCandidates(Map.of(1, createLeaderless(6)))).isEmpty();
  }

  @Test
  void doublesRequestDelayUntilLeadershipIsStable() {
    LeaderBalancer balancer = new LeaderBalancer(createTopology(1), 1);
    long firstDelay = countPollsUntilRequest(balancer, false, HEALTHY, PEERS);
    assertThat(countPollsUntilRequest(balancer, false, HEALTHY, PEERS)).isEqualTo(2 * firstDelay);
    assertThat(countPollsUntilRequest(balancer, true, HEALTHY, PEERS)).isEqualTo(POLL_LIMIT);
    assertThat(countPollsUntilRequest(balancer, false, HEALTHY, PEERS)).isEqualTo(firstDelay);
    balancer.recordSlowDisk();
    assertThat(countPollsUntilRequest(balancer, false, HEALTHY, PEERS))
        .isEqualTo(Replica.toPollCount(60_000));
  }

  @Test
  void requestsNoLeadershipWhileItCopiesBodies() {
    LeaderBalancer balancer = new LeaderBalancer(createTopology(1), 1);
    assertThat(IntStream.range(0, POLL_LIMIT))
        .noneMatch(poll -> balancer.shouldRequestLeadership(false, true, HEALTHY, PEERS));
    assertThat(countPollsUntilRequest(balancer, false, HEALTHY, PEERS))
        .isEqualTo(Replica.toPollCount(3000));
  }

  @Test
  void requestsLeadershipOnlyIfPreferredAndHealthy() {
    LeaderBalancer balancer = new LeaderBalancer(createTopology(1), 1);
    ReplicaStatus full = new ReplicaStatus(1, 1, 5, true, true, 0, false);
    assertThat(
            List.of(
                countPollsUntilRequest(balancer, false, full, PEERS),
                countPollsUntilRequest(balancer, false, createLeaderless(5), PEERS),
                countPollsUntilRequest(balancer, false, HEALTHY, Map.of(0, HEALTHY)),
                countPollsUntilRequest(
                    new LeaderBalancer(createTopology(1), 0), false, HEALTHY, PEERS)))
        .containsOnly((long) POLL_LIMIT);
  }
}
