package dev.stagewrite.sql.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.sql.syntax.Cte;
import dev.stagewrite.sql.syntax.FromItem;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.ParsedQuery;
import dev.stagewrite.sql.syntax.QueryBody;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlParser;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatementParserTest {

  private static final Engine ENGINE = new Engine(ScratchDirectory.getDefaultRoot(), 1);

  @AfterAll
  static void closeEngine() {
    ENGINE.close();
  }

  @Test
  void splitsRandomScriptsAsDuckDbDoes() {
    List<String> fragments =
        List.of(
            ";",
            "'",
            "''",
            "E'",
            "\\",
            "\"",
            "$$",
            "$é$",
            "--",
            "\n",
            "\r",
            "/*",
            "*/",
            " ",
            "a",
            "1",
            "; SELECT ",
            " AS ",
            ", ");
    Random random = new Random(1);
    int validCount = 0;
    for (int index = 0; index < Integer.getInteger("stagewrite.scriptCount", 3000); index++) {
      String script =
          "SELECT 1"
              + random
                  .ints(random.nextInt(9), 0, fragments.size())
                  .mapToObj(fragments::get)
                  .collect(Collectors.joining());
      Optional<List<ParsedQuery>> expected = SqlParser.tryParseStatements(ENGINE, script);
      if (expected.isPresent()) {
        validCount++;
        assertThat(
                SqlLexer.splitScript(script).stream().map(sql -> SqlParser.parseQuery(ENGINE, sql)))
            .as(script)
            .containsExactlyElementsOf(expected.get().stream().map(ParsedQuery::getQuery).toList());
      }
    }
    assertThat(validCount).isGreaterThan(500);
  }

  @Test
  void dividesMergeOnlyAtTopLevelKeywords() {
    RowChange change =
        parseChange(
            """
            WITH c AS (SELECT 1 AS k) MERGE INTO Billing."Lines" l
            USING c JOIN d ON c.k = d.when /* ON */ ON CASE WHEN l.k = c.k THEN true END
            WHEN MATCHED AND l.k BETWEEN 1 AND 2 THEN UPDATE SET (a, b) = (1, DEFAULT), c = [1, 2]
            WHEN MATCHED THEN UPDATE BY NAME
            WHEN NOT MATCHED AND 'THEN' = d.x THEN INSERT (a) VALUES (CASE WHEN true THEN 1 END)
            WHEN NOT MATCHED BY TARGET THEN INSERT *
            WHEN NOT MATCHED BY SOURCE THEN ERROR 'missing';
            """);

    assertThat(change.table().parts()).containsExactly("billing", "Lines");
    assertThat(change.ctes()).extracting(Cte::name).containsExactly("c");
    assertThat(change.target().alias()).isEqualTo("l");
    assertThat(change.source().listTables())
        .extracting(FromItem::getName)
        .containsExactly("c", "d");
    assertThat(change.condition()).isEqualTo(parseExpression("CASE WHEN l.k = c.k THEN true END"));
    assertThat(change.clauses())
        .containsExactly(
            new RowChange.Clause(
                RowChange.Match.MATCHED,
                parseExpression("l.k BETWEEN 1 AND 2"),
                new RowChange.Update(
                    List.of(
                        new Item("a", parseExpression("1")),
                        new Item("b", new SqlExpression.DefaultKeyword()),
                        new Item("c", parseExpression("[1, 2]"))))),
            new RowChange.Clause(RowChange.Match.MATCHED, null, new RowChange.UpdateAll(true)),
            new RowChange.Clause(
                RowChange.Match.NOT_MATCHED_BY_TARGET,
                parseExpression("'THEN' = d.x"),
                new RowChange.Insert(
                    List.of("a"), List.of(parseExpression("CASE WHEN true THEN 1 END")))),
            new RowChange.Clause(
                RowChange.Match.NOT_MATCHED_BY_TARGET, null, new RowChange.InsertAll(false)),
            new RowChange.Clause(
                RowChange.Match.NOT_MATCHED_BY_SOURCE,
                null,
                new RowChange.Fail(parseExpression("'missing'"))));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "(x) = ROW(1) | 1",
        "(x) = (1) | 1",
        "(x) = ROW(ROW(1)) | ROW(1)",
        "x = ROW(1) | ROW(1)"
      })
  void unpacksRowOnlyForListOfColumns(String assignment, String expectedValue) {
    assertThat(
            parseChange("UPDATE a SET " + assignment).clauses().get(0).action().listExpressions())
        .containsExactly(parseExpression(expectedValue));
  }

  @Test
  void givesUpdateAndDeleteTheFormOfMerge() {
    RowChange update =
        parseChange("UPDATE a.b SET x = y IS DISTINCT FROM 1 FROM c, d WHERE c.k = d.k");
    RowChange delete = parseChange("DELETE FROM a.b AS z USING c JOIN d USING (k)");

    assertThat(update.clauses().get(0).action().listExpressions())
        .containsExactly(parseExpression("y IS DISTINCT FROM 1"));
    assertThat(update.source().listTables()).hasSize(2);
    assertThat(update.condition()).isEqualTo(parseExpression("c.k = d.k"));
    assertThat(delete.source().listTables()).hasSize(2);
    assertThat(delete.condition()).isNull();
    assertThat(parseChange("TRUNCATE a.b")).isEqualTo(parseChange("DELETE FROM a.b"));
    assertThat(
            parseChange("MERGE INTO a USING b USING (k) WHEN MATCHED THEN DELETE").usingColumns())
        .containsExactly("k");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
      DELETE FROM a RETURNING *                          | RETURNING
      DELETE FROM a WHERE                                | syntax error
      DELETE FROM a WHERE x IN (EXISTS (FROM b)) OR y IN (FROM b) | misreads
      INSERT INTO a VALUES (1) ON CONFLICT DO NOTHING    | use MERGE
      INSERT OR REPLACE INTO a VALUES (1)                | use MERGE
      UPDATE a SET (x, y) = (FROM b)                     | one for each
      MERGE INTO a USING b USING (k) WHEN MATCHED THEN INSERT VALUES (1) | INSERT only in
      MERGE INTO a USING b USING (k) WHEN MATCHED AND b.k > 1 THEN INSERT BY NAME | INSERT only in
      MERGE INTO a USING b USING (k) WHEN NOT MATCHED BY SOURCE THEN INSERT DEFAULT VALUES | INSERT only in
      CREATE TABLE a (id INT PRIMARY KEY)                | "PRIMARY"
      CREATE TEMP TABLE a AS SELECT 1                    | "TEMP"
      DROP TABLE a, b                                    | ","
      ALTER TABLE a ADD x INT DEFAULT 1                  | "DEFAULT"
      ALTER TABLE a ALTER x TYPE BIGINT USING x * 100    | "USING"
      BEGIN                                              | "BEGIN"
      SELECT 1; SELECT 2                                 | 2 statements
      """)
  void refusesWhatItWouldNotApply(String sql, String expectedMessage) {
    assertThatThrownBy(() -> StatementParser.parseStatement(ENGINE, sql))
        .isInstanceOf(StagewriteException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static RowChange parseChange(String sql) {
    return (RowChange) StatementParser.parseStatement(ENGINE, sql);
  }

  private static SqlExpression parseExpression(String text) {
    return ((QueryBody.Select) SqlParser.parseQuery(ENGINE, "SELECT " + text).body())
        .items()
        .get(0)
        .expression();
  }
}
