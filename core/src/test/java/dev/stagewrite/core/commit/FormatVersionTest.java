package dev.stagewrite.core.commit;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.job.WriteMode.OVERWRITE_PARTITIONS;
import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.maintenance.VersionManager;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.testing.TestTable;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Schema;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

class FormatVersionTest {
  private final TestTable fixture = new TestTable();

  @Test
  void upgradeAssignsRowIdsThatLaterVersionsKeep() throws IOException {
    fixture.commitJob("first", APPEND, "eu:1", "us:2");
    assertThat(fixture.table.loadHead().metadata().formatVersion()).isEqualTo(2);
    Job plannedEarlier = fixture.stageJob("replace", OVERWRITE_PARTITIONS, "eu:4");
    Job upgrade = openJob("upgrade", TestTable.SCHEMA, "3");
    TestTable.stageBatch(upgrade, 0, "asia:3");
    new Committer(upgrade).commitJob();
    assertThat(readRowIds()).isEqualTo(Map.of("asia:3", 0L, "eu:1", 1L, "us:2", 2L));
    new Committer(plannedEarlier).commitJob();
    assertThat(readRowIds()).isEqualTo(Map.of("asia:3", 0L, "eu:4", 3L, "us:2", 2L));
    new VersionManager(fixture.table).rollBack(2, false);
    fixture.commitJob("last", APPEND, "eu:5");
    assertThat(readRowIds()).isEqualTo(Map.of("asia:3", 0L, "eu:1", 1L, "us:2", 2L, "eu:5", 5L));
    assertFailure(
        () -> openJob("downgrade", TestTable.SCHEMA, "2"),
        ErrorCode.INVALID_INPUT,
        "cannot be lowered");
  }

  @Test
  void nanosecondColumnNeedsVersion3() {
    Schema schema =
        new Schema(Types.NestedField.optional(1, "seen_at", Types.TimestampNanoType.withZone()));
    assertFailure(
        () -> openJob("job", schema, "2"), ErrorCode.INVALID_INPUT, "format-version=3", "seen_at");
    new Committer(stageEmptyBatch(openJob("job", schema, "3"))).commitJob();
    assertThat(fixture.loadIcebergTable().schema().asStruct()).isEqualTo(schema.asStruct());
  }

  private static Job stageEmptyBatch(Job job) {
    TestTable.stageBatch(job, 0);
    return job;
  }

  private Job openJob(String jobId, Schema schema, String formatVersion) {
    return requireNonNull(
        new JobOpener(fixture.table)
            .openJob(
                jobId,
                Map.of(),
                head ->
                    JobDefinition.of(
                            APPEND,
                            SchemaAssigner.assignDefinition(schema, List.of(), APPEND, head),
                            1)
                        .withProperties(Map.of("format-version", formatVersion)))
            .job());
  }

  private Map<String, Long> readRowIds() throws IOException {
    Map<String, Long> rowIds = new HashMap<>();
    try (CloseableIterable<FileScanTask> tasks = fixture.loadIcebergTable().newScan().planFiles()) {
      tasks.forEach(
          task ->
              rowIds.put(
                  new String(
                      fixture.store.readObject(Location.parse(task.file().location())), UTF_8),
                  task.file().firstRowId()));
    }
    return rowIds;
  }
}
