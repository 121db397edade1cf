package dev.stagewrite.sql.guard;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.FromItem;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.NodeMapper;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.Sample;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import dev.stagewrite.sql.syntax.SqlExpression.PositionalReference;
import dev.stagewrite.sql.syntax.SqlExpression.Star;
import dev.stagewrite.sql.syntax.SqlNode;
import dev.stagewrite.sql.syntax.TableSource.DerivedTable;
import dev.stagewrite.sql.syntax.TableSource.JoinedTables;
import dev.stagewrite.sql.syntax.TableSource.NoTable;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Replaces a table of a FROM clause by a subquery, for samples and for {@code count(t.*)}. */
public final class TableGuards {
  private static final Set<JoinedTables.Kind> OUTER_JOIN_KINDS =
      Set.of(JoinedTables.Kind.LEFT, JoinedTables.Kind.RIGHT, JoinedTables.Kind.FULL);

  private TableGuards() {}

  /**
   * After a semi-join or anti-join, DuckDB hides every table that has the name of a table on its
   * right side. The columns of the left side would then bind to an outer query.
   */
  public static AnalysisContext rewriteFilterAliases(AnalysisContext context) {
    List<FromItem> targets = new ArrayList<>();
    for (JoinedTables join : context.findNodes(JoinedTables.class)) {
      if (join.kind() == JoinedTables.Kind.SEMI || join.kind() == JoinedTables.Kind.ANTI) {
        join.right().listVisibleTables().stream()
            .filter(table -> hasLeftName(join, table.getName()))
            .forEach(targets::add);
      }
    }
    AtomicInteger aliasCount = new AtomicInteger();
    return new QueryEditor(context)
        .rewriteTargets(
            FromItem.class,
            targets,
            table ->
                // The only column of a table function is named by its alias.
                new FromItem(
                        new DerivedTable(
                            new Query(new Select(List.of(new Item(new Star())), table))))
                    .withAlias("stagewrite_filter_" + aliasCount.getAndIncrement()));
  }

  /**
   * Returns whether the left side of {@code join} has a table {@code name}, and refuses an
   * ambiguous use of it.
   */
  private static boolean hasLeftName(JoinedTables join, String name) {
    if (name.isEmpty()
        || join.left().listVisibleTables().stream()
            .noneMatch(table -> table.getName().equalsIgnoreCase(name))) {
      return false;
    }
    if (Stream.concat(
            Stream.ofNullable(join.condition()),
            Stream.of(join.right()).filter(side -> side.source() instanceof JoinedTables))
        .anyMatch(
            part ->
                part.hasNode(
                    ColumnReference.class,
                    column ->
                        column.path().size() > 1 && column.path().get(0).equalsIgnoreCase(name)))) {
      throw StagewriteException.ofInvalidInput(
          "Both sides of a %s JOIN have a table named '%s'. Give them different aliases",
          join.kind(), name);
    }
    return true;
  }

  /** DuckDB's reservoir favours early rows if it is small, or if its input has small chunks. */
  public static AnalysisContext rewriteSamples(AnalysisContext context) {
    QueryEditor editor = new QueryEditor(context);
    return editor.rewriteNodes(
        SqlNode.class,
        (original, node) -> {
          if (node instanceof FromItem table
              && table.sample() != null
              && countsRows(table.sample())) {
            return sampleTable(editor, table.withoutSample(), table.sample());
          }
          return (node instanceof Select select
                  && select.sample() != null
                  && countsRows(select.sample())
                  && !(select.from().source() instanceof NoTable))
              ? select.withoutSample().withFrom(sampleTable(editor, select.from(), select.sample()))
              : node;
        });
  }

  private static boolean countsRows(Sample sample) {
    return sample.method().equalsIgnoreCase("reservoir") && !sample.isPercentage();
  }

