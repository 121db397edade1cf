package dev.stagewrite.query.inspect;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.plan.Session;
import dev.stagewrite.planner.QueryPlanner;
import dev.stagewrite.planner.assignment.TextRetyper;
import dev.stagewrite.planner.request.Inspection;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.planner.source.InputLocator;
import dev.stagewrite.planner.source.InputResolver;
import dev.stagewrite.planner.source.InputSource;
import dev.stagewrite.planner.source.ReadOptions;
import dev.stagewrite.planner.source.TextSettings;
import dev.stagewrite.planner.source.TruncatedSource;
import dev.stagewrite.sql.analysis.SelectStatement;
import dev.stagewrite.sql.guard.TruncatingCasts;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody;
import dev.stagewrite.sql.syntax.SqlParser;
import dev.stagewrite.sql.syntax.SyntaxPrinter;
import dev.stagewrite.sql.syntax.TableSource;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the SQL of an inspection reads: a version of its table, and the inputs of its request. */
final class InspectedQuery {

  private final Environment environment;
  private final QueryRequest request;
  private final @Nullable InspectedVersion version;
  private final Session session;

  InspectedQuery(Environment environment, QueryRequest request) {
    this.environment = environment;
    this.request = request;
    version =
        Inspection.ofInputs(getRowLimit()).equals(request.inspection())
            ? null
            : InspectedVersion.of(environment, request);
    session =
        version == null
            ? new Session(request.timeZone(), environment.clock().millis())
            : version.getSession();
  }

  Session getSession() {
    return session;
  }

  int getRowLimit() {
    return requireNonNull(request.inspection()).rowLimit();
  }

  /** Plans {@code sql} over {@code sources} alone. */
  JobDefinition defineJob(QueryPlanner planner, String sql, Map<String, InputSource> sources) {
    return planner.defineQuery(request.withInputs(Map.of()).withSql(sql), session, sources);
  }

  /** Opens the tables that {@code sql} names, which is the request's possibly normalized SQL. */
  Map<String, InputSource> openSources(Engine engine, String sql) {
    if (environment.getRights() != null) {
      // A small query runs without the checks of a job, beside the queries of other users.
      SelectStatement.checkSandbox(SqlParser.parseQuery(engine, sql));
    }
    Map<String, InputSource> sources =
        new TreeMap<>(version == null ? Map.of() : version.openSources(engine, sql, request.sql()));
    if (!request.inputs().isEmpty()) {
      sources.putAll(openInputs(engine, sql, Map.copyOf(sources)));
      TruncatedSource.truncateColumns(
          sources, inputs -> TruncatingCasts.dropsAllNanoseconds(engine, sql, inputs));
    }
    TextRetyper.retypeForQuery(
        engine, sql, List.of(), sources, /* checksTextCasts= */ !request.inputs().isEmpty());
    return sources;
  }

  /** Only planning prunes the directories of files, and refuses their ambiguous columns. */
  private Map<String, InputSource> openInputs(
      Engine engine, String sql, Map<String, InputSource> otherSources) {
    Query query = SqlParser.parseQuery(engine, sql);
    String rowsSql =
        query.body() instanceof QueryBody.Select select
                && select.from().source() instanceof TableSource.Show show
                && show.query() != null
            ? SyntaxPrinter.formatQuery(engine, show.query())
            : SelectStatement.removeTerminator(engine, sql);
    return new InputResolver(
            environment,
            new InputLocator(environment),
            engine,
            new TextSettings(request.csvOptions(), request.jsonOptions(), request.timeZone()),
            new ReadOptions(/* keepsNanoseconds= */ true, column -> false))
        .openInputs(
            request.inputs(),
            request.inputVersions(),
            rowsSql,
            inputs -> {
              inputs.putAll(otherSources);
              return defineJob(
                  new QueryPlanner(environment),
                  "SELECT CAST(COLUMNS(*) AS VARCHAR) FROM (" + rowsSql + "\n)",
                  inputs);
            });
  }
}
