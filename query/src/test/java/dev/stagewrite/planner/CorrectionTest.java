package dev.stagewrite.planner;

import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.TableVerifier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Applies each correction to a table, and the equivalent statement to the DuckDB table {@code
 * mirror}.
 */
class CorrectionTest {
  private static final String ROWS =
      """
      SELECT range AS id, DATE '2027-01-01' + (range // 100)::INTEGER AS day, 'c' || range % 7 AS "customer name",
        CASE WHEN range % 9 > 0 THEN range * 0.25 END::DECIMAL(12, 2) AS amount, {'legs': [range, 1]} AS route
      FROM range(600)""";

  @TempDir private Path downloadDirectory;
  private QueryFixture fixture;
  private QueryRequest template;
  private Table table;
  private int jobCount;

  @BeforeEach
  void createFixture(@TempDir Path directory) throws SQLException {
    fixture = new QueryFixture(directory);
    fixture.addInput("e", ROWS, 12);
    fixture.executeSql("CREATE TABLE mirror AS FROM e");
    template = fixture.createRequest("FROM e");
    table = Table.at(fixture.getEnvironment(), template.table());
  }

  @AfterEach
  void closeFixture() throws SQLException {
    fixture.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
      id IN (3, 4, 599); 2
      amount > 140 -- NULL amounts stay; 1
      day = '2027-01-02' OR t.id = 0; 3
      "customer name" = 'c3' AND route.legs[1] BETWEEN 100 AND 149; 1
      id > 1000; 0
      true; 12
      """)
  void deleteRewritesOnlyFilesWithMatchingRow(String condition, int expectedFileCount) {
    runJob(template);
    Set<String> files = listFiles();
    String matchCount =
        fixture.queryColumn("SELECT count(*) FROM mirror t WHERE " + condition).get(0);
    assertThat(
            runJob(QueryRequest.ofDelete("delete", template.table(), condition)).removedRowCount())
        .isEqualTo(Long.parseLong(matchCount));
    assertRowsAfter("DELETE FROM mirror t WHERE " + condition);
    files.removeAll(listFiles());
    assertThat(files).hasSize(expectedFileCount);
  }

  @Test
  void overwriteWithConditionKeepsPartitioningAndOtherRows() {
    runJob(template.withPartitionBy(List.of("bucket(3, id)")));
    runJob(
        createRequest(
                "SELECT NULL AS route, amount + 1 AS AMOUNT, id, day, \"customer name\" FROM e WHERE id BETWEEN 110 AND 120")
            .withWhere("day = '2027-01-02'"));
    assertRowsAfter(
        "DELETE FROM mirror WHERE day = '2027-01-02' AND id NOT BETWEEN 110 AND 120; UPDATE mirror SET amount = amount + 1, route = NULL WHERE day = '2027-01-02'");
    runJob(createRequest("FROM e WHERE false").withWhere("day > '2027-01-04'"));
    assertRowsAfter("DELETE FROM mirror WHERE day > '2027-01-04'");
    assertThat(table.loadHead().metadata().spec().isPartitioned()).isTrue();
    assertFailure(
        () -> runJob(createRequest("FROM e WHERE id < 20").withWhere("amount < 100")),
        ErrorCode.DATA_ERROR,
        "does not satisfy",
        "id=0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"code", "nested.code", "codes[1]"})
  void conditionIgnoresCollationOfResult(String operand) {
    Function<String, QueryRequest> createLoad =
        code ->
            createRequest(
                "SELECT code, {'code': code} AS nested, [code] AS codes FROM (SELECT '%s' COLLATE nocase AS code)"
                    .formatted(code));
    runJob(createLoad.apply("EUR"));
    assertThat(runJob(createLoad.apply("EUR").withWhere(operand + " = 'EUR'")).removedRowCount())
        .isEqualTo(1);
    assertFailure(
        () -> runJob(createLoad.apply("eur").withWhere(operand + " = 'EUR'")),
        ErrorCode.DATA_ERROR,
        "does not satisfy");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1_000_000})
  void upsertReplacesEqualKeysAndAddsOthers(long broadcastLimitBytes) {
    Function<String, QueryRequest> createUpsert =
        sql ->
            createRequest(sql)
                .withUpsertKeys(List.of("ID", "customer name"))
                .withBroadcastLimitBytes(broadcastLimitBytes);
    runJob(createUpsert.apply("FROM e"));
    runJob(createRequest("FROM e WHERE id = 7").withMode(WriteMode.APPEND));
    Set<String> files = listFiles();
    String changes =
        "SELECT * REPLACE (CASE id WHEN 300 THEN 'new' ELSE \"customer name\" END AS \"customer name\"), 'late' AS note FROM e WHERE id IN (7, 8, 300, 599)";
    assertThat(runJob(createUpsert.apply(changes)).removedRowCount()).isEqualTo(4);
    assertRowsAfter(
        "ALTER TABLE mirror ADD note VARCHAR; DELETE FROM mirror WHERE id IN (7, 8, 599); INSERT INTO mirror "
            + changes);
    files.removeAll(listFiles());
    assertThat(files).hasSize(3);
    runJob(
        createUpsert
            .apply("SELECT *, 'again' AS note FROM e WHERE id % 5 = 1")
            .withBatchSizeBytes(null));
    assertRowsAfter("UPDATE mirror SET note = 'again' WHERE id % 5 = 1");
    assertThat(runJob(createUpsert.apply(changes + " AND false")).fileCount()).isZero();
    assertFailure(
        () ->
            runJob(
                createUpsert.apply(
                    "SELECT * REPLACE (id % 595 AS id), '' AS note FROM e WHERE id IN (0, 595)")),
        ErrorCode.DATA_ERROR,
        "repeated key: id=0, customer name=c0");
    assertFailure(
        () ->
            runJob(createUpsert.apply("SELECT * REPLACE (nullif(id, 1) AS id), '' AS note FROM e")),
        ErrorCode.DATA_ERROR,
        "NULL key: id=NULL");
  }

  @Test
  void formatVersion3KeepsNanosecondsThroughCorrections() {
    fixture.addInput(
        "scans",
        "SELECT make_timestamp_ns(1798761599999999990 + range) AS seen_at, range AS id FROM range(20)",
        2);
    runJob(
        QueryRequest.of("first", template.table(), "FROM scans", fixture.createRequest("").inputs())
            .withPartitionBy(List.of("day(seen_at)"))
            .withProperties(Map.of("format-version", "3")));
    assertThat(table.loadHead().metadata().schema().findType("seen_at"))
        .isEqualTo(Types.TimestampNanoType.withoutZone());
    runJob(
        QueryRequest.ofDelete(
            "delete", template.table(), "seen_at > '2027-01-01 00:00:00.000000007'"));
    runJob(
        createRequest("SELECT make_timestamp_ns(1798761599999999999) AS seen_at, -1 AS id")
            .withUpsertKeys(List.of("seen_at")));
    assertRowsAfter(
        "CREATE OR REPLACE TABLE mirror AS FROM scans WHERE id < 18; UPDATE mirror SET id = -1 WHERE id = 9");
  }

  @ParameterizedTest
  @ValueSource(strings = {"TIMESTAMP_NS", "TIMESTAMPTZ_NS"})
  void lastNanosecondOfYearStaysInThatYear(String type) {
    runJob(
        createRequest(
                "SELECT unnest(['2026-12-31 23:59:59.999999999', '1969-12-31 23:59:59.999999999', '2027-01-01'])::"
                    + type
                    + " AS x")
            .withProperties(Map.of("format-version", "3")));
    assertThat(
            runJob(QueryRequest.ofDelete("delete", template.table(), "x::DATE = '2027-01-01'"))
                .removedRowCount())
        .isEqualTo(1);
    fixture.setInput("stored", template.table());
    Job job =
        fixture.openJob(
            fixture.createRequest(
                "SELECT year(x) AS y, x::TIMESTAMP AS t, date_trunc('day', x)::DATE AS d FROM stored WHERE extract(month FROM x) = 12"));
    fixture.runJob(job, 1);
    fixture.assertSameRows(
        job.getTable(),
        "SELECT year(t), t, t::DATE FROM (VALUES (TIMESTAMP '2026-12-31 23:59:59.999999'), ('1969-12-31 23:59:59.999999')) v(t)");
  }

  @Test
  void deleteIsRebasedOnlyOverRowsThatCannotMatch() {
    runJob(template);
    Job rebased =
        fixture.openJob(
            QueryRequest.ofDelete("rebased", template.table(), "day = '2027-01-01' AND id < 10"));
    Job refused = fixture.openJob(QueryRequest.ofDelete("refused", template.table(), "id >= 590"));
    runJob(createRequest("FROM e WHERE id = 599").withMode(WriteMode.APPEND));
    fixture.runJob(rebased, 1);
    assertFailure(() -> fixture.runJob(refused, 1), ErrorCode.CONFLICT, "--restart");
    assertRowsAfter("DELETE FROM mirror WHERE id < 10; INSERT INTO mirror FROM e WHERE id = 599");
  }

  @Test
  void compactionMergesSmallFilesOfSelectedPartitionsOnce() {
    for (int remainder = 0; remainder < 2; remainder++) {
      runJob(
          createRequest("FROM e WHERE id % 2 = " + remainder)
              .withMode(WriteMode.APPEND)
              .withPartitionBy(List.of("day")));
    }
    assertThat(
            runJob(
                    QueryRequest.ofCompaction("recent", template.table())
                        .withWhere("day >= '2027-01-05'"))
                .rowCount())
        .isEqualTo(200);
    assertThat(runJob(QueryRequest.ofCompaction("all", template.table())).rowCount())
        .isEqualTo(400);
    assertThat(listFiles()).hasSize(6);
    assertThat(runJob(QueryRequest.ofCompaction("none", template.table())).fileCount()).isZero();
    fixture.assertSameRows(table, "FROM mirror");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
      id = 1) OR (true; not one SQL expression
      id = 1 UNION SELECT 2; not one SQL expression
      random() < 0.5; random()
      id IN (SELECT max(id) FROM t); a subquery
      amont > 1; amont
      id; expected BOOLEAN
      42; expected BOOLEAN
      'id = 1'; expected BOOLEAN
      """)
  void refusesInvalidCondition(String condition, String expectedMessage) {
    assertFailure(
        () -> fixture.openJob(template.withWhere(condition)),
        ErrorCode.INVALID_INPUT,
        expectedMessage);
    runJob(template.withBatchSizeBytes(null));
    assertFailure(
        () -> fixture.openJob(QueryRequest.ofDelete("delete", template.table(), condition)),
        ErrorCode.INVALID_INPUT,
        expectedMessage);
  }

