package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.concurrent.TaskRunner;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.testing.InMemoryObjectStore;
import dev.stagewrite.core.testing.TestTable;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** One thread of events in simulated time, and the store that all simulated processes share. */
final class SimulatedNetwork {
  final Random random;
  final InMemoryObjectStore store;

  /** The probability that a request fails, before or after it was applied. */
  double requestFailureProbability;

  /** Selects the requests that kill the process that sends them. */
  Predicate<Location> isFatalRequest = location -> false;

  Duration listingStaleness = Duration.ZERO;

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::order));
  private long nowNanos;
  private long eventCount;

  private record Event(long timeNanos, long order, Runnable action) {}

  SimulatedNetwork(long seed, InMemoryObjectStore store) {
    this.random = new Random(new SplittableRandom(seed).nextLong());
    this.store = store;
  }

  void scheduleEvent(Duration delay, Runnable action) {
    events.add(new Event(nowNanos + delay.toNanos(), eventCount++, action));
  }

  Duration drawDelay(int maximumMillis) {
    return Duration.ofMillis(random.nextInt(maximumMillis + 1));
  }

  /**
   * Runs events until {@code condition} holds, and returns false if {@code timeout} passes first.
   */
  boolean runUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = nowNanos + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (events.element().timeNanos() > deadlineNanos) {
        return false;
      }
      Event event = events.remove();
      nowNanos = event.timeNanos();
      event.action().run();
    }
    return true;
  }

  /** A process. Its tasks run one at a time, in random order, and it can die at any request. */
  final class Node implements TaskRunner {
    final Environment environment;
    final List<Runnable> exitActions = new ArrayList<>();
    boolean isAlive = true;
    boolean isCutOffFromStore;
    long requestsUntilCrash = Long.MAX_VALUE;

    private long pauseEndNanos;

    Node() {
      ObjectStore connection =
          new InterceptingObjectStore() {
            @Override
            protected <T> T intercept(
                Operation operation, Location location, Function<ObjectStore, T> request) {
              if (--requestsUntilCrash == 0 || isFatalRequest.test(location)) {
                killProcess();
              }
              injectFailure();
              T result = request.apply(store);
              injectFailure();
              return result;
            }

            @Override
            public Optional<Duration> findListingStaleness(Location prefix) {
              return Optional.of(listingStaleness);
            }
          };
      InstantSource time = () -> Instant.ofEpochSecond(1_800_000_000L, nowNanos);
      environment =
          new Environment(
              connection,
              time.withZone(ZoneOffset.UTC),
              duration -> {},
              random,
              Parallelism.SEQUENTIAL);
    }

    private void injectFailure() {
      if (!isAlive || isCutOffFromStore || random.nextDouble() < requestFailureProbability) {
        throw TestTable.createOutage();
      }
    }

    void killProcess() {
      if (isAlive) {
        isAlive = false;
        List.copyOf(exitActions).forEach(Runnable::run);
      }
    }

    void pauseProcess(Duration duration) {
      pauseEndNanos = nowNanos + duration.toNanos();
    }

    boolean isResponsive() {
      return isAlive && nowNanos >= pauseEndNanos;
    }

    /**
     * Returns a sender whose messages reach {@code receiver} in this process, delayed and in order.
     */
    <T> Consumer<T> createChannel(Consumer<T> receiver) {
      Queue<T> messages = new ArrayDeque<>();
      return message -> {
        messages.add(message);
        scheduleOnce(Duration.ZERO, () -> receiver.accept(messages.remove()));
      };
    }

    @Override
    public long getNanos() {
      return nowNanos;
    }

    @Override
    public Executor createExecutor(String name, int limit) {
      return task -> scheduleOnce(Duration.ZERO, task);
    }

    @Override
    public void scheduleOnce(Duration delay, Runnable task) {
      scheduleEvent(
          delay.plus(drawDelay(random.nextInt(50) == 0 ? 300 : 10)),
          () -> {
            if (isResponsive()) {
              runTask(task);
            } else if (isAlive) {
              scheduleOnce(Duration.ofNanos(pauseEndNanos - nowNanos), task);
            }
          });
    }

    private void runTask(Runnable task) {
      try {
        task.run();
      } catch (StagewriteException e) {
        if (e.getCode() != ErrorCode.STORE_UNAVAILABLE) {
          throw e;
        }
      }
    }

    @Override
    public void awaitLatch(CountDownLatch latch, Duration timeout) {}

    /** A request takes no simulated time, so it is never hedged. */
    @Override
    public <T> T callHedged(Supplier<T> request, Duration delay, int limit) {
      return request.get();
    }
  }
}
