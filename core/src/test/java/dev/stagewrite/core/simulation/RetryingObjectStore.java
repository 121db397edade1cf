package dev.stagewrite.core.simulation;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.RetryPolicy;
import java.util.function.Function;

/** Resends requests that fail with {@link ErrorCode#STORE_UNAVAILABLE}. */
final class RetryingObjectStore extends InterceptingObjectStore {
  private final ObjectStore delegate;
  private final RetryPolicy policy;

  RetryingObjectStore(ObjectStore delegate, RetryPolicy policy) {
    this.delegate = delegate;
    this.policy = policy;
  }

  @Override
  protected <T> T intercept(
      Operation operation, Location location, Function<ObjectStore, T> request) {
    return policy.retryOn(ErrorCode.STORE_UNAVAILABLE, () -> request.apply(delegate));
  }
}
