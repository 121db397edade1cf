package dev.stagewrite.systemtests.promises;

import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import java.util.function.Function;

/** Holds all requests from one write on, until {@code rivalAction} has run. Thread-safe. */
final class StallingStore extends InterceptingObjectStore {
  private final ObjectStore delegate;
  private final Runnable rivalAction;
  private int remainingWriteCount;

  /** Lets {@code passedWriteCount} puts and deletes pass before the stall. */
  StallingStore(ObjectStore delegate, int passedWriteCount, Runnable rivalAction) {
    this.delegate = delegate;
    this.remainingWriteCount = passedWriteCount;
    this.rivalAction = rivalAction;
  }

  @Override
  protected <T> T intercept(
      Operation operation, Location location, Function<ObjectStore, T> request) {
    synchronized (this) {
      boolean isWrite = operation == Operation.PUT || operation == Operation.DELETE;
      if (isWrite && remainingWriteCount-- == 0) {
        rivalAction.run();
      }
    }
    return request.apply(delegate);
  }
}
