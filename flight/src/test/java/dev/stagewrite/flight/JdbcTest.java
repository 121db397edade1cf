package dev.stagewrite.flight;

import static dev.stagewrite.flight.FlightFixture.queryRows;
import static dev.stagewrite.flight.FlightFixture.readRows;
import static dev.stagewrite.flight.FlightFixture.runUpdate;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.cluster.coordinator.Coordinator;
import dev.stagewrite.cluster.coordinator.JobStatus;
import dev.stagewrite.cluster.http.UserDirectory;
import dev.stagewrite.cluster.testing.ClusterFixture;
import dev.stagewrite.core.Digests;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.status.JobInspector;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.testing.TestCertificate;
import dev.stagewrite.query.inspect.InspectionCluster;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.Date;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Time;
import java.sql.Timestamp;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.arrow.flight.CallOption;
import org.apache.arrow.flight.CallOptions;
import org.apache.arrow.flight.FlightInfo;
import org.apache.arrow.flight.FlightStream;
import org.apache.arrow.flight.Ticket;
import org.apache.arrow.flight.sql.FlightSqlClient;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.TimeMilliVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Uses a cluster through the JDBC driver. */
class JdbcTest {
  private static final String ENDLESS_QUERY = "FROM range(1_000_000_000_000)";

  @TempDir static Path directory;
  private static FlightFixture fixture;
  private static Coordinator coordinator;
  private static String url;
  private static Connection connection;

  /** Reaches a standby, on which every query that may be a job is one. */
  private static Connection standbyConnection;

  @BeforeAll
  static void startCluster() throws SQLException {
    fixture = new FlightFixture(directory);
    coordinator = fixture.getCluster().startCoordinator();
    Coordinator standby = fixture.getCluster().startCoordinator();
    fixture.getCluster().startWorker(2);
    url = fixture.startServer(coordinator, InspectionCluster.MINIMUM_SIZE_BYTES);
    connection = DriverManager.getConnection(url);
    standbyConnection = DriverManager.getConnection(fixture.startServer(standby, 0));
    runUpdate(connection, "CREATE TABLE shop.one AS SELECT 1 AS id");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    connection.close();
    standbyConnection.close();
    fixture.close();
  }

  @Test
  void returnsEveryTypeFromOneEngineAndFromAJob() throws SQLException {
    Map<String, String> texts = new LinkedHashMap<>();
    for (String line :
        """
        true => true
        (-128)::TINYINT => -128
        255::UTINYINT => 255
        (-32768)::SMALLINT => -32768
        4294967295::UINTEGER => 4294967295
        9223372036854775807 => 9223372036854775807
        18446744073709551615::UBIGINT => 18446744073709551615
        '-99999999999999999999999999999999999999'::HUGEINT => -99999999999999999999999999999999999999
        0.1::FLOAT => 0.1
        0.1::DOUBLE + 0.2::DOUBLE => 0.30000000000000004
        '-inf'::DOUBLE => -Infinity
        (-12.50)::DECIMAL(4, 2) => -12.50
        '12345678901234567890.123456789012345678'::DECIMAL(38, 18) => 12345678901234567890.123456789012345678
        DATE '1969-12-31' => 1969-12-31
        TIME '01:02:03.456' => 01:02:03.456
        TIMESTAMP '2027-01-02 03:04:05.678901' => 2027-01-02 03:04:05.678901
        '2027-01-02 03:04:05.678901234'::TIMESTAMP_NS => 2027-01-02 03:04:05.678901234
        '2027-01-02 03:04:05'::TIMESTAMP_S => 2027-01-02 03:04:05
        TIMESTAMPTZ '2027-01-02 03:04:05.5+02' => 2027-01-02 01:04:05.5+00
        '01:02:03+02'::TIMETZ => 01:02:03+02
        INTERVAL '1 month 2 days 3 seconds' => 1 month 2 days 00:00:03
        'Zürich ''NULL'' 🚚' => Zürich 'NULL' 🚚
        'ab'::BLOB => ab
        '00000000-0000-0000-0000-00000000002a'::UUID => 00000000-0000-0000-0000-00000000002a
        'b'::ENUM('a', 'b') => b
        '{"a": 1}'::JSON => {"a": 1}
        '101'::BIT => 101
        union_value(number := 2) => 2
        NULL => null
        ['a, b', NULL, 'NULL', ' ', '', '[\\'] => ["a, b",null,"NULL"," ","","[\\\\"]
        [1, 2]::UTINYINT[2] => [1,2]
        {'k': [{'n': 1.5}], 'e': 'a'::ENUM('a')} => {"k":[{"n":1.5}],"e":"a"}
        json_extract('["12", 12, null]', '$[*]') => ["\\"12\\"","12","null"]
        [DATE '2027-01-02'] => [2027-01-02]
        MAP {'a=': 1} => {"a=":1}
        """
            .split("\n")) {
      texts.put(line.split(" => ")[0], line.split(" => ")[1]);
    }
    String sql = "SELECT " + String.join(", ", texts.keySet()) + " FROM shop.one WHERE id + 1 = 2";

    for (Connection client : List.of(connection, standbyConnection)) {
      assertThat(queryRows(client, sql).get(0).split("\\|"))
          .containsExactlyElementsOf(texts.values());
    }
  }

