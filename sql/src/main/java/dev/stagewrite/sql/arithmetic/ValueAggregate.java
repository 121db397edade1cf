package dev.stagewrite.sql.arithmetic;

import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.OrderKey;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * A quantile over rows or a window, or any aggregate over a list, in any of DuckDB's notations. It
 * creates other aggregates of the same values.
 *
 * @param call has the DISTINCT, FILTER, ORDER BY and OVER clauses
 * @param name the aggregate's name without a prefix, such as {@code median} for {@code list_median}
 * @param values an expression for each row, or the list
 * @param parameters the remaining arguments, such as a quantile's fraction
 */
record ValueAggregate(
    Call call, String name, boolean isList, SqlExpression values, List<SqlExpression> parameters) {
  static final String INTERPOLATING_FUNCTIONS = "median|quantile_cont|mad";

  /** These take the name of an aggregate as their second argument. */
  static final String LIST_FUNCTIONS = "aggregate|(list|array)_(aggr|aggregate)";

  private static final Pattern INTERPOLATING_PATTERN = Pattern.compile(INTERPOLATING_FUNCTIONS);
  private static final Pattern LIST_PATTERN = Pattern.compile(LIST_FUNCTIONS);

  static Optional<ValueAggregate> find(Call call) {
    List<SqlExpression> operands = new ArrayList<>(call.listOperands());
    String name = call.getName();
    boolean isList = true;
    if (LIST_PATTERN.matcher(name).matches() && operands.size() > 1) {
      name =
          operands.remove(1).findLiteral(Literal.Kind.STRING).orElse("").toLowerCase(Locale.ROOT);
    } else if (call.hasName("list_avg", "list_median", "list_mad")) {
      name = name.substring("list_".length());
    } else if (INTERPOLATING_PATTERN.matcher(name).matches()) {
      isList = false;
      // WITHIN GROUP has the values in its ORDER BY.
      if (name.equals("quantile_cont") && operands.size() == 1 && !call.orderKeys().isEmpty()) {
        operands.add(0, call.orderKeys().get(0).expression());
      }
    } else {
      return Optional.empty();
    }
    return operands.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new ValueAggregate(
                call, name, isList, operands.get(0), operands.subList(1, operands.size())));
  }

  boolean isInterpolating() {
    return INTERPOLATING_PATTERN.matcher(name).matches();
  }

  SqlExpression getFraction() {
    return parameters.get(0);
  }

  /** Returns this aggregate over {@code template} of each value. */
  ValueAggregate mapValues(QueryEditor editor, String template) {
    return new ValueAggregate(
        call,
        name,
        isList,
        editor.createExpression(
            isList
                ? "list_transform($1, lambda element: " + template.replace("$1", "element") + ")"
                : template,
            values),
        parameters);
  }

  /** Returns a call of an aggregate whose result does not depend on the order of the values. */
  Call createCall(String functionName, SqlExpression... functionParameters) {
    List<SqlExpression> operands = new ArrayList<>(List.of(values));
    if (isList) {
      operands.add(Literal.ofString(functionName));
    }
    operands.addAll(List.of(functionParameters));
    return call.withPath(List.of(isList ? "list_aggregate" : functionName))
        .withArguments(operands.stream().map(Item::new).toList())
        .withOrderKeys(List.of());
  }

  /** Returns the list of the values in ascending order, with the NULLs last. */
  SqlExpression createSortedList(QueryEditor editor) {
    return isList
        ? editor.createExpression("list_sort($1, 'ASC', 'NULLS LAST')", values)
        : createCall("list")
            .withOrderKeys(
                List.of(
                    new OrderKey(
                        values, OrderKey.Direction.ASCENDING, OrderKey.NullOrder.NULLS_LAST)));
  }

  boolean isDescending() {
    return call.orderKeys().stream().limit(1).anyMatch(OrderKey::isDescending);
  }

  /** Keeps the direction of the ORDER BY, which reverses {@code fraction}. */
  Call createQuantile(String functionName, SqlExpression fraction) {
    Call quantile = createCall(functionName, fraction);
    return isDescending()
        ? quantile.withOrderKeys(List.of(call.orderKeys().get(0).withExpression(values)))
        : quantile;
  }

  /** Returns {@code template} of the two middle values. A negative fraction counts from the end. */
  SqlExpression createMedian(QueryEditor editor, String template) {
    return editor.createExpression(
        template,
        createCall("quantile_disc", new Literal(Literal.Kind.NUMERIC, "0.5")),
        createCall("quantile_disc", new Literal(Literal.Kind.NUMERIC, "-0.5")));
  }
}
