package dev.stagewrite.peers;

import java.lang.management.ManagementFactory;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Records the largest heap that survives a full collection. The collections slow the process. */
final class HeapSampler implements AutoCloseable {
  private static final int INTERVAL_SECONDS = 3;
  private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor();
  private final AtomicLong peakBytes = new AtomicLong();

  @SuppressWarnings("FutureReturnValueIgnored") // close() cancels the task.
  HeapSampler(boolean isEnabled) {
    if (isEnabled) {
      scheduler.scheduleWithFixedDelay(this::sampleHeap, 0, INTERVAL_SECONDS, TimeUnit.SECONDS);
    }
  }

  private void sampleHeap() {
    System.gc();
    long liveBytes =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .map(pool -> pool.getCollectionUsage())
            .filter(Objects::nonNull)
            .mapToLong(usage -> usage.getUsed())
            .sum();
    peakBytes.accumulateAndGet(liveBytes, Math::max);
  }

  long getPeakBytes() {
    return peakBytes.get();
  }

  @Override
  public void close() {
    scheduler.shutdownNow();
  }
}