  @Test
  void bindsParametersOfQueriesAndWrites() throws SQLException {
    runUpdate(
        connection,
        "CREATE TABLE shop.bound (id INTEGER, amount DECIMAL(18, 2), day DATE, seen TIMESTAMP, hour TIME, note VARCHAR, raw BLOB, ratio DOUBLE, is_paid BOOLEAN)");
    try (PreparedStatement insert =
        connection.prepareStatement("INSERT INTO shop.bound VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)")) {
      for (int id = 1; id <= 3; id++) {
        insert.setInt(1, id);
        insert.setBigDecimal(2, new BigDecimal("-12.50"));
        insert.setDate(3, Date.valueOf("2027-01-0" + id));
        insert.setTimestamp(4, Timestamp.valueOf("2027-01-02 03:04:05.678"));
        insert.setTime(5, Time.valueOf("01:02:03"));
        insert.setString(6, id == 3 ? null : "it's ?; -- $1");
        insert.setBytes(7, new byte[] {0, -1});
        insert.setDouble(8, 1e-7);
        insert.setBoolean(9, id == 1);
        insert.addBatch();
      }
      assertThat(insert.executeBatch()).hasSize(3).containsOnly(Statement.SUCCESS_NO_INFO);
    }
    assertThat(fixture.getCluster().getTable("shop/bound").loadHead().metadata().snapshots())
        .hasSize(2);

    try (PreparedStatement update =
        connection.prepareStatement("UPDATE shop.bound SET amount = ? WHERE day > ?")) {
      update.setBigDecimal(1, new BigDecimal("1.25"));
      update.setDate(2, Date.valueOf("2027-01-02"));
      assertThat(update.executeUpdate()).isEqualTo(1);
    }
    try (PreparedStatement query =
        connection.prepareStatement(
            "SELECT ? AS tag, COLUMNS(* EXCLUDE id)::VARCHAR FROM shop.bound WHERE id = ? /* ? */ LIMIT ?")) {
      assertThat(query.getMetaData().getColumnName(2)).isEqualTo("amount");
      query.setString(1, "x");
      query.setInt(3, 5);
      query.setInt(2, 1);
      assertThat(readRows(query.executeQuery()))
          .containsExactly(
              "x|-12.50|2027-01-01|2027-01-02 03:04:05.678|01:02:03|it's ?; -- $1|\\x00\\xFF|1e-07|true");
      query.setInt(2, 3);
      assertThat(readRows(query.executeQuery(), "amount", "note")).containsExactly("1.25|null");
      query.setLong(2, (1L << 32) + 1);
      assertThat(readRows(query.executeQuery())).isEmpty();
    }
  }

  @Test
  void runsEachWriteOnceThroughAStandbyAndCountsItsRows() throws SQLException {
    assertThat(runUpdate(standbyConnection, "CREATE TABLE shop.counted AS FROM range(10) AS r(id)"))
        .isEqualTo(10);
    try (Statement statement = standbyConnection.createStatement()) {
      assertThat(statement.execute("INSERT INTO shop.counted VALUES (10), (11);")).isFalse();
      assertThat(statement.getUpdateCount()).isEqualTo(2);
    }
    assertThat(runUpdate(standbyConnection, "DELETE FROM shop.counted WHERE id < 3")).isEqualTo(3);
    try (PreparedStatement merge =
        standbyConnection.prepareStatement(
            "MERGE INTO shop.counted t USING (FROM range(?::BIGINT, 14) AS r(id)) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET id = -t.id WHEN NOT MATCHED THEN INSERT")) {
      merge.setInt(1, 9);
      assertThat(merge.executeUpdate()).isEqualTo(3);
    }

    assertThat(queryRows(standbyConnection, "SELECT count(*), sum(id) FROM shop.counted"))
        .containsExactly("11|28");
    assertThat(queryRows(standbyConnection, "EXPLAIN FROM shop.counted").get(0)).contains("stages");
  }

