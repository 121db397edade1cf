package dev.stagewrite.systemtests.promises;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.cluster.api.InjectedFaults;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobService;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.maintenance.GarbageCollector;
import dev.stagewrite.core.maintenance.VersionManager;
import dev.stagewrite.core.status.JobInspector;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableLayout;
import dev.stagewrite.plan.StageSummary;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.CheckRunner;
import dev.stagewrite.query.inspect.TableQuery;
import dev.stagewrite.sql.statement.RowChange;
import dev.stagewrite.systemtests.promises.JobSpecification.Query;
import dev.stagewrite.systemtests.promises.RecordingReader.Versions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The operations that clients perform on one table, each recorded in the history. Thread-safe. */
final class TableClients {
  /** The {@code --retain-last} of every expiry. Its {@code --older-than} is zero. */
  static final int RETAINED_VERSION_COUNT = 3;

  /** The staleness that a test may inject into listings. */
  static final int LISTING_STALENESS_MILLIS = 200;

  static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private static final InjectedFaults FAULTS = new InjectedFaults(0.25, 2, 0.1, 300);
  private static final Duration CLEANUP_TIMEOUT = Duration.ofMinutes(2);
  private final Table table;
  private final StoredInput input;
  private final JobService coordinator;
  private final History history;
  private final RecordingReader reader;
  private final List<JobSpecification> submittedJobs = new CopyOnWriteArrayList<>();
  private final Set<JobSpecification> jobsWithDeletedInput = ConcurrentHashMap.newKeySet();
  private final Set<String> plannedJobIds = ConcurrentHashMap.newKeySet();
  private final AtomicInteger commitCount = new AtomicInteger();
  private final AtomicInteger zombieWriteCount = new AtomicInteger();

  TableClients(
      Table table,
      StoredInput input,
      JobService coordinator,
      History history,
      RecordingReader reader) {
    this.table = table;
    this.input = input;
    this.coordinator = coordinator;
    this.history = history;
    this.reader = reader;
  }

  Table getTable() {
    return table;
  }

  RecordingReader getReader() {
    return reader;
  }

  Dataset getDataset() {
    return input.getDataset();
  }

  /** Returns how many late writes of injected zombies the coordinators have reported. */
  int getZombieWriteCount() {
    return zombieWriteCount.get();
  }

  int getCommitCount() {
    return commitCount.get();
  }

  /** Publishes version 1 and tags it, so that it must outlive every expiry. */
  void createTable() {
    input.uploadFirstFile("first");
    awaitInjectedStaleness();
    for (Query query : Query.values()) {
      assertThat(
              coordinator.explainQuery(createRequest(specifyFirstJob(query))).stages().stream()
                  .map(StageSummary::description)
                  // Any exchange whose estimate is large gets an optional merge stage.
                  .filter(description -> !description.startsWith("merge the exchange"))
                  .collect(Collectors.joining(" | ")))
          .as("the stages of query %s on dataset %s", query, getDataset())
          .matches(query.stagesPattern + "( [|] (sort and )?write the rows[^|]*)?");
    }
    completeJob(specifyFirstJob(Query.PROJECTION), true);
    if (table.isInCatalog()) {
      return;
    }
    history.recordCall(
        table,
        Event.Operation.TAG,
        null,
        1L,
        () -> new VersionManager(table).createTag("audit", 1L, false));
  }

  private JobSpecification specifyFirstJob(Query query) {
    return new JobSpecification("first", WriteMode.OVERWRITE, 2, query, getDataset());
  }

  /**
   * Repeats a job until it is committed or aborted. After a conflict it commits on the current
   * version, restarts a rewrite once, or aborts.
   */
  void completeJob(JobSpecification job, boolean overridesConflict) {
    awaitInputChange(Event.Operation.UPLOAD_INPUT, job, input::uploadFirstFile);
    history.addEvent(new Event.Submission(getName(), job));
    submittedJobs.add(job);
    Event.Call call = job.needsRestart() ? stageAndRestartJob(job) : runJob(job);
    boolean mayRestart = overridesConflict;
    while (call.failure() != null && call.failure().code() != ErrorCode.JOB_ABORTED) {
      if (call.failure().code() == ErrorCode.VERIFICATION_MISMATCH) {
        call = abortJob(job.jobId());
      } else if (job.mode().isRewrite() && !call.failure().code().isRetryable()) {
        call = mayRestart ? restartJob(job) : abortJob(job.jobId());
        mayRestart = false;
      } else if (call.failure().code() != ErrorCode.CONFLICT) {
        Sleeper.SYSTEM.sleep(RETRY_DELAY);
        call = runJob(job);
      } else if (overridesConflict) {
        call =
            commitJob(
                job.jobId(), reader.findVersions().map(Versions::currentVersion).orElse(null));
      } else {
        call = abortJob(job.jobId());
      }
    }
    plannedJobIds.remove(job.jobId());
    if (call.result() != null) {
      commitCount.incrementAndGet();
    }
    if (changeInput(Event.Operation.DELETE_INPUT, job, input::deleteFirstFile)) {
      jobsWithDeletedInput.add(job);
    }
  }

