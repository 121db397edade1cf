package dev.stagewrite.core.commit;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.job.WriteMode.DELETE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.catalog.Catalogs;
import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.FileMetrics;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.Rewrite;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.maintenance.TableCopier;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.table.DeletionVector;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.testing.TestCatalog;
import dev.stagewrite.core.testing.TestTable;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.deletes.PositionDeleteIndex;
import org.junit.jupiter.api.Test;

/** What the entries of removed files and replaced vectors keep, and what other engines delete. */
class RemovedEntryTest {
  private TestTable fixture = new TestTable();
  private int jobCount;

  @Test
  void erasedValuesLeaveManifests() throws IOException {
    Job job = fixture.openJob("load", APPEND, 1, "region");
    Attempt attempt = job.startAttempt(0);
    for (String region : List.of("erased-region", "kept-region")) {
      ByteBuffer bound = UTF_8.encode(region.replace("region", "bound"));
      attempt.writeFile(
          Payload.of(region.getBytes(UTF_8)),
          new FileMetrics(
              1,
              List.of(UTF_8.encode(region)),
              List.of(new FileMetrics.Column(1, null, 1L, 0L, null, bound, bound)),
              List.of()));
    }
    attempt.stageFragment();
    new Committer(job).commitJob();

    commitDelete(deletion -> deletion.removeFile(findFile("erased-region"), 1));
    assertThat(formatManifests()).contains("kept-bound").doesNotContain("erased-bound");

    fixture.commitJob("next", APPEND, "eu:1");
    assertThat(formatManifests()).contains("kept-region").doesNotContain("erased");
  }

  @Test
  void sharedPuffinFileIsDeletedOnlyWithItsLastVector() {
    fixture.commitJob("load", APPEND, "a", "b");
    commitVectors("a", "b");

    commitVectors("a");
    assertThat(listRemovedDeleteFiles()).isEmpty();

    commitVectors("b");
    assertThat(listRemovedDeleteFiles()).hasSize(1);
  }

  @Test
  void vectorsOfCatalogTableShareNoFile() throws Exception {
    try (TestCatalog catalog = new TestCatalog(TestTable.LOCATION)) {
      fixture =
          new TestTable(
              Location.parse("iceberg://lake/billing/invoices"),
              Catalogs.of(catalog.getProperties()));
      fixture.commitJob("load", APPEND, "a", "b");
      commitVectors("a", "b");
      assertThat(
              fixture
                  .loadIcebergTable()
                  .currentSnapshot()
                  .addedDeleteFiles(fixture.table.getFileIo()))
          .extracting(DeleteFile::location)
          .hasSize(2)
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void copyRefusesPuffinFooterThatNamesAnotherFile() {
    fixture.commitJob("load", APPEND, "a");
    commitVectors("a");
    Location puffin = TestTable.LOCATION.resolve(fixture.listPaths("data/job-0").get(0));
    String content = new String(fixture.store.readObject(puffin), StandardCharsets.ISO_8859_1);
    fixture.table.writeFile(
        puffin, content.replace("-0.parquet", "-1.parquet").getBytes(StandardCharsets.ISO_8859_1));

    Table backup = Table.at(fixture.table.getEnvironment(), Location.parse("s3://backup/t"));
    TestTable.assertFailure(
        () -> TableCopier.copyTable(fixture.table, backup), ErrorCode.CORRUPT_DATA, puffin.uri());
  }

  private Iterable<DeleteFile> listRemovedDeleteFiles() {
    return fixture
        .loadIcebergTable()
        .currentSnapshot()
        .removedDeleteFiles(fixture.table.getFileIo());
  }

  /** Returns the text of all entries of the current version, the DELETED ones included. */
  private String formatManifests() throws IOException {
    StringBuilder text = new StringBuilder();
    for (ManifestFile manifest :
        fixture.loadIcebergTable().currentSnapshot().allManifests(fixture.table.getFileIo())) {
      byte[] content = fixture.store.readObject(Location.parse(manifest.path()));
      try (DataFileStream<Object> entries =
          new DataFileStream<>(new ByteArrayInputStream(content), new GenericDatumReader<>())) {
        entries.forEach(text::append);
      }
    }
    return text.toString();
  }

  private Location findFile(String row) {
    return fixture.store.getObjects().entrySet().stream()
        .filter(object -> new String(object.getValue().content(), UTF_8).equals(row))
        .map(Map.Entry::getKey)
        .findAny()
        .orElseThrow();
  }

  /** Gives the file of each row a vector, which has one position more than any earlier one. */
  private void commitVectors(String... rows) {
    Map<String, PositionDeleteIndex> bitmaps = new TreeMap<>();
    for (String row : rows) {
      PositionDeleteIndex bitmap = DeletionVector.createBitmap();
      bitmap.delete(0, jobCount == 0 ? 1 : 2);
      bitmaps.put(findFile(row).uri(), bitmap);
    }
    commitDelete(
        attempt ->
            attempt
                .writeVectors(bitmaps)
                .forEach(
                    (path, vector) ->
                        attempt.removeRows(
                            new Fragment.RemovedFile(Location.parse(path), 1, vector))));
  }

  private void commitDelete(Consumer<Attempt> removal) {
    Job job =
        new JobOpener(fixture.table)
            .openJob(
                "job-" + jobCount++,
                Map.of(),
                head ->
                    JobDefinition.of(
                            DELETE,
                            SchemaAssigner.assignDefinition(
                                TestTable.SCHEMA, List.of(), DELETE, head),
                            1)
                        .withProperties(Map.of("format-version", "3"))
                        .withRewrite(Rewrite.ofKeys(List.of())))
            .job();
    Attempt attempt = job.startAttempt(0);
    removal.accept(attempt);
    attempt.stageFragment();
    new Committer(job).commitJob();
  }
}
