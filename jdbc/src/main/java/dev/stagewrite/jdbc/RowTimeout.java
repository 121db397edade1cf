package dev.stagewrite.jdbc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.sql.Statement;
import java.util.concurrent.CompletableFuture;

/**
 * Applies a query timeout after the first rows, where Arrow's driver has none. Only the time that
 * the caller waits in the driver counts, so a slow reader does not time out.
 */
final class RowTimeout {
  private static final long POLL_INTERVAL_MILLIS = 100;

  private final Statement query;
  private final int timeoutSeconds;
  private long remainingNanos;
  private long waitStartNanos;
  private boolean isWaiting;
  private boolean isCheckScheduled;
  private volatile boolean hasExpired;

  /** {@code timeoutSeconds} is 0 for no limit, and {@code query} began at {@code startNanos}. */
  RowTimeout(Statement query, int timeoutSeconds, long startNanos) {
    this.query = query;
    this.timeoutSeconds = timeoutSeconds;
    remainingNanos = SECONDS.toNanos(timeoutSeconds) - (System.nanoTime() - startNanos);
  }

  /** Calls {@link ResultSet#next} of the query's {@code result}. */
  boolean awaitRow(ResultSet result) throws SQLException {
    if (timeoutSeconds <= 0) {
      return result.next();
    }
    boolean hasRow;
    startWait();
    try {
      hasRow = result.next();
    } catch (SQLException | RuntimeException e) {
      checkNotExpired();
      throw e;
    } finally {
      endWait();
    }
    checkNotExpired();
    return hasRow;
  }

  private void checkNotExpired() throws SQLException {
    if (hasExpired) {
      throw new SQLTimeoutException(
          "The result is incomplete: the query timed out after %d s".formatted(timeoutSeconds));
    }
  }

  private synchronized void startWait() {
    isWaiting = true;
    waitStartNanos = System.nanoTime();
    if (!isCheckScheduled) {
      scheduleCheck();
    }
  }

  private synchronized void endWait() {
    isWaiting = false;
    remainingNanos -= System.nanoTime() - waitStartNanos;
  }

  /** A check at the deadline would retain a closed result until then. */
  private void scheduleCheck() {
    isCheckScheduled = true;
    CompletableFuture.delayedExecutor(POLL_INTERVAL_MILLIS, MILLISECONDS, Runnable::run)
        .execute(this::checkRemainingTime);
  }

  private synchronized void checkRemainingTime() {
    isCheckScheduled = false;
    if (remainingNanos <= (isWaiting ? System.nanoTime() - waitStartNanos : 0)) {
      hasExpired = true;
      // The timer's thread is shared by the whole JVM, and must not block.
      new Thread(this::cancelQuery, "stagewrite-query-timeout").start();
    } else if (isWaiting) {
      scheduleCheck();
    }
  }

  @SuppressWarnings("EmptyCatch")
  private void cancelQuery() {
    try {
      query.cancel();
    } catch (SQLException | RuntimeException e) {
      // The statement is closed, which has ended its query.
    }
  }
}
