package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobService;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.concurrent.ThreadPools;
import dev.stagewrite.cluster.messages.CoordinatorMessage;
import dev.stagewrite.cluster.messages.MessageEndpoint;
import dev.stagewrite.cluster.messages.WorkerMessage;
import dev.stagewrite.cluster.scheduling.EventCounters;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.query.QueryRequest;
import dev.stagewrite.query.plan.QueryExplanation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One coordinator of a cluster: active while it holds the lease, and otherwise a standby. Workers
 * stay connected to every coordinator, so a takeover needs no new connection. Thread-safe.
 */
public final class Coordinator
    implements JobService, MessageEndpoint<WorkerMessage, CoordinatorMessage>, AutoCloseable {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration WORKER_SILENCE_TIMEOUT = Duration.ofSeconds(3);
  private static final int THROUGHPUT_SAMPLE_COUNT = 900;
  private final Environment environment;
  private final String name;
  private final LeaderLease lease;
  private final EventCounters counters = new EventCounters();
  private final ScheduledExecutorService timer =
      Executors.newScheduledThreadPool(2, Parallelism.createThreadFactory("stagewrite-lease"));
  private final Set<WorkerConnection> connections = new HashSet<>();
  private final Deque<ClusterStatus.ThroughputSample> throughput = new ArrayDeque<>();
  private volatile @Nullable JobManager manager;
  private volatile long epoch = CoordinatorMessage.STANDBY_EPOCH;

  /**
   * Creates a standby.
   *
   * @param statePrefix where all coordinators of the cluster keep their lease and job registry
   * @param name the coordinator's address, which no other running coordinator has
   */
  public Coordinator(Environment environment, Location statePrefix, String name) {
    this.environment = environment;
    this.name = name;
    this.lease = new LeaderLease(environment, statePrefix, name, new TermListener());
  }

  /** Starts competing for the lease. */
  public void startElection() {
    ThreadPools.scheduleRepeatedly(timer, LeaderLease.POLL_INTERVAL, lease::pollLease);
    ThreadPools.scheduleRepeatedly(
        timer,
        HEARTBEAT_INTERVAL,
        () -> {
          sendHeartbeats();
          sampleThroughput();
        });
  }

  @Override
  public JobProgress submitJob(JobSubmission submission) {
    return callManager(current -> current.submitJob(submission));
  }

  @Override
  public JobProgress awaitProgress(JobKey key) {
    return callManager(current -> current.awaitProgress(key));
  }

  @Override
  public QueryExplanation explainQuery(QueryRequest request) {
    return callManager(current -> current.explainQuery(request));
  }

  @Override
  public synchronized Receiver<WorkerMessage> acceptConnection(
      Consumer<CoordinatorMessage> sender) {
    WorkerConnection connection = new WorkerConnection(sender);
    connections.add(connection);
    connection.attachTerm(manager);
    return connection;
  }

  public EventCounters getCounters() {
    return counters;
  }

  /** Returns whether this coordinator believes that it holds the lease. */
  public boolean isActive() {
    return manager != null;
  }

  /** Returns the last known holder of the lease; null until the store has answered. */
  public @Nullable String getActiveName() {
    return lease.getHolderName();
  }

  /** Returns the jobs, the workers and the recent throughput. */
  public ClusterStatus getStatus() {
    JobManager current = manager;
    List<ClusterStatus.ThroughputSample> samples;
    synchronized (throughput) {
      samples = List.copyOf(throughput);
    }
    return new ClusterStatus(
        name,
        current == null ? "standby" : "active",
        epoch,
        getActiveName(),
        current == null ? List.of() : current.getJobStatuses(),
        current == null ? List.of() : current.getScheduler().getWorkers(),
        samples);
  }

  /** Stops, and hands the lease to a standby if the store answers in time. */
  @Override
  public void close() {
    timer.shutdown();
    CompletableFuture.runAsync(lease::releaseLease, environment.parallelism().executor())
        .exceptionally(failure -> null)
        .completeOnTimeout(null, RELEASE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
    switchTerm(CoordinatorMessage.STANDBY_EPOCH, null);
  }

  private <T> T callManager(Function<JobManager, T> call) {
    JobManager current = manager;
    if (current == null) {
      throw new NotActiveException(name);
    }
    return call.apply(current);
  }

  private synchronized void switchTerm(long nextEpoch, @Nullable JobManager nextManager) {
    JobManager previous = manager;
    manager = nextManager;
    epoch = nextEpoch;
    if (previous != null) {
      previous.stopManager();
    }
    List.copyOf(connections).forEach(connection -> connection.attachTerm(nextManager));
  }

  private synchronized void sendHeartbeats() {
    CoordinatorMessage heartbeat = CoordinatorMessage.ofHeartbeat(epoch);
    List.copyOf(connections).forEach(connection -> connection.sender.accept(heartbeat));
  }

  private void sampleThroughput() {
    synchronized (throughput) {
      throughput.add(
          new ClusterStatus.ThroughputSample(
              environment.clock().millis(),
              counters.getCount(EventCounters.Event.STAGED_BATCHES),
              counters.getCount(EventCounters.Event.STAGED_ROWS),
              counters.getCount(EventCounters.Event.STAGED_BYTES)));
      if (throughput.size() > THROUGHPUT_SAMPLE_COUNT) {
        throughput.remove();
      }
    }
  }

  private synchronized int countResponsiveWorkers(Predicate<WorkerConnection> filter) {
    long nowNanos = System.nanoTime();
    return (int)
        connections.stream()
            .filter(connection -> nowNanos - connection.silenceDeadlineNanos < 0)
            .filter(filter)
            .count();
  }

  private final class TermListener implements LeaderLease.Listener {
    private boolean isWarmedUp;

    @Override
    public int countWorkers() {
      return countResponsiveWorkers(connection -> true);
    }

    @Override
    public int countOrphanedWorkers() {
      return countResponsiveWorkers(connection -> connection.isOrphaned);
    }

    @Override
    public void observeJobs(List<JobEntry> jobs) {
      if (!isWarmedUp && !jobs.isEmpty()) {
        isWarmedUp = true;
        environment
            .parallelism()
            .executor()
            .execute(() -> ManagedJob.warmUpRecovery(environment, jobs.get(0).key()));
      }
    }

    @Override
    public void startTerm(long termEpoch, List<JobEntry> jobs) {
      counters.incrementCount(EventCounters.Event.TAKEOVERS);
      JobManager started =
          new JobManager(environment, termEpoch, counters, () -> lease.renewLease());
      started.recoverJobs(jobs);
      switchTerm(termEpoch, started);
    }

    @Override
    public void endTerm() {
      switchTerm(CoordinatorMessage.STANDBY_EPOCH, null);
    }

    @Override
    public List<JobEntry> getJobEntries() {
      return callManager(JobManager::getJobEntries);
    }
  }

  /** A worker's connection, which outlives the terms. */
  private final class WorkerConnection implements Receiver<WorkerMessage> {
    private final Consumer<CoordinatorMessage> sender;
    private volatile @Nullable Receiver<WorkerMessage> termReceiver;
    private volatile long silenceDeadlineNanos = System.nanoTime();
    private volatile boolean isOrphaned;

    WorkerConnection(Consumer<CoordinatorMessage> sender) {
      this.sender = sender;
    }

    void attachTerm(@Nullable JobManager current) {
      termReceiver = current == null ? null : current.getScheduler().acceptConnection(sender);
      // Only now, because the worker answers a new epoch with its one registration.
      sender.accept(CoordinatorMessage.ofHeartbeat(epoch));
    }

    @Override
    public void receiveMessage(WorkerMessage message) {
      silenceDeadlineNanos = System.nanoTime() + WORKER_SILENCE_TIMEOUT.toNanos();
      isOrphaned = message.epoch() == CoordinatorMessage.STANDBY_EPOCH;
      Receiver<WorkerMessage> receiver = termReceiver;
      if (receiver != null) {
        receiver.receiveMessage(message);
      }
    }

    @Override
    public void closeConnection() {
      synchronized (Coordinator.this) {
        connections.remove(this);
      }
      Receiver<WorkerMessage> receiver = termReceiver;
      if (receiver != null) {
        receiver.closeConnection();
      }
    }
  }
}
