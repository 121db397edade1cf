package dev.stagewrite.planner.correction;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.planner.assignment.Assignments;
import dev.stagewrite.planner.assignment.Assignments.Assignment;
import dev.stagewrite.planner.assignment.JsonColumns;
import dev.stagewrite.planner.assignment.TextRetyper;
import dev.stagewrite.planner.source.InputSource;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.BoundPlan;
import dev.stagewrite.sql.analysis.SelectStatement;
import dev.stagewrite.sql.pipeline.RewritePipeline;
import dev.stagewrite.sql.statement.RowChange;
import dev.stagewrite.sql.statement.RowChange.Clause;
import dev.stagewrite.sql.statement.RowChange.Match;
import dev.stagewrite.sql.statement.StatementParser;
import dev.stagewrite.sql.statement.TokenReader;
import dev.stagewrite.sql.syntax.FromItem;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody;
import dev.stagewrite.sql.syntax.SqlError;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SyntaxPrinter;
import dev.stagewrite.sql.syntax.TableSource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Lowers UPDATE, DELETE or MERGE to one SELECT over the base version. Each of its rows has the
 * {@link ChangeColumns}, and then the written row if any clause writes one.
 */
public final class ChangeQuery {
  private static final String HAS_SOURCE = "stagewrite_has_source";
  private static final String CHANGE = "stagewrite_change";
  private static final String PLAIN_SELECT = "SELECT 1";

  private final Engine engine;
  private final String text;
  private final RowChange statement;
  private final Schema schema;
  private final List<Column> columns;
  private final String target;
  private final @Nullable FromItem source;
  private final boolean writesRows;

