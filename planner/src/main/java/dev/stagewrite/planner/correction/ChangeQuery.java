package dev.stagewrite.planner.correction;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.input.IcebergTypes;
import dev.stagewrite.planner.source.InputSource;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.BoundPlan;
import dev.stagewrite.sql.analysis.SelectStatement;
import dev.stagewrite.sql.statement.RowChange;
import dev.stagewrite.sql.statement.RowChange.Clause;
import dev.stagewrite.sql.statement.RowChange.Match;
import dev.stagewrite.sql.statement.StatementParser;
import dev.stagewrite.sql.syntax.FromItem;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody;
import dev.stagewrite.sql.syntax.SqlError;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SyntaxPrinter;
import dev.stagewrite.sql.syntax.TableSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * Lowers UPDATE, DELETE or MERGE to one SELECT over the base version. Each of its rows has the
 * {@link ChangeColumns}, and then the written row if any clause writes one.
 */
public final class ChangeQuery {
  private static final String HAS_SOURCE = "stagewrite_has_source";
  private static final String CHANGE = "stagewrite_change";
  private static final String PLAIN_SELECT = "SELECT 1";
  private static final Pattern AMBIGUITY_PATTERN =
      Pattern.compile("Ambiguous reference to column name \"(.*?)\" \\(use");

  private final Engine engine;
  private final String text;
  private final RowChange statement;
  private final Schema schema;
  private final List<Column> columns;
  private final String target;
  private final @Nullable FromItem source;
  private final boolean writesRows;
  private List<String> sourceColumns = List.of();

  /** Parses {@code text}, whose target has {@code schema}. */
  public ChangeQuery(Engine engine, String text, Schema schema) {
    this.engine = engine;
    this.text = text;
    this.statement = parseStatement(engine, text);
    this.schema = schema;
    this.columns = IcebergTypes.toColumns(schema);
    if (schema.asStruct().caseInsensitiveField(ChangeColumns.IS_WRITTEN) != null) {
      throw StagewriteException.ofInvalidInput(
          "The column name '%s' of the target is reserved", ChangeColumns.IS_WRITTEN);
    }
    this.target = Sql.quoteIdentifier(statement.target().getName());
    FromItem tables = statement.source();
    this.source =
        tables != null && tables.getName().isEmpty() && tables.listTables().size() == 1
            ? tables.withAlias("unnamed_subquery")
            : tables;
    this.writesRows = statement.clauses().stream().anyMatch(ChangeQuery::isWriting);
  }

  static RowChange parseStatement(Engine engine, String text) {
    if (StatementParser.parseStatement(engine, text) instanceof RowChange change
        && change.target().source() instanceof TableSource.NamedTable table
        && table.path().equals(List.of(RowChange.TARGET_NAME))) {
      return change;
    }
    throw StagewriteException.ofInvalidInput(
        "Mode merge takes one UPDATE, DELETE or MERGE of the table %s", RowChange.TARGET_NAME);
  }

  private static boolean isWriting(Clause clause) {
    return !(clause.action() instanceof RowChange.Delete
        || clause.action() instanceof RowChange.DoNothing
        || clause.action() instanceof RowChange.Fail);
  }

  /**
   * Returns a SELECT with every table and expression of the statement, which need not bind. It
   * refuses SQL that leaves the sandbox, so call it before {@link #lowerStatement}.
   */
  public SelectStatement parseOutline() {
    Query nodes = statement.collectNodes();
    QueryBody.Select select = (QueryBody.Select) nodes.body();
    if (select.findItemNodes(SqlExpression.Star.class).stream()
            .anyMatch(SqlExpression.Star::isColumns)
        || !select.findItemNodes(SqlExpression.PositionalReference.class).isEmpty()) {
      throw StagewriteException.ofInvalidInput(
          "%s must name its columns, without COLUMNS, and not by position", statement.kind());
    }
    List<Item> items = new ArrayList<>(select.items());
    items.add(new Item(SqlExpression.Literal.ofInteger(1)));
    return SelectStatement.parse(
        engine, SyntaxPrinter.formatQuery(engine, nodes.withBody(select.withItems(items))));
  }

