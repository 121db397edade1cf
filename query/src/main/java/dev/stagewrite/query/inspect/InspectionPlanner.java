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
import dev.stagewrite.engine.type.SqlType;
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
import java.util.stream.IntStream;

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
              "SELECT %s FROM (FROM (%s)%s)"
                  .formatted(
                      formatItems(columns, query.getRowLimit()),
                      sql,
                      formatLimit(engine, sql, query.getRowLimit())),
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

  /**
   * A streamed result is parsed from the job's text, which would remove the quotes of a JSON string
   * inside a list, a struct or a map. So it is staged as the string that the client gets.
   */
  private static String formatItems(List<Column> columns, int rowLimit) {
    if (rowLimit != Inspection.NO_ROW_LIMIT
        || columns.stream().allMatch(column -> replaceJson(column.type()).equals(column.type()))) {
      return "CAST(COLUMNS(*) AS VARCHAR)";
    }
    return IntStream.range(0, columns.size())
        .mapToObj(
            index -> {
              SqlType type = columns.get(index).type();
              String value =
                  replaceJson(type).equals(type)
                      ? "#" + (index + 1)
                      : "CAST(#%d AS %s)".formatted(index + 1, replaceJson(type));
              return "CAST(%s AS VARCHAR) AS c%d".formatted(value, index);
            })
        .collect(Collectors.joining(", "));
  }

  private static SqlType replaceJson(SqlType type) {
    return type.getKind() == SqlType.Kind.JSON
        ? SqlType.VARCHAR
        : type.mapChildren(InspectionPlanner::replaceJson);
  }
}