  @Test
  void compactionClustersOverlappingFilesOfSortedTable() {
    runJob(template);
    assertThat(
            runJob(QueryRequest.ofCompaction("sort", template.table()).withSortBy("amount"))
                .rowCount())
        .isEqualTo(600);
    String rows =
        "SELECT * EXCLUDE (range) REPLACE ((hash(id, range) % 15000 / 100)::DECIMAL(12, 2) AS amount) FROM e, range(40)";
    for (int index = 0; index < 2; index++) {
      runJob(createRequest(rows).withMode(WriteMode.APPEND).withBatchSizeBytes(null));
    }
    runJob(QueryRequest.ofCompaction("cluster", template.table()).withTargetFileSizeBytes(40_000));
    TableMetadata metadata = table.loadHead().metadata();
    Types.NestedField amount = metadata.schema().findField("amount");
    assertThat(
            SnapshotFiles.mapDataFiles(
                    table.getEnvironment(),
                    metadata,
                    metadata.currentSnapshot(),
                    file ->
                        Stream.of(file.lowerBounds(), file.upperBounds())
                            .map(
                                bounds ->
                                    Conversions.<BigDecimal>fromByteBuffer(
                                        amount.type(), bounds.get(amount.fieldId())))
                            .toList())
                .stream()
                .sorted(Comparator.comparing(bounds -> bounds.get(0)))
                .flatMap(List::stream)
                .toList())
        .hasSizeGreaterThan(4)
        .isSorted();
    fixture.assertSameRows(table, "FROM e UNION ALL " + rows + " UNION ALL " + rows);
  }

