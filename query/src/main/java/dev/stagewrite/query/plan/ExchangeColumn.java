package dev.stagewrite.query.plan;

import dev.stagewrite.query.engine.Column;

/**
 * A column of an exchange.
 *
 * @param typedNull a SQL expression for a NULL of the column's type. Unlike a type name, it can
 *     state a collation or the signature of an aggregate state.
 */
public record ExchangeColumn(String name, String typedNull) {
  /** Returns the exchange column with the name and type of {@code column}. */
  public static ExchangeColumn of(Column column) {
    return new ExchangeColumn(column.name(), "CAST(NULL AS " + column.type() + ")");
  }
}
