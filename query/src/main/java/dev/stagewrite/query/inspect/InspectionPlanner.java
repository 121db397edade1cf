package dev.stagewrite.query.inspect;

import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.TableLayout;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.planner.QueryPlanner;
import dev.stagewrite.planner.request.Inspection;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.planner.source.InputSource;
import dev.stagewrite.sql.analysis.SelectStatement;
import dev.stagewrite.sql.guard.SummarizeExpander;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.SqlParser;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Defines the job of an {@link Inspection}. */
public final class InspectionPlanner {
  /** The columns of the query. The job itself writes their text, which every type has. */
  static final String COLUMNS_ATTACHMENT = "columns";

  private static final long UNREACHABLE_ROW_COUNT = 1L << 50;

  private InspectionPlanner() {}

  /** A LIMIT also makes one batch write the rows in their order, which a sorted result needs. */
  private static String formatLimit(Engine engine, String sql, int rowLimit) {
    if (rowLimit != Inspection.NO_ROW_LIMIT) {
      return " LIMIT " + (rowLimit + 1L);
    }
    return SqlParser.parseQuery(engine, sql).findNodes(Query.class).stream()
            .allMatch(node -> node.listSortKeys().isEmpty())
        ? ""
        : " LIMIT " + UNREACHABLE_ROW_COUNT;
  }

  /** Defines the job of a request that has an inspection. */
  public static JobDefinition defineJob(
      Environment environment, QueryRequest request, int slotCount) {
    if (!TableLayout.isInspection(request.jobId())) {
      throw StagewriteException.ofInvalidInput(
          "The id of an inspection must start with '%s'", TableLayout.INSPECTION_JOB_PREFIX);
    }
    if (request.sql().isEmpty()) {
      return VerificationBatch.defineJob(
          InspectedVersion.of(environment, request),
          Objects.requireNonNull(request.inspection()),
          slotCount);
    }
    InspectedQuery query = new InspectedQuery(environment, request);
    try (Engine engine = query.getSession().openEngine(ScratchDirectory.chooseDefaultRoot(), 1)) {
      String expandedSql =
          SummarizeExpander.rewriteSql(
              engine,
              request.sql(),
              () ->
                  query.openSources(engine, request.sql()).entrySet().stream()
                      .collect(
                          Collectors.toMap(
                              Map.Entry::getKey, source -> source.getValue().getColumns())));
      String sql = SelectStatement.parse(engine, expandedSql).sql();
      Map<String, InputSource> sources = query.openSources(engine, sql);
      List<Column> columns =
          new LocalQuery(environment, engine, sql, sources, null).describeColumns();
      JobDefinition job =
          query.defineJob(
              new QueryPlanner(environment, slotCount),
              "SELECT CAST(COLUMNS(*) AS VARCHAR) FROM (FROM (%s)%s)"
                  .formatted(sql, formatLimit(engine, sql, query.getRowLimit())),
              sources);
      return new JobDefinition(
          job.mode(),
          job.definition(),
          true,
          true,
          job.stages(),
          job.producer(),
          Map.of(COLUMNS_ATTACHMENT, Payload.of(Json.encodeValue(columns))),
          Map.of());
    }
  }
}
