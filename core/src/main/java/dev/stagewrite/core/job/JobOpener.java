package dev.stagewrite.core.job;

import dev.stagewrite.core.Digests;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.UserAccessException;
import dev.stagewrite.core.storage.UserRights;
import dev.stagewrite.core.table.CatalogPointer;
import dev.stagewrite.core.table.NewTableChecker;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Creates a job, or resumes the one that already has the id. */
public final class JobOpener {
  /** The maximum number of batches in one job. */
  public static final int MAXIMUM_BATCH_COUNT = 10_000_000;

  /** The maximum sum of the index ranges that the stages of one job reserve. */
  public static final int MAXIMUM_RESERVED_BATCH_COUNT = 100_000_000;

  private static final int DEFAULT_RANGE_SIZE = 1000;
  private static final Duration DEFAULT_DEADLINE = Duration.ofDays(7);
  private final Table table;
  private final int rangeSize;
  private final Duration deadline;

  /** Defines the job from the table's head, which is empty for a new table. */
  @FunctionalInterface
  public interface Planner {
    /** Returns the definition of the job. */
    JobDefinition defineJob(Optional<TableHead> head);
  }

  /**
   * The result of opening a job.
   *
   * @param job null if the job has ended; {@code state} then holds its outcome
   * @param isNew whether this call wrote the plan, so that it need not look for staged batches
   */
  public record OpenedJob(JobState state, @Nullable Job job, boolean isNew) {}

  public JobOpener(Table table) {
    this(table, DEFAULT_RANGE_SIZE, DEFAULT_DEADLINE);
  }

  /**
   * Sets the batches for each manifest, and the time after which cleanup may abort an unfinished
   * job.
   */
  public JobOpener(Table table, int rangeSize, Duration deadline) {
    this.table = table;
    this.rangeSize = rangeSize;
    this.deadline = deadline;
  }

  /** Returns a new job id that sorts by time. */
  public static String generateJobId() {
    return DateTimeFormatter.ofPattern("yyyyMMdd-HHmmss-", Locale.ROOT)
            .withZone(ZoneOffset.UTC)
            .format(Instant.now())
        + UUID.randomUUID().toString().substring(24);
  }

  /**
   * Opens a job. Idempotent, also between racing processes: all get the same plan. It is invalid
   * input if the id has a plan with another mode, batch count, columns or partitioning than {@code
   * planner} returns.
   *
   * @param options what the user asked for; an existing job with other options is invalid input
   */
  public OpenedJob openJob(String jobId, Map<String, String> options, Planner planner) {
    OpenedJob opened = openDerivedJob(jobId, options, planner);
    List<String> differences =
        opened.isNew()
            ? List.of()
            : DefinitionComparator.compareDefinitions(table, jobId, opened, planner);
    if (!differences.isEmpty()) {
      throw StagewriteException.ofInvalidInput(
          "Job '%s' already exists with another definition: %s. Use the same definition to resume it, or another job id",
          jobId, differences);
    }
    return opened;
  }

  /**
   * Opens a job whose definition is derived from {@code options} and from inputs that may change,
   * as a query's is. An existing job keeps its plan, and {@code planner} is not called. The caller
   * must take its batches from that plan.
   */
  public OpenedJob openDerivedJob(String jobId, Map<String, String> options, Planner planner) {
    JobStateMachine stateMachine = new JobStateMachine(table, jobId);
    StateReconciler.Reconciled found = new StateReconciler(table, jobId).reconcileState();
    JobState state = found.observation().map(JobStateMachine.Observation::state).orElse(null);
    if (state == null) {
      PlanWriter.WrittenPlan plan = writePlan(jobId, options, planner, found.head());
      state = createOpenState(plan, 1);
      if (stateMachine.writeState(null, state).isPresent()) {
        return new OpenedJob(state, new Job(table, jobId, state, plan.plan()), true);
      }
      state = stateMachine.readState().state();
    }
    return resumeJob(jobId, options, state);
  }

