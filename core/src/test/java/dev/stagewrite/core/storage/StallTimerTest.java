package dev.stagewrite.core.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StallTimerTest {
  @ParameterizedTest
  @CsvSource({
    "0, false, 1600",
    "0, true, 3100",
    "2000, false, 3100",
    "2000, true, 9600",
    "60000, true, 31600"
  })
  void smallRequestWaitsLongerAsLatencyRises(
      long latencyMillis, boolean isAlive, long expectedMillis) {
    AtomicLong clock = new AtomicLong();
    AtomicBoolean isCancelled = new AtomicBoolean();
    StallTimer.Liveness liveness =
        new StallTimer.Liveness(
            () -> isAlive ? clock.get() : 0,
            () -> {},
            () -> TimeUnit.MILLISECONDS.toNanos(latencyMillis),
            false);
    try (StallTimer timer =
        new StallTimer(
            clock::get,
            () -> isCancelled.compareAndSet(false, true),
            Duration.ofMillis(1500),
            liveness)) {
      while (!isCancelled.get()) {
        clock.addAndGet(TimeUnit.MILLISECONDS.toNanos(100));
        timer.cancelIfStalled();
      }
      assertThat(timer.getStalledMillis()).isEqualTo(expectedMillis);
      assertThat(timer.wasEndpointAlive()).isEqualTo(isAlive);
    }
  }

  @Test
  void recentLatencyKeepsItsPeakAndDecays() {
    AtomicLong clock = new AtomicLong();
    RecentLatency latency = new RecentLatency(clock::get);
    latency.recordLatency(TimeUnit.SECONDS.toNanos(4));
    latency.recordLatency(TimeUnit.SECONDS.toNanos(1));
    clock.set(TimeUnit.SECONDS.toNanos(10));
    assertThat(latency.getNanos()).isEqualTo(TimeUnit.SECONDS.toNanos(1));
  }

  @Test
  void largeTransferContinuesExactlyWhileItsEndpointAnswers() throws Exception {
    AtomicBoolean isAlive = new AtomicBoolean(true);
    CountDownLatch probe = new CountDownLatch(1);
    CompletableFuture<Boolean> wasAliveAtCancellation = new CompletableFuture<>();
    long startNanos = System.nanoTime();
    StallTimer.Liveness liveness =
        new StallTimer.Liveness(
            () -> isAlive.get() ? System.nanoTime() : startNanos, probe::countDown, () -> 0, true);
    try (StallTimer timer =
        new StallTimer(
            System::nanoTime,
            () -> wasAliveAtCancellation.complete(isAlive.get()),
            Duration.ofMillis(20),
            liveness)) {
      // The size of the upload does not delay leaving a dead endpoint.
      timer.restartTimeout(1L << 40);
      Thread.sleep(300);
      isAlive.set(false);
      assertThat(wasAliveAtCancellation.get(20, TimeUnit.SECONDS)).isFalse();
      assertThat(probe.getCount()).isZero();
    }
  }
}
