package dev.stagewrite.sql.relation;

import dev.stagewrite.engine.Sql;
import dev.stagewrite.sql.analysis.OrderSensitiveAggregate;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A call of an aggregate function.
 *
 * @param exportsState whether it returns the function's state in place of its result
 */
public record AggregateCall(
    String name,
    List<Expression> arguments,
    boolean isDistinct,
    List<Expression> orderTerms,
    @Nullable Expression filter,
    boolean exportsState) {
  /** The functions whose result follows the order of their rows. */
  public static final Set<String> ORDER_SENSITIVE_FUNCTIONS = OrderSensitiveAggregate.NAMES;

  /** Returns a call of {@code name} on {@code columns}, without modifiers. */
  public static AggregateCall of(String name, String... columns) {
    return new AggregateCall(
        name, Stream.of(columns).map(Expression::ofColumn).toList(), false, List.of(), null, false);
  }

  /** Returns this call, restricted to the rows that satisfy {@code condition}. */
  public AggregateCall addFilter(Expression condition) {
    return new AggregateCall(
        name,
        arguments,
        isDistinct,
        orderTerms,
        filter == null ? condition : Expression.of("(%s AND %s)", filter, condition),
        exportsState);
  }

  /** Returns {@code value} for the rows that pass the filter, and NULL for the others. */
  public Expression maskValue(Expression value) {
    return filter == null ? value : Expression.of("CASE WHEN %s THEN %s END", filter, value);
  }

  /** Returns whether the result follows the order in which the rows arrive. */
  public boolean isOrderSensitive() {
    return orderTerms.isEmpty() && ORDER_SENSITIVE_FUNCTIONS.contains(name);
  }

  /** Returns the whole call. */
  public Expression toExpression() {
    Expression call =
        Expression.combineOperands(
            arguments,
            texts ->
                Sql.quoteIdentifier(name)
                    + (isDistinct ? "(DISTINCT " : "(")
                    + String.join(", ", texts));
    Expression order =
        Expression.combineOperands(
            orderTerms, texts -> texts.isEmpty() ? "" : " ORDER BY " + String.join(", ", texts));
    String suffix = exportsState ? " EXPORT_STATE" : "";
    return filter == null
        ? Expression.of("%s%s)" + suffix, call, order)
        : Expression.of("%s%s) FILTER (WHERE %s)" + suffix, call, order, filter);
  }
}
