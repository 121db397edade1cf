package dev.stagewrite.planner.correction;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.StageRecord;
import dev.stagewrite.core.table.DeletionVector;
import dev.stagewrite.exchange.ExchangeOutputs;
import dev.stagewrite.exchange.ExchangeSizes;
import dev.stagewrite.input.InputDelete;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.JobStages;
import dev.stagewrite.plan.PlanDefects;
import dev.stagewrite.plan.PositionSink;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.RemovalSink;
import dev.stagewrite.plan.SizingSettings;
import dev.stagewrite.plan.StageDecision;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.planner.correction.SearchRecord.Step;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * Decides the batches of the stages that a {@link RowChangePlanner} added to one job, except those
 * that only divide an exchange. It needs no engine. Thread-safe.
 */
public final class CorrectionResolver {
  /** An estimate of the memory that one key column of one row takes in a hash table. */
  private static final long KEY_BYTES = 32;

  /** One batch decodes this many bytes of changed rows faster than another stage starts. */
  private static final long SINGLE_BATCH_CHANGE_BYTES = 64_000_000;

  /** The keys of one exchange partition fit the hash table of a slot. */
  private static final long PARTITION_ROW_COUNT = 8_000_000;

  private final JobStages stages;
  private final ExchangeOutputs outputs;
  private final SizingSettings sizing;
  private final FileDivider divider;
  private @Nullable SearchRecord record;
  private @Nullable SearchInput searchInput;

  /** Creates the resolver of a job, whose exchanges {@code outputs} measures. */
  public CorrectionResolver(JobStages stages, ExchangeOutputs outputs) {
    this.stages = stages;
    this.outputs = outputs;
    this.sizing = stages.getPlan().sizing();
    this.divider = new FileDivider(sizing);
  }

  /** Returns the record of a stage, or empty if the stage is decided as that of any query. */
  public synchronized Optional<StageRecord> decideStage(int stageIndex) {
    List<StagePlan> plans = stages.getPlan().stages();
    if (plans.stream().noneMatch(stage -> stage.sink() instanceof PositionSink)) {
      return Optional.empty();
    }
    if (record == null) {
      record = SearchRecord.read(stages.getJob());
    }
    SearchRecord search = record;
    if (stageIndex < search.firstStage()) {
      return Optional.empty();
    }
    StagePlan plan = plans.get(stageIndex);
    Step step = search.steps().get(stageIndex - search.firstStage());
    if (plan.sink() instanceof RemovalSink sink) {
      return createRecord(stageIndex, plan, divideRemovals(search, sink.writesVectors()));
    }
    if (step == Step.REWRITE_FILES) {
      return createRecord(stageIndex, plan, divideRewrite(search));
    }
    SearchInput input = getSearchInput(search);
    if (input.isBroadcast()) {
      StagePlan broadcast = search.broadcastPlans().get(step);
      return broadcast == null
          ? createRecord(stageIndex, plan, List.of())
          : createRecord(
              stageIndex,
              input.addResultFiles(broadcast),
              broadcast.sources().get(0).mode() == ReadMode.SPLIT
                  ? divider.divideSearch(input.candidates())
                  : List.of(BatchDescription.EMPTY));
    }
    if (plan.listScans().isEmpty()) {
      return Optional.empty();
    }
    List<BatchDescription> batches =
        step == Step.HASH_KEYS
            ? divider.divideResult(plan.sources().get(0).viewName(), input.resultFiles())
            : divider.divideSearch(input.candidates());
    return createRecord(
        stageIndex,
        plan.withSink(((ExchangeSink) plan.sink()).withPartitionCount(countPartitions(input))),
        batches.isEmpty() ? List.of(BatchDescription.EMPTY) : batches);
  }

  private static Optional<StageRecord> createRecord(
      int stageIndex, StagePlan plan, List<BatchDescription> batches) {
    return Optional.of(
        new StageRecord(
            batches.size(),
            Json.MAPPER.valueToTree(StageDecision.of(plan, stageIndex, batches, null))));
  }

  private SearchInput getSearchInput(SearchRecord search) {
    if (searchInput == null) {
      searchInput = measureInput(search);
    }
    return searchInput;
  }

