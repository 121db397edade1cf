package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.table.Table;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An error names the user's SQL, and gives no advice that Stagewrite refuses. */
class SqlErrorsTest extends GuardedQueryTestBase {
  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          PIVOT t ON id USING count(*) => must list its values with IN => json
          EXPLAIN SELECT * FROM t => exactly one SELECT => json
          UPDATE t SET id = 2 => exactly one SELECT => PIVOT
          FROM t JOIN customers USING (id) => customers does not exist => query(
          SELECT st_distance(1, 2) AS distance => cannot load that extension => INSTALL
          SELECT 1 // id AS ratio FROM t => Use TRY(...) => SET
          SELECT 1 // id AS ratio FROM t => Division by zero => _c0
          SELECT (SELECT id FROM t) AS single => More than one row => SET
          SELECT ('x' || id)::DECIMAL(9, 2) AS fee FROM t => Could not convert string => stagewrite_
          SELECT ('x' || id)::INTEGER AS number FROM t => Could not convert string => LINE
          """)
  void describesTheError(String sql, String expectedText, String unexpectedText) {
    fixture.addInput("t", "SELECT range AS id FROM range(2)", 1);
    Table table = publishRows(fixture.createRequest("FROM t"));
    for (ThrowingCallable execution :
        List.<ThrowingCallable>of(
            () -> publishRows(fixture.createRequest(sql)), () -> queryRows(table, sql))) {
      assertThatThrownBy(execution)
          .hasMessageContaining(expectedText)
          .hasMessageNotContaining(unexpectedText);
    }
  }
}
