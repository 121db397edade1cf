package dev.stagewrite.core.storage;

import dev.stagewrite.core.StagewriteException;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Before the first write to a bucket, checks that it enforces both conditional headers. */
public final class ConditionCheckingObjectStore extends InterceptingObjectStore {
  private final ObjectStore delegate;
  private final Set<String> checkedBuckets = ConcurrentHashMap.newKeySet();

  public ConditionCheckingObjectStore(ObjectStore delegate) {
    this.delegate = delegate;
  }

  @Override
  protected <T> T intercept(
      Operation operation, Location location, Function<ObjectStore, T> request) {
    if (operation == Operation.PUT && !checkedBuckets.contains(location.getBucket())) {
      checkBucket(location);
    }
    return request.apply(delegate);
  }

  private synchronized void checkBucket(Location location) {
    if (checkedBuckets.contains(location.getBucket())) {
      return;
    }
    // The probe is beside the object, so it needs no further permission and cleanup finds it after
    // a crash.
    Location probe = new Location(location + ".probe-" + UUID.randomUUID());
    Payload payload = Payload.of(new byte[] {1});
    WriteCondition wrongEtag = WriteCondition.ifUnchanged("\"00000000000000000000000000000000\"");
    try {
      requireRefusal(probe, payload, wrongEtag, "If-Match on a missing key");
      delegate.putObject(probe, payload, WriteCondition.NONE);
      requireRefusal(probe, payload, WriteCondition.IF_ABSENT, "If-None-Match on an existing key");
      requireRefusal(probe, payload, wrongEtag, "If-Match with a different ETag");
    } finally {
      delegate.deleteObjects(List.of(probe));
    }
    checkedBuckets.add(location.getBucket());
  }

  private void requireRefusal(
      Location probe, Payload payload, WriteCondition condition, String description) {
    if (delegate.putObject(probe, payload, condition).isPresent()) {
      throw StagewriteException.ofInvalidInput(
          "The store of bucket '%s' accepted a write with %s. Commits need conditional writes, so nothing was written",
          probe.getBucket(), description);
    }
  }
}
