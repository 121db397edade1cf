package dev.stagewrite.planner;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Generates queries over the tables r, s and t, whose columns a, b and c are integers. Their
 * results are determined, and they may read the parameter $limit.
 */
final class RefreshQueryGenerator {
  static final List<String> TABLE_NAMES = List.of("r", "s", "t");

  private final Random random;
  private int nameCount;

  private record Rows(String sql, List<String> columns) {
    String formatFrom() {
      return "(" + sql + ")";
    }
  }

  RefreshQueryGenerator(Random random) {
    this.random = random;
  }

  /** The last projection leaves few columns, so that any of them becomes the key of a refresh. */
  String generateQuery() {
    Rows rows = generateRows(1 + random.nextInt(3));
    List<String> columns = chooseColumns(rows, 1 + random.nextInt(2));
    // No rule traces a DOUBLE, so this item exposes the other columns without offering a key.
    return "SELECT %s, (hash(concat_ws(',', %s)) %% 1000003)::DOUBLE AS digest FROM %s"
        .formatted(
            String.join(", ", columns),
            rows.columns().stream()
                .map("coalesce(%s::VARCHAR, 'null')"::formatted)
                .collect(Collectors.joining(", ")),
            rows.formatFrom());
  }

  private Rows generateRows(int depth) {
    if (depth == 0) {
      List<String> columns = List.of(createName(), createName(), createName());
      return new Rows(
          "SELECT a AS %s, b AS %s, c AS %s FROM ".formatted(columns.toArray())
              + choose(TABLE_NAMES)
              + choose(
                  List.of(
                      "",
                      "",
                      "",
                      " WHERE a >= $limit::INTEGER",
                      " WHERE b < $limit::INTEGER AND c <> 2")),
          columns);
    }
    Rows input = generateRows(depth - 1);
    return switch (random.nextInt(13)) {
      case 0 -> generateFilter(input);
      case 1 -> generateProjection(input);
      case 2, 3 -> generateAggregate(input);
      case 4, 5 -> generateWindow(input);
      case 6 -> generateSetOperation(input, generateRows(random.nextInt(depth)));
      case 7, 8 -> generateSubquery(input, generateRows(random.nextInt(depth)));
      case 9 -> generateSelfJoin(input);
      default -> generateJoin(input, generateRows(random.nextInt(depth)));
    };
  }

  private Rows generateFilter(Rows input) {
    String condition =
        choose(
                List.of(
                    "%s IS NULL",
                    "%s <> %s",
                    "%s > 0",
                    "%s >= $limit::INTEGER",
                    "%s = $limit::INTEGER",
                    "%s BETWEEN $limit::INTEGER AND $limit::INTEGER + 2"))
            .formatted(chooseColumn(input), chooseColumn(input));
    return new Rows("FROM " + input.formatFrom() + " WHERE " + condition, input.columns());
  }

  private Rows generateProjection(Rows input) {
    String item =
        choose(
                List.of(
                    "coalesce(%s, %s)",
                    "%s %% 2",
                    "coalesce(%s, 1)",
                    "%s::BIGINT",
                    "unnest([%s, %s])",
                    "3",
                    "%s + $limit::INTEGER"))
            .formatted(chooseColumn(input), chooseColumn(input));
    return addColumn(input, item, "");
  }

  private Rows addColumn(Rows input, String item, String suffix) {
    String name = createName();
    return new Rows(
        "SELECT *, %s AS %s FROM %s%s".formatted(item, name, input.formatFrom(), suffix),
        concatenateColumns(input.columns(), List.of(name)));
  }

  private Rows generateAggregate(Rows input) {
    List<String> keys = chooseColumns(input, choose(List.of(0, 1, 1, 1, 1, 2, 2)));
    String name = createName();
    String call =
        choose(
                List.of(
                    "count(*)",
                    "sum(%s)::BIGINT",
                    "min(%s)",
                    "count(DISTINCT %s)",
                    "quantile_disc(%s, 0.5)"))
            .formatted(chooseColumn(input));
    String grouping =
        keys.isEmpty()
            ? "()"
            : choose(List.of("%s", "%s", "%s", "ROLLUP (%s)")).formatted(String.join(", ", keys));
    return new Rows(
        "SELECT %s FROM %s GROUP BY %s%s"
            .formatted(
                String.join(", ", concatenateColumns(keys, List.of(call + " AS " + name))),
                input.formatFrom(),
                grouping,
                choose(List.of("", "", " HAVING count(*) > 1"))),
        concatenateColumns(keys, List.of(name)));
  }

  private Rows generateWindow(Rows input) {
    List<String> keys = chooseColumns(input, choose(List.of(0, 1, 1, 1, 1, 2, 2)));
    String first = chooseColumn(input);
    String totalOrder = " ORDER BY " + first + ", " + String.join(", ", input.columns());
    if (random.nextInt(4) == 0) {
      return new Rows(
          keys.isEmpty()
              ? "FROM " + input.formatFrom() + totalOrder + " LIMIT 4"
              : "SELECT DISTINCT ON ("
                  + String.join(", ", keys)
                  + ") * FROM "
                  + input.formatFrom()
                  + totalOrder,
          input.columns());
    }
    String partition = keys.isEmpty() ? "" : "PARTITION BY " + String.join(", ", keys);
    String call =
        choose(
                List.of(
                    "rank() OVER (%2$s ORDER BY %3$s)",
                    "(sum(%1$s) OVER (%2$s ORDER BY %3$s))::BIGINT",
                    "count(*) OVER (%2$s)",
                    "row_number() OVER (%2$s%4$s)",
                    "lag(%1$s) OVER (%2$s%4$s)"))
            .formatted(chooseColumn(input), partition, first, totalOrder);
    return addColumn(input, call, random.nextInt(3) == 0 ? " QUALIFY " + call + " = 1" : "");
  }

