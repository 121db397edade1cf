package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobProfile;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.SubmissionKey;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.commit.LoadFailureClassifier;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.job.StateReconciler;
import dev.stagewrite.core.status.JobInspector;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Compares what a coordinator remembers of an ended job with the store. Another process can commit
 * or abort the job, roll it back, or drop its table and reuse its id. Thread-safe.
 */
record OutcomeReader(Environment environment) {
  /** Returns the progress of a job that is neither ended in the store nor running. */
  static JobProgress describeAbsence(JobKey key) {
    return JobProgress.ofEmpty(
        key,
        JobProgress.Phase.NOT_RUNNING,
        new Failure(
            ErrorCode.INVALID_INPUT,
            "Job '"
                + key.jobId()
                + "' of table "
                + key.table()
                + " is not running on this cluster. To start or resume it, use 'stagewrite run' with this --job-id"));
  }

  static Failure describeDeletion(JobKey key) {
    return new Failure(
        ErrorCode.FAILURE,
        "The state of job '" + key.jobId() + "' was deleted from " + key.table());
  }

  /** Asks for a resend only if the job is stored, because a resend only resumes. */
  JobProgress describeUnknownSubmission(SubmissionKey key) {
    JobKey job = key.toJobKey();
    if (findState(job).isPresent()) {
      return describeAbsence(job);
    }
    return JobProgress.ofEmpty(
        job,
        JobProgress.Phase.FAILED,
        Failure.of(
            StagewriteException.of(
                ErrorCode.OUTCOME_UNKNOWN,
                "submissionId=%s is unknown, and table %s has no job '%s'. Either the table was dropped, or a coordinator stopped while it planned the job. A new submission starts the job again",
                key.submissionId(),
                job.table(),
                job.jobId())));
  }

  /** Returns the outcome of the stored job, whichever submission it belongs to. */
  JobProgress readJobOutcome(JobKey key) {
    JobProgress absent = describeAbsence(key);
    return findState(key)
        .flatMap(state -> findOutcome(absent.withPhase(absent.phase(), null)))
        .orElse(absent);
  }

  /**
   * Returns the present outcome of the job of {@code entry}, which ended as {@code known}; or empty
   * if the store no longer has that job.
   */
  Optional<JobProgress> refreshOutcome(JobEntry entry, JobProgress known) {
    try {
      if (findState(entry.key()).filter(entry::hasOptionsOf).isEmpty()) {
        return Optional.empty();
      }
      // An open job is not the one that was seen to be committed or aborted.
      return findOutcome(known).or(() -> Optional.of(known).filter(OutcomeReader::isJobOpen));
    } catch (StagewriteException e) {
      // Any other code would tell the client that nothing was published.
      Failure failure = known.failure();
      if (failure == null ? known.result() != null : failure.code() == ErrorCode.OUTCOME_UNKNOWN) {
        return Optional.of(known);
      }
      throw e;
    }
  }

  /**
   * Returns {@code progress}, unless it shows a commit to a catalog's table that has been replaced,
   * or whose snapshots no longer tell whether a rollback undid it. A new submission is refused too.
   */
  JobProgress confirmCommit(JobProgress progress) {
    Table table = Table.at(environment, progress.key().table());
    CommitResult result = progress.result();
    if (result != null && table.isInCatalog()) {
      // It compares the table's UUID.
      findState(progress.key());
      new StateReconciler(table, result.jobId()).checkAncestryKnown(table.loadHead(), result);
    }
    return progress;
  }

  /** Returns what to report if a job cannot be opened or loaded. */
  Failure classifyLoadFailure(JobEntry entry, Failure failure) {
    return Failure.of(
        new LoadFailureClassifier(environment, entry.key().table(), entry.key().jobId())
            .classifyFailure(failure.toException(), entry::hasOptionsOf));
  }

  /** Returns {@code profile} with the outcome that the stored job has reached since, if any. */
  JobProfile refreshProfile(JobProfile profile) {
    JobProgress stored = readJobOutcome(profile.key());
    return isJobOpen(stored) ? profile : profile.withOutcome(stored);
  }

