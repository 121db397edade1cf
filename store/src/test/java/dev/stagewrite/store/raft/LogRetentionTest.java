package dev.stagewrite.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class LogRetentionTest {
  private final AtomicInteger retentionCount = new AtomicInteger();
  private final AtomicLong nanoClock = new AtomicLong();
  private final LogRetention retention = new LogRetention(retentionCount, nanoClock::get);

  private void sendSnapshot() {
    retention.retainLog();
    retention.recordLastChunk(100);
  }

  @Test
  void retainsLogUntilFollowerHasCaughtUp() {
    sendSnapshot();
    retention.recordProgress(100, 9000);
    retention.recordProgress(200, 20_000);
    retention.recordProgress(15_000, 21_000);
    assertThat(retentionCount).hasValue(1);
    retention.recordProgress(21_000, 21_000);
    assertThat(retentionCount).hasValue(0);
  }

  @Test
  void releasesLogIfFollowerIsSlowerThanWriters() {
    sendSnapshot();
    retention.recordProgress(100, 9000);
    retention.recordProgress(9000, 30_000);
    retention.recordProgress(30_000, 90_000);
    assertThat(retentionCount).hasValue(0);
  }

  @Test
  void releasesLogIfTransferFailsBeforeLastChunk() {
    retention.retainLog();
    retention.recordFailure();
    assertThat(retentionCount).hasValue(0);
  }

  @Test
  void retainsLogUntilTimeoutIfLastChunkFails() {
    sendSnapshot();
    retention.recordFailure();
    assertThat(retentionCount).hasValue(1);
    nanoClock.set(LogRetention.FAILURE_TIMEOUT_NANOS);
    sendSnapshot();
    retention.recordFailure();
    assertThat(retentionCount).hasValue(0);
  }
}
