package dev.stagewrite.cluster.coordinator;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobLimits;
import dev.stagewrite.cluster.api.JobProfile;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobService;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.api.SqlService;
import dev.stagewrite.cluster.api.SqlSubmission;
import dev.stagewrite.cluster.api.StatementResult;
import dev.stagewrite.cluster.api.SubmissionKey;
import dev.stagewrite.cluster.concurrent.SystemTaskRunner;
import dev.stagewrite.cluster.concurrent.TaskRunner;
import dev.stagewrite.cluster.messages.CoordinatorMessage;
import dev.stagewrite.cluster.messages.MessageEndpoint;
import dev.stagewrite.cluster.messages.RecordCache;
import dev.stagewrite.cluster.messages.WorkerMessage;
import dev.stagewrite.cluster.process.CallableProcess;
import dev.stagewrite.cluster.scheduling.EventCounters;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.UserRights;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.planner.QueryExplanation;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.statement.SqlRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One coordinator of a cluster: active while it holds the lease, and otherwise a standby. Workers
 * stay connected to every coordinator, so a takeover needs no new connection. Thread-safe.
 */
public final class Coordinator
    implements JobService,
        SqlService,
        MessageEndpoint<WorkerMessage, CoordinatorMessage>,
        AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Coordinator.class);
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration WORKER_SILENCE_TIMEOUT = Duration.ofSeconds(3);
  private static final int THROUGHPUT_SAMPLE_COUNT = 900;

  /** Far longer than a session keeps a statement whose client is silent. */
  private static final Duration SESSION_RETENTION = Duration.ofMinutes(10);

  private final Environment environment;
  private final String name;
  private final TaskRunner tasks;
  private final JobBackend backend;
  private final JobLimits defaultLimits;
  private final LeaderLease lease;
  private final LoadingCache<Optional<UserRights>, UserSession> sessions;
  private final StatusRefresher statusRefresher;
  private final EventCounters counters = new EventCounters();

  private final Set<WorkerConnection> connections = new LinkedHashSet<>();
  private final Deque<ClusterStatus.ThroughputSample> throughput = new ArrayDeque<>();
  private volatile @Nullable JobManager manager;
  private volatile long epoch = CoordinatorMessage.STANDBY_EPOCH;
  private volatile boolean isClosed;
  private volatile Predicate<UserRights> isGranted = rights -> true;

  /** What a coordinator can do for clients. */
  public enum Role {
    /** It has not yet read the lease. */
    STARTING,
    ACTIVE,
    STANDBY,
    /**
     * The store has not answered within the lease's timeout. Its jobs continue, but not its API.
     */
    DISCONNECTED;

    /** Returns the name in status documents. */
    public String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * Creates a standby that plans in a child process, which reaches the store with this process's
   * environment and {@code variables}.
   */
  public Coordinator(
      Environment environment,
      CoordinatorSettings settings,
      CallableProcess.Limits planningLimits,
      Map<String, String> variables) {
    this(environment, new RecordCache(environment.store()), settings, planningLimits, variables);
  }

  private Coordinator(
      Environment environment,
      RecordCache cache,
      CoordinatorSettings settings,
      CallableProcess.Limits planningLimits,
      Map<String, String> variables) {
    this(
        environment.withStore(cache),
        SystemTaskRunner.INSTANCE,
        new ProcessBackend(environment.withStore(cache), cache, planningLimits, variables),
        settings);
  }

  /** Creates a standby that plans in this process. */
  public Coordinator(Environment environment, CoordinatorSettings settings) {
    this(environment, SystemTaskRunner.INSTANCE, new QueryBackend(environment), settings);
  }

  Coordinator(
      Environment environment, TaskRunner tasks, JobBackend backend, CoordinatorSettings settings) {
    this.tasks = tasks;
    this.backend = backend;
    this.defaultLimits = settings.defaultLimits();
    this.environment = environment;
    this.statusRefresher = new StatusRefresher(environment);
    this.name = settings.name();
    this.sessions =
        Caffeine.newBuilder()
            .expireAfterAccess(SESSION_RETENTION)
            .executor(Runnable::run)
            .build(
                rights ->
                    new UserSession(this, environment.withRights(rights.orElse(null)), backend));
    this.lease = new LeaderLease(settings, environment.generateUuid(), tasks, new TermListener());
  }

  /** Stops each job of a named user once {@code isGranted} refuses the rights in its plan. */
  public void setRightsCheck(Predicate<UserRights> isGranted) {
    this.isGranted = isGranted;
  }

  /** Starts competing for the lease. */
  public void startElection() {
    tasks.scheduleRepeatedly(LeaderLease.POLL_INTERVAL, () -> isClosed, lease::pollLease);
    tasks.scheduleRepeatedly(
        HEARTBEAT_INTERVAL,
        () -> isClosed,
        () -> {
          sendHeartbeats();
          sampleThroughput();
        });
  }

  @Override
  public JobProgress submitJob(JobSubmission submission) {
    return callManager(
        current ->
            current.submitJob(
                submission.withLimits(submission.limits().withDefaults(defaultLimits))));
  }

  @Override
  public JobProgress awaitSubmission(SubmissionKey key) {
    return callManager(current -> current.awaitSubmission(key));
  }

  @Override
  public QueryExplanation explainQuery(QueryRequest request) {
    return callManager(current -> current.explainQuery(request));
  }

  @Override
  public List<String> listAbortedJobIds(SqlRequest script) {
    return openSession(null).listAbortedJobIds(script);
  }

  @Override
  public StatementResult submitStatement(SqlSubmission submission) {
    return openSession(null).submitStatement(submission);
  }

  /**
   * Returns this coordinator as a user with {@code rights} sees it; null is for an administrator.
   */
  public UserSession openSession(@Nullable UserRights rights) {
    return sessions.get(Optional.ofNullable(rights));
  }

  /** Returns the profile of a running or stopped job. */
  public JobProfile getProfile(JobKey key) {
    return callManager(current -> current.getProfile(key));
  }

  /** Aborts a job unless it has committed, and returns its outcome. */
  @Override
  public JobProgress abortJob(JobKey key) {
    return callManager(current -> current.abortJob(key));
  }

  /** Returns when this cluster last committed to each of its most recently written tables. */
  public Map<String, Long> getLastCommitMillisByTable() {
    return lease.getRegistry().lastCommitMillisByTable();
  }

  @Override
  public synchronized Receiver<WorkerMessage> acceptConnection(
      Consumer<CoordinatorMessage> sender) {
    WorkerConnection connection = new WorkerConnection(sender);
    connections.add(connection);
    connection.attachTerm(manager);
    return connection;
  }

  /** Returns the slots that the running jobs could use; 0 on a standby. */
  public long countDesiredSlots() {
    JobManager current = manager;
    return current == null ? 0 : current.getScheduler().countDesiredSlots();
  }

  public EventCounters getCounters() {
    return counters;
  }

  /** Returns whether this coordinator holds the lease, and has recently renewed it. */
  public boolean isActive() {
    return getRole() == Role.ACTIVE;
  }

  /** Returns the current role. */
  public Role getRole() {
    if (!lease.isStoreReachable()) {
      return getActiveName() == null ? Role.STARTING : Role.DISCONNECTED;
    }
    return manager == null ? Role.STANDBY : Role.ACTIVE;
  }

  /** Reports that clients keep reaching this standby, and that it cannot forward their requests. */
  public void requestTakeover() {
    lease.requestTakeover();
  }

  /** Returns the last known holder of the lease; null until the store has answered. */
  public @Nullable String getActiveName() {
    return lease.getHolderName();
  }

  /** Returns the jobs, the workers and the recent throughput. It sends no request. */
  public ClusterStatus getStatus() {
    return createStatus(UnaryOperator.identity());
  }

  /**
   * Returns as {@link #getStatus} does, with the outcomes that ended jobs now have in the store.
   */
  public ClusterStatus readStatus() {
    return isActive() ? createStatus(statusRefresher::refreshStatuses) : getStatus();
  }

  private ClusterStatus createStatus(UnaryOperator<List<JobStatus>> refreshStatuses) {
    JobManager current = manager;
    List<ClusterStatus.ThroughputSample> samples;
    synchronized (throughput) {
      samples = List.copyOf(throughput);
    }
    return new ClusterStatus(
        name,
        getRole().getLabel(),
        epoch,
        getActiveName(),
        current == null ? List.of() : refreshStatuses.apply(current.getJobStatuses()),
        current == null ? List.of() : current.getScheduler().getWorkers(),
        samples);
  }

  /** Stops, and hands the lease to a standby if the store answers in time. */
  @Override
  public void close() {
    isClosed = true;
    CompletableFuture.runAsync(lease::releaseLease, environment.parallelism().executor())
        .exceptionally(failure -> null)
        .completeOnTimeout(null, RELEASE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
    switchTerm(CoordinatorMessage.STANDBY_EPOCH, null);
    backend.close();
  }

  /** Refuses a client's request unless this coordinator is known to be the active one. */
  void checkActive() {
    Role role = getRole();
    if (role != Role.ACTIVE) {
      throw new NotActiveException(name, role);
    }
  }

  /** Also succeeds while a renewal of the lease is late, since the jobs then continue. */
  <T> T callManager(Function<JobManager, T> call) {
    JobManager current = manager;
    if (current == null) {
      throw new NotActiveException(name, Role.STANDBY);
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
    long nowNanos = tasks.getNanos();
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
        tasks.scheduleOnce(Duration.ZERO, () -> warmUpRecovery(jobs.get(0).key()));
      }
    }

    /** Loads the classes that continuing a job needs, ahead of a takeover. It writes nothing. */
    private void warmUpRecovery(JobKey key) {
      try {
        Job job = Job.load(Table.at(environment, key.table()), key.jobId());
        backend.loadGraph(job, () -> 0);
        Committer committer = new Committer(job);
        committer.prepareCommit();
        job.findFragment(0, null).ifPresent(committer::registerFragment);
      } catch (StagewriteException e) {
        LOGGER.debug(
            "{} was not loaded for the warm-up: {}", key.formatLogFields(), e.getMessage());
      }
    }

    @Override
    public void startTerm(long termEpoch, JobRegistry registry) {
      counters.incrementCount(EventCounters.Event.TAKEOVERS);
      JobManager started =
          new JobManager(
              environment,
              tasks,
              backend,
              termEpoch,
              counters,
              () -> lease.renewLease(),
              rights ->
                  rights.name().equals(AutomaticCompactions.USER_NAME) || isGranted.test(rights));
      started.recoverJobs(registry);
      switchTerm(termEpoch, started);
    }

    @Override
    public long getForeignEpoch() {
      synchronized (Coordinator.this) {
        long highestEpoch =
            connections.stream()
                .mapToLong(connection -> connection.followedEpoch)
                .max()
                .orElse(CoordinatorMessage.STANDBY_EPOCH);
        return connections.stream()
                .anyMatch(connection -> connection.registeredEpoch == highestEpoch)
            ? CoordinatorMessage.STANDBY_EPOCH
            : highestEpoch;
      }
    }

    @Override
    public void endTerm() {
      switchTerm(CoordinatorMessage.STANDBY_EPOCH, null);
    }

    @Override
    public JobRegistry getRegistry() {
      return callManager(JobManager::getRegistry);
    }
  }

  /** A worker's connection, which outlives the terms. */
  private final class WorkerConnection implements Receiver<WorkerMessage> {
    private final Consumer<CoordinatorMessage> sender;
    private volatile @Nullable Receiver<WorkerMessage> termReceiver;
    private volatile long silenceDeadlineNanos = tasks.getNanos();
    private volatile boolean isOrphaned;
    private volatile long followedEpoch = CoordinatorMessage.STANDBY_EPOCH;
    private volatile long registeredEpoch = CoordinatorMessage.STANDBY_EPOCH;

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
      silenceDeadlineNanos = tasks.getNanos() + WORKER_SILENCE_TIMEOUT.toNanos();
      isOrphaned = message.epoch() == CoordinatorMessage.STANDBY_EPOCH;
      if (message.registration() != null) {
        registeredEpoch = message.epoch();
      }
      followedEpoch = message.epoch();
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
