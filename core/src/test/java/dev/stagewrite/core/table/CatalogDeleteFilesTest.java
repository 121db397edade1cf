package dev.stagewrite.core.table;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.Rewrite;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.maintenance.GarbageCollector;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.testing.TestTable;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Jobs on a catalog table to which another engine has added delete files. */
class CatalogDeleteFilesTest extends CatalogTestBase {

  @Test
  void keepsDeleteFilesAndRefusesRewriteThatMissedOne() {
    Job base = fixture.stageJob("base", APPEND, "a", "b");
    new Committer(base).commitJob();
    Location first = base.findFragment(0, null).orElseThrow().files().get(0).location();
    engine.addDeleteFile(base.findFragment(1, null).orElseThrow().files().get(0).location());
    Committer withoutDeletes = stageCompaction("without-deletes", first);
    engine.addDeleteFile(first);
    assertFailure(withoutDeletes::commitJob, ErrorCode.CONFLICT, "delete files");
    Committer withDeletes = stageCompaction("with-deletes", first);
    engine.rollBack(2);
    assertFailure(withDeletes::commitJob, ErrorCode.CONFLICT, "delete files");
    engine.rollBack(3);
    fixture.commitJob("append", APPEND, "c");
    withDeletes.commitJob();
    new GarbageCollector(fixture.table).collectTable(false);
    assertThat(fixture.readRows()).containsExactly("b", "c");
    assertThat(fixture.loadIcebergTable().newScan().planFiles())
        .flatExtracting(FileScanTask::deletes)
        .hasSize(1);
    assertThat(fixture.loadIcebergTable().currentSnapshot().summary())
        .containsEntry("total-delete-files", "1");
    assertThat(
            fixture.table.loadHead().getSnapshot(null).deleteManifests(fixture.table.getFileIo()))
        .hasSize(2)
        .allMatch(
            manifest -> fixture.store.headObject(Location.parse(manifest.path())).isPresent());
  }

  @Test
  void removesDeleteFileThatNamesItsDataFileOnlyInBounds() {
    Job base = fixture.stageJob("base", APPEND, "a", "b");
    new Committer(base).commitJob();
    Location first = base.findFragment(0, null).orElseThrow().files().get(0).location();
    Map<Integer, ByteBuffer> bounds =
        Map.of(
            MetadataColumns.DELETE_FILE_PATH.fieldId(), StandardCharsets.UTF_8.encode(first.uri()));
    engine.addDeleteFile(
        builder -> builder.withMetrics(new Metrics(1L, null, null, null, null, bounds, bounds)));
    stageCompaction("compaction", first).commitJob();
    assertThat(fixture.readRows()).containsExactly("b");
    assertThat(fixture.loadIcebergTable().currentSnapshot().summary())
        .containsEntry("total-delete-files", "0");
  }

  @ParameterizedTest
  @EnumSource(names = {"COMPACT", "OVERWRITE"})
  void totalSizeExcludesRemovedDeleteFiles(WriteMode mode) {
    Job base = fixture.stageJob("base", APPEND, "a", "b");
    new Committer(base).commitJob();
    Location first = base.findFragment(0, null).orElseThrow().files().get(0).location();
    engine.addDeleteFile(first);
    if (mode == WriteMode.COMPACT) {
      stageCompaction("job", first).commitJob();
    } else {
      fixture.commitJob("job", mode, "c");
    }
    assertThat(fixture.loadIcebergTable().newScan().planFiles())
        .singleElement()
        .extracting(task -> String.valueOf(task.file().fileSizeInBytes()))
        .isEqualTo(fixture.loadIcebergTable().currentSnapshot().summary().get("total-files-size"));
  }

  @Test
  void refusesPartitionOverwriteAfterRowOfItsPartitionWasDeleted() {
    Job base = fixture.stageJob("base", APPEND, "eu:1", "us:1");
    new Committer(base).commitJob();
    Committer affected =
        new Committer(fixture.stageJob("affected", WriteMode.OVERWRITE_PARTITIONS, "eu:2"));
    Committer unaffected =
        new Committer(fixture.stageJob("unaffected", WriteMode.OVERWRITE_PARTITIONS, "us:2"));
    engine.addDeleteFile(base.findFragment(0, null).orElseThrow().files().get(0).location());
    assertFailure(affected::commitJob, ErrorCode.CONFLICT, "partitions changed");
    unaffected.commitJob();
    assertThat(fixture.readRows()).containsExactly("eu:1", "us:2");
  }

  /** Stages the compaction of a file whose rows are all deleted. */
  private Committer stageCompaction(String jobId, Location file) {
    Job job =
        new JobOpener(fixture.table)
            .openJob(
                jobId,
                Map.of(),
                head ->
                    JobDefinition.of(
                            WriteMode.COMPACT,
                            TableDefinition.of(head.orElseThrow().metadata().spec()),
                            1)
                        .withRewrite(Rewrite.ofFilter(Expressions.alwaysTrue(), TestTable.SCHEMA)))
            .job();
    Attempt attempt = job.startAttempt(0);
    attempt.removeFile(file, 0);
    attempt.stageFragment();
    return new Committer(job);
  }
}
