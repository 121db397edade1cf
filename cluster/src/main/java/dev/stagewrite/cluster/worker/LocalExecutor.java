package dev.stagewrite.cluster.worker;

import dev.stagewrite.cluster.concurrent.ThreadPools;
import dev.stagewrite.cluster.messages.Assignment;
import dev.stagewrite.cluster.messages.CoordinatorMessage;
import dev.stagewrite.cluster.worker.AttemptExecutor.Event;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.exchange.ExchangeStorage;
import dev.stagewrite.core.table.Environment;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Runs attempts on threads of this process. Thread-safe. */
final class LocalExecutor implements AttemptExecutor {
  private static final Duration RELEASE_INTERVAL = Duration.ofMillis(500);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);

  private final WorkerResources resources;
  private final ExchangeStorage exchange;
  private final Consumer<Event> listener;
  private final ExecutorService attemptThreads =
      Executors.newCachedThreadPool(Parallelism.createThreadFactory("stagewrite-attempt"));
  private final ScheduledExecutorService releaserThread =
      Executors.newSingleThreadScheduledExecutor(
          Parallelism.createThreadFactory("stagewrite-releaser"));
  private final Map<Long, AttemptTask> tasks = new HashMap<>();
  private long nextSequenceNumber;

  LocalExecutor(Environment environment, WorkerSettings settings, Consumer<Event> listener) {
    this.listener = listener;
    exchange = environment.exchange();
    if (exchange.findSettings().isPresent()) {
      exchange.setUnreachableListener(id -> listener.accept(Event.ofUnreachableWorker(id)));
    }
    resources = WorkerResources.of(environment, settings);
    ThreadPools.scheduleRepeatedly(
        releaserThread, RELEASE_INTERVAL, () -> resources.runners().releaseIdleRunners(false));
    ThreadPools.scheduleRepeatedly(releaserThread, RELEASE_INTERVAL, this::releaseFilterPermits);
  }

  /** The query of a join filter can take any time, during which its attempts fetch nothing. */
  private synchronized void releaseFilterPermits() {
    tasks.values().stream()
        .filter(AttemptTask::isEvaluatingJoinFilter)
        .forEach(AttemptTask::releaseFetchPermits);
  }

  /** Starts the engines of the first job in the background. */
  void startEngines() {
    releaserThread.execute(resources.runners()::prestartEngines);
  }

  @Override
  public synchronized void applyMessage(CoordinatorMessage message) {
    if (!attemptThreads.isShutdown()) {
      Optional.ofNullable(message.lossUpdate()).ifPresent(exchange::applyUpdate);
      message.assignments().forEach(this::startTask);
      message.cancelledIds().forEach(this::cancelTask);
      message.endedPlans().forEach(resources.runners()::markEnded);
      if (!message.endedPlans().isEmpty()) {
        releaserThread.execute(() -> resources.runners().releaseIdleRunners(false));
      }
    }
  }

  private void startTask(Assignment assignment) {
    if (assignment.records() != null) {
      resources.runners().addRecords(assignment.plan(), assignment.records());
    }
    AttemptTask task =
        new AttemptTask(
            assignment,
            (assignment.isUrgent() ? Long.MIN_VALUE : 0) + nextSequenceNumber++,
            resources,
            this::handleEvent);
    // A slot is idle until this attempt is fetched, so prefetches must not compete with it.
    if (tasks.size() < resources.settings().slotCount()) {
      task.reserveFetchPermits();
    }
    tasks.put(assignment.id(), task);
    attemptThreads.execute(task::runAttempt);
  }

  private void cancelTask(long assignmentId) {
    AttemptTask task = tasks.get(assignmentId);
    if (task != null) {
      task.markCancelled();
      attemptThreads.execute(task::cancelAttempt);
    }
  }

  private void handleEvent(Event event) {
    if (event.report() != null) {
      synchronized (this) {
        tasks.remove(event.report().assignmentId());
      }
    }
    listener.accept(event);
  }

  @Override
  public synchronized Usage getUsage() {
    return new Usage(
        tasks.values().stream().flatMap(task -> task.findOutputSize().stream()).toList(),
        tasks.entrySet().stream()
            .filter(task -> task.getValue().isEvaluatingJoinFilter())
            .map(Map.Entry::getKey)
            .toList(),
        resources.runners().countEntries());
  }

  @Override
  public void close() {
    synchronized (this) {
      applyMessage(CoordinatorMessage.ofCancellation(List.copyOf(tasks.keySet())));
      attemptThreads.shutdown();
    }
    releaserThread.shutdown();
    try {
      attemptThreads.awaitTermination(STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      releaserThread.awaitTermination(STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    resources.runners().releaseIdleRunners(true);
  }
}
