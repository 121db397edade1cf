package dev.stagewrite.planner;

import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.maintenance.GarbageCollector;
import dev.stagewrite.core.maintenance.TableCopier;
import dev.stagewrite.core.maintenance.TableDropper;
import dev.stagewrite.core.maintenance.TableRepairer;
import dev.stagewrite.core.maintenance.VersionManager;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.SizingSettings;
import dev.stagewrite.plan.StageKind;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.TableVerifier;
import dev.stagewrite.query.inspect.VerificationReport;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.puffin.Puffin;
import org.apache.iceberg.puffin.PuffinReader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Row changes and maintenance of a table whose write modes are merge-on-read. */
class DeletionVectorTest {
  @TempDir private Path directory;
  private QueryFixture fixture;
  private ChangedTable changed;
  private Table table;

  @BeforeEach
  void createTable() throws SQLException {
    fixture = new QueryFixture(directory);
    fixture.addInput(
        "e", "SELECT range AS id, range // 100 AS part, 'n' || range AS note FROM range(300)", 3);
    changed =
        new ChangedTable(
            fixture,
            directory,
            "FROM e",
            request ->
                request
                    .withProperties(ChangedTable.MERGE_ON_READ)
                    .withPartitionBy(List.of("part")));
    table = changed.getTable();
  }

  @AfterEach
  void closeFixture() throws SQLException {
    fixture.close();
  }

  @Test
  void everyRowChangeMergesItsVectorWithTheEarlierOneAndCopiesNoRow() {
    assertThat(deleteRows("id % 10 = 0").fileCount()).isZero();
    for (long limitBytes : List.of(0L, 1_000_000L)) {
      CommitResult upsert =
          changed.runJob(
              changed
                  .createRequest("SELECT id, part, 'new' AS note FROM e WHERE id IN (1, 10, 150)")
                  .withUpsertKeys(List.of("id"))
                  .withBroadcastLimitBytes(limitBytes));
      assertThat(upsert.rowCount()).isEqualTo(3);
    }
    changed.assertRowsAfter(
        "DELETE FROM stagewrite_target WHERE id = 1; INSERT INTO stagewrite_target SELECT id, part, 'new' FROM e WHERE id IN (1, 10, 150)");
    changed.runJob(changed.createRequest("FROM e WHERE id = 250").withWhere("id >= 200"));
    changed.assertRowsAfter(
        "DELETE FROM stagewrite_target WHERE id >= 200; INSERT INTO stagewrite_target FROM e WHERE id = 250");

    assertThat(getSummary())
        .containsEntry("total-delete-files", "2")
        .containsEntry("total-position-deletes", "21")
        .containsEntry("total-records", "204");
    VerificationReport report =
        new TableVerifier(fixture.getEnvironment()).verifyTable(table.getLocation(), null, true);
    assertThat(report.problems()).isEmpty();
    assertThat(report.rowCount()).isEqualTo(183);
  }

  @Test
  void formatVersion2AndOtherModesStayCopyOnWrite() {
    ChangedTable version2 =
        new ChangedTable(
            fixture,
            directory,
            "FROM e",
            request -> request.withProperties(Map.of("write.delete.mode", "merge-on-read")));

    assertThat(
            version2
                .applyStatement("DELETE FROM stagewrite_target AS t WHERE id = 1", 0)
                .rowCount())
        .isPositive();
    assertThat(
            changed
                .runJob(
                    changed
                        .createStatement("UPDATE stagewrite_target AS t SET note = '' WHERE id = 1")
                        .withProperties(Map.of("write.update.mode", "copy-on-write")))
                .rowCount())
        .isEqualTo(100);
    assertFailure(
        () -> changed.createRequest("FROM e").withProperties(Map.of("write.merge.mode", "mor")),
        ErrorCode.INVALID_INPUT,
        "merge-on-read");
  }

