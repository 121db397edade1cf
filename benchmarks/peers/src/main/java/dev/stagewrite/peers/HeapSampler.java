package dev.stagewrite.peers;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Records the largest heap that survives a full collection. The collections slow the process. */
final class HeapSampler implements AutoCloseable {
  private static final int INTERVAL_SECONDS = 3;
  private static final String FULL_COLLECTOR_NAME = "PS MarkSweep";
  private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor();
  private final AtomicLong peakBytes = new AtomicLong();

  @SuppressWarnings("FutureReturnValueIgnored") // close() cancels the task.
  HeapSampler(boolean isEnabled) {
    if (isEnabled) {
      scheduler.scheduleWithFixedDelay(this::sampleHeap, 0, INTERVAL_SECONDS, TimeUnit.SECONDS);
    }
  }

  /**
   * Reads only full collections. While a thread is in a JNI critical section, the JVM replaces the
   * requested one by a young collection, which leaves garbage.
   */
  private void sampleHeap() {
    System.gc();
    long liveBytes =
        ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
            .filter(collector -> collector.getName().equals(FULL_COLLECTOR_NAME))
            .mapToLong(HeapSampler::getSurvivingBytes)
            .sum();
    peakBytes.accumulateAndGet(liveBytes, Math::max);
  }

  private static long getSurvivingBytes(GarbageCollectorMXBean collector) {
    GcInfo collection = collector.getLastGcInfo();
    return collection == null
        ? 0
        : Stream.of(collector.getMemoryPoolNames())
            .mapToLong(name -> collection.getMemoryUsageAfterGc().get(name).getUsed())
            .sum();
  }

  long getPeakBytes() {
    return peakBytes.get();
  }

  @Override
  public void close() {
    scheduler.shutdownNow();
  }
}
