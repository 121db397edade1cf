package dev.stagewrite.core.maintenance;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.job.WriteMode.OVERWRITE;
import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.job.PointerHistory;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.StoredObject;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.WriterVersion;
import dev.stagewrite.core.testing.ReleasedFormat;
import dev.stagewrite.core.testing.TestTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups that are not from one moment, and repairs that are interrupted. */
class RestoreTest {
  private TestTable fixture = new TestTable();
  private final Location pointer = fixture.table.getLayout().getPointer();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void openJobDoesNotReplaceUpgradedTableWithoutPointer(boolean isPlannedFirst) {
    if (isPlannedFirst) {
      fixture.stageJob("open", APPEND, "c");
    }
    fixture.commitJob("first", APPEND, "a");
    fixture.commitJob("second", APPEND, "b");
    Job job =
        isPlannedFirst ? Job.load(fixture.table, "open") : fixture.stageJob("open", APPEND, "c");
    deleteObjects("_pointers/1");
    fixture.store.getObjects().remove(pointer);

    assertFailure(
        () -> new Committer(job).commitJob(), ErrorCode.CORRUPT_DATA, "stagewrite repair");

    new TableRepairer(fixture.table).restorePointer(false);
    new Committer(job).commitJob();
    assertThat(fixture.readRows()).containsExactly("a", "b", "c");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pointerFromBeforeFinalRollbackOrTagOfFirstReleaseNeedsRepair(boolean isRollback) {
    fixture.commitJob("first", APPEND, "a");
    fixture.commitJob("second", APPEND, "b");
    byte[] backup = fixture.store.readObject(pointer);
    if (isRollback) {
      new VersionManager(fixture.table).rollBack(1, false);
    } else {
      new VersionManager(fixture.table).createTag("audit", null, false);
    }
    ReleasedFormat.downgradeTable(fixture);
    PointerHistory history = new PointerHistory(fixture.table);
    assertThat(history.loadCheckedHead().getNumber()).isEqualTo(3);
    fixture.table.writeFile(pointer, ReleasedFormat.downgradePointer(backup));

    assertFailure(history::loadCheckedHead, ErrorCode.CORRUPT_DATA, "rollback or tag");
    assertFailure(() -> fixture.commitJob("third", APPEND, "c"), ErrorCode.CORRUPT_DATA, "repair");

    new TableRepairer(fixture.table).restorePointer(false);
    fixture.commitJob("third", APPEND, "c");
    assertThat(fixture.readRows()).containsExactly("a", "b", "c");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void metadataLogProtectsIdThatFirstReleaseExpired(boolean isUpdatedFirst) {
    fixture.commitJob("first", APPEND, "a");
    fixture.commitJob("second", OVERWRITE, "b");
    new VersionManager(fixture.table).expireVersions(Duration.ZERO, 1, false);
    new GarbageCollector(fixture.table).collectTable(false);
    ReleasedFormat.downgradeTable(fixture);
    if (isUpdatedFirst) {
      Job job = fixture.stageJob("third", APPEND, "c");
      deleteObjects("_states/first/");
      new Committer(job).commitJob();
    }
    deleteObjects("_states/first/");

    assertFailure(
        () -> fixture.openJob("first", APPEND, 1),
        ErrorCode.CORRUPT_DATA,
        "already published as version 1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void metadataLogProtectsIdAfterAnUpdateByPreviousRelease(boolean isUpdatedFirst) {
    fixture.commitJob("first", APPEND, "a");
    fixture.commitJob("second", OVERWRITE, "b");
    VersionManager versions = new VersionManager(fixture.table);
    versions.expireVersions(Duration.ZERO, 1, false);
    new GarbageCollector(fixture.table).collectTable(false);
    ReleasedFormat.downgradeTable(fixture);
    versions.createTag("audit", null, false);
    ReleasedFormat.downgradeHeadToVersion3(fixture);
    deleteObjects("_states/first/");
    deleteObjects("_pointers/jobs/");
    if (isUpdatedFirst) {
      versions.deleteTag("audit", false);
    }

    assertFailure(
        () -> fixture.openJob("first", APPEND, 1),
        ErrorCode.CORRUPT_DATA,
        "already published as version 1");
  }

  @Test
  void corruptFileInTheMetadataLogOfPreviousReleaseBlocksNoCommit() {
    fixture.commitJob("first", APPEND, "a");
    fixture.commitJob("second", OVERWRITE, "b");
    ReleasedFormat.downgradeTable(fixture);
    String oldValue = fixture.table.loadHead().pointerValue();
    new VersionManager(fixture.table).expireVersions(Duration.ZERO, 1, false);
    ReleasedFormat.downgradeHeadToVersion3(fixture);
    fixture.table.writeFile(
        fixture.table.getLayout().getMetadataFile(oldValue), "{".getBytes(UTF_8));

    assertThat(fixture.commitJob("third", APPEND, "c").version()).isEqualTo(3);
  }

  @Test
  void restoredPointerOfPreviousReleaseIsNotUpdatedWhileListingFails() {
    fixture.commitJob("first", APPEND, "a");
    fixture.commitJob("second", APPEND, "b");
    byte[] backup =
        fixture
            .table
            .loadHead()
            .pointerValue()
            .replace(WriterVersion.POINTER_SUFFIX, "")
            .getBytes(UTF_8);
    fixture.commitJob("third", APPEND, "c");
    ReleasedFormat.downgradeTable(fixture);
    Job job = fixture.stageJob("fourth", APPEND, "d");
    fixture.table.writeFile(pointer, backup);
    Location metadataPrefix = fixture.table.getLayout().getMetadataPrefix();
    fixture.fault =
        (operation, location, request) -> {
          if (operation == Operation.LIST && location.equals(metadataPrefix)) {
            throw TestTable.createOutage();
          }
          return request.get();
        };
    VersionManager versions = new VersionManager(fixture.table);

    for (Runnable update :
        List.<Runnable>of(
            () -> versions.expireVersions(Duration.ZERO, 1, false),
            () -> versions.rollBack(1, false),
            () -> versions.createTag("audit", null, false),
            () -> fixture.commitJob("fifth", APPEND, "e"),
            new Committer(job)::commitJob)) {
      assertFailure(update, ErrorCode.STORE_UNAVAILABLE);
    }

    assertThat(fixture.store.readObject(pointer)).isEqualTo(backup);
  }

  @Test
  void firstUpdateRecordsThoseOfPreviousRelease() {
    fixture.commitJob("first", APPEND, "a");
    byte[] backup = fixture.store.readObject(pointer);
    fixture.commitJob("second", APPEND, "b");
    fixture.commitJob("third", APPEND, "c");
    ReleasedFormat.downgradeTable(fixture);
    fixture.commitJob("fourth", APPEND, "d");
    fixture.table.writeFile(pointer, backup);

    assertFailure(fixture.table::loadHead, ErrorCode.CORRUPT_DATA, "stagewrite repair");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptedPointerAbortsJobWithoutUuidOfRestartedTable(boolean keepsMetadata) {
    fixture.commitJob("restarted", APPEND, "x");
    ReleasedFormat.downgradeTable(fixture);
    Map<Location, StoredObject> restartedTable = new HashMap<>(fixture.store.getObjects());
    restartedTable
        .keySet()
        .removeIf(key -> key.equals(pointer) || (!keepsMetadata && key.uri().endsWith(".json")));
    deleteObjects("");
    fixture.commitJob("first", APPEND, "a");
    fixture.commitJob("second", APPEND, "b");
    new VersionManager(fixture.table).expireVersions(Duration.ZERO, 1, false);
    ReleasedFormat.downgradeTable(fixture);
    fixture.store.getObjects().putAll(restartedTable);

    TableRepairer.RepairReport report = new TableRepairer(fixture.table).acceptPointer(false);

    assertThat(keepsMetadata ? report.discardedJobs() : report.unknownJobs())
        .containsExactly("restarted");
    assertThat(keepsMetadata ? report.unknownJobs() : report.discardedJobs()).isEmpty();
    assertThat(new JobStateMachine(fixture.table, "restarted").readState().state().status())
        .isEqualTo(JobState.Status.ABORTED);
  }

  @Test
  void repairDoesNotPublishVersionWithoutFiles() {
    fixture.commitJob("first", APPEND, "a");
    byte[] backup = fixture.store.readObject(pointer);
    fixture.commitJob("second", APPEND, "b");
    deleteObjects("data/second/");
    fixture.table.writeFile(pointer, backup);

    assertFailure(
        () -> new TableRepairer(fixture.table).restorePointer(false),
        ErrorCode.CORRUPT_DATA,
        "data/second/",
        "--accept-pointer");
    assertThat(fixture.store.readObject(pointer)).isEqualTo(backup);
  }

  @ParameterizedTest
  @ValueSource(strings = {"data/second/", "metadata/second/", "metadata/00002-"})
  void intentWithoutFilesIsNotPublished(String lostPrefix) {
    fixture.commitJob("first", APPEND, "a");
    Job job = fixture.stageJob("second", APPEND, "b");
    fixture.fault =
        (operation, location, request) -> {
          if (operation == Operation.PUT && location.equals(pointer)) {
            throw TestTable.createOutage();
          }
          return request.get();
        };
    assertFailure(() -> new Committer(job).commitJob(), ErrorCode.OUTCOME_UNKNOWN);
    fixture.fault = TestTable.NO_FAULT;
    deleteObjects(lostPrefix);

    new GarbageCollector(fixture.table).collectTable(false);

    assertThat(readStatus("second")).isEqualTo(JobState.Status.OPEN);
    assertThat(fixture.readRows()).containsExactly("a");
  }

  @Test
  void acceptedPointerDiscardsCommitsThatOnlyMetadataShows() {
    fixture.commitJob("first", APPEND, "a");
    byte[] backup = fixture.store.readObject(pointer);
    fixture.commitJob("second", APPEND, "b");
    fixture.commitJob("third", APPEND, "c");
    List.of("_states/second", "_states/third", "_pointers/2", "_pointers/3")
        .forEach(this::deleteObjects);
    fixture.table.writeFile(pointer, backup);

    assertThat(new TableRepairer(fixture.table).acceptPointer(false).discardedJobs())
        .containsExactly("second", "third");

    assertThat(fixture.commitJob("next", APPEND, "d").version()).isEqualTo(4);
    fixture.table.writeFile(pointer, backup);
    assertFailure(fixture.table::loadHead, ErrorCode.CORRUPT_DATA, "stagewrite repair");
    new TableRepairer(fixture.table).restorePointer(false);
    assertThat(fixture.readRows()).containsExactly("a", "d");
  }

  @Test
  void acceptedPointerDiscardsRecordsOfOpenJob() {
    fixture.commitJob("first", APPEND, "a");
    Job job = fixture.stageJob("open", APPEND, "b");

    new TableRepairer(fixture.table).acceptPointer(false);

    assertThat(Job.load(fixture.table, "open").findFragment(0, null)).isEmpty();
    assertFailure(() -> new Committer(job).commitJob(), ErrorCode.CONFLICT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptanceCanBeInterruptedAtEveryRequest(boolean isFollowedByAcceptance) {
    AtomicBoolean wasReached = new AtomicBoolean(true);
    for (int step = 0; wasReached.get(); step++) {
      fixture = new TestTable();
      fixture.commitJob("first", APPEND, "a");
      byte[] backup = fixture.store.readObject(pointer);
      fixture.commitJob("expired", APPEND, "b");
      fixture.commitJob("retained", APPEND, "c");
      new VersionManager(fixture.table).expireVersions(Duration.ZERO, 1, false);
      deleteObjects("_pointers/3");
      fixture.table.writeFile(pointer, backup);
      Table interrupted =
          fixture.openHandle(
              TestTable.runAtStep(
                  step,
                  wasReached,
                  () -> {
                    throw TestTable.createOutage();
                  }));
      try {
        new TableRepairer(interrupted).acceptPointer(false);
      } catch (StagewriteException e) {
        assertThat(e.getCode()).isEqualTo(ErrorCode.STORE_UNAVAILABLE);
      }

      TableRepairer repairer = new TableRepairer(fixture.table);
      long version =
          (isFollowedByAcceptance ? repairer.acceptPointer(false) : repairer.restorePointer(false))
              .version();

      assertThat(List.of(readStatus("expired"), readStatus("retained")))
          .as("step=%d", step)
          .containsOnly(version == 1 ? JobState.Status.ABORTED : JobState.Status.COMMITTED);
      assertThat(fixture.commitJob("next", APPEND, "d").version()).as("step=%d", step).isEqualTo(4);
      new GarbageCollector(fixture.table).collectTable(false);
      assertThat(fixture.readRows())
          .isEqualTo(version == 1 ? List.of("a", "d") : List.of("a", "b", "c", "d"));
      if (version == 1) {
        assertThat(fixture.listPaths("_pointers/"))
            .filteredOn(path -> path.matches(".*/[0-9]+"))
            .hasSize((int) fixture.table.loadHead().getNumber());
      }
    }
  }

  @Test
  void versionIsDroppedOnlyIfGetConfirmsAbsence() {
    fixture.commitJob("first", OVERWRITE, "a");
    fixture.commitJob("second", OVERWRITE, "b");
    fixture.fault =
        (operation, location, request) ->
            operation == Operation.HEAD && location.uri().contains("data/first/")
                ? Optional.empty()
                : request.get();

    assertThat(new TableRepairer(fixture.table).acceptPointer(false).droppedVersions()).isEmpty();
  }

  @Test
  void commitThroughSymbolicLinkRecordsLocationOfTable(@TempDir Path directory) throws IOException {
    Environment environment = Environment.fromVariables(Map.of());
    Location location = Location.parse(directory.resolve("invoices").toString());
    appendRow(Table.at(environment, location), "first");
    Path link = Files.createSymbolicLink(directory.resolve("current"), location.toPath());
    appendRow(Table.at(environment, Location.parse(link.toString())), "second");
    Files.delete(link);

    assertThat(new TableRepairer(Table.at(environment, location)).acceptPointer(true).version())
        .isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesIdOfExpiredJobWithoutStateAndFiles(boolean isCopied) {
    fixture.commitJob("first", APPEND, "a");
    fixture.commitJob("second", OVERWRITE, "b");
    new VersionManager(fixture.table).expireVersions(Duration.ZERO, 1, false);
    new GarbageCollector(fixture.table).collectTable(false);
    if (isCopied) {
      Table backup =
          Table.at(fixture.table.getEnvironment(), Location.parse("s3://backup/invoices"));
      TableCopier.copyTable(fixture.table, backup);
      new TableDropper(fixture.table).dropTable(false);
      TableCopier.copyTable(backup, fixture.table);
      new TableDropper(backup).dropTable(false);
      fixture.store.deleteObjects(List.of(backup.getLayout().getTombstone()));
    }
    deleteObjects("_states/first/");

    assertFailure(
        () -> fixture.openJob("first", APPEND, 1),
        ErrorCode.CORRUPT_DATA,
        "already published as version 1");

    fixture.table.writeFile(
        fixture.table.getLayout().getJobState("first"),
        fixture.store.readObject(fixture.table.getLayout().getExpiredState("first")));
    assertThat(new JobStateMachine(fixture.table, "first").abortJob("test").status())
        .isEqualTo(JobState.Status.COMMITTED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void expiresVersionsOfJobThatWasPublishedTwice(int stateVersion) {
    fixture.commitJob("doubled", APPEND, "a");
    Location state = fixture.table.getLayout().getJobState("doubled");
    byte[] firstState = fixture.store.readObject(state);
    fixture.commitJob("second", APPEND, "a");
    fixture.commitJob("third", OVERWRITE, "b");
    // Release 0.1.0 wrote this metadata and state if a job was retried after its state was lost.
    ReleasedFormat.downgradeTable(fixture);
    Location metadata =
        fixture.table.getLayout().getMetadataFile(fixture.table.loadHead().pointerValue());
    Location secondState = fixture.table.getLayout().getJobState("second");
    for (Location location : List.of(metadata, secondState)) {
      fixture.table.writeFile(
          location,
          new String(fixture.store.readObject(location), UTF_8)
              .replace("\"second\"", "\"doubled\"")
              .getBytes(UTF_8));
    }
    fixture.table.writeFile(
        state, stateVersion == 1 ? firstState : fixture.store.readObject(secondState));
    deleteObjects("_states/second/");
    VersionManager manager =
        new VersionManager(Table.at(fixture.table.getEnvironment(), TestTable.LOCATION));

    assertThat(manager.expireVersions(Duration.ZERO, 2, false).expiredVersions())
        .containsExactly(1L);
    assertThat(manager.expireVersions(Duration.ZERO, 1, false).expiredVersions())
        .containsExactly(2L);
    assertThat(fixture.readRows()).containsExactly("b");
  }

  @Test
  void dropOfCopyWithoutPointerDoesNotFollowSymbolicLink(@TempDir Path directory)
      throws IOException {
    Environment environment = Environment.fromVariables(Map.of());
    Path original = directory.resolve("invoices");
    appendRow(Table.at(environment, Location.of(original)), "first");
    Path copy = Files.createDirectory(directory.resolve("copy"));
    Files.move(original.resolve("_states"), copy.resolve("_states"));
    Files.createSymbolicLink(copy.resolve("data"), original.resolve("data"));

    assertFailure(
        () -> new TableDropper(Table.at(environment, Location.of(copy))).dropTable(false),
        ErrorCode.INVALID_INPUT,
        "symbolic link");
    assertThat(original.resolve("data/first")).isNotEmptyDirectory();
  }

  @Test
  void finishesInterruptedDropOfTableWithSymbolicLink(@TempDir Path directory) throws IOException {
    Path root = directory.resolve("invoices");
    Table table = Table.at(Environment.fromVariables(Map.of()), Location.of(root));
    appendRow(table, "first");
    Path dataDirectory = Files.move(root.resolve("data"), directory.resolve("disk"));
    Files.createSymbolicLink(root.resolve("data"), dataDirectory);
    Files.createFile(table.getLayout().getDropMarker().toPath());
    Files.delete(table.getLayout().getPointer().toPath());

    new TableDropper(table).dropTable(false);

    assertThat(dataDirectory.resolve("first")).doesNotExist();
  }

  @Test
  void dropOfCopyDoesNotFollowSymbolicLink(@TempDir Path directory) throws IOException {
    Environment environment = Environment.fromVariables(Map.of());
    Path original = directory.resolve("invoices");
    appendRow(Table.at(environment, Location.of(original)), "first");
    Path copy = Files.createDirectory(directory.resolve("copy"));
    Files.move(original.resolve("metadata"), copy.resolve("metadata"));
    Files.createSymbolicLink(copy.resolve("data"), original.resolve("data"));

    assertFailure(
        () -> new TableDropper(Table.at(environment, Location.of(copy))).dropTable(false),
        ErrorCode.INVALID_INPUT,
        "symbolic link");
    assertThat(original.resolve("data/first")).isNotEmptyDirectory();
  }

  @Test
  void dropKeepsParentDirectory(@TempDir Path directory) {
    Table table =
        Table.at(
            Environment.fromVariables(Map.of()),
            Location.of(directory.resolve("warehouse/invoices")));
    appendRow(table, "first");

    new TableDropper(table).dropTable(false);

    assertThat(directory.resolve("warehouse/invoices").toFile().list())
        .containsExactlyInAnyOrder("_dropped", ".stagewrite-lock");
  }

  static void appendRow(Table table, String jobId) {
    new JobOpener(table).openJob(jobId, Map.of(), head -> TestTable.defineAppend(head, 1));
    Job job = Job.load(table, jobId);
    TestTable.stageBatch(job, 0, jobId);
    new Committer(job).commitJob();
  }

  private JobState.Status readStatus(String jobId) {
    return new JobStateMachine(fixture.table, jobId).readState().state().status();
  }

  private void deleteObjects(String prefix) {
    fixture
        .listPaths(prefix)
        .forEach(path -> fixture.store.getObjects().remove(TestTable.LOCATION.resolve(path)));
  }

  @Test
  void acceptsPointerWithTrailingNewline() {
    fixture.commitJob("first", APPEND, "a");
    String value = fixture.table.loadHead().pointerValue();
    fixture.table.writeFile(pointer, (value + "\n").getBytes(UTF_8));

    new TableRepairer(fixture.table).acceptPointer(false);

    assertThat(fixture.readRows()).containsExactly("a");
  }

  @Test
  void repeatedRepairDoesNotReportDiscardedJobAsRepaired() {
    fixture.commitJob("first", APPEND, "a");
    byte[] savedPointer = fixture.store.readObject(pointer);
    fixture.commitJob("second", APPEND, "b");
    fixture.table.writeFile(pointer, savedPointer);
    new TableRepairer(fixture.table).acceptPointer(false);

    assertThat(new TableRepairer(fixture.table).acceptPointer(false).repairedJobs()).isEmpty();
  }

  @Test
  void expiryCopiesStatesThatEarlierReleaseExpired() {
    fixture.commitJob("first", APPEND, "a");
    fixture.commitJob("second", OVERWRITE, "b");
    VersionManager manager = new VersionManager(fixture.table);
    manager.expireVersions(Duration.ZERO, 1, false);
    fixture.store.deleteObjects(List.of(fixture.table.getLayout().getExpiredState("first")));

    manager.expireVersions(Duration.ofDays(7), 1, false);
    fixture.store.deleteObjects(List.of(fixture.table.getLayout().getJobState("first")));

    assertFailure(
        () -> fixture.commitJob("first", APPEND, "a"), ErrorCode.CORRUPT_DATA, "already published");
  }

  @Test
  void baseVersionThatOnlyRestoredPlanNamesIsNotReused() {
    fixture.commitJob("first", APPEND, "a");
    Map<Location, StoredObject> backup = new HashMap<>(fixture.store.getObjects());
    fixture.commitJob("lost", APPEND, "b");
    fixture.stageJob("open", OVERWRITE, "a", "b");
    fixture.store.getObjects().keySet().removeIf(location -> !location.uri().contains("/open/"));
    fixture.store.getObjects().putAll(backup);
    new TableRepairer(fixture.table).acceptPointer(false);

    assertThat(fixture.commitJob("rival", APPEND, "c").version()).isEqualTo(3);

    assertFailure(() -> fixture.commitJob("open", OVERWRITE, "a", "b"), ErrorCode.CONFLICT);
    assertThat(fixture.readRows()).containsExactly("a", "c");
  }

  @Test
  void acceptingLaterPointerAgainCommitsItsExpiredJobs() {
    fixture.commitJob("first", APPEND, "a");
    byte[] earlierPointer = fixture.store.readObject(pointer);
    CommitResult second = fixture.commitJob("second", APPEND, "b");
    fixture.commitJob("third", APPEND, "c");
    new VersionManager(fixture.table).expireVersions(Duration.ZERO, 1, false);
    for (byte[] value : List.of(earlierPointer, fixture.store.readObject(pointer))) {
      fixture.table.writeFile(pointer, value);
      new TableRepairer(fixture.table).acceptPointer(false);
    }

    assertThat(new JobStateMachine(fixture.table, "second").readState().state().result())
        .isEqualTo(second);
    new GarbageCollector(fixture.table).collectTable(false);
    assertThat(fixture.readRows()).containsExactly("a", "b", "c");
  }
}
