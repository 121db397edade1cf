package dev.stagewrite.executor;

import dev.stagewrite.engine.EngineSettings;
import dev.stagewrite.plan.Session;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/** The engines of one job, which all its stages share. Thread-safe. */
final class EnginePool implements AutoCloseable {
  /** DuckDB's operators need about this much memory for each thread before they can spill. */
  private static final long MINIMUM_THREAD_MEMORY_BYTES = 128L << 20;

  private final Session session;
  private final EngineSettings slotSettings;
  private final EngineCache cache;
  private final Deque<BatchEngine> idleEngines = new ConcurrentLinkedDeque<>();

  EnginePool(Session session, EngineSettings slotSettings, EngineCache cache) {
    this.session = session;
    this.slotSettings = slotSettings.withTimeZone(session.timeZone());
    this.cache = cache;
  }

  /**
   * Returns an engine with at most {@code threadCount} threads and the memory of {@code shareCount}
   * slots, which the caller releases or closes.
   */
  BatchEngine acquireEngine(int threadCount, int shareCount) {
    return acquireEngine(threadCount, shareCount, false);
  }

  /** If {@code mustBeNew}, its spill limit follows from the space that is free now. */
  BatchEngine acquireEngine(int threadCount, int shareCount, boolean mustBeNew) {
    long memoryBytes = slotSettings.memoryLimitBytes() * shareCount;
    EngineSettings settings =
        slotSettings
            .withMemoryLimitBytes(memoryBytes)
            .withThreadCount(
                (int)
                    Math.max(1, Math.min(threadCount, memoryBytes / MINIMUM_THREAD_MEMORY_BYTES)));
    BatchEngine idleEngine =
        !mustBeNew && settings.equals(slotSettings) ? idleEngines.poll() : null;
    if (idleEngine != null) {
      return idleEngine;
    }
    BatchEngine engine = mustBeNew ? cache.createEngine(settings) : cache.takeEngine(settings);
    try {
      session.defineClock(engine.getEngine());
    } catch (RuntimeException e) {
      engine.close();
      throw e;
    }
    return engine;
  }

  void releaseEngine(BatchEngine engine) {
    if (engine.getSettings().equals(slotSettings)) {
      idleEngines.push(engine);
    } else if (engine.getSettings().memoryLimitBytes() == slotSettings.memoryLimitBytes()) {
      cache.returnEngine(engine);
    } else {
      engine.close();
    }
  }

  @Override
  public void close() {
    idleEngines.forEach(cache::returnEngine);
  }
}
