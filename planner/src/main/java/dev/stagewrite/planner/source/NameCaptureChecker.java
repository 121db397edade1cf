package dev.stagewrite.planner.source;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.BoundPlan;
import dev.stagewrite.sql.analysis.BoundQuery;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlParser;
import dev.stagewrite.sql.syntax.TableSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Proves that the names of a query bind alike whatever other columns an input has. For each name
 * that the input lacks, it binds the query with such a column, and compares the plans.
 */
final class NameCaptureChecker {
  /** With these errors the query has no other result, whatever type the added column has. */
  private static final Pattern SCOPE_ERROR_PATTERN =
      Pattern.compile("Ambiguous reference to column|must appear in the GROUP BY clause");

  private static final String UNREFERENCED_NAME = "stagewrite_unreferenced";

  private NameCaptureChecker() {}

  /**
   * Returns whether a further column of the input {@code inputName} could capture a name of {@code
   * sql}: one that now binds to an alias, to an outer table or to another table's column.
   */
  static boolean mayCaptureName(
      Engine engine, String sql, Map<String, List<Column>> inputs, String inputName) {
    Query query = SqlParser.parseQuery(engine, sql);
    List<TableSource.JoinedTables> joins = query.findNodes(TableSource.JoinedTables.class);
    if (joins.stream()
        .anyMatch(join -> join.matching() == TableSource.JoinedTables.Matching.NATURAL)) {
      return true;
    }
    List<Column> columns = requireNonNull(inputs.get(inputName));
    List<String> otherNames =
        Stream.of(
                query.findNodes(SqlExpression.ColumnReference.class).stream()
                    .map(SqlExpression.ColumnReference::path),
                // The parser leaves x in x.upper() among the qualifiers of the function.
                query.findNodes(SqlExpression.Call.class).stream()
                    .map(call -> call.path().subList(0, call.path().size() - 1)),
                joins.stream().map(TableSource.JoinedTables::usingColumns))
            .flatMap(paths -> paths.flatMap(List::stream))
            .map(SqlTypes::foldName)
            .distinct()
            .filter(
                name ->
                    columns.stream().noneMatch(column -> SqlTypes.isSameName(column.name(), name)))
            .toList();
    if (otherNames.isEmpty()) {
      return false;
    }
    return AnalysisContext.useEmptyTables(
        engine,
        sql,
        inputs,
        context -> {
          BoundPlan expected = bindWithColumn(context, inputName, UNREFERENCED_NAME);
          return !expected.isValid()
              || otherNames.stream()
                  .map(name -> bindWithColumn(context, inputName, name))
                  .anyMatch(plan -> mayHaveOtherResult(plan, expected));
        });
  }

  private static boolean mayHaveOtherResult(BoundPlan plan, BoundPlan expected) {
    return plan.findError()
        .map(error -> !SCOPE_ERROR_PATTERN.matcher(error.message()).find())
        .orElseGet(() -> !plan.listStructure().equals(expected.listStructure()));
  }

  private static BoundPlan bindWithColumn(
      AnalysisContext context, String inputName, String columnName) {
    List<Column> columns = new ArrayList<>(requireNonNull(context.getInputs().get(inputName)));
    columns.add(new Column(columnName, SqlType.NULL));
    context
        .getEngine()
        .execute("CREATE OR REPLACE TEMPORARY TABLE " + BoundQuery.formatTable(inputName, columns));
    return BoundPlan.bindSql(context.getEngine(), context.getSql());
  }
}
