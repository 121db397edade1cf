package dev.stagewrite.core.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.storage.TransferMonitor.Direction;
import java.util.OptionalDouble;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransferMonitorTest {
  private static final long SIZE_BYTES = 100_000_000;
  private static final long STEP_MILLIS = 100;

  /** {@code expectedMillis} is -1 for a transfer that must run to its end. */
  @ParameterizedTest
  @CsvSource({
    // direction, first MB, MB/s, typical MB/s, moveCount, expectedMillis
    "DOWNLOAD,   0,  1, 20, 0, 1100",
    "DOWNLOAD,   0,  0, 20, 0, 2000",
    "DOWNLOAD,   0,  1, 20, 2, 3100",
    "DOWNLOAD,   0, 10, 20, 0,   -1",
    "DOWNLOAD,   0,  1,  0, 0,   -1",
    "UPLOAD,    20,  2, 20, 0, 2000",
    "UPLOAD,    90,  1, 20, 0,   -1",
    "UPLOAD,   100,  0, 20, 0,   -1"
  })
  void abandonsOnlyIfRestartIsMuchFaster(
      Direction direction,
      long firstMegabytes,
      long megabytesPerSecond,
      long typicalMegabytesPerSecond,
      int moveCount,
      long expectedMillis) {
    AtomicLong clock = new AtomicLong();
    TransferMonitor monitor =
        new TransferMonitor(
            clock::get,
            direction,
            SIZE_BYTES,
            moveCount,
            () ->
                typicalMegabytesPerSecond == 0
                    ? OptionalDouble.empty()
                    : OptionalDouble.of(1e6 * (double) typicalMegabytesPerSecond));
    monitor.recordProgress(firstMegabytes * 1_000_000);
    long abandonedAtMillis = -1;
    for (long millis = STEP_MILLIS;
        millis < 200_000 && abandonedAtMillis < 0;
        millis += STEP_MILLIS) {
      clock.set(TimeUnit.MILLISECONDS.toNanos(millis));
      monitor.recordProgress(megabytesPerSecond * 1000 * STEP_MILLIS);
      abandonedAtMillis = monitor.abandonIfSlow() ? millis : -1;
    }
    assertThat(abandonedAtMillis).isEqualTo(expectedMillis);
  }
}
