package dev.stagewrite.plan;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a stored plan that all batches of a query share: a graph of query stages.
 *
 * @param sql the user's SELECT without a terminator, which can be put in parentheses
 * @param engineVersion the DuckDB version that hashes and exchanges the rows; null if any will do
 * @param inputs the schemas of the inputs; their files and filters are in the {@link ScanSource}s
 * @param stages in topological order, with the indexes of the job's stages
 */
public record QueryPlan(
    String sql,
    Session session,
    @Nullable String engineVersion,
    List<PinnedInput> inputs,
    List<StagePlan> stages,
    long targetFileSizeBytes,
    List<String> checks,
    SizingSettings sizing,
    InputReport report) {

  /** Returns the query plan of a job. A plan of format version 1 is converted. */
  public static QueryPlan of(Job job) {
    if (!hasQuery(job)) {
      throw StagewriteException.ofInvalidInput(
          "Job '%s' has no query; its files come from another producer", job.getId());
    }
    return parsePlan(job.getPlan().producer());
  }

  static boolean hasQuery(Job job) {
    return job.getPlan().producer().has("sql");
  }

  /** Parses the {@code producer} of a job's plan. */
  public static QueryPlan parsePlan(JsonNode producer) {
    return isVersion1(producer)
        ? Json.decodeTree(producer, QueryPlanV1.class, "of the query plan").convertPlan()
        : Json.decodeTree(producer, QueryPlan.class, "of the query plan");
  }

  static boolean isVersion1(JsonNode producer) {
    return !producer.has("stages");
  }

  /** Returns the same plan with other stages. */
  public QueryPlan withStages(List<StagePlan> otherStages) {
    return new QueryPlan(
        sql,
        session,
        engineVersion,
        inputs,
        otherStages,
        targetFileSizeBytes,
        checks,
        sizing,
        report);
  }

  /** Returns whether the stage after {@code stageIndex} may merge its exchange. */
  public boolean hasMergeStage(int stageIndex) {
    return stageIndex + 1 < stages.size() && stages.get(stageIndex + 1).kind() == StageKind.MERGE;
  }

  /**
   * Returns the stages that have {@code stageIndex} as a source, except for its merge stage and
   * those that read only its hot parts.
   */
  public List<Integer> listConsumers(int stageIndex) {
    return IntStream.range(stageIndex + (hasMergeStage(stageIndex) ? 2 : 1), stages.size())
        .filter(
            index ->
                stages.get(index).listExchanges().stream()
                    .anyMatch(source -> source.producerStage() == stageIndex))
        .filter(
            index -> !stages.get(index).servesHotKeys() || stages.get(stageIndex).servesHotKeys())
        .boxed()
        .toList();
  }

  /** Returns the same plan with other inputs, and their report. */
  public QueryPlan withInputs(List<PinnedInput> otherInputs, InputReport otherReport) {
    return new QueryPlan(
        sql,
        session,
        engineVersion,
        otherInputs,
        stages,
        targetFileSizeBytes,
        checks,
        sizing,
        otherReport);
  }

  /** Returns the schema of the input {@code name}. */
  public PinnedInput getInput(String name) {
    return inputs.stream()
        .filter(input -> input.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("The plan has no input '" + name + "'"));
  }

  /** Returns all inputs, each with every file that a batch reads, whole and unfiltered. */
  public List<PinnedInput> readInputs(Job job) {
    JobStages jobStages = new JobStages(job);
    Map<String, Set<InputFile>> filesByInput = new HashMap<>();
    for (int stageIndex = 0; stageIndex < stages.size(); stageIndex++) {
      for (ScanSource scan : stages.get(stageIndex).listScans()) {
        Stream<InputFile> files =
            scan.mode() == ReadMode.WHOLE
                ? scan.files().stream()
                : jobStages
                    .streamPlannedBatches(stageIndex)
                    .flatMap(batch -> Stream.ofNullable(batch.splits().get(scan.viewName())))
                    .flatMap(split -> split.files().stream());
        files
            .map(QueryPlan::toWholeFile)
            .forEach(
                filesByInput.computeIfAbsent(scan.inputName(), name -> new LinkedHashSet<>())::add);
      }
    }
    return inputs.stream()
        .map(
            input ->
                input.withFiles(List.copyOf(filesByInput.getOrDefault(input.name(), Set.of()))))
        .toList();
  }

  private static InputFile toWholeFile(InputFile part) {
    return new InputFile(
        part.location(),
        part.sizeBytes(),
        part.etag(),
        part.partitionValues(),
        null,
        null,
        List.of(),
        part.attachmentName());
  }

  /** Returns the columns of {@code input} that any stage reads. */
  public Set<String> getColumnsRead(PinnedInput input) {
    return stages.stream()
        .flatMap(stage -> stage.listScans().stream())
        .filter(scan -> scan.inputName().equals(input.name()))
        .flatMap(scan -> scan.columns().stream())
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
