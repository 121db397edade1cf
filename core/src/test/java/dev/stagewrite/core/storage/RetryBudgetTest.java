package dev.stagewrite.core.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetryBudgetTest {
  private final AtomicLong clock = new AtomicLong();
  private final RetryBudget budget = new RetryBudget(clock::get);

  private long countAllowedRetries() {
    return IntStream.range(0, 10_000).filter(unused -> budget.acquireRetry()).count();
  }

  @Test
  void allowsBurstThenFixedRateAndOneRetryForEachSuccess() {
    clock.addAndGet(TimeUnit.HOURS.toNanos(1));
    assertThat(countAllowedRetries()).isEqualTo(RetryBudget.CAPACITY);
    clock.addAndGet(TimeUnit.SECONDS.toNanos(1));
    assertThat(countAllowedRetries()).isEqualTo(RetryBudget.RETRIES_PER_SECOND);
    IntStream.range(0, 7).forEach(unused -> budget.recordSuccess());
    assertThat(countAllowedRetries()).isEqualTo(7);
  }
}
