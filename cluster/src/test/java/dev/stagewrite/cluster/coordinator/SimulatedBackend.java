package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.JobComparison;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.messages.Assignment;
import dev.stagewrite.cluster.messages.WorkerMessage;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.job.Stage;
import dev.stagewrite.core.job.StageDefinition;
import dev.stagewrite.core.job.StageRecord;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.UserRights;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.testing.TestTable;
import dev.stagewrite.exchange.StageCopies;
import dev.stagewrite.plan.MergeRanges;
import dev.stagewrite.planner.QueryExplanation;
import dev.stagewrite.planner.QueryJobOpener;
import dev.stagewrite.planner.adaptive.StageGraph;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.InspectionCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Produces random graphs of stages. A batch's value is the sum of all values of its dependencies,
 * plus a random number in every third unpublished stage. So the rows of the last stage are equal
 * exactly if they come from one set of records.
 */
final class SimulatedBackend implements JobBackend {
  static final int RESULT_BATCH_COUNT = 5;

  /** A job whose stages each have one batch, and read the stage before. */
  static final String CHAIN_JOB_ID = "chain";

  private static final int CHAIN_STAGE_COUNT = 30;
  private static final int RESERVED_BATCH_COUNT = 10_000;

  private final Environment environment;

  private final SimulatedDisks disks;

  SimulatedBackend(Environment environment, SimulatedDisks disks) {
    this.disks = disks;
    this.environment = environment;
  }

  /** Runs a batch as a worker does. */
  static WorkerMessage.Report runBatch(Job job, Assignment assignment) {
    int batchIndex = assignment.batchIndex();
    int stageIndex = job.getPlan().getStageIndex(batchIndex);
    Stage stage = job.getPlan().stages().get(stageIndex);
    job.findBatchCount(stageIndex);
    ObjectStore store = job.getTable().getStore();
    boolean isRecovery = assignment.kind() == Assignment.Kind.RECOVERY;
    long value =
        stageIndex % 3 == 1 && !stage.isPublished()
            ? job.getTable().getEnvironment().random().nextLong()
            : 1;
    for (int dependency : stage.dependencies()) {
      int firstIndex = job.getPlan().stages().get(dependency).firstBatchIndex();
      for (int offset = 0; offset < job.findBatchCount(dependency).orElseThrow(); offset++) {
        if (findMergeBatch(job, firstIndex + offset)
            .filter(reader -> reader.first() != batchIndex)
            .isPresent()) {
          continue;
        }
        Fragment input = job.findFragment(firstIndex + offset, null).orElseThrow();
        if (store.headObject(input.files().get(0).location()).isEmpty()) {
          return job.findFragment(batchIndex, null)
              .filter(own -> !isRecovery)
              .map(own -> new WorkerMessage.Report(assignment.id(), own, null, true))
              .orElseGet(() -> reportLoss(assignment, input.batchIndex(), true));
        }
        value += input.producer().longValue();
      }
    }
    if (isRecovery) {
      Fragment own = job.findFragment(batchIndex, null).orElseThrow();
      if (own.producer().longValue() != value) {
        return reportLoss(assignment, batchIndex, false);
      }
      store.putObject(own.files().get(0).location(), Payload.of(new byte[1]), WriteCondition.NONE);
      return new WorkerMessage.Report(assignment.id(), own, null, false);
    }
    Attempt attempt = job.startAttempt(batchIndex);
    TestTable.writeRow(
        attempt, job.getId() + " " + (batchIndex - stage.firstBatchIndex()) + " " + value);
    return new WorkerMessage.Report(
        assignment.id(),
        attempt.stageFragment(Json.MAPPER.valueToTree(value)).orElse(null),
        null,
        false);
  }

  /**
   * A replicated stage that alone reads the single copies of the stage before it is a merge stage.
   */
  private static Optional<MergeRanges.Readers> findMergeBatch(Job job, int batchIndex) {
    int stageIndex = job.getPlan().getStageIndex(batchIndex);
    if (SimulatedDisks.isReplicated(stageIndex)
        || !job.getPlan()
            .streamDependents(stageIndex)
            .boxed()
            .toList()
            .equals(List.of(stageIndex + 1))
        || job.getPlan().stages().get(stageIndex + 1).isPublished()
        || job.getKnownBatchCount(stageIndex + 1).orElse(0) == 0) {
      return Optional.empty();
    }
    int readerIndex =
        job.getPlan().stages().get(stageIndex + 1).firstBatchIndex()
            + batchIndex % job.getKnownBatchCount(stageIndex + 1).orElseThrow();
    return Optional.of(new MergeRanges.Readers(stageIndex + 1, readerIndex, readerIndex + 1));
  }

  private static WorkerMessage.Report reportLoss(
      Assignment assignment, int lostIndex, boolean isRecoverable) {
    return new WorkerMessage.Report(
        assignment.id(),
        null,
        new Failure(
            ErrorCode.FRAGMENTS_MISSING,
            "Exchange data is lost",
            new Failure.ExchangeLoss(List.of(lostIndex), isRecoverable)),
        false);
  }

