package dev.stagewrite.core.storage;

import dev.stagewrite.core.StagewriteException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Before the first write to a bucket, checks that it enforces both conditional headers. */
public final class ConditionCheckingObjectStore extends DelegatingObjectStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConditionCheckingObjectStore.class);
  // Cleanup may delete a probe during the check, and the store then rightly accepts If-None-Match.
  private static final int ATTEMPT_COUNT = 3;
  private final Set<String> checkedBuckets = ConcurrentHashMap.newKeySet();

  public ConditionCheckingObjectStore(ObjectStore delegate) {
    super(delegate);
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
    for (int attempt = 1; !checkedBuckets.contains(location.getBucket()); attempt++) {
      // The probe is beside the object, so it needs no further permission and cleanup finds it.
      // Its name is hidden, so no reader takes it for data, during the check or after a failure.
      String key = location.getKey();
      Location probe =
          Location.of(
              location.getBucket(),
              key.substring(0, key.lastIndexOf('/') + 1) + ".probe-" + UUID.randomUUID());
      Optional<String> violation = findViolation(probe);
      deleteProbe(probe);
      if (violation.isEmpty()) {
        checkedBuckets.add(location.getBucket());
      } else if (attempt == ATTEMPT_COUNT) {
        throw StagewriteException.ofInvalidInput(
            "The store of bucket '%s' accepted a write with %s. Commits need conditional writes, so nothing was written",
            location.getBucket(), violation.get());
      }
    }
  }

  private Optional<String> findViolation(Location probe) {
    Predicate<WriteCondition> isAccepted =
        condition ->
            delegate
                .putObject(probe, Payload.of(new byte[] {1}).withReserveAccess(), condition)
                .isPresent();
    WriteCondition wrongEtag = WriteCondition.ifUnchanged("\"00000000000000000000000000000000\"");
    if (isAccepted.test(wrongEtag)) {
      return Optional.of("If-Match on a missing key");
    }
    // A refusal of the first write means that it was resent after it had succeeded.
    boolean isCreated = isAccepted.test(WriteCondition.IF_ABSENT);
    if (isCreated && isAccepted.test(WriteCondition.IF_ABSENT)) {
      return Optional.of("If-None-Match on an existing key");
    }
    return isAccepted.test(wrongEtag)
        ? Optional.of("If-Match with a different ETag")
        : Optional.empty();
  }

  /** A worker's key may lack the permission to delete; cleanup then removes the probe. */
  private void deleteProbe(Location probe) {
    try {
      delegate.deleteObjects(List.of(probe));
    } catch (StagewriteException e) {
      LOGGER.debug("Cannot delete {}: {}", probe, e.getMessage());
    }
  }
}