  /**
   * Opens a job as {@link #openDerivedJob} does, but gives an unfinished job a new plan and new
   * generations (rule 16). Nothing of its earlier plans is published afterwards. An ended job is
   * only reported. It does not depend on the earlier plan, so it also recovers a damaged job.
   */
  public OpenedJob restartJob(String jobId, Map<String, String> options, Planner planner) {
    return restartJob(jobId, options, options, planner);
  }

  /** Also restarts an unfinished job that has {@code previousOptions}, and replaces them. */
  public OpenedJob restartJob(
      String jobId,
      Map<String, String> previousOptions,
      Map<String, String> options,
      Planner planner) {
    List<String> acceptedHashes = List.of(hashOptions(previousOptions), hashOptions(options));
    JobStateMachine stateMachine = new JobStateMachine(table, jobId);
    PlanWriter.WrittenPlan plan = null;
    String replacedPlanId = null;
    while (true) {
      if (new StateReconciler(table, jobId).reconcileState().observation().isEmpty()) {
        OpenedJob opened = openDerivedJob(jobId, options, planner);
        if (opened.isNew() || opened.job() == null) {
          return opened;
        }
      }
      JobStateMachine.Observation current = stateMachine.resolveState();
      JobState state = current.state();
      if (state.hasEnded() || !acceptedHashes.contains(state.optionsHash())) {
        return resumeJob(jobId, options, state);
      }
      if (plan != null && plan.id().equals(state.planId())) {
        return new OpenedJob(state, new Job(table, jobId, state, plan.plan()), true);
      }
      checkTableUuid(jobId, state);
      // A plan that a rival stored meanwhile may have newer inputs than this call has pinned.
      if (plan == null || !state.planId().equals(replacedPlanId)) {
        replacedPlanId = state.planId();
        plan = writePlan(jobId, options, planner, table.findHead());
      }
      stateMachine.writeState(current, createOpenState(plan, state.revision() + 1));
    }
  }

  /**
   * Creates an ABORTED state unless the job has one, so that a plan that is being made for the
   * options with {@code optionsHash} is never opened.
   */
  public void abortUnopenedJob(String jobId, String optionsHash, String reason) {
    StateReconciler.Reconciled found = new StateReconciler(table, jobId).reconcileState();
    if (found.observation().isPresent()) {
      return;
    }
    if (found.head().isEmpty() && !table.isInCatalog()) {
      NewTableChecker.checkLocation(table);
    }
    JobStateMachine stateMachine = new JobStateMachine(table, jobId);
    Optional<JobState> commit = found.head().flatMap(stateMachine::findExpiredCommit);
    if (commit.isPresent()) {
      stateMachine.writeState(null, commit.get());
      return;
    }
    long nowMillis = table.getEnvironment().clock().millis();
    stateMachine.writeState(
        null,
        new JobState(
            JobState.Status.ABORTED,
            1,
            StateReconciler.UNKNOWN,
            StateReconciler.UNKNOWN,
            List.of(),
            optionsHash,
            nowMillis,
            nowMillis,
            null,
            null,
            reason,
            found
                .head()
                .filter(TableHead::isInCatalog)
                .map(head -> head.metadata().uuid())
                .orElse(null),
            false,
            null));
  }

  /**
   * Restarts an unfinished job whose producer is not deterministic, and opens any other job as
   * {@link #openDerivedJob} does.
   */
  public OpenedJob replanJob(String jobId, Map<String, String> options, Planner planner) {
    return new JobStateMachine(table, jobId)
            .findState()
            .map(found -> resumeJob(jobId, options, found.state()).job())
            .filter(job -> !job.getPlan().isDeterministic())
            .isPresent()
        ? restartJob(jobId, options, planner)
        : openDerivedJob(jobId, options, planner);
  }

