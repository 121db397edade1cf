package dev.stagewrite.core.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class RequestPacerTest {
  private long nowNanos;
  private final RequestPacer pacer =
      new RequestPacer(() -> nowNanos, duration -> nowNanos += duration.toNanos(), new Random(1));

  @Test
  void delaysNothingBeforeRefusal() throws InterruptedException {
    pacer.recordAcceptance();
    pacer.waitForPermit(nowNanos);
    assertThat(nowNanos).isZero();
  }

  @Test
  void oldestCallIsNextEvenIfAnotherWaiterIsInterrupted() throws InterruptedException {
    Semaphore sleepPermits = new Semaphore(0);
    List<String> threadNames = new CopyOnWriteArrayList<>();
    RequestPacer blocked =
        new RequestPacer(
            () -> 0,
            duration -> {
              threadNames.add(Thread.currentThread().getName());
              sleepPermits.acquireUninterruptibly();
            },
            new Random(1));
    blocked.recordRefusal(0);
    List<Thread> threads = new ArrayList<>();
    for (long startNanos : List.of(5L, 4L, 1L, 3L, 2L)) {
      Thread thread =
          new Thread(
              new FutureTask<>(
                  () -> {
                    blocked.waitForPermit(startNanos);
                    return true;
                  }),
              "call" + startNanos);
      threads.add(thread);
      thread.start();
      while (thread.getState() != Thread.State.WAITING) {
        Thread.onSpinWait();
      }
    }
    threads.get(2).interrupt();
    threads.get(2).join();
    sleepPermits.release(threads.size());
    for (Thread thread : threads) {
      thread.join();
    }
    assertThat(threadNames).containsExactly("call5", "call2", "call3", "call4");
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
    pacer.waitForPermit(nowNanos);
    assertThat(Duration.ofNanos(nowNanos)).isBetween(Duration.ofMillis(2), Duration.ofMillis(6));
  }

  @Test
  void sendsOneRequestPerSecondWhileAllAreRefused() throws InterruptedException {
    int requestCount = 0;
    for (; nowNanos < Duration.ofSeconds(100).toNanos(); requestCount++) {
      pacer.waitForPermit(nowNanos);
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
      pacer.waitForPermit(nowNanos);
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
