package dev.stagewrite.core.commit;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.job.WriteMode.OVERWRITE;
import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static dev.stagewrite.core.testing.TestTable.stageBatch;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.FileMetrics;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.job.StagedFile;
import dev.stagewrite.core.storage.BoundedRead;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.ManifestDescriptor;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.testing.TestTable;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;

class CommitterTest {
  private final TestTable fixture = new TestTable();
  private final List<String> requests = new ArrayList<>();

  @Test
  void onlyDataFilesBypassTheCacheOfTheStore() {
    Job job = openJob("job", false, 1, 2);
    TestTable.writeRow(job.startAttempt(0, "generation"), "intermediate");
    Location dataFile = TestTable.writeRow(job.startAttempt(1, "generation"), "data").location();
    assertThat(fixture.store.uncachedLocations).containsExactly(dataFile);
  }

  @Test
  void countsIdenticalBatchesTwiceAndReplaysOnce() {
    Job job = fixture.stageJob("job", OVERWRITE, "same", "same", "other");
    Committer committer = new Committer(job);
    IntStream.of(0, 1, 0, 2, 2)
        .forEach(index -> committer.addFragment(stageBatch(job, index, "replay")));
    assertThat(committer.commitJob())
        .isEqualTo(new CommitResult("job", 1, 3, 3, 3, 13, 0L))
        .isEqualTo(new Committer(job).commitJob());
    assertThat(fixture.readRows()).containsExactly("other", "same", "same");
  }

  @Test
  void refusesCommitUntilEveryBatchIsStaged() {
    Job job = fixture.openJob("job", OVERWRITE, 5);
    stageBatch(job, 2, "c");
    job.startAttempt(0);
    TestTable.writeRow(job.startAttempt(1), "from a killed worker");
    Committer committer = new Committer(job);
    assertFailure(committer::commitJob, ErrorCode.FRAGMENTS_MISSING, "4 of 5", "0-1, 3-4");
    assertFailure(committer::listStagedFiles, ErrorCode.FRAGMENTS_MISSING);
    assertThat(fixture.table.findHead()).isEmpty();
    IntStream.of(0, 1, 3, 4).forEach(index -> stageBatch(job, index));
    committer.commitJob();
    assertThat(fixture.readRows()).containsExactly("c");
  }

  @Test
  void commitsWhileListingsFail() {
    Job first = fixture.openJob("first", OVERWRITE, 1);
    fixture.fault =
        (operation, location, request) -> {
          if (operation == Operation.LIST) {
            throw TestTable.createOutage();
          }
          return request.get();
        };
    stageBatch(first, 0, "a", "b", "c");
    new Committer(first).commitJob();
    fixture.commitJob("second", APPEND, "d");
    assertThat(fixture.readRows()).containsExactly("a", "b", "c", "d");
  }

  @Test
  void publishesEmptyResultWithItsSchema() {
    assertThat(fixture.commitJob("no-batches", OVERWRITE).version()).isEqualTo(1);
    assertThat(fixture.loadIcebergTable().schema().sameSchema(TestTable.SCHEMA)).isTrue();
    fixture.commitJob("rows", APPEND, "a");
    Job job = fixture.openJob("no-files", OVERWRITE, 1);
    stageBatch(job, 0);
    assertThat(new Committer(job).commitJob().version()).isEqualTo(3);
    assertThat(fixture.readRows()).isEmpty();
  }

  @Test
  void refusesMissingFileOfAnyBatch() {
    for (int damagedIndex = 0; damagedIndex < 3; damagedIndex++) {
      Job job = fixture.stageJob("job-" + damagedIndex, OVERWRITE, "a", "b", "c");
      fixture
          .store
          .getObjects()
          .remove(job.findFragment(damagedIndex, null).orElseThrow().files().get(0).location());
      Committer committer = new Committer(job);
      for (Committer next : List.of(committer, committer, committer, new Committer(job))) {
        assertFailure(next::commitJob, ErrorCode.OBJECT_CHANGED, "is missing");
      }
    }
    assertThat(fixture.table.findHead()).isEmpty();
  }

