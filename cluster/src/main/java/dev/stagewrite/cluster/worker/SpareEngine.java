package dev.stagewrite.cluster.worker;

import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.EngineSettings;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One unused engine that is started between jobs, so that the next job need not wait for it.
 * Thread-safe.
 */
final class SpareEngine implements AutoCloseable {
  private final AtomicReference<@Nullable Spare> spare = new AtomicReference<>();
  private final AtomicReference<@Nullable EngineSettings> requestedSettings =
      new AtomicReference<>();
  private boolean isClosed;

  private record Spare(Engine engine, EngineSettings settings) {}

  /** Returns the spare engine if it has {@code settings}, and otherwise a new one. */
  Engine takeEngine(EngineSettings settings) {
    Spare taken = spare.getAndSet(null);
    requestedSettings.set(settings);
    if (taken != null && taken.settings().equals(settings)) {
      return taken.engine();
    }
    closeSpare(taken);
    return new Engine(settings);
  }

  /** Starts a spare with the latest settings, if an engine was taken since the previous call. */
  synchronized void replenishSpare() {
    EngineSettings settings = requestedSettings.getAndSet(null);
    if (settings != null && !isClosed) {
      closeSpare(spare.getAndSet(new Spare(new Engine(settings), settings)));
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    closeSpare(spare.getAndSet(null));
  }

  private static void closeSpare(@Nullable Spare unused) {
    if (unused != null) {
      unused.engine().close();
    }
  }
}