  private OpenedJob resumeJob(String jobId, Map<String, String> options, JobState state) {
    checkTableUuid(jobId, state);
    Job job;
    try {
      job = state.hasEnded() ? null : Job.load(table, jobId, state);
    } catch (StagewriteException e) {
      // Cleanup deletes the plan of a job that ended after its state was read.
      JobState currentState = new JobStateMachine(table, jobId).readState().state();
      if (currentState.hasEnded()) {
        return resumeJob(jobId, options, currentState);
      }
      throw e;
    }
    if (!state.optionsHash().equals(hashOptions(options))
        && !state.optionsHash().equals(StateReconciler.UNKNOWN)) {
      throw StagewriteException.ofInvalidInput(
          "Job '%s' already exists with other options%s. Use the same options to resume it, or another job id",
          jobId,
          job == null
              ? " and is " + state.status()
              : ": " + DefinitionComparator.describeDifferences(job.getPlan().options(), options));
    }
    if (job != null) {
      if (state.status() == JobState.Status.COMMITTING
          && state.isForeignTo(table.getEnvironment().getRights())) {
        return resumeJob(jobId, options, job.getStateMachine().resolveState().state());
      }
      checkRights(job);
    } else {
      new StateReconciler(table, jobId).checkUser(state);
    }
    if (table.isInCatalog() && state.result() != null) {
      TableHead head = table.loadHead();
      new StateReconciler(table, jobId).checkAncestryKnown(head, state.result());
      if (!head.isRolledBack(state.result().version())) {
        state.result().checkDefect();
      }
    }
    if (job != null && job.hasOutdatedQuery()) {
      if (state.status() == JobState.Status.COMMITTING) {
        return resumeJob(jobId, options, job.getStateMachine().resolveState().state());
      }
      job.checkPlanVersion();
    }
    return new OpenedJob(state, job, false);
  }

  /** A job runs with the rights in its plan, so a user resumes only a plan within their own. */
  private void checkRights(Job job) {
    UserRights rights = table.getEnvironment().getRights();
    UserRights planned = job.getPlan().rights();
    if (rights != null && (planned == null || !rights.includes(planned))) {
      throw new UserAccessException(
          "User '%s' may not resume job '%s', which %s opened with other rights. %s"
              .formatted(
                  rights.name(),
                  job.getId(),
                  planned == null ? "an administrator" : "user '" + planned.name() + "'",
                  Job.RESTART_ADVICE));
    }
  }

  private void checkTableUuid(String jobId, JobState state) {
    if (table.isInCatalog() && !JobStateMachine.isAbortedBeforeTableCreation(state)) {
      new StateReconciler(table, jobId).checkTableUuid(state, table.findHead());
    }
  }

  private PlanWriter.WrittenPlan writePlan(
      String jobId, Map<String, String> options, Planner planner, Optional<TableHead> loadedHead) {
    Optional<TableHead> head =
        table.getPointer() instanceof CatalogPointer catalog
            ? loadedHead.map(found -> catalog.ensureVersion(table, found))
            : loadedHead;
    return new PlanWriter(table, rangeSize)
        .writePlan(
            jobId,
            options,
            new StateReconciler(table, jobId)
                .callWithOpenChecks(head, () -> planner.defineJob(head)),
            head);
  }

  private JobState createOpenState(PlanWriter.WrittenPlan plan, long revision) {
    long nowMillis = table.getEnvironment().clock().millis();
    return new JobState(
        JobState.Status.OPEN,
        revision,
        plan.id(),
        plan.hash(),
        plan.plan().stages().stream().map(stage -> Job.drawGeneration(table)).toList(),
        hashOptions(plan.plan().options()),
        nowMillis,
        nowMillis + deadline.toMillis(),
        null,
        null,
        null,
        plan.tableUuid(),
        false,
        Objects.requireNonNullElse(
            UserRights.findName(plan.plan().rights()), JobState.ADMINISTRATOR));
  }

  /** Returns the {@link JobState#optionsHash} of a job with {@code options}. */
  public static String hashOptions(Map<String, String> options) {
    return Digests.computeSha256(Json.encodeValue(new TreeMap<>(options)));
  }
}
