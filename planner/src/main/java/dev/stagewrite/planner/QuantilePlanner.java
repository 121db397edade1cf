package dev.stagewrite.planner;

import static dev.stagewrite.sql.relation.Expression.ofColumn;
import static java.util.Objects.requireNonNull;

import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.sql.relation.Aggregate;
import dev.stagewrite.sql.relation.AggregateCall;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.ExpressionFactory;
import dev.stagewrite.sql.relation.Window;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Divides exact quantiles. {@link RangeWindowPlanner} numbers the values of each group, so that a
 * partial aggregate can select the two that a quantile lies between.
 */
final class QuantilePlanner {
  /** A list of up to this many values reproduces the weights of an interpolation. */
  private static final BigInteger MAXIMUM_DENOMINATOR = BigInteger.valueOf(10_000);

  /** DuckDB's ORDER BY, {@code create_sort_key} and quantiles disagree on the order of these. */
  private static final Set<SqlType.Kind> AMBIGUOUSLY_ORDERED_KINDS =
      Set.of(
          SqlType.Kind.INTERVAL,
          SqlType.Kind.TIMETZ,
          SqlType.Kind.BIT,
          SqlType.Kind.VARIANT,
          SqlType.Kind.OTHER);

  private final PlanningContext context;
  private final ExpressionFactory factory;
  private final Aggregate aggregate;
  private final Subplan input;
  private final Map<String, Expression> values = new LinkedHashMap<>();
  private final Map<String, Expression> windowCalls = new LinkedHashMap<>();
  private final Map<String, Ranking> rankingsBySql = new HashMap<>();
  private final Map<String, AggregateCall> calls = new LinkedHashMap<>();
  private final Map<String, Expression> results = new LinkedHashMap<>();

  /**
   * The columns of one argument.
   *
   * @param number a row's position in the order of {@code value}, from 1, with NULLs last
   * @param count the number of values in the row's group
   * @param groupCount that number, as a column of the aggregate
   */
  private record Ranking(String value, String number, String count, String groupCount) {}

  private QuantilePlanner(PlanningContext context, Aggregate aggregate, Subplan input) {
    this.context = context;
    this.factory = context.factory();
    this.aggregate = aggregate;
    this.input = input;
  }

  /** Returns empty unless {@code aggregate} has a quantile, and all its calls can be divided. */
  static Optional<Subplan> planAggregate(
      PlanningContext context, ExchangePlanner exchanges, Aggregate aggregate, Subplan input) {
    // Numbering the values changes the order of the rows.
    if (aggregate.isVolatile()
        || aggregate.isOrderSensitive()
        || context.statement().hasCollation()
        || aggregate.calls().values().stream().noneMatch(QuantilePlanner::isQuantile)) {
      return Optional.empty();
    }
    return new QuantilePlanner(context, aggregate, input).planCalls(exchanges);
  }

  private static boolean isQuantile(AggregateCall call) {
    return Set.of("median", "quantile", "quantile_disc", "quantile_cont").contains(call.name());
  }

  private Optional<Subplan> planCalls(ExchangePlanner exchanges) {
    for (Map.Entry<String, AggregateCall> entry : aggregate.calls().entrySet()) {
      if (isQuantile(entry.getValue())) {
        Optional<Expression> result = rewriteCall(entry.getValue());
        if (result.isEmpty()) {
          return Optional.empty();
        }
        results.put(entry.getKey(), result.get());
      } else {
        calls.put(entry.getKey(), entry.getValue());
      }
    }
    List<String> keys = aggregate.keys();
    List<String> otherColumns = new ArrayList<>(aggregate.listColumns());
    otherColumns.removeAll(results.keySet());
    Set<String> readColumns = new LinkedHashSet<>(keys);
    calls.values().forEach(call -> readColumns.addAll(call.toExpression().getColumns()));
    readColumns.retainAll(input.root().listColumns());
    Subplan rows = input.selectColumns(List.copyOf(readColumns), values);
    Subplan numbered =
        new RangeWindowPlanner(context, exchanges)
            .planWindow(new Window(rows.root(), keys, windowCalls, List.of()), rows);
    return new AggregatePlanner(factory, exchanges)
        .planReduced(new Aggregate(numbered.root(), keys, calls, List.of()), numbered)
        .map(groups -> groups.selectColumns(otherColumns, results));
  }

  private Optional<Expression> rewriteCall(AggregateCall call) {
    if (call.isDistinct() || call.exportsState() || !call.orderTerms().isEmpty()) {
      return Optional.empty();
    }
    Expression value = call.maskValue(call.arguments().get(0));
    if (Subplans.describeValue(context, input, value)
        .containsType(part -> AMBIGUOUSLY_ORDERED_KINDS.contains(part.getKind()))) {
      return Optional.empty();
    }
    Ranking ranking = rankValues(value);
    if (call.name().equals("median")) {
      return Optional.of(interpolateInList(ranking, new BigDecimal("0.5"), "'median'"));
    }
    Expression argument = call.arguments().get(1);
    SqlType type = context.engine().describeQuery("SELECT " + argument.getSql()).get(0).type();
    boolean isList = !type.getChildren().isEmpty();
    boolean isDecimal = type.containsType(part -> part.getKind() == SqlType.Kind.DECIMAL);
    List<String> fractions =
        context
            .engine()
            .query(
                "SELECT unnest(%s)::VARCHAR"
                    .formatted(isList ? argument.getSql() : "[" + argument.getSql() + "]"),
                row -> row.getString(1));
    // One minus sign, even that of -0.0, makes all fractions count from the largest value.
    Ranking directed =
        fractions.stream().anyMatch(text -> text.startsWith("-"))
            ? reverseRanking(ranking)
            : ranking;
    List<Expression> items = new ArrayList<>();
    for (String text : fractions) {
      BigDecimal fraction = new BigDecimal(text);
      (call.name().equals("quantile_cont")
              ? interpolateValues(directed, fraction)
              : Optional.of(selectDiscreteValue(directed, fraction.abs(), isDecimal)))
          .ifPresent(items::add);
    }
    if (items.isEmpty() || items.size() < fractions.size()) {
      return Optional.empty();
    }
    Expression list =
        Expression.of(
            "[" + String.join(", ", Collections.nCopies(items.size(), "%s")) + "]",
            items.toArray(Expression[]::new));
    return Optional.of(
        isList
            ? Expression.of("CASE WHEN %s > 0 THEN %s END", ofColumn(ranking.groupCount()), list)
            : items.get(0));
  }

