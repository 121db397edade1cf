package dev.stagewrite.core.maintenance;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.job.WriteMode.OVERWRITE;
import static dev.stagewrite.core.job.WriteMode.OVERWRITE_PARTITIONS;
import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static dev.stagewrite.core.testing.TestTable.stageBatch;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.ListPage;
import dev.stagewrite.core.storage.LocalObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.ObjectStore.Depth;
import dev.stagewrite.core.storage.StoredObject;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.testing.TestTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GarbageCollectorTest {
  private final TestTable fixture = new TestTable();
  private final GarbageCollector collector = new GarbageCollector(fixture.table);

  @Test
  void deletesLosingAttemptsAndRecordsAndReportsThem() {
    commitWithReplays();
    Map<Location, StoredObject> before = new TreeMap<>(fixture.store.getObjects());
    GarbageReport dryRun = collector.collectTable(true);
    assertThat(fixture.store.getObjects()).isEqualTo(before);
    GarbageReport report = collector.collectJob("job", false);
    before.keySet().removeAll(fixture.store.getObjects().keySet());
    assertThat(report.deletedObjects())
        .containsExactlyElementsOf(before.keySet())
        .isEqualTo(dryRun.deletedObjects());
    assertThat(report.deletedSizeBytes())
        .isEqualTo(before.values().stream().mapToLong(object -> object.content().length).sum());
    assertOnlyReferencedObjectsRemain();
    assertThat(Job.load(fixture.table, "job").getPlan().batchCount()).isEqualTo(3);
    assertThat(collector.collectTable(false).deletedObjectCount()).isZero();
  }

  @Test
  void collectsWhatZombieWritesAfterCleanup() {
    Job job = commitWithReplays();
    collector.collectTable(false);
    Committer zombieCommitter = new Committer(job);
    IntStream.range(0, 3)
        .forEach(index -> zombieCommitter.addFragment(stageBatch(job, index, "zombie")));
    assertThat(zombieCommitter.commitJob().version()).isEqualTo(1);
    collector.collectTable(false);
    assertOnlyReferencedObjectsRemain();
  }

  @Test
  void harmsNothingAtAnyStepOfJob() {
    AtomicBoolean wasReached = new AtomicBoolean(true);
    for (int step = 0; wasReached.get(); step++) {
      TestTable run = new TestTable();
      run.commitJob("base", OVERWRITE, "eu:1", "us:1");
      run.fault =
          TestTable.runAtStep(
              step,
              wasReached,
              () -> {
                Table cleaner = run.openHandle(TestTable.NO_FAULT);
                new VersionManager(cleaner).createTag("moved-pointer", null, false);
                new GarbageCollector(cleaner).collectTable(false);
              });
      run.commitJob("job", OVERWRITE_PARTITIONS, "eu:2", "eu:3", "asia:1");
      assertThat(run.readRows())
          .as("step %d", step)
          .containsExactly("asia:1", "eu:2", "eu:3", "us:1");
      assertThat(run.readVersion(1)).containsExactly("eu:1", "us:1");
    }
  }

  @Test
  void harmsNothingWhenPausedAtAnyStepWhileTableChanges() {
    AtomicBoolean wasReached = new AtomicBoolean(true);
    for (int step = 0; wasReached.get(); step++) {
      TestTable run = new TestTable();
      run.commitJob("base", OVERWRITE, "eu:1", "us:1");
      Job job = run.stageJob("job", OVERWRITE_PARTITIONS, "eu:2");
      new GarbageCollector(
              run.openHandle(
                  TestTable.runAtStep(
                      step,
                      wasReached,
                      () -> {
                        new Committer(job).commitJob();
                        new VersionManager(run.table).expireVersions(Duration.ZERO, 1, false);
                        new GarbageCollector(run.table).collectTable(false);
                      })))
          .collectTable(false);
      assertThat(run.readRows())
          .as("step %d", step)
          .containsExactly(wasReached.get() ? "eu:2" : "eu:1", "us:1");
    }
  }

  @Test
  void keepsFilesOfExpiredJobThatLaterVersionsReference() {
    fixture.commitJob("base", OVERWRITE, "eu:1", "_hidden:1");
    fixture.commitJob("replace", OVERWRITE_PARTITIONS, "eu:2");
    fixture.commitJob("append", APPEND, "eu:3");
    new VersionManager(fixture.table).expireVersions(Duration.ZERO, 1, false);
    collector.collectJob("base", false);
    assertThat(fixture.listPaths("data/base/")).hasSize(1);
    collector.collectTable(false);
    assertThat(fixture.readRows()).containsExactly("_hidden:1", "eu:2", "eu:3");
    assertThat(fixture.listPaths("_jobs/"))
        .allMatch(path -> path.startsWith("_jobs/append/plans/"));
    assertThat(fixture.listPaths("metadata/base/")).isEmpty();
    fixture.commitJob("again", OVERWRITE_PARTITIONS, "_hidden:2");
    assertThat(fixture.readRows()).containsExactly("_hidden:2", "eu:2", "eu:3");
  }

  @Test
  void abortsJobOnlyAfterItsDeadline() {
    Job job = fixture.stageJob("job", OVERWRITE, "a");
    assertThat(collector.collectTable(false).activeJobs()).containsExactly("job");
    assertThat(collector.collectJob("job", false).deletedObjectCount()).isZero();
    fixture.advanceClock(Duration.ofDays(7));
    GarbageReport dryRun = collector.collectTable(true);
    assertThat(dryRun.abortedJobs()).containsExactly("job");
    assertThat(job.getStateMachine().readState().state().hasEnded()).isFalse();
    assertThat(collector.collectTable(false).deletedObjects()).isEqualTo(dryRun.deletedObjects());
    assertThat(fixture.listPaths("")).containsExactly("_states/job/state");
    assertFailure(new Committer(job)::commitJob, ErrorCode.JOB_ABORTED, "abandoned");
  }

  @Test
  void deletesNothingIfManifestIsMissingOrTruncated() {
    commitWithReplays();
    Location manifest =
        Location.parse(
            fixture
                .loadIcebergTable()
                .currentSnapshot()
                .allManifests(fixture.table.getFileIo())
                .get(0)
                .path());
    byte[] content = fixture.store.readObject(manifest);
    fixture.store.getObjects().remove(manifest);
    assertThatThrownBy(() -> collector.collectTable(false)).hasMessageContaining(manifest.uri());
    fixture.table.writeFile(manifest, Arrays.copyOf(content, content.length - 40));
    assertThatThrownBy(() -> collector.collectJob("job", false))
        .hasMessageContaining(manifest.uri());
    assertThat(fixture.listPaths("data/")).hasSize(6);
  }

  @Test
  void deletesNothingIfManifestListIsTruncated() {
    commitWithReplays();
    Location list =
        Location.parse(fixture.loadIcebergTable().currentSnapshot().manifestListLocation());
    byte[] content = fixture.store.readObject(list);
    fixture.table.writeFile(list, Arrays.copyOf(content, content.length - 40));
    assertThatThrownBy(() -> collector.collectTable(false)).hasMessageContaining(list.uri());
    assertThat(fixture.listPaths("data/")).hasSize(6);
  }

  @Test
  void deletesNothingIfPointerIsMissing() {
    commitWithReplays();
    fixture.store.getObjects().remove(fixture.table.getLayout().getPointer());
    assertFailure(() -> collector.collectTable(false), ErrorCode.CORRUPT_DATA, "stagewrite repair");
    assertThat(fixture.listPaths("data/")).hasSize(6);
  }

  @Test
  void reportsKeysThatTheStoreFailedToDelete() {
    commitWithReplays();
    Location stuck = Job.load(fixture.table, "job").getStageLayout(0).getFragmentRecord(1, null);
    StoredObject stuckObject = fixture.store.getObject(stuck).orElseThrow();
    int countBefore = fixture.store.getObjects().size();
    fixture.fault =
        (operation, location, request) -> {
          Object result = request.get();
          return operation == Operation.DELETE
                  && fixture.store.getObjects().putIfAbsent(stuck, stuckObject) == null
              ? List.of(new ObjectStore.DeleteFailure(stuck, "AccessDenied"))
              : result;
        };
    GarbageReport report = collector.collectTable(false);
    assertThat(report.failures())
        .containsExactly(new ObjectStore.DeleteFailure(stuck, "AccessDenied"));
    assertThat(report.deletedObjectCount())
        .isEqualTo(countBefore - fixture.store.getObjects().size());
  }

  @Test
  void leavesUnknownObjectsAndFutureMetadata() {
    commitWithReplays();
    String uuid = new UUID(1, 1).toString();
    List<String> kept =
        List.of(
            "data/foreign/a.parquet",
            "data/loose.parquet",
            "metadata/00002-" + uuid + ".metadata.json",
            "README");
    List<String> deleted =
        List.of(
            "metadata/00001-" + uuid + ".metadata.json",
            "metadata/version-hint.text.probe-" + uuid,
            "_states/job/.probe-" + uuid,
            "_states/job/state.probe-" + uuid);
    Stream.concat(kept.stream(), deleted.stream())
        .forEach(path -> fixture.table.writeFile(TestTable.LOCATION.resolve(path), new byte[1]));
    assertThat(collector.collectTable(false).unknownLocations())
        .extracting(Location::getName)
        .containsExactly("foreign", "loose.parquet");
    assertThat(fixture.listPaths("")).containsAll(kept).doesNotContainAnyElementsOf(deleted);
  }

  @Test
  void abortsUploadsOfEndedJobsOnly() {
    commitWithReplays();
    fixture.openJob("open", APPEND, 1);
    List<Location> aborted = new ArrayList<>();
    fixture.fault =
        (operation, location, request) -> {
          if (operation == Operation.ABORT_UPLOAD) {
            aborted.add(location);
          }
          return operation == Operation.LIST_UPLOADS && location.getName().equals("data")
              ? Stream.of("job/a", "open/b", "foreign/c")
                  .map(path -> new ObjectStore.IncompleteUpload(location.resolve(path), "id"))
                  .toList()
              : request.get();
        };
    assertThat(collector.collectTable(false).abortedUploadCount()).isEqualTo(1);
    assertThat(aborted).extracting(Location::getName).containsExactly("a");
  }

  @Test
  void continuesAfterEmptyTruncatedPages() {
    commitWithReplays();
    ObjectStore pagedStore =
        new InterceptingObjectStore() {
          @Override
          protected <T> T intercept(
              Operation operation, Location location, Function<ObjectStore, T> request) {
            return request.apply(fixture.store);
          }

          @Override
          public ListPage listPage(Location prefix, Depth depth, @Nullable String token) {
            int pageIndex = token == null ? 0 : Integer.parseInt(token);
            ListPage page = fixture.store.listPage(prefix, depth, null);
            return new ListPage(
                pageIndex == 1 ? page.objects() : List.of(),
                pageIndex == 3 ? page.prefixes() : List.of(),
                pageIndex == 3 ? null : String.valueOf(pageIndex + 1));
          }
        };
    new GarbageCollector(Table.at(Environment.of(pagedStore), TestTable.LOCATION))
        .collectTable(false);
    assertOnlyReferencedObjectsRemain();
  }

  @Test
  void sendsNoRequestForExpiredJobs() {
    List<Integer> requestCounts = new ArrayList<>();
    for (int round = 0; round < 2; round++) {
      for (int index = 0; index < 2 + 30 * round; index++) {
        fixture.commitJob(round + "-" + index, OVERWRITE, "a");
      }
      new VersionManager(fixture.table).expireVersions(Duration.ZERO, 1, false);
      collector.collectTable(false);
      AtomicInteger requestCount = new AtomicInteger();
      new GarbageCollector(
              fixture.openHandle(
                  (operation, location, request) -> {
                    requestCount.incrementAndGet();
                    return request.get();
                  }))
          .collectTable(false);
      requestCounts.add(requestCount.get());
    }
    assertThat(requestCounts.get(1)).isEqualTo(requestCounts.get(0));
  }

  @Test
  void keepsFilesOfTableThatIsReachedThroughSymbolicLink(@TempDir Path directory)
      throws IOException {
    Environment environment = Environment.of(new LocalObjectStore());
    Job job =
        requireNonNull(
            new JobOpener(Table.at(environment, Location.of(directory.resolve("table"))))
                .openJob(
                    "job",
                    Map.of(),
                    head ->
                        JobDefinition.of(
                            OVERWRITE,
                            SchemaAssigner.assignDefinition(
                                TestTable.SCHEMA, List.of(), OVERWRITE, head),
                            1))
                .job());
    Location winner = stageBatch(job, 0, "a").files().get(0).location();
    Location loser = TestTable.writeRow(job.startAttempt(0), "replay").location();
    new Committer(job).commitJob();
    Path link = Files.createSymbolicLink(directory.resolve("link"), Path.of("table"));
    new GarbageCollector(Table.at(environment, Location.of(link))).collectTable(false);
    assertThat(winner.toPath()).exists();
    assertThat(loser.toPath()).doesNotExist();
  }

  private Job commitWithReplays() {
    Job job = fixture.stageJob("job", OVERWRITE, "a", "b", "c");
    IntStream.range(0, 3).forEach(index -> stageBatch(job, index, "replay"));
    new Committer(job).commitJob();
    return job;
  }

  private void assertOnlyReferencedObjectsRemain() {
    assertThat(fixture.readRows()).containsExactly("a", "b", "c");
    assertThat(fixture.listPaths("data/")).hasSize(3);
    assertThat(fixture.listPaths("metadata/job/")).as("two manifests and the list").hasSize(3);
    assertThat(fixture.listPaths("_jobs/")).allMatch(path -> path.contains("/plans/"));
  }

  @Test
  void deletesTemporaryFilesOfKilledPointerAndStateUpdates(@TempDir Path directory)
      throws IOException {
    Table table = Table.at(Environment.of(new LocalObjectStore()), Location.of(directory));
    fixture.commitJob("job", OVERWRITE, "a");
    TableCopier.copyTable(fixture.table, table);
    for (String prefix : List.of("metadata", "_pointers", "_states/job")) {
      Files.createFile(directory.resolve(prefix).resolve(".stagewrite-upload-1"));
    }

    GarbageReport report = new GarbageCollector(table).collectTable(false);

    assertThat(report.unknownLocations()).isEmpty();
    assertThat(report.abortedUploadCount()).isEqualTo(3);
    assertThat(table.getStore().listIncompleteUploads(table.getLocation())).isEmpty();
  }
}
