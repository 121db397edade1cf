package dev.stagewrite.planner.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.Parallelism;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class FooterBudgetTest {
  private static final int LIMIT_BYTES = 100;

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void exceedsTheLimitOnlyForASingleLargerFooter() {
    FooterBudget budget = new FooterBudget(LIMIT_BYTES);
    AtomicInteger usedBytes = new AtomicInteger();
    Parallelism.ofThreads(32)
        .forEachIndex(
            500,
            index -> {
              int sizeBytes = index * 7 % 120;
              try (FooterBudget.Reservation reservation = budget.createReservation()) {
                reservation.reserveBytes(10);
                reservation.reserveBytes(sizeBytes);
                assertThat(usedBytes.addAndGet(sizeBytes))
                    .isLessThanOrEqualTo(Math.max(LIMIT_BYTES, sizeBytes));
                LockSupport.parkNanos(100_000);
                usedBytes.addAndGet(-sizeBytes);
              }
            });
  }
}