  @Test
  void refusesRecordOfAnotherJobOrGeneration() {
    Job job = openSparkJob(2);
    List<Fragment> fragments =
        Stream.of("old", "new").map(generation -> stageGeneration(job, 0, generation)).toList();
    stageGeneration(job, 1, "old");
    Committer committer = new Committer(job, index -> "new");
    assertFailure(
        () -> committer.addFragment(fragments.get(0)), ErrorCode.INVALID_INPUT, "generation=old");
    assertFailure(committer::commitJob, ErrorCode.FRAGMENTS_MISSING);
    stageGeneration(job, 1, "new");
    committer.commitJob();
    assertThat(fixture.readRows()).containsExactly("new", "new");
    assertThat(fixture.listPaths("_jobs/spark/ranges")).isEmpty();
    Fragment foreign = stageBatch(fixture.openJob("other", APPEND, 1), 0, "x");
    assertFailure(
        () -> new Committer(fixture.openJob("job", APPEND, 1)).addFragment(foreign),
        ErrorCode.INVALID_INPUT,
        "does not belong");
  }

  @Test
  void refusesCommitterOfReplacedPlan() {
    Job oldJob = openSparkJob(1);
    stageGeneration(oldJob, 0, "old");
    Committer zombie = new Committer(oldJob, index -> "old");
    zombie.prepareCommit();
    Job newJob = openSparkJob(2);
    assertFailure(zombie::commitJob, ErrorCode.CONFLICT, "replaced its plan");
    IntStream.range(0, 2).forEach(index -> stageGeneration(newJob, index, "new"));
    new Committer(newJob, index -> "new").commitJob();
    assertThat(fixture.readRows()).containsExactly("new", "new");
  }

  @Test
  void listsAndCountsOnlyPublishableFiles() {
    Job job = openJob("job", true, 1, 3);
    List<Fragment> fragments =
        IntStream.range(0, 3).mapToObj(index -> stageBatch(job, index, "row" + index)).toList();
    new Committer(job).recoverProgress();
    Committer successor = new Committer(job);
    assertThat(successor.listStagedFiles())
        .containsExactlyElementsOf(
            fragments.stream()
                .skip(1)
                .map(fragment -> new PublishableFile(fragment.files().get(0).location(), 4, 1))
                .toList());
    assertThat(successor.getStagedTotals()).isEqualTo(new StagedTotals(3, 2, 2, 8));
    assertThat(fixture.table.findHead()).isEmpty();
  }

  @Test
  void sendsSameRequestsAfterLastFragmentWhateverTheBatchCountAndHistory() {
    for (int batchCount : new int[] {2, 200}) {
      for (int index = 0; index < batchCount / 2; index++) {
        fixture.commitJob(batchCount + "-" + index, APPEND, "a");
      }
      Job job = fixture.openJob("job-" + batchCount, APPEND, batchCount);
      Committer committer = new Committer(job);
      IntStream.range(1, batchCount)
          .forEach(index -> committer.addFragment(stageBatch(job, index, "a")));
      Fragment last = stageBatch(job, 0, "a");
      recordRequests();
      committer.addFragment(last);
      committer.commitJob(0, result -> requests.add("visible"));
      assertThat(requests)
          .extracting(
              request ->
                  request.replaceAll("_pointers/.*", "pointer record").replaceAll(" .*[./]", " "))
          .containsExactly(
              "PUT avro",
              "PUT json",
              "PUT avro",
              "HEAD parquet",
              "PUT state",
              "PUT text",
              "visible",
              "PUT pointer record",
              "PUT state");
    }
    assertThat(fixture.loadIcebergTable().operations().current().previousFiles()).hasSize(100);
  }

  @Test
  void recoversHalfFinishedJobWithoutReadingEveryAbsentRecord() {
    Job job = openJob("job", true, 0, 40_000);
    Committer predecessor = new Committer(job);
    IntStream.range(0, 2500)
        .filter(index -> index != 1000)
        .forEach(index -> predecessor.addFragment(stageBatch(job, index)));
    recordRequests();
    Committer successor = new Committer(job);
    successor.recoverStartedRanges();
    assertThat(successor.getMissingIndexes()).isEqualTo(predecessor.getMissingIndexes());
    assertThat(requests.size()).isLessThan(4000);
  }

  @Test
  void readsFewLargeRecordsAtOneTime() {
    Job job = openJob("job", true, 0, 24);
    IntStream.range(0, 24)
        .forEach(
            index ->
                job.startAttempt(index)
                    .stageFragment(Json.MAPPER.valueToTree("x".repeat(3 << 20))));
    AtomicInteger readCount = new AtomicInteger();
    AtomicInteger peakReadCount = new AtomicInteger();
    ObjectStore store =
        fixture
            .openHandle(
                (operation, location, request) -> {
                  Object result = request.get();
                  if (result instanceof Optional<?> optional
                      && optional.orElse(null) instanceof BoundedRead read
                      && read.content() != null) {
                    peakReadCount.accumulateAndGet(readCount.incrementAndGet(), Math::max);
                    Sleeper.SYSTEM.sleep(Duration.ofMillis(50));
                    readCount.decrementAndGet();
                  }
                  return result;
                })
            .getStore();
    Committer successor =
        new Committer(Job.load(Table.at(Environment.of(store), TestTable.LOCATION), "job"));

    successor.recoverStartedRanges();

    assertThat(successor.isComplete()).isTrue();
    assertThat(peakReadCount.get()).isBetween(1, 5);
  }

