package dev.stagewrite.core.table;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.job.WriteMode.OVERWRITE;
import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.catalog.Catalogs;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.maintenance.GarbageCollector;
import dev.stagewrite.core.maintenance.VersionManager;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.testing.TestCatalog;
import dev.stagewrite.core.testing.TestTable;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.rest.HTTPRequest;
import org.apache.iceberg.rest.RESTResponse;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The contract, and the trace of each guard in model/catalog.pml, against Iceberg's own server. */
class CatalogPointerTest extends VersionPointerContract {
  private static final AtomicInteger TABLE_COUNT = new AtomicInteger();
  private TestCatalog catalog;
  private TestTable fixture;
  private OtherEngine engine;

  @BeforeEach
  void startCatalog() throws Exception {
    catalog = new TestCatalog(TestTable.LOCATION);
    fixture = createFixture();
    engine =
        new OtherEngine(
            catalog, fixture, TableIdentifier.of("billing", fixture.table.getLocation().getName()));
  }

  @AfterEach
  void stopCatalog() throws Exception {
    catalog.close();
  }

  @Override
  TestTable createFixture() {
    Map<String, String> properties = new HashMap<>(catalog.getProperties());
    properties.put("lake.job-age-limit", "PT10S");
    return new TestTable(
        Location.parse("iceberg://lake/billing/invoices_" + TABLE_COUNT.incrementAndGet()),
        Catalogs.of(properties));
  }

  @Test
  void assertsMainBranch() {
    fixture.commitJob("first", APPEND, "a");
    fixture.commitJob("second", APPEND, "b");
    runBeforeCommit(() -> engine.rollBack(1));
    fixture.commitJob("job", APPEND, "c");
    assertThat(fixture.readRows()).containsExactly("a", "c");
    assertThat(fixture.table.loadHead().isRolledBack(2)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "lake.uri,wrong/path,lake.uri",
    "lake.rest.client.max-retries,many,many",
    "lake.rest.client.socket-timeout-ms,1s,1s",
    "lake.rest.auth.type,unknown,unknown",
    "lake.rest.auth.type,basic,username"
  })
  void refusesInvalidProperty(String key, String suffix, String expectedText) {
    Map<String, String> properties = new HashMap<>(catalog.getProperties());
    properties.merge(key, suffix, String::concat);
    Location table = fixture.table.getLocation();
    assertFailure(
        () -> Catalogs.of(properties).getClient(table).findTable(table),
        ErrorCode.INVALID_INPUT,
        expectedText);
  }

