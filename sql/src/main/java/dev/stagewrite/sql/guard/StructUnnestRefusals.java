package dev.stagewrite.sql.guard;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Collate;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import dev.stagewrite.sql.syntax.SqlExpression.PositionalReference;
import dev.stagewrite.sql.syntax.SqlExpression.Star;
import java.util.stream.Stream;

/** Refuses the sort keys for which DuckDB counts an unnested struct as one column. */
public final class StructUnnestRefusals {
  private StructUnnestRefusals() {}

  public static void checkQuery(AnalysisContext context) {
    // The binder replaces the unnest by one call for each field.
    if (context
            .getPlan()
            .hasExpression(node -> !node.span().isKnown() && node.isCall("struct_extract(_at)?"))
        && context.hasNode(
            Query.class,
            query -> query.listSortKeys().stream().anyMatch(key -> isMisread(key, query)))) {
      throw StagewriteException.ofInvalidInput(
          "After unnest() of a struct, DuckDB sorts by another column for a name with COLLATE, or for an expression of a UNION. Put the SELECT in a subquery, and sort outside it");
    }
  }

  private static boolean isMisread(SqlExpression key, Query query) {
    SqlExpression operand = key instanceof Collate collate ? collate.operand() : key;
    boolean isName = operand instanceof ColumnReference column && column.path().size() == 1;
    String name = Expressions.getColumnName(operand);
    if (query.body() instanceof Select) {
      return key instanceof Collate
          && isName
          && listShiftedItems(query)
              .anyMatch(
                  item ->
                      item.expression() instanceof Star || getName(item).equalsIgnoreCase(name));
    }
    if (operand instanceof Literal
        || operand instanceof PositionalReference
        || operand instanceof Star) {
      return false;
    }
    // The name of a result column is resolved after the expansion.
    return listShiftedItems(query)
        .anyMatch(
            item ->
                !isName
                    || (Expressions.getColumnName(item.expression()).equalsIgnoreCase(name)
                        && !getName(item).equalsIgnoreCase(name)));
  }

  private static String getName(Item item) {
    return item.alias().isEmpty() ? Expressions.getColumnName(item.expression()) : item.alias();
  }

  /** Returns the select items after an unnest, in every branch of a set operation. */
  private static Stream<Item> listShiftedItems(Query query) {
    return query.body() instanceof Select select
        ? select.items().stream()
            .dropWhile(item -> !item.expression().isCall("unnest", "unlist"))
            .skip(1)
        : query.body().listChildren().stream()
            .filter(Query.class::isInstance)
            .flatMap(branch -> listShiftedItems((Query) branch));
  }
}