  /** Reads the head once for all {@code jobs}. A table that cannot be read changes none of them. */
  Map<JobKey, Optional<JobProgress>> refreshTable(List<JobProgress> jobs) {
    try {
      Table table = Table.at(environment, jobs.get(0).key().table());
      Map<String, JobState> states =
          JobStateMachine.findStates(
              table, jobs.stream().map(known -> known.key().jobId()).toList());
      Optional<TableHead> head = table.findHead();
      return jobs.stream()
          .collect(
              Collectors.toMap(
                  JobProgress::key,
                  known -> applyState(known, states.get(known.key().jobId()), head)));
    } catch (StagewriteException e) {
      return Map.of();
    }
  }

  private static Optional<JobProgress> applyState(
      JobProgress known, @Nullable JobState state, Optional<TableHead> head) {
    if (state == null || state.status() == JobState.Status.OPEN) {
      return Optional.of(known)
          .filter(progress -> state == null ? progress.failure() != null : isJobOpen(progress));
    }
    if (state.result() != null
        && head.filter(TableHead::isInCatalog).isPresent()
        && !StateReconciler.belongsToTable(state, head)) {
      return Optional.empty();
    }
    JobProgress progress = state.hasEnded() ? mergeOutcome(known, state) : known;
    CommitResult result = progress.result();
    return Optional.of(
        result != null && head.filter(found -> found.isRolledBack(result.version())).isPresent()
            ? progress.withPhase(JobProgress.Phase.ROLLED_BACK, null)
            : progress);
  }

  /** Keeps the commit latency of {@code known}, unless {@code endedState} has another outcome. */
  private static JobProgress mergeOutcome(JobProgress known, JobState endedState) {
    CommitResult result = known.result();
    if (result != null && result.equals(endedState.result())) {
      return known;
    }
    JobProgress merged = known.withOutcome(endedState);
    Failure failure = merged.failure();
    return failure == null
        ? merged
        : merged.withPhase(merged.phase(), failure.addCause(known.failure()));
  }

  /** Returns whether a job that ended as {@code progress} can be resumed. */
  static boolean isJobOpen(JobProgress progress) {
    Failure failure = progress.failure();
    return progress.result() == null
        && (failure == null || failure.code() != ErrorCode.JOB_ABORTED);
  }

  /** Returns whether the stored job is committed or aborted. */
  boolean hasEnded(JobKey key) {
    return findState(key).isPresent()
        && new JobInspector(Table.at(environment, key.table()))
            .findOutcome(key.jobId())
            .isPresent();
  }

  Optional<JobState> findState(JobKey key) {
    return new JobStateMachine(Table.at(environment, key.table()), key.jobId())
        .findState()
        .map(JobStateMachine.Observation::state);
  }

  @Nullable String findPlanId(JobKey key) {
    return findState(key).map(JobState::planId).orElse(null);
  }

  private Optional<JobProgress> findOutcome(JobProgress known) {
    return new JobInspector(Table.at(environment, known.key().table()))
        .findOutcome(known.key().jobId())
        .map(state -> mergeOutcome(known, state))
        .map(this::detectRollback);
  }

  /** The commit stands whatever this read finds, so an unavailable store leaves it COMMITTED. */
  JobProgress detectRollback(JobProgress progress) {
    CommitResult result = progress.result();
    try {
      return result != null
              && Table.at(environment, progress.key().table())
                  .loadHead()
                  .isRolledBack(result.version())
          ? progress.withPhase(JobProgress.Phase.ROLLED_BACK, null)
          : progress;
    } catch (StagewriteException e) {
      return progress;
    }
  }

  static Failure describeSuspension(JobKey key, int coordinatorCount, String activity) {
    return new Failure(
        ErrorCode.FAILURE,
        String.format(
            Locale.ROOT,
            "Job '%s' of table %s is suspended, because %d coordinators in a row stopped while they %s. Check their logs and heap size; 'stagewrite run' with this --job-id resumes the job",
            key.jobId(),
            key.table(),
            coordinatorCount,
            activity));
  }
}