  @Test
  void assertsSchema() {
    runBeforeCommit(
        () -> engine.changeTable(table -> table.updateSchema().deleteColumn("amount").commit()));
    assertFailure(
        () -> fixture.commitJob("job", APPEND, "a"), ErrorCode.CONFLICT, "definition changed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ignoresResentOverwriteAfterRollbackAndExpiry(boolean isTableEmpty) {
    if (!isTableEmpty) {
      fixture.commitJob("base", APPEND, "a");
    }
    List<Supplier<RESTResponse>> commits = new ArrayList<>();
    interceptCommits(
        handler -> {
          commits.add(handler);
          return handler.get();
        });
    long version = fixture.commitJob("job", OVERWRITE, "b").version();
    if (isTableEmpty) {
      engine.replaceTable();
    } else {
      engine.rollBack(1);
    }
    engine.expireVersion(version);
    assertThatThrownBy(commits.get(0)::get).hasMessageContaining("sequence number");
    assertThat(fixture.readRows()).doesNotContain("b");
  }

  @Test
  void findsCommitWhoseSnapshotExpiredAfterAnotherJob() {
    fixture.commitJob("base", APPEND, "a");
    Job job = fixture.stageJob("job", APPEND, "b");
    interruptCommit(job, Supplier::get);
    fixture.commitJob("next", APPEND, "c");
    engine.expireVersion(2);
    assertThat(new Committer(job).commitJob().version()).isEqualTo(2);
    new GarbageCollector(fixture.table).collectJob("job", false);
    assertThat(fixture.readRows()).containsExactly("a", "b", "c");
    fixture.commitJob("last", APPEND, "d");
    assertThat(fixture.table.loadHead().metadata().properties().keySet())
        .filteredOn(key -> key.matches("stagewrite.*|gc.*"))
        .containsExactlyInAnyOrder(
            "stagewrite.job.last", "stagewrite.state-paths", WriterVersion.PROPERTY_KEY);
  }

  @Test
  void takesNoErrorResponseAsEvidence() {
    interceptCommits(
        handler -> {
          handler.get();
          throw new ForbiddenException("Injected after the commit");
        });
    assertThat(fixture.commitJob("job", APPEND, "a").version()).isEqualTo(1);
    assertThat(fixture.readRows()).containsExactly("a");
  }

  @Test
  void fencesDelayedCommitBeforeAborting() {
    fixture.commitJob("first", APPEND, "a");
    fixture.commitJob("second", APPEND, "b");
    Job job = fixture.stageJob("job", APPEND, "c");
    List<Supplier<RESTResponse>> delayed = new ArrayList<>();
    interruptCommit(job, delayed::add);
    engine.rollBack(1);
    assertThat(job.getStateMachine().abortJob("test").status()).isEqualTo(JobState.Status.ABORTED);
    engine.rollBack(2);
    assertThatThrownBy(delayed.get(0)::get).hasMessageContaining("sequence number");
    assertThat(fixture.table.loadHead().metadata().snapshots()).hasSize(2);
  }

  @Test
  void neitherSendsNorResendsAfterAgeLimit() {
    Job job = fixture.stageJob("job", APPEND, "a");
    interruptCommit(job, handler -> {});
    fixture.advanceClock(Duration.ofSeconds(10));
    assertFailure(
        () -> new Committer(job).commitJob(),
        ErrorCode.CONFLICT,
        "lake.job-age-limit",
        "--restart");
    assertThat(fixture.readRows()).isEmpty();
    Job restarted =
        new JobOpener(fixture.table)
            .restartJob(
                "job", Map.of(), head -> JobDefinition.of(APPEND, job.getPlan().definition(), 1))
            .job();
    TestTable.stageBatch(restarted, 0, "b");
    new Committer(restarted).commitJob();
    assertThat(fixture.readRows()).containsExactly("b");
  }

  @Test
  void reportsCatalogThatKeepsRefusingTheCommit() {
    interceptCommits(
        handler -> {
          throw new ForbiddenException("The table is frozen");
        });
    Job job = fixture.stageJob("job", APPEND, "a");
    assertFailure(() -> new Committer(job).commitJob(), ErrorCode.FAILURE, "The table is frozen");
    assertThat(job.getStateMachine().readState().state().status()).isEqualTo(JobState.Status.OPEN);
  }

  @Test
  void neitherResolvesNorCollectsJobsOfRenamedTable() {
    fixture.commitJob("base", APPEND, "a");
    fixture.stageJob("open", APPEND, "c");
    interruptCommit(fixture.stageJob("job", APPEND, "b"), Supplier::get);
    catalog.backend.renameTable(engine.identifier(), TableIdentifier.of("billing", "archive"));
    catalog.backend.createTable(engine.identifier(), TestTable.SCHEMA);
    Table successor = fixture.openHandle(TestTable.NO_FAULT);
    List<String> paths = fixture.listPaths("");
    assertFailure(
        () -> new Committer(Job.load(successor, "job")).commitJob(),
        ErrorCode.OUTCOME_UNKNOWN,
        "renamed");
    assertFailure(
        () -> new Committer(Job.load(successor, "open")).commitJob(), ErrorCode.INVALID_INPUT);
    assertFailure(
        () -> new JobOpener(successor).openDerivedJob("base", Map.of(), head -> null),
        ErrorCode.INVALID_INPUT,
        "another job id");

    new GarbageCollector(successor).collectTable(false);
    assertFailure(
        () -> new GarbageCollector(successor).collectJob("base", false),
        ErrorCode.INVALID_INPUT,
        "renamed");
    assertThat(fixture.listPaths("")).isEqualTo(paths);
  }

  @Test
  void collectsNothingFromOutdatedTableAndKeepsRolledBackVersions() {
    fixture.commitJob("base", APPEND, "a");
    LoadTableResponse outdated =
        LoadTableResponse.builder().withTableMetadata(fixture.table.loadHead().metadata()).build();
    fixture.commitJob("job", APPEND, "b");
    engine.appendRow("c");
    engine.rollBack(1);
    catalog.fault = (request, handler) -> outdated;
    assertFailure(
        () -> new GarbageCollector(fixture.table).collectTable(false),
        ErrorCode.FAILURE,
        "outdated");
    catalog.fault = TestCatalog.NO_FAULT;
    new GarbageCollector(fixture.table).collectTable(false);
    assertThat(fixture.readVersion(3)).containsExactly("a", "b", "c");
  }

  @Test
  void refusesUnsafeCatalogs() {
    fixture.commitJob("first", OVERWRITE, "a");
    fixture.commitJob("second", OVERWRITE, "b");
    TableMetadata metadata = fixture.table.loadHead().metadata();
    LoadTableResponse unchanged = LoadTableResponse.builder().withTableMetadata(metadata).build();
    catalog.fault = (request, handler) -> unchanged;
    assertFailure(
        () -> fixture.openJob("job", APPEND, 1), ErrorCode.INVALID_INPUT, "sequence number twice");

    ObjectNode json =
        Json.decodeValue(
            TableMetadataParser.toJson(metadata).getBytes(StandardCharsets.UTF_8),
            ObjectNode.class);
    json.withArrayProperty("snapshots").remove(0);
    catalog.fault =
        (request, handler) ->
            LoadTableResponse.builder()
                .withTableMetadata(
                    TableMetadataParser.fromJson(metadata.metadataFileLocation(), json))
                .build();
    assertFailure(
        () -> fixture.openJob("job", APPEND, 1), ErrorCode.INVALID_INPUT, "all snapshots");

    catalog.fault = TestCatalog.NO_FAULT;
    Map<String, String> properties = new HashMap<>(catalog.getProperties());
    properties.put("lake.state-location", TestTable.LOCATION.uri());
    assertFailure(
        () ->
            new TestTable(fixture.table.getLocation(), Catalogs.of(properties))
                .openJob("job", APPEND, 1),
        ErrorCode.INVALID_INPUT,
        "orphan cleaner");
    assertFailure(
        () -> new VersionManager(fixture.table), ErrorCode.INVALID_INPUT, "catalog's engines");
  }

  @Test
  void refusesTableThatRequiresServerSidePlanning() {
    fixture.commitJob("base", APPEND, "a");
    TableMetadata metadata = fixture.table.loadHead().metadata();
    catalog.fault =
        (request, handler) ->
            LoadTableResponse.builder()
                .withTableMetadata(metadata)
                .addConfig("scan-planning-mode", "server")
                .build();
    assertFailure(fixture.table::loadHead, ErrorCode.INVALID_INPUT, "scan-planning-mode=server");
  }

  @Test
  void intentIsDatedAtItsResolution() {
    Job job = fixture.stageJob("job", APPEND, "a");
    interruptCommit(job, handler -> {});
    fixture.advanceClock(Duration.ofSeconds(2));
    long retryMillis = fixture.table.getEnvironment().clock().millis();

    assertThat(new Committer(job).commitJob().version()).isEqualTo(1);

    assertThat(fixture.table.loadHead().metadata().currentSnapshot().timestampMillis())
        .isGreaterThanOrEqualTo(retryMillis);
  }

  /** Leaves the job COMMITTING, after passing the handler of its request to {@code action}. */
  private void interruptCommit(Job job, Consumer<Supplier<RESTResponse>> action) {
    AtomicBoolean isSent = new AtomicBoolean();
    interceptCommits(
        handler -> {
          action.accept(handler);
          isSent.set(true);
          throw new IllegalStateException("Injected timeout");
        });
    fixture.fault =
        (operation, location, request) -> {
          if (isSent.get()) {
            throw TestTable.createOutage();
          }
          return request.get();
        };
    assertFailure(() -> new Committer(job).commitJob(), ErrorCode.OUTCOME_UNKNOWN);
    fixture.fault = TestTable.NO_FAULT;
    catalog.fault = TestCatalog.NO_FAULT;
  }

  private void runBeforeCommit(Runnable action) {
    interceptCommits(
        handler -> {
          catalog.fault = TestCatalog.NO_FAULT;
          action.run();
          return handler.get();
        });
  }

  private void interceptCommits(Function<Supplier<RESTResponse>, RESTResponse> interceptor) {
    catalog.fault =
        (request, handler) -> isCommit(request) ? interceptor.apply(handler) : handler.get();
  }

  private static boolean isCommit(HTTPRequest request) {
    return request.body() instanceof UpdateTableRequest update
        && update.updates().stream().anyMatch(MetadataUpdate.SetSnapshotRef.class::isInstance);
  }
}
