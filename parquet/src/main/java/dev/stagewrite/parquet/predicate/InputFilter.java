package dev.stagewrite.parquet.predicate;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.stagewrite.engine.Sql;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * The stored form of a condition that the query applies to every row of an input. Files, row groups
 * and rows that cannot satisfy it may be skipped; the query still applies it to the other rows.
 *
 * @param column a top-level column, compared without a cast or a collation; empty for AND and OR
 * @param values constants of the column's type, as DuckDB casts them to VARCHAR
 * @param operands those of AND and OR
 */
public record InputFilter(
    String column,
    Operator operator,
    List<String> values,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<InputFilter> operands) {
  /** How the column is compared with the values, or how the operands are combined. */
  public enum Operator {
    EQ,
    LT,
    LE,
    GT,
    GE,
    IN,
    IS_NULL,
    IS_NOT_NULL,
    AND,
    OR
  }

  /** Replaces the list that JSON omits by an empty one. */
  public InputFilter {
    operands = Objects.requireNonNullElse(operands, List.of());
  }

  /** Describes a comparison. */
  public InputFilter(String column, Operator operator, List<String> values) {
    this(column, operator, values, List.of());
  }

  /** Combines {@code operands} with AND or OR. */
  public static InputFilter combineFilters(Operator operator, List<InputFilter> operands) {
    return operands.size() == 1
        ? operands.get(0)
        : new InputFilter("", operator, List.of(), operands);
  }

  /** Returns the condition in SQL. DuckDB casts each constant to its column's type. */
  public String formatCondition() {
    String name = Sql.quoteIdentifier(column);
    String constants =
        values.stream().map(Sql::quoteLiteral).collect(Collectors.joining(", ", "(", ")"));
    return switch (operator) {
      case EQ, IN -> name + " IN " + constants;
      case LT -> name + " < " + constants;
      case LE -> name + " <= " + constants;
      case GT -> name + " > " + constants;
      case GE -> name + " >= " + constants;
      case IS_NULL -> name + " IS NULL";
      case IS_NOT_NULL -> name + " IS NOT NULL";
      case AND, OR ->
          operands.isEmpty()
              ? String.valueOf(operator == Operator.AND)
              : operands.stream()
                  .map(InputFilter::formatCondition)
                  .collect(Collectors.joining(" " + operator + " ", "(", ")"));
    };
  }
}
