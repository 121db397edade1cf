package dev.stagewrite.store.raft;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.LifeCycle;

/** The operations for which Ratis has no public method. See journal/ratis-contract-check.md. */
final class RatisInternals {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final int POLLS_PER_STOP = 100;

  private RatisInternals() {}

  /**
   * Makes a follower a candidate of the next term. The public request is refused unless the last
   * log entry is of the current term, so it cannot follow a failed election.
   */
  static void startElection(RaftServer.Division division) throws IOException {
    synchronized (division) {
      if (division.getInfo().isFollower()) {
        try {
          findMethod(division, "changeToCandidate", boolean.class).invoke(division, true);
        } catch (ReflectiveOperationException e) {
          throw new IOException("cannot start an election: " + e.getCause(), e);
        }
      }
    }
  }

  /**
   * Returns once the division has released its files, even if Ratis began to close it itself. Ratis
   * waits for its updater thread to apply every committed entry, and if that thread gets an
   * exception during the wait, as on a full disk, it spins until it is stopped.
   */
  static void closeDivision(RaftServer.Division division) throws IOException {
    new Thread(division::close, division.getMemberId() + "-close").start();
    for (int pollCount = 1;
        division.getInfo().getLifeCycleState() != LifeCycle.State.CLOSED;
        pollCount++) {
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
      // Repeated, because a later exception in the updater cancels the stop.
      if (pollCount % POLLS_PER_STOP == 0) {
        stopUpdater(division);
      }
    }
  }

  /**
   * Ends the thread that Ratis leaves behind, with a buffer of 8 MiB, if it cannot open its log.
   */
  static void stopCacheEviction(RaftServer.Division division) {
    String prefix = division.getMemberId() + "-cacheEviction";
    Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith(prefix))
        .forEach(Thread::interrupt);
  }

  /**
   * Makes the caller responsible for interrupting the returned thread. Ratis would join it while it
   * holds the log's lock, for which that thread waits after each log roll, and so deadlock.
   */
  static Thread detachCacheEviction(RaftServer.Division division) throws IOException {
    try {
      Object eviction = readField(division.getRaftLog(), "cacheEviction");
      return (Thread) ((AtomicReference<?>) readField(eviction, "daemon")).getAndSet(null);
    } catch (ReflectiveOperationException e) {
      throw new IOException("cannot find the cache eviction of " + division.getMemberId(), e);
    }
  }

  private static Object readField(Object target, String name) throws ReflectiveOperationException {
    Field field = target.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(target);
  }

  /** Purges the log up to {@code index}. The public method keeps the configured entry count. */
  static void purgeLog(RaftServer.Division division, long index) throws IOException {
    try {
      findMethod(division.getRaftLog(), "purgeImpl", long.class)
          .invoke(division.getRaftLog(), index);
    } catch (ReflectiveOperationException e) {
      throw new IOException("cannot purge the log up to index " + index + ": " + e.getCause(), e);
    }
  }

  private static void stopUpdater(RaftServer.Division division) throws IOException {
    try {
      Object state = findMethod(division, "getState").invoke(division);
      Object updater = findMethod(state, "getStateMachineUpdater").invoke(state);
      findMethod(updater, "stop").invoke(updater);
    } catch (InvocationTargetException e) {
      // A division that failed to start has no updater.
    } catch (ReflectiveOperationException e) {
      throw new IOException("cannot stop the updater of " + division.getMemberId(), e);
    }
  }

  private static Method findMethod(Object target, String name, Class<?>... parameterTypes)
      throws NoSuchMethodException {
    Method method = target.getClass().getDeclaredMethod(name, parameterTypes);
    method.setAccessible(true);
    return method;
  }
}
