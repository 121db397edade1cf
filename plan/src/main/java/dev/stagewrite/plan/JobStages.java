package dev.stagewrite.plan;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.StageRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stages and batches of a job's query, as its plan and stage records define them. Thread-safe.
 */
public final class JobStages {
  private final Job job;
  private final QueryPlan plan;
  private final Map<Integer, StageDecision> decisions = new ConcurrentHashMap<>();

  /** Parses the query plan of {@code job}. */
  public JobStages(Job job) {
    this.job = job;
    this.plan = QueryPlan.of(job);
  }

  public Job getJob() {
    return job;
  }

  public QueryPlan getPlan() {
    return plan;
  }

  /** Returns how a stage runs, or throws FRAGMENTS_MISSING while it has no record. */
  public StageDecision readDecision(int stageIndex) {
    if (job.getPlan().stages().get(stageIndex).batchCount() != null) {
      return StageDecision.of(plan.stages().get(stageIndex), stageIndex, List.of(), null);
    }
    StageRecord record =
        job.findStageRecord(stageIndex).orElseThrow(() -> createUndecidedException(stageIndex));
    return decisions.computeIfAbsent(
        stageIndex,
        index -> {
          StageDecision decision =
              Json.decodeTree(
                  record.producer(),
                  StageDecision.class,
                  job.getStageLayout(index).getStageRecord());
          List<BatchDescription> batches = List.copyOf(decision.listExchangeBatches());
          StageChecker.checkStage(index, decision.plan(), plan.stages()::get, batches);
          // In a plan of format version 2, the batches of a rewrite may share partitions.
          if (batches.stream().allMatch(batch -> batch.splits().isEmpty())) {
            BatchTiling.checkStoredExchanges(decision.plan(), batches);
          }
          return decision;
        });
  }

  /**
   * Refuses a stored plan whose batches do not cover their input once. It reads the whole plan, and
   * accepts a job without a query.
   */
  public static void checkTiling(Job job) {
    if (!QueryPlan.hasQuery(job)) {
      return;
    }
    JobStages stages = new JobStages(job);
    for (int index = 0; index < stages.plan.stages().size(); index++) {
      StagePlan stage = stages.plan.stages().get(index);
      List<BatchDescription> exchangeBatches = new ArrayList<>();
      BatchTiling.checkScans(
          stage,
          stages
              .streamPlannedBatches(index)
              .peek(
                  batch -> {
                    if (!batch.ranges().isEmpty()) {
                      exchangeBatches.add(batch);
                    }
                  }));
      BatchTiling.checkStoredExchanges(stage, exchangeBatches);
      StageChecker.checkStage(index, stage, stages.plan.stages()::get, exchangeBatches);
    }
  }

  /** Returns a stage's batch count, or throws FRAGMENTS_MISSING while it has no record. */
  public int readBatchCount(int stageIndex) {
    return job.findBatchCount(stageIndex).orElseThrow(() -> createUndecidedException(stageIndex));
  }

  /**
   * Returns the stage whose objects the consumers of {@code producerStage} read: its merge stage,
   * if that has batches (rule 30). Throws FRAGMENTS_MISSING while that stage has no record.
   */
  public int resolveProducer(int producerStage) {
    return plan.hasMergeStage(producerStage) && readBatchCount(producerStage + 1) > 0
        ? producerStage + 1
        : producerStage;
  }

  /** Returns whether a stage divides an exchange that is neither merged nor always replicated. */
  public boolean readsSingleCopies(int stageIndex) {
    return readDecision(stageIndex).plan().listExchanges().stream()
        .filter(source -> source.mode() != ReadMode.WHOLE)
        .map(source -> plan.stages().get(resolveProducer(source.producerStage())))
        .anyMatch(producer -> producer.reproducibility() != Reproducibility.NONE);
  }

  /**
   * Returns what a batch reads.
   *
   * @param storedInput the batch's description in the plan, if the caller has it
   */
  public BatchDescription readBatch(int batchIndex, @Nullable JsonNode storedInput) {
    int stageIndex = job.getPlan().getStageIndex(batchIndex);
    int offset = batchIndex - job.getPlan().stages().get(stageIndex).firstBatchIndex();
    StageDecision decision = readDecision(stageIndex);
    int describedCount = job.getPlan().stages().get(decision.scanStage()).inputCount();
    if (offset >= describedCount) {
      return decision.listExchangeBatches().get(offset - describedCount);
    }
    return parseBatch(
        stageIndex,
        offset,
        storedInput != null && decision.scanStage() == stageIndex
            ? storedInput
            : job.readBatchInput(decision.scanStage(), offset, JsonNode.class));
  }

  /** Returns the descriptions that the plan has for a stage, whichever stage runs them. */
  Stream<BatchDescription> streamPlannedBatches(int stageIndex) {
    return IntStream.range(0, job.getPlan().stages().get(stageIndex).inputCount())
        .mapToObj(
            offset ->
                parseBatch(
                    stageIndex, offset, job.readBatchInput(stageIndex, offset, JsonNode.class)));
  }

  private BatchDescription parseBatch(int stageIndex, int offset, JsonNode stored) {
    if (!QueryPlan.isVersion1(job.getPlan().producer())) {
      return Json.decodeTree(stored, BatchDescription.class, job.getId());
    }
    BatchInput input = Json.decodeTree(stored, BatchInput.class, job.getId());
    return QueryPlanV1.convertBatch(
        plan, job.getPlan().stages().get(0).inputCount(), stageIndex, offset, input);
  }

  private StagewriteException createUndecidedException(int stageIndex) {
    return StagewriteException.of(
        ErrorCode.FRAGMENTS_MISSING,
        "The batches of stage %d of job '%s' are not decided yet",
        stageIndex,
        job.getId());
  }
}
