package dev.stagewrite.core.storage;

import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * Refuses every request outside a list of locations. Unlike a check of a job's options, that also
 * covers the files that an input's manifests or symbolic links name.
 */
final class RestrictedObjectStore extends DelegatingObjectStore {
  private static final Pattern PARENT_SEGMENT = Pattern.compile("/\\.\\.(/|$)");

  private final List<Location> allowedLocations;
  private final boolean allowsAllBuckets;

  RestrictedObjectStore(
      ObjectStore delegate, List<Location> allowedLocations, boolean allowsAllBuckets) {
    super(delegate);
    this.allowsAllBuckets = allowsAllBuckets;
    this.allowedLocations = allowedLocations.stream().map(Location::resolveLinks).toList();
  }

  @Override
  protected <T> T intercept(
      Operation operation, Location location, Function<ObjectStore, T> request) {
    checkAllowed(location);
    return request.apply(delegate);
  }

  @Override
  public List<DeleteFailure> deleteObjects(List<Location> locations) {
    locations.forEach(this::checkAllowed);
    return delegate.deleteObjects(locations);
  }

  private void checkAllowed(Location location) {
    if (allowsAllBuckets && !location.isLocal()) {
      return;
    }
    Location target = location.resolveLinks();
    if (PARENT_SEGMENT.matcher(location.uri()).find()
        || allowedLocations.stream().noneMatch(allowed -> allowed.contains(target))) {
      throw new LocationNotAllowedException(location, allowedLocations, allowsAllBuckets);
    }
  }
}