  private Event.Call stageAndRestartJob(JobSpecification job) {
    awaitInputChange(Event.Operation.UPLOAD_INPUT, job, input::uploadExtraFile);
    submitJob(job, Event.Operation.STAGE);
    awaitInputChange(Event.Operation.REPLACE_INPUT, job, input::emptyExtraFile);
    return restartJob(job);
  }

  private Event.Call restartJob(JobSpecification job) {
    while (true) {
      plannedJobIds.remove(job.jobId());
      Event.Call call = submitJob(job, Event.Operation.RESTART);
      if (call.failure() == null || !call.failure().code().isRetryable()) {
        return call;
      }
      Sleeper.SYSTEM.sleep(RETRY_DELAY);
    }
  }

  private void awaitInputChange(
      Event.Operation operation, JobSpecification job, Predicate<String> request) {
    while (!changeInput(operation, job, request)) {
      Sleeper.SYSTEM.sleep(RETRY_DELAY);
    }
    awaitInjectedStaleness();
  }

  /**
   * A restarted node has lost its injected faults, and advertises a bound of zero that the other
   * nodes do not keep. The planner's own wait then does not cover the injected staleness.
   */
  private static void awaitInjectedStaleness() {
    Sleeper.SYSTEM.sleep(Duration.ofMillis(LISTING_STALENESS_MILLIS));
  }

  /** Returns whether the store answered the request. */
  private boolean changeInput(
      Event.Operation operation, JobSpecification job, Predicate<String> request) {
    return history
            .recordCall(table, operation, job.jobId(), null, () -> request.test(job.jobId()))
            .failure()
        == null;
  }

  /**
   * Rolls back to a retained version, in a race with commits, expiry and cleanup. One thread calls
   * it, and never twice between two commits, so the response locates it among the versions.
   */
  void rollBackTable(Random random) {
    reader
        .findVersions()
        .filter(versions -> versions.currentVersion() == versions.lastVersion())
        .map(Versions::retainedVersions)
        .map(versions -> versions.get(random.nextInt(versions.size())))
        .ifPresent(
            version ->
                history.recordCall(
                    table,
                    Event.Operation.ROLLBACK,
                    null,
                    version,
                    () -> new VersionManager(table).rollBack(version, false)));
  }

  /** Acts as a second committer of a running job, or sometimes aborts it. */
  void interfereWithJob(Random random) {
    List<String> jobIds = List.copyOf(plannedJobIds);
    if (!jobIds.isEmpty()) {
      String jobId = jobIds.get(random.nextInt(jobIds.size()));
      if (random.nextInt(25) == 0) {
        abortJob(jobId);
      } else {
        commitJob(jobId, null);
      }
    }
  }

  void expireVersions() {
    history.recordCall(
        table,
        Event.Operation.EXPIRE,
        null,
        null,
        () ->
            new VersionManager(table).expireVersions(Duration.ZERO, RETAINED_VERSION_COUNT, false));
  }

  void collectGarbage() {
    history.recordCall(
        table,
        Event.Operation.GC,
        null,
        null,
        () -> new GarbageCollector(table).collectTable(false));
  }

  /**
   * Repeats every job id, cleans up, reads every retained version, and records what else remains.
   */
  void auditTable() {
    // A store node that was paused can apply a timed-out upload after the file's deletion. The
    // input has then changed, and a repeated job must be refused.
    jobsWithDeletedInput.forEach(
        job -> changeInput(Event.Operation.DELETE_INPUT, job, input::deleteFirstFile));
    table
        .getEnvironment()
        .parallelism()
        .limitTo(8)
        .forEach(List.copyOf(submittedJobs), this::runJob);
    long startNanos = System.nanoTime();
    List<String> unreferencedObjects;
    // A zombie can write after a cleanup, so the cleanup is repeated.
    do {
      collectGarbage();
      unreferencedObjects = listUnreferencedObjects(reader.readRetainedVersions());
    } while (!unreferencedObjects.isEmpty()
        && System.nanoTime() - startNanos < CLEANUP_TIMEOUT.toNanos());
    history.addEvent(new Event.Inventory(getName(), unreferencedObjects));
  }

