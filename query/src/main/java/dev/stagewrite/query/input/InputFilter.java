package dev.stagewrite.query.input;

import java.util.List;

/**
 * A condition that the query applies to every row of an input. Files and row groups in which no row
 * can satisfy it are skipped; the query still applies it to the other rows.
 *
 * @param column a top-level column, compared without a cast or a collation
 * @param values constants of the column's type, as DuckDB casts them to VARCHAR
 */
public record InputFilter(String column, Operator operator, List<String> values) {
  /** How the column is compared with the values. */
  public enum Operator {
    EQ,
    LT,
    LE,
    GT,
    GE,
    IN,
    IS_NULL,
    IS_NOT_NULL
  }
}
