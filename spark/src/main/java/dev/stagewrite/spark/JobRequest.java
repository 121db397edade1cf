package dev.stagewrite.spark;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.JobPlan;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.job.StateReconciler;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableDefinition;
import dev.stagewrite.core.table.TableHead;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.iceberg.Schema;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;

/**
 * What one write asks of the table.
 *
 * @param initialHead the table's head before the query started
 * @param baseVersion the version on which the job commits. The plan's may be later, since it is
 *     written after the shuffle stages
 */
record JobRequest(
    Table table,
    WriteOptions options,
    WriteMode mode,
    StructType schema,
    Optional<TableHead> initialHead,
    long baseVersion) {
  /** The options of a job of release 0.3.0 also have a digest of its query. */
  private static final String QUERY_DIGEST_OPTION = "queryDigest";

  private static final String CLAIM_PROPERTY = "isClaim";

  /** Chooses the base version. Must run on the thread that called {@code save}. */
  static JobRequest of(
      Table table,
      WriteOptions options,
      WriteMode mode,
      StructType schema,
      Optional<TableHead> head) {
    // An append also reads the caller's base, which is harder to find after further commits.
    long callerBase =
        head.map(found -> BaseVersions.ofApplication().getBaseVersion(table, found)).orElse(0L);
    long defaultBase =
        mode == WriteMode.APPEND ? head.map(TableHead::getCurrentVersion).orElse(0L) : callerBase;
    return new JobRequest(
        table,
        options,
        mode,
        schema,
        head,
        Objects.requireNonNullElse(options.baseVersion(), defaultBase));
  }

  /**
   * Throws CONFLICT if one of the table's {@code snapshotIds}, which the query scans, is out of
   * date, unless the user declared a base version.
   */
  void checkScans(List<Long> snapshotIds) {
    TableHead head = initialHead.orElse(null);
    if (options.baseVersion() == null
        && head != null
        && !snapshotIds.stream()
            .allMatch(id -> isCurrent(head, BaseVersions.getVersion(head, id)))) {
      throw StagewriteException.of(
          ErrorCode.CONFLICT,
          "Job '%s' refused: its query reads snapshots %s of table %s, but the current snapshot is %d. Nothing was published; run REFRESH TABLE and read the table again, or set base-version=%d to accept the changes",
          options.jobId(),
          snapshotIds,
          table.getLocation(),
          head.metadata().currentSnapshot().snapshotId(),
          head.getCurrentVersion());
    }
  }

  /** Throws CONFLICT if any of the table's rows had already changed after the base version. */
  void checkBaseVersion() {
    if (initialHead.isPresent() && !isCurrent(initialHead.get(), baseVersion)) {
      throw describeConflict(/* cause= */ null);
    }
  }

  private static boolean isCurrent(TableHead head, long version) {
    return BaseVersions.hasRowsOfVersion(head, head.metadata().currentSnapshot(), version);
  }

  /** The protocol's advice, "job commit", cannot apply: only this driver knows the generations. */
  StagewriteException describeConflict(@Nullable StagewriteException cause) {
    return new StagewriteException(
        ErrorCode.CONFLICT,
        String.format(
            Locale.ROOT,
            "Commit of job '%s' refused: table %s changed after baseVersion=%s%s%s. Nothing was published. Run the application again, or set base-version=%d if the rows are right for that version",
            options.jobId(),
            table.getLocation(),
            baseVersion == BaseVersions.UNKNOWN_VERSION ? "unknown" : Long.toString(baseVersion),
            options.baseVersion() == null && mode != WriteMode.APPEND
                ? " (the version at the application's start, advanced by the commits of this thread or stream)"
                : "",
            cause == null ? "" : ", or another driver reopened the job",
            table.findHead().map(TableHead::getCurrentVersion).orElse(0L)),
        cause);
  }

  TableDefinition assignDefinition(Optional<TableHead> head) {
    return SchemaAssigner.assignDefinition(
        SparkTypes.toSchema(
            schema, head.map(value -> value.metadata().schema()).orElseGet(Schema::new)),
        options.partitionBy(),
        mode,
        head);
  }

  /**
   * Returns the result of the ended job. Throws if it was aborted or rolled back, or had another
   * mode, other partition fields or other columns.
   */
  CommitResult readCommit() {
    String jobId = options.jobId();
    // Compares the state with the table, which may have been restored or replaced.
    new StateReconciler(table, jobId).reconcileState();
    JobState state = new JobStateMachine(table, jobId).resolveState().state();
    CommitResult result = Committer.getOutcome(jobId, state);
    boolean hasSameOptions =
        state.optionsHash().equals(JobOpener.hashOptions(getStoredOptions()))
            || (result.contentDigest() == null && mayHaveEarlierOptions(state));
    if (!hasSameOptions) {
      throw StagewriteException.ofInvalidInput(
          "Job '%s' was already committed as version %d, with other options: its mode, partitioning or columns differ, or Spark did not write it. This write published nothing; give it its own job id",
          jobId, result.version());
    }
    if (table.loadHead().isRolledBack(result.version())) {
      throw StagewriteException.of(
          ErrorCode.JOB_UNDONE,
          "Job '%s' is ROLLED_BACK: a rollback has undone its version %d. This write published nothing; to publish the rows again, use another job id",
          jobId,
          result.version());
    }
    return result;
  }

  /** Compares a job of an earlier release by its plan, until cleanup deletes that. */
  private boolean mayHaveEarlierOptions(JobState state) {
    return state.isExpired()
        || state.optionsHash().equals(StateReconciler.UNKNOWN)
        || state.optionsHash().equals(JobOpener.hashOptions(getReplaceableOptions(state)));
  }

  /** Returns this write's options, with the query digest of the job's plan if that has one. */
  private Map<String, String> getReplaceableOptions(JobState state) {
    JobPlan plan = Job.load(table, options.jobId(), state).getPlan();
    if (plan.producer().path(CLAIM_PROPERTY).asBoolean()) {
      return plan.options();
    }
    Map<String, String> storedOptions = getStoredOptions();
    storedOptions.computeIfAbsent(QUERY_DIGEST_OPTION, plan.options()::get);
    return storedOptions;
  }

  /**
   * Opens the job with one batch for each Spark partition, or returns the outcome of an ended job.
   * An unfinished job gets a new plan, which fences its earlier driver.
   *
   * @param isClaim whether the plan is never staged, so that a retry may have other options
   * @param ownPlanId the plan that this write has opened before, if any; no other is then replaced
   */
  JobOpener.OpenedJob openJob(
      int partitionCount, boolean readsTable, boolean isClaim, @Nullable String ownPlanId) {
    Map<String, String> previousOptions =
        new JobStateMachine(table, options.jobId())
            .findState()
            .filter(found -> !found.state().hasEnded())
            .map(found -> getReplaceableOptions(found.state()))
            .orElseGet(this::getStoredOptions);
    return new JobOpener(table)
        .restartJob(
            options.jobId(),
            previousOptions,
            getStoredOptions(),
            head -> {
              // The opener has read the state on which its write is conditional.
              checkOwnPlan(ownPlanId);
              return defineJob(head, partitionCount, readsTable, isClaim);
            });
  }

  private void checkOwnPlan(@Nullable String ownPlanId) {
    if (ownPlanId != null
        && new JobStateMachine(table, options.jobId())
            .findState()
            .filter(found -> !found.state().planId().equals(ownPlanId))
            .isPresent()) {
      throw StagewriteException.of(
          ErrorCode.CONFLICT,
          "Job '%s' refused: another driver reopened the job after this write had started. This write published nothing",
          options.jobId());
    }
  }

  /** The job's state keeps the hash of these options, also after its version has expired. */
  private Map<String, String> getStoredOptions() {
    Map<String, String> storedOptions = new HashMap<>();
    storedOptions.put("producer", "spark");
    storedOptions.put("mode", mode.getOptionValue());
    storedOptions.put("partitionBy", String.join(",", options.partitionBy()));
    storedOptions.put("columns", schema.catalogString());
    return storedOptions;
  }

  private JobDefinition defineJob(
      Optional<TableHead> head, int partitionCount, boolean readsTable, boolean isClaim) {
    // The base version is a version of the table that existed when the query started.
    if (initialHead.isPresent()
        && head.filter(found -> found.metadata().uuid().equals(initialHead.get().metadata().uuid()))
            .isEmpty()) {
      throw table.describeReplacement();
    }
    ObjectNode producer = Json.MAPPER.createObjectNode().put("type", "spark");
    return new JobDefinition(
            mode,
            assignDefinition(head),
            readsTable,
            /* isDeterministic= */ false,
            0,
            isClaim ? producer.put(CLAIM_PROPERTY, true) : producer,
            Collections.nCopies(partitionCount, Map.of()),
            Map.of())
        .withProperties(options.tableProperties());
  }
}
