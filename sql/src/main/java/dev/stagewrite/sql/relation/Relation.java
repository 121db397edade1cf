package dev.stagewrite.sql.relation;

import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The result of a query.
 *
 * @param columns the operator's columns that the query returns, by position; a name may repeat
 * @param order the order that the query asks for. Only an operator that needs it sorts the rows.
 */
public record Relation(Operator operator, List<String> columns, List<SortKey> order) {
  /** Returns the same columns and order of another operator. */
  public Relation mapOperator(UnaryOperator<Operator> mapper) {
    return new Relation(mapper.apply(operator), columns, order);
  }

  /** Returns the returned columns and those of the order. */
  public List<String> listRequiredColumns() {
    return Operator.mergeColumns(columns, SortKey.listColumns(order));
  }
}
