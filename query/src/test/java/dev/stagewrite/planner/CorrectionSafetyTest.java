package dev.stagewrite.planner;

import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.executor.BatchRunner;
import dev.stagewrite.executor.JobRunner;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.CheckRunner;
import dev.stagewrite.query.inspect.TableQuery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Conditions, checks, self-reads and rewrites of a local table, beside rivals and damage. */
class CorrectionSafetyTest {
  private static final String CUSTOMERS =
      "FROM (VALUES (1, 'Alice'), (2, 'Bob'), (3, ' '), (4, NULL)) AS customers(id, name)";

  private final Environment environment = Environment.fromVariables(Map.of());
  @TempDir private Path directory;
  private Location location;
  private int jobCount;

  @BeforeEach
  void chooseLocation() {
    location = Location.of(directory.resolve("invoices"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
      coalesce(name.trim(), '') = ''; 1 2
      t.name.lower() = 'bob' OR id.abs() = 4; 1 3
      list_contains([letter.lower() FOR letter IN name.split('')], 'a'); 2 3 4
      """)
  void conditionReadsColumnOfDotCall(String condition, String expectedIds) {
    appendRows(CUSTOMERS);
    runJob(QueryRequest.ofDelete("delete", location, condition));
    assertThat(readIds()).isEqualTo(expectedIds);
  }

  @ParameterizedTest
  @ValueSource(strings = {"#2 IS NULL", "t::VARCHAR LIKE '%0%'"})
  void refusesConditionThatNamesNoColumn(String condition) {
    appendRows(CUSTOMERS);
    assertFailure(
        () -> openJob(QueryRequest.ofDelete("delete", location, condition)),
        ErrorCode.INVALID_INPUT,
        "must name its columns");
  }

  @Test
  void upsertConflictsWithWidenedKey() {
    appendRows("SELECT 1 AS id");
    Job job = openJob(createRequest("SELECT 5 AS id").withUpsertKeys(List.of("id")));
    appendRows("FROM (VALUES (5), (3000000000)) AS ids(id)");
    assertFailure(() -> runJob(job), ErrorCode.CONFLICT, "wider type");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
      code <> 'x' AND code::INT = 0; 1 3 4
      code = 'x' OR code::INT = 0; 3 4
      """)
  void rewriteSkipsOperandThatTheSearchSkips(String condition, String expectedIds) {
    appendRows("FROM (VALUES (1, 'x'), (2, '0'), (3, '5'), (4, NULL)) AS codes(id, code)");
    runJob(QueryRequest.ofDelete("delete", location, condition));
    assertThat(readIds()).isEqualTo(expectedIds);
  }

  @Test
  void deleteConflictsWithWidenedColumn() {
    appendRows("SELECT 1 AS id, 0.1::FLOAT AS weight");
    Job job = openJob(QueryRequest.ofDelete("delete", location, "weight = 0.1"));
    appendRows("SELECT 2 AS id, 0.1::DOUBLE AS weight");
    assertFailure(() -> runJob(job), ErrorCode.CONFLICT, "wider type");
  }

  @Test
  void checkOfDeleteRunsAgainAfterRival() {
    appendRows("SELECT 1 AS id");
    appendRows("SELECT 2 AS id");
    Committer committer =
        stageJob(
            QueryRequest.ofDelete("first", location, "id = 1")
                .withChecks(List.of("SELECT count(*) FROM t HAVING count(*) = 0")));
    committer.checkVersion();
    runJob(QueryRequest.ofDelete("second", location, "id = 2"));
    assertFailure(committer::commitJob, ErrorCode.VERIFICATION_MISMATCH, "check");
  }

  @Test
  void checkOfCompactionSeesRows() {
    appendRows("SELECT 1 AS id");
    appendRows("SELECT 2 AS id");
    Committer committer =
        stageJob(
            QueryRequest.ofCompaction("compact", location)
                .withChecks(List.of("FROM t WHERE id = 2")));
    assertFailure(committer::commitJob, ErrorCode.VERIFICATION_MISMATCH, "check");
  }

  @Test
  void checkSeesResultUnderOtherPath() throws IOException {
    appendRows("SELECT 1 AS id");
    stageJob(
        createRequest("SELECT 2 AS id").withMode(WriteMode.APPEND).withChecks(List.of("FROM t")));
    Committer committer =
        createCommitter(Job.load(Table.at(environment, createLink()), "job-" + jobCount));
    assertFailure(committer::commitJob, ErrorCode.VERIFICATION_MISMATCH, "check");
  }

  @Test
  void selfReadThroughLinkConflictsWithRival() throws IOException {
    appendRows("SELECT 1 AS id");
    Location link = createLink();
    Location metadataFile =
        link.resolve("metadata/" + loadHead().pointerValue() + ".metadata.json");
    for (Location input : List.of(link, metadataFile)) {
      Job job = openJob(createSelfRead(input));
      appendRows("SELECT 2 AS id");
      assertFailure(() -> runJob(job), ErrorCode.CONFLICT, "the job read the table");
    }
  }

  @Test
  void selfReadSeesNoVersionAfterItsBase() {
    appendRows("SELECT 1 AS id");
    QueryRequest request = createSelfRead(location);
    Job job =
        requireNonNull(
            new JobOpener(Table.at(environment, location))
                .openDerivedJob(
                    request.jobId(),
                    request.toOptions(),
                    head -> {
                      appendRows("SELECT 2 AS id");
                      return new QueryPlanner(environment, 2).defineJob(request, head);
                    })
                .job());
    stageBatches(job);
    assertThat(new Committer(job).commitJob(2).rowCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"compact", "sort", "delete", "upsert"})
  void rewriteRefusesDamagedFile(String kind) throws IOException {
    appendRows("SELECT range AS id, hash(range)::HUGEINT::DOUBLE AS amount FROM range(10000)");
    TableHead head = loadHead();
    Path path =
        Location.parse(
                SnapshotFiles.mapDataFiles(
                        environment, head.metadata(), head.getSnapshot(null), DataFile::location)
                    .get(0))
            .toPath();
    appendRows("SELECT -1 AS id, 0::DOUBLE AS amount");
    byte[] content = Files.readAllBytes(path);
    content[content.length * 2 / 3] ^= 1;
    Files.write(path, content);

    QueryRequest request =
        switch (kind) {
          case "compact" -> QueryRequest.ofCompaction(kind, location);
          case "sort" -> QueryRequest.ofCompaction(kind, location).withSortBy("amount");
          case "delete" -> QueryRequest.ofDelete(kind, location, "id = 7");
          default ->
              createRequest("SELECT 7 AS id, 0::DOUBLE AS amount").withUpsertKeys(List.of("id"));
        };
    assertFailure(() -> runJob(request), ErrorCode.CORRUPT_DATA, "crc32c");

    runJob(QueryRequest.ofDelete("discard", location, "id >= 0"));
    assertThat(readIds()).isEqualTo("-1");
  }

  @Test
  void firstLoadsOfDifferentDaysDoNotConflict() {
    List<Job> jobs =
        Stream.of(1, 2, 2)
            .map(id -> openJob(createRequest("SELECT " + id + " AS id").withWhere("id = " + id)))
            .toList();
    runJob(jobs.get(0));
    runJob(jobs.get(1));
    assertFailure(() -> runJob(jobs.get(2)), ErrorCode.CONFLICT, "matching rows");
    assertThat(readIds()).isEqualTo("1 2");
  }

  @Test
  void rewriteFollowsNestedSortOrderThatItsJobSets() {
    String sql = "SELECT range AS id, {'weight': -range} AS parcel FROM range(%d)";
    appendRows(sql.formatted(4));
    runJob(
        createRequest(sql.formatted(1)).withUpsertKeys(List.of("id")).withSortBy("parcel.weight"));
    assertThat(
            new TableQuery(environment)
                .runQuery(location, null, "SELECT string_agg(id, ' ') AS ids FROM t WHERE id > 0")
                .rows())
        .containsExactly(Map.of("ids", "3 2 1"));
  }

  @Test
  void queryOfCommittedOverwriteSeesReplacedVersionAsBase() {
    appendRows("SELECT 1 AS id");
    Committer committer =
        stageJob(QueryRequest.of("overwrite", location, "SELECT 9 AS id", Map.of()));
    appendRows("SELECT 2 AS id");
    committer.commitJob(2);
    assertThat(TableQuery.inspectJob(Table.at(environment, location), "overwrite", 1).baseVersion())
        .isEqualTo(2);
  }

  @Test
  void committerWithoutCheckerRefusesJobWithChecks() {
    Job job = openJob(createRequest("SELECT 1 AS id").withChecks(List.of("FROM t")));
    assertFailure(() -> runJob(job), ErrorCode.INVALID_INPUT, "cannot run");
  }

  private Location createLink() throws IOException {
    return Location.of(Files.createSymbolicLink(directory.resolve("link"), location.toPath()));
  }

  private TableHead loadHead() {
    return Table.at(environment, location).loadHead();
  }

  private QueryRequest createSelfRead(Location input) {
    return QueryRequest.of(
            "job-" + ++jobCount, location, "FROM existing", Map.of("existing", List.of(input)))
        .withMode(WriteMode.APPEND);
  }

  private QueryRequest createRequest(String sql) {
    return QueryRequest.of("job-" + ++jobCount, location, sql, Map.of());
  }

  private void appendRows(String sql) {
    runJob(createRequest(sql).withMode(WriteMode.APPEND));
  }

  private Job openJob(QueryRequest request) {
    return requireNonNull(new QueryPlanner(environment, 2).openJob(request).job());
  }

  private void runJob(QueryRequest request) {
    runJob(openJob(request));
  }

  private void runJob(Job job) {
    JobRunner.runJob(job, directory.resolve("scratch"), 1);
  }

  private Committer stageJob(QueryRequest request) {
    Job job = openJob(request);
    stageBatches(job);
    return createCommitter(job);
  }

  private void stageBatches(Job job) {
    try (BatchRunner runner = new BatchRunner(job, directory.resolve("scratch"))) {
      for (int index = 0; index < job.getPlan().stages().size(); index++) {
        JobRunner.runBatches(runner, JobRunner.resolveBatches(job, index));
      }
    }
  }

  private Committer createCommitter(Job job) {
    Committer committer = new Committer(job);
    CheckRunner.enableChecks(job, committer, new TableQuery(environment), null);
    return committer;
  }

  private String readIds() {
    return String.valueOf(
        new TableQuery(environment)
            .runQuery(location, null, "SELECT string_agg(id, ' ' ORDER BY id) AS ids FROM t")
            .rows()
            .get(0)
            .get("ids"));
  }
}
