package dev.stagewrite.sql.guard;

import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.FromItem;
import dev.stagewrite.sql.syntax.NodeMapper;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SyntaxPrinter;
import dev.stagewrite.sql.syntax.TableSource.JoinedTables;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Moves a SEMI JOIN or ANTI JOIN whose left side is a join to the one table of that side which it
 * reads, so that {@link RangeJoinGuard} can number that table's rows.
 */
final class SemiJoinPushdown {
  private SemiJoinPushdown() {}

  static AnalysisContext rewriteQuery(AnalysisContext context) {
    // The test of a join's names binds it alone, without the CTEs that can hide a table.
    return context.hasNode(Query.class, query -> !query.ctes().isEmpty())
        ? context
        : new QueryEditor(context)
            .rewriteNodes(
                FromItem.class, (unused, table) -> moveJoin(context, table).orElse(table));
  }

  private static Optional<FromItem> moveJoin(AnalysisContext context, FromItem table) {
    if (!(table.source() instanceof JoinedTables join)
        || !(join.left().source() instanceof JoinedTables)
        || (join.kind() != JoinedTables.Kind.SEMI && join.kind() != JoinedTables.Kind.ANTI)
        || !isPlainJoin(table)
        || Expressions.isVolatile(table)
        || join.condition() == null
        || join.condition()
            .hasNode(
                SqlExpression.class,
                node ->
                    node instanceof SqlExpression.Star
                        || node instanceof SqlExpression.PositionalReference)) {
      return Optional.empty();
    }
    return streamPreservedTables(join.left())
        .flatMap(
            source ->
                Stream.of(NodeMapper.replaceNode(table, join.left(), source))
                    .filter(moved -> !namesOtherTable(moved, join.left(), source))
                    .filter(moved -> bindsAlone(context, moved))
                    .map(moved -> NodeMapper.replaceNode(join.left(), source, moved)))
        .findFirst();
  }

  private static boolean isPlainJoin(FromItem table) {
    return table.source() instanceof JoinedTables join
        && table.alias().isEmpty()
        && table.sample() == null
        && join.usingColumns().isEmpty()
        && (join.matching() == JoinedTables.Matching.REGULAR
            || join.matching() == JoinedTables.Matching.CROSS);
  }

  /** Returns the tables for which a filter before the joins equals one after them. */
  private static Stream<FromItem> streamPreservedTables(FromItem table) {
    if (!(table.source() instanceof JoinedTables join)) {
      return Stream.of(table);
    }
    List<FromItem> sides =
        switch (join.kind()) {
          case INNER -> List.of(join.left(), join.right());
          case LEFT, SEMI, ANTI -> List.of(join.left());
          default -> List.of();
        };
    return isPlainJoin(table)
        ? sides.stream().flatMap(SemiJoinPushdown::streamPreservedTables)
        : Stream.empty();
  }

  /** Without its table, such a name could bind to a struct. */
  private static boolean namesOtherTable(FromItem moved, FromItem side, FromItem source) {
    return side.listTables().stream()
        .filter(other -> !other.equals(source))
        .anyMatch(
            other ->
                moved.hasNode(
                    ColumnReference.class,
                    column -> column.path().get(0).equalsIgnoreCase(other.getName())));
  }

  private static boolean bindsAlone(AnalysisContext context, FromItem table) {
    Query query = new QueryEditor(context).createQuery("SELECT 1 FROM \"$1\"", table);
    return !context
        .withSql(SyntaxPrinter.formatQuery(context.getEngine(), query))
        .getColumns()
        .isEmpty();
  }
}
