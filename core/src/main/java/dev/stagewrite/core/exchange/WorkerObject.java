package dev.stagewrite.core.exchange;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.stagewrite.core.storage.Location;
import java.util.Optional;

/** The worker that holds an object, and the object's path in its {@link ExchangeDirectory}. */
record WorkerObject(WorkerAddress holder, String path) {
  /** Every consumer batch asks for the same instances, which the exchange index keeps alive. */
  private static final Cache<Location, Optional<WorkerObject>> OBJECTS =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  /** Returns empty for an object in the store. */
  static Optional<WorkerObject> findObject(Location location) {
    return OBJECTS.get(
        location,
        key ->
            WorkerAddress.findHolder(key)
                .map(holder -> new WorkerObject(holder, ExchangeDirectory.formatFilePath(key))));
  }
}
