package dev.stagewrite.sql.syntax;

import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Star;
import java.util.List;

/**
 * A select item or an argument.
 *
 * @param alias empty if the item has no alias, or the argument no name
 */
public record Item(String alias, SqlExpression expression) {
  public Item(SqlExpression expression) {
    this("", expression);
  }

  public static List<SqlExpression> listExpressions(List<Item> items) {
    return items.stream().map(Item::expression).toList();
  }

  /** Returns whether {@code reference} is the unqualified name of this item's alias. */
  public boolean isReferencedBy(SqlNode reference) {
    return reference instanceof ColumnReference column
        && column.path().size() == 1
        && column.getName().equalsIgnoreCase(alias);
  }

  /**
   * Returns whether this select item is one column without an alias. The star of {@code count(*)}
   * or of a subquery does not repeat the item.
   */
  public boolean isUnnamedColumn() {
    return alias.isEmpty()
        && expression.findOwnNodes(Star.class).size()
            == expression.findOwnNodes(Call.class).stream()
                .filter(call -> call.findCountedStar().isPresent())
                .count();
  }
}
