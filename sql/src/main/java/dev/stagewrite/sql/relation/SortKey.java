package dev.stagewrite.sql.relation;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.sql.syntax.OrderKey;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** One term of an ORDER BY clause. */
public record SortKey(String column, boolean isDescending, boolean isNullsFirst) {
  /** Returns the columns of {@code order}. */
  public static List<String> listColumns(List<SortKey> order) {
    return order.stream().map(SortKey::column).toList();
  }

  /** Returns {@code order}, followed by those of {@code columns} that it lacks. */
  public static List<SortKey> appendColumns(List<SortKey> order, List<String> columns) {
    List<String> sortedColumns = listColumns(order);
    return Stream.concat(
            order.stream(),
            columns.stream()
                .filter(column -> !sortedColumns.contains(column))
                .map(column -> new SortKey(column, false, false)))
        .toList();
  }

  /** Returns {@code order} over the columns that {@code newNames} maps its columns to. */
  static List<SortKey> renameColumns(List<SortKey> order, Map<String, String> newNames) {
    return order.stream()
        .map(
            key ->
                new SortKey(
                    requireNonNull(newNames.get(key.column())),
                    key.isDescending(),
                    key.isNullsFirst()))
        .toList();
  }

  /** Returns the syntax tree of this term. */
  public OrderKey toTree() {
    return new OrderKey(
        new ColumnReference(column),
        isDescending ? OrderKey.Direction.DESCENDING : OrderKey.Direction.ASCENDING,
        isNullsFirst ? OrderKey.NullOrder.NULLS_FIRST : OrderKey.NullOrder.NULLS_LAST);
  }

  /** Returns a key that sorts {@code column} as {@code key} sorts its expression. */
  public static SortKey of(String column, OrderKey key) {
    return new SortKey(
        column, key.isDescending(), key.nullOrder() == OrderKey.NullOrder.NULLS_FIRST);
  }

  /** Returns the SQL of this term. */
  public String formatTerm() {
    return column + (isDescending ? " DESC" : "") + (isNullsFirst ? " NULLS FIRST" : " NULLS LAST");
  }

  /** Returns the argument of {@code create_sort_key} that follows the value of {@code key}. */
  public static String formatModifiers(OrderKey key) {
    return "'"
        + (key.isDescending() ? "DESC" : "ASC")
        + (key.nullOrder() == OrderKey.NullOrder.NULLS_FIRST ? " NULLS FIRST'" : " NULLS LAST'");
  }
}
