package dev.stagewrite.query.plan;

import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.query.QueryRequest;
import dev.stagewrite.query.analysis.QueryAnalyzer;
import dev.stagewrite.query.analysis.QueryClass;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.input.InputFile;
import dev.stagewrite.query.input.InputResolver;
import dev.stagewrite.query.input.PinnedInput;
import dev.stagewrite.query.output.OutputTypes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Pins a query's inputs, classifies it and splits it into batches. */
public final class QueryPlanner {
  private static final long GLOBAL_INPUT_LIMIT_BYTES = 8_000_000_000L;
  private final Environment environment;

  private final int slotCount;

  /** Plans for as many slots as this machine has processors. */
  public QueryPlanner(Environment environment) {
    this(environment, Runtime.getRuntime().availableProcessors());
  }

  /** Plans for {@code slotCount} slots, which only affects the automatic batch size. */
  public QueryPlanner(Environment environment, int slotCount) {
    this.environment = environment;
    this.slotCount = Math.max(1, slotCount);
  }

  /** Plans a request and describes the plan. Writes nothing. */
  public QueryExplanation explainQuery(QueryRequest request) {
    return QueryExplanation.of(
        defineJob(request, Table.at(environment, request.table()).findHead()));
  }

  /** Opens the request's job, or resumes it. */
  public JobOpener.OpenedJob openJob(QueryRequest request) {
    return new JobOpener(Table.at(environment, request.table()))
        .openJob(request.jobId(), request.toOptions(), head -> defineJob(request, head));
  }

  /** Plans a request without writing anything. */
  public JobDefinition defineJob(QueryRequest request, Optional<TableHead> head) {
    try (Engine engine = new Engine(Engine.getDefaultScratchRoot(), 1)) {
      InputResolver resolver = new InputResolver(environment, engine);
      List<PinnedInput> inputs =
          request.inputs().entrySet().stream()
              .map(entry -> resolver.pinInput(entry.getKey(), entry.getValue()))
              .toList();
      PinnedInput splitInput =
          inputs.stream()
              .max(Comparator.comparingLong(PinnedInput::sumSizeBytes))
              .orElseThrow(
                  () -> StagewriteException.ofInvalidInput("A query needs at least one input"));
      String sql = request.sql().strip().replaceFirst(";$", "") + "\n";
      QueryAnalyzer.Analysis analysis =
          QueryAnalyzer.analyzeQuery(engine, sql, inputs, splitInput.name());
      boolean isGlobal = analysis.globalOperator() != null;
      if (isGlobal && splitInput.sumSizeBytes() > GLOBAL_INPUT_LIMIT_BYTES) {
        throw StagewriteException.ofInvalidInput(
            "The query cannot be split because of %s, and input '%s' exceeds %d bytes",
            analysis.globalOperator(), splitInput.name(), GLOBAL_INPUT_LIMIT_BYTES);
      }
      QueryPlan plan =
          new QueryPlan(
              sql,
              new Session(request.timeZone(), environment.clock().millis()),
              isGlobal ? QueryClass.GLOBAL : QueryClass.ROW_LOCAL,
              String.valueOf(analysis.globalOperator()),
              null,
              splitInput.withFiles(List.of()),
              inputs.stream().filter(input -> !input.name().equals(splitInput.name())).toList(),
              analysis.columnsRead(),
              request.targetFileSizeBytes(),
              request.checks());
      boolean readsTable =
          request.inputs().values().stream()
              .anyMatch(locations -> locations.contains(request.table()));
      return new JobDefinition(
          request.mode(),
          SchemaAssigner.assignDefinition(
              OutputTypes.toSchema(engine, sql), request.partitionBy(), request.mode(), head),
          readsTable,
          true,
          0,
          Json.MAPPER.valueToTree(plan),
          groupFiles(
              splitInput.files(),
              isGlobal
                  ? Long.MAX_VALUE
                  : Objects.requireNonNullElse(
                      request.batchSizeBytes(),
                      Math.min(160_000_000, splitInput.sumSizeBytes() / slotCount))),
          Map.of());
    }
  }

  private static List<BatchInput> groupFiles(List<InputFile> files, long batchSizeBytes) {
    List<BatchInput> batches = new ArrayList<>();
    for (int start = 0; start < files.size(); ) {
      long sizeBytes = files.get(start).sizeBytes();
      int end = start + 1;
      while (end < files.size() && sizeBytes + files.get(end).sizeBytes() <= batchSizeBytes) {
        sizeBytes += files.get(end++).sizeBytes();
      }
      batches.add(new BatchInput(files.subList(start, end)));
      start = end;
    }
    return batches;
  }
}
