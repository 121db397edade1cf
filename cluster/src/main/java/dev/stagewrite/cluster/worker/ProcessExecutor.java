package dev.stagewrite.cluster.worker;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.concurrent.ThreadPools;
import dev.stagewrite.cluster.messages.Assignment;
import dev.stagewrite.cluster.messages.CoordinatorMessage;
import dev.stagewrite.cluster.messages.WorkerMessage;
import dev.stagewrite.cluster.process.ChildProcess;
import dev.stagewrite.cluster.worker.AttemptExecutor.Event;
import dev.stagewrite.core.ByteSizes;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.exchange.ExchangeSettings;
import dev.stagewrite.core.exchange.LossUpdate;
import dev.stagewrite.core.exchange.Replacement;
import dev.stagewrite.core.exchange.WorkerAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs attempts in one long-lived {@link EngineProcess}. A job that was computing when it crashed,
 * or that ignored a cancellation, is a suspect and moves to a process of its own. The attempts of a
 * dead process start again. See journal/engine-processes.md. Thread-safe.
 */
final class ProcessExecutor implements AttemptExecutor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProcessExecutor.class);

  /** Timeouts count ticks, so that a pause of this process does not end them. */
  private static final Duration TICK = Duration.ofMillis(250);

  private static final int CANCELLATION_TICKS = 12;

  /**
   * The least timeout while the attempt's job still runs, and a kill would cost other attempts'
   * work.
   */
  private static final int SHARED_CANCELLATION_TICKS = 40;

  private static final int SILENCE_TICKS = 240;
  private static final int SUSPICION_TICKS = 2400;

  /** From this many crashes, an attempt does not run beside another that has as many. */
  private static final int SERIAL_CRASH_COUNT = 2;

  /** A new process that lacks an earlier replacement causes one more recomputation. */
  private static final int REPLACEMENT_LIMIT = 50_000;

  private final WorkerSettings settings;
  private final @Nullable ExchangeSettings exchange;
  private final Map<String, String> variables;
  private final long memoryLimitBytes;
  private final Consumer<Event> listener;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Parallelism.createThreadFactory("stagewrite-supervisor"));

  /** Oldest first. */
  private final Map<Long, Attempt> attempts = new LinkedHashMap<>();

  /** By suspect job; the shared process has the empty key. */
  private final Map<Optional<JobKey>, Child> children = new HashMap<>();

  private final Map<JobKey, Long> suspicionEndTicks = new HashMap<>();
  private final Deque<Replacement> replacements = new ArrayDeque<>();
  private final EngineRestartPolicy restartPolicy = new EngineRestartPolicy();
  private @Nullable Set<String> lostInstanceIds;
  private @Nullable List<WorkerAddress> adopters;
  private long currentTick;
  private boolean isClosed;

  private static final class Attempt {
    private Assignment assignment;

    /** Null while the attempt waits in this process. */
    private @Nullable Child child;

    private String inputDescription = "not yet fetched";
    private boolean holdsSlot;
    private long slotTick;
    private boolean isComputed;
    private long outputBytes;
    private int crashCount;
    private @Nullable Long cancellationTick;
    private boolean hasJobEnded;

    Attempt(Assignment assignment) {
      this.assignment = assignment;
    }
  }

  private final class Child {
    private final Optional<JobKey> suspect;
    private final ChildProcess process;
    private final long startTick = currentTick;
    private long lastEventTick = currentTick;
    private List<Long> filteringIds = List.of();
    private int loadedJobCount;
    private boolean isKilled;
    private long residentBytes;
    private volatile boolean hasPassedMemoryLimit;

    Child(Optional<JobKey> suspect) {
      this.suspect = suspect;
      process =
          new ChildProcess(
              List.of(),
              variables,
              EngineProcess.class,
              EngineProcess.toArguments(settings, exchange),
              settings.scratchRoot(),
              Event.class,
              event -> {
                recordEvent(this, event);
                listener.accept(event);
              },
              exit -> handleExit(this, hasPassedMemoryLimit ? describeMemoryKill() : exit));
      if (lostInstanceIds != null) {
        process.sendMessage(
            CoordinatorMessage.ofLossUpdate(
                new LossUpdate(lostInstanceIds, List.copyOf(replacements), adopters)));
      }
    }

    List<Attempt> listAttempts() {
      return selectAttempts(attempt -> equals(attempt.child));
    }

    void killProcess() {
      isKilled = true;
      process.killProcess();
    }
  }

  /** {@code memoryLimitBytes} applies to the sum of all engine processes. */
  ProcessExecutor(
      WorkerSettings settings,
      long memoryLimitBytes,
      @Nullable ExchangeSettings exchange,
      Map<String, String> variables,
      Consumer<Event> listener) {
    this(settings, memoryLimitBytes, exchange, variables, listener, TICK);
  }

  /** Calls {@link #superviseChildren} at once, and then after each {@code tickInterval}. */
  ProcessExecutor(
      WorkerSettings settings,
      long memoryLimitBytes,
      @Nullable ExchangeSettings exchange,
      Map<String, String> variables,
      Consumer<Event> listener,
      Duration tickInterval) {
    this.memoryLimitBytes = memoryLimitBytes;
    this.variables = variables;
    this.exchange = exchange;
    this.settings = settings;
    this.listener = listener;
    ThreadPools.scheduleRepeatedly(timer, tickInterval, this::superviseChildren);
  }

  @Override
  public synchronized void applyMessage(CoordinatorMessage message) {
    Optional.ofNullable(message.lossUpdate()).ifPresent(this::applyLossUpdate);
    message
        .assignments()
        .forEach(assignment -> attempts.put(assignment.id(), new Attempt(assignment)));
    for (long id : message.cancelledIds()) {
      Attempt attempt = attempts.get(id);
      if (attempt != null && attempt.cancellationTick == null) {
        attempt.cancellationTick = currentTick;
      }
    }
    if (!message.cancelledIds().isEmpty() || !message.endedPlans().isEmpty()) {
      selectAttempts(attempt -> message.endedPlans().contains(attempt.assignment.plan()))
          .forEach(attempt -> attempt.hasJobEnded = true);
      CoordinatorMessage releases =
          new CoordinatorMessage(
              message.epoch(), List.of(), message.cancelledIds(), message.endedPlans());
      children.values().forEach(child -> child.process.sendMessage(releases));
    }
    dispatchAttempts();
  }

  private void applyLossUpdate(LossUpdate update) {
    if (update.lostInstanceIds() != null) {
      lostInstanceIds = update.lostInstanceIds();
    }
    if (update.adopters() != null) {
      adopters = update.adopters();
    }
    replacements.addAll(update.replacements());
    while (replacements.size() > REPLACEMENT_LIMIT) {
      replacements.remove();
    }
    children
        .values()
        .forEach(child -> child.process.sendMessage(CoordinatorMessage.ofLossUpdate(update)));
  }

  private List<Attempt> selectAttempts(Predicate<Attempt> condition) {
    return attempts.values().stream().filter(condition).toList();
  }

  private void dispatchAttempts() {
    selectAttempts(attempt -> attempt.child == null && !isClosed).stream()
        .sorted(Comparator.comparing(attempt -> !attempt.assignment.isUrgent()))
        .forEach(this::dispatchAttempt);
  }

  private void dispatchAttempt(Attempt attempt) {
    if (attempt.cancellationTick != null) {
      endAttempt(attempt, null);
      return;
    }
    Optional<JobKey> suspect = findSuspect(attempt);
    List<Attempt> active = selectAttempts(other -> other.child != null && !other.isComputed);
    // One process limits its own slots, and prefetches. Several can only be limited from here.
    if ((active.size() >= settings.slotCount()
            && attempts.values().stream()
                .anyMatch(other -> !other.isComputed && !findSuspect(other).equals(suspect)))
        || (attempt.crashCount >= SERIAL_CRASH_COUNT
            && active.stream().anyMatch(other -> other.crashCount >= SERIAL_CRASH_COUNT))) {
      return;
    }
    try {
      attempt.child = children.computeIfAbsent(suspect, Child::new);
      attempt.child.process.sendMessage(
          new CoordinatorMessage(0, List.of(attempt.assignment), List.of(), List.of()));
    } catch (StagewriteException e) {
      endAttempt(attempt, Failure.of(e));
    }
  }

  /** Returns the key of the process in which the attempt runs or will run. */
  private Optional<JobKey> findSuspect(Attempt attempt) {
    return attempt.child != null
        ? attempt.child.suspect
        : Optional.of(attempt.assignment.plan().job()).filter(suspicionEndTicks::containsKey);
  }

  private void endAttempt(Attempt attempt, @Nullable Failure failure) {
    attempts.remove(attempt.assignment.id());
    Event event = Event.of(new WorkerMessage.Report(attempt.assignment.id(), null, failure, false));
    ThreadPools.scheduleOnce(timer, Duration.ZERO, () -> listener.accept(event));
  }

  private synchronized void recordEvent(Child child, Event event) {
    child.lastEventTick = currentTick;
    Usage usage = event.usage();
    Started started = event.started();
    if (usage != null) {
      child.loadedJobCount = usage.loadedJobCount();
      child.filteringIds = usage.filteringIds();
      usage
          .slotHolders()
          .forEach(
              size ->
                  updateAttempt(
                      size.assignmentId(), attempt -> attempt.outputBytes = size.sizeBytes()));
    } else if (started != null) {
      updateAttempt(
          started.assignmentId(),
          attempt -> {
            attempt.holdsSlot = true;
            attempt.slotTick = currentTick;
            attempt.inputDescription = started.inputDescription();
          });
    } else if (event.computed() != null) {
      updateAttempt(
          event.computed().assignmentId(),
          attempt -> {
            attempt.holdsSlot = false;
            attempt.isComputed = true;
          });
      dispatchAttempts();
    } else if (event.report() != null) {
      attempts.remove(event.report().assignmentId());
      if (event.report().fragment() != null) {
        restartPolicy.recordSuccess();
      }
      dispatchAttempts();
    }
  }

  private void updateAttempt(long assignmentId, Consumer<Attempt> update) {
    Optional.ofNullable(attempts.get(assignmentId)).ifPresent(update);
  }

  private synchronized void handleExit(Child child, String exit) {
    children.remove(child.suspect);
    List<Attempt> interrupted = child.listAttempts();
    if (!child.isKilled) {
      LOGGER.warn("An engine process with attemptCount={} ended with {}", interrupted.size(), exit);
      if (interrupted.isEmpty() && child.suspect.isEmpty()) {
        restartPolicy.recordFailure(exit, currentTick);
      }
      List<Attempt> computing = interrupted.stream().filter(attempt -> attempt.holdsSlot).toList();
      for (Attempt attempt : computing.isEmpty() ? interrupted : computing) {
        addSuspicion(attempt);
        attempt.crashCount++;
        if (attempt.crashCount > SERIAL_CRASH_COUNT
            || (child.suspect.isPresent() && computing.size() == 1)) {
          String message =
              "Batch %d (%s) crashed its process with %s"
                  .formatted(attempt.assignment.batchIndex(), attempt.inputDescription, exit);
          endAttempt(attempt, new Failure(ErrorCode.FAILURE, message));
        }
      }
    }
    for (Attempt attempt : interrupted) {
      attempt.assignment = attempt.assignment.toRepetition();
      attempt.child = null;
      attempt.holdsSlot = false;
      attempt.isComputed = false;
      attempt.outputBytes = 0;
    }
    dispatchAttempts();
  }

  private void addSuspicion(Attempt attempt) {
    suspicionEndTicks.put(attempt.assignment.plan().job(), currentTick + SUSPICION_TICKS);
  }

  synchronized void superviseChildren() {
    if (isClosed) {
      return;
    }
    currentTick++;
    suspicionEndTicks.values().removeIf(endTick -> endTick < currentTick);
    for (Child child : children.values()) {
      List<Attempt> running = child.listAttempts();
      for (Attempt attempt : running) {
        if ((attempt.holdsSlot || child.filteringIds.contains(attempt.assignment.id()))
            && attempt.cancellationTick != null
            && currentTick - attempt.cancellationTick
                > getCancellationTimeoutTicks(attempt, attempt.cancellationTick, running)) {
          LOGGER.warn(
              "{} ignores its cancellation; killing its engine process",
              attempt.assignment.describeBatch());
          addSuspicion(attempt);
          child.killProcess();
        }
      }
      if (currentTick - child.lastEventTick > SILENCE_TICKS) {
        child.process.killProcess();
      } else if (child.suspect.isPresent() && running.isEmpty() && child.loadedJobCount == 0) {
        child.killProcess();
      }
    }
    enforceMemoryLimit();
    superviseSharedChild();
  }

  private void superviseSharedChild() {
    Child shared = children.get(Optional.<JobKey>empty());
    if (shared != null) {
      restartPolicy.recordAge(currentTick - shared.startTick);
    } else if (restartPolicy.allowsStart(currentTick)) {
      try {
        children.put(Optional.empty(), new Child(Optional.empty()));
      } catch (StagewriteException e) {
        LOGGER.warn("Cannot start an engine process: {}", e.getMessage());
        restartPolicy.recordFailure(String.valueOf(e.getMessage()), currentTick);
      }
    }
  }

  @Override
  public synchronized Optional<String> findProblem() {
    return restartPolicy.findProblem();
  }

  /**
   * A kill restarts the other attempts of the process, so it waits as long as the oldest had
   * computed, unless another job is waiting for a slot (journal/bugs/three-hung-attempts.md).
   */
  private long getCancellationTimeoutTicks(
      Attempt cancelled, long cancellationTick, List<Attempt> running) {
    OptionalLong oldestTick =
        running.stream()
            .filter(attempt -> attempt.holdsSlot && attempt.cancellationTick == null)
            .mapToLong(attempt -> attempt.slotTick)
            .min();
    if (oldestTick.isEmpty() || cancelled.hasJobEnded) {
      return CANCELLATION_TICKS;
    }
    boolean delaysOtherJob =
        attempts.values().stream()
            .filter(attempt -> !attempt.holdsSlot && !attempt.isComputed)
            .filter(attempt -> attempt.cancellationTick == null)
            .anyMatch(attempt -> !attempt.assignment.plan().equals(cancelled.assignment.plan()));
    return Math.max(
        SHARED_CANCELLATION_TICKS, delaysOtherJob ? 0 : cancellationTick - oldestTick.getAsLong());
  }

  /**
   * DuckDB's own limit misses some allocations, such as those of {@code mode}. The kernel could end
   * the whole container, with its exchange data. This kill counts as a crash of one process.
   */
  private void enforceMemoryLimit() {
    children.values().forEach(child -> child.residentBytes = child.process.readResidentBytes());
    if (children.values().stream().mapToLong(child -> child.residentBytes).sum() > memoryLimitBytes
        && children.values().stream()
            .noneMatch(child -> child.isKilled || child.hasPassedMemoryLimit)) {
      Child largest =
          Collections.max(
              children.values(), Comparator.comparingLong(child -> child.residentBytes));
      largest.hasPassedMemoryLimit = true;
      largest.process.killProcess();
    }
  }

  private String describeMemoryKill() {
    return "a kill at the worker's limit of "
        + ByteSizes.formatSize(memoryLimitBytes)
        + " for engine processes. Give the worker more memory, or pass a smaller --batch-size";
  }

  @Override
  public synchronized Usage getUsage() {
    return new Usage(
        selectAttempts(attempt -> attempt.holdsSlot).stream()
            .map(
                attempt ->
                    new WorkerMessage.OutputSize(attempt.assignment.id(), attempt.outputBytes))
            .toList(),
        children.values().stream().flatMap(child -> child.filteringIds.stream()).toList(),
        children.values().stream().mapToInt(child -> child.loadedJobCount).sum());
  }

  @Override
  public void close() {
    List<Child> remaining;
    synchronized (this) {
      isClosed = true;
      remaining = List.copyOf(children.values());
      remaining.forEach(Child::killProcess);
    }
    timer.shutdownNow();
    remaining.forEach(child -> child.process.close());
  }
}
