package dev.stagewrite.core.exchange;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.stagewrite.core.storage.Location;
import java.util.Optional;

/** Names the copy on a worker's disk of an object that survives the loss of any store node. */
public final class CachedCopy {
  /** The object's key is the location of its cached copy with this suffix. */
  static final String SUFFIX = ".cached";

  /** Keeps one instance of each result, by which {@link WorkerObject} caches. */
  private static final Cache<Location, Location> LOCATIONS =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  private CachedCopy() {}

  /** Returns the key at which the store may have the object {@code local} of a worker's disk. */
  public static Location getStoredLocation(Location local) {
    return new Location(local.uri() + SUFFIX);
  }

  /** Returns the location of the cached copy of {@code stored}, if it was written with one. */
  public static Optional<Location> findLocation(Location stored) {
    String uri = stored.uri();
    return uri.endsWith(SUFFIX)
        ? Optional.of(
            LOCATIONS.get(
                stored, unused -> new Location(uri.substring(0, uri.length() - SUFFIX.length()))))
        : CopyPair.findPair(stored).map(pair -> LOCATIONS.get(stored, unused -> pair.cached()));
  }
}