  /** Binds the statement over all sources, and returns the SELECT of its row changes. */
  public SelectStatement lowerStatement(
      Map<String, InputSource> inputs, Map<String, InputSource> otherSources) {
    Map<String, List<Column>> schemas = new TreeMap<>();
    Stream.of(inputs, otherSources)
        .forEach(
            sources -> sources.forEach((name, input) -> schemas.put(name, input.getColumns())));
    boolean hasLineage =
        writesRows && RowLineage.isInColumns(requireNonNull(schemas.get(BaseVersion.INPUT_NAME)));
    return SelectStatement.parse(
        engine,
        AnalysisContext.useEmptyTables(
            engine,
            text,
            schemas,
            unused -> {
              validateText();
              return formatSelect(hasLineage);
            }));
  }

  /** Lets DuckDB bind the user's own text, so that an error names nothing that is generated. */
  private void validateText() {
    Optional<SqlError> error = BoundPlan.findBindingError(engine, text);
    if (error.isPresent()) {
      throw StagewriteException.ofInvalidInput(
          "%s",
          String.valueOf(error.get().toException().getMessage())
              .replace(RowChange.TARGET_NAME, statement.target().getName()));
    }
  }

  private String formatSelect(boolean hasLineage) {
    String withClause =
        removeSuffix(
            SyntaxPrinter.formatQuery(engine, createSelect(null).withCtes(statement.ctes())));
    if (statement.kind() == RowChange.Kind.MERGE && findSourceName().isPresent()) {
      sourceColumns =
          engine.describeQuery(withClause + "SELECT * FROM " + formatSource()).stream()
              .map(Column::name)
              .toList();
    }
    StringJoiner items = new StringJoiner(", ");
    items.add(ChangeColumns.FILE_ID).add(ChangeColumns.POSITION);
    items.add(CHANGE + ".is_written AS " + ChangeColumns.IS_WRITTEN);
    for (int index = 0; writesRows && index < columns.size(); index++) {
      items.add(
          "%s.value_%s AS %s"
              .formatted(CHANGE, index, Sql.quoteIdentifier(columns.get(index).name())));
    }
    String rowId = MetadataColumns.ROW_ID.name();
    return qualifyColumns(
        "%sSELECT %s%s FROM (SELECT %4$s.%5$s, %4$s.%6$s%7$s, CASE"
            .formatted(
                withClause,
                items,
                hasLineage ? ", " + rowId : "",
                target,
                ChangeColumns.FILE_ID,
                ChangeColumns.POSITION,
                hasLineage ? ", " + RowLineage.formatRowId(target + ".") + " AS " + rowId : ""),
        statement.clauses().stream().map(this::formatClause).collect(Collectors.toList()),
        " END AS %1$s FROM %2$s) WHERE %1$s IS NOT NULL".formatted(CHANGE, formatTables()));
  }

  private static Query createSelect(@Nullable FromItem from) {
    return new Query(
        new QueryBody.Select(
            List.of(new Item(SqlExpression.Literal.ofInteger(1))),
            from == null ? new FromItem(new TableSource.NoTable()) : from));
  }

  private static String removeSuffix(String sql) {
    return sql.substring(0, sql.length() - PLAIN_SELECT.length());
  }

  private String formatSource() {
    return SyntaxPrinter.formatQuery(engine, createSelect(source))
        .substring((PLAIN_SELECT + " FROM ").length());
  }