  private Rows generateSetOperation(Rows left, Rows right) {
    List<String> columns = chooseColumns(left, 1 + random.nextInt(3));
    return new Rows(
        "SELECT %s FROM %s %s SELECT %s FROM %s"
            .formatted(
                String.join(", ", columns),
                left.formatFrom(),
                choose(
                    List.of(
                        "UNION ALL",
                        "UNION ALL",
                        "UNION",
                        "EXCEPT",
                        "EXCEPT ALL",
                        "INTERSECT",
                        "INTERSECT ALL")),
                columns.stream()
                    .map(unused -> chooseColumn(right))
                    .collect(Collectors.joining(", ")),
                right.formatFrom()),
        columns);
  }

  private Rows generateSubquery(Rows outer, Rows inner) {
    Object[] parts = {
      chooseColumn(outer),
      chooseColumn(inner),
      inner.formatFrom(),
      chooseColumn(inner),
      chooseColumn(outer)
    };
    if (random.nextBoolean()) {
      String item =
          choose(
              List.of(
                  "(%s IN (SELECT %s FROM %s))::INTEGER",
                  "(SELECT max(%4$s) FROM %3$s WHERE %1$s = %2$s)",
                  "(SELECT count(*) FROM %3$s WHERE %1$s = %2$s)",
                  "(SELECT max(%2$s) FROM %3$s)"));
      return addColumn(outer, item.formatted(parts), "");
    }
    String condition =
        choose(
            List.of(
                "%s IN (SELECT %s FROM %s)",
                "%s NOT IN (SELECT %s FROM %s)",
                "%s NOT IN (SELECT %s FROM %s WHERE %2$s > 2)",
                "NOT EXISTS (FROM %3$s WHERE %1$s = %2$s)",
                "EXISTS (FROM %3$s WHERE %1$s = %2$s AND %4$s <= %5$s)"));
    return new Rows(
        "FROM " + outer.formatFrom() + " WHERE " + condition.formatted(parts), outer.columns());
  }

  private Rows generateSelfJoin(Rows input) {
    String table = createName();
    List<String> copies = input.columns().stream().map(unused -> createName()).toList();
    Rows join =
        generateJoin(
            new Rows("FROM " + table, input.columns()),
            new Rows("FROM %s copies(%s)".formatted(table, String.join(", ", copies)), copies));
    return new Rows(
        "WITH %s AS MATERIALIZED %s %s".formatted(table, input.formatFrom(), join.sql()),
        join.columns());
  }

  private Rows generateJoin(Rows left, Rows right) {
    String type =
        choose(
            List.of(
                "INNER",
                "INNER",
                "LEFT",
                "LEFT",
                "RIGHT",
                "FULL",
                "FULL",
                "SEMI",
                "ANTI",
                "ASOF",
                "ASOF LEFT"));
    String leftKey = chooseColumn(left);
    String rightKey = chooseColumn(right);
    String leftValue = chooseColumn(left);
    String rightValue = chooseColumn(right);
    boolean isAsOf = type.startsWith("ASOF");
    String condition =
        leftKey
            + (isAsOf || random.nextInt(4) > 0 ? " = " : " IS NOT DISTINCT FROM ")
            + rightKey
            + (isAsOf || random.nextInt(4) == 0 ? " AND " + leftValue + " >= " + rightValue : "");
    // Only the compared columns of an ASOF join's right side are determined among ties.
    List<String> rightColumns =
        type.matches("SEMI|ANTI")
            ? List.of()
            : isAsOf ? Stream.of(rightKey, rightValue).distinct().toList() : right.columns();
    List<String> columns = concatenateColumns(left.columns(), rightColumns);
    Rows join =
        new Rows(
            "SELECT %s FROM %s %s JOIN %s ON %s"
                .formatted(
                    String.join(", ", columns),
                    left.formatFrom(),
                    type,
                    right.formatFrom(),
                    condition),
            columns);
    if (type.equals("FULL") && random.nextBoolean()) {
      String name = createName();
      return new Rows(
          "SELECT coalesce(%s, %s) AS %s, %s AS %3$s_left, %s AS %3$s_right FROM %s"
              .formatted(leftKey, rightKey, name, leftValue, rightValue, join.formatFrom()),
          List.of(name, name + "_left", name + "_right"));
    }
    return join;
  }

  private static List<String> concatenateColumns(List<String> first, List<String> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  /** Prefers the first column, which orders the files of a table, so that scans are pruned. */
  private String chooseColumn(Rows rows) {
    return random.nextInt(3) == 0 ? rows.columns().get(0) : choose(rows.columns());
  }

  private List<String> chooseColumns(Rows rows, int count) {
    return Stream.generate(() -> chooseColumn(rows)).limit(count).distinct().toList();
  }

  private <T> T choose(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  private String createName() {
    return "x" + nameCount++;
  }
}
