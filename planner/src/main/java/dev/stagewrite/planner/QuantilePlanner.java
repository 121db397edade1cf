package dev.stagewrite.planner;

import static dev.stagewrite.sql.relation.Expression.ofColumn;

import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.sql.relation.Aggregate;
import dev.stagewrite.sql.relation.AggregateCall;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.ExpressionFactory;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Window;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Divides exact quantiles. {@link RangeWindowPlanner} numbers the values of each group, so that a
 * partial aggregate can collect the few beside each quantile. A row is repeated for each argument,
 * so that one window numbers them all.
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
  private final List<Argument> arguments = new ArrayList<>();
  private final Map<String, String> fractionsBySearch = new HashMap<>();

  /** The column of the values of each type, and that of their count in a row's group. */
  private final Map<SqlType, ValueColumns> columnsByType = new LinkedHashMap<>();

  /** The column with the index in {@link #arguments} of a row's value. */
  private final String argumentIndex;

  private final String number;
  private final Map<String, AggregateCall> calls = new LinkedHashMap<>();
  private final Map<String, Integer> argumentIndexesByCall = new HashMap<>();
  private final Map<String, Expression> results = new LinkedHashMap<>();

  /**
   * The columns that search the fractions for each numbered row, in order of their dependencies.
   */
  private final List<Map<String, Expression>> searchSteps = new ArrayList<>();

  private final Map<String, Expression> candidateLists = new LinkedHashMap<>();
  private final Map<String, Expression> selectedLists = new LinkedHashMap<>();

  /** The columns of a group's count, and of the lists of the values beside its quantiles. */
  private record Candidates(String count, String numbers, String values) {}

  /**
   * The columns of one argument.
   *
   * @param number a row's position in the order of {@code value}, from 1, with NULLs last
   * @param count the number of values in the row's group
   * @param groupCount that number, as a column of the aggregate
   * @param index the argument's index in {@link #arguments}
   */
  private record Ranking(String value, String number, String count, String groupCount, int index) {}

  private record ValueColumns(String value, String count) {}

  /** A distinct first argument of the quantiles. */
  private record Argument(Expression value, Ranking ranking) {}

  private QuantilePlanner(PlanningContext context, Aggregate aggregate, Subplan input) {
    this.context = context;
    this.factory = context.factory();
    this.aggregate = aggregate;
    this.input = input;
    argumentIndex = factory.createColumn();
    number = factory.createColumn();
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
      }
    }
    List<String> keys = aggregate.keys();
    List<String> otherColumns = new ArrayList<>(aggregate.listColumns());
    otherColumns.removeAll(results.keySet());
    Set<String> readColumns = new LinkedHashSet<>(keys);
    aggregate
        .calls()
        .forEach(
            (column, call) -> {
              if (!isQuantile(call)) {
                calls.put(column, call);
                readColumns.addAll(call.toExpression().getColumns());
              }
            });
    readColumns.retainAll(input.root().listColumns());
    List<String> windowKeys = new ArrayList<>(keys);
    if (arguments.size() > 1) {
      windowKeys.add(argumentIndex);
      calls.replaceAll(
          (column, call) ->
              call.addFilter(testIndex(argumentIndexesByCall.getOrDefault(column, 0))));
    }
    Subplan rows = selectValueRows(List.copyOf(readColumns));
    Subplan numbered =
        new RangeWindowPlanner(context, exchanges)
            .planWindow(new Window(rows.root(), windowKeys, createWindowCalls(), List.of()), rows);
    for (Map<String, Expression> step : searchSteps) {
      numbered = Subplans.addColumns(numbered, step);
    }
    return new AggregatePlanner(factory, exchanges)
        .planReduced(new Aggregate(numbered.root(), keys, calls, List.of()), numbered)
        .map(groups -> Subplans.addColumns(groups, candidateLists))
        .map(groups -> Subplans.addColumns(groups, selectedLists))
        .map(groups -> groups.selectColumns(otherColumns, results));
  }

  static boolean isAmbiguouslyOrdered(SqlType type) {
    return type.containsType(part -> AMBIGUOUSLY_ORDERED_KINDS.contains(part.getKind()));
  }

  private Optional<Expression> rewriteCall(AggregateCall call) {
    if (call.isDistinct() || call.exportsState() || !call.orderTerms().isEmpty()) {
      return Optional.empty();
    }
    Expression value = call.maskValue(call.arguments().get(0));
    SqlType valueType = Subplans.describeValue(context, input, value);
    // DuckDB's CASE fails for a fixed-size array.
    if (isAmbiguouslyOrdered(valueType)
        || valueType.containsType(part -> part.getKind() == SqlType.Kind.ARRAY)) {
      return Optional.empty();
    }
    Ranking ranking = rankValues(value, valueType);
    if (call.name().equals("median")) {
      List<BigDecimal> half = List.of(new BigDecimal("0.5"));
      return Optional.of(
          Expression.of(
              "%s[1]",
              interpolateInLists(collectCandidates(ranking, half), half, unused -> "'median'")));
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
    if (fractions.isEmpty()) {
      return Optional.empty();
    }
    List<BigDecimal> signed = fractions.stream().map(BigDecimal::new).toList();
    Candidates candidates = collectCandidates(directed, signed);
    return (call.name().equals("quantile_cont")
            ? interpolateValues(candidates, valueType, signed)
            : Optional.of(selectDiscreteValues(candidates, signed, isDecimal)))
        .map(
            list ->
                isList
                    ? Expression.of(
                        "CASE WHEN %s > 0 THEN %s END", ofColumn(ranking.groupCount()), list)
                    : Expression.of("%s[1]", list));
  }

  private Ranking rankValues(Expression value, SqlType type) {
    for (Argument argument : arguments) {
      if (argument.value().getSql().equals(value.getSql())) {
        return argument.ranking();
      }
    }
    ValueColumns columns =
        columnsByType.computeIfAbsent(
            type, unused -> new ValueColumns(factory.createColumn(), factory.createColumn()));
    Ranking ranking =
        new Ranking(
            columns.value(), number, columns.count(), factory.createColumn(), arguments.size());
    calls.put(ranking.groupCount(), AggregateCall.of("count", ranking.value()));
    argumentIndexesByCall.put(ranking.groupCount(), ranking.index());
    arguments.add(new Argument(value, ranking));
    return ranking;
  }

  private Expression testIndex(int index) {
    return parseExpression(argumentIndex + " = " + index);
  }

  /**
   * Returns a row for each argument of each input row. It has the value in the column of its type,
   * and NULL in those of the other types.
   */
  private Subplan selectValueRows(List<String> columns) {
    Map<String, Expression> values = new LinkedHashMap<>();
    if (arguments.size() == 1) {
      values.put(arguments.get(0).ranking().value(), arguments.get(0).value());
      return input.selectColumns(columns, values);
    }
    Map<String, String> branchesByColumn = new LinkedHashMap<>();
    for (Argument argument : arguments) {
      String column = addColumn(values, argument.value());
      branchesByColumn.merge(
          argument.ranking().value(),
          " WHEN %s = %s THEN %s".formatted(argumentIndex, argument.ranking().index(), column),
          String::concat);
    }
    Map<String, Expression> items = new LinkedHashMap<>();
    branchesByColumn.forEach(
        (column, branches) -> items.put(column, parseExpression("CASE" + branches + " END")));
    Subplan repeated =
        Subplans.addColumns(
            input.selectColumns(columns, values),
            Map.of(
                argumentIndex,
                parseExpression("unnest(range(%s)::INTEGER[])".formatted(arguments.size()))));
    Subplan rows =
        repeated.selectColumns(Operator.mergeColumns(columns, List.of(argumentIndex)), items);
    return rows.withEstimate(rows.estimate().scaleRows(arguments.size()));
  }

  private Map<String, Expression> createWindowCalls() {
    String order =
        columnsByType.values().stream()
            .map(columns -> columns.value() + " ASC NULLS LAST")
            .collect(Collectors.joining(", "));
    Map<String, Expression> windowCalls = new LinkedHashMap<>();
    windowCalls.put(
        number,
        parseExpression(
            "row_number() OVER (ORDER BY %s ROWS UNBOUNDED PRECEDING)".formatted(order)));
    for (ValueColumns columns : columnsByType.values()) {
      windowCalls.put(
          columns.count(),
          parseExpression(
              "count(%s) OVER (ORDER BY %s ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)"
                  .formatted(columns.value(), order)));
    }
    return windowCalls;
  }

  private static Ranking reverseRanking(Ranking ranking) {
    return new Ranking(
        ranking.value(),
        "(%s + 1 - %s)".formatted(ranking.count(), ranking.number()),
        ranking.count(),
        ranking.groupCount(),
        ranking.index());
  }

  /** Collects the values whose position is within 2 of a quantile's, in one aggregate. */
  private Candidates collectCandidates(Ranking ranking, List<BigDecimal> fractions) {
    String position = "(" + ranking.number() + " - 0.5::DOUBLE)";
    Expression condition =
        parseExpression(
            "abs(%s - %s * %s) <= 2"
                .formatted(
                    position,
                    ranking.count(),
                    fractionsBySearch.computeIfAbsent(
                        position + ranking.count() + fractions,
                        unused -> findNearestFraction(position, ranking.count(), fractions))));
    Expression pair =
        parseExpression("{'number': %s, 'value': %s}".formatted(ranking.number(), ranking.value()));
    String pairs = factory.createColumn();
    calls.put(
        pairs,
        new AggregateCall(
            SplitAggregate.UNORDERED_LIST, List.of(pair), false, List.of(), condition, false));
    argumentIndexesByCall.put(pairs, ranking.index());
    String template = "list_transform(%s, lambda _pair: _pair['";
    return new Candidates(
        ranking.groupCount(),
        addColumn(candidateLists, Expression.of(template + "number'])", ofColumn(pairs))),
        addColumn(candidateLists, Expression.of(template + "value'])", ofColumn(pairs))));
  }

  /** Returns the SQL of the fraction nearest to {@code position / count}, by a binary search. */
  private String findNearestFraction(String position, String count, List<BigDecimal> fractions) {
    List<BigDecimal> sorted =
        new ArrayList<>(fractions.stream().map(BigDecimal::abs).sorted().distinct().toList());
    while (Integer.bitCount(sorted.size()) > 1) {
      sorted.add(sorted.get(sorted.size() - 1));
    }
    String index = "1";
    for (int width = sorted.size(), level = 0; width > 1; width /= 2, level++) {
      List<BigDecimal> doubledMidpoints = new ArrayList<>();
      for (int middle = width / 2; middle < sorted.size(); middle += width) {
        doubledMidpoints.add(sorted.get(middle - 1).add(sorted.get(middle)));
      }
      if (searchSteps.size() == level) {
        searchSteps.add(new LinkedHashMap<>());
      }
      String step =
          "2 * %1$s - (2 * %2$s < %3$s * %4$s[%1$s])::INTEGER"
              .formatted(index, position, count, formatDoubles(doubledMidpoints));
      index = addColumn(searchSteps.get(level), parseExpression(step));
    }
    return formatDoubles(sorted) + "[" + index + "]";
  }

  private Expression parseExpression(String sql) {
    return factory.createExpression(factory.parseExpression(sql));
  }

  private String addColumn(Map<String, Expression> items, Expression value) {
    String column = factory.createColumn();
    items.put(column, value);
    return column;
  }

  private static String formatList(List<BigDecimal> fractions, Function<BigDecimal, ?> formatter) {
    return fractions.stream()
        .map(fraction -> formatter.apply(fraction.abs()).toString())
        .collect(Collectors.joining(", ", "[", "]"));
  }

  private static String formatDoubles(List<BigDecimal> fractions) {
    return "('" + formatList(fractions, BigDecimal::toPlainString) + "'::DOUBLE[])";
  }

  /**
   * Returns a list with a value for each {@code _item} of the list {@code itemsSql}. {@code
   * template} computes its position, from 1, from that item and the count.
   */
  private Expression selectValues(Candidates candidates, String itemsSql, String template) {
    return ofColumn(
        addColumn(
            selectedLists,
            Expression.of(
                "list_transform(%s, lambda _item: %%2$s[list_position(%%3$s, (%s)::BIGINT)])"
                    .formatted(itemsSql, template),
                ofColumn(candidates.count()),
                ofColumn(candidates.values()),
                ofColumn(candidates.numbers()))));
  }

  private Expression selectDiscreteValues(
      Candidates candidates, List<BigDecimal> fractions, boolean isDecimal) {
    return isDecimal
        ? selectValues(
            candidates,
            formatList(fractions, BigDecimal::toPlainString),
            "greatest(1, ceil(%1$s::DECIMAL(38, 0) * _item))")
        : selectValues(
            candidates, formatDoubles(fractions), "greatest(1, %1$s - floor(%1$s - %1$s * _item))");
  }

  /** Returns empty if a result could differ from DuckDB's in its last digit. */
  private Optional<Expression> interpolateValues(
      Candidates candidates, SqlType type, List<BigDecimal> fractions) {
    if (type.isInteger() || type.getKind() == SqlType.Kind.DOUBLE) {
      String items = formatDoubles(fractions);
      String index = "((%1$s - 1) * _item)";
      return Optional.of(
          Expression.of(
              "list_transform("
                  + items
                  + ", lambda _item, _index: CASE WHEN %3$s = 0 THEN %1$s[_index]::DOUBLE"
                  + " ELSE %1$s[_index]::DOUBLE * (1 - %3$s) + %2$s[_index]::DOUBLE * %3$s END)",
              selectValues(candidates, items, "1 + floor" + index),
              selectValues(candidates, items, "1 + ceil" + index),
              Expression.of(
                  "(%1$s - floor(%1$s))", Expression.of(index, ofColumn(candidates.count())))));
    }
    // The weights of a binary fraction are exact, and the query proves the digits of a decimal.
    return fractions.stream()
            .map(QuantilePlanner::getDenominator)
            .allMatch(
                denominator ->
                    denominator.compareTo(MAXIMUM_DENOMINATOR) <= 0
                        && (denominator.bitCount() == 1 || type.getKind() == SqlType.Kind.DECIMAL))
        ? Optional.of(
            interpolateInLists(
                candidates, fractions, fraction -> "'quantile_cont', " + fraction.toPlainString()))
        : Optional.empty();
  }

  /**
   * Lets DuckDB interpolate any type, in a short list of copies of the two values. Its length has
   * the count's remainder by the fraction's denominator, so their weights stay the same.
   *
   * @param formatFunction returns the arguments of {@code list_aggregate} after the list
   */
  private Expression interpolateInLists(
      Candidates candidates,
      List<BigDecimal> fractions,
      Function<BigDecimal, String> formatFunction) {
    String ratios =
        formatList(
            fractions, fraction -> List.of(getNumerator(fraction), getDenominator(fraction)));
    StringJoiner template = new StringJoiner(", ", "[", "]");
    for (int index = 0; index < fractions.size(); index++) {
      BigDecimal fraction = fractions.get(index);
      template.add(
          ("list_aggregate(list_transform(generate_series(0, %1$s), lambda _index: CASE WHEN"
                  + " _index <= %1$s * %2$s // %3$s THEN %%1$s[%4$s] ELSE %%2$s[%4$s] END), %5$s)")
              .formatted(
                  "((%3$s - 1) %% " + getDenominator(fraction) + ")",
                  getNumerator(fraction),
                  getDenominator(fraction),
                  index + 1,
                  formatFunction.apply(fraction)));
    }
    return Expression.of(
        template.toString(),
        selectValues(candidates, ratios, "1 + (%1$s - 1) * _item[1] // _item[2]"),
        selectValues(candidates, ratios, "2 + (%1$s - 1) * _item[1] // _item[2]"),
        ofColumn(candidates.count()));
  }

  private static BigInteger getNumerator(BigDecimal fraction) {
    return fraction.abs().multiply(new BigDecimal(getDenominator(fraction))).toBigIntegerExact();
  }

  private static BigInteger getDenominator(BigDecimal fraction) {
    BigDecimal scaled = fraction.setScale(Math.max(0, fraction.scale()));
    BigInteger power = BigInteger.TEN.pow(scaled.scale());
    return power.divide(power.gcd(scaled.unscaledValue()));
  }
}
