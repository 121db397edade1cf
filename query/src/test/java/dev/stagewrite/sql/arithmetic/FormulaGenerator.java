package dev.stagewrite.sql.arithmetic;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates rows, and queries over them with their exact results. */
public final class FormulaGenerator {
  private static final int ROW_COUNT = 120;
  private static final int GROUP_COUNT = 30;
  private static final List<Column> COLUMNS =
      List.of(
          new Column("amount", "DECIMAL(18,2)"),
          new Column("rate", "DECIMAL(9,4)"),
          new Column("days", "INTEGER"),
          new Column("wide", "DECIMAL(38,18)"),
          new Column("units", "BIGINT"));
  private static final List<String> CONSTANTS =
      List.of("2", "3", "12", "15", "100", "0.05", "1.2", "(-8)", "1.19");
  private static final Map<String, RoundingMode> ROUNDINGS =
      new TreeMap<>(
          Map.of(
              "round",
              RoundingMode.HALF_UP,
              "round_even",
              RoundingMode.HALF_EVEN,
              "trunc",
              RoundingMode.DOWN,
              "floor",
              RoundingMode.FLOOR,
              "ceil",
              RoundingMode.CEILING));
  private static final Rational ZERO = Rational.of(BigDecimal.ZERO);

  private final Random random;
  private final List<Value> inputColumns;
  private List<Value> columns;

  /** An expression and its value in each row, which is null for NULL. */
  private record Value(String sql, List<Rational> rows) {}

  /** A query of the table t, and its rows, each as its values joined by a bar. */
  public record GeneratedQuery(String sql, List<String> expectedRows) {}

  public FormulaGenerator(long seed) {
    random = new Random(seed);
    inputColumns =
        COLUMNS.stream()
            .map(column -> createValue(column.name(), row -> createNumber(column.type())))
            .toList();
    columns = inputColumns;
  }

  /** Most numbers are small multiples of 5 units in the second place, which give ties and zeros. */
  private Rational createNumber(SqlType type) {
    int scale = type.isInteger() ? 0 : type.getScale();
    return switch (random.nextInt(12)) {
      case 0 -> null;
      case 1 ->
          Rational.of(
              new BigDecimal(
                  new BigInteger(type.isInteger() ? 30 : 3 * type.getPrecision(), random), scale));
      default ->
          Rational.of(
              BigDecimal.valueOf(
                  scale == 0 ? random.nextInt(-4, 13) : 5L * random.nextInt(-40, 200),
                  Math.min(scale, 2)));
    };
  }

  /** Returns a query of the rows of t. */
  public String formatInput() {
    List<String> rows = new ArrayList<>();
    for (int row = 0; row < ROW_COUNT; row++) {
      StringJoiner cells = new StringJoiner(", ", "(", ")").add(row + ", " + row % GROUP_COUNT);
      for (int index = 0; index < COLUMNS.size(); index++) {
        Rational value = inputColumns.get(index).rows().get(row);
        cells.add(
            (value == null
                    ? "NULL"
                    : "'" + value.toDecimal(18, RoundingMode.UNNECESSARY).toPlainString() + "'")
                + "::"
                + COLUMNS.get(index).type());
      }
      rows.add(cells.toString());
    }
    return "FROM (VALUES %s) v(id, bucket, amount, rate, days, wide, units)"
        .formatted(String.join(", ", rows));
  }

  private static Value createValue(String sql, IntFunction<Rational> valueOfRow) {
    return new Value(sql, IntStream.range(0, ROW_COUNT).mapToObj(valueOfRow).toList());
  }

  private static Value combineValues(
      String template, Value left, Value right, BinaryOperator<Rational> operator) {
    return createValue(
        template.formatted(left.sql(), right.sql()),
        row ->
            left.rows().get(row) == null
                ? null
                : right.rows().get(row) == null
                    ? null
                    : operator.apply(left.rows().get(row), right.rows().get(row)));
  }

