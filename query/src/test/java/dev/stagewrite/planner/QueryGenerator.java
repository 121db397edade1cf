package dev.stagewrite.planner;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Generates deterministic queries over the inputs e(k, j, s, x, v) and r(k, w). Every subquery has
 * the columns of e, so the steps compose freely.
 */
final class QueryGenerator {
  private static final List<String> COLUMNS = List.of("k", "j", "s", "x", "v");
  private final Random random;

  QueryGenerator(long seed) {
    random = new Random(seed);
    random.nextLong();
  }

  String generateQuery() {
    List<String> columns = COLUMNS.stream().filter(column -> random.nextBoolean()).toList();
    return "SELECT "
        + (columns.isEmpty() ? "1 AS one" : String.join(", ", columns))
        + " FROM "
        + generateRelation(1 + random.nextInt(3))
        + chooseText("", "", " ORDER BY v");
  }

  private String generateRelation(int depth) {
    if (depth == 0) {
      return chooseText("e", "e", "e", "(FROM e WHERE v % 4 = 1)", "(FROM e WHERE v > 450)");
    }
    int choice = random.nextInt(20);
    String step =
        choice < 5
            ? generateRowStep()
            : choice < 10
                ? generateKeyStep()
                : choice < 13
                    ? generateGlobalStep()
                    : choice < 17 ? generateJoin() : generateReduction();
    return "("
        + step.replace("$other", generateRelation(random.nextInt(depth)))
            .replace("$in", generateRelation(depth - 1))
        + ")";
  }

  private String generateRowStep() {
    String condition =
        chooseText(
            "k > 2",
            "k IN (0, 3, 7)",
            "k IS NULL",
            "j IS NOT NULL",
            "s >= 'a'",
            "s = 'A'",
            "x <= 0",
            "x > 1",
            "v < 300",
            "v > 9000",
            "v % 7 = 8",
            "k < 0",
            "v % 3 = 0 OR k = 0");
    return chooseText(
        "SELECT * FROM $in a WHERE " + condition,
        "SELECT * FROM $in a WHERE " + condition,
        "SELECT * REPLACE ("
            + chooseText(
                "v % 7 AS k",
                "j AS k, k AS j", "upper(s) AS s", "-x AS x", "v + j AS v", "coalesce(k, 0) AS k")
            + ") FROM $in a",
        "SELECT a.* REPLACE ("
            + chooseText("a.k", "r.k")
            + " AS k, v + w AS v) FROM $in a "
            + chooseText("", "LEFT")
            + " JOIN r ON "
            + chooseText("a.k = r.k", "a.k = r.k AND v > w", "a.j = r.k"),
        "SELECT a.* REPLACE (w AS j) FROM $in a LEFT JOIN r ON v BETWEEN w AND w + 9",
        "SELECT * FROM $in a " + chooseText("SEMI", "ANTI") + " JOIN r USING (k)",
        "SELECT a.* REPLACE (r.k AS j) FROM $in a ASOF "
            + chooseText("", "LEFT")
            + " JOIN r ON v >= w",
        "SELECT * FROM $in a WHERE "
            + chooseText(
                "k IN (SELECT k FROM r)",
                "k NOT IN (SELECT k FROM r WHERE w > 99)",
                "NOT EXISTS (FROM r WHERE r.k = a.j)",
                "v > (SELECT avg(w) FROM r)"),
        "SELECT * REPLACE ((SELECT count(*) FROM r WHERE r.k = a.k AND w < v) AS j) FROM $in a",
        "SELECT a.* REPLACE (u AS " + chooseText("j", "k") + ") FROM $in a, unnest([j, k]) t(u)",
        "SELECT a.* REPLACE (total AS v) FROM $in a JOIN (SELECT k, sum(w)::BIGINT AS total FROM r GROUP BY k) t USING (k)",
        "FROM $in a UNION ALL FROM $other b");
  }