  private String formatTables() {
    String base = BaseVersion.INPUT_NAME + " AS " + target;
    SqlExpression condition = statement.condition();
    String conditionSql = condition == null ? "true" : formatExpression(condition);
    if (statement.kind() != RowChange.Kind.MERGE) {
      return base + (source == null ? "" : ", " + formatSource()) + " WHERE " + conditionSql;
    }
    boolean keepsSource = hasClause(Match.NOT_MATCHED_BY_TARGET);
    boolean keepsTarget = hasClause(Match.NOT_MATCHED_BY_SOURCE);
    return "%s%s %s JOIN %s %s"
        .formatted(
            formatSource(),
            keepsTarget
                ? " CROSS JOIN (SELECT true AS %1$s) AS %1$s_row".formatted(HAS_SOURCE)
                : "",
            keepsSource ? (keepsTarget ? "FULL" : "LEFT") : (keepsTarget ? "RIGHT" : "INNER"),
            base,
            statement.usingColumns().isEmpty()
                ? "ON " + conditionSql
                : statement.usingColumns().stream()
                    .map(Sql::quoteIdentifier)
                    .collect(Collectors.joining(", ", "USING (", ")")));
  }

  private boolean hasClause(Match match) {
    return statement.clauses().stream().anyMatch(clause -> clause.match() == match);
  }

  /** The inner CASE keeps a condition from failing on the rows of another kind of clause. */
  private String formatClause(Clause clause) {
    String hasTarget =
        hasClause(Match.NOT_MATCHED_BY_TARGET)
            ? target + "." + ChangeColumns.FILE_ID + " IS NOT NULL"
            : "true";
    String hasSource =
        hasClause(Match.NOT_MATCHED_BY_SOURCE) ? HAS_SOURCE + " IS NOT NULL" : "true";
    String rowTest =
        switch (clause.match()) {
          case MATCHED -> hasTarget + " AND " + hasSource;
          case NOT_MATCHED_BY_TARGET -> "NOT (" + hasTarget + ")";
          case NOT_MATCHED_BY_SOURCE -> "NOT (" + hasSource + ")";
        };
    SqlExpression condition = clause.condition();
    return " WHEN %s THEN %s"
        .formatted(
            condition == null
                ? rowTest
                : "CASE WHEN %s THEN CAST(%s AS BOOLEAN) END"
                    .formatted(rowTest, formatExpression(condition)),
            formatAction(clause));
  }

  /** Casts each value separately, because CASE would first convert all to a common type. */
  private String formatAction(Clause clause) {
    if (clause.action() instanceof RowChange.DoNothing) {
      return formatNoChange("NULL");
    }
    if (clause.action() instanceof RowChange.Fail fail) {
      SqlExpression message = fail.message();
      return formatNoChange(
          "error(concat('A row met the ERROR clause of MERGE', %s))"
              .formatted(
                  message == null
                      ? "NULL"
                      : "': ' || CAST(" + formatExpression(message) + " AS VARCHAR)"));
    }
    Map<String, String> values = new HashMap<>();
    listAssignments(clause).forEach((name, value) -> values.put(SqlTypes.foldName(name), value));
    boolean isUpdate = isWriting(clause) && clause.match() != Match.NOT_MATCHED_BY_TARGET;
    return formatChange(
        isWriting(clause),
        column ->
            values.getOrDefault(
                SqlTypes.foldName(column.name()),
                isUpdate
                    ? target + "." + Sql.quoteIdentifier(column.name())
                    : isWriting(clause) ? formatDefault(column.name()) : "NULL"));
  }

  /** Gives {@code valueSql}, which is NULL or fails, the type of a change. */
  private String formatNoChange(String valueSql) {
    return "cast_to_type(%s, %s)".formatted(valueSql, formatChange(false, column -> "NULL"));
  }

  private String formatChange(boolean isWritten, Function<Column, String> formatValue) {
    StringJoiner fields = new StringJoiner(", ", "struct_pack(", ")");
    fields.add("is_written := " + isWritten);
    for (int index = 0; writesRows && index < columns.size(); index++) {
      Column column = columns.get(index);
      fields.add(
          "value_%s := CAST(%s AS %s)".formatted(index, formatValue.apply(column), column.type()));
    }
    return fields.toString();
  }