  /** Its client cannot resume it, and an open job delays the table's maintenance for a week. */
  @Test
  void abortsTheJobOfAFailedWrite() throws SQLException {
    runUpdate(connection, "CREATE TABLE shop.failed AS SELECT 1 AS id");
    for (Connection client : List.of(connection, standbyConnection)) {
      assertThatThrownBy(
              () ->
                  runUpdate(
                      client,
                      "INSERT INTO shop.failed SELECT ('x' || id)::INTEGER FROM shop.failed"))
          .hasMessageContaining("Could not convert string 'x1'");
    }

    assertThat(
            new JobInspector(
                    Table.at(
                        fixture.getCluster().getEnvironment(),
                        fixture.getCluster().getWarehouse().resolve("shop/failed")))
                .listStates()
                .values())
        .hasSize(3)
        .allMatch(JobState::hasEnded);
  }

  @Test
  void describesTheDecimalPlacesThatARewriteAdds() throws SQLException {
    runUpdate(
        connection,
        "CREATE TABLE shop.rates AS FROM (VALUES (1.00, 1.0049), (1.01, 1.0)) AS r(amount, rate)");
    String sql =
        "SELECT median(amount) AS middle, coalesce(max(rate), sum(amount)) AS top FROM shop.rates";

    try (PreparedStatement query = connection.prepareStatement(sql)) {
      assertThat(query.getMetaData().getScale(1)).isEqualTo(3);
      assertThat(query.getMetaData().getScale(2)).isEqualTo(4);
      assertThat(readRows(query.executeQuery())).containsExactly("1.005|1.0049");
    }
  }

  @Test
  void describesNamespacesTablesAndColumns() throws SQLException {
    runUpdate(connection, "CREATE TABLE my_meta.lines (id BIGINT NOT NULL, amount DECIMAL(18, 2))");
    runUpdate(connection, "COMMENT ON COLUMN my_meta.lines.amount IS 'Net'");
    runUpdate(
        connection, "CREATE VIEW my_meta.totals AS SELECT sum(id) AS total FROM my_meta.lines");
    DatabaseMetaData metadata = connection.getMetaData();

    assertThat(metadata.getDatabaseProductName()).isEqualTo("Stagewrite");
    assertThat(readRows(metadata.getSchemas(null, "my\\_m%"), "TABLE_SCHEM"))
        .containsExactly("my_meta");
    assertThat(readRows(metadata.getTables(null, "my_meta", "%", null), "TABLE_NAME", "TABLE_TYPE"))
        .containsExactly("lines|TABLE", "totals|VIEW");
    assertThat(readRows(metadata.getTables(null, null, "t_tals", new String[] {"TABLE"})))
        .isEmpty();
    assertThat(
            readRows(
                metadata.getColumns(null, "my_meta", null, null),
                "COLUMN_NAME",
                "TYPE_NAME",
                "IS_NULLABLE",
                "REMARKS"))
        .containsExactly(
            "id|BIGINT|NO|null", "amount|DECIMAL(18,2)|YES|Net", "total|HUGEINT|YES|null");
    assertThat(readRows(metadata.getPrimaryKeys(null, "my_meta", "lines"))).isEmpty();
    assertThat(queryRows(connection, "SHOW VIEWS FROM my_meta"))
        .containsExactly("my_meta|totals|VIEW");
    assertThat(queryRows(connection, "FROM my_meta.lines")).isEmpty();
    assertThat(queryRows(connection, "SUMMARIZE my_meta.lines")).hasSize(2);
    assertThat(queryRows(connection, "DESCRIBE my_meta.totals").get(0)).startsWith("total|HUGEINT");
    assertThat(queryRows(standbyConnection, "FROM shop.one WHERE id + 1 = 0")).isEmpty();
  }

