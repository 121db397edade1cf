package dev.stagewrite.core.storage;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Tells a missing object from the 404 of a gateway that has no route to the store. A response to
 * HEAD has no error code, so it proves absence only with a header of the store. Otherwise a GET
 * decides.
 */
final class HeadRequest {
  /**
   * The outcome of one HEAD.
   *
   * @param isFromStore as {@link #isStoreResponse}, if {@code value} is empty
   */
  record Result<T>(Optional<T> value, boolean isFromStore) {}

  private HeadRequest() {}

  static boolean isStoreResponse(Predicate<String> hasHeader) {
    return hasHeader.test("x-amz-request-id") || hasHeader.test(PlacementHint.HEADER_NAME);
  }

  /** Returns the value of {@code sendHead}, or empty if {@code location} is known to be absent. */
  static <T> Optional<T> sendRequest(
      ObjectStore store, Location location, Supplier<Result<T>> sendHead) {
    Result<T> result = sendHead.get();
    if (isConclusive(result) || store.getBoundedObject(location, 0).isEmpty()) {
      return result.value();
    }
    // The object may have been created after the first request.
    result = sendHead.get();
    if (isConclusive(result)) {
      return result.value();
    }
    throw StagewriteException.of(
        ErrorCode.STORE_UNAVAILABLE, "HEAD %s answered 404, but the object exists", location);
  }

  private static boolean isConclusive(Result<?> result) {
    return result.value().isPresent() || result.isFromStore();
  }
}
