package dev.stagewrite.query.statement;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.engine.ClientQueries;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.DeepQueries;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.input.IcebergTypes;
import dev.stagewrite.plan.Session;
import dev.stagewrite.planner.PlanningEngineCache;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.planner.source.InputResolver;
import dev.stagewrite.planner.statement.StatementBinder;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.ResultColumns;
import dev.stagewrite.sql.analysis.SelectStatement;
import dev.stagewrite.sql.pipeline.RewritePipeline;
import dev.stagewrite.sql.statement.Placeholders;
import dev.stagewrite.sql.statement.RowChange;
import dev.stagewrite.sql.statement.Statement;
import dev.stagewrite.sql.statement.StatementParser;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.SqlParser;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Binds a prepared statement over empty tables. It reads no row and changes nothing. */
public record StatementDescriber(Environment environment, PlanningEngineCache engines) {
  /** A string literal passes the parser and the expansion of views and macros. */
  private static final String MARKER_PREFIX = "stagewrite_parameter_";

  /**
   * What a client needs to know before it runs a statement.
   *
   * @param columns empty for a statement that returns no rows
   */
  public record Description(List<Column> columns, List<SqlType> parameterTypes) {}

  /** Describes the one statement of {@code request}, which may have {@link Placeholders}. */
  public Description describeStatement(SqlRequest request) {
    Placeholders placeholders = new Placeholders(request.sql());
    List<SqlType> types =
        placeholders.countParameters() == 0
            ? List.of()
            : DeepQueries.runTask(request.sql(), () -> inferTypes(request, placeholders));
    if (StatementParser.isWrite(request.sql())) {
      return new Description(List.of(), types);
    }
    try {
      return describeQuery(request, placeholders, types);
    } catch (StagewriteException e) {
      if (e.getCode() != ErrorCode.INVALID_INPUT || !types.contains(SqlType.VARCHAR)) {
        throw e;
      }
      // A parameter without a type, such as an operand of arithmetic, need not be a string.
      return describeQuery(
          request,
          placeholders,
          types.stream().map(type -> type.equals(SqlType.VARCHAR) ? SqlType.NULL : type).toList());
    }
  }

  private Description describeQuery(
      SqlRequest request, Placeholders placeholders, List<SqlType> types) {
    StatementPlan plan =
        planText(
            request,
            placeholders.bindExpressions(
                index ->
                    types.get(index).equals(SqlType.NULL)
                        ? "NULL"
                        : "CAST(NULL AS " + types.get(index) + ")"));
    return new Description(
        plan instanceof StatementPlan.RunQuery query
            ? describeColumns(query.request())
            : plan instanceof StatementPlan.ReturnRows rows ? rows.result().columns() : List.of(),
        types);
  }

  private List<Column> describeColumns(QueryRequest query) {
    return DeepQueries.runTask(
        query.sql(),
        () ->
            engines.useEngine(
                createSession(query.timeZone()),
                List.of(),
                engine -> {
                  checkAccess(() -> SqlParser.parseQuery(engine, query.sql()));
                  return AnalysisContext.useEmptyTables(
                      engine,
                      query.sql(),
                      readInputColumns(engine, query),
                      context ->
                          ResultColumns.describeResult(
                              engine, RewritePipeline.rewriteQuery(context).getSql()));
                }));
  }

  private Session createSession(String timeZone) {
    return new Session(timeZone, environment.clock().millis());
  }

  private StatementPlan planText(SqlRequest request, String sql) {
    return StatementPlanner.planStatement(
        environment, engines, request.selectStatement(request.formatJobId(1), sql));
  }

