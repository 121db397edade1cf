package dev.stagewrite.sql.guard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Sql;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares the rewritten expressions with DuckDB's own, on random and on corrupted JSON. */
class JsonFieldRewriterTest {
  private static final int TEXT_COUNT = Integer.getInteger("stagewrite.cases", 400) * 25;
  private static final List<String> KEYS =
      List.of("a", "b", "a", "b", "ab", "A", "", "\\u0061", "é");
  private static final List<String> SCALARS =
      List.of(
          "0",
          "7",
          "-12",
          "300",
          "-0",
          "1.50",
          "1e2",
          "123456789012",
          "1234567890123",
          "999999999999999",
          "9007199254740993",
          "18446744073709551616",
          "true",
          "false",
          "null",
          "\"\"",
          "\"x\"",
          "\"12\"",
          "\"é€\"",
          "\"twelve bytes\"",
          "\"thirteen byte\"",
          "\"a\\n\"",
          "\"\\\"\"",
          "\"\\u00e9\"",
          "\"}\\\\\"");
  private static final String INSERTED_CHARACTERS = "{}[]\":,\\ \t\n\u0001-.0eax";

  @TempDir private Path directory;

  private static String chooseElement(Random random, List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static String createValue(Random random, int depth) {
    int kind = depth == 0 ? 0 : random.nextInt(4 * depth + 2);
    if (kind > 2) {
      return chooseElement(random, SCALARS);
    }
    String space = chooseElement(random, List.of("", "", " ", "\n\t"));
    StringJoiner items =
        kind < 2
            ? new StringJoiner("," + space, "{" + space, "}")
            : new StringJoiner(space + ",", "[", space + "]");
    for (int count = random.nextInt(4); count > 0; count--) {
      items.add(
          (kind < 2 ? '"' + chooseElement(random, KEYS) + '"' + space + ":" : "")
              + createValue(random, depth + 1));
    }
    return items.toString();
  }

  /** Returns the SQL of a list of a random text, and of a copy with one changed character. */
  private static String createTexts(Random random) {
    String original = createValue(random, 0);
    int index = random.nextInt(original.length() + 1);
    String inserted =
        random.nextInt(4) == 0
            ? ""
            : "" + INSERTED_CHARACTERS.charAt(random.nextInt(INSERTED_CHARACTERS.length()));
    return Sql.quoteList(
        List.of(
            original,
            new StringBuilder(original)
                .replace(index, index + random.nextInt(2), inserted)
                .toString()));
  }

  @Test
  void rewrittenExpressionsKeepTypesValuesAndErrors() {
    Random random = new Random(1);
    try (Engine engine = new Engine(directory, 1)) {
      // Each text also follows itself before its corruption, so that it is matched as a template.
      // Ordinary texts between the random ones keep the function from leaving a chunk to DuckDB.
      engine.execute(
          Stream.generate(() -> createTexts(random))
              .limit(TEXT_COUNT)
              .collect(
                  Collectors.joining(
                      ",",
                      "CREATE TABLE t AS SELECT unnest(texts || [usual, usual, usual]) AS p FROM (SELECT unnest([[NULL],",
                      "]) AS texts, '{\"a\":1,\"b\":{\"a\":2}}' AS usual)")));
      for (String path : List.of("a", "$.a", "$.b.a")) {
        String field = "\"->>\"(p, CAST('" + path + "' AS VARCHAR))";
        for (String type : List.of("VARCHAR", "TINYINT", "BIGINT", "DOUBLE", "DECIMAL(4,2)")) {
          String sql = "SELECT CAST(%s AS %s) AS v FROM t".formatted(field, type);
          String rewritten = JsonFieldRewriter.rewriteSql(engine, sql);
          assertThat(rewritten)
              .contains(
                  type.equals("VARCHAR") ? "stagewrite_json_text" : "stagewrite_json_integer");
          assertThat(engine.describeQuery(rewritten)).isEqualTo(engine.describeQuery(sql));
          // Where the function has a value, the original must have the same, and no error.
          String function =
              type.equals("VARCHAR") ? "stagewrite_json_text" : "stagewrite_json_integer";
          String value =
              "TRY_CAST(%s('%s', p) AS %s)".formatted(function, path.replace("$.", ""), type);
          assertThat(
                  engine.query(
                      "SELECT p FROM (SELECT p, %s AS v FROM t OFFSET 0) WHERE CASE WHEN v IS NOT NULL THEN v IS DISTINCT FROM CAST(%s AS %s) END"
                          .formatted(value, field, type),
                      row -> row.getString(1)))
              .isEmpty();
          assertThat(
                  engine
                      .query("SELECT count(%s) FROM t".formatted(value), row -> row.getInt(1))
                      .get(0))
              .isGreaterThan(3 * TEXT_COUNT + 3);
        }
      }
    }
  }

  @Test
  void keepsErrorsAndOtherPaths() {
    try (Engine engine = new Engine(directory, 1)) {
      String format =
          "SELECT CAST(\"->>\"(p, CAST('%s' AS VARCHAR)) AS TINYINT) AS v FROM (SELECT '%s' AS p)";
      Function<String, List<String>> runQuery =
          text ->
              engine.query(
                  JsonFieldRewriter.rewriteSql(engine, format.formatted("a", text)),
                  row -> row.getString(1));
      assertThat(runQuery.apply("{\"a\":\"7\"}")).containsExactly("7");
      assertThatThrownBy(() -> runQuery.apply("{\"a\":300}")).hasMessageContaining("'300'");
      assertThatThrownBy(() -> runQuery.apply("{\"a\":1")).hasMessageContaining("Malformed JSON");
      for (String path : List.of("a.b", "/a", "$.a[0]", "$.*", "$.\"a\"")) {
        assertThat(JsonFieldRewriter.rewriteSql(engine, format.formatted(path, "{}")))
            .doesNotContain("stagewrite");
      }
    }
  }
}
