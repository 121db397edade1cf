package dev.stagewrite.plan;

import dev.stagewrite.engine.Column;

/**
 * A column of an exchange.
 *
 * @param typedNull a SQL expression for a NULL of the column's type. Unlike a type name, it can
 *     state a collation or the signature of an aggregate state.
 */
public record ExchangeColumn(String name, String typedNull) {
  private static final String CAST_PREFIX = "CAST(NULL AS ";

  /** Returns the exchange column with the name and type of {@code column}. */
  public static ExchangeColumn of(Column column) {
    return new ExchangeColumn(column.name(), CAST_PREFIX + column.type() + ")");
  }

  /** Returns an expression that gives {@code valueSql} the column's type. */
  public String formatCast(String valueSql) {
    // cast_to_type refuses a type that contains the type NULL.
    return typedNull.startsWith(CAST_PREFIX)
        ? "CAST(" + valueSql + " AS " + typedNull.substring(CAST_PREFIX.length())
        : "cast_to_type(" + valueSql + ", " + typedNull + ")";
  }
}
