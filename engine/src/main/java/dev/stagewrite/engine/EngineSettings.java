package dev.stagewrite.engine;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The resources and the time zone of an {@link Engine}.
 *
 * @param scratchRoot the parent of the engine's scratch directory
 * @param memoryLimitBytes the memory above which operators spill to the scratch directory
 * @param spillLimitBytes the spill size above which a query fails; null means half of the free
 *     space
 */
public record EngineSettings(
    Path scratchRoot,
    int threadCount,
    long memoryLimitBytes,
    @Nullable Long spillLimitBytes,
    String timeZone) {
  private static final long MINIMUM_DEFAULT_MEMORY_BYTES = 512L << 20;

  /** Returns settings for UTC, in which each thread gets one core's share of half of the memory. */
  public static EngineSettings of(Path scratchRoot, int threadCount) {
    int coreCount = Runtime.getRuntime().availableProcessors();
    long shareBytes = MemoryBudget.ENGINE_BYTES / coreCount * Math.min(threadCount, coreCount);
    return new EngineSettings(
        scratchRoot, threadCount, Math.max(MINIMUM_DEFAULT_MEMORY_BYTES, shareBytes), null, "UTC");
  }

  /** Returns settings for one query that may use every core. */
  public static EngineSettings ofAllCores(Path scratchRoot) {
    return of(scratchRoot, Runtime.getRuntime().availableProcessors());
  }

  /** Returns these settings with another memory limit. */
  public EngineSettings withMemoryLimitBytes(long limitBytes) {
    return new EngineSettings(scratchRoot, threadCount, limitBytes, spillLimitBytes, timeZone);
  }

  /** Returns these settings with another number of threads. */
  public EngineSettings withThreadCount(int count) {
    return new EngineSettings(scratchRoot, count, memoryLimitBytes, spillLimitBytes, timeZone);
  }

  /** Returns these settings with another spill limit. */
  public EngineSettings withSpillLimitBytes(long limitBytes) {
    return new EngineSettings(scratchRoot, threadCount, memoryLimitBytes, limitBytes, timeZone);
  }

  /** Returns these settings with another time zone, such as {@code Europe/Berlin}. */
  public EngineSettings withTimeZone(String zoneId) {
    return new EngineSettings(scratchRoot, threadCount, memoryLimitBytes, spillLimitBytes, zoneId);
  }
}
