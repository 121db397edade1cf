package dev.stagewrite.plan;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.engine.Column;
import dev.stagewrite.input.PinnedInput;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A query plan of format version 1, which is never run. It is read for the SQL, the inputs and the
 * stage count of a committed version.
 *
 * @param sql one SELECT without a terminator, which can be put in parentheses
 * @param reason why the query has its class
 * @param method how the rows of the split input reach their batches, in words for the user
 * @param keyColumns the columns of the split input that a key-local query is divided by
 * @param splitInput the input that is divided into batches, without its files; null if the query
 *     reads no input that can be divided
 * @param smallInputs the inputs that every batch reads whole
 * @param columnsRead the columns that the query needs, by input name
 * @param firstRankWindow a hint that is ignored
 * @param enumCandidates the text columns that a batch may read as one ENUM type, by input name; the
 *     result is the same without them
 */
record QueryPlanV1(
    String sql,
    Session session,
    String queryClass,
    String reason,
    String method,
    List<String> keyColumns,
    @Nullable PinnedInput splitInput,
    List<PinnedInput> smallInputs,
    Map<String, Set<String>> columnsRead,
    @Nullable Exchange exchange,
    @Nullable JsonNode firstRankWindow,
    @Nullable Map<String, Set<String>> enumCandidates,
    long targetFileSizeBytes,
    List<String> checks) {
  /**
   * The job's only exchange. Map batches have the lowest indexes, and the reducer of bucket b has
   * the index mapCount + b.
   *
   * @param keyColumns the columns whose hash chooses a row's bucket
   * @param columns the columns that are carried, key columns included
   * @param engineVersion the DuckDB version that every map batch must use, because another may hash
   *     differently
   */
  record Exchange(
      List<String> keyColumns, List<Column> columns, int bucketCount, String engineVersion) {}

  /** Returns the columns of {@code input} that the query needs. */
  private Set<String> getColumnsRead(PinnedInput input) {
    return requireNonNull(columnsRead.get(input.name()));
  }

  /** Returns the columns of {@code input} that a batch may read as an ENUM. */
  private Set<String> getEnumCandidates(PinnedInput input) {
    return enumCandidates == null ? Set.of() : enumCandidates.getOrDefault(input.name(), Set.of());
  }

  /** Returns a plan with the same scans, in one or two stages. */
  QueryPlan convertPlan() {
    List<StagePlan> stages = new ArrayList<>();
    List<StageSource> sources = new ArrayList<>();
    if (splitInput != null && exchange != null) {
      stages.add(
          createStage(
              "scan " + splitInput.name(),
              List.of(convertScan(splitInput, ReadMode.SPLIT)),
              new ExchangeSink(List.of(), exchange.keyColumns())));
    } else if (splitInput != null) {
      sources.add(convertScan(splitInput, ReadMode.SPLIT));
    }
    smallInputs.forEach(input -> sources.add(convertScan(input, ReadMode.WHOLE)));
    stages.add(createStage(method, sources, new TableSink()));
    return new QueryPlan(
        sql,
        session,
        exchange == null ? null : exchange.engineVersion(),
        Stream.concat(Stream.ofNullable(splitInput), smallInputs.stream())
            .map(input -> input.withFiles(List.of()).withFilters(List.of()))
            .toList(),
        stages,
        targetFileSizeBytes,
        checks,
        new SizingSettings(exchange == null ? 1 : exchange.bucketCount(), null, 0),
        InputReport.EMPTY);
  }

  /** Returns the files that a batch of a converted plan reads. */
  static BatchDescription convertBatch(
      QueryPlan plan, int mapCount, int stageIndex, int offset, BatchInput input) {
    return plan.stages().get(stageIndex).listScans().stream()
        .filter(scan -> scan.mode() == ReadMode.SPLIT)
        .findFirst()
        .map(scan -> BatchDescription.of(scan.viewName(), input))
        .orElse(BatchDescription.EMPTY);
  }

  private ScanSource convertScan(PinnedInput input, ReadMode mode) {
    return new ScanSource(
        input.name(),
        input.name(),
        mode,
        getColumnsRead(input),
        input.filters(),
        input.files(),
        getEnumCandidates(input));
  }

  private StagePlan createStage(String description, List<StageSource> sources, StageSink sink) {
    return new StagePlan(
        sql, description, sources, sink, 0, 0, Reproducibility.NONE, true, StageHints.NONE);
  }
}
