package dev.stagewrite.query.input;

import dev.stagewrite.query.engine.Engine;
import java.nio.file.Path;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Consumer;

/**
 * The engines that decode delete files. They are kept while any input that they served is open, so
 * the overlapping batches of a job start few of them. Thread-safe.
 */
final class DeleteEnginePool {
  private final Path scratchRoot;
  private final Deque<Engine> idleEngines = new ConcurrentLinkedDeque<>();
  private int referenceCount;

  DeleteEnginePool(Path scratchRoot) {
    this.scratchRoot = scratchRoot;
  }

  synchronized void addReference() {
    referenceCount++;
  }

  synchronized void removeReference() {
    if (--referenceCount == 0) {
      idleEngines.forEach(Engine::close);
      idleEngines.clear();
    }
  }

  /** Runs {@code action} on an engine that no other thread uses. The caller holds a reference. */
  void useEngine(Consumer<Engine> action) {
    Engine engine =
        Objects.requireNonNullElseGet(idleEngines.poll(), () -> new Engine(scratchRoot, 1));
    try {
      action.accept(engine);
      idleEngines.push(engine);
    } catch (RuntimeException e) {
      // Corrupt content can invalidate the engine that read it.
      engine.close();
      throw e;
    }
  }
}