  private SearchInput measureInput(SearchRecord search) {
    LongPredicate fitsBroadcast =
        rowCount -> rowCount * KEY_BYTES * search.keyCount() <= sizing.broadcastLimitBytes();
    Integer sourceStage = search.sourceStage();
    if (sourceStage != null) {
      ExchangeSizes sizes = outputs.resolveOutput(sourceStage).measureRows();
      return new SearchInput(
          search.keyCount() > 0
              ? fitsBroadcast.test(sizes.rowCount())
              : sizes.decodedBytes()
                  <= Math.min(SINGLE_BATCH_CHANGE_BYTES, sizing.broadcastLimitBytes()),
          sizes.rowCount(),
          List.of(),
          sizes.rowCount() == 0 ? List.of() : search.files());
    }
    if (search.keyCount() == 0) {
      return new SearchInput(true, 0, List.of(), search.files());
    }
    Job job = stages.getJob();
    List<Types.NestedField> keys =
        search.resultKeyIds().stream().map(job.getSpec().schema()::findField).toList();
    return SearchInput.ofResult(
        IntStream.range(0, search.firstStage())
            .filter(stageIndex -> job.getPlan().stages().get(stageIndex).isPublished())
            .mapToObj(
                stageIndex ->
                    readFragments(
                        stageIndex,
                        fragment ->
                            fragment.files().stream()
                                .map(file -> SearchInput.ResultFile.of(file, keys))
                                .toList()))
            .flatMap(List::stream)
            .toList(),
        keys,
        search.files(),
        fitsBroadcast);
  }

  /** Returns the slot count times a power of two, as for any exchange. */
  private int countPartitions(SearchInput input) {
    long rowCount =
        input.rowCount() + input.candidates().stream().mapToLong(BaseFile::rowCount).sum();
    int count = sizing.slotCount();
    while (count < rowCount / PARTITION_ROW_COUNT) {
      count *= 2;
    }
    return Math.min(FileDivider.MAXIMUM_PARTITION_COUNT, count);
  }

  /** Equality deletes stay separate from a vector, and a removed file needs only its row count. */
  private List<BatchDescription> divideRemovals(SearchRecord search, boolean writesVectors) {
    return FileDivider.divideRemovals(
        listMatchedFiles(search, delete -> writesVectors && delete.equality() == null).stream()
            .map(
                file ->
                    new InputFile(file.location(), 0, null)
                        .withDeletes(file.deletes())
                        .withRowCount(file.rowCount()))
            .toList(),
        writesVectors);
  }

  /** Omits the files whose vectors, which are disjoint, show that no row remains. */
  private List<BatchDescription> divideRewrite(SearchRecord search) {
    return divider.divideRewrite(
        listMatchedFiles(search, delete -> true).stream()
            .filter(
                file ->
                    file.listDeletes().stream()
                            .filter(delete -> delete.vectorRange() != null)
                            .mapToLong(InputDelete::rowCount)
                            .sum()
                        != requireNonNull(file.rowCount()))
            .toList());
  }

  /**
   * Returns the files that have a matching row. Their deletes are the earlier ones that {@code
   * isKept} accepts, and then the vector of those rows.
   */
  private List<InputFile> listMatchedFiles(SearchRecord search, Predicate<InputDelete> isKept) {
    // The collector refuses a file that two batches have named.
    Map<String, DeletionVector> vectors =
        readFragments(
                search.getStageIndex(Step.FIND_ROWS),
                fragment ->
                    Json.decodeTree(
                            requireNonNull(fragment.producer()),
                            PositionSink.Positions.class,
                            "of batch " + fragment.batchIndex())
                        .vectorsByFileId()
                        .entrySet())
            .stream()
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    List<InputFile> files =
        search.files().stream()
            .filter(base -> vectors.containsKey(base.getId()))
            .map(base -> base.addVector(isKept, requireNonNull(vectors.get(base.getId()))))
            .toList();
    PlanDefects.requireValid(
        files.size() == vectors.size(), "coverage", "positions name a file that the plan lacks");
    return files;
  }

  /** Reads every record of a stage by key, and keeps only what {@code extractValues} returns. */
  private <T> List<T> readFragments(
      int stageIndex, Function<Fragment, Collection<T>> extractValues) {
    Job job = stages.getJob();
    int firstIndex = job.getPlan().stages().get(stageIndex).firstBatchIndex();
    return job
        .getTable()
        .getEnvironment()
        .parallelism()
        .map(
            IntStream.range(firstIndex, firstIndex + stages.readBatchCount(stageIndex))
                .boxed()
                .toList(),
            batchIndex ->
                extractValues.apply(
                    job.findFragment(batchIndex, null)
                        .orElseThrow(
                            () ->
                                StagewriteException.of(
                                    ErrorCode.FRAGMENTS_MISSING,
                                    "Batch %d of job '%s' is not staged",
                                    batchIndex,
                                    job.getId()))))
        .stream()
        .flatMap(Collection::stream)
        .toList();
  }
}
