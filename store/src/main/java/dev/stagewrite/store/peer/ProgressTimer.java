package dev.stagewrite.store.peer;

/** Runs a task once, when a call has made no progress for a timeout. Confined to one context. */
final class ProgressTimer {
  private final TimeSource time;
  private final long timeoutMillis;
  private final Runnable timeoutHandler;
  private long progressedAtMillis;
  private long timerId;

  ProgressTimer(TimeSource time, long timeoutMillis, Runnable timeoutHandler) {
    this.time = time;
    this.timeoutMillis = timeoutMillis;
    this.timeoutHandler = timeoutHandler;
    progressedAtMillis = time.getMillis();
    timerId = time.setTimer(timeoutMillis, this::checkProgress);
  }

  void recordProgress() {
    progressedAtMillis = time.getMillis();
  }

  void cancelTimer() {
    time.cancelTimer(timerId);
  }

  private void checkProgress() {
    long remainingMillis = progressedAtMillis + timeoutMillis - time.getMillis();
    if (remainingMillis > 0) {
      timerId = time.setTimer(remainingMillis, this::checkProgress);
    } else {
      timeoutHandler.run();
    }
  }
}
