package dev.stagewrite.planner.source;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.pipeline.RewritePipeline;
import dev.stagewrite.sql.syntax.InvalidInputs;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody;
import dev.stagewrite.sql.syntax.SqlExpression.Star;
import dev.stagewrite.sql.syntax.SqlParser;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the queries whose result has a column of an input without naming it. */
final class StarChecker {
  private static final Column ADDED_COLUMN = new Column("stagewrite_unreferenced", SqlType.NULL);

  private StarChecker() {}

  /**
   * Returns whether a further column of the input {@code inputName} could be a value of a {@code
   * COLUMNS} expression or of a star with a pattern, or, if {@code definesColumns}, changes the
   * columns of the result of {@code sql}.
   */
  static boolean mayExpandColumn(
      Engine engine,
      String sql,
      Map<String, List<Column>> inputs,
      String inputName,
      boolean definesColumns) {
    Query query = SqlParser.parseQuery(engine, sql);
    List<Star> stars = query.findNodes(Star.class);
    long plainItemCount =
        query.findNodes(QueryBody.Select.class).stream()
            .flatMap(select -> select.items().stream())
            .filter(item -> item.expression() instanceof Star star && !star.isColumns())
            .count();
    if (plainItemCount < stars.size()) {
      return true;
    }
    if (stars.isEmpty() || !definesColumns) {
      return false;
    }
    List<Column> columns = new ArrayList<>(requireNonNull(inputs.get(inputName)));
    columns.add(ADDED_COLUMN);
    Map<String, List<Column>> extendedInputs = new HashMap<>(inputs);
    extendedInputs.put(inputName, columns);
    return !describeResult(engine, sql, extendedInputs).equals(describeResult(engine, sql, inputs));
  }

  /** Returns no column if {@code sql} does not bind. */
  private static List<Column> describeResult(
      Engine engine, String sql, Map<String, List<Column>> inputs) {
    return InvalidInputs.tryCompute(
            () ->
                AnalysisContext.useEmptyTables(engine, sql, inputs, RewritePipeline::describeQuery))
        .orElse(List.of());
  }
}
