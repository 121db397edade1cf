package dev.stagewrite.cluster.api;

import dev.stagewrite.core.commit.StagedTotals;
import dev.stagewrite.core.job.CommitResult;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A job as its coordinator sees it.
 *
 * @param rowCount the rows of the staged batches that the commit publishes
 * @param replayCount the attempts beyond the first of each batch, under the current coordinator
 * @param replayCountsByCause the terms of {@code replayCount}
 * @param zombieWriteCount the injected zombies that have written their files
 * @param commitLatencyMillis from the last batch's report to the end of the commit
 * @param result present if {@code phase} is COMMITTED or ROLLED_BACK
 * @param failure present if {@code phase} is FAILED or NOT_RUNNING
 */
public record JobProgress(
    JobKey key,
    Phase phase,
    int batchCount,
    int stagedBatchCount,
    long rowCount,
    long fileCount,
    long sizeBytes,
    int replayCount,
    Map<ReplayCause, Integer> replayCountsByCause,
    int zombieWriteCount,
    double commitLatencyMillis,
    @Nullable CommitResult result,
    @Nullable Failure failure) {
  /** The phases of a job on a coordinator. */
  public enum Phase {
    /** The plan is being written or loaded. A successor may not know the job yet. */
    PLANNING,
    RUNNING,
    COMMITTING,
    COMMITTED,
    /** The job committed, and a rollback has since undone its version. */
    ROLLED_BACK,
    /** Every batch is staged, and the submission asked for no commit. */
    STAGED,
    /** The job was aborted, or it stopped and can be resumed by another submission. */
    FAILED,
    /** The job is neither ended in the store nor known to the coordinator. */
    NOT_RUNNING
  }

  /** Accepts JSON without {@code replayCountsByCause}. */
  public JobProgress {
    replayCountsByCause = Objects.requireNonNullElse(replayCountsByCause, Map.of());
  }

  /** Returns the progress of a job of which no batch is known. */
  public static JobProgress ofEmpty(JobKey key, Phase phase, @Nullable Failure failure) {
    return ofStaged(key, phase, 0, StagedTotals.ZERO, Map.of()).withPhase(phase, failure);
  }

  /** Returns the progress of a job that has no outcome. */
  public static JobProgress ofStaged(
      JobKey key,
      Phase phase,
      int batchCount,
      StagedTotals totals,
      Map<ReplayCause, Integer> replayCountsByCause) {
    return new JobProgress(
        key,
        phase,
        batchCount,
        totals.batchCount(),
        totals.rowCount(),
        totals.fileCount(),
        totals.sizeBytes(),
        replayCountsByCause.values().stream().mapToInt(Integer::intValue).sum(),
        replayCountsByCause,
        0,
        0,
        null,
        null);
  }

  /** Returns a copy in another phase. */
  public JobProgress withPhase(Phase nextPhase, @Nullable Failure cause) {
    return withOutcome(nextPhase, zombieWriteCount, commitLatencyMillis, result, cause);
  }

  /** Returns a copy in the phase COMMITTED, with the counts of {@code commit}. */
  public JobProgress withResult(CommitResult commit, double latencyMillis) {
    StagedTotals totals =
        new StagedTotals(
            commit.batchCount(), commit.rowCount(), commit.fileCount(), commit.sizeBytes());
    return ofStaged(key, phase, commit.batchCount(), totals, replayCountsByCause)
        .withOutcome(Phase.COMMITTED, zombieWriteCount, latencyMillis, commit, null);
  }

  /** Returns a copy with another {@code zombieWriteCount}. */
  public JobProgress withZombieWriteCount(int count) {
    return withOutcome(phase, count, commitLatencyMillis, result, failure);
  }

  private JobProgress withOutcome(
      Phase nextPhase,
      int zombieCount,
      double latencyMillis,
      @Nullable CommitResult commit,
      @Nullable Failure cause) {
    return new JobProgress(
        key,
        nextPhase,
        batchCount,
        stagedBatchCount,
        rowCount,
        fileCount,
        sizeBytes,
        replayCount,
        replayCountsByCause,
        zombieCount,
        latencyMillis,
        commit,
        cause);
  }

  /** Returns whether the coordinator has stopped working on the job. */
  public boolean hasEnded() {
    return phase != Phase.PLANNING && phase != Phase.RUNNING && phase != Phase.COMMITTING;
  }
}
