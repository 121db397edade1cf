package dev.stagewrite.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Node 2 probes the nodes 0 and 1 in simulated time. */
class LatencyMonitorTest {
  private static final int WINDOW_LIMIT = 300;
  private final Map<CompletableFuture<?>, Long> responseTimes = new HashMap<>();
  private final LatencyMonitor monitor =
      new LatencyMonitor(List.of(0, 1), () -> this.nowMillis, this::sendProbe);
  private List<Integer> latencyMillis = List.of();
  private long nowMillis;

  private CompletableFuture<?> sendProbe(int node) {
    assertThat(responseTimes).hasSizeLessThan(2);
    CompletableFuture<?> response = new CompletableFuture<>();
    responseTimes.put(response, nowMillis + latencyMillis.get(node));
    return response;
  }

  private void runWindow(int leader, Integer... latencies) {
    latencyMillis = List.of(latencies);
    for (int poll = 0; poll < LatencyMonitor.POLLS_PER_WINDOW; poll++) {
      monitor.pollMembers(Optional.of(leader));
      for (int millis = 0; millis < 50; millis++) {
        nowMillis++;
        responseTimes
            .entrySet()
            .removeIf(entry -> entry.getValue() <= nowMillis && entry.getKey().complete(null));
      }
    }
  }

  private int countWindowsUntilSlow(int leader, Integer... latencies) {
    int windowCount = 0;
    do {
      runWindow(leader, latencies);
    } while (++windowCount < WINDOW_LIMIT && !monitor.isLeaderSlow());
    return windowCount;
  }

  @Test
  void reportsLeaderThatNeverAnswers() {
    assertThat(countWindowsUntilSlow(0, Integer.MAX_VALUE, 20)).isEqualTo(2);
    assertThat(monitor.areAllMembersSlow()).isFalse();
  }

  @Test
  void reportsNoLeaderAmongEquallySlowMembers() {
    assertThat(countWindowsUntilSlow(0, 3000, 1000)).isEqualTo(WINDOW_LIMIT);
    assertThat(monitor.areAllMembersSlow()).isTrue();
  }

  @Test
  void reportsNeitherBusyLeaderNorSlowFollower() {
    assertThat(countWindowsUntilSlow(0, 80, 1)).isEqualTo(WINDOW_LIMIT);
    assertThat(countWindowsUntilSlow(0, 1, 3000)).isEqualTo(WINDOW_LIMIT);
    assertThat(countWindowsUntilSlow(2, 1, 3000)).isEqualTo(WINDOW_LIMIT);
  }

  @Test
  void selectsFirstMemberUnlessItIsSlowAndSecondIsFaster() {
    countWindowsUntilSlow(2, 80, 1);
    assertThat(monitor.selectResponsiveMember()).isEqualTo(0);
    countWindowsUntilSlow(2, 400, 1);
    assertThat(monitor.selectResponsiveMember()).isEqualTo(1);
    countWindowsUntilSlow(2, 400, 3000);
    assertThat(monitor.selectResponsiveMember()).isEqualTo(0);
  }

  @Test
  void doublesDelayWhileLoadFollowsLeadership() {
    for (int expected = 2; expected <= 32; expected *= 4) {
      assertThat(countWindowsUntilSlow(0, 400, 1)).isEqualTo(expected);
      assertThat(countWindowsUntilSlow(1, 1, 400)).isEqualTo(2 * expected);
    }
    assertThat(countWindowsUntilSlow(0, 1, 1)).isEqualTo(WINDOW_LIMIT);
    assertThat(countWindowsUntilSlow(0, 400, 1)).isEqualTo(2);
  }

  @Test
  void keepsDelayIfSameSlowNodeLeadsAgain() {
    countWindowsUntilSlow(0, 400, 1);
    for (int round = 0; round < 3; round++) {
      runWindow(1, 1, 1);
      assertThat(countWindowsUntilSlow(0, 400, 1)).isEqualTo(4);
    }
  }
}
