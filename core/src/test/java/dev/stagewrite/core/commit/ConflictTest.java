package dev.stagewrite.core.commit;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.job.WriteMode.OVERWRITE;
import static dev.stagewrite.core.job.WriteMode.OVERWRITE_PARTITIONS;
import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static dev.stagewrite.core.testing.TestTable.stageBatch;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.FileMetrics;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.core.testing.TestTable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.iceberg.ChangelogScanTask;
import org.apache.iceberg.ContentScanTask;
import org.apache.iceberg.Schema;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

class ConflictTest {
  private static final Type STRING = Types.StringType.get();
  private final TestTable fixture = new TestTable();

  @Test
  void refusesSecondOfTwoOverwritesUntilBaseVersionIsExplicit() {
    fixture.commitJob("base", OVERWRITE, "a");
    Committer loser = new Committer(fixture.stageJob("loser", OVERWRITE, "b"));
    loser.prepareCommit();
    fixture.commitJob("winner", OVERWRITE, "c");
    assertFailure(loser::commitJob, ErrorCode.CONFLICT, "--base-version 2");
    assertFailure(() -> loser.commitJob(7), ErrorCode.CONFLICT);
    assertThat(fixture.readRows()).containsExactly("c");
    assertThat(loser.commitJob(2).version()).isEqualTo(3);
    assertThat(fixture.readRows()).containsExactly("b");
  }

  @Test
  void refusesOverwriteAfterAppendOrRacingCreation() {
    Job creator = fixture.stageJob("creator", OVERWRITE, "x");
    fixture.commitJob("base", OVERWRITE, "a");
    Job overwrite = fixture.stageJob("overwrite", OVERWRITE, "y");
    fixture.commitJob("append", APPEND, "b");
    assertFailure(new Committer(creator)::commitJob, ErrorCode.CONFLICT);
    assertFailure(new Committer(overwrite)::commitJob, ErrorCode.CONFLICT);
    assertThat(fixture.readRows()).containsExactly("a", "b");
  }

  @Test
  void rebasesAppendFromOutdatedPreparedBase() {
    Committer append = new Committer(fixture.stageJob("append", APPEND, "b"));
    append.prepareCommit();
    fixture.commitJob("overwrite", OVERWRITE, "a");
    assertThat(append.commitJob().version()).isEqualTo(2);
    assertThat(fixture.readRows()).containsExactly("a", "b");
  }

  @Test
  void refusesRebaseOfAppendThatReadTheTable() {
    fixture.commitJob("base", OVERWRITE, "a");
    Job job =
        requireNonNull(
            new JobOpener(fixture.table)
                .openJob(
                    "reader",
                    Map.of(),
                    head ->
                        new JobDefinition(
                            APPEND,
                            SchemaAssigner.assignDefinition(
                                TestTable.SCHEMA, List.of(), APPEND, head),
                            true,
                            true,
                            0,
                            Json.MAPPER.createObjectNode(),
                            List.of(),
                            Map.of()))
                .job());
    fixture.commitJob("append", APPEND, "b");
    assertFailure(new Committer(job)::commitJob, ErrorCode.CONFLICT, "read the table");
  }

  @Test
  void refusesEqualNamesWithOtherFieldIds() {
    Job append = openEmptyJob("append", APPEND, "b", "a");
    Job overwrite = openEmptyJob("overwrite", OVERWRITE, "b", "a");
    new Committer(openEmptyJob("winner", APPEND, "a", "b")).commitJob();
    assertFailure(new Committer(append)::commitJob, ErrorCode.CONFLICT, "definition changed");
    assertFailure(() -> new Committer(overwrite).commitJob(1), ErrorCode.CONFLICT, "field id 1");
  }

  @Test
  void reconcilesColumnsThatRacingAppendsAdd() {
    new Committer(openEmptyJob("base", APPEND, "a")).commitJob();
    Job unchanged = openEmptyJob("unchanged", APPEND, "a");
    Job otherColumn = openEmptyJob("other", APPEND, "a", "c");
    new Committer(openEmptyJob("winner", APPEND, "a", "b")).commitJob();
    new Committer(unchanged).commitJob();
    assertFailure(new Committer(otherColumn)::commitJob, ErrorCode.CONFLICT);
    assertThat(fixture.loadIcebergTable().schema().columns())
        .extracting(Types.NestedField::name)
        .containsExactly("a", "b");
  }

  @Test
  void refusesAppendOfColumnThatWasDropped() {
    new Committer(openEmptyJob("base", APPEND, "a", "b")).commitJob();
    Job append = openEmptyJob("append", APPEND, "a", "b");
    new Committer(openEmptyJob("drop", OVERWRITE, "a")).commitJob();
    assertFailure(new Committer(append)::commitJob, ErrorCode.CONFLICT);
  }

  @Test
  void refusesSpecIdThatNamesOtherFields() {
    Job append = fixture.stageJob("append", APPEND, "eu:1");
    Job overwrite = fixture.stageJob("overwrite", OVERWRITE, "eu:1");
    fixture.commitJob("winner", OVERWRITE, "a");
    assertFailure(new Committer(append)::commitJob, ErrorCode.CONFLICT, "spec id 0");
    assertFailure(() -> new Committer(overwrite).commitJob(1), ErrorCode.CONFLICT, "spec id 0");
  }

