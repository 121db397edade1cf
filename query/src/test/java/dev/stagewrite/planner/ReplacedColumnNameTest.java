package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.table.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The name of a column of {@code COLUMNS(* REPLACE ...)} below a guarded expression. */
class ReplacedColumnNameTest extends GuardedQueryTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"3", "'3'"})
  void namesTheColumnByTheOriginalExpression(String volume) {
    fixture.addInput("t", "SELECT ' 12' AS weight, " + volume + " AS volume", 1);
    Table table =
        publishRows(
            fixture.createRequest(
                "SELECT CAST(COLUMNS(* REPLACE (trim(weight) AS weight)) AS DECIMAL(10, 2)) FROM t"));
    assertThat(queryRows(table, "SELECT column_name FROM (DESCRIBE FROM t)"))
        .containsExactly("CAST(\"trim\"(weight) AS DECIMAL(10, 2))", "volume");
    assertThat(queryRows(table, "FROM t")).containsExactly("12.00|3.00");
  }

  @Test
  void excludesAQualifiedColumnOfAJoin() {
    fixture.addInput("t", "SELECT '1' AS id, ' 12' AS weight", 1);
    assertRows(
        "SELECT CAST(COLUMNS(* EXCLUDE (y.id) REPLACE (trim(weight) AS weight)) AS DECIMAL(10, 2)) FROM t JOIN (SELECT '2' AS id) y ON t.id < y.id",
        "1.00|12.00");
  }
}