  @Test
  void cleanupKeepsExactlyTheVectorsOfRetainedVersions() {
    deleteRows("id IN (1, 101)");
    deleteRows("id = 2");
    deleteRows("id = 3");
    for (String jobId : List.of("delete-2", "delete-3", "delete-4")) {
      new GarbageCollector(table).collectJob(jobId, false);
    }
    assertThat(listPuffinFiles(table)).hasSize(3);

    new VersionManager(table).rollBack(3, false);
    changed.assertRowsAfter("INSERT INTO stagewrite_target FROM e WHERE id = 3");
    expireAndCollect();
    // The first file also has the live vector of another data file.
    assertThat(listPuffinFiles(table)).hasSize(2);
    changed.assertRows(table, "expiry");

    changed.runJob(QueryRequest.ofCompaction("compact", table.getLocation()));
    expireAndCollect();
    assertThat(listPuffinFiles(table)).isEmpty();
    assertThat(getSummary())
        .containsEntry("total-records", "297")
        .containsEntry("total-delete-files", "0");
    changed.assertRows(table, "compaction");
  }

  @Test
  void copyIsIndependentOfItsSource() throws IOException {
    deleteRows("id IN (1, 101)");
    deleteRows("id = 2");
    Table copy = Table.at(fixture.getEnvironment(), Location.parse("s3://other/copied-table"));

    TableCopier.copyTable(table, copy);
    deleteRows("id = 102");
    TableCopier.copyTable(table, copy);
    new TableDropper(table).dropTable(false);

    assertThat(listPuffinFiles(table)).isEmpty();
    changed.assertRows(copy, "copy");
    for (FileScanTask task : ChangedTable.scanFiles(copy)) {
      for (DeleteFile vector : task.deletes()) {
        try (PuffinReader reader =
            Puffin.read(copy.getFileIo().newInputFile(vector.location()))
                .withFileSize(vector.fileSizeInBytes())
                .build()) {
          assertThat(reader.fileMetadata().blobs())
              .extracting(blob -> blob.properties().get("referenced-data-file"))
              .contains(task.file().location());
        }
      }
    }
  }

  @Test
  void lostOrDamagedVectorIsNeverIgnored() {
    deleteRows("id = 1");
    Location puffin = findLivePuffinFile();
    byte[] content = table.getStore().readObject(puffin).clone();
    content[20] ^= 1;
    table.writeFile(puffin, content);

    assertThat(
            new TableVerifier(fixture.getEnvironment())
                .verifyTable(table.getLocation(), null, false)
                .problems())
        .anyMatch(problem -> problem.contains(puffin.uri()));
    assertFailure(() -> deleteRows("id = 2"), ErrorCode.CORRUPT_DATA, puffin.uri());
    assertFailure(
        () ->
            TableCopier.copyTable(
                table,
                Table.at(fixture.getEnvironment(), Location.parse("s3://other/copied-table"))),
        ErrorCode.CORRUPT_DATA,
        puffin.uri());
    table.getStore().deleteObjects(List.of(puffin));
    assertFailure(
        () -> new TableRepairer(table).acceptPointer(true), ErrorCode.CORRUPT_DATA, puffin.uri());
  }

  @Test
  void jobsThatChangeTheSameFileConflict() {
    Job sameFile = fixture.openJob(QueryRequest.ofDelete("same", table.getLocation(), "id = 2"));
    Job otherFile =
        fixture.openJob(QueryRequest.ofDelete("other", table.getLocation(), "id = 102"));
    Job compaction =
        fixture.openJob(QueryRequest.ofCompaction("compact", table.getLocation()).withSortBy("id"));
    Job partition =
        fixture.openJob(
            changed.createRequest("FROM e WHERE id < 5").withMode(WriteMode.OVERWRITE_PARTITIONS));
    deleteRows("id = 1");

    assertFailure(() -> changed.runJob(sameFile), ErrorCode.CONFLICT, "delete files");
    assertFailure(() -> changed.runJob(compaction), ErrorCode.CONFLICT, "delete files");
    assertFailure(() -> changed.runJob(partition), ErrorCode.CONFLICT, "partitions changed");
    changed.runJob(otherFile);
    changed.assertRowsAfter("DELETE FROM stagewrite_target WHERE id = 102");
  }

