package dev.stagewrite.sql.statement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.sql.statement.Statement.ObjectKind;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StatementTargetTest {

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "WITH c AS (SELECT 1) INSERT INTO N.t FROM c | TABLE | false | false",
        "MERGE INTO n.t USING s USING (a) WHEN MATCHED THEN DELETE | TABLE | false | false",
        "UPDATE n.t x SET a = 1 | TABLE | false | false",
        "DELETE FROM n.t | TABLE | false | false",
        "TRUNCATE n.t | TABLE | false | false",
        "TRUNCATE TABLE n.t | TABLE | false | false",
        "COMMENT ON TABLE n.t IS NULL | TABLE | false | false",
        "COMMENT ON COLUMN n.t.a IS NULL | TABLE | false | false",
        "ALTER TABLE IF EXISTS n.t DROP a | TABLE | false | true",
        "CREATE OR REPLACE TABLE n.t AS SELECT 1 | TABLE | false | false",
        "CREATE VIEW IF NOT EXISTS n.t AS SELECT 1 | VIEW | false | true",
        "DROP TABLE n.t | TABLE | true | false",
        "DROP FUNCTION IF EXISTS n.t | MACRO | true | true"
      })
  void findsTarget(String sql, ObjectKind kind, boolean isDrop, boolean isConditional) {
    assertThat(StatementTarget.findInStatement(sql))
        .contains(
            new StatementTarget(kind, new QualifiedName(List.of("n", "t")), isDrop, isConditional));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "FROM t",
        "EXPLAIN DELETE FROM t",
        "CREATE SCHEMA n",
        "COMMENT ON COLUMN a IS NULL"
      })
  void findsNoTarget(String sql) {
    assertThat(StatementTarget.findInStatement(sql)).isEmpty();
  }
}