  private List<String> listUnreferencedObjects(Set<Location> referencedFiles) {
    List<Location> objects = new ArrayList<>();
    TableLayout layout = table.getLayout();
    for (Location prefix :
        List.of(layout.getDataPrefix(), layout.getJobsPrefix(), layout.getExchangePrefix())) {
      table
          .getStore()
          .forEachPage(
              prefix,
              ObjectStore.Depth.DESCENDANTS,
              page -> page.objects().forEach(object -> objects.add(object.location())));
    }
    // Stage records may remain only as long as their job's plan. A profile remains for 7 days.
    Set<String> plannedPrefixes =
        objects.stream()
            .map(Location::uri)
            .filter(uri -> uri.contains("/plans/"))
            .map(uri -> uri.replaceFirst("/plans/.*", ""))
            .collect(Collectors.toSet());
    return objects.stream()
        .filter(object -> !referencedFiles.contains(object))
        .map(Location::uri)
        .filter(uri -> !uri.matches(".*/_jobs/[^/]+/profile"))
        .filter(uri -> !plannedPrefixes.contains(uri.replaceFirst("/(plans/.*|stages/[^/]*)$", "")))
        .toList();
  }

  private QueryRequest createRequest(JobSpecification job) {
    return switch (job.mode()) {
      case DELETE ->
          createDelete(job)
              .withProperties(
                  getName().contains(LoadDriver.VERSION_2_TABLE_NAME)
                      ? Map.of()
                      : job.getDeleteProperties())
              .withBroadcastLimitBytes(job.getBroadcastLimitBytes());
      case COMPACT -> QueryRequest.ofCompaction(job.jobId(), table.getLocation());
      case UPSERT -> createQuery(job).withUpsertKeys(List.of("region"));
      case OVERWRITE_WHERE -> createQuery(job).withWhere(job.formatCondition());
      default -> createQuery(job).withMode(job.mode());
    };
  }

  private QueryRequest createDelete(JobSpecification job) {
    return job.isStatement()
        ? QueryRequest.of(
                job.jobId(),
                table.getLocation(),
                "DELETE FROM " + RowChange.TARGET_NAME + " WHERE " + job.formatCondition(),
                Map.of())
            .withMode(WriteMode.MERGE)
        : QueryRequest.ofDelete(job.jobId(), table.getLocation(), job.formatCondition());
  }

  private QueryRequest createQuery(JobSpecification job) {
    return QueryRequest.of(
            job.jobId(),
            table.getLocation(),
            job.toSql(),
            Map.of("events", input.getPrefixes(job.jobId())))
        .withPartitionBy(List.of("region"))
        .withSortBy(getName().contains(LoadDriver.SORTED_TABLE_NAME) ? "note, amount DESC" : null)
        .withTimeZone(job.formatTimeZone())
        .withBroadcastLimitBytes(job.getBroadcastLimitBytes())
        .withChecks(job.formatChecks())
        .withBatchSizeBytes(job.getBatchSizeBytes());
  }

  private Event.Call runJob(JobSpecification job) {
    return submitJob(job, Event.Operation.RUN);
  }

  private Event.Call submitJob(JobSpecification job, Event.Operation operation) {
    JobSubmission submission =
        new JobSubmission(createRequest(job), operation != Event.Operation.STAGE, FAULTS)
            .withRestart(operation == Event.Operation.RESTART);
    return history.recordCall(
        table,
        operation,
        job.jobId(),
        null,
        () -> {
          JobProgress end =
              coordinator.runJob(
                  submission, submission.shouldCommit() ? this::recordPlanning : progress -> {});
          zombieWriteCount.addAndGet(end.isAlreadyCommitted() ? 0 : end.zombieWriteCount());
          return end.result();
        });
  }

  private void recordPlanning(JobProgress progress) {
    String jobId = progress.key().jobId();
    if (progress.phase() == JobProgress.Phase.RUNNING && plannedJobIds.add(jobId)) {
      reader
          .findVersions()
          .map(Versions::lastVersion)
          .ifPresent(
              version ->
                  history.addEvent(
                      new Event.Planning(getName(), jobId, version, history.getNanos())));
    }
  }

  private Event.Call commitJob(String jobId, @Nullable Long baseVersion) {
    return history.recordCall(
        table,
        Event.Operation.COMMIT,
        jobId,
        baseVersion,
        () -> {
          Job job;
          try {
            job = Job.load(table, jobId);
          } catch (StagewriteException e) {
            // Cleanup deletes the plan of an ended job.
            return Committer.getOutcome(
                jobId, new JobInspector(table).findOutcome(jobId).orElseThrow(() -> e));
          }
          Committer committer = new Committer(job);
          CheckRunner.enableChecks(job, committer, new TableQuery(table.getEnvironment()), null);
          return committer.commitJob(
              baseVersion == null ? job.getPlan().baseVersion() : baseVersion, result -> {});
        });
  }

  Event.Call abortJob(String jobId) {
    return history.recordCall(
        table,
        Event.Operation.ABORT,
        jobId,
        null,
        () ->
            Committer.getOutcome(
                jobId, new JobStateMachine(table, jobId).abortJob("the load driver aborted it")));
  }

  private String getName() {
    return table.getLocation().getName();
  }
}
