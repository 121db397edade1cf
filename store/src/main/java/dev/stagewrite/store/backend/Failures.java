package dev.stagewrite.store.backend;

import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** Creates the failures of the storage layer. */
public final class Failures {
  private static final int INVALID_MESSAGE = 400;
  private static final int NOT_FOUND = 404;
  private static final int LOST = 410;
  private static final int NOT_IMPLEMENTED = 501;
  private static final int UNAVAILABLE = 503;
  private static final int DISK_FULL = 507;

  private Failures() {}

  /** A failure that the client should retry. A write may or may not have been applied. */
  public static StoreException createUnavailable(String message) {
    return new StoreException(UNAVAILABLE, "ServiceUnavailable", message);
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

  public static StoreException parseResponse(int status, String message) {
    return switch (status) {
      case DISK_FULL -> createDiskFull(message);
      case LOST -> createLost(message);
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