  @Test
  void streamsATableOfSeveralPartsInOrder() throws SQLException {
    // Each file has 20 MB, so each is a part.
    String query =
        "SELECT id, unhex(sha256(id::VARCHAR) || sha256((-id)::VARCHAR)) AS padding FROM range(%d, %d) AS r(id)";
    runUpdate(connection, "CREATE TABLE shop.large AS " + query.formatted(0, 300_000));
    runUpdate(connection, "INSERT INTO shop.large " + query.formatted(300_000, 600_000));

    assertThat(readIds(standbyConnection, "FROM shop.large").sorted().toArray())
        .isEqualTo(LongStream.range(0, 600_000).toArray());
    assertThat(readIds(connection, "SELECT id FROM shop.large LIMIT 400000").distinct().count())
        .isEqualTo(400_000);
    assertThat(
            readIds(connection, "SELECT row_number() OVER () - 1 FROM shop.large")
                .sorted()
                .toArray())
        .isEqualTo(LongStream.range(0, 600_000).toArray());
    assertThat(
            readIds(standbyConnection, "SELECT 599999 - id FROM shop.large ORDER BY id DESC")
                .toArray())
        .isEqualTo(LongStream.range(0, 600_000).toArray());
  }

  private static LongStream readIds(Connection client, String sql) throws SQLException {
    LongStream.Builder ids = LongStream.builder();
    try (Statement statement = client.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      while (result.next()) {
        ids.add(result.getLong(1));
      }
    }
    return ids.build();
  }

  @Test
  void dividesWideRowsAndRefusesAHugeOne() throws SQLException {
    assertThat(
            queryRows(
                    connection,
                    "SELECT MAP {id: [repeat('x', 10_000)]} IS NULL, {'a': [repeat('x', 10_000) || id]}, MAP {id: id} FROM range(2000) AS r(id)")
                .get(1999))
        .endsWith("x1999\"]}|{\"1999\":1999}");
    // Together they exceed the budget for wide rows, so each must release its part.
    assertThat(
            queryRows(connection, "SELECT repeat('x', 12_000_000) || range FROM range(4)").stream()
                .map(row -> row.substring(11_999_999)))
        .containsExactly("x0", "x1", "x2", "x3");
    assertThatThrownBy(() -> queryRows(connection, "SELECT repeat('x', 17_000_000)"))
        .hasStackTraceContaining("returns at most 16000000");
  }

  @Test
  void dividesABatchWithASparseNestedList() throws SQLException {
    assertThat(
            queryRows(
                connection,
                "SELECT repeat('x', 400) || id, CASE WHEN id = 0 THEN [[id]] END FROM range(10_000) AS r(id)"))
        .hasSize(10_000);
  }

  @Test
  void reportsFailuresBeforeAndAfterTheFirstRow() {
    assertThatThrownBy(() -> queryRows(connection, "SELECT missing FROM shop.one"))
        .hasStackTraceContaining("\"missing\" not found");
    assertThatThrownBy(() -> connection.prepareStatement("SELECT ?, $1").getMetaData())
        .hasStackTraceContaining("expected either only ?");
    assertThatThrownBy(() -> queryRows(connection, "SELECT 1; SELECT 2"))
        .hasStackTraceContaining("has 2 statements");
    assertThatThrownBy(
            () ->
                readIds(
                    connection,
                    "SELECT CASE WHEN range = 2_000_000 THEN error('late') ELSE range END "
                        + ENDLESS_QUERY))
        .hasStackTraceContaining("INVALID_ARGUMENT: Invalid Input Error: late");
  }

  /** A query that ignored its cancellation would keep one of the server's 64 streams. */
  @Test
  void endsQueriesThatTheClientClosesOrTimesOut() throws SQLException {
    Set<ProcessHandle> processes = listQueryProcesses();
    for (int index = 0; index < 70; index++) {
      try (Statement statement = connection.createStatement();
          ResultSet result = statement.executeQuery(ENDLESS_QUERY)) {
        assertThat(result.next()).isTrue();
      }
    }
    try (Statement statement = connection.createStatement()) {
      statement.setQueryTimeout(1);
      assertThatThrownBy(() -> statement.executeQuery("SELECT sum(hash(range)) " + ENDLESS_QUERY))
          .hasStackTraceContaining("timed out");
    }

    ClusterFixture.waitUntil(JdbcTest::areQueryProcessesIdle);
    assertThat(listQueryProcesses()).containsAll(processes);
  }

