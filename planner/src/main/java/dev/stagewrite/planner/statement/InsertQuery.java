package dev.stagewrite.planner.statement;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.input.IcebergTypes;
import dev.stagewrite.planner.source.InputSource;
import dev.stagewrite.planner.source.TextSource;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.SelectStatement;
import dev.stagewrite.sql.pipeline.RewritePipeline;
import dev.stagewrite.sql.statement.Statement;
import dev.stagewrite.sql.statement.StatementParser;
import dev.stagewrite.sql.statement.TokenReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;

/** The query of an INSERT, which is converted to the columns and types of {@code schema}. */
final class InsertQuery {

  private final Engine engine;
  private final Statement.Insert insert;
  private final Schema schema;
  private final SelectStatement statement;

  InsertQuery(Engine engine, String sql, Schema schema) {
    this.engine = engine;
    this.schema = schema;
    insert = (Statement.Insert) StatementParser.parseStatement(engine, sql);
    statement = SelectStatement.parse(engine, castValues());
  }

  SelectStatement getStatement() {
    return statement;
  }

  /** Returns the query whose result the job writes. */
  SelectStatement assignColumns(Map<String, InputSource> sources) {
    Map<String, List<Column>> schemas = new TreeMap<>();
    sources.forEach((name, source) -> schemas.put(name, source.getColumns()));
    String rewrittenSql =
        TextSource.explainEmptyColumns(
            sources.values(), () -> RewritePipeline.rewriteSql(engine, statement.sql(), schemas));
    List<Column> results =
        AnalysisContext.useEmptyTables(
            engine,
            rewrittenSql,
            schemas,
            context -> engine.describeQuery(Sql.formatSubquery(rewrittenSql)));
    List<Column> targets =
        findTargets(
            insert.isByName() ? results.stream().map(Column::name).toList() : insert.columns(),
            results.size());
    StringJoiner items = new StringJoiner(", ");
    for (Column column : IcebergTypes.toColumns(schema)) {
      String name = Sql.quoteIdentifier(column.name());
      int index = targets.indexOf(column);
      items.add(
          index >= 0 && results.get(index).type().equals(column.type())
              ? name
              : formatCast(index < 0 ? formatDefault(column) : "inserted." + name, column)
                  + " AS "
                  + name);
    }
    return SelectStatement.parse(
        engine,
        "SELECT %s FROM (%s) AS inserted(%s)"
            .formatted(
                items,
                statement.sql(),
                targets.stream()
                    .map(column -> Sql.quoteIdentifier(column.name()))
                    .collect(Collectors.joining(", "))));
  }

  /** Returns the columns {@code names}, or all if there is none. */
  private List<Column> findTargets(List<String> names, int valueCount) {
    List<Column> columns = IcebergTypes.toColumns(schema);
    List<String> columnNames = columns.stream().map(Column::name).toList();
    List<Column> targets = new ArrayList<>(names.isEmpty() ? columns : List.of());
    for (String name : names) {
      Column column =
          columns.stream()
              .filter(other -> SqlTypes.isSameName(other.name(), name))
              .findFirst()
              .orElseThrow(
                  () ->
                      StagewriteException.ofInvalidInput(
                          "Table %s has no column '%s'; its columns are %s",
                          insert.table(), name, columnNames));
      if (targets.contains(column)) {
        throw StagewriteException.ofInvalidInput(
            "INSERT names the column '%s' of table %s twice", name, insert.table());
      }
      targets.add(column);
    }
    if (targets.size() != valueCount) {
      throw StagewriteException.ofInvalidInput(
          "INSERT has %d values for the %d columns %s of table %s",
          valueCount, targets.size(), targets.stream().map(Column::name).toList(), insert.table());
    }
    return targets;
  }

  /** Casts each value of a VALUES list, which would otherwise get the common type of its column. */
  private String castValues() {
    TokenReader reader = new TokenReader(insert.query());
    String withClause = reader.readWithClause();
    if (insert.isByName() || !reader.skipPhrase("VALUES")) {
      return insert.query();
    }
    StringJoiner rows = new StringJoiner(", ", withClause + " VALUES ", "");
    for (TokenReader row : reader.readElements()) {
      List<String> values =
          row.readParentheses().readElements().stream().map(TokenReader::readText).toList();
      if (!row.isAtEnd()) {
        // With ORDER BY, LIMIT or UNION, the list is an ordinary query.
        return insert.query();
      }
      List<Column> targets = findTargets(insert.columns(), values.size());
      rows.add(
          IntStream.range(0, values.size())
              .mapToObj(
                  index ->
                      formatCast(
                          values.get(index).equalsIgnoreCase("DEFAULT")
                              ? formatDefault(targets.get(index))
                              : values.get(index),
                          targets.get(index)))
              .collect(Collectors.joining(", ", "(", ")")));
    }
    return rows.toString();
  }

  private static String formatCast(String value, Column column) {
    return "CAST(%s AS %s)".formatted(value, column.type());
  }

  private String formatDefault(Column column) {
    Types.NestedField field = schema.asStruct().field(column.name());
    String text = IcebergTypes.formatValue(field.type(), field.writeDefault());
    return text == null ? "NULL" : Sql.quoteLiteral(text);
  }
}