  private String generateKeyStep() {
    String key = chooseText("k", "k", "k", "k", "s", "x", "j", "j");
    String secondKey = key.equals("j") ? "k" : "j";
    return chooseText(
        renderAggregate(List.of(key), key),
        renderAggregate(
            List.of(key, secondKey),
            chooseText("%1$s, %2$s", "%1$s, ROLLUP (%2$s)").formatted(key, secondKey)),
        "SELECT * REPLACE ("
            + chooseText("count(*)", "rank()", "max(j)")
            + " OVER (PARTITION BY "
            + key
            + " ORDER BY v) AS v) FROM $in a",
        "FROM $in a QUALIFY row_number() OVER (PARTITION BY "
            + key
            + " ORDER BY v DESC, k, j, s, x) <= "
            + chooseText("1", "2"),
        "SELECT DISTINCT * REPLACE (v % 2 AS v) FROM $in a",
        "SELECT DISTINCT ON (" + key + ") * FROM $in a ORDER BY v, k, j, s, x",
        "FROM $in a " + chooseText("UNION", "EXCEPT", "EXCEPT ALL", "INTERSECT") + " FROM $other b",
        "WITH c AS (FROM $in a) SELECT c.* REPLACE (n AS v, "
            + chooseText("c.", "t.")
            + key
            + " AS "
            + key
            + ") FROM c "
            + chooseText("", "LEFT", "FULL")
            + " JOIN (SELECT "
            + key
            + ", count(*) AS n FROM c WHERE v > 400 GROUP BY 1) t ON c."
            + key
            + " = t."
            + key,
        "FROM $in a WHERE " + key + " IN (SELECT " + key + " FROM $other b WHERE v > 550)");
  }

  /** Returns a join of two large relations. Its output is reduced, so that steps can be nested. */
  private String generateJoin() {
    String condition =
        chooseText(
            "a.k = b.k AND a.v < b.v - 300",
            "a.j = b.j AND a.k = b.k",
            "a.v = b.v",
            "a.v = b.v + 3",
            "-a.v::INTEGER = -b.v",
            "a.v::DECIMAL(12, 1) = b.k",
            "a.k IS NOT DISTINCT FROM b.k AND a.j IS NOT DISTINCT FROM b.j",
            "a.s COLLATE nocase = b.s AND a.j = b.j",
            "a.x = b.x AND a.j = b.k",
            "a.v BETWEEN b.v + 590 AND b.v + 592");
    String correlation =
        chooseText(
            "b.k = a.k", "b.j = a.j AND b.v < a.v", "b.s = a.s AND b.k <> a.k", "b.v = a.v + 1");
    String subquery =
        chooseText(
            "k IN (SELECT k FROM $other b WHERE v > 580)",
            "j IN (SELECT j FROM $other b WHERE v % 7 = 8)",
            "k NOT IN (SELECT j FROM $other b WHERE j > 2)",
            "(k, j) IN (SELECT k, j FROM $other b WHERE v % 9 = 0)",
            "k IN (SELECT k FROM $other b WHERE b.j = a.j AND v % 5 = 0)",
            "k > ALL (SELECT k FROM $other b WHERE v > 595)",
            "EXISTS (FROM $other b WHERE " + correlation + ")",
            "v > (SELECT avg(v) FROM $other b WHERE " + correlation + ")",
            "(SELECT count(DISTINCT s) FROM $other b WHERE " + correlation + ") < 3",
            "(SELECT v FROM $other b WHERE "
                + correlation
                + " ORDER BY k DESC, v LIMIT 1) % 2 = 0");
    return chooseText(
        "SELECT %s.k, %s.j, %s.s, max(b.x) AS x, sum(coalesce(a.v, 1) + coalesce(b.v, 2))::BIGINT %% 600 AS v FROM $in a %s JOIN $other b ON %s GROUP BY ALL"
            .formatted(
                chooseText("a", "b"),
                chooseText("a", "b"),
                chooseText("a", "b"),
                chooseText("INNER", "LEFT", "RIGHT", "FULL"),
                condition),
        "SELECT a.* FROM $in a " + chooseText("SEMI", "ANTI") + " JOIN $other b ON " + condition,
        "SELECT a.* REPLACE (b.v AS v) FROM $in a ASOF "
            + chooseText("", "LEFT")
            + " JOIN $other b ON "
            + chooseText("a.k = b.k AND ", "a.j = b.j AND ", "")
            + "a.v > b.v",
        "FROM $in a WHERE " + chooseText("", "NOT ") + "(" + subquery + ")",
        "SELECT * REPLACE ((" + subquery + ")::BIGINT AS j) FROM $in a");
  }