  @Override
  public QueryJobOpener.Result openJob(
      JobSubmission submission,
      @Nullable String replacedPlanId,
      int slotCount,
      BooleanSupplier isCancelled) {

    JobOpener.Planner planner =
        head -> {
          return new JobDefinition(
              WriteMode.APPEND,
              SchemaAssigner.assignDefinition(TestTable.SCHEMA, List.of(), WriteMode.APPEND, head),
              false,
              true,
              submission.query().jobId().equals(CHAIN_JOB_ID) ? createChain() : drawStages(),
              Json.MAPPER.createObjectNode(),
              Map.of(),
              Map.of());
        };
    Table table = Table.at(environment, submission.query().table());
    String jobId = submission.query().jobId();

    JobOpener opener = new JobOpener(table, TestTable.RANGE_SIZE, Duration.ofDays(7));
    Map<String, String> options = submission.query().toOptions();
    JobOpener.OpenedJob opened =
        submission.shouldRestart()
            ? opener.restartJob(jobId, options, planner)
            : opener.openDerivedJob(jobId, options, planner);
    return new QueryJobOpener.Result(opened, opened.isNew(), List.of());
  }

  private static List<StageDefinition> createChain() {
    return IntStream.rangeClosed(0, CHAIN_STAGE_COUNT)
        .mapToObj(
            index ->
                StageDefinition.ofFixed(
                    Collections.nCopies(
                        index == CHAIN_STAGE_COUNT ? RESULT_BATCH_COUNT : 1, Map.of()),
                    index == 0 ? List.of() : List.of(index - 1),
                    index == CHAIN_STAGE_COUNT))
        .toList();
  }

  private List<StageDefinition> drawStages() {
    RandomGenerator random = environment.random();
    List<StageDefinition> stages = new ArrayList<>();
    Set<Integer> unreadStages = new TreeSet<>();
    for (int count = 1 + random.nextInt(5); stages.size() < count; ) {
      List<Integer> dependencies =
          IntStream.range(0, stages.size()).filter(index -> random.nextBoolean()).boxed().toList();
      dependencies.forEach(unreadStages::remove);
      unreadStages.add(stages.size());
      stages.add(
          random.nextBoolean()
              ? StageDefinition.ofAdaptive(List.of(), RESERVED_BATCH_COUNT, dependencies, false)
              : StageDefinition.ofFixed(
                  Collections.nCopies(1 + random.nextInt(6), Map.of()), dependencies, false));
    }
    stages.add(
        StageDefinition.ofFixed(
            Collections.nCopies(RESULT_BATCH_COUNT, Map.of()), List.copyOf(unreadStages), true));
    return stages;
  }

  @Override
  public StageGraph loadGraph(Job job, IntSupplier countSlots) {
    return new StageGraph() {
      @Override
      public void addFragment(Fragment fragment) {}

      @Override
      public void resolveStages(IntPredicate isStageComplete) {
        for (int index = 0; index < job.getPlan().stages().size(); index++) {
          if (job.getKnownBatchCount(index).isEmpty()
              && job.getPlan().stages().get(index).dependencies().stream()
                  .allMatch(isStageComplete::test)) {
            job.createStageRecord(
                index,
                new StageRecord(environment.random().nextInt(5), Json.MAPPER.createObjectNode()));
          }
        }
      }

      @Override
      public Optional<MergeRanges.Readers> findMergeBatches(int batchIndex) {
        return findMergeBatch(job, batchIndex);
      }

      @Override
      public String describeStage(int stageIndex) {
        return "sum";
      }

      @Override
      public String describeBatchInput(int batchIndex) {
        return "input " + batchIndex;
      }

      @Override
      public boolean isReplicated(int stageIndex) {
        return SimulatedDisks.isReplicated(stageIndex);
      }

      @Override
      public StageCopies readCopies(int stageIndex, BitSet missingOffsets) {
        Map<Integer, Location> locations = new TreeMap<>();
        int firstIndex = job.getPlan().stages().get(stageIndex).firstBatchIndex();
        for (int offset = 0; offset < job.findBatchCount(stageIndex).orElseThrow(); offset++) {
          if (!missingOffsets.get(offset)) {
            job.findFragment(firstIndex + offset, null)
                .ifPresent(
                    fragment ->
                        locations.put(
                            fragment.batchIndex(),
                            disks.getDiskLocation(fragment.files().get(0).location())));
          }
        }
        return new StageCopies(locations, List.of());
      }

      @Override
      public Optional<String> findEngineVersion() {
        return Optional.empty();
      }
    };
  }

  @Override
  public QueryExplanation explainQuery(
      QueryRequest request, int slotCount, @Nullable UserRights rights) {
    throw new UnsupportedOperationException();
  }

  @Override
  public JobComparison compareJob(QueryRequest request, @Nullable UserRights rights) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void enableChecks(
      Job job, Committer committer, InspectionCluster cluster, BooleanSupplier isCancelled) {}

  @Override
  public void close() {}
}
