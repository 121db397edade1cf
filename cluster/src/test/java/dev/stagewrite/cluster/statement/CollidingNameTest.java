package dev.stagewrite.cluster.statement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.EngineSettings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares random queries, views and statements with colliding names to DuckDB without any rule.
 */
class CollidingNameTest extends StatementTestBase {
  /** One text for each row, in which a zero has no sign. */
  private static final String ROWS_SQL =
      "SELECT replace(concat_ws('|', *COLUMNS(*)), '-0.0', '0.0') AS line FROM (SELECT coalesce(COLUMNS(*)::VARCHAR, 'NULL') FROM (%s)) ORDER BY 1";

  private static Engine reference;

  @BeforeAll
  static void createTables(@TempDir Path directory) {
    reference = new Engine(EngineSettings.of(directory, 1));
    reference.execute(CollidingNameGenerator.DEFINITIONS);
    runSql(CollidingNameGenerator.DEFINITIONS);
  }

  @AfterAll
  static void closeReference() {
    reference.close();
  }

  /** Returns the rows of {@code query} after {@code script}, unless DuckDB refuses either. */
  private static Optional<String> findExpectedRows(String script, String query) {
    try {
      if (!script.isEmpty()) {
        reference.execute(script);
      }
      return Optional.of(
          reference.query(ROWS_SQL.formatted(query), row -> List.of(row.getString(1))).toString());
    } catch (StagewriteException e) {
      return Optional.empty();
    }
  }

  /**
   * Compares {@code caseCount} valid cases, each a script and a query. One in ten may be refused
   * for a limit of exact arithmetic.
   */
  private static void compareCases(
      int caseCount, Function<CollidingNameGenerator, List<String>> createCase) {
    CollidingNameGenerator generator = new CollidingNameGenerator(caseCount);
    List<String> refusals = new ArrayList<>();
    for (int index = 0; index < caseCount; ) {
      List<String> texts = createCase.apply(generator);
      Optional<String> expectedRows = findExpectedRows(texts.get(0), texts.get(1));
      if (expectedRows.isEmpty()) {
        continue;
      }
      index++;
      try {
        assertThat(selectRows(texts.get(0) + ROWS_SQL.formatted(texts.get(1))))
            .as("%s", texts)
            .isEqualTo(expectedRows.get());
      } catch (StagewriteException e) {
        assertThat(e).as("%s", texts).hasMessageContaining("Cannot keep a quotient");
        refusals.add(texts + ": " + e.getMessage());
      }
    }
    assertThat(refusals).hasSizeLessThanOrEqualTo(caseCount / 10);
  }

  private static String formatView(CollidingNameGenerator generator) {
    return "CREATE OR REPLACE VIEW v AS " + generator.generateView() + "; ";
  }

  @Test
  void queriesReturnTheRowsOfDuckDb() {
    compareCases(60, generator -> List.of("", generator.generateQuery(1)));
  }

  @Test
  void viewsReturnTheRowsOfDuckDb() {
    compareCases(40, generator -> List.of(formatView(generator), generator.generateViewReader()));
  }

  @Test
  void statementsChangeTheRowsOfDuckDb() {
    compareCases(
        8,
        generator ->
            List.of(
                formatView(generator)
                    + "CREATE OR REPLACE TABLE w AS FROM a; "
                    + generator.generateChange()
                    + "; ",
                "FROM w"));
  }
}
