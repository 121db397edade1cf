package dev.stagewrite.cluster.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.api.SqlSubmission;
import dev.stagewrite.cluster.api.StatementResult;
import dev.stagewrite.cluster.process.CallableProcess;
import dev.stagewrite.cluster.testing.ClusterFixture;
import dev.stagewrite.core.Digests;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.MetadataEditor;
import dev.stagewrite.core.table.PointerUpdate;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.StoredChecks;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.parquet.FooterCache;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.statement.SqlRequest;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.TableMetadata;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Named users of one cluster. Ann writes billing, Bob reads billing and writes reports, and neither
 * may read payroll. Each token is its user's name.
 */
class UserAccessTest {
  @TempDir private static Path directory;
  private static ClusterFixture cluster;
  private static UserDirectory users;
  private static Location warehouse;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new ClusterFixture(directory);
    warehouse = cluster.getWarehouse();
    users = UserDirectory.readFile(writeUsers("billing"), warehouse, warehouse.resolve("_cluster"));
    cluster.setUsers(users);
    cluster.usePlanningProcess(new CallableProcess.Limits(4L << 30, Duration.ofMinutes(2)));
    cluster.startCoordinator();
    cluster.startWorker(2);
    runSql(
        ClusterFixture.TOKEN,
        """
        CREATE TABLE payroll.salaries AS SELECT 7777 AS amount;
        CREATE VIEW billing.salaries AS FROM payroll.salaries;
        CREATE MACRO payroll.bonus(x) AS x * 7777;
        CREATE MACRO billing.bonus(x) AS payroll.bonus(x);
        SELECT max(amount) FROM payroll.salaries
        """);
    runSql("ann", "CREATE TABLE billing.invoices AS SELECT 1 AS id");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void versionRecordsItsUser() throws Exception {
    runSql("bob", "CREATE TABLE reports.totals AS SELECT count(*) AS total FROM billing.invoices");

    assertThat(queryRows("bob", "FROM reports.totals")).containsExactly("[1]");
    assertThat(post("bob", "history", "reports/totals", "").body()).contains("\"user\":\"bob\"");
    assertThat(post(ClusterFixture.TOKEN, "history", "payroll/salaries", "").body())
        .contains("jobId")
        .doesNotContain("\"user\"");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "FROM payroll.salaries",
        "FROM billing.salaries",
        "SELECT billing.bonus(1)",
        "DESCRIBE payroll.salaries",
        "SHOW CREATE TABLE payroll.salaries",
        "EXPLAIN FROM payroll.salaries",
        "CREATE TABLE reports.copy AS FROM billing.salaries",
        "CREATE VIEW reports.copy AS FROM payroll.salaries",
        "CREATE TABLE billing.copy AS SELECT 1 AS id",
        "CREATE VIEW billing.copy AS SELECT 1 AS id",
        "DELETE FROM billing.invoices WHERE id = 1",
        "ALTER TABLE billing.invoices ADD COLUMN note VARCHAR",
        "DROP TABLE billing.invoices",
        "DROP VIEW billing.salaries"
      })
  void refusesStatementOutsidePrefixes(String sql) {
    assertRefused("bob", () -> runSql("bob", sql));
    assertThat(cluster.getTable("billing/invoices").loadHead().getCurrentVersion()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "FROM glob('/tmp/*')",
        "SUMMARIZE FROM read_text('/tmp/file')",
        "DESCRIBE FROM query('SELECT 1')",
        "SELECT current_setting('allowed_directories')",
        "FROM '/tmp/stagewrite-scratch-1/inputs/*.parquet'",
        "DESCRIBE '/tmp/stagewrite-scratch-1/inputs/0.parquet'",
        "CREATE TABLE reports.copy AS FROM '/tmp/stagewrite-scratch-1/inputs/0.parquet'",
        "CREATE MACRO reports.files() AS (FROM glob('/tmp/*'))"
      })
  void refusesSqlThatCouldReadFetchedFilesOfOtherUsers(String sql) {
    assertThatThrownBy(() -> runSql("bob", sql)).hasMessageContaining("The SQL may");
  }

  @Test
  void refusesFilesThatMetadataOrLinksName() throws IOException {
    Path parent = Files.createDirectories(warehouse.resolve("reports/indirect").toPath());
    Table salaries = cluster.getTable("payroll/salaries");
    Path metadata =
        Files.copy(
            Location.parse(salaries.loadHead().metadata().metadataFileLocation()).toPath(),
            parent.resolve("v1.metadata.json"));
    Path link = Files.createSymbolicLink(parent.resolve("link"), salaries.getLocation().toPath());

    for (Path input : List.of(metadata, link)) {
      QueryRequest request =
          QueryRequest.of(
              "job",
              warehouse.resolve("reports/copy"),
              "FROM source",
              Map.of("source", List.of(Location.of(input))));
      assertRefused("bob", () -> runJob("bob", JobSubmission.of(request)));
      assertRefused("bob", () -> createClient("bob").explainQuery(request));
    }
  }

  /** The administrator's query has left the file's footer in the caches of the process. */
  @Test
  void refusesDataFileThatReadableManifestNames() throws IOException {
    runSql(ClusterFixture.TOKEN, "CREATE TABLE billing.linked AS SELECT 7777 AS amount");
    Path data = warehouse.resolve("billing/linked/data").toPath();
    Files.createSymbolicLink(data, Files.move(data, warehouse.resolve("payroll/moved").toPath()));
    assertThat(queryRows(ClusterFixture.TOKEN, "FROM billing.linked")).containsExactly("[7777]");

    Table linked = cluster.getTable("billing/linked");
    TableMetadata metadata = linked.loadHead().metadata();
    DataFile file =
        SnapshotFiles.mapDataFiles(
                linked.getEnvironment(), metadata, metadata.currentSnapshot(), DataFile::copy)
            .get(0);
    Consumer<Environment> readFooter =
        environment ->
            FooterCache.getFooter(
                environment.store(), Location.parse(file.location()), null, file.fileSizeInBytes());
    readFooter.accept(linked.getEnvironment());

    assertRefused(
        "bob",
        () ->
            readFooter.accept(
                linked.getEnvironment().withRights(users.findUser("bob").orElseThrow())));
    assertRefused("bob", () -> runSql("bob", "FROM billing.linked"));
    assertRefused("bob", () -> runSql("bob", "CREATE TABLE reports.linked AS FROM billing.linked"));
    assertThat(cluster.getTable("reports/linked").findHead()).isEmpty();
  }

  @Test
  void loadedJobHasRightsOfItsUser() {
    QueryRequest request =
        QueryRequest.of("job", warehouse.resolve("reports/staged"), "SELECT 1 AS id", Map.of());
    runJob("bob", JobSubmission.of(request).withCommit(false));

    Job job = Job.load(cluster.getTable("reports/staged"), "job");

    Location pointer = cluster.getTable("payroll/salaries").getLayout().getPointer();
    assertRefused("bob", () -> job.getTable().getStore().getObject(pointer));
  }

  @Test
  void resumesOnlyJobWithinOwnRights() {
    JobSubmission submission =
        JobSubmission.of(
            QueryRequest.of(
                "job", warehouse.resolve("reports/shared"), "FROM payroll.salaries", Map.of()));
    runJob(ClusterFixture.TOKEN, submission.withCommit(false));

    assertRefused("bob", () -> runJob("bob", submission));
    assertRefused("bob", () -> runJob("bob", submission.withRestart(true)));
    assertThat(cluster.getTable("reports/shared").findHead()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "progress ,'jobId':'job'",
        "profile ,'jobId':'job'",
        "abort ,'jobId':'job'",
        "jobs ,'jobIdPrefix':''",
        "history ",
        "expire ",
        "gc ",
        "verify ",
        "tag ,'name':'tag'",
        "rollback ,'version':1,'baseVersion':1"
      })
  void refusesOperationOnForeignTable(String operation) throws Exception {
    String[] parts = operation.split(" ", 2);

    assertThat(post("bob", parts[0], "payroll/salaries", parts[1]).statusCode()).isEqualTo(403);
    if (parts[0].matches("abort|expire|gc|tag|rollback")) {
      assertThat(post("bob", parts[0], "billing/invoices", parts[1]).statusCode()).isEqualTo(403);
    }
  }

  @Test
  void listsOnlyReadableTablesAndJobs() throws Exception {
    assertThat(queryRows("ann", "SHOW SCHEMAS")).containsExactly("[billing]");
    assertThat(queryRows("ann", "SHOW TABLES"))
        .contains("[billing, invoices, TABLE]")
        .allMatch(row -> row.startsWith("[billing"));
    for (String path : List.of("/status.json", "/v1/namespaces")) {
      assertThat(get("ann", path).body()).contains("billing").doesNotContain("payroll");
      assertThat(get(ClusterFixture.READ_TOKEN, path).body()).contains("payroll");
    }
    assertThat(get("ann", "/v1/namespaces/billing/tables/invoices").statusCode()).isEqualTo(200);
    assertThat(get("ann", "/v1/namespaces/payroll/tables/salaries").statusCode()).isEqualTo(404);
    assertThat(get("ann", "/v1/namespaces/payroll/tables").statusCode()).isEqualTo(404);
    String query = "?jobId=job&table=" + warehouse.resolve("payroll/salaries");
    for (String path :
        List.of("/job.json" + query, "/history.json" + query, "/_admin/metrics", "/api/v2/work")) {
      assertThat(get("ann", path).statusCode()).as(path).isEqualTo(403);
    }
  }

  @Test
  void readerSeesNeitherSqlNorCauseOfJob() throws Exception {
    QueryRequest request =
        QueryRequest.of("job", warehouse.resolve("billing/failed"), "SELECT 4242 AS id", Map.of())
            .withChecks(List.of("FROM t"));
    assertThatThrownBy(() -> runJob("ann", JobSubmission.of(request))).hasMessageContaining("4242");

    assertThat(post("ann", "profile", "billing/failed", ",'jobId':'job'").body()).contains("4242 ");
    assertThat(post("bob", "profile", "billing/failed", ",'jobId':'job'").body())
        .contains("isSqlHidden")
        .doesNotContain("4242 ", ":4242}");
  }

  /** An expected failure: Bob should not see a value of an input that he may not read. */
  @Test
  void knownIssueWriterSeesErrorOfAnotherWritersJob() throws Exception {
    QueryRequest request =
        QueryRequest.of(
                "job", warehouse.resolve("reports/failed"), "FROM payroll.salaries", Map.of())
            .withChecks(List.of("FROM t"));
    assertThatThrownBy(() -> runJob(ClusterFixture.TOKEN, JobSubmission.of(request)))
        .hasMessageContaining("its check returned");

    assertThat(post("bob", "progress", "reports/failed", ",'jobId':'job'").body())
        .contains("amount", "7777");
  }

  /** An expected failure: the check should be refused, since nothing shows who stored it. */
  @Test
  void knownIssueCheckWithoutScopeReadsInputOfAnyWriter() {
    runSql("bob", "CREATE TABLE reports.checked AS SELECT 1::BIGINT AS total");
    Table table = cluster.getTable("reports/checked");
    TableHead head = table.loadHead();
    MetadataEditor editor = new MetadataEditor(table, head);
    editor.setProperties(Map.of(StoredChecks.PROPERTY_PREFIX + "unscoped", "FROM source"));
    PointerUpdate update = table.prepareUpdate(head);
    table.writeMetadata(update, editor);
    assertThat(table.applyUpdate(update)).isTrue();
    QueryRequest request =
        QueryRequest.of(
            "job",
            table.getLocation(),
            "SELECT count(*) AS total FROM source",
            Map.of("source", List.of(warehouse.resolve("payroll/salaries"))));

    assertThatThrownBy(() -> runJob(ClusterFixture.TOKEN, JobSubmission.of(request)))
        .hasMessageContainingAll("its check returned", "amount", "7777");
  }

  /** An expected failure: a named user should need a right for the highest priority. */
  @Test
  void knownIssueUserSetsAnyPriority() {
    QueryRequest request =
        QueryRequest.of("job", warehouse.resolve("reports/urgent"), "SELECT 1 AS id", Map.of());

    runJob("bob", JobSubmission.of(request).withPriority(Integer.MAX_VALUE));

    assertThat(cluster.getTable("reports/urgent").findHead()).isPresent();
  }

  @Test
  void usersHaveSeparateScriptIds() {
    for (Map.Entry<String, String> user : Map.of("ann", "billing", "bob", "reports").entrySet()) {
      String sql = "CREATE VIEW %s.nightly AS SELECT 1 AS id".formatted(user.getValue());
      createClient(user.getKey())
          .runScript(SqlSubmission.of(SqlRequest.of("nightly", sql)), state -> {});
      assertThat(queryRows(user.getKey(), "FROM " + user.getValue() + ".nightly")).hasSize(1);
    }
  }

  @Test
  void changedFileAppliesToNextRequest() throws IOException {
    writeUsers("payroll");
    users.reloadUsers();
    try {
      assertThat(queryRows("bob", "FROM payroll.salaries")).containsExactly("[7777]");
      assertRefused("bob", () -> runSql("bob", "FROM billing.invoices"));
    } finally {
      writeUsers("billing");
      users.reloadUsers();
    }
  }

  private static Path writeUsers(String readableNamespace) throws IOException {
    return Files.write(
        directory.resolve("users.json"),
        Json.encodeValue(
            Map.of(
                "users",
                List.of(
                    describeUser("ann", "billing", "billing"),
                    describeUser("bob", readableNamespace, "reports")))));
  }

  private static Map<String, Object> describeUser(String name, String readable, String writable) {
    return Map.of(
        "name", name,
        "tokenSha256", Digests.computeSha256(name.getBytes(UTF_8)),
        "read", List.of(warehouse.resolve(readable)),
        "write", List.of(warehouse.resolve(writable)));
  }

  private static void assertRefused(String user, ThrowingCallable request) {
    assertThatThrownBy(request).hasMessageContaining("User '" + user + "' may not");
  }

  private static CoordinatorClient createClient(String token) {
    return new CoordinatorClient(new ClusterAccess(cluster.getEndpoints(), token, null));
  }

  private static void runJob(String token, JobSubmission submission) {
    createClient(token).runJob(submission, progress -> {});
  }

  private static StatementResult runSql(String token, String sql) {
    return createClient(token)
        .runScript(SqlSubmission.of(SqlRequest.of(UUID.randomUUID().toString(), sql)), state -> {});
  }

  private static List<String> queryRows(String token, String sql) {
    return Objects.requireNonNull(runSql(token, sql).result()).rows().stream()
        .map(row -> row.values().toString())
        .toList();
  }

  private static HttpResponse<String> post(
      String token, String operation, String table, String otherFields) throws Exception {
    String body = "{'table':'%s'%s}".formatted(warehouse.resolve(table), otherFields);
    return sendRequest(
        createRequest(token, "/api/v2/" + operation)
            .POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"'))));
  }

  private static HttpResponse<String> get(String token, String path) throws Exception {
    return sendRequest(createRequest(token, path));
  }

  private static HttpRequest.Builder createRequest(String token, String path) {
    return HttpRequest.newBuilder(URI.create(cluster.getEndpoints().get(0) + path))
        .version(HttpClient.Version.HTTP_1_1)
        .header("Authorization", "Bearer " + token);
  }

  private static HttpResponse<String> sendRequest(HttpRequest.Builder request) throws Exception {
    return HttpClient.newHttpClient().send(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
