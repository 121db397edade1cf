package dev.stagewrite.planner;

import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.plan.Session;
import java.nio.file.Path;
import java.util.Collection;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the engine of the last planned job for the next one, because starting and closing an engine
 * is almost half of planning. Thread-safe.
 */
public final class PlanningEngineCache implements AutoCloseable {

  private @Nullable IdleEngine idleEngine;
  private boolean isClosed;

  private record IdleEngine(Engine engine, String timeZone, Path scratchRoot) {}

  /** Returns a cache that keeps no engine, and need not be closed. */
  static PlanningEngineCache createDisabled() {
    PlanningEngineCache cache = new PlanningEngineCache();
    cache.close();
    return cache;
  }

  /**
   * Applies {@code planning}, which may create the tables {@code tableNames}, to an engine that has
   * no tables.
   */
  public <T> T useEngine(
      Session session, Collection<String> tableNames, Function<Engine, T> planning) {
    Path scratchRoot = ScratchDirectory.chooseDefaultRoot();
    Engine cachedEngine = takeEngine(session.timeZone(), scratchRoot);
    Engine engine = cachedEngine != null ? cachedEngine : session.openEngine(scratchRoot, 1);
    IdleEngine surplus = new IdleEngine(engine, session.timeZone(), scratchRoot);
    try {
      if (cachedEngine != null) {
        session.defineClock(engine);
      }
      T result = planning.apply(engine);
      tableNames.forEach(
          name -> engine.execute("DROP TABLE IF EXISTS " + Sql.quoteIdentifier(name)));
      surplus = swapEngine(surplus);
      return result;
    } finally {
      if (surplus != null) {
        surplus.engine().close();
      }
    }
  }

  private synchronized @Nullable Engine takeEngine(String timeZone, Path scratchRoot) {
    IdleEngine cached = idleEngine;
    if (cached == null
        || !cached.timeZone().equals(timeZone)
        || !cached.scratchRoot().equals(scratchRoot)) {
      return null;
    }
    idleEngine = null;
    return cached.engine();
  }

  /** Offers an engine to the cache, and returns the one that it does not keep. */
  private synchronized @Nullable IdleEngine swapEngine(IdleEngine offered) {
    if (isClosed) {
      return offered;
    }
    IdleEngine previous = idleEngine;
    idleEngine = offered;
    return previous;
  }

  /** Closes the idle engine. An engine that is in use is closed when its planning ends. */
  @Override
  public synchronized void close() {
    isClosed = true;
    if (idleEngine != null) {
      idleEngine.engine().close();
      idleEngine = null;
    }
  }
}