  /** A parameter whose context gives it no type is text. */
  private List<SqlType> inferTypes(SqlRequest request, Placeholders placeholders) {
    StatementPlan plan =
        planText(request, placeholders.bindExpressions(StatementDescriber::formatMarker));
    List<SqlType> types =
        new ArrayList<>(Collections.nCopies(placeholders.countParameters(), SqlType.VARCHAR));
    try (Engine engine =
        createSession(request.timeZone()).openEngine(ScratchDirectory.chooseDefaultRoot(), 1)) {
      String sql;
      if (plan instanceof StatementPlan.RunQuery query) {
        sql = createInputs(engine, query.request());
        checkAccess(() -> SqlParser.parseQuery(engine, sql));
      } else if (plan instanceof StatementPlan.RunJob job) {
        sql = createTables(engine, job.request());
      } else {
        return types;
      }
      // A macro may drop an argument, so DuckDB's numbers can differ from the statement's.
      List<Integer> openIndexes =
          new ArrayList<>(
              IntStream.range(0, types.size())
                  .filter(index -> sql.contains(formatMarker(index)))
                  .boxed()
                  .toList());
      // An open type hides those of later parameters, so the first one stays a string in each
      // round.
      while (!openIndexes.isEmpty()) {
        List<Optional<SqlType>> inferred =
            ClientQueries.inferParameterTypes(engine, numberMarkers(sql, openIndexes));
        for (int position = 0; position < inferred.size(); position++) {
          types.set(openIndexes.get(position), inferred.get(position).orElse(SqlType.VARCHAR));
        }
        if (!inferred.contains(Optional.empty())) {
          break;
        }
        openIndexes.remove(inferred.indexOf(Optional.empty()));
      }
      return types;
    }
  }

  private static String formatMarker(int index) {
    return Sql.quoteLiteral(MARKER_PREFIX + index);
  }

  /** Replaces the markers of {@code indexes} by DuckDB's parameters, and all others by NULL. */
  private static String numberMarkers(String sql, List<Integer> indexes) {
    return Pattern.compile("'" + MARKER_PREFIX + "([0-9]{1,6})'")
        .matcher(sql)
        .replaceAll(
            marker -> {
              int position = indexes.indexOf(Integer.valueOf(marker.group(1)));
              return position < 0 ? "NULL" : "\\$" + (position + 1);
            });
  }

  /** Creates the target and the inputs of {@code job}, and returns its statement over them. */
  private String createTables(Engine engine, QueryRequest job) {
    Optional<TableHead> head = Table.at(environment, job.table()).findHead();
    head.ifPresent(
        found ->
            createTable(
                engine, RowChange.TARGET_NAME, IcebergTypes.toColumns(found.metadata().schema())));
    String sql =
        createInputs(engine, StatementBinder.bindRequest(environment, engine, job, head).request());
    Statement statement = StatementParser.parseStatement(engine, sql);
    if (statement instanceof Statement.Insert insert) {
      checkAccess(() -> SqlParser.parseQuery(engine, insert.query()));
      return insert.formatSql(RowChange.TARGET_NAME, insert.query());
    }
    checkAccess(
        () ->
            statement instanceof RowChange change
                ? change.collectNodes()
                : SqlParser.parseQuery(engine, sql));
    return sql;
  }

  /** DuckDB opens a file while it binds, and this process has the fetched inputs of other users. */
  private void checkAccess(Supplier<Query> tree) {
    if (environment.getRights() != null) {
      SelectStatement.checkSandbox(tree.get());
    }
  }

  private String createInputs(Engine engine, QueryRequest resolved) {
    readInputColumns(engine, resolved)
        .forEach((name, columns) -> createTable(engine, name, columns));
    return resolved.sql();
  }

  private Map<String, List<Column>> readInputColumns(Engine engine, QueryRequest resolved) {
    InputResolver inputs = new InputResolver(environment, engine);
    return resolved.inputs().entrySet().stream()
        .collect(
            Collectors.toMap(
                Map.Entry::getKey,
                input ->
                    inputs
                        .openInput(
                            input.getKey(),
                            input.getValue(),
                            resolved.inputVersions().get(input.getKey()))
                        .getColumns()));
  }

  private static void createTable(Engine engine, String name, List<Column> columns) {
    engine.execute(
        columns.stream()
            .map(column -> Sql.quoteIdentifier(column.name()) + " " + column.type())
            .collect(
                Collectors.joining(", ", "CREATE TABLE " + Sql.quoteIdentifier(name) + " (", ")")));
  }
}
