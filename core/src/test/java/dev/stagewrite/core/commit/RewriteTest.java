package dev.stagewrite.core.commit;

import static dev.stagewrite.core.ErrorCode.CONFLICT;
import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.job.WriteMode.COMPACT;
import static dev.stagewrite.core.job.WriteMode.DELETE;
import static dev.stagewrite.core.job.WriteMode.OVERWRITE;
import static dev.stagewrite.core.job.WriteMode.OVERWRITE_PARTITIONS;
import static dev.stagewrite.core.job.WriteMode.UPSERT;
import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.BaseFiles;
import dev.stagewrite.core.job.FileMetrics;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.Rewrite;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.maintenance.GarbageCollector;
import dev.stagewrite.core.maintenance.VersionManager;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.testing.TestTable;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Races of jobs that replace single files. A row is {@code region:amount}, and its key is the
 * amount.
 */
class RewriteTest {
  private static final Rewrite EU_ROWS =
      Rewrite.ofFilter(Expressions.equal("region", "eu"), TestTable.SCHEMA);
  private static final Rewrite KEYS = Rewrite.ofKeys(List.of(2));
  private static final Rewrite ALL_ROWS = Rewrite.ofKeys(List.of());

  private final TestTable fixture = new TestTable();

  @BeforeEach
  void commitBase() {
    commitRows("base", "eu:1", "us:2");
  }

  @Test
  void rebasesDeleteOverOtherRowsAlthoughItsBaseExpired() {
    Committer delete = stageRewrite("delete", DELETE, EU_ROWS, "eu:1");
    commitRows("other", "us:3");
    new VersionManager(fixture.table).expireVersions(Duration.ZERO, 1, false);
    new GarbageCollector(fixture.table).collectTable(false);
    assertThat(delete.commitJob().removedRowCount()).isEqualTo(1);
    assertThat(fixture.readRows()).containsExactly("us:2", "us:3");
    assertThat(fixture.loadIcebergTable().currentSnapshot().operation()).isEqualTo("delete");
    assertThat(fixture.loadIcebergTable().currentSnapshot().summary())
        .containsEntry("deleted-records", "1")
        .containsEntry("total-records", "2");
  }

  @Test
  void refusesDeleteAfterMatchingRowWasAdded() {
    Committer delete = stageRewrite("delete", DELETE, EU_ROWS, "eu:1");
    commitRows("other", "eu:3");
    assertFailure(delete::commitJob, CONFLICT, "matching rows", "--restart");
    assertFailure(() -> delete.commitJob(2), ErrorCode.INVALID_INPUT, "--restart");
  }

  @Test
  void refusesUpsertAfterRollbackRestoredItsKey() {
    stageRewrite("delete", DELETE, EU_ROWS, "eu:1").commitJob();
    Committer upsert = stageRewrite("upsert", UPSERT, KEYS, "", "us:1");
    new VersionManager(fixture.table).rollBack(1, false);
    assertFailure(upsert::commitJob, CONFLICT, "matching rows");
  }

  @Test
  void rebasesUpsertsUnlessTheirKeysMeet() {
    Committer first = stageRewrite("first", UPSERT, KEYS, "eu:1", "us:1", "us:9");
    Committer disjoint = stageRewrite("disjoint", UPSERT, KEYS, "us:2", "eu:2", "eu:5");
    Committer sameNewKey = stageRewrite("same-new-key", UPSERT, KEYS, "", "eu:9");
    first.commitJob();
    disjoint.commitJob();
    assertFailure(sameNewKey::commitJob, CONFLICT, "matching rows");
    assertThat(fixture.readRows()).containsExactly("eu:2", "eu:5", "us:1", "us:9");
  }

  @Test
  void rebasesCompactionOverAppendAndRefusesJobWhoseFileItReplaced() {
    Committer compaction = stageRewrite("compact", COMPACT, EU_ROWS, "eu:1", "eu:1");
    Committer upsert = stageRewrite("upsert", UPSERT, KEYS, "eu:1", "us:1");
    commitRows("other", "eu:3");
    assertThat(compaction.commitJob().removedRowCount()).isZero();
    assertFailure(upsert::commitJob, CONFLICT, "no longer has");
    assertFailure(upsert::proposeVersion, CONFLICT, "no longer has");
    assertThat(fixture.readRows()).containsExactly("eu:1", "eu:3", "us:2");
  }

