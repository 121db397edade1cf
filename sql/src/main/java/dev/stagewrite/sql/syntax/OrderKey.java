package dev.stagewrite.sql.syntax;

/** A key of an ORDER BY. */
public record OrderKey(SqlExpression expression, Direction direction, NullOrder nullOrder) {
  /** The direction that the text states. */
  public enum Direction {
    ORDER_DEFAULT,
    ASCENDING,
    DESCENDING
  }

  /** The position of NULL that the text states. */
  public enum NullOrder {
    ORDER_DEFAULT,
    NULLS_FIRST,
    NULLS_LAST
  }

  public OrderKey withExpression(SqlExpression newExpression) {
    return new OrderKey(newExpression, direction, nullOrder);
  }

  public boolean isDescending() {
    return direction == Direction.DESCENDING;
  }

  /** Returns the key that sorts in the opposite order. */
  public OrderKey reverseOrder() {
    return new OrderKey(
        expression,
        isDescending() ? Direction.ASCENDING : Direction.DESCENDING,
        nullOrder == NullOrder.NULLS_FIRST ? NullOrder.NULLS_LAST : NullOrder.NULLS_FIRST);
  }
}