  @Test
  void otherModesKeepOrReplaceVectorsWithTheirFiles() {
    deleteRows("id IN (1, 101)");

    changed.runJob(changed.createRequest("FROM e WHERE id = 1").withMode(WriteMode.APPEND));
    changed.assertRowsAfter("INSERT INTO stagewrite_target FROM e WHERE id = 1");
    assertThat(
            changed
                .runJob(
                    changed
                        .createRequest("FROM e WHERE id = 5")
                        .withMode(WriteMode.OVERWRITE_PARTITIONS))
                .removedRowCount())
        .isEqualTo(100);
    changed.assertRowsAfter("DELETE FROM stagewrite_target WHERE part = 0 AND id <> 5");
    assertThat(changed.runJob(changed.createRequest("FROM e")).removedRowCount()).isEqualTo(200);
    changed.assertRowsAfter("CREATE OR REPLACE TABLE stagewrite_target AS FROM e");
  }

  @Test
  void largeUpsertMergesTheExchangesOfItsKeysAndPositions() {
    Job job;
    System.setProperty(SizingSettings.SIZE_SCALE_PROPERTY, "1000000000000");
    try {
      job =
          fixture.openJob(
              changed
                  .createRequest("SELECT id, part, 'new' AS note FROM e WHERE id % 3 = 0")
                  .withUpsertKeys(List.of("id"))
                  .withBroadcastLimitBytes(0L));
    } finally {
      System.clearProperty(SizingSettings.SIZE_SCALE_PROPERTY);
    }
    changed.runJob(job);

    changed.assertRowsAfter("UPDATE stagewrite_target SET note = 'new' WHERE id % 3 = 0");
    List<StagePlan> stages = QueryPlan.of(job).stages();
    assertThat(
            IntStream.range(0, stages.size())
                .filter(index -> stages.get(index).kind() == StageKind.MERGE))
        .hasSizeGreaterThan(2)
        .allMatch(index -> job.findBatchCount(index).orElseThrow() > 0);
  }

  @ParameterizedTest
  @CsvSource({"-0.parquet,-1.parquet", "PFA1$,''", "deletion-vector-v1,deletion-vector-v0"})
  void verificationChecksPuffinFooter(String pattern, String replacement) {
    deleteRows("id = 1");
    Location puffin = findLivePuffinFile();
    String content = new String(table.getStore().readObject(puffin), ISO_8859_1);
    table.writeFile(puffin, content.replaceFirst(pattern, replacement).getBytes(ISO_8859_1));

    assertThat(
            new TableVerifier(fixture.getEnvironment())
                .verifyTable(table.getLocation(), null, false)
                .problems())
        .anyMatch(problem -> problem.contains(puffin.uri()));
  }

  private Location findLivePuffinFile() {
    return Location.parse(
        ChangedTable.scanFiles(table).stream()
            .flatMap(task -> task.deletes().stream())
            .findAny()
            .orElseThrow()
            .location());
  }

  private CommitResult deleteRows(String condition) {
    long version = table.loadHead().metadata().lastSequenceNumber() + 1;
    CommitResult result =
        changed.runJob(QueryRequest.ofDelete("delete-" + version, table.getLocation(), condition));
    changed.assertRowsAfter("DELETE FROM stagewrite_target WHERE " + condition);
    return result;
  }

  private void expireAndCollect() {
    new VersionManager(table).expireVersions(Duration.ZERO, 1, false);
    new GarbageCollector(table).collectTable(false);
  }

  private Map<String, String> getSummary() {
    return table.loadHead().metadata().currentSnapshot().summary();
  }

  private static List<Location> listPuffinFiles(Table owner) {
    List<Location> files = new ArrayList<>();
    owner
        .getStore()
        .forEachPage(
            owner.getLocation(),
            ObjectStore.Depth.DESCENDANTS,
            page -> page.objects().forEach(object -> files.add(object.location())));
    return files.stream().filter(file -> file.getName().endsWith(".puffin")).toList();
  }
}
