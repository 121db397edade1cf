package dev.stagewrite.core.storage;

import dev.stagewrite.core.ErrorCode;
import java.util.function.Function;

/** Resends requests that fail with {@link ErrorCode#STORE_UNAVAILABLE}. */
public final class RetryingObjectStore extends InterceptingObjectStore {
  private final ObjectStore delegate;
  private final RetryPolicy policy;

  public RetryingObjectStore(ObjectStore delegate, RetryPolicy policy) {
    this.delegate = delegate;
    this.policy = policy;
  }

  @Override
  protected <T> T intercept(
      Operation operation, Location location, Function<ObjectStore, T> request) {
    return policy.retryOn(ErrorCode.STORE_UNAVAILABLE, () -> request.apply(delegate));
  }
}
