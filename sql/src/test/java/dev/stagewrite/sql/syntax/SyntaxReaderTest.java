package dev.stagewrite.sql.syntax;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.JsonObject;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.sql.syntax.TableSource.NamedTable;
import java.nio.file.Path;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;

class SyntaxReaderTest {
  private static Engine engine;

  @BeforeAll
  static void openEngine(@TempDir Path directory) {
    engine = new Engine(directory, 1);
  }

  @AfterAll
  static void closeEngine() {
    engine.close();
  }

  private static String queryText(String template, String sql) {
    return engine.query(template.formatted(Sql.quoteLiteral(sql)), row -> row.getString(1)).get(0);
  }

  @ParameterizedTest
  @CsvFileSource(resources = "statements.txt", delimiter = '\t', quoteCharacter = '`')
  void printsTheSameTextAsDuckDb(String sql) {
    Query query = SqlParser.parseQuery(engine, sql);
    assertThat(SyntaxPrinter.formatQuery(engine, query))
        .isEqualTo(queryText("SELECT json_deserialize_sql(json_serialize_sql(%s))", sql));
    assertThat(query.listNodes())
        .allSatisfy(node -> assertThat(node.mapChildren(child -> child)).isEqualTo(node));
  }

  @ParameterizedTest
  @CsvFileSource(resources = "statements.txt", delimiter = '\t', quoteCharacter = '`')
  void refusesEveryRenamedKey(String sql) {
    String json = queryText("SELECT json_serialize_sql(%s, skip_default := true)::VARCHAR", sql);
    // The reader does not interpret the parameter map and the types of constants.
    Set<String> uninterpretedKeys = Set.of("key", "value", "id", "is_null");
    Pattern.compile("\"(\\w+)\":")
        .matcher(json)
        .results()
        .map(match -> match.group(1))
        .distinct()
        .filter(key -> !uninterpretedKeys.contains(key))
        .forEach(
            key -> {
              JsonNode renamed =
                  JsonObject.parseText(json.replace("\"" + key + "\":", "\"new_" + key + "\":"));
              assertThatThrownBy(() -> SyntaxReader.readStatements(renamed), "key %s", key)
                  .isInstanceOf(StagewriteException.class);
            });
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          WITH a AS (FROM x), b AS (FROM A, c), c AS (FROM b) FROM c, main.b WHERE EXISTS (FROM a, y) => b c x y
          WITH a AS (FROM a) FROM a => a
          FROM (WITH a AS (SELECT 1) FROM a), a => a
          """)
  void listsTablesThatAreNotCtes(String sql, String expectedNames) {
    assertThat(SqlParser.parseQuery(engine, sql).listExternalTables())
        .map(NamedTable::getName)
        .containsExactlyInAnyOrder(expectedNames.split(" "));
  }

  @Test
  void printsExpressionsBeyondTheDepthOfDuckDbJson() {
    Query query =
        SqlParser.parseQuery(
            engine, "SELECT " + "abs(1 + ".repeat(100) + "0" + ")".repeat(100) + " AS n");
    assertThat(engine.query(SyntaxPrinter.formatQuery(engine, query), row -> row.getInt("n")))
        .containsExactly(100);
  }
}