  private static Value mapValue(String template, Value operand, UnaryOperator<Rational> operator) {
    return combineValues(template, operand, operand, (value, unused) -> operator.apply(value));
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private Value createConstant() {
    String text = chooseElement(CONSTANTS);
    return createValue(text, row -> Rational.of(new BigDecimal(text.replaceAll("[()]", ""))));
  }

  private Value createOperand(int depth) {
    if (depth > 0 && random.nextBoolean()) {
      return createQuotient(depth - 1);
    }
    return random.nextBoolean() ? createConstant() : chooseElement(columns);
  }

  private Value divideValue(Value dividend, Value divisor) {
    return combineValues(
        CONSTANTS.contains(divisor.sql()) ? "(%s / %s)" : "(%s / nullif(%s, 0))",
        dividend,
        divisor,
        (left, right) -> right.equals(ZERO) ? null : left.divide(right));
  }

  private Value createQuotient(int depth) {
    if (depth == 0) {
      return divideValue(
          columns.get(columns.size() - 1 - random.nextInt(1 + random.nextInt(columns.size()))),
          createOperand(0));
    }
    Value left = createQuotient(depth - 1);
    Value right = createOperand(depth);
    return switch (random.nextInt(10)) {
      case 0 -> combineValues("(%s + %s)", left, right, Rational::add);
      case 1 -> combineValues("(%s - %s)", right, left, Rational::subtract);
      case 2, 3 -> combineValues("(%s * %s)", left, right, Rational::multiply);
      case 4 -> divideValue(left, right);
      case 5 ->
          mapValue(
              "abs(%s)", left, value -> new Rational(value.numerator().abs(), value.denominator()));
      case 6 ->
          createValue(
              "coalesce(%s, %s)".formatted(left.sql(), right.sql()),
              row -> (left.rows().get(row) == null ? right : left).rows().get(row));
      case 7 ->
          createValue(
              "least(%s, %s)".formatted(left.sql(), right.sql()),
              row ->
                  aggregateValues("min", Stream.of(left.rows().get(row), right.rows().get(row))));
      case 8 -> createCase(left, right);
      default -> roundValue(left);
    };
  }

  private Value createCase(Value result, Value otherwise) {
    Value difference =
        combineValues("%s >= %s", createQuotient(0), createOperand(1), Rational::subtract);
    return createValue(
        "CASE WHEN %s THEN %s ELSE %s END"
            .formatted(difference.sql(), result.sql(), otherwise.sql()),
        row ->
            (Optional.ofNullable(difference.rows().get(row))
                        .filter(value -> value.compareTo(ZERO) >= 0)
                        .isPresent()
                    ? result
                    : otherwise)
                .rows()
                .get(row));
  }

  private Value roundValue(Value operand) {
    String name = chooseElement(List.copyOf(ROUNDINGS.keySet()));
    int scale = name.matches("floor|ceil") ? 0 : random.nextInt(-1, 4);
    return mapValue(
        name + (name.matches("floor|ceil") ? "(%s)" : "(%s, " + scale + ")"),
        operand,
        value -> Rational.of(value.toDecimal(scale, ROUNDINGS.get(name))));
  }

  private static Rational aggregateValues(String name, Stream<Rational> values) {
    List<Rational> terms = values.filter(Objects::nonNull).sorted().toList();
    if (terms.isEmpty()) {
      return null;
    }
    Rational sum = terms.stream().reduce(ZERO, Rational::add);
    return switch (name) {
      case "min" -> terms.get(0);
      case "max" -> terms.get(terms.size() - 1);
      case "sum" -> sum;
      default -> sum.divide(Rational.of(BigDecimal.valueOf(terms.size())));
    };
  }

  /** Aggregates the rows of each bucket. A sum has a constant divisor, so that it is exact. */
  private Value createAggregate(boolean isRunning) {
    String name = chooseElement(List.of("min", "max", "sum", "avg"));
    Value term = createQuotient(1);
    if (name.matches("sum|avg")) {
      term =
          random.nextBoolean()
              ? roundValue(term)
              : divideValue(chooseElement(inputColumns), createConstant());
    }
    List<Rational> terms = term.rows();
    return createValue(
        name + "(" + term.sql() + ")",
        row ->
            aggregateValues(
                name,
                IntStream.range(0, isRunning ? row + 1 : ROW_COUNT)
                    .filter(other -> other % GROUP_COUNT == row % GROUP_COUNT)
                    .mapToObj(terms::get)));
  }

  /** Returns a query that adds one column to {@code table}. */
  private String createStep(String table, String columnName) {
    int kind = random.nextInt(6);
    Value value = kind < 3 ? createQuotient(2) : createAggregate(/* isRunning= */ kind == 3);
    String template =
        switch (kind) {
          case 0 -> "SELECT *, %2$s AS %3$s FROM %1$s";
          case 1 ->
              "SELECT *, %2$s AS %3$s FROM %1$s WHERE id < 50 UNION SELECT *, %2$s FROM %1$s WHERE id > 40";
          case 2 -> "SELECT * FROM %1$s, LATERAL (SELECT %2$s AS %3$s)";
          case 3 -> "SELECT *, %2$s OVER (PARTITION BY bucket ORDER BY id) AS %3$s FROM %1$s";
          case 4 ->
              "FROM %1$s JOIN (SELECT bucket, %2$s AS %3$s FROM %1$s GROUP BY ALL) USING (bucket)";
          default ->
              "SELECT *, (SELECT %2$s FROM %1$s WHERE bucket = o.bucket) AS %3$s FROM %1$s o";
        };
    columns =
        Stream.concat(columns.stream(), Stream.of(new Value(columnName, value.rows()))).toList();
    return template.formatted(table, value.sql(), columnName);
  }

  /** Returns a query that passes quotients through two CTEs, and then casts and compares them. */
  public GeneratedQuery createQuery() {
    columns = inputColumns;
    String ctes = "WITH a AS (%s), b AS (%s)".formatted(createStep("t", "p"), createStep("a", "q"));
    Value result = random.nextBoolean() ? createQuotient(2) : roundValue(createQuotient(1));
    Value last = columns.get(columns.size() - 1);
    Value difference = combineValues("%s < %s", last, roundValue(last), Rational::subtract);
    return new GeneratedQuery(
        "%s SELECT id, TRY_CAST(%s AS DECIMAL(38, 3)) AS result, TRY_CAST(q AS DECIMAL(38, 2)) AS rounded, %s AS is_below FROM b"
            .formatted(ctes, result.sql(), difference.sql()),
        IntStream.range(0, ROW_COUNT)
            .mapToObj(
                row ->
                    "%d|%s|%s|%s"
                        .formatted(
                            row,
                            castValue(result.rows().get(row), 3),
                            castValue(last.rows().get(row), 2),
                            Optional.ofNullable(difference.rows().get(row))
                                .map(value -> value.compareTo(ZERO) < 0)
                                .orElse(null)))
            .toList());
  }

  private static BigDecimal castValue(Rational value, int scale) {
    return Optional.ofNullable(value)
        .map(exact -> exact.toDecimal(scale, RoundingMode.HALF_UP))
        .filter(decimal -> decimal.precision() <= SqlType.MAXIMUM_DECIMAL_PRECISION)
        .orElse(null);
  }
}
