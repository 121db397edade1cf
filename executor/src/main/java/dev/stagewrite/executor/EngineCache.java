package dev.stagewrite.executor;

import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.EngineSettings;
import dev.stagewrite.plan.Session;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The engines of a process that no job uses. Starting one takes about 25 ms, and its first queries
 * are slow (journal/fixed-cost.md). Thread-safe.
 */
public final class EngineCache implements AutoCloseable {
  private final Function<EngineSettings, Engine> engineFactory;

  /** The most recently added first. */
  private final Deque<Entry> entries = new ArrayDeque<>();

  private int capacity;

  private record Entry(BatchEngine engine, boolean wasUsed, long addedAtNanos) {}

  /** Keeps at most {@code capacity} engines. {@code engineFactory} is called concurrently. */
  public EngineCache(int capacity, Function<EngineSettings, Engine> engineFactory) {
    this.capacity = capacity;
    this.engineFactory = engineFactory;
  }

  /** Starts an engine for a later job. */
  public void startEngine(EngineSettings settings) {
    addEngine(createEngine(settings), false);
  }

  /**
   * Replaces the used engines that have been idle for {@code idleTime} by new ones. DuckDB returns
   * its free memory to the operating system when an engine closes.
   */
  public void replaceIdleEngines(Duration idleTime) {
    long nowNanos = System.nanoTime();
    List<BatchEngine> expired =
        removeEngines(
            entry -> entry.wasUsed() && nowNanos - entry.addedAtNanos() >= idleTime.toNanos());
    expired.forEach(BatchEngine::close);
    expired.forEach(engine -> startEngine(engine.getSettings()));
  }

  /** Returns an engine without views, which the caller returns or closes. */
  BatchEngine takeEngine(EngineSettings settings) {
    return removeEngine(settings).orElseGet(() -> createEngine(settings));
  }

  /** Takes an engine whose queries have all succeeded. */
  void returnEngine(BatchEngine engine) {
    try {
      engine.clearState();
    } catch (RuntimeException e) {
      engine.close();
      throw e;
    }
    addEngine(engine, true);
  }

  BatchEngine createEngine(EngineSettings settings) {
    return new BatchEngine(Session.startEngine(settings, engineFactory), settings);
  }

  private void addEngine(BatchEngine engine, boolean wasUsed) {
    Entry evicted;
    synchronized (this) {
      entries.addFirst(new Entry(engine, wasUsed, System.nanoTime()));
      evicted = entries.size() > capacity ? entries.removeLast() : null;
    }
    if (evicted != null) {
      evicted.engine().close();
    }
  }

  private synchronized Optional<BatchEngine> removeEngine(EngineSettings settings) {
    Optional<Entry> found =
        entries.stream().filter(entry -> entry.engine().getSettings().equals(settings)).findFirst();
    found.ifPresent(entries::remove);
    return found.map(Entry::engine);
  }

  private synchronized List<BatchEngine> removeEngines(Predicate<Entry> condition) {
    List<Entry> removed = entries.stream().filter(condition).toList();
    entries.removeAll(removed);
    return removed.stream().map(Entry::engine).toList();
  }

  /** Closes the idle engines, and every engine that is returned later. */
  @Override
  public void close() {
    synchronized (this) {
      capacity = 0;
    }
    removeEngines(entry -> true).forEach(BatchEngine::close);
  }
}
