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
final class SpareEngines implements AutoCloseable {
  private final int limit;
  private final Queue<Spare> spares = new ConcurrentLinkedQueue<>();

  /** The settings of the engines that were taken and have no replacement yet. */
  private final Queue<EngineSettings> takenSettings;

  private boolean isClosed;

  private record Spare(Engine engine, EngineSettings settings) {}

  /** Keeps at most {@code limit} engines. */
  SpareEngines(int limit) {
    this.limit = limit;
    this.takenSettings = new ArrayBlockingQueue<>(limit);
  }

  /** Returns the oldest spare engine if it has {@code settings}, and otherwise a new one. */
  Engine takeEngine(EngineSettings settings) {
    Spare taken = spares.poll();
    takenSettings.offer(settings);
    if (taken != null && taken.settings().equals(settings)) {
      return taken.engine();
    }
    closeSpare(taken);
    return new Engine(settings);
  }

  /**
   * Makes the next {@link #replenishSpares} start engines with {@code settings} up to the limit.
   */
  void requestSpares(EngineSettings settings) {
    Collections.nCopies(limit, settings).forEach(takenSettings::offer);
  }

  /** Starts a spare for each engine that was taken since the previous call. */
  synchronized void replenishSpares() {
    while (!isClosed && spares.size() < limit && !takenSettings.isEmpty()) {
      EngineSettings settings = takenSettings.remove();
      spares.add(new Spare(new Engine(settings), settings));
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    while (!spares.isEmpty()) {
      closeSpare(spares.poll());
    }
  }

  private static void closeSpare(@Nullable Spare unused) {
    if (unused != null) {
      unused.engine().close();
    }
  }
}