  /** Returns a step that has a partial phase before its exchange. */
  private String generateReduction() {
    List<String> calls =
        Stream.generate(
                () ->
                    chooseText(
                            "count(*)",
                            "count(k)",
                            "sum(v)",
                            "avg(v)",
                            "min(v)",
                            "bit_xor(v)",
                            "count(DISTINCT v % 50)",
                            "count(DISTINCT s)",
                            "sum(DISTINCT k)",
                            "median(v::DOUBLE)",
                            "arg_max(nullif(v % 7, 3), v)",
                            "arg_min(v, v)",
                            "first(k ORDER BY v, k)",
                            "sum(v::DECIMAL(30, 2))",
                            "approx_count_distinct(v)")
                        + chooseText("", "", " FILTER (s >= 'a')"))
            // Plain DuckDB, the oracle, casts a quotient in floating point (docs/money.md).
            .map(call -> call.matches("(avg|median).*") ? call + "::DOUBLE" : call)
            .limit(2)
            .toList();
    String key = chooseText("k", "j", "v", "k % 3", "length(s)");
    return chooseText(
        "SELECT %s AS k, (%s)::BIGINT AS j, max(s) AS s, min(x) AS x, (%s * 3)::BIGINT %% 600 AS v FROM $in a GROUP BY %s"
            .formatted(
                key,
                calls.get(0),
                calls.get(1),
                chooseText("1", "1", "ROLLUP (1)", "CUBE (1, a.s)")),
        "SELECT (%s)::BIGINT AS k, (%s)::BIGINT AS j, min(s) AS s, max(x) AS x, count(*) AS v FROM $in a"
            .formatted(calls.get(0), calls.get(1)),
        "FROM $in a QUALIFY %s OVER (%s ORDER BY %s) %s"
            .formatted(
                chooseText("rank()", "dense_rank()"),
                chooseText("", "PARTITION BY " + key),
                chooseText("k DESC", "j NULLS FIRST", "v"),
                chooseText("= 1", "= 2", "< 4", "BETWEEN 2 AND 3")),
        "SELECT * REPLACE (%s OVER ()::BIGINT %% 9 AS j) FROM $in a"
            .formatted(
                chooseText("sum(v)", "count(*)", "count(DISTINCT k)", "max(v) FILTER (k = 1)")));
  }

  /** Returns a step that combines rows with different keys. */
  private String generateGlobalStep() {
    return chooseText(
        "SELECT a.* REPLACE (w AS v) FROM $in a "
            + chooseText("RIGHT", "FULL")
            + " JOIN r USING (k)",
        "FROM $in a WHERE v > (SELECT avg(v) FROM $other b)",
        "FROM $in a WHERE k NOT IN (SELECT k FROM $other b WHERE v > "
            + chooseText("500", "590")
            + ")",
        "FROM $in a WHERE EXISTS (FROM $other b WHERE b.v = a.v + 100)",
        "SELECT a.* FROM $in a SEMI JOIN $other b ON a.v = b.k",
        "FROM $in a UNION ALL SELECT k, 1, 'r', 0, w FROM r",
        renderAggregate(List.of("k", "j"), chooseText("ROLLUP (k, j)", "GROUPING SETS ((k), (j))")),
        "SELECT * REPLACE (count(*) OVER ("
            + chooseText("ORDER BY v", "PARTITION BY s COLLATE nocase", "PARTITION BY k // 2")
            + ") AS v) FROM $in a",
        "FROM $in a ORDER BY ALL LIMIT 50 OFFSET 5",
        "SELECT k, 1 AS j, 'r' AS s, 0.0::DOUBLE AS x, w AS v FROM r WHERE k "
            + chooseText("", "NOT")
            + " IN (SELECT j FROM $in a WHERE j > 1)");
  }

  private static String renderAggregate(List<String> groupColumns, String groupBy) {
    return COLUMNS.stream()
        .map(
            column ->
                groupColumns.contains(column)
                    ? column
                    : (column.equals("v") ? "sum(v)::BIGINT" : "max(" + column + ")")
                        + " AS "
                        + column)
        .collect(Collectors.joining(", ", "SELECT ", " FROM $in a GROUP BY " + groupBy));
  }

  private String chooseText(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
