package dev.stagewrite.core.storage;

import static org.assertj.core.api.Assertions.assertThat;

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
    return IntStream.range(0, 200)
        .mapToObj(unused -> selector.selectEndpoint(latencyNanos, probedIndexes::add))
        .collect(Collectors.toSet());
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
