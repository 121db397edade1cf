package dev.stagewrite.core.status;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.commit.StagedTotals;
import dev.stagewrite.core.commit.StagingReader;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobPlan;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.job.StateReconciler;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.core.table.TableLayout;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reports on a table's jobs. It writes nothing, so it never resolves an intent. Thread-safe. */
public final class JobInspector {
  private final Table table;

  public JobInspector(Table table) {
    this.table = table;
  }

  /**
   * Returns the final state of a job that was aborted or whose version was published, and empty for
   * any other existing job.
   */
  public Optional<JobState> findOutcome(String jobId) {
    JobState state = readState(jobId);
    if (state.status() == JobState.Status.OPEN) {
      return Optional.empty();
    }
    Optional<TableHead> head = table.findHead();
    new StateReconciler(table, jobId).checkCommit(state, head);
    return Optional.of(inferState(jobId, state, head)).filter(JobState::hasEnded);
  }

  /** Summarizes a job. For an unfinished job it reads the staged records. */
  public JobSummary summarizeJob(String jobId) {
    JobState storedState = readState(jobId);
    Optional<TableHead> head = table.findHead();
    new StateReconciler(table, jobId).checkCommit(storedState, head);
    JobState state = inferState(jobId, storedState, head);
    if (state.hasEnded()) {
      return createSummary(jobId, state, head, null, null);
    }
    JobSummary summary;
    try {
      Job job = Job.load(table, jobId, state);
      summary =
          createSummary(
              jobId,
              state,
              head,
              job.getPlan(),
              job.getPlan().isDeterministic() ? new StagingReader(job).readProgress() : null);
    } catch (StagewriteException e) {
      if (readState(jobId).hasEnded()) {
        return summarizeJob(jobId);
      }
      throw e;
    }
    // The cleanup of a job that ended meanwhile deletes the plan and the records.
    return readState(jobId).hasEnded() ? summarizeJob(jobId) : summary;
  }

  /**
   * Summarizes every job, newest first, without staging progress. A stale listing may omit a new
   * job.
   */
  public List<JobSummary> listJobs() {
    Map<String, JobState> states = listStates();
    Optional<TableHead> head = table.findHead();
    return states.entrySet().stream()
        .filter(entry -> !TableLayout.isInspection(entry.getKey()) || !entry.getValue().hasEnded())
        .sorted(Comparator.comparingLong(entry -> -entry.getValue().openedAtMillis()))
        .map(
            entry ->
                createSummary(
                    entry.getKey(),
                    inferState(entry.getKey(), entry.getValue(), head),
                    head,
                    null,
                    null))
        .toList();
  }

  private JobState readState(String jobId) {
    return new JobStateMachine(table, jobId).readState().state();
  }

  private JobState inferState(String jobId, JobState state, Optional<TableHead> head) {
    return state.hasEnded()
        ? state
        : head.filter(found -> found.hasPublished(jobId))
            .map(found -> state.toCommitted(CommitResult.of(found, jobId), found.metadata().uuid()))
            .or(() -> new JobStateMachine(table, jobId).findCommitUnderOtherName(state, head))
            .orElse(state);
  }

  private static JobSummary.Status classifyCommit(TableHead head, long version) {
    if (head.isRolledBack(version)) {
      return JobSummary.Status.ROLLED_BACK;
    }
    return head.isAncestryKnown(version)
        ? JobSummary.Status.COMMITTED
        : JobSummary.Status.ROLLBACK_UNKNOWN;
  }

  private static JobSummary createSummary(
      String jobId,
      JobState state,
      Optional<TableHead> head,
      @Nullable JobPlan plan,
      StagingReader.@Nullable Progress progress) {
    String openedAt = Instant.ofEpochMilli(state.openedAtMillis()).toString();
    CommitResult result = state.result();
    if (result != null) {

      return new JobSummary(
          jobId,
          head.map(found -> classifyCommit(found, result.version()))
              .orElse(JobSummary.Status.COMMITTED),
          openedAt,
          null,
          null,
          null,
          result.version(),
          result.batchCount(),
          result.batchCount(),
          result.rowCount(),
          result.fileCount(),
          result.sizeBytes(),
          null,
          null);
    }
    StagedTotals totals = progress == null ? null : progress.totals();
    return new JobSummary(
        jobId,
        JobSummary.Status.valueOf(state.status().name()),
        openedAt,
        state.hasEnded() ? null : Instant.ofEpochMilli(state.deadlineMillis()).toString(),
        plan == null ? null : plan.mode().getOptionValue(),
        plan == null ? null : plan.baseVersion(),
        null,
        progress != null
            ? Integer.valueOf(
                progress.totals().batchCount() + progress.missingIndexes().cardinality())
            : plan == null ? null : plan.batchCount(),
        totals == null ? null : totals.batchCount(),
        totals == null ? null : totals.rowCount(),
        totals == null ? null : totals.fileCount(),
        totals == null ? null : totals.sizeBytes(),
        progress == null || progress.missingIndexes().isEmpty()
            ? null
            : Committer.formatIndexes(progress.missingIndexes()),
        state.abortReason());
  }

  /** Returns the stored state of each job by its id. A stale listing may omit recent jobs. */
  public Map<String, JobState> listStates() {
    return JobStateMachine.findStates(table, listJobIds());
  }

  /** Returns the ids of the stored jobs, in order. A stale listing may omit recent jobs. */
  public Set<String> listJobIds() {
    return JobStateMachine.listJobIds(table);
  }
}
