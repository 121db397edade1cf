package dev.stagewrite.planner.correction;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.input.IcebergTypes;
import dev.stagewrite.planner.assignment.ColumnOrder;
import dev.stagewrite.sql.statement.RowChange;
import dev.stagewrite.sql.statement.RowChange.Clause;
import dev.stagewrite.sql.statement.RowChange.Match;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SyntaxPrinter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;

/**
 * Prints the row that a clause of a valid statement writes.
 *
 * @param targetColumns the columns of {@code schema}, in their declared types
 * @param targetName the alias of the table, which has {@code schema}
 * @param sourceName the alias of the source of a MERGE; empty if that is a join, or if it has none
 * @param sourceColumns the columns of {@code sourceName}
 * @param isByPosition whether the statement says BY POSITION
 */
record ClauseValues(
    Engine engine,
    Schema schema,
    List<Column> targetColumns,
    String targetName,
    String sourceName,
    List<Column> sourceColumns,
    boolean isByPosition) {
  static boolean isWriting(Clause clause) {
    return !(clause.action() instanceof RowChange.Delete
        || clause.action() instanceof RowChange.DoNothing
        || clause.action() instanceof RowChange.Fail);
  }

  /** Returns the SQL of each of the table's columns, before its conversion to the column's type. */
  List<String> formatValues(Clause clause) {
    Map<String, SqlExpression> assignments = listAssignments(clause);
    List<SqlExpression> values = new ArrayList<>();
    for (Types.NestedField field : schema.columns()) {
      SqlExpression value = assignments.get(SqlTypes.foldName(field.name()));
      boolean isInsert = clause.match() == Match.NOT_MATCHED_BY_TARGET;
      if (value == null && !isInsert) {
        values.add(new ColumnReference(List.of(targetName, field.name())));
      } else if (value == null || value instanceof SqlExpression.DefaultKeyword) {
        String text = IcebergTypes.formatValue(field.type(), field.writeDefault());
        values.add(
            text == null
                ? new SqlExpression.Literal(SqlExpression.Literal.Kind.NULL_LITERAL, "")
                : SqlExpression.Literal.ofString(text));
      } else {
        values.add(isInsert ? qualifyColumn(value) : value);
      }
    }
    return SyntaxPrinter.formatExpressions(engine, values);
  }

  /**
   * Returns the type of each qualified column of both tables, by its SQL in {@link #formatValues}.
   */
  Map<String, SqlType> listColumnTypes() {
    List<Column> columns = new ArrayList<>(targetColumns);
    List<SqlExpression> references = new ArrayList<>(listReferences(targetName, columns));
    columns.addAll(sourceColumns);
    references.addAll(listReferences(sourceName, sourceColumns));
    List<String> texts = SyntaxPrinter.formatExpressions(engine, references);
    Map<String, SqlType> types = new HashMap<>();
    for (int index = 0; index < texts.size(); index++) {
      types.put(texts.get(index), columns.get(index).type());
    }
    return types;
  }

  /** Returns the values that a clause states, by folded column name. */
  private Map<String, SqlExpression> listAssignments(Clause clause) {
    RowChange.Action action = clause.action();
    List<String> names = schema.columns().stream().map(Types.NestedField::name).toList();
    List<SqlExpression> values = action.listExpressions();
    if (action instanceof RowChange.Update update) {
      names = update.assignments().stream().map(Item::alias).toList();
    } else if (action instanceof RowChange.Insert insert && !insert.columns().isEmpty()) {
      names = insert.columns();
    } else if (action instanceof RowChange.UpdateAll || action instanceof RowChange.InsertAll) {
      if (sourceName.isEmpty()) {
        throw StagewriteException.ofInvalidInput(
            "A clause of MERGE reads all columns of the source, so write the join after USING as a subquery");
      }
      values = listReferences(sourceName, sourceColumns);
      if (action.equals(new RowChange.UpdateAll(true))
          || action.equals(new RowChange.InsertAll(true))) {
        names = sourceColumns.stream().map(Column::name).toList();
      } else if (!isByPosition) {
        // DuckDB matches all columns by position, and Spark by name.
        ColumnOrder.checkPositions(
            sourceColumns,
            targetColumns,
            "A clause of MERGE that writes all columns",
            "UPDATE BY NAME and INSERT BY NAME");
      }
    }
    Map<String, SqlExpression> assignments = new HashMap<>();
    for (int index = 0; index < values.size(); index++) {
      assignments.put(SqlTypes.foldName(names.get(index)), values.get(index));
    }
    return assignments;
  }

  /** Saves {@link ClauseScope} one binding for each plain column of a long INSERT. */
  private SqlExpression qualifyColumn(SqlExpression value) {
    return value instanceof ColumnReference reference
            && reference.path().size() == 1
            && sourceColumns.stream()
                .anyMatch(column -> SqlTypes.isSameName(column.name(), reference.getName()))
        ? new ColumnReference(List.of(sourceName, reference.getName()))
        : value;
  }

  private static List<SqlExpression> listReferences(String tableName, List<Column> columns) {
    return columns.stream()
        .<SqlExpression>map(column -> new ColumnReference(List.of(tableName, column.name())))
        .toList();
  }
}