  /** Returns the SQL of each value that a clause states, by column name. */
  private Map<String, String> listAssignments(Clause clause) {
    RowChange.Action action = clause.action();
    List<String> names = columns.stream().map(Column::name).toList();
    List<SqlExpression> values = action.listExpressions();
    if (action instanceof RowChange.Update update) {
      names = update.assignments().stream().map(Item::alias).toList();
    } else if (action instanceof RowChange.Insert insert && !insert.columns().isEmpty()) {
      names = insert.columns();
    } else if (action instanceof RowChange.UpdateAll || action instanceof RowChange.InsertAll) {
      String sourceName = requireSourceName("reads all columns of the source");
      values =
          sourceColumns.stream()
              .<SqlExpression>map(
                  name -> new SqlExpression.ColumnReference(List.of(sourceName, name)))
              .toList();
      if (action.equals(new RowChange.UpdateAll(true))
          || action.equals(new RowChange.InsertAll(true))) {
        names = sourceColumns;
      }
    }
    List<String> texts =
        SyntaxPrinter.formatExpressions(
            engine, values.stream().map(value -> qualifyColumn(value, clause.match())).toList());
    Map<String, String> assignments = new HashMap<>();
    for (int index = 0; index < values.size(); index++) {
      assignments.put(
          names.get(index),
          values.get(index) instanceof SqlExpression.DefaultKeyword
              ? formatDefault(names.get(index))
              : texts.get(index));
    }
    return assignments;
  }

  private String formatDefault(String columnName) {
    Types.NestedField field = schema.asStruct().caseInsensitiveField(columnName);
    String value = IcebergTypes.formatValue(field.type(), field.writeDefault());
    return value == null ? "NULL" : Sql.quoteLiteral(value);
  }

  /** Saves {@link #qualifyColumns} one binding for each plain column of a long INSERT. */
  private SqlExpression qualifyColumn(SqlExpression value, Match match) {
    return match == Match.NOT_MATCHED_BY_TARGET
            && value instanceof SqlExpression.ColumnReference column
            && column.path().size() == 1
            && sourceColumns.stream().anyMatch(name -> SqlTypes.isSameName(name, column.getName()))
        ? new SqlExpression.ColumnReference(
            List.of(findSourceName().orElseThrow(), column.getName()))
        : value;
  }

  /**
   * Concatenates the parts of the query. A NOT MATCHED clause sees only one side of the join, so
   * each name in it that the binder finds ambiguous gets that side's alias.
   */
  private String qualifyColumns(String prefix, List<String> clauses, String suffix) {
    while (true) {
      String sql = prefix + String.join("", clauses) + suffix;
      SqlError error =
          statement.clauses().stream().allMatch(clause -> clause.match() == Match.MATCHED)
              ? null
              : BoundPlan.findBindingError(engine, sql).orElse(null);
      Matcher ambiguity = AMBIGUITY_PATTERN.matcher(error == null ? "" : error.message());
      if (error == null || !ambiguity.find()) {
        return sql;
      }
      // The binder's offsets count bytes.
      int offset =
          new String(sql.getBytes(UTF_8), 0, Math.max(0, error.span().offset()), UTF_8).length()
              - prefix.length();
      int index = 0;
      while (index < clauses.size() && offset >= clauses.get(index).length()) {
        offset -= clauses.get(index++).length();
      }
      if (offset < 0 || index == clauses.size()) {
        throw error.toException();
      }
      String alias =
          statement.clauses().get(index).match() == Match.NOT_MATCHED_BY_SOURCE
              ? target
              : Sql.quoteIdentifier(
                  requireSourceName("has the unqualified column " + ambiguity.group(1)));
      clauses.set(
          index, new StringBuilder(clauses.get(index)).insert(offset, alias + ".").toString());
    }
  }

  /** Returns empty if the source is a join, whose tables have names of their own. */
  private Optional<String> findSourceName() {
    return Optional.ofNullable(source).map(FromItem::getName).filter(name -> !name.isEmpty());
  }

  private String requireSourceName(String reason) {
    return findSourceName()
        .orElseThrow(
            () ->
                StagewriteException.ofInvalidInput(
                    "A clause of MERGE %s, so write the join after USING as a subquery", reason));
  }

  private String formatExpression(SqlExpression expression) {
    return SyntaxPrinter.formatExpression(engine, expression);
  }
}
