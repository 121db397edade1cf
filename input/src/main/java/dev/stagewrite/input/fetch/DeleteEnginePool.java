package dev.stagewrite.input.fetch;

import dev.stagewrite.engine.Engine;
import java.nio.file.Path;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The engines that decode delete files and verify statistics. Starting one takes longer than
 * either, so they are kept until the process has needed none for a while. Thread-safe.
 */
final class DeleteEnginePool {
  private static final Executor EXPIRY_EXECUTOR =
      CompletableFuture.delayedExecutor(30, TimeUnit.SECONDS);

  /** The most recently used first. Whoever removes an entry owns its engine. */
  private static final Deque<IdleEngine> IDLE_ENGINES = new ConcurrentLinkedDeque<>();

  static {
    try {
      Runtime.getRuntime()
          .addShutdownHook(
              new Thread(
                  () -> IDLE_ENGINES.forEach(DeleteEnginePool::closeIfIdle),
                  "stagewrite-delete-engines"));
    } catch (IllegalStateException e) {
      // A worker finishes its batches during shutdown. The next process deletes the directories.
    }
  }

  private record IdleEngine(Path scratchRoot, Engine engine, long releaseNanos) {}

  private DeleteEnginePool() {}

  /** Runs {@code action} on an engine that no other thread uses. */
  static void useEngine(Path scratchRoot, Consumer<Engine> action) {
    Engine engine = acquireEngine(scratchRoot);
    try {
      action.accept(engine);
    } catch (RuntimeException e) {
      // Corrupt content can invalidate the engine that read it.
      engine.close();
      throw e;
    }
    IdleEngine idle = new IdleEngine(scratchRoot, engine, System.nanoTime());
    IDLE_ENGINES.push(idle);
    EXPIRY_EXECUTOR.execute(() -> closeIfIdle(idle));
  }

  private static Engine acquireEngine(Path scratchRoot) {
    for (IdleEngine idle : List.copyOf(IDLE_ENGINES)) {
      if (idle.scratchRoot().equals(scratchRoot) && IDLE_ENGINES.remove(idle)) {
        return idle.engine();
      }
    }
    return new Engine(scratchRoot, 1);
  }

  private static void closeIfIdle(IdleEngine idle) {
    if (IDLE_ENGINES.remove(idle)) {
      idle.engine().close();
    }
  }
}
