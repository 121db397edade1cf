package dev.stagewrite.query.plan;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;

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
      return "e";
    }
    int choice = random.nextInt(20);
    String step = choice < 9 ? generateRowStep() : choice < 17 ? generateKeyStep() : generateTrap();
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

  /** Returns a step that looks as if it could be divided, but usually cannot. */
  private String generateTrap() {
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
