package dev.stagewrite.core.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class StallTimerTest {
  @Test
  void largeTransferContinuesExactlyWhileItsEndpointAnswers() throws Exception {
    AtomicBoolean isAlive = new AtomicBoolean(true);
    CountDownLatch probe = new CountDownLatch(1);
    CompletableFuture<Boolean> wasAliveAtCancellation = new CompletableFuture<>();
    long startNanos = System.nanoTime();
    StallTimer.Liveness liveness =
        new StallTimer.Liveness(
            () -> isAlive.get() ? System.nanoTime() : startNanos, probe::countDown);
    try (StallTimer timer =
        new StallTimer(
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
