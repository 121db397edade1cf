package dev.stagewrite.cluster.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.job.RefreshReport;
import dev.stagewrite.core.storage.RecordFormat;
import dev.stagewrite.core.table.Table;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The outcome and the measurements of a job's latest run. Its size does not grow with the batch
 * count.
 *
 * @param refresh null unless the job is incremental, and has been planned
 * @param durationMillis from the submission until the outcome, or until now
 * @param planningMillis from the submission until the plan was stored
 * @param commitMillis from the last batch's report until the version was visible
 * @param bottleneck the longest part of the job and its cause, in words
 * @param timeline an even sample of the staged batches
 */
public record JobProfile(
    JobKey key,
    JobProgress.Phase phase,
    @Nullable CommitResult result,
    @Nullable Failure failure,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable RefreshReport refresh,
    String sql,
    long submittedAtMillis,
    long durationMillis,
    long planningMillis,
    long commitMillis,
    String bottleneck,
    List<StageProfile> stages,
    List<BatchProfile> timeline) {
  public static final RecordFormat<JobProfile> FORMAT =
      RecordFormat.of("profile", JobProfile.class);

  /**
   * Returns a profile with the outcome in {@code progress}, and derives its bottleneck.
   *
   * @param unmeasuredMillis from the end of planning until the measurements in {@code stages} began
   */
  public static JobProfile of(
      JobProgress progress,
      @Nullable RefreshReport refresh,
      String sql,
      long submittedAtMillis,
      long durationMillis,
      long planningMillis,
      long unmeasuredMillis,
      List<StageProfile> stages,
      List<BatchProfile> timeline) {
    long commitMillis = Math.round(progress.commitLatencyMillis());
    StageProfile longest =
        stages.stream()
            .filter(stage -> stage.status() != StageProgress.Status.WAITING)
            .max(Comparator.comparingLong(StageProfile::durationMillis))
            .orElse(null);
    long otherMillis = Math.max(unmeasuredMillis, Math.max(planningMillis, commitMillis));
    String bottleneck =
        longest != null && longest.durationMillis() >= otherMillis
            ? String.format(
                Locale.ROOT,
                "Stage %d took %.1f of %.1f s: %s",
                longest.stageIndex(),
                longest.durationMillis() / 1e3,
                durationMillis / 1e3,
                longest.describeLimit(progress.hasEnded()))
            : String.format(
                Locale.ROOT,
                "%s took %.1f of %.1f s",
                otherMillis == planningMillis
                    ? "Planning"
                    : otherMillis == unmeasuredMillis
                        ? "The work until the latest failover, restart or resumption"
                        : "Checking and committing",
                otherMillis / 1e3,
                durationMillis / 1e3);
    return new JobProfile(
        progress.key(),
        progress.phase(),
        progress.result(),
        progress.failure(),
        refresh,
        sql,
        submittedAtMillis,
        durationMillis,
        planningMillis,
        commitMillis,
        bottleneck,
        stages,
        timeline);
  }

  /** Returns the profile of a job without measurements. */
  public static JobProfile ofOutcome(
      JobProgress progress,
      String sql,
      long submittedAtMillis,
      long durationMillis,
      long planningMillis) {
    return of(
        progress,
        progress.result() == null ? null : progress.result().refresh(),
        sql,
        submittedAtMillis,
        durationMillis,
        planningMillis,
        durationMillis - planningMillis,
        List.of(),
        List.of());
  }

  /** Returns a copy with the outcome in {@code progress}. */
  public JobProfile withOutcome(JobProgress progress) {
    Failure next = progress.failure();
    return new JobProfile(
        key,
        progress.phase(),
        progress.result(),
        next == null ? null : next.addCause(failure),
        refresh,
        sql,
        submittedAtMillis,
        durationMillis,
        planningMillis,
        commitMillis,
        bottleneck,
        stages,
        timeline);
  }

  /** Reads the profile that a coordinator stored when the job last stopped. */
  public static JobProfile readProfile(Table table, String jobId) {
    new JobStateMachine(table, jobId).readState();
    return FORMAT
        .findRecord(table.getStore(), table.getLayout().getProfile(jobId))
        .orElseThrow(
            () ->
                StagewriteException.ofInvalidInput(
                    "Job '%s' has no stored profile. Only 'run' writes one, when the job stops; set STAGEWRITE_COORDINATORS to profile a running job",
                    jobId));
  }
}