  private Ranking rankValues(Expression value) {
    return rankingsBySql.computeIfAbsent(
        value.getSql(),
        unused -> {
          Ranking ranking =
              new Ranking(
                  factory.createColumn(),
                  factory.createColumn(),
                  factory.createColumn(),
                  factory.createColumn());
          values.put(ranking.value(), value);
          windowCalls.put(
              ranking.number(), parseCall("row_number()", ranking, "UNBOUNDED PRECEDING"));
          windowCalls.put(
              ranking.count(),
              parseCall(
                  "count(" + ranking.value() + ")",
                  ranking,
                  "BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING"));
          calls.put(ranking.groupCount(), AggregateCall.of("count", ranking.value()));
          return ranking;
        });
  }

  private Expression parseCall(String function, Ranking ranking, String frame) {
    return factory.createExpression(
        factory.parseExpression(
            "%s OVER (ORDER BY %s ASC NULLS LAST ROWS %s)"
                .formatted(function, ranking.value(), frame)));
  }

  private static Ranking reverseRanking(Ranking ranking) {
    return new Ranking(
        ranking.value(),
        "(%s + 1 - %s)".formatted(ranking.count(), ranking.number()),
        ranking.count(),
        ranking.groupCount());
  }

  /** Returns the value at a position from 1, which {@code template} computes from the count. */
  private Expression selectValue(Ranking ranking, String template) {
    String column = factory.createColumn();
    Expression condition =
        factory.createExpression(
            factory.parseExpression(
                ranking.number() + " = " + template.formatted(ranking.count())));
    calls.put(column, AggregateCall.of("min", ranking.value()).addFilter(condition));
    return ofColumn(column);
  }

  private Expression selectDiscreteValue(Ranking ranking, BigDecimal fraction, boolean isDecimal) {
    String literal = fraction.toPlainString();
    return selectValue(
        ranking,
        isDecimal
            ? "greatest(1, ceil(%1$s::DECIMAL(38, 0) * " + literal + "))"
            : "greatest(1, %1$s - floor(%1$s - %1$s * '" + literal + "'::DOUBLE))");
  }

  /** Returns empty if the result could differ from DuckDB's in its last digit. */
  private Optional<Expression> interpolateValues(Ranking ranking, BigDecimal fraction) {
    SqlType type =
        Subplans.describeValue(context, input, requireNonNull(values.get(ranking.value())));
    if (type.isInteger() || type.getKind() == SqlType.Kind.DOUBLE) {
      String index = "((%1$s - 1) * '" + fraction.abs().toPlainString() + "'::DOUBLE)";
      Expression groupIndex = Expression.of(index, ofColumn(ranking.groupCount()));
      return Optional.of(
          Expression.of(
              "CASE WHEN %3$s = 0 THEN %1$s::DOUBLE ELSE %1$s::DOUBLE * (1 - %3$s) + %2$s::DOUBLE * %3$s END",
              selectValue(ranking, "1 + floor" + index),
              selectValue(ranking, "1 + ceil" + index),
              Expression.of("(%1$s - floor(%1$s))", groupIndex)));
    }
    // The weights of a binary fraction are exact, and the query proves the digits of a decimal.
    BigInteger denominator = getDenominator(fraction);
    return denominator.compareTo(MAXIMUM_DENOMINATOR) <= 0
            && (denominator.bitCount() == 1 || type.getKind() == SqlType.Kind.DECIMAL)
        ? Optional.of(
            interpolateInList(ranking, fraction, "'quantile_cont', " + fraction.toPlainString()))
        : Optional.empty();
  }

  /**
   * Lets DuckDB interpolate any type, in a short list of copies of the two values. Its length has
   * the count's remainder by the fraction's denominator, so their weights stay the same.
   */
  private Expression interpolateInList(Ranking ranking, BigDecimal fraction, String function) {
    BigInteger denominator = getDenominator(fraction);
    String scaling =
        " * %s // %s"
            .formatted(
                fraction.abs().multiply(new BigDecimal(denominator)).toBigIntegerExact(),
                denominator);
    Expression lastIndex =
        Expression.of("((%s - 1) %% " + denominator + ")", ofColumn(ranking.groupCount()));
    return Expression.of(
        "list_aggregate(list_transform(generate_series(0, %3$s), lambda _index: CASE WHEN _index <= %3$s"
            + scaling
            + " THEN %1$s ELSE %2$s END), "
            + function
            + ")",
        selectValue(ranking, "1 + (%1$s - 1)" + scaling),
        selectValue(ranking, "2 + (%1$s - 1)" + scaling),
        lastIndex);
  }

  private static BigInteger getDenominator(BigDecimal fraction) {
    BigDecimal scaled = fraction.setScale(Math.max(0, fraction.scale()));
    BigInteger power = BigInteger.TEN.pow(scaled.scale());
    return power.divide(power.gcd(scaled.unscaledValue()));
  }
}
