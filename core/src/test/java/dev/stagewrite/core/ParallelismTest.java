package dev.stagewrite.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Isolated;

/** The tests use all helper threads of the process. */
@Isolated
class ParallelismTest {
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void hungCallLeavesThreadsForOtherCalls() {
    Parallelism parallelism = Parallelism.ofThreads(1000);
    CompletableFuture<Void> start = new CompletableFuture<>();
    CompletableFuture<Void> end = new CompletableFuture<>();
    Supplier<Boolean> hungCall =
        parallelism.startTask(
            () -> {
              Thread caller = Thread.currentThread();
              parallelism.forEachIndex(
                  1000,
                  index -> {
                    // The caller runs its first action after it has started its helpers.
                    if (Thread.currentThread().equals(caller)) {
                      start.complete(null);
                    }
                    end.join();
                  });
              return true;
            });
    start.join();
    Phaser barrier = new Phaser(Parallelism.FIRST_HELPER_COUNT + 1);
    try {
      parallelism.forEachIndex(
          barrier.getRegisteredParties(), index -> barrier.arriveAndAwaitAdvance());
    } finally {
      end.complete(null);
    }
    assertThat(barrier.getPhase()).isOne();
    assertThat(hungCall.get()).isTrue();
  }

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
