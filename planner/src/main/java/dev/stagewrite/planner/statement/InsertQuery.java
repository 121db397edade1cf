package dev.stagewrite.planner.statement;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.input.IcebergTypes;
import dev.stagewrite.planner.assignment.Assignments;
import dev.stagewrite.planner.assignment.Assignments.Assignment;
import dev.stagewrite.planner.assignment.ColumnOrder;
import dev.stagewrite.planner.assignment.JsonColumns;
import dev.stagewrite.planner.assignment.TextRetyper;
import dev.stagewrite.planner.source.InputSource;
import dev.stagewrite.planner.source.ParquetSource;
import dev.stagewrite.planner.source.TextSource;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.SelectStatement;
import dev.stagewrite.sql.pipeline.RewritePipeline;
import dev.stagewrite.sql.statement.Statement;
import dev.stagewrite.sql.statement.StatementParser;
import dev.stagewrite.sql.statement.TokenReader;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody;
import dev.stagewrite.sql.syntax.SqlExpression.Star;
import dev.stagewrite.sql.syntax.SqlParser;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** The query of an INSERT, which is converted to the columns and types of its table. */
final class InsertQuery {
  private static final Pattern SUBQUERY_PATTERN = Pattern.compile("(?is)\\(.*\\bFROM\\b");

  private final Engine engine;
  private final Statement.Insert insert;
  private final Schema schema;
  private final List<Column> columns;
  private final @Nullable ValueList valueList;
  private final SelectStatement statement;

  InsertQuery(Engine engine, String sql, TableMetadata metadata) {
    this.engine = engine;
    schema = metadata.schema();
    columns = JsonColumns.listDeclaredColumns(metadata);
    insert = (Statement.Insert) StatementParser.parseStatement(engine, sql);
    valueList = parseValueList();
    statement =
        SelectStatement.parse(
            engine,
            valueList == null ? insert.query() : valueList.formatQuery(Assignment::formatCast));
  }

  /**
   * The rows of a VALUES list, whose values would otherwise get the common type of their column.
   */
  private record ValueList(String withClause, List<List<Assignment>> rows) {
    String formatQuery(Function<Assignment, String> converter) {
      return rows.stream()
          .map(row -> row.stream().map(converter).collect(Collectors.joining(", ", "(", ")")))
          .collect(Collectors.joining(", ", withClause + " VALUES ", ""));
    }

    /** Returns the values that can have a subquery or a struct. A long list is mostly others. */
    Assignments toAssignments() {
      return new Assignments(
          withClause,
          rows.stream()
              .flatMap(List::stream)
              .filter(
                  item ->
                      item.column()
                              .type()
                              .containsType(type -> type.getKind() == SqlType.Kind.STRUCT)
                          || SUBQUERY_PATTERN.matcher(item.value()).find())
              .distinct()
              .toList(),
          List.of(),
          "");
    }
  }

  SelectStatement getStatement() {
    return statement;
  }

  void retypeInputs(Map<String, InputSource> sources) {
    TextRetyper.retypeForStatement(
        engine,
        context ->
            valueList == null
                ? toAssignments(
                    statement.sql(),
                    findTargets(RewritePipeline.describeQuery(context.withSql(statement.sql()))))
                : valueList.toAssignments(),
        sources);
  }

  /** Returns the query whose result the job writes. */
  SelectStatement assignColumns(Map<String, InputSource> sources) {
    return SelectStatement.parse(
        engine,
        AnalysisContext.useEmptyTables(
            engine,
            statement.sql(),
            TextRetyper.listSchemas(sources),
            context -> formatSelect(context, sources)));
  }

