package dev.stagewrite.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.FileMetrics;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.maintenance.VersionManager;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.testing.TestTable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.MetadataTableType;
import org.apache.iceberg.MetadataTableUtils;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads published tables through the scans and metadata tables of Iceberg's own library. */
class IcebergContractTest {
  private final TestTable fixture = new TestTable();

  @Test
  void entriesKeepTheirSnapshotAndSequenceNumbersInARewrittenManifest() throws IOException {
    fixture.commitJob("first", WriteMode.APPEND, "east:1", "west:2");
    fixture.commitJob("second", WriteMode.APPEND, "north:3");
    fixture.commitJob("third", WriteMode.OVERWRITE_PARTITIONS, "east:4");
    TableHead head = fixture.table.loadHead();
    assertThat(
            readMetadataTable(
                MetadataTableType.ENTRIES,
                "status",
                "sequence_number",
                "file_sequence_number",
                "snapshot_id"))
        .containsExactlyInAnyOrder(
            "0 1 1 " + head.getSnapshot(1L).snapshotId(),
            "1 2 2 " + head.getSnapshot(2L).snapshotId(),
            "2 1 1 " + head.getSnapshot(3L).snapshotId(),
            "1 3 3 " + head.getSnapshot(3L).snapshotId());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          x int  | bucket(4, x) | x int       | bucket(8, x)
          x date | day(x)       | x timestamp | day(x)
          x int  | x            | x string    | x
          x int  | x            | x long      | x
          x int  | x            | y int       | y
          x date | day(x)       | x_day date  | x_day
          x int  | bucket(4, x) | x int       | bucket(8, x), bucket(4, x)
          """)
  void everyVersionIsReadableAfterAnOverwriteChangedThePartitioning(
      String firstColumn, String firstFields, String secondColumn, String secondFields)
      throws IOException {
    overwriteTable("first", firstColumn, firstFields);
    overwriteTable("second", secondColumn, secondFields);
    assertReadable("second");
    new VersionManager(fixture.table).rollBack(1, false);
    assertReadable("first");
    overwriteTable("third", secondColumn, secondFields);
    assertReadable("third");
  }

  private void assertReadable(String currentRow) throws IOException {
    TableScan scan = fixture.loadIcebergTable().newScan();
    assertThat(
            fixture.readRows(
                scan.filter(Expressions.isNull(scan.schema().columns().get(0).name()))))
        .containsExactly(currentRow);
    assertThat(fixture.readVersion(1)).containsExactly("first");
    assertThat(fixture.readVersion(2)).containsExactly("second");
    for (MetadataTableType type : List.of(MetadataTableType.FILES, MetadataTableType.PARTITIONS)) {
      assertThat(readMetadataTable(type, "record_count")).containsExactly("1");
    }
  }

  /** Publishes one file, which holds {@code jobId} and lies in the NULL partition. */
  private void overwriteTable(String jobId, String column, String partitionFields) {
    String[] nameAndType = column.split(" ", 2);
    Schema schema =
        new Schema(
            Types.NestedField.optional(
                1, nameAndType[0], Types.fromPrimitiveString(nameAndType[1])));
    Job job = fixture.openJob(jobId, WriteMode.OVERWRITE, schema, 1, partitionFields);
    Attempt attempt = job.startAttempt(0);
    attempt.writeFile(
        Payload.of(jobId.getBytes(StandardCharsets.UTF_8)),
        new FileMetrics(
            1, Collections.nCopies(job.getSpec().fields().size(), null), List.of(), List.of()));
    attempt.stageFragment();
    new Committer(job).commitJob();
  }

  private List<String> readMetadataTable(MetadataTableType type, String... columns)
      throws IOException {
    TableScan scan =
        MetadataTableUtils.createMetadataTableInstance(fixture.loadIcebergTable(), type).newScan();
    Schema schema = scan.schema();
    List<String> rows = new ArrayList<>();
    try (CloseableIterable<FileScanTask> tasks = scan.planFiles()) {
      for (FileScanTask task : tasks) {
        try (CloseableIterable<StructLike> taskRows = task.asDataTask().rows()) {
          for (StructLike row : taskRows) {
            rows.add(
                Stream.of(columns)
                    .map(name -> schema.accessorForField(schema.findField(name).fieldId()))
                    .map(accessor -> String.valueOf(accessor.get(row)))
                    .collect(Collectors.joining(" ")));
          }
        }
      }
    }
    return rows;
  }
}
