package dev.stagewrite.core.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.storage.EndpointSelector.Candidate;
import dev.stagewrite.core.storage.PlacementHint.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EndpointSelectorTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long FAILED = EndpointSelector.FAILURE_LATENCY_NANOS;
  private final AtomicLong nowNanos = new AtomicLong();
  private final EndpointSelector selector = new EndpointSelector(nowNanos::get);
  private final List<Integer> probedIndexes = new ArrayList<>();

  private Set<Integer> selectRepeatedly(long... latencyNanos) {
    return selectAmong(
        LongStream.of(latencyNanos)
            .mapToObj(latency -> new Candidate(Role.REPLICA, latency, 0))
            .toArray(Candidate[]::new));
  }

  private Set<Integer> selectAmong(Candidate... candidates) {
    return IntStream.range(0, 200)
        .mapToObj(unused -> selector.selectEndpoint(List.of(candidates), probedIndexes::add))
        .collect(Collectors.toSet());
  }

  @Test
  void prefersLeaderThenLeastLoadedReplicaThenForwarder() {
    Candidate forwarder = new Candidate(Role.FORWARDER, MILLISECOND, 0);
    Candidate replica = new Candidate(Role.REPLICA, MILLISECOND, 1);
    Candidate busyReplica = new Candidate(Role.REPLICA, MILLISECOND, 2);
    Candidate leader = new Candidate(Role.LEADER, MILLISECOND, 9);
    Candidate slowLeader = new Candidate(Role.LEADER, 500 * MILLISECOND, 0);
    Candidate failedLeader = new Candidate(Role.LEADER, FAILED, 0);
    assertThat(selectAmong(forwarder, replica, leader)).containsOnly(2);
    assertThat(selectAmong(forwarder, replica, busyReplica, replica, slowLeader))
        .containsOnly(1, 3);
    assertThat(selectAmong(forwarder, forwarder, slowLeader)).containsOnly(2);
    assertThat(selectAmong(forwarder, forwarder, failedLeader)).containsOnly(0, 1);
  }

  @Test
  void spreadsLoadWhenOneEndpointIsMuchFasterThanTheRest() {
    assertThat(
            selectRepeatedly(
                LongStream.range(0, 64)
                    .map(index -> index == 0 ? MILLISECOND : 300 * MILLISECOND)
                    .toArray()))
        .hasSize(64);
    assertThat(probedIndexes).isEmpty();
  }

  @Test
  void avoidsSlowAndFailedEndpoints() {
    assertThat(selectRepeatedly(MILLISECOND, 500 * MILLISECOND, 2 * MILLISECOND))
        .containsOnly(0, 2);
    assertThat(selectRepeatedly(FAILED, 500 * MILLISECOND, MILLISECOND)).containsOnly(2);
    assertThat(selectRepeatedly(FAILED, FAILED, 20_000 * MILLISECOND)).containsOnly(2);
    assertThat(selectRepeatedly(FAILED, FAILED, FAILED)).containsOnly(0, 1, 2);
  }

  @Test
  void probesAvoidedEndpointsInTurnAtLimitedRate() {
    for (int second = 0; second < 3; second++) {
      nowNanos.set(second * 1000 * MILLISECOND);
      selectRepeatedly(FAILED, FAILED, FAILED, MILLISECOND);
    }
    assertThat(probedIndexes).containsExactlyInAnyOrder(0, 1, 2);
  }
}
