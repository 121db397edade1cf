package dev.stagewrite.cluster.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.stagewrite.cluster.api.InjectedFaults;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.api.SqlSubmission;
import dev.stagewrite.cluster.api.StatementResult;
import dev.stagewrite.cluster.coordinator.InProcessCluster;
import dev.stagewrite.cluster.worker.WorkerSettings;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.catalog.Catalogs;
import dev.stagewrite.core.maintenance.VersionManager;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.testing.TestCatalog;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.planner.PlanningEngineCache;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.TableVerifier;
import dev.stagewrite.query.statement.SqlRequest;
import dev.stagewrite.query.statement.StatementPlan;
import dev.stagewrite.query.statement.StatementPlanner;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteStatementTest extends StatementTestBase {

  @Test
  void writesTheRowsThatDuckDbWrites() {
    String script =
        """
        CREATE SCHEMA w;
        CREATE TABLE w.t (id BIGINT NOT NULL, "Note" VARCHAR, amount DECIMAL(9, 2), day DATE, tags STRUCT(n INTEGER)[]);
        INSERT INTO w.t VALUES (1, 1.10, 1.005, '2027-01-01', [{'n': 1}]), (2, 2.123, '7', DEFAULT, NULL);
        INSERT INTO w.t (amount, ID) (SELECT range * 1.5, range FROM range(3, 6));
        INSERT INTO w.t BY NAME SELECT 'x' AS note, max(id) + 1 AS id FROM w.t;
        WITH c AS (SELECT 7 AS id) INSERT INTO w.t (id, note) SELECT id, id FROM c;
        CREATE TABLE w.feed (k, v) AS VALUES (1, 'new'), (2, NULL), (8, 'added');
        MERGE INTO w.t USING w.feed ON id = k
          WHEN MATCHED AND v IS NULL THEN DELETE
          WHEN MATCHED THEN UPDATE SET note = v
          WHEN NOT MATCHED THEN INSERT (id, note) VALUES (k, v);
        UPDATE w.t SET amount = w.t.amount + (SELECT count(*) FROM w.t AS other) WHERE id > 3;
        DELETE FROM w.t WHERE id IN (SELECT k + 2 FROM w.feed);
        TRUNCATE w.feed;
        """;
    String query =
        "SELECT list(t::VARCHAR ORDER BY id)::VARCHAR || (SELECT count(*) FROM w.feed) FROM w.t";
    String expected;
    try (Engine engine = new Engine(directory.resolve("scratch"), 1)) {
      engine.execute(script);
      expected = engine.query(query, row -> row.getString(1)).get(0);
    }

    assertThat(selectRows(script + query)).isEqualTo("[[" + expected + "]]");
    assertThat(getTable("w/t").loadHead().getCurrentVersion()).isEqualTo(8);
    new TableVerifier(environment)
        .verifyTable(getTable("w/t").getLocation(), 5L, true)
        .requireValid();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
      CREATE TABLE r.t AS SELECT 1               | already exists
      INSERT INTO r.missing VALUES (1)           | Table r.missing does not exist
      INSERT INTO r.t SELECT 1, 'a', 3           | 3 values for the 2 columns [id, note]
      INSERT INTO r.t VALUES (1), (2)            | 1 values for the 2 columns
      INSERT INTO r.t BY NAME SELECT 1 AS idd    | no column 'idd'
      INSERT INTO r.t (id, id) VALUES (1, 2)     | twice
      UPDATE r.t SET nope = 1                    | nope
      ALTER TABLE r.t ALTER id TYPE VARCHAR      | without rewriting
      ALTER TABLE r.t RENAME id TO "NOTE"        | note and NOTE collide
      ALTER TABLE r.t DROP note                  | partitioned by it
      ALTER TABLE r.t SET ('format-version' = 7) | expected 2 or 3
      DROP TABLE r.missing                       | does not exist
      DROP VIEW IF EXISTS r.t                    | is a table
      """)
  void refusalChangesNothing(String sql, String expectedMessage) {
    runSql(
        "CREATE TABLE IF NOT EXISTS r.t (id INTEGER NOT NULL, note VARCHAR) PARTITIONED BY (note)");

    assertRefused(sql, expectedMessage);
    assertThat(getTable("r/t").loadHead().getCurrentVersion()).isEqualTo(1);
  }

  @Test
  void nullInRequiredColumnFails() {
    assertThatThrownBy(
            () -> runSql("CREATE TABLE n.t (id INTEGER NOT NULL); INSERT INTO n.t VALUES (NULL)"))
        .hasMessageContaining("Statement 2 of 2")
        .hasMessageContaining("'id'");
  }

  @Test
  void altersWithoutRewritingAndKeepsEveryRow() {
    runSql(
        """
        CREATE TABLE x.t PARTITIONED BY (region) AS SELECT range::INTEGER AS id, 'r' || range % 2 AS region, 'old' AS note, {'zip': 1} AS address FROM range(4);
        ALTER TABLE x.t DROP COLUMN note;
        ALTER TABLE x.t ADD COLUMN note VARCHAR;
        ALTER TABLE x.t ADD address.city VARCHAR;
        ALTER TABLE x.t RENAME region TO zone;
        ALTER TABLE x.t ALTER id TYPE BIGINT;
        ALTER TABLE x.t SET PARTITIONED BY (bucket(2, id));
        ALTER TABLE x.t SET SORTED BY (id DESC);
        COMMENT ON COLUMN x.t.id IS 'The key';
        ALTER TABLE x.t SET ('owner' = 'billing', 'gc.enabled' = false)
        """);
    assertThat(getTable("x/t").loadHead().metadata().snapshots())
        .hasSize(10)
        .allMatch(snapshot -> snapshot.summary().get("total-data-files").equals("2"));
    verifyTable("x/t");

    assertThat(selectRows("SHOW CREATE TABLE x.t"))
        .isEqualTo(
            "[[CREATE TABLE \"x\".\"t\" (\"id\" BIGINT, \"zone\" VARCHAR, \"address\" STRUCT(\"zip\" INTEGER, \"city\" VARCHAR), \"note\" VARCHAR) PARTITIONED BY (bucket(2, \"id\")) SORTED BY (\"id\" DESC NULLS LAST) WITH ('gc.enabled' = 'false', 'owner' = 'billing')]]");
    assertThat(selectRows("DESCRIBE x.t")).startsWith("[[id, BIGINT, YES, null, null, The key]");
    String query = "SELECT id, zone, address.city, note FROM x.t WHERE zone = 'r1' ORDER BY id";
    String expectedRows = "[[1, r1, null, null], [3, r1, null, new], [5000000000, r1, Bonn, null]]";
    assertThat(
            selectRows(
                """
            INSERT INTO x.t VALUES (5000000000, 'r1', {'zip': 2, 'city': 'Bonn'}, NULL);
            UPDATE x.t SET note = 'new' WHERE id = 3;
            """
                    + query))
        .isEqualTo(expectedRows);
    assertThat(selectRows("SELECT DISTINCT note FROM x.t AT (VERSION => 1)")).isEqualTo("[[old]]");
    assertRefused("ALTER TABLE x.t DROP zone", "stagewrite compact");
    cluster.runJob(
        JobSubmission.of(
            QueryRequest.ofCompaction("compact", getTable("x/t").getLocation()).withSortBy("id")),
        progress -> {});
    assertThat(selectRows(query)).isEqualTo(expectedRows);
    assertThat(selectRows("ALTER TABLE x.t DROP zone; SELECT count(*) FROM x.t"))
        .isEqualTo("[[5]]");
    verifyTable("x/t");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      INSERT INTO ns.t VALUES (3, 4)                       | ALTER TABLE ns.t ADD c INTEGER               | [[1, 2, null], [3, 4, null]]
      ALTER TABLE ns.t RENAME a TO c                       | INSERT INTO ns.t VALUES (3, 4)               | [[1, 2], [3, 4]]
      INSERT INTO ns.t VALUES (3, 4)                       | ALTER TABLE ns.t DROP a; ALTER TABLE ns.t ADD a INTEGER |
      UPDATE ns.t SET b = 5                                | ALTER TABLE ns.t DROP a; ALTER TABLE ns.t ADD a INTEGER |
      CREATE OR REPLACE TABLE ns.t AS SELECT 3 AS a, 4 AS b | ALTER TABLE ns.t ADD c INTEGER               |
      ALTER TABLE ns.t ADD c INTEGER                       | ALTER TABLE ns.t ADD d INTEGER               |
      ALTER TABLE ns.t ADD c INTEGER                       | ALTER TABLE ns.t ADD c INTEGER; ALTER TABLE ns.t DROP c |
      """)
  void stagedJobCommitsOnlyIfItFitsTheRivalChange(
      String stagedSql, String rivalSql, String expectedRows) {
    String namespace = "race" + Math.abs((stagedSql + rivalSql).hashCode());
    runSql("CREATE TABLE " + namespace + ".t AS SELECT 1 AS a, 2 AS b");
    QueryRequest request = planStatement(stagedSql.replace("ns.", namespace + "."));
    cluster.runJob(new JobSubmission(request, false, InjectedFaults.NONE), progress -> {});
    runSql(rivalSql.replace("ns.", namespace + "."));

    if (expectedRows == null) {
      assertThatThrownBy(() -> cluster.runJob(JobSubmission.of(request), progress -> {}))
          .isInstanceOfSatisfying(
              StagewriteException.class,
              failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.CONFLICT));
    } else {
      cluster.runJob(JobSubmission.of(request), progress -> {});
      assertThat(selectRows("FROM " + namespace + ".t ORDER BY 1")).isEqualTo(expectedRows);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      copy-on-write | UPDATE ns.t SET a = 7 WHERE a = 1 | [[3, 4], [5, 6], [7, 2]]
      merge-on-read | UPDATE ns.t SET a = 7 WHERE a = 1 | [[3, 4], [5, 6], [7, 2]]
      copy-on-write | DELETE FROM ns.t WHERE a = 1      | [[3, 4], [5, 6]]
      copy-on-write |                                   | [[1, 2], [3, 4], [5, 6]]
      """)
  void rewriteKeepsAColumnThatARollbackRestores(String mode, String sql, String expectedRows) {
    String namespace = "restored" + Math.abs((mode + sql).hashCode());
    String script =
        """
        CREATE TABLE ns.t WITH ('format-version' = 3, 'write.update.mode' = '%s') AS FROM (VALUES (1, 2), (3, 4)) v(a, b);
        INSERT INTO ns.t VALUES (5, 6);
        ALTER TABLE ns.t DROP b
        """;
    runSql(script.formatted(mode).replace("ns.", namespace + "."));
    QueryRequest request =
        sql == null
            ? QueryRequest.ofCompaction("staged", getTable(namespace + "/t").getLocation())
            : planStatement(sql.replace("ns.", namespace + "."));
    cluster.runJob(new JobSubmission(request, false, InjectedFaults.NONE), progress -> {});
    new VersionManager(getTable(namespace + "/t")).rollBack(2, false);

    Throwable failure =
        catchThrowable(() -> cluster.runJob(JobSubmission.of(request), progress -> {}));
    cluster.runJob(JobSubmission.of(request).toRestart(), progress -> {});

    assertThat(selectRows("FROM " + namespace + ".t ORDER BY 1")).isEqualTo(expectedRows);
    assertThat(failure).hasMessageContaining("a rollback may have restored column 'b'");
  }

  private QueryRequest planStatement(String sql) {
    try (PlanningEngineCache engines = new PlanningEngineCache()) {
      return ((StatementPlan.RunJob)
              StatementPlanner.planStatement(environment, engines, SqlRequest.of("staged", sql)))
          .request();
    }
  }

  @Test
  void storedCheckRefusesRowsAndAChangeThatBreaksIt() {
    runSql(
        "CREATE TABLE c.lines (id INTEGER) WITH ('stagewrite.check.positive' = 'FROM t WHERE id < 0')");

    assertThatThrownBy(() -> runSql("INSERT INTO c.lines VALUES (-1)"))
        .hasMessageContaining("its check returned 1 row");
    assertRefused(
        "ALTER TABLE c.lines RENAME id TO k", "Cannot run the check 'FROM t WHERE id < 0'");
    assertThat(
            selectRows(
                "ALTER TABLE c.lines RESET ('stagewrite.check.positive'); ALTER TABLE c.lines RENAME id TO k; SELECT count(k) FROM c.lines"))
        .isEqualTo("[[0]]");
  }

  @Test
  void writesAndAltersATableOfACatalog() throws Exception {
    String script =
        """
        CREATE TABLE lake.billing.t (id INTEGER NOT NULL, note VARCHAR, old DATE) PARTITIONED BY (note);
        INSERT INTO lake.billing.t (id, note) VALUES (1, 'a'), (2, 'b');
        ALTER TABLE lake.billing.t RENAME note TO memo;
        ALTER TABLE lake.billing.t DROP old;
        ALTER TABLE lake.billing.t ALTER id TYPE BIGINT;
        ALTER TABLE lake.billing.t SET PARTITIONED BY (bucket(2, id));
        ALTER TABLE lake.billing.t SET SORTED BY (memo);
        COMMENT ON COLUMN lake.billing.t.id IS 'The key';
        UPDATE lake.billing.t SET memo = 'c' WHERE id = 2;
        FROM lake.billing.t UNION ALL SELECT id, note FROM lake.billing.t AT (VERSION => 2) ORDER BY ALL
        """;
    try (TestCatalog catalog = new TestCatalog(Location.of(directory.resolve("lake")));
        InProcessCluster other =
            new InProcessCluster(
                Environment.fromVariables(Map.of())
                    .withCatalogs(Catalogs.of(catalog.getProperties())),
                WorkerSettings.of("catalog", 1, directory.resolve("scratch")))) {
      StatementResult result =
          other
              .getStatements()
              .runScript(SqlSubmission.of(SqlRequest.of("catalog", script)), state -> {});

      assertThat(formatRows(result)).isEqualTo("[[1, a], [1, a], [2, b], [2, c]]");
      org.apache.iceberg.Table table =
          catalog.backend.loadTable(TableIdentifier.of("billing", "t"));
      assertThat(table.schema().asStruct())
          .hasToString("struct<1: id: required long (The key), 2: memo: optional string>");
      assertThat(table.spec().fields())
          .singleElement()
          .hasToString("1001: id_bucket: bucket[2](1)");
      assertThat(table.sortOrder().isSorted()).isTrue();
      for (String namespace : List.of("billing", "absent")) {
        assertThat(
                formatRows(
                    other
                        .getStatements()
                        .runScript(
                            SqlSubmission.of(
                                SqlRequest.of(namespace, "SHOW TABLES FROM lake." + namespace)),
                            state -> {})))
            .isEqualTo(namespace.equals("absent") ? "[]" : "[[lake.billing, t, TABLE]]");
      }
    }
  }

  @Test
  void loadsFilesWithParameters() throws IOException {
    Files.writeString(
        Files.createDirectories(directory.resolve("feed/day=2027-01-02")).resolve("0.csv"),
        "id,note\n1,a\n2,b\n");
    Files.writeString(
        Files.createDirectories(directory.resolve("feed/day=2027-01-03")).resolve("0.csv"), "");
    String script =
        """
        CREATE TABLE f.t (day DATE, id INTEGER, note VARCHAR);
        INSERT INTO f.t BY NAME FROM feed WHERE day = $day AND id > 0;
        SELECT t.id, feed.note, $text FROM t JOIN feed USING (id) WHERE feed.day = $day ORDER BY 1
        """;
    Map<String, List<Location>> inputs =
        Map.of(
            "feed",
            List.of(Location.of(directory.resolve("feed"))),
            "t",
            List.of(getTable("f/t").getLocation()));

    assertThat(
            formatRows(
                runScript(
                    new SqlRequest(
                        "load",
                        script,
                        inputs,
                        Map.of(),
                        Map.of(),
                        Map.of("day", "2027-01-02", "text", "'; --"),
                        "UTC",
                        9))))
        .isEqualTo("[[1, a, '; --], [2, b, '; --]]");
    assertThat(runSql("EXPLAIN DELETE FROM f.t WHERE id = 1").explanation().stages()).isNotEmpty();
    assertThat(runSql("EXPLAIN FROM f.t").explanation().schema()).hasSize(3);
    assertThat(getTable("f/t").loadHead().getCurrentVersion()).isEqualTo(2);
  }

  @Test
  void quotedNameWithDotIsNoStructField() {
    runSql(
        """
        CREATE TABLE x.dotted AS SELECT [{'city': 'Kiel', 'gate': 1}] AS stops, {'city': 'Bremen', 'gate': 7} AS address;
        ALTER TABLE x.dotted DROP COLUMN IF EXISTS "address.city";
        ALTER TABLE x.dotted DROP COLUMN Stops.city
        """);
    assertThat(getTable("x/dotted").loadHead().metadata().schema().idToName().values())
        .contains("address.city")
        .doesNotContain("stops.element.city");
  }
}
