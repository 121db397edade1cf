package dev.stagewrite.core.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RequestPacerTest {
  private long nowNanos;
  private final RequestPacer pacer =
      new RequestPacer(() -> nowNanos, duration -> nowNanos += duration.toNanos(), new Random(1));

  @Test
  void delaysNothingBeforeRefusal() throws InterruptedException {
    pacer.recordAcceptance();
    pacer.waitForPermit();
    assertThat(nowNanos).isZero();
  }

  @Test
  void remembersRefusalBeyondPacing() {
    assertThat(pacer.hasRecentRefusal()).isFalse();
    pacer.recordRefusal(0);
    nowNanos = Duration.ofSeconds(10).toNanos();
    assertThat(pacer.isActive()).isFalse();
    assertThat(pacer.hasRecentRefusal()).isTrue();
    nowNanos = Duration.ofSeconds(30).toNanos();
    assertThat(pacer.hasRecentRefusal()).isFalse();
  }

  @Test
  void concurrentRefusalsIncreaseIntervalOnce() throws InterruptedException {
    nowNanos = 1;
    assertThat(pacer.recordRefusal(0)).isTrue();
    for (int index = 0; index < 100; index++) {
      assertThat(pacer.recordRefusal(0)).isFalse();
    }
    pacer.waitForPermit();
    assertThat(Duration.ofNanos(nowNanos)).isBetween(Duration.ofMillis(2), Duration.ofMillis(6));
  }

  @Test
  void sendsOneRequestPerSecondWhileAllAreRefused() throws InterruptedException {
    int requestCount = 0;
    for (; nowNanos < Duration.ofSeconds(100).toNanos(); requestCount++) {
      pacer.waitForPermit();
      pacer.recordRefusal(nowNanos);
    }
    assertThat(requestCount).isBetween(95, 120);

    nowNanos += Duration.ofSeconds(3).toNanos();
    assertThat(pacer.isActive()).isFalse();
  }

  @Test
  void convergesToCapacityOfEndpoint() throws InterruptedException {
    long serviceNanos = Duration.ofMillis(20).toNanos();
    long busyUntilNanos = 0;
    int acceptedCount = 0;
    int refusedCount = 0;
    while (nowNanos < 5000 * serviceNanos) {
      pacer.waitForPermit();
      if (busyUntilNanos - nowNanos < 8 * serviceNanos) {
        busyUntilNanos = Math.max(busyUntilNanos, nowNanos) + serviceNanos;
        acceptedCount++;
        pacer.recordAcceptance();
      } else {
        refusedCount++;
        pacer.recordRefusal(nowNanos);
      }
    }
    assertThat(acceptedCount).isGreaterThan(4900);
    assertThat(refusedCount).isLessThan(acceptedCount / 4);
  }
}