  private static FromItem sampleTable(QueryEditor editor, FromItem table, Sample sample) {
    if (table.source() instanceof JoinedTables) {
      throw StagewriteException.ofInvalidInput(
          "A sample of n rows of a join favours early rows in DuckDB; use ORDER BY random() LIMIT n, or put the join in a subquery");
    }
    return editor.createTable(
        table.getName(),
        "FROM \"$1\" ORDER BY %s LIMIT $2"
            .formatted(sample.isRepeatable() ? "hash(row_number() OVER (), $3)" : "random()"),
        table,
        Literal.ofInteger(sample.size().longValue()),
        Literal.ofInteger(sample.seed()));
  }

  /** Above an outer join, DuckDB takes a row whose columns are all NULL for a missing one. */
  public static AnalysisContext rewriteRowCounts(AnalysisContext context) {
    QueryEditor editor = new QueryEditor(context);
    AtomicInteger markerCount = new AtomicInteger();
    return editor.rewriteMatches(
        Query.class,
        query ->
            query.findOwnNodes(JoinedTables.class).stream()
                .anyMatch(join -> OUTER_JOIN_KINDS.contains(join.kind())),
        query -> replaceCountedStars(editor, query, markerCount));
  }

  private static Query replaceCountedStars(
      QueryEditor editor, Query query, AtomicInteger markerCount) {
    List<Star> stars =
        query.findOwnNodes(Call.class).stream()
            .filter(call -> !call.isDistinct())
            .flatMap(call -> call.findCountedStar().stream())
            .filter(star -> !star.tableName().isEmpty())
            .toList();
    if (stars.isEmpty()) {
      return query;
    }
    String name = stars.get(0).tableName();
    Supplier<StagewriteException> refusal =
        () ->
            StagewriteException.ofInvalidInput(
                "In this query, DuckDB's count(table.*) omits rows whose columns are all NULL; count a column that is never NULL");
    Select select = (Select) query.body();
    FromItem table =
        select.from().listTables().stream()
            .filter(candidate -> candidate.getName().equalsIgnoreCase(name))
            .findFirst()
            .orElseThrow(refusal);
    String marker = "stagewrite_row_" + markerCount.getAndIncrement();
    IdentityHashMap<SqlNode, SqlNode> replacements = new IdentityHashMap<>();
    replacements.put(
        table,
        editor.createTable(table.getName(), "SELECT *, true AS " + marker + " FROM \"$1\"", table));
    stars.stream()
        .filter(star -> star.tableName().equalsIgnoreCase(name))
        .forEach(star -> replacements.put(star, new ColumnReference(marker)));
    Query result = NodeMapper.replaceNodes(query, replacements);
    Select newSelect = hideColumn((Select) result.body(), name, marker, refusal);
    return replaceCountedStars(
        editor, result.withBody(editor.keepColumnNames(select, newSelect)), markerCount);
  }

  /** Keeps an added column out of the select list, and refuses an expression that would see it. */
  static Select hideColumn(
      Select select, String tableName, String columnName, Supplier<StagewriteException> refusal) {
    List<SqlExpression> readers =
        select.items().stream()
            .flatMap(item -> item.expression().findNodes(SqlExpression.class).stream())
            .toList();
    return hideColumn(select, readers, tableName, columnName, refusal);
  }

  /** Hides an added column from {@code readers}, which are parts of the select list. */
  static Select hideColumn(
      Select select,
      List<SqlExpression> readers,
      String tableName,
      String columnName,
      Supplier<StagewriteException> refusal) {
    Set<Star> ownStars = Expressions.toIdentitySet(select.findItemNodes(Star.class).stream());
    IdentityHashMap<Star, Star> replacements = new IdentityHashMap<>();
    for (SqlExpression reader : readers) {
      if (reader instanceof Star star
          && (star.tableName().isEmpty() || star.tableName().equalsIgnoreCase(tableName))) {
        if (star.selector() != null || !ownStars.contains(star)) {
          throw refusal.get();
        }
        replacements.put(star, star.withExclusion(columnName));
      } else if (reader instanceof PositionalReference
          || (reader instanceof ColumnReference row
              && row.path().size() == 1
              && row.getName().equalsIgnoreCase(tableName))) {
        throw refusal.get();
      }
    }
    return NodeMapper.replaceNodes(select, replacements);
  }
}
