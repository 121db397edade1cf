package dev.stagewrite.cluster.worker;

import dev.stagewrite.cluster.concurrent.ThreadPools;
import dev.stagewrite.cluster.exchange.StageRetentions;
import dev.stagewrite.cluster.messages.Assignment;
import dev.stagewrite.cluster.messages.CoordinatorMessage;
import dev.stagewrite.cluster.messages.MessageEndpoint;
import dev.stagewrite.cluster.messages.WorkerMessage;
import dev.stagewrite.cluster.messages.WorkerVersions;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.exchange.ExchangeMode;
import dev.stagewrite.core.exchange.ExchangeSettings;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.EngineVersion;
import dev.stagewrite.engine.MemoryBudget;
import dev.stagewrite.engine.MemoryPool;
import dev.stagewrite.engine.ScratchDirectory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the batches that the active coordinator assigns. It is connected to every coordinator,
 * follows the one with the highest epoch, and keeps running its attempts while there is none.
 * Thread-safe.
 */
public final class Worker
    implements MessageEndpoint<CoordinatorMessage, WorkerMessage>, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Worker.class);
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(500);
  private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(5);

  /** The size of a smaller input waits for the next message. */
  private static final long LARGE_INPUT_BYTES = 1_000_000;

  private final ScratchDirectory scratch;
  private final WorkerSettings settings;
  private final @Nullable ExchangeSettings exchange;
  private final AttemptExecutor executor;
  private final ScheduledExecutorService senderThread =
      Executors.newSingleThreadScheduledExecutor(
          Parallelism.createThreadFactory("stagewrite-sender"));
  private final AtomicBoolean isSendScheduled = new AtomicBoolean();
  private final Object sendLock = new Object();
  private final List<Link> links = new ArrayList<>();

  /** The attempts that have neither ended nor been cancelled, oldest first. */
  private final Map<Long, Assignment> assignments = new LinkedHashMap<>();

  private final Set<Long> computedIds = new HashSet<>();
  private final List<WorkerMessage.InputSize> unsentInputSizes = new ArrayList<>();
  private final List<WorkerMessage.Computed> unsentComputed = new ArrayList<>();
  private final Map<Assignment, WorkerMessage.Report> unsentReports = new LinkedHashMap<>();
  private final List<Location> unsentStoredObjects = new ArrayList<>();
  private final Set<String> unsentUnreachableIds = new HashSet<>();
  private @Nullable StageRetentions retentions;
  private @Nullable Link activeLink;
  private long activeEpoch;
  private boolean needsRegistration;
  private boolean isDraining;
  private long stagedAttemptCount;
  private long failedAttemptCount;

  /**
   * The state of a worker.
   *
   * @param coordinatorCount the coordinators that it is connected to
   * @param epoch the epoch of the active coordinator; 0 without one
   * @param loadedJobCount the jobs for which it holds a plan and engines
   */
  public record Status(
      String name,
      int coordinatorCount,
      long epoch,
      boolean isDraining,
      int slotCount,
      int busySlotCount,
      int attemptCount,
      int loadedJobCount,
      long stagedAttemptCount,
      long failedAttemptCount) {}

  /** Creates a worker without connections that runs SQL in this process. */
  public Worker(Environment environment, WorkerSettings settings) {
    this(
        settings,
        environment.exchange().findSettings().orElse(null),
        (ownSettings, listener) -> new LocalExecutor(environment, ownSettings, listener));
  }

  /**
   * Creates a worker without connections that runs SQL in child processes. They reach the store
   * with this process's environment variables.
   */
  public Worker(WorkerSettings settings) {
    this(settings, (ExchangeSettings) null, Map.of());
  }

  /**
   * As {@link #Worker(WorkerSettings)}. Without {@code exchange}, all exchange data is replicated.
   * {@code variables} are added to the environment.
   */
  public Worker(
      WorkerSettings settings, @Nullable ExchangeSettings exchange, Map<String, String> variables) {
    this(
        settings,
        exchange,
        (ownSettings, listener) ->
            new ProcessExecutor(
                ownSettings,
                MemoryBudget.computeProcessLimitBytes(
                    settings.slotMemoryBytes() * MemoryPool.countShares(settings.slotCount())),
                exchange,
                variables,
                listener));
  }

  private Worker(
      WorkerSettings settings,
      @Nullable ExchangeSettings exchange,
      BiFunction<WorkerSettings, Consumer<AttemptExecutor.Event>, AttemptExecutor>
          executorFactory) {
    this.settings = settings;
    this.exchange = exchange;
    try {
      scratch = new ScratchDirectory(settings.scratchRoot());
    } catch (StagewriteException e) {
      throw new StagewriteException(
          ErrorCode.INVALID_INPUT, String.valueOf(e.getMessage()), e.getCause());
    }
    executor =
        executorFactory.apply(
            new WorkerSettings(
                settings.name(),
                settings.slotCount(),
                scratch.getPath(),
                settings.slotMemoryBytes()),
            this::handleEvent);
    ThreadPools.scheduleRepeatedly(senderThread, HEARTBEAT_INTERVAL, this::sendMessage);
  }

  @Override
  public synchronized Receiver<CoordinatorMessage> acceptConnection(
      Consumer<WorkerMessage> sender) {
    Link link = new Link(sender);
    links.add(link);
    return link;
  }

  /**
   * Connects to a coordinator of this process that is active in {@code epoch}, and returns once
   * registered.
   */
  public void connectInProcess(
      MessageEndpoint<WorkerMessage, CoordinatorMessage> coordinator, long epoch) {
    CompletableFuture<Receiver<WorkerMessage>> coordinatorSide = new CompletableFuture<>();
    Receiver<CoordinatorMessage> workerSide =
        acceptConnection(message -> coordinatorSide.join().receiveMessage(message));
    coordinatorSide.complete(coordinator.acceptConnection(workerSide::receiveMessage));
    workerSide.receiveMessage(CoordinatorMessage.ofHeartbeat(epoch));
    sendMessage();
  }

  /** Keeps {@code target} current. Call it before the first connection. */
  public synchronized void forwardRetentions(StageRetentions target) {
    retentions = target;
  }

  /** Returns why this worker's engine cannot run attempts. */
  public Optional<String> findEngineProblem() {
    return executor.findProblem();
  }

  /** Returns the current state. */
  public synchronized Status getStatus() {
    AttemptExecutor.Usage usage = executor.getUsage();
    return new Status(
        settings.name(),
        links.size(),
        activeEpoch,
        isDraining,
        settings.slotCount(),
        usage.slotHolders().size(),
        assignments.size(),
        usage.loadedJobCount(),
        stagedAttemptCount,
        failedAttemptCount);
  }

  /**
   * Gives back the batches that have not started, and waits until the others are staged and
   * reported or {@code timeout} has passed.
   */
  public void drainAttempts(Duration timeout) {
    synchronized (this) {
      isDraining = true;
      Set<Long> startedIds = new HashSet<>(computedIds);
      executor.getUsage().slotHolders().forEach(holder -> startedIds.add(holder.assignmentId()));
      for (Assignment assignment : List.copyOf(assignments.values())) {
        if (!startedIds.contains(assignment.id()) || assignment.kind() == Assignment.Kind.ZOMBIE) {
          removeAssignment(assignment.id());
          executor.applyMessage(CoordinatorMessage.ofCancellation(List.of(assignment.id())));
          unsentReports.put(assignment, WorkerMessage.Report.ofReturned(assignment.id()));
        }
      }
    }
    sendMessage();
    long startNanos = System.nanoTime();
    while (getStatus().attemptCount() > 0 && System.nanoTime() - startNanos < timeout.toNanos()) {
      Sleeper.SYSTEM.sleep(DRAIN_POLL_INTERVAL);
    }
    sendMessage();
  }

  /** Cancels all attempts and deletes the scratch directory. */
  @Override
  public void close() {
    synchronized (this) {
      isDraining = true;
      assignments.clear();
    }
    senderThread.shutdownNow();
    executor.close();
    scratch.close();
  }

  private synchronized void applyMessage(Link link, CoordinatorMessage message) {
    if (link.epoch != message.epoch()) {
      link.epoch = message.epoch();
      selectActiveLink();
    }
    if (link.equals(activeLink)) {
      if (retentions != null) {
        retentions.applyMessage(message);
      }
      List<Assignment> accepted =
          message.assignments().stream().filter(this::addAssignment).toList();
      message.cancelledIds().forEach(this::removeAssignment);
      executor.applyMessage(
          new CoordinatorMessage(
              message.epoch(),
              accepted,
              message.cancelledIds(),
              message.endedPlans(),
              message.lossUpdate(),
              List.of(),
              null));
    } else {
      sendStandbyHeartbeat(link);
    }
  }

  private synchronized void selectActiveLink() {
    Link selected =
        activeLink != null
                && links.contains(activeLink)
                && activeLink.epoch != CoordinatorMessage.STANDBY_EPOCH
            ? activeLink
            : null;
    for (Link link : links) {
      if (link.epoch > (selected == null ? CoordinatorMessage.STANDBY_EPOCH : selected.epoch)) {
        selected = link;
      }
    }
    long selectedEpoch = selected == null ? CoordinatorMessage.STANDBY_EPOCH : selected.epoch;
    if (!Objects.equals(selected, activeLink) || selectedEpoch != activeEpoch) {
      activeLink = selected;
      activeEpoch = selectedEpoch;
      needsRegistration = true;
      if (retentions != null) {
        retentions.clearRetainedStages();
      }
      scheduleSend();
      links.stream().filter(link -> !link.equals(activeLink)).forEach(this::sendStandbyHeartbeat);
    }
  }

  /**
   * Tells a standby that it reaches this worker, and whether the worker has an active coordinator.
   */
  private synchronized void sendStandbyHeartbeat(Link link) {
    link.sender.accept(
        new WorkerMessage(
            activeEpoch, null, List.of(), List.of(), List.of(), List.of(), isDraining));
  }

  /** Returns whether the worker accepts the assignment. */
  private synchronized boolean addAssignment(Assignment assignment) {
    if (isDraining) {
      unsentReports.put(assignment, WorkerMessage.Report.ofReturned(assignment.id()));
      scheduleSend();
      return false;
    }
    assignments.put(assignment.id(), assignment);
    return true;
  }

  private synchronized @Nullable Assignment removeAssignment(long assignmentId) {
    computedIds.remove(assignmentId);
    return assignments.remove(assignmentId);
  }

  private void handleEvent(AttemptExecutor.Event event) {
    if (event.inputSize() != null) {
      addInputSize(event.inputSize());
    } else if (event.computed() != null) {
      addComputed(event.computed());
    } else if (event.report() != null) {
      addReport(event.report());
    } else if (event.unreachableId() != null) {
      synchronized (this) {
        unsentUnreachableIds.add(event.unreachableId());
      }
    }
  }

  private void addInputSize(WorkerMessage.InputSize inputSize) {
    synchronized (this) {
      unsentInputSizes.add(inputSize);
    }
    if (inputSize.sizeBytes() >= LARGE_INPUT_BYTES) {
      scheduleSend();
    }
  }

  private void addComputed(WorkerMessage.Computed computed) {
    synchronized (this) {
      // An attempt whose process died computes again.
      if (assignments.containsKey(computed.assignmentId())
          && computedIds.add(computed.assignmentId())) {
        unsentComputed.add(computed);
      }
    }
    scheduleSend();
  }

  private void addReport(WorkerMessage.Report report) {
    synchronized (this) {
      Assignment assignment = removeAssignment(report.assignmentId());
      if (assignment == null) {
        return;
      }
      if (report.failure() == null) {
        stagedAttemptCount++;
      } else {
        failedAttemptCount++;
        LOGGER.info("{} failed: {}", assignment.describeBatch(), report.failure().toSingleLine());
      }
      unsentReports.put(assignment, report);
    }
    scheduleSend();
  }

  /** Reports the upload of an exchange object with the next heartbeat. */
  synchronized void addStoredObject(Location location) {
    unsentStoredObjects.add(location);
  }

  /** Events that occur before the sender thread runs share one message. */
  private void scheduleSend() {
    if (isSendScheduled.compareAndSet(false, true)) {
      ThreadPools.scheduleOnce(senderThread, Duration.ZERO, this::sendMessage);
    }
  }

  void sendMessage() {
    synchronized (sendLock) {
      Link link;
      WorkerMessage message;
      synchronized (this) {
        isSendScheduled.set(false);
        link = activeLink;
        if (link == null) {
          return;
        }
        message =
            new WorkerMessage(
                activeEpoch,
                needsRegistration ? createRegistration() : null,
                List.copyOf(unsentInputSizes),
                List.copyOf(unsentComputed),
                List.copyOf(unsentReports.values()),
                executor.getUsage().slotHolders(),
                isDraining,
                List.copyOf(unsentStoredObjects),
                List.copyOf(unsentUnreachableIds));
        unsentUnreachableIds.clear();
        unsentStoredObjects.clear();
        needsRegistration = false;
        unsentInputSizes.clear();
        unsentComputed.clear();
        unsentReports.clear();
      }
      link.sender.accept(message);
    }
  }

  private WorkerMessage.Registration createRegistration() {
    List<Assignment> pending = new ArrayList<>();
    List<Assignment> uploading = new ArrayList<>(unsentReports.keySet());
    assignments.forEach(
        (id, assignment) -> (computedIds.contains(id) ? uploading : pending).add(assignment));
    return new WorkerMessage.Registration(
        settings.name(),
        settings.slotCount(),
        pending,
        uploading,
        new WorkerVersions(Job.SUPPORTED_FORMAT_VERSIONS, EngineVersion.COMPATIBLE_VERSIONS),
        exchange == null ? null : exchange.address().instanceId(),
        exchange == null || exchange.mode() != ExchangeMode.WORKERS ? null : exchange.address());
  }

  /** The connection to one coordinator. */
  private final class Link implements Receiver<CoordinatorMessage> {
    private final Consumer<WorkerMessage> sender;
    private long epoch = CoordinatorMessage.STANDBY_EPOCH;

    Link(Consumer<WorkerMessage> sender) {
      this.sender = sender;
    }

    @Override
    public void receiveMessage(CoordinatorMessage message) {
      applyMessage(this, message);
    }

    @Override
    public void closeConnection() {
      synchronized (Worker.this) {
        links.remove(this);
        selectActiveLink();
      }
    }
  }
}
