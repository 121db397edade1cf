package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.JobComparison;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.statement.StatementEvaluator;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.UserRights;
import dev.stagewrite.exchange.IndexGroupId;
import dev.stagewrite.exchange.StageCopies;
import dev.stagewrite.plan.MergeRanges;
import dev.stagewrite.planner.QueryExplanation;
import dev.stagewrite.planner.QueryJobOpener;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.InspectionCluster;
import dev.stagewrite.query.inspect.VerificationBatch;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** What a coordinator needs from the producer of its jobs. Thread-safe. */
interface JobBackend extends AutoCloseable {
  /** Ends a restart during which another process has stored a plan of the job. */
  Failure REPLACED_PLAN_FAILURE =
      new Failure(ErrorCode.CONFLICT, "Another process replaced the job's plan during its restart");

  /** The producer's view of the query stages of one plan and its generations. */
  interface StageGraph {
    /** Takes the record of a batch. It sends no request. */
    void addFragment(Fragment fragment);

    /** Creates the record of each undecided stage whose dependencies are complete (rule 12). */
    void resolveStages(IntPredicate isStageComplete);

    /** Returns once the store has the exchange indexes of a stage's complete dependencies. */
    default void storeSourceIndexes(int stageIndex) {}

    /** Replaces a group of an exchange index that a worker could not read. */
    default void rebuildIndexGroup(IndexGroupId id) {}

    /** Refuses a stored plan whose batches do not cover their input once. */
    default void checkPlan() {}

    String describeStage(int stageIndex);

    default ProgressEstimator.PlannedSizes getPlannedSizes(int stageIndex) {
      return ProgressEstimator.PlannedSizes.UNKNOWN;
    }

    /** Names the files or exchange partitions of a batch. It may read the plan. */
    String describeBatchInput(int batchIndex);

    /** Returns false if the exchange data of a stage has a single copy. */
    boolean isReplicated(int stageIndex);

    /** Reads where the exchange data of a stage's batches outside {@code missingOffsets} is. */
    default StageCopies readCopies(int stageIndex, BitSet missingOffsets) {
      return StageCopies.NONE;
    }

    /**
     * As {@link JobListener#findMergeBatches}, for the stages resolved so far. It sends no request.
     */
    default Optional<MergeRanges.Readers> findMergeBatches(int batchIndex) {
      return Optional.empty();
    }

    /** Returns the DuckDB version that the batches need (rule 17), if they need one. */
    Optional<String> findEngineVersion();
  }

  /**
   * Plans, resumes or restarts a job for a cluster of {@code slotCount} slots. It may fail once
   * {@code isCancelled} holds.
   *
   * @param replacedPlanId the only plan that a restart may replace; null if the job had no state
   */
  QueryJobOpener.Result openJob(
      JobSubmission submission,
      @Nullable String replacedPlanId,
      int slotCount,
      BooleanSupplier isCancelled);

  /** Here and below, {@code rights} are those of the request's user; null for an administrator. */
  QueryExplanation explainQuery(QueryRequest request, int slotCount, @Nullable UserRights rights);

  /** Compares a request with the stored job that has its id. */
  JobComparison compareJob(QueryRequest request, @Nullable UserRights rights);

  /** {@code countSlots} returns the number of slots at the time of each decision. */
  default StageGraph loadGraph(Job job, IntSupplier countSlots) {
    return VerificationBatch.isVerification(job)
        ? new VerificationGraph()
        : new QueryStageGraph(job, countSlots);
  }

  /**
   * Makes {@code committer} run the checks, large ones on {@code cluster}. They may fail once
   * {@code isCancelled} holds.
   */
  void enableChecks(
      Job job, Committer committer, InspectionCluster cluster, BooleanSupplier isCancelled);

  /** Returns the evaluator of statements, which may fail once {@code isCancelled} holds. */
  default StatementEvaluator createEvaluator(
      @Nullable UserRights rights, BooleanSupplier isCancelled) {
    throw new UnsupportedOperationException("This backend has no engine");
  }

  /** Checks the staged result, and publishes it. */
  default void commitJob(Job job, Committer committer, Consumer<CommitResult> onVisible) {
    committer.commitJob(job.getPlan().baseVersion(), onVisible);
  }

  @Override
  void close();
}
