package dev.stagewrite.cluster.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.cluster.api.SqlSubmission;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.planner.request.IncrementalMode;
import dev.stagewrite.query.statement.SqlRequest;
import org.junit.jupiter.api.Test;

/** NOT NULL and stored checks, as statements declare them. */
class TableConstraintTest extends StatementTestBase {

  @Test
  void replacementByAQueryKeepsNotNull() {
    runSql(
        """
        CREATE TABLE kept.t (id INTEGER NOT NULL, gone INTEGER NOT NULL, note VARCHAR);
        CREATE TABLE kept.s AS FROM (VALUES (1), (NULL)) s(id);
        CREATE OR REPLACE TABLE kept.t AS SELECT 1 AS id, NULL AS note""");

    assertThatThrownBy(() -> runSql("INSERT INTO kept.t VALUES (NULL, 'a')"))
        .hasMessageContainingAll("id", "NULL");
    assertThatThrownBy(() -> runSql("CREATE OR REPLACE TABLE kept.t AS FROM kept.s"))
        .hasMessageContainingAll("id", "NULL");
    assertThat(selectRows("FROM kept.t")).isEqualTo("[[1, null]]");
    runSql("CREATE OR REPLACE TABLE kept.t AS FROM kept.s WHERE id = 1");
    verifyTable("kept/t");
  }

  @Test
  void replacementKeepsNotNullOfANameInAnotherCase() {
    runSql(
        """
        CREATE TABLE folded.t (id INTEGER NOT NULL);
        CREATE OR REPLACE TABLE folded.t AS SELECT 1 AS ID""");

    assertThatThrownBy(() -> runSql("INSERT INTO folded.t VALUES (NULL)"))
        .hasMessageContaining("NULL");
    assertThatThrownBy(() -> runSql("CREATE OR REPLACE TABLE folded.t AS SELECT NULL::INT AS Id"))
        .hasMessageContaining("NULL");
    assertThat(selectRows("FROM folded.t")).isEqualTo("[[1]]");
    verifyTable("folded/t");
  }

  @Test
  void replacementByAColumnListStatesNotNull() {
    runSql(
        """
        CREATE TABLE stated.t (id INTEGER NOT NULL); CREATE OR REPLACE TABLE stated.t (id INTEGER);
        INSERT INTO stated.t VALUES (NULL)""");

    assertThat(selectRows("FROM stated.t")).isEqualTo("[[null]]");
  }

  @Test
  void refreshKeepsNotNull() {
    runSql(
        """
        CREATE TABLE refreshed.t (id INTEGER NOT NULL);
        CREATE TABLE refreshed.s AS SELECT 1 AS id""");
    refreshTable(IncrementalMode.AUTOMATIC);
    runSql("INSERT INTO refreshed.s VALUES (2)");
    refreshTable(IncrementalMode.REQUIRED);
    runSql("INSERT INTO refreshed.s VALUES (NULL)");

    assertThatThrownBy(() -> refreshTable(IncrementalMode.REQUIRED))
        .hasMessageContainingAll("id", "NULL");
    assertThat(selectRows("FROM refreshed.t ORDER BY id")).isEqualTo("[[1], [2]]");
  }

  @Test
  void storedCheckWithAWarehouseNameIsRefusedWithItsScope() {
    runSql(
        """
        CREATE TABLE billing.lines AS SELECT 1 AS id; CREATE TABLE customers AS SELECT 1 AS id;
        CREATE VIEW active AS FROM customers; CREATE MACRO is_valid(x) AS x > 0""");

    assertRefused(formatCheck("FROM billing.lines WHERE id < 0"), "Table billing.lines is outside");
    assertRefused(formatCheck("FROM t ANTI JOIN customers USING (id)"), "customers is outside");
    assertRefused(formatCheck("FROM t ANTI JOIN active USING (id)"), "active is outside");
    assertRefused(formatCheck("FROM t WHERE NOT is_valid(id)"), "Macro is_valid is outside");
    runSql(formatCheck("WITH customers AS (FROM main.lines) FROM customers WHERE id < 0"));
    assertThatThrownBy(() -> runSql("INSERT INTO billing.lines VALUES (-1)"))
        .hasMessageContaining("its check returned 1 row");
  }

  @Test
  void recursiveCteOfAStoredCheckHidesAWarehouseTable() {
    runSql("CREATE TABLE orders AS SELECT 77 AS id; CREATE TABLE checked.t AS SELECT 5 AS id");
    String statement =
        """
        ALTER TABLE checked.t SET ('stagewrite.check.valid' = 'WITH RECURSIVE orders(id) AS (
          %s UNION ALL SELECT id + 1 FROM orders WHERE id < 3) FROM orders JOIN job_result USING (id)')""";

    assertRefused(statement.formatted("FROM orders"), "Table orders is outside");
    runSql(statement.formatted("SELECT 1"));
    assertThatThrownBy(() -> runSql("INSERT INTO checked.t VALUES (2)"))
        .hasMessageContaining("its check returned 1 row");
  }

  private static String formatCheck(String check) {
    return "ALTER TABLE billing.lines SET ('stagewrite.check.valid' = '%s')".formatted(check);
  }

  private static void refreshTable(IncrementalMode mode) {
    SqlRequest script =
        SqlRequest.of(
            JobOpener.generateJobId(), "CREATE OR REPLACE TABLE refreshed.t AS FROM refreshed.s");
    cluster.getStatements().runScript(new SqlSubmission(script, 1, false, 0, mode), state -> {});
  }
}