  @Test
  void overwritesOnlyWrittenPartitionsAndListsDeletedEntries() throws IOException {
    fixture.commitJob("base", OVERWRITE, "eu:1", "us:1", ":1", "_hidden/..:1");
    fixture.commitJob("first", OVERWRITE_PARTITIONS, "eu:2", ":2");
    assertThat(fixture.readRows()).containsExactly(":2", "_hidden/..:1", "eu:2", "us:1");
    fixture.commitJob("second", OVERWRITE_PARTITIONS, "us:3");
    fixture.commitJob("empty", OVERWRITE_PARTITIONS);
    assertThat(fixture.readRows()).containsExactly(":2", "_hidden/..:1", "eu:2", "us:3");
    assertThat(fixture.readVersion(1)).hasSize(4).allMatch(row -> row.endsWith(":1"));
    assertThat(
            fixture.readRows(
                fixture.loadIcebergTable().newScan().filter(Expressions.equal("region", "us"))))
        .containsExactly("us:3");
    TableHead head = fixture.table.loadHead();
    assertThat(head.getSnapshot(2L).summary())
        .containsEntry("deleted-records", "2")
        .containsEntry("total-records", "4");
    assertThat(head.getSnapshot(4L).summary())
        .containsEntry("total-files-size", "22")
        .containsEntry("deleted-records", "0");
    try (CloseableIterable<ChangelogScanTask> changes =
        fixture
            .loadIcebergTable()
            .newIncrementalChangelogScan()
            .fromSnapshotExclusive(head.getSnapshot(1L).snapshotId())
            .planFiles()) {
      assertThat(changes)
          .extracting(
              task ->
                  task.changeOrdinal()
                      + " "
                      + task.operation()
                      + " "
                      + new String(
                          fixture.store.readObject(
                              Location.parse(((ContentScanTask<?>) task).file().location())),
                          UTF_8))
          .containsExactlyInAnyOrder(
              "0 DELETE eu:1",
              "0 DELETE :1",
              "0 INSERT eu:2",
              "0 INSERT :2",
              "1 DELETE us:1",
              "1 INSERT us:3");
    }
  }

  @Test
  void refusesPartitionOverwriteOnlyIfItsPartitionsChanged() {
    fixture.commitJob("base", OVERWRITE, "eu:1", "us:1", "asia:1");
    Job disjoint = fixture.stageJob("disjoint", OVERWRITE_PARTITIONS, "eu:2");
    Job replaced = fixture.stageJob("replaced", OVERWRITE_PARTITIONS, "us:2");
    Job appended = fixture.stageJob("appended", OVERWRITE_PARTITIONS, "asia:2");
    fixture.commitJob("rival", OVERWRITE_PARTITIONS, "us:3");
    fixture.commitJob("append", APPEND, "asia:3");
    new Committer(disjoint).commitJob();
    assertFailure(new Committer(replaced)::commitJob, ErrorCode.CONFLICT, "partitions changed");
    assertFailure(new Committer(appended)::commitJob, ErrorCode.CONFLICT, "partitions changed");
    assertThat(fixture.readRows()).containsExactly("asia:1", "asia:3", "eu:2", "us:3");
  }

  @Test
  void matchesPartitionsAfterTheirColumnWasWidened() {
    Schema wide =
        new Schema(TestTable.SCHEMA.findField(1), optional(2, "amount", Types.LongType.get()));
    new Committer(stageAmounts(fixture.openJob("base", OVERWRITE, 1, "amount"), 1, 2, 3))
        .commitJob();
    Job narrow = stageAmounts(fixture.openJob("narrow", OVERWRITE_PARTITIONS, 1), 1);
    new Committer(stageAmounts(fixture.openJob("wide", OVERWRITE_PARTITIONS, wide, 1), 2L))
        .commitJob();
    new Committer(narrow).commitJob();
    assertThat(fixture.readRows()).containsExactly("base3", "narrow1", "wide2");
  }

  @Test
  void overwritesPartitionColumnWithAnotherType() {
    fixture.commitJob("base", OVERWRITE, "eu:1");
    Job job =
        fixture.openJob(
            "retyped",
            OVERWRITE,
            new Schema(optional(1, "region", Types.LongType.get())),
            1,
            "region");
    new Committer(stageAmounts(job, 5L)).commitJob();
    assertThat(fixture.readRows()).containsExactly("retyped5");
    assertThat(fixture.readVersion(1)).containsExactly("eu:1");
  }

  private static Job stageAmounts(Job job, Number... amounts) {
    Attempt attempt = job.startAttempt(0);
    for (Number amount : amounts) {
      attempt.writeFile(
          Payload.of((job.getId() + amount).getBytes(UTF_8)),
          new FileMetrics(
              1,
              List.of(
                  Conversions.toByteBuffer(
                      job.getSpec().partitionType().fields().get(0).type(), amount)),
              List.of(),
              List.of()));
    }
    attempt.stageFragment();
    return job;
  }

  private Job openEmptyJob(String jobId, WriteMode mode, String... columns) {
    Job job =
        fixture.openJob(
            jobId,
            mode,
            new Schema(
                IntStream.range(0, columns.length)
                    .mapToObj(index -> optional(index + 1, columns[index], STRING))
                    .toList()),
            1);
    stageBatch(job, 0);
    return job;
  }
}