  private String formatSelect(AnalysisContext context, Map<String, InputSource> sources) {
    List<Column> results = RewritePipeline.describeQuery(context);
    List<Column> targets = findTargets(results);
    checkColumnOrder(results, sources);
    String sql = statement.sql();
    if (valueList != null) {
      Map<Assignment, String> values = valueList.toAssignments().convertValues(context);
      sql = valueList.formatQuery(value -> values.getOrDefault(value, value.formatCast()));
    }
    Assignments assignments = toAssignments(sql, targets);
    Map<Assignment, String> conversions =
        assignments
            .withValues(
                IntStream.range(0, targets.size())
                    .filter(index -> !results.get(index).type().equals(targets.get(index).type()))
                    .mapToObj(assignments.values()::get)
                    .toList())
            .convertValues(context);
    StringJoiner items = new StringJoiner(", ");
    for (Column column : columns) {
      String name = Sql.quoteIdentifier(column.name());
      int index = targets.indexOf(column);
      String value =
          index < 0
              ? new Assignment(formatDefault(column), column).formatCast()
              : conversions.get(assignments.values().get(index));
      items.add(value == null ? name : value + " AS " + name);
    }
    return "SELECT " + items + " " + assignments.fromClause();
  }

  /** A star over files has the column order of the selected files, which the SQL does not state. */
  private void checkColumnOrder(List<Column> results, Map<String, InputSource> sources) {
    if (insert.isByName()
        || insert.isByPosition()
        || !insert.columns().isEmpty()
        || !ColumnOrder.isReordered(results, columns)) {
      return;
    }
    Query query = SqlParser.parseQuery(engine, statement.sql());
    if (query.body() instanceof QueryBody.Select select
        && select.items().equals(List.of(new Item(new Star())))
        && query.listExternalTables().stream()
            .anyMatch(table -> isFileInput(table.getName(), sources))) {
      ColumnOrder.checkPositions(
          results,
          columns,
          "An INSERT of all columns of a file input",
          "BY NAME after the table's name");
    }
  }

  private static boolean isFileInput(String name, Map<String, InputSource> sources) {
    return sources.entrySet().stream()
        .filter(entry -> SqlTypes.isSameName(entry.getKey(), name))
        .map(Map.Entry::getValue)
        .anyMatch(source -> source instanceof ParquetSource || source instanceof TextSource);
  }

  private static Assignments toAssignments(String sql, List<Column> targets) {
    return new Assignments(
        "",
        targets.stream()
            .map(column -> new Assignment("inserted." + Sql.quoteIdentifier(column.name()), column))
            .toList(),
        List.of(),
        targets.stream()
            .map(column -> Sql.quoteIdentifier(column.name()))
            .collect(Collectors.joining(", ", "FROM (" + sql + ") AS inserted(", ")")));
  }

  private List<Column> findTargets(List<Column> results) {
    return findTargets(
        insert.isByName() ? results.stream().map(Column::name).toList() : insert.columns(),
        results.size());
  }

  /** Returns the columns {@code names}, or all if there is none. */
  private List<Column> findTargets(List<String> names, int valueCount) {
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

  /** Returns null unless the query is one VALUES list, which may be in parentheses. */
  private @Nullable ValueList parseValueList() {
    TokenReader reader = new TokenReader(insert.query());
    String withClause = reader.readWithClause();
    while (reader.isAt("(")) {
      TokenReader content = reader.readParentheses();
      if (!reader.isAtEnd()) {
        return null;
      }
      reader = content;
      withClause = withClause.isEmpty() ? reader.readWithClause() : withClause;
    }
    if (insert.isByName() || !reader.skipPhrase("VALUES")) {
      return null;
    }
    List<List<Assignment>> rows = new ArrayList<>();
    for (TokenReader row : reader.readElements()) {
      List<String> values =
          row.readParentheses().readElements().stream().map(TokenReader::readText).toList();
      if (!row.isAtEnd()) {
        // With ORDER BY, LIMIT or UNION, the list is an ordinary query.
        return null;
      }
      List<Column> targets = findTargets(insert.columns(), values.size());
      rows.add(
          IntStream.range(0, values.size())
              .mapToObj(
                  index ->
                      new Assignment(
                          values.get(index).equalsIgnoreCase("DEFAULT")
                              ? formatDefault(targets.get(index))
                              : values.get(index),
                          targets.get(index)))
              .toList());
    }
    return new ValueList(withClause, rows);
  }

  private String formatDefault(Column column) {
    Types.NestedField field = schema.asStruct().field(column.name());
    String text = IcebergTypes.formatValue(field.type(), field.writeDefault());
    return text == null ? "NULL" : Sql.quoteLiteral(text);
  }
}
