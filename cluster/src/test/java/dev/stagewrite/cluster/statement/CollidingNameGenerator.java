package dev.stagewrite.cluster.statement;

import java.util.Random;
import java.util.regex.Pattern;

/**
 * Generates queries in which three names serve all columns, aliases, fields, lambda parameters and
 * tables. Many are invalid. Every divisor is 4, so DuckDB's floating-point results are exact.
 */
final class CollidingNameGenerator {
  /** The tables, and the macro {@code fourth}. */
  static final String DEFINITIONS =
      """
      CREATE TABLE a AS SELECT range % 5 AS a, range * 3 % 7 AS b, range * 5 AS c FROM range(8);
      CREATE TABLE b AS SELECT range % 3 AS a, {'a': range * 7, 'b': range % 2, 'c': 9 - range} AS b, nullif(range * 2, 4) AS c FROM range(6);
      CREATE TABLE c AS SELECT range + 1 AS c, range * 6 % 11 AS b FROM range(5);
      CREATE MACRO fourth(a) AS a / 4""";

  private final Random random;

  CollidingNameGenerator(long seed) {
    random = new Random(seed);
  }

  private String chooseText(String... texts) {
    return texts[random.nextInt(texts.length)];
  }

  /**
   * Expands a random template. N is a name, R a reference, E a value, P a condition, F a FROM
   * clause, T a table and Q a query.
   */
  private String expandTemplate(int depth, String... templates) {
    return Pattern.compile("<([NREPFTQ])>")
        .matcher(chooseText(templates))
        .replaceAll(
            symbol ->
                switch (symbol.group(1)) {
                  case "N" -> chooseText("a", "b", "c");
                  case "R" -> expandTemplate(depth, "<N>", "<N>", "<N>", "<N>", "<N>", "<N>.<N>");
                  case "E" -> generateValue(depth);
                  case "P" -> generateCondition(depth);
                  case "F" -> generateFromClause(depth);
                  case "T" -> generateTable(depth);
                  default -> generateQuery(depth - 1);
                });
  }

  private String generateValue(int depth) {
    return depth > 0 && random.nextInt(12) == 0
        ? expandTemplate(depth - 1, "(SELECT max(<E>) FROM <T> WHERE <P>)")
        : expandTemplate(
            depth,
            "<R>",
            "<R>",
            "<R> + 1",
            "<R> / 4",
            "floor(<R> / 4)",
            "round(<R> * 2)",
            "fourth(<R>)",
            "ceil(fourth(<R>))",
            "(<R> - <R>)",
            "list_transform([2], lambda <N>: floor(<R> + <R> / 4)::BIGINT)[1]");
  }

  String generateCondition(int depth) {
    return depth > 0 && random.nextInt(5) == 0
        ? expandTemplate(
            depth,
            "EXISTS (<Q>)",
            "<E> IN (SELECT <E> FROM (<Q>) <N>)",
            "EXISTS (FROM <N> WHERE <E> = <E>)")
        : expandTemplate(depth, "<E> > 1", "<E> < 3", "<E> <= <E>", "<E> IN (0, 1, 2)");
  }

  private String generateTable(int depth) {
    return depth > 0 && random.nextInt(3) == 0
        ? expandTemplate(depth, "(<Q>) <N>", "(<Q>)", "(<Q>) <N>(<N>)")
        : expandTemplate(
            depth, "<N>", "<N>", "<N>", "<N> <N>", "<N> <N>(<N>)", "range(6) <N>(<N>)");
  }

  private String generateFromClause(int depth) {
    String kind = chooseText("", "LEFT", "RIGHT", "FULL");
    return random.nextInt(3) > 0
        ? generateTable(depth)
        : expandTemplate(
            depth,
            "<T> " + kind + " JOIN <T> USING (<N>)",
            "<T> NATURAL " + kind + " JOIN <T>",
            "<T> JOIN <T> ON <N>.<N> = <N>.<N>",
            "a "
                + kind
                + " JOIN b USING (c) "
                + chooseText("", "LEFT", "FULL")
                + " JOIN c USING (c)",
            "<T> " + chooseText("SEMI", "ANTI") + " JOIN <N> other USING (<N>)");
  }

  /** A subquery has no QUALIFY, in which DuckDB itself would capture names. */
  String generateQuery(int depth) {
    return expandTemplate(
        depth,
        "SELECT <E> AS <N>, <E> AS <N> FROM <F>",
        "SELECT <E> AS <N>, <R> FROM <F> WHERE <P>",
        "SELECT *, <E> AS <N> FROM <F> WHERE <P>",
        "SELECT * REPLACE (<E> AS <N>), <E> FROM <F>",
        "SELECT * EXCLUDE (<R>) RENAME (<N> AS <N>) FROM <F> WHERE <P>",
        "SELECT <N>.*, <E> AS <N> FROM <F>",
        "SELECT floor(COLUMNS('a|c') / 4) FROM <F> WHERE COLUMNS('a') > 0 AND COLUMNS('c') < 9",
        "SELECT <E> AS <N>, sum(<E>) AS <N> FROM <F> GROUP BY 1 HAVING <P>",
        "SELECT <E> AS <N>, count(*) AS <N> FROM <F> WHERE <P> GROUP BY ALL",
        "SELECT <E> AS <N>, max(<R>) / 4 AS <N> FROM <F> GROUP BY <N> HAVING <P>",
        "SELECT <E> AS <N>, 6 / 4 AS <N>, count(*) FROM <F> GROUP BY ROLLUP (1, 2) HAVING <P>",
        "SELECT DISTINCT <E> AS <N> FROM <F> ORDER BY <E>, <N>",
        "SELECT <E> AS <N>, <R> FROM <F> ORDER BY <N>, <E>, 1, 2 LIMIT 3",
        "SELECT <E> AS <N> FROM <F> UNION ALL SELECT <E> FROM <F> ORDER BY <N>",
        depth > 0
            ? "WITH <N> AS (<Q>) SELECT <E> AS <N>, <E> AS <N> FROM <F> WHERE <P>"
            : "SELECT <E> AS <N>, <E> AS <N> FROM <F> WHERE <P>");
  }

  /** Returns a query for a view, which DuckDB binds by itself. */
  String generateView() {
    return random.nextBoolean()
        ? generateQuery(1)
        : expandTemplate(
            0,
            "SELECT <E> AS <N>, <E> AS <N> FROM <F> QUALIFY rank() OVER (PARTITION BY <E> ORDER BY <E>) = 1");
  }

  /** Returns a query that reads the view {@code v}. */
  String generateViewReader() {
    return expandTemplate(
        0,
        "FROM <N> JOIN v USING (<N>)",
        "SELECT <E> FROM <N> WHERE <E> IN (SELECT <E> FROM v)",
        "FROM <N>, v WHERE <P>");
  }

  /** Returns a statement that changes the table {@code w}, which has the columns of {@code a}. */
  String generateChange() {
    return expandTemplate(
        1,
        "DELETE FROM w <N> WHERE <P>",
        "DELETE FROM w USING v WHERE w.<N> = v.<N>",
        "DELETE FROM w WHERE <E> IN (SELECT <E> FROM v)",
        "UPDATE w <N> SET <N> = floor(<E>) WHERE <P>");
  }
}
