package dev.stagewrite.store.backend;

import java.util.Collection;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** Creates the failures of the storage layer. */
public final class Failures {
  private static final int INVALID_MESSAGE = 400;
  private static final int NOT_FOUND = 404;
  private static final int LOST = 410;
  private static final int UNREADABLE = 422;
  private static final String UNREADABLE_CODE = "ObjectUnreadable";
  private static final int TOO_MANY_REQUESTS = 429;
  private static final int NOT_IMPLEMENTED = 501;
  private static final int UNAVAILABLE = 503;
  private static final int DISK_FULL = 507;

  private Failures() {}

  /** A failure that the client should retry. A write may or may not have been applied. */
  public static StoreException createUnavailable(String message) {
    return new StoreException(UNAVAILABLE, "ServiceUnavailable", message);
  }

  /** The refusal of a working node that is at a limit. The client should send less. */
  public static StoreException createOverloaded(String message) {
    return new StoreException(UNAVAILABLE, "SlowDown", message, true);
  }

  public static boolean isOverloaded(Throwable failure) {
    return convertFailure(failure).isOverload();
  }

  /** Returns a 503 failure, which is a refusal for overload if one of {@code causes} is. */
  public static StoreException combineFailures(
      String message, Collection<? extends Throwable> causes) {
    return causes.stream().anyMatch(Failures::isOverloaded)
        ? createOverloaded(message)
        : createUnavailable(message);
  }

  /** The answer to a peer's request that cannot be decoded. */
  public static StoreException createInvalidMessage(String cause) {
    return new StoreException(
        INVALID_MESSAGE, "InvalidRequest", "cannot decode the message: " + cause);
  }

  public static StoreException createDiskFull(String message) {
    return new StoreException(DISK_FULL, "InsufficientStorage", message);
  }

  /** A permanent failure: the requested bytes are missing or damaged. */
  public static StoreException createLost(String message) {
    return new StoreException(LOST, "ObjectLost", message);
  }

  /**
   * A disk has failed to read the requested bytes, which may be intact. The client should retry.
   */
  public static StoreException createUnreadable(String message) {
    return new StoreException(UNAVAILABLE, UNREADABLE_CODE, message);
  }

  /** Returns whether a node has tried to read the bytes, and cannot supply them at present. */
  public static boolean isUnreadable(Throwable failure) {
    return isLost(failure) || convertFailure(failure).getCode().equals(UNREADABLE_CODE);
  }

  public static boolean isLost(Throwable failure) {
    return convertFailure(failure).getStatus() == LOST;
  }

  /** Returns whether the peer runs a release that lacks the operation. */
  public static boolean isUnknownOperation(Throwable failure) {
    return convertFailure(failure).getStatus() == NOT_IMPLEMENTED;
  }

  public static boolean isDiskFull(Throwable failure) {
    return convertFailure(failure).getStatus() == DISK_FULL;
  }

  /** Returns {@code failure} if it has a status, and otherwise a 503 with its message. */
  public static StoreException convertFailure(Throwable failure) {
    if ((failure instanceof CompletionException || failure instanceof ExecutionException)
        && failure.getCause() != null) {
      return convertFailure(failure.getCause());
    }
    return failure instanceof StoreException known ? known : createUnavailable(failure.toString());
  }

  /** Returns the status that {@link #parseResponse} converts back. */
  public static int getPeerStatus(StoreException failure) {
    if (failure.getCode().equals(UNREADABLE_CODE)) {
      return UNREADABLE;
    }
    return failure.isOverload() ? TOO_MANY_REQUESTS : failure.getStatus();
  }

  public static StoreException parseResponse(int status, String message) {
    return switch (status) {
      case DISK_FULL -> createDiskFull(message);
      case TOO_MANY_REQUESTS -> createOverloaded(message);
      case LOST -> createLost(message);
      case UNREADABLE -> createUnreadable(message);
      case NOT_FOUND -> new StoreException(NOT_IMPLEMENTED, "NotImplemented", message);
      default -> createUnavailable(message);
    };
  }

  /**
   * Passes a {@code failure} that an executor would discard to the thread's uncaught exception
   * handler.
   */
  public static void reportUncaught(Throwable failure) {
    Thread thread = Thread.currentThread();
    thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
  }
}
