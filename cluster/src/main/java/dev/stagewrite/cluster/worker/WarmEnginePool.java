package dev.stagewrite.cluster.worker;

import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.EngineSettings;
import java.util.Collections;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Unused engines that are started between jobs, so that the slots need not wait for them when the
 * next job starts. Thread-safe.
 */
final class WarmEnginePool implements AutoCloseable {
  private final int limit;
  private final Queue<IdleEngine> idleEngines = new ConcurrentLinkedQueue<>();

  /** The settings of the engines that were taken and have no replacement yet. */
  private final Queue<EngineSettings> takenSettings;

  private boolean isClosed;

  private record IdleEngine(Engine engine, EngineSettings settings) {}

  /** Keeps at most {@code limit} engines. */
  WarmEnginePool(int limit) {
    this.limit = limit;
    this.takenSettings = new ArrayBlockingQueue<>(limit);
  }

  /** Returns the oldest idle engine if it has {@code settings}, and otherwise a new one. */
  Engine takeEngine(EngineSettings settings) {
    IdleEngine taken = idleEngines.poll();
    takenSettings.offer(settings);
    if (taken != null && taken.settings().equals(settings)) {
      return taken.engine();
    }
    closeEngine(taken);
    return new Engine(settings);
  }

  /** Makes the next {@link #refillPool} start engines with {@code settings} up to the limit. */
  void requestEngines(EngineSettings settings) {
    Collections.nCopies(limit, settings).forEach(takenSettings::offer);
  }

  /** Starts a replacement for each engine that was taken since the previous call. */
  synchronized void refillPool() {
    while (!isClosed && idleEngines.size() < limit && !takenSettings.isEmpty()) {
      EngineSettings settings = takenSettings.remove();
      idleEngines.add(new IdleEngine(new Engine(settings), settings));
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    while (!idleEngines.isEmpty()) {
      closeEngine(idleEngines.poll());
    }
  }

  private static void closeEngine(@Nullable IdleEngine unused) {
    if (unused != null) {
      unused.engine().close();
    }
  }
}
