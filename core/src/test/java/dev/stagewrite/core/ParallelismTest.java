package dev.stagewrite.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class ParallelismTest {
  @Test
  void nestedCallsShareOneThreadLimit() {
    Parallelism parallelism = Parallelism.ofThreads(64);
    AtomicInteger runningCount = new AtomicInteger();
    AtomicInteger maximumRunningCount = new AtomicInteger();
    AtomicInteger callCount = new AtomicInteger();

    parallelism.forEachIndex(
        64,
        outer ->
            parallelism.forEachIndex(
                10,
                inner -> {
                  maximumRunningCount.accumulateAndGet(runningCount.incrementAndGet(), Math::max);
                  LockSupport.parkNanos(500_000_000);
                  runningCount.decrementAndGet();
                  callCount.incrementAndGet();
                }));

    assertThat(callCount).hasValue(640);
    assertThat(maximumRunningCount).hasValueLessThanOrEqualTo(Parallelism.HELPER_THREAD_LIMIT + 1);
  }
}
