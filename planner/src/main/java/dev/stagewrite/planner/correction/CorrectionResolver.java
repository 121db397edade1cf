package dev.stagewrite.planner.correction;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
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

  /** An estimate of the stored size of one key column or position in an exchange. */
  private static final long EXCHANGED_VALUE_BYTES = 6;

  /**
   * The batches of a stage, which name whole files.
   *
   * @param outputBytes the estimated size of the stage's exchange, if it has one
   */
  public record FileBatches(StagePlan plan, List<BatchDescription> batches, long outputBytes) {}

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

  /** Returns the batches of a stage, or empty if the stage is decided as that of any query. */
  public synchronized Optional<FileBatches> decideStage(int stageIndex) {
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
      return createBatches(plan, divideRemovals(search, sink.writesVectors()));
    }
    if (step == Step.REWRITE_FILES) {
      return createBatches(plan, divideRewrite(search));
    }
    SearchInput input = getSearchInput(search);
    if (input.isBroadcast()) {
      StagePlan broadcast = search.broadcastPlans().get(step);
      return broadcast == null
          ? createBatches(plan, List.of())
          : createBatches(
              input.addResultFiles(broadcast),
              broadcast.sources().get(0).mode() == ReadMode.SPLIT
                  ? divider.divideSearch(input.candidates())
                  : List.of(BatchDescription.EMPTY));
    }
    if (plan.listScans().isEmpty()) {
      return Optional.empty();
    }
    boolean readsResult = step == Step.HASH_KEYS;
    List<BatchDescription> batches =
        readsResult
            ? divider.divideResult(plan.sources().get(0).viewName(), input.resultFiles())
            : divider.divideSearch(input.candidates());
    long rowCount =
        readsResult
            ? input.rowCount()
            : input.candidates().stream().mapToLong(BaseFile::rowCount).sum();
    return Optional.of(
        new FileBatches(
            plan,
            batches.isEmpty() ? List.of(BatchDescription.EMPTY) : batches,
            rowCount * EXCHANGED_VALUE_BYTES * ((ExchangeSink) plan.sink()).columns().size()));
  }

  private static Optional<FileBatches> createBatches(
      StagePlan plan, List<BatchDescription> batches) {
    return Optional.of(new FileBatches(plan, batches, 0));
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