  @Test
  void writesManifestsEarlyWhenWideFilesOfUnfinishedRangeExceedTheBuffer() {
    Job job = fixture.openJob("job", OVERWRITE, 2, "region");
    List<FileMetrics.Column> columns =
        IntStream.range(0, 2000)
            .mapToObj(id -> new FileMetrics.Column(id, 1L, null, null, null, null, null))
            .toList();
    List<StagedFile> files =
        IntStream.range(0, 200)
            .mapToObj(index -> TestTable.writeRow(job.startAttempt(0), "eu:" + index))
            .map(
                file ->
                    new StagedFile(
                        file.location(),
                        file.sizeBytes(),
                        file.crc32c(),
                        new FileMetrics(1, file.metrics().partition(), columns, List.of())))
            .toList();
    Committer committer = new Committer(job);
    committer.addFragment(new Fragment(0, job.getGeneration(0), null, "attempt", files, null));
    assertThat(fixture.listPaths("metadata/job/")).hasSize(1);
    stageBatch(job, 1, "us:1");
    committer.commitJob();
    assertThat(fixture.readRows()).hasSize(201).doesNotHaveDuplicates();
  }

  @Test
  void groupsFilesSoThatReadersSkipManifestsOfOtherPartitions() {
    Job job = fixture.openJob("job", OVERWRITE, 1, "region");
    stageBatch(
        job,
        0,
        IntStream.range(0, 900)
            .mapToObj(index -> "region" + index % 3 + ":" + index)
            .toArray(String[]::new));
    new Committer(job).commitJob();
    for (ManifestDescriptor manifest :
        SnapshotFiles.readManifestList(fixture.store, fixture.table.loadHead().getSnapshot(null))) {
      if (!Objects.equals(
          manifest.partitions().get(0).lowerBound(), ByteBuffer.wrap("region1".getBytes(UTF_8)))) {
        fixture.store.getObjects().remove(manifest.location());
      }
    }
    assertThat(
            fixture.readRows(
                fixture
                    .loadIcebergTable()
                    .newScan()
                    .filter(Expressions.equal("region", "region1"))))
        .hasSize(300);
  }

  @Test
  void collectsConcurrentDuplicatesOnce() {
    Table table = Table.at(Environment.of(fixture.store), TestTable.LOCATION);
    fixture.openJob("job", OVERWRITE, 300);
    Job job = Job.load(table, "job");
    List<Committer> committers = List.of(new Committer(job), new Committer(job));
    table
        .getEnvironment()
        .parallelism()
        .forEachIndex(
            1200,
            index ->
                committers
                    .get(index % 2)
                    .addFragment(stageBatch(job, index / 4, "row" + index / 4)));
    assertThat(table.getEnvironment().parallelism().map(committers, Committer::commitJob))
        .extracting(CommitResult::version)
        .containsOnly(1L);
    assertThat(fixture.readRows()).hasSize(300).doesNotHaveDuplicates();
  }

  private void recordRequests() {
    requests.clear();
    fixture.fault =
        (operation, location, request) -> {
          requests.add(operation + " " + location);
          return request.get();
        };
  }

  private Job openSparkJob(int batchCount) {
    return openJob("spark", false, 0, batchCount);
  }

  private Job openJob(
      String jobId, boolean isDeterministic, int intermediateBatchCount, int batchCount) {
    JobOpener opener =
        new JobOpener(
            fixture.table, batchCount > 1000 ? 1000 : TestTable.RANGE_SIZE, Duration.ofDays(1));
    return requireNonNull(
        opener
            .replanJob(
                jobId,
                Map.of(),
                head ->
                    new JobDefinition(
                        OVERWRITE,
                        SchemaAssigner.assignDefinition(
                            TestTable.SCHEMA, List.of(), OVERWRITE, head),
                        false,
                        isDeterministic,
                        intermediateBatchCount,
                        Json.MAPPER.createObjectNode(),
                        Collections.nCopies(batchCount, 0),
                        Map.of()))
            .job());
  }

  private static Fragment stageGeneration(Job job, int batchIndex, String generation) {
    Attempt attempt = job.startAttempt(batchIndex, generation);
    TestTable.writeRow(attempt, generation);
    return attempt.stageFragment().orElseThrow();
  }
}
