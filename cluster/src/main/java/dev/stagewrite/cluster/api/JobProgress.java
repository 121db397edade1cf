package dev.stagewrite.cluster.api;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.commit.StagedTotals;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.JobState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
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
 * @param stages the query stages; {@code batchCount} covers those whose batches are decided
 * @param warnings what the user should know about the inputs or the cluster
 * @param isAlreadyCommitted whether the job had been published before its latest submission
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
    @Nullable Failure failure,
    List<StageProgress> stages,
    List<String> warnings,
    @JsonSetter(nulls = Nulls.AS_EMPTY) boolean isAlreadyCommitted) {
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

  /** Returns the progress of a job of which no batch is known. */
  public static JobProgress ofEmpty(JobKey key, Phase phase, @Nullable Failure failure) {
    return ofStaged(key, phase, List.of(), StagedTotals.ZERO, Map.of()).withPhase(phase, failure);
  }

  /** Returns the progress of a job that has no outcome. */
  public static JobProgress ofStaged(
      JobKey key,
      Phase phase,
      List<StageProgress> stages,
      StagedTotals totals,
      Map<ReplayCause, Integer> replayCountsByCause) {
    return new JobProgress(
        key,
        phase,
        stages.stream().mapToInt(stage -> Objects.requireNonNullElse(stage.batchCount(), 0)).sum(),
        totals.batchCount(),
        totals.rowCount(),
        totals.fileCount(),
        totals.sizeBytes(),
        replayCountsByCause.values().stream().mapToInt(Integer::intValue).sum(),
        replayCountsByCause,
        0,
        0,
        null,
        null,
        stages,
        List.of(),
        false);
  }

  /** Returns a copy in another phase. */
  public JobProgress withPhase(Phase nextPhase, @Nullable Failure cause) {
    return copyWith(
        copy -> {
          copy.phase = nextPhase;
          copy.failure = cause;
        });
  }

  /** Returns a copy in the phase COMMITTED, with the counts of {@code commit}. */
  public JobProgress withResult(CommitResult commit, double latencyMillis) {
    return copyWith(
        copy -> {
          copy.phase = Phase.COMMITTED;
          copy.failure = null;
          copy.result = commit;
          copy.commitLatencyMillis = latencyMillis;
        });
  }

  /** Returns a copy with the outcome of a state that is COMMITTED or ABORTED. */
  public JobProgress withOutcome(JobState endedState) {
    try {
      return withResult(Committer.getOutcome(key.jobId(), endedState), 0);
    } catch (StagewriteException e) {
      return withPhase(Phase.FAILED, Failure.of(e));
    }
  }

  /** Returns a copy with another {@code zombieWriteCount}. */
  public JobProgress withZombieWriteCount(int count) {
    return copyWith(copy -> copy.zombieWriteCount = count);
  }

  /** Returns a copy with further {@code warnings}. */
  public JobProgress withWarnings(List<String> addedWarnings) {
    return copyWith(
        copy -> copy.warnings = Stream.concat(warnings.stream(), addedWarnings.stream()).toList());
  }

  /** Returns a copy in which {@code isAlreadyCommitted} holds if the job has a result. */
  public JobProgress withEarlierOutcome() {
    return copyWith(copy -> copy.isAlreadyCommitted = result != null);
  }

  private JobProgress copyWith(Consumer<MutableCopy> change) {
    MutableCopy copy = new MutableCopy();
    change.accept(copy);
    CommitResult commit = copy.result;
    return new JobProgress(
        key,
        copy.phase,
        commit == null ? batchCount : commit.batchCount(),
        commit == null ? stagedBatchCount : commit.batchCount(),
        commit == null ? rowCount : commit.rowCount(),
        commit == null ? fileCount : commit.fileCount(),
        commit == null ? sizeBytes : commit.sizeBytes(),
        replayCount,
        replayCountsByCause,
        copy.zombieWriteCount,
        copy.commitLatencyMillis,
        commit,
        copy.failure,
        stages,
        copy.warnings,
        copy.isAlreadyCommitted);
  }

  /** The components that a copy can change. */
  private final class MutableCopy {
    private Phase phase = phase();
    private int zombieWriteCount = zombieWriteCount();
    private double commitLatencyMillis = commitLatencyMillis();
    private @Nullable CommitResult result = result();
    private @Nullable Failure failure = failure();
    private List<String> warnings = warnings();
    private boolean isAlreadyCommitted = isAlreadyCommitted();
  }

  /** Returns whether the coordinator has stopped working on the job. */
  public boolean hasEnded() {
    return phase != Phase.PLANNING && phase != Phase.RUNNING && phase != Phase.COMMITTING;
  }
}
