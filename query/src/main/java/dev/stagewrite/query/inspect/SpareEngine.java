package dev.stagewrite.query.inspect;

import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.EngineSettings;
import dev.stagewrite.plan.Session;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Starts the engine of the next query ahead of it, and closes the last one after it. Both took 40%
 * of a small query's time. No engine serves two queries. Thread-safe.
 */
public final class SpareEngine {
  private final Executor thread =
      Executors.newSingleThreadExecutor(Parallelism.createThreadFactory("stagewrite-spare-engine"));
  private final AtomicReference<@Nullable Spare> spare = new AtomicReference<>();

  private record Spare(EngineSettings settings, Engine engine) {}

  /** Runs {@code action} on a new engine of {@code session}. */
  <T> T useEngine(Session session, EngineSettings resources, Function<Engine, T> action) {
    EngineSettings settings = resources.withTimeZone(session.timeZone());
    Spare taken = spare.getAndSet(null);
    if (taken != null && !taken.settings().equals(settings)) {
      thread.execute(taken.engine()::close);
      taken = null;
    }
    Engine engine = taken == null ? Session.startEngine(settings, Engine::new) : taken.engine();
    thread.execute(() -> startSpare(settings));
    try {
      session.defineClock(engine);
      return action.apply(engine);
    } finally {
      thread.execute(engine::close);
    }
  }

  /** Only this thread sets a spare. A failure is left to the query that starts its own engine. */
  private void startSpare(EngineSettings settings) {
    try {
      if (spare.get() == null) {
        spare.set(new Spare(settings, Session.startEngine(settings, Engine::new)));
      }
    } catch (StagewriteException e) {
      LoggerFactory.getLogger(SpareEngine.class).debug("No spare engine was started", e);
    }
  }
}
