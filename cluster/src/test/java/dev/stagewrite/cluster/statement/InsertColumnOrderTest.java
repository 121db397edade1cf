package dev.stagewrite.cluster.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An INSERT from a file that has the table's columns in another order. */
class InsertColumnOrderTest extends AssignmentTestBase {

  @BeforeEach
  void createTableAndFeed() throws IOException {
    run("CREATE TABLE ns.t (id INTEGER, net INTEGER, tax INTEGER)");
    writeFeed("jsonl", "{\"id\": 1, \"TAX\": 3, \"net\": 20}\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"FROM feed", "(SELECT * FROM Feed WHERE id = 1)"})
  void refusesPlainStar(String query) {
    assertThatThrownBy(() -> run("INSERT INTO ns.t " + query))
        .hasMessageContainingAll(
            "'TAX' is column 2 of the source, but column 3 of the table", "BY NAME", "BY POSITION");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO ns.t BY NAME FROM feed | 20
          INSERT INTO ns.t BY POSITION FROM feed | 3
          INSERT INTO ns.t (id, net, tax) FROM feed | 3
          INSERT INTO ns.t SELECT id, tax, net FROM feed | 3
          WITH f AS (FROM feed) INSERT INTO ns.t (SELECT id, tax, net FROM f) | 3
          INSERT INTO ns.t FROM feed AS f(net, a, b) | 3
          INSERT INTO ns.t FROM (VALUES (1, 3, 20)) AS v(id, tax, net) | 3
          CREATE TABLE ns.u AS FROM feed; INSERT INTO ns.t FROM ns.u | 3
          """)
  void acceptsOtherForms(String sql, int expectedNet) {
    assertThat(run(sql + "; SELECT net FROM ns.t")).isEqualTo("[[" + expectedNet + "]]");
  }
}
