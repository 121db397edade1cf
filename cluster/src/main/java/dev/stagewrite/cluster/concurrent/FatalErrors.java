package dev.stagewrite.cluster.concurrent;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a process that may have lost a task, so that it cannot look healthy while it does nothing.
 */
public final class FatalErrors {
  private static final Logger LOGGER = LoggerFactory.getLogger(FatalErrors.class);

  private FatalErrors() {}

  /**
   * Throws the {@link LinkageError} among {@code failure} and its causes, if there is one. A class
   * whose initializer failed, as on a full disk, stays unusable until the process is replaced.
   */
  public static void rethrowLinkageError(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof LinkageError error) {
        throw error;
      }
    }
  }

  /**
   * A default uncaught exception handler. It halts on any {@link Error} but a stack overflow, which
   * a request's input can cause.
   */
  public static void handleFailure(Thread thread, Throwable failure) {
    boolean isFatal = failure instanceof Error && !(failure instanceof StackOverflowError);
    try {
      LOGGER.error("thread={} failed{}", thread.getName(), isFatal ? "; exiting" : "", failure);
    } finally {
      if (isFatal) {
        // Shutdown hooks need new threads.
        Runtime.getRuntime().halt(1);
      }
    }
  }
}