  @Test
  void failsAStreamWhoseProcessIsKilledAndServesTheNextQuery() throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(ENDLESS_QUERY)) {
      listQueryProcesses().forEach(ProcessHandle::destroyForcibly);

      assertThatThrownBy(
              () -> {
                for (long expected = 0; result.next(); expected++) {
                  assertThat(result.getLong(1)).isEqualTo(expected);
                }
              })
          .hasStackTraceContaining("The result is incomplete");
    }
    assertThat(queryRows(connection, "FROM shop.one")).containsExactly("1");
  }

  private static Set<ProcessHandle> listQueryProcesses() {
    return ProcessHandle.current()
        .children()
        .filter(
            child -> child.info().commandLine().orElse("").contains(QueryProcess.class.getName()))
        .collect(Collectors.toSet());
  }

  private static boolean areQueryProcessesIdle() {
    Supplier<Long> cpuMillis =
        () ->
            listQueryProcesses().stream()
                .mapToLong(child -> child.info().totalCpuDuration().orElseThrow().toMillis())
                .sum();
    long startMillis = cpuMillis.get();
    Sleeper.SYSTEM.sleep(Duration.ofMillis(300));
    return cpuMillis.get() - startMillis <= 10;
  }

  /**
   * The JDBC driver neither cancels an update nor sends one as a query, so this uses Arrow's
   * client.
   */
  @Test
  void abortsACancelledWriteAndRunsAWriteThatIsSentAsAQueryOnce() throws Exception {
    CallOption token = FlightFixture.TOKEN_OPTION;
    try (BufferAllocator allocator = new RootAllocator();
        FlightSqlClient client = FlightFixture.createFlightClient(allocator, url)) {
      Ticket ticket =
          client
              .execute("CREATE TABLE shop.once AS FROM range(3)", token)
              .getEndpoints()
              .get(0)
              .getTicket();
      for (int repetition = 0; repetition < 2; repetition++) {
        try (FlightStream stream = client.getStream(ticket, token)) {
          assertThat(stream.next()).isTrue();
          assertThat(stream.getRoot().contentToTSVString()).isEqualTo("row_count\n3\n");
        }
      }

      assertThatThrownBy(
              () ->
                  client.executeUpdate(
                      "CREATE TABLE shop.never AS SELECT max(hash(range))::VARCHAR AS top "
                          + ENDLESS_QUERY,
                      token,
                      CallOptions.timeout(1, TimeUnit.SECONDS)))
          .hasStackTraceContaining("deadline");
    }

    ClusterFixture.waitUntil(
        () ->
            coordinator.getStatus().jobs().stream()
                .map(JobStatus::progress)
                .anyMatch(
                    job ->
                        job.key().table().getName().equals("never")
                            && job.failure() != null
                            && job.failure().code() == ErrorCode.JOB_ABORTED));
    assertThat(queryRows(connection, "SELECT count(*) FROM shop.once")).containsExactly("3");
  }

  /** The first query keeps sending rows, and the second sends none after its first batches. */
  @ParameterizedTest
  @ValueSource(strings = {"", " WHERE hash(range) < 2 OR range < 1_000_000"})
  void queryTimeoutEndsAQueryAfterItsFirstRows(String filter) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setQueryTimeout(2);

      assertThatThrownBy(
              () -> {
                ResultSet result = statement.executeQuery(ENDLESS_QUERY + filter);
                while (result.next()) {
                  assertThat(result.wasNull()).isFalse();
                }
              })
          .hasStackTraceContaining("timed out");
      ClusterFixture.waitUntil(JdbcTest::areQueryProcessesIdle);
    }
  }

  @Test
  void cancelledResultDoesNotEndNormally() throws SQLException {
    try (Statement statement = connection.createStatement()) {
      ResultSet result = statement.executeQuery(ENDLESS_QUERY);
      assertThat(result.next()).isTrue();

      statement.cancel();

      assertThatThrownBy(() -> readRows(result)).isInstanceOf(SQLException.class);
    }
  }

  @Test
  void bindsAnArrowTimeOfAtMost24Hours() throws Exception {
    try (BufferAllocator allocator = new RootAllocator();
        FlightSqlClient client = FlightFixture.createFlightClient(allocator, url);
        TimeMilliVector time = new TimeMilliVector("time", allocator)) {
      FlightSqlClient.PreparedStatement query =
          client.prepare("SELECT CAST(? AS VARCHAR) AS text", FlightFixture.TOKEN_OPTION);
      time.setSafe(0, 86_400_000);
      time.setValueCount(1);
      query.setParameters(VectorSchemaRoot.of(time));

      assertThat(readText(client, query.execute(FlightFixture.TOKEN_OPTION)))
          .isEqualTo("text\n24:00:00\n");
      time.set(0, 86_400_001);
      assertThatThrownBy(() -> query.execute(FlightFixture.TOKEN_OPTION))
          .hasMessageContaining("expected 0 to 24 hours");
    }
  }

  @Test
  void listsAnUnnamedCatalogExceptToJdbc() throws Exception {
    try (BufferAllocator allocator = new RootAllocator();
        FlightSqlClient client = FlightFixture.createFlightClient(allocator, url)) {
      assertThat(readText(client, client.getCatalogs(FlightFixture.TOKEN_OPTION)))
          .isEqualTo("catalog_name\n\n");
    }
    assertThat(readRows(connection.getMetaData().getCatalogs())).isEmpty();
  }

  private static String readText(FlightSqlClient client, FlightInfo info) throws Exception {
    try (FlightStream stream =
        client.getStream(info.getEndpoints().get(0).getTicket(), FlightFixture.TOKEN_OPTION)) {
      assertThat(stream.next()).isTrue();
      return stream.getRoot().contentToTSVString();
    }
  }

  @Test
  void usesTheTimeZoneOfTheUrl() throws SQLException {
    try (Connection client = DriverManager.getConnection(url + "&time-zone=Asia/Tokyo")) {
      assertThat(
              queryRows(
                  client,
                  "SELECT TIMESTAMPTZ '2027-01-01 20:00:00+00'::DATE, TIMESTAMPTZ '2027-01-01 09:00:00'"))
          .containsExactly("2027-01-02|2027-01-01 00:00:00+00");
    }
  }

  @Test
  void needsTlsAndATokenWithTheRightToTheTable() throws Exception {
    Path certificate = directory.resolve("certificate.pem");
    Path privateKey = directory.resolve("key.pem");
    TestCertificate.writeFiles(certificate, privateKey);
    TestCertificate.convertKeyToPkcs1(privateKey);
    Path usersFile =
        Files.writeString(
            directory.resolve("users"),
"""
{"users": [{"name": "analyst", "tokenSha256": "%s", "read": "%s"}]}
"""
                .formatted(
                    Digests.computeSha256("analyst-token".getBytes(UTF_8)),
                    fixture.getCluster().getWarehouse().resolve("shop")));
    UserDirectory users =
        UserDirectory.readFile(
            usersFile,
            fixture.getCluster().getWarehouse(),
            fixture.getCluster().getWarehouse().resolve("_cluster"));
    String untrustingUrl = fixture.startServer(coordinator, 0, users, certificate, privateKey);
    String secureUrl = untrustingUrl + "&tlsRootCerts=" + certificate;
    runUpdate(connection, "CREATE TABLE secret.salaries AS SELECT 1 AS id");

    try (Connection analyst = DriverManager.getConnection(secureUrl, "any", "analyst-token")) {
      assertThat(queryRows(analyst, "SELECT sum(id) FROM shop.one")).containsExactly("1");
      assertThat(readRows(analyst.getMetaData().getSchemas(), "TABLE_SCHEM"))
          .containsExactly("shop");
      assertThatThrownBy(() -> queryRows(analyst, "FROM secret.salaries"))
          .hasStackTraceContaining("may not read");
      assertThatThrownBy(
              () ->
                  analyst
                      .prepareStatement("FROM read_text('missing.txt') WHERE size = ?")
                      .getMetaData())
          .hasStackTraceContaining("may read only its inputs");
      assertThatThrownBy(() -> runUpdate(analyst, "DELETE FROM shop.one"))
          .hasStackTraceContaining("may not write");
    }
    for (String credential :
        List.of(
            "",
            "&token=wrong",
            "&token=" + ClusterFixture.READ_TOKEN,
            "&user=any&password=wrong")) {
      assertThatThrownBy(() -> runQuery(secureUrl + credential))
          .hasStackTraceContaining("refused the token");
    }
    for (String insecureUrl : List.of(untrustingUrl, untrustingUrl.replace("=true", "=false"))) {
      assertThatThrownBy(() -> runQuery(insecureUrl + "&token=" + ClusterFixture.TOKEN))
          .hasStackTraceContaining("UNAVAILABLE");
    }
  }

  private static void runQuery(String clientUrl) throws SQLException {
    try (Connection client = DriverManager.getConnection(clientUrl)) {
      queryRows(client, "SELECT 1");
    }
  }
}