  /** The files have enough rows for the scan to return their text as ENUMs. */
  @ParameterizedTest
  @ValueSource(strings = {"", "status DESC"})
  void rewritesKeepTextWithFewValues(String sortBy) {
    String rows =
        "SELECT range // 3 AS id, 'depot ' || range % 3 AS depot, ['', 'é', 'delivered to the customer', NULL][range % 4 + 1] AS status, (range % 5)::VARCHAR AS code, 'north' AS region FROM range(70000)";
    fixture.executeSql("CREATE OR REPLACE TABLE mirror AS " + rows);
    runJob(createRequest(rows).withPartitionBy(List.of("region")).withSortBy(sortBy));

    runJob(
        createRequest("SELECT * REPLACE ('lost' AS status) FROM (" + rows + ") WHERE id = 7")
            .withUpsertKeys(List.of("id", "depot")));
    runJob(QueryRequest.ofDelete("delete", template.table(), "hash(code) = hash('3')"));
    runJob(QueryRequest.ofCompaction("compact", template.table()));

    assertThat(listFiles()).hasSize(1);
    assertRowsAfter(
        "UPDATE mirror SET status = 'lost' WHERE id = 7; DELETE FROM mirror WHERE code = '3'");
  }

  @Test
  void refusesContradictoryOptions() {
    assertFailure(
        () -> fixture.openJob(QueryRequest.ofDelete("delete", template.table(), "true")),
        ErrorCode.INVALID_INPUT,
        "No table");
    assertFailure(
        () -> fixture.openJob(template.withMode(WriteMode.UPSERT)),
        ErrorCode.INVALID_INPUT,
        "--key");
    assertFailure(
        () -> fixture.openJob(template.withMode(WriteMode.APPEND).withWhere("true")),
        ErrorCode.INVALID_INPUT,
        "--where");
    assertFailure(
        () -> fixture.openJob(template.withUpsertKeys(List.of("missing"))),
        ErrorCode.INVALID_INPUT,
        "'missing'");
    assertFailure(
        () -> fixture.openJob(template.withUpsertKeys(List.of("route"))),
        ErrorCode.INVALID_INPUT,
        "'route'");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiedRowsKeepTheirLineage(boolean isPartitioned) {
    runJob(
        createRequest(
                "SELECT range AS id, range // 10000 AS day, md5(range::VARCHAR) AS note FROM range(30000)")
            .withTargetFileSizeBytes(100_000)
            .withPartitionBy(isPartitioned ? List.of("day") : List.of())
            .withProperties(Map.of("format-version", "3")));
    fixture.executeSql("CREATE TABLE lineage AS " + formatLineageQuery());

    for (QueryRequest request :
        List.of(
            QueryRequest.ofDelete("delete", template.table(), "id = 3"),
            QueryRequest.ofCompaction("compact", template.table()),
            QueryRequest.ofCompaction("sort", template.table()).withSortBy("note"),
            createRequest("SELECT 5 AS id, 0 AS day, 'new' AS note")
                .withUpsertKeys(List.of("id")))) {
      Set<String> files = listFiles();
      runJob(request);

      assertThat(listFiles().containsAll(files)).as(request.jobId()).isFalse();
      assertThat(
              fixture.queryColumn(
                  "SELECT id FROM (FROM (" + formatLineageQuery() + ") EXCEPT FROM lineage)"))
          .as(request.jobId())
          .isEqualTo(request.keys().isEmpty() ? List.of() : List.of("5"));
    }
    assertThat(
            new TableVerifier(fixture.getEnvironment())
                .verifyTable(template.table(), null, true)
                .requireValid()
                .rowCount())
        .isEqualTo(29_999);
  }

  /** Applies the inheritance rules of the Iceberg specification to each data file. */
  private String formatLineageQuery() {
    TableMetadata metadata = table.loadHead().metadata();
    return String.join(
        " UNION ALL ",
        SnapshotFiles.mapDataFiles(
            table.getEnvironment(),
            metadata,
            metadata.currentSnapshot(),
            file ->
                """
     SELECT id, coalesce(_row_id, %d + file_row_number) AS row_id, coalesce(_last_updated_sequence_number, %d) AS sequence_number
     FROM (FROM read_parquet('%s', file_row_number = true)
       UNION ALL BY NAME SELECT 0 AS _row_id, 0 AS _last_updated_sequence_number WHERE false)"""
                    .formatted(
                        file.firstRowId(),
                        file.dataSequenceNumber(),
                        downloadFile(Location.parse(file.location())))));
  }

  private Path downloadFile(Location location) {
    try {
      return Files.write(
          downloadDirectory.resolve(location.getName()), table.getStore().readObject(location));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private QueryRequest createRequest(String sql) {
    return QueryRequest.of("job-" + ++jobCount, template.table(), sql, template.inputs())
        .withBatchSizeBytes(0L);
  }

  private CommitResult runJob(QueryRequest request) {
    Job job = fixture.openJob(request);
    fixture.runJob(job, jobCount);
    return requireNonNull(job.getStateMachine().readState().state().result());
  }

  private void assertRowsAfter(String statements) {
    fixture.executeSql(statements);
    // A copy has the current schema in every file.
    fixture.setInput("corrected", template.table());
    Job copy =
        fixture.openJob(
            fixture
                .createRequest("FROM corrected")
                .withBatchSizeBytes(null)
                .withProperties(Map.of("format-version", "3")));
    fixture.runJob(copy, 1);
    fixture.assertSameRows(copy.getTable(), "FROM mirror");
  }

  private Set<String> listFiles() {
    TableMetadata metadata = table.loadHead().metadata();
    return new HashSet<>(
        SnapshotFiles.mapDataFiles(
            table.getEnvironment(), metadata, metadata.currentSnapshot(), DataFile::location));
  }
}