  /** Parses {@code text}, whose target has {@code metadata}. */
  public ChangeQuery(Engine engine, String text, TableMetadata metadata) {
    this.engine = engine;
    this.text = text;
    this.statement = parseStatement(engine, text);
    this.schema = metadata.schema();
    this.columns = JsonColumns.listDeclaredColumns(metadata);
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
    this.writesRows = statement.clauses().stream().anyMatch(ClauseValues::isWriting);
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

  /** Replaces the text inputs among {@code sources} whose inferred types would change text. */
  public void retypeInputs(Map<String, InputSource> sources) {
    TextRetyper.retypeForStatement(engine, context -> toAssignments(bindClauses(context)), sources);
  }

  /** Binds the statement over all sources, and returns the SELECT of its row changes. */
  public SelectStatement lowerStatement(Map<String, InputSource> sources) {
    return SelectStatement.parse(
        engine,
        AnalysisContext.useEmptyTables(
            engine, text, TextRetyper.listSchemas(sources), this::formatSelect));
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

  /**
   * The clauses of a valid statement.
   *
   * @param rows the SQL of each column, for each clause that writes a row
   */
  private record BoundClauses(
      String withClause,
      ClauseValues values,
      Map<Match, UnaryOperator<List<String>>> qualifiers,
      Map<Clause, List<String>> rows) {}

  private static List<Column> getBaseColumns(AnalysisContext context) {
    return requireNonNull(context.getInputs().get(BaseVersion.INPUT_NAME));
  }

  private BoundClauses bindClauses(AnalysisContext context) {
    validateText();
    String withClause =
        removeSuffix(
            SyntaxPrinter.formatQuery(engine, createSelect(null).withCtes(statement.ctes())));
    List<Column> sourceColumns =
        source == null || statement.kind() != RowChange.Kind.MERGE
            ? List.of()
            : RewritePipeline.describeQuery(
                context.withSql(withClause + "SELECT * FROM " + formatSource()));
    ClauseValues values = createValues(sourceColumns);
    Map<Match, UnaryOperator<List<String>>> qualifiers =
        createQualifiers(withClause, getBaseColumns(context), sourceColumns);
    Map<Clause, List<String>> rows = new HashMap<>();
    statement.clauses().stream()
        .filter(ClauseValues::isWriting)
        .forEach(
            clause ->
                rows.put(
                    clause,
                    requireNonNull(qualifiers.get(clause.match()))
                        .apply(values.formatValues(clause))));
    return new BoundClauses(withClause, values, qualifiers, rows);
  }

  private Assignments toAssignments(BoundClauses bound) {
    List<Assignment> values = new ArrayList<>();
    List<String> conditions = new ArrayList<>();
    for (Clause clause : statement.clauses()) {
      List<String> row = bound.rows.getOrDefault(clause, List.of());
      for (int index = 0; index < row.size(); index++) {
        values.add(new Assignment(row.get(index), columns.get(index)));
      }
      if (clause.condition() != null) {
        conditions.addAll(
            requireNonNull(bound.qualifiers.get(clause.match()))
                .apply(List.of(formatExpression(clause.condition()))));
      }
    }
    return new Assignments(
        bound.withClause,
        values.stream().distinct().toList(),
        conditions,
        "FROM " + formatTables());
  }

  private String formatSelect(AnalysisContext context) {
    BoundClauses bound = bindClauses(context);
    Map<String, SqlType> types = writesRows ? bound.values.listColumnTypes() : Map.of();
    Assignments assignments = toAssignments(bound);
    Map<Assignment, String> conversions =
        assignments
            .withValues(
                assignments.values().stream()
                    .filter(item -> !item.column().type().equals(types.get(item.value())))
                    .toList())
            .convertValues(context);
    StringJoiner innerItems = new StringJoiner(", ");
    innerItems.add(target + "." + ChangeColumns.FILE_ID).add(target + "." + ChangeColumns.POSITION);
    StringJoiner items = new StringJoiner(", ");
    items.add(ChangeColumns.FILE_ID).add(ChangeColumns.POSITION);
    items.add(CHANGE + ".is_written AS " + ChangeColumns.IS_WRITTEN);
    boolean hasDelete =
        statement.clauses().stream()
            .anyMatch(clause -> clause.action() instanceof RowChange.Delete);
    Map<Integer, String> copiedColumns = findCopiedColumns(types, bound.rows.values());
    List<Integer> packedIndexes = new ArrayList<>();
    for (int index = 0; writesRows && index < columns.size(); index++) {
      String value = "stagewrite_value_" + index;
      if (copiedColumns.containsKey(index)) {
        innerItems.add(copiedColumns.get(index) + " AS " + value);
        // A delete exchanges no values.
        value = hasDelete ? "CASE WHEN " + CHANGE + ".is_written THEN " + value + " END" : value;
      } else {
        packedIndexes.add(index);
        value = CHANGE + ".value_" + index;
      }
      items.add(value + " AS " + Sql.quoteIdentifier(columns.get(index).name()));
    }
    if (writesRows && RowLineage.isInColumns(getBaseColumns(context))) {
      innerItems.add(RowLineage.formatRowId(target + ".") + " AS stagewrite_row_id");
      items.add("stagewrite_row_id AS " + MetadataColumns.ROW_ID.name());
    }
    String clauses =
        statement.clauses().stream()
            .map(
                clause ->
                    formatClause(
                        clause,
                        requireNonNull(bound.qualifiers.get(clause.match())),
                        formatChange(bound.rows.get(clause), packedIndexes, conversions)))
            .collect(Collectors.joining());
    return "%sSELECT %s FROM (SELECT %s, CASE%s END AS %s FROM %s)%s"
        .formatted(
            bound.withClause,
            items,
            innerItems,
            clauses,
            CHANGE,
            formatTables(),
            changesEveryRow() ? "" : " WHERE " + CHANGE + " IS NOT NULL");
  }

  /**
   * Returns whether each row of the join meets a clause that changes it. A filter would evaluate
   * every clause a second time.
   */
  private boolean changesEveryRow() {
    List<Clause> clauses = statement.clauses();
    return clauses.stream().noneMatch(clause -> clause.action() instanceof RowChange.DoNothing)
        && Stream.concat(Stream.of(Match.MATCHED), clauses.stream().map(Clause::match))
            .allMatch(
                match ->
                    clauses.stream()
                        .anyMatch(clause -> clause.match() == match && clause.condition() == null));
  }

  private ClauseValues createValues(List<Column> sourceColumns) {
    String sourceName =
        source == null || statement.kind() != RowChange.Kind.MERGE ? "" : source.getName();
    return new ClauseValues(
        engine,
        schema,
        columns,
        statement.target().getName(),
        sourceName,
        sourceName.isEmpty() ? List.of() : sourceColumns,
        isByPosition());
  }

  private boolean isByPosition() {
    TokenReader reader = new TokenReader(text);
    do {
      reader.readUntil("BY");
    } while (reader.skipPhrase("BY") && !reader.isAt("POSITION"));
    return !reader.isAtEnd();
  }

  /** Returns, for each kind of clause, the function that keeps its expressions in their scope. */
  private Map<Match, UnaryOperator<List<String>>> createQualifiers(
      String withClause, List<Column> baseColumns, List<Column> sourceColumns) {
    if (source == null) {
      return Map.of(Match.MATCHED, UnaryOperator.identity());
    }
    ClauseScope.Side targetSide =
        new ClauseScope.Side(
            BaseVersion.INPUT_NAME + " AS " + target,
            List.of(statement.target().getName()),
            baseColumns);
    ClauseScope.Side sourceSide =
        new ClauseScope.Side(
            formatSource(),
            source.alias().isEmpty()
                ? source.listTables().stream().map(FromItem::getName).toList()
                : List.of(source.alias()),
            sourceColumns);
    return Map.of(
        Match.MATCHED,
        UnaryOperator.identity(),
        Match.NOT_MATCHED_BY_TARGET,
        new ClauseScope(engine, withClause, sourceSide, targetSide)::qualifyColumns,
        Match.NOT_MATCHED_BY_SOURCE,
        new ClauseScope(engine, withClause, targetSide, sourceSide)::qualifyColumns);
  }

  /**
   * Returns, by column index, the value that all {@code rows} copy from one column of the same
   * type. It cannot fail, so it bypasses the CASE, which DuckDB evaluates twice and which copies
   * its values.
   */
  private Map<Integer, String> findCopiedColumns(
      Map<String, SqlType> types, Collection<List<String>> rows) {
    Map<Integer, String> copiedColumns = new HashMap<>();
    for (int index = 0; index < columns.size(); index++) {
      int columnIndex = index;
      List<String> texts = rows.stream().map(row -> row.get(columnIndex)).distinct().toList();
      if (texts.size() == 1 && columns.get(index).type().equals(types.get(texts.get(0)))) {
        copiedColumns.put(index, texts.get(0));
      }
    }
    return copiedColumns;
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
  private String formatClause(Clause clause, UnaryOperator<List<String>> qualifier, String change) {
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
    Function<SqlExpression, String> formatter =
        expression -> qualifier.apply(List.of(formatExpression(expression))).get(0);
    SqlExpression condition = clause.condition();
    return " WHEN %s THEN %s"
        .formatted(
            condition == null
                ? rowTest
                : "CASE WHEN %s THEN CAST(%s AS BOOLEAN) END"
                    .formatted(rowTest, formatter.apply(condition)),
            formatAction(clause.action(), formatter, change));
  }

  /** A clause without a change gives NULL or an error the type of {@code change}. */
  private static String formatAction(
      RowChange.Action action, Function<SqlExpression, String> formatter, String change) {
    if (action instanceof RowChange.Fail fail) {
      SqlExpression message = fail.message();
      return "cast_to_type(error(concat('A row met the ERROR clause of MERGE', %s)), %s)"
          .formatted(
              message == null
                  ? "NULL"
                  : "': ' || CAST(" + formatter.apply(message) + " AS VARCHAR)",
              change);
    }
    return action instanceof RowChange.DoNothing ? "cast_to_type(NULL, " + change + ")" : change;
  }

  /**
   * Casts each value separately, because CASE would first convert all to a common type.
   *
   * @param row null if the clause writes none
   */
  private String formatChange(
      @Nullable List<String> row,
      List<Integer> packedIndexes,
      Map<Assignment, String> conversions) {
    StringJoiner fields = new StringJoiner(", ", "struct_pack(", ")");
    fields.add("is_written := " + (row != null));
    for (int index : packedIndexes) {
      Assignment value = new Assignment(row == null ? "NULL" : row.get(index), columns.get(index));
      fields.add("value_" + index + " := " + conversions.getOrDefault(value, value.formatCast()));
    }
    return fields.toString();
  }

  private String formatExpression(SqlExpression expression) {
    return SyntaxPrinter.formatExpression(engine, expression);
  }
}