  @Test
  void passesOverwritesOverCompactionOnly() {
    Committer whole = new Committer(fixture.stageJob("whole", OVERWRITE, "eu:7"));
    Committer partition =
        new Committer(fixture.stageJob("partition", OVERWRITE_PARTITIONS, "eu:8"));
    commitRows("other", "us:3");
    stageRewrite("compact", COMPACT, EU_ROWS, "eu:1", "eu:1").commitJob();
    assertFailure(whole::commitJob, CONFLICT);
    partition.commitJob();
    assertThat(fixture.readRows()).containsExactly("eu:8", "us:2", "us:3");
    stageRewrite("compact-again", COMPACT, EU_ROWS, "eu:8", "eu:8").commitJob();
    whole.commitJob(4);
    assertThat(fixture.readRows()).containsExactly("eu:7");
  }

  @Test
  void refusesOverwriteIfVersionBeforeCompactionExpired() {
    new VersionManager(fixture.table).createTag("base", 1L, false);
    Committer whole = new Committer(fixture.stageJob("whole", OVERWRITE, "eu:7"));
    commitRows("other", "us:3");
    stageRewrite("compact", COMPACT, EU_ROWS, "eu:1", "eu:1").commitJob();
    new VersionManager(fixture.table).expireVersions(Duration.ZERO, 1, false);
    assertFailure(whole::commitJob, CONFLICT);
  }

  @Test
  void refusesCompactionThatLosesOrAddsRows() {
    assertFailure(
        stageRewrite("losing", COMPACT, EU_ROWS, "eu:1")::commitJob,
        ErrorCode.VERIFICATION_MISMATCH,
        "staged 0 rows");
    assertFailure(
        stageRewrite("adding", COMPACT, EU_ROWS, "", "eu:1")::commitJob,
        ErrorCode.VERIFICATION_MISMATCH,
        "staged 1 rows");
  }

  @Test
  void passesRowChangesOverCompactionOfOtherFiles() {
    Committer refresh = stageRewrite("refresh", WriteMode.REFRESH, ALL_ROWS, "eu:1", "eu:5");
    stageRewrite("compact", COMPACT, ALL_ROWS, "us:2", "us:2").commitJob();
    refresh.commitJob();

    assertThat(fixture.readRows()).containsExactly("eu:5", "us:2");
  }

  @Test
  void refusesRefreshAfterAnyOtherWrite() {
    Committer refresh = stageRewrite("refresh", WriteMode.REFRESH, ALL_ROWS, "eu:1", "eu:5");
    stageRewrite("delete", DELETE, ALL_ROWS, "us:2").commitJob();

    assertFailure(refresh::commitJob, CONFLICT, "read the table", "--restart");
  }

  @Test
  void refusesMergeAfterRowThatItOnlyReadWasDeleted() {
    Committer merge = stageRewrite("merge", WriteMode.MERGE, ALL_ROWS, "", "eu:5");
    Committer mergeOfOtherRows = stageRewrite("merge-eu", WriteMode.MERGE, EU_ROWS, "", "eu:6");
    stageRewrite("delete", DELETE, ALL_ROWS, "us:2").commitJob();

    assertFailure(merge::commitJob, CONFLICT, "which the job read");
    mergeOfOtherRows.commitJob();
    assertThat(fixture.readRows()).containsExactly("eu:1", "eu:6");
  }

  private void commitRows(String jobId, String... rows) {
    Job job = fixture.openJob(jobId, APPEND, 1, "region");
    stageRows(job.startAttempt(0), rows);
    new Committer(job).commitJob();
  }

  private Committer stageRewrite(
      String jobId, WriteMode mode, Rewrite rewrite, String removedRow, String... rows) {
    Job job =
        new JobOpener(fixture.table)
            .openJob(
                jobId,
                Map.of(),
                head ->
                    JobDefinition.of(
                            mode,
                            SchemaAssigner.assignDefinition(
                                TestTable.SCHEMA, List.of(), mode, head),
                            1)
                        .withRewrite(rewrite))
            .job();
    Attempt attempt = job.startAttempt(0);
    BaseFiles.read(job).deleteFilesByDataFile().keySet().stream()
        .map(Location::parse)
        .filter(file -> new String(fixture.store.readObject(file), UTF_8).equals(removedRow))
        .forEach(file -> attempt.removeFile(file, mode == COMPACT ? 0 : 1));
    stageRows(attempt, rows);
    return new Committer(Job.load(fixture.table, jobId));
  }

  private static void stageRows(Attempt attempt, String... rows) {
    for (String row : rows) {
      String[] values = row.split(":");
      ByteBuffer amount =
          Conversions.toByteBuffer(Types.IntegerType.get(), Integer.valueOf(values[1]));
      attempt.writeFile(
          Payload.of(row.getBytes(UTF_8)),
          new FileMetrics(
              1,
              List.of(UTF_8.encode(values[0])),
              List.of(new FileMetrics.Column(2, null, 1L, 0L, null, amount, amount)),
              List.of()));
    }
    attempt.stageFragment();
  }
}
