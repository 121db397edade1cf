package dev.stagewrite.core.table;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.job.WriteMode.OVERWRITE;
import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.job.StateReconciler;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.status.JobInspector;
import dev.stagewrite.core.status.JobSummary;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.testing.ReleasedFormat;
import dev.stagewrite.core.testing.TestTable;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;

/** Job ids belong to a catalog table's UUID, and not to its name or its properties. */
class CatalogJobIdTest extends CatalogTestBase {
  private static final TableIdentifier CHARGES = TableIdentifier.of("billing", "charges");

  @Test
  void expiredJobStaysCommittedAfterRename() {
    CommitResult result = fixture.commitJob("first", APPEND, "a");
    fixture.commitJob("second", OVERWRITE, "b");
    engine.expireVersion(1);
    catalog.backend.renameTable(INVOICES, CHARGES);

    assertThat(openJob(CHARGES, "first", APPEND).state().result()).isEqualTo(result);
  }

  @Test
  void openJobIsNotPublishedAgainAfterItsCommitUnderAnotherName() {
    fixture.commitJob("base", APPEND, "a");
    Job job = fixture.stageJob("job", APPEND, "b");
    catalog.backend.renameTable(INVOICES, CHARGES);
    CommitResult result = commitJob(CHARGES, "job", APPEND);
    commitJob(CHARGES, "replace", OVERWRITE);
    catalog.backend.renameTable(CHARGES, INVOICES);
    engine.expireVersion(result.version());

    assertThat(new Committer(job).commitJob()).isEqualTo(result);
    assertThat(fixture.readRows()).containsExactly("replace");
  }

  @Test
  void abortReportsCommitUnderAnotherName() {
    fixture.commitJob("base", APPEND, "a");
    fixture.stageJob("job", APPEND, "b");
    catalog.backend.renameTable(INVOICES, CHARGES);
    CommitResult result = commitJob(CHARGES, "job", APPEND);
    commitJob(CHARGES, "next", APPEND);
    catalog.backend.renameTable(CHARGES, INVOICES);
    engine.expireVersion(result.version());

    JobInspector inspector = new JobInspector(openTable(INVOICES));
    assertThat(inspector.summarizeJob("job").version()).isEqualTo(result.version());
    assertThat(inspector.listJobs())
        .extracting(JobSummary::status)
        .containsOnly(JobSummary.Status.COMMITTED);
    assertThat(new JobStateMachine(openTable(INVOICES), "job").abortJob("test").result())
        .isEqualTo(result);
  }

  @Test
  void jobAbortedBeforeItsTableExistsStaysAborted() {
    new JobOpener(fixture.table).abortUnopenedJob("job", StateReconciler.UNKNOWN, "test");
    JobStateMachine stateMachine = new JobStateMachine(fixture.table, "job");
    assertThat(stateMachine.abortJob("again").abortReason()).isEqualTo("test");

    fixture.commitJob("other", APPEND, "a");

    assertThat(stateMachine.readState().state().abortReason()).isEqualTo("test");
  }

  @Test
  void copiedPropertyIsNoEvidenceOfCommit() {
    fixture.commitJob("job", APPEND, "a");
    catalog.backend.createTable(
        CHARGES,
        TestTable.SCHEMA,
        PartitionSpec.unpartitioned(),
        fixture.table.loadHead().metadata().properties());

    assertThat(commitJob(CHARGES, "job", APPEND).version()).isEqualTo(1);
  }

  @Test
  void propertyWithoutUuidIsEvidenceUnlessHistoryContradictsIt() {
    catalog.backend.createTable(INVOICES, TestTable.SCHEMA);
    CommitResult result = new CommitResult("job", 1, 1, 1, 1, 1, 0L);
    String value = new String(ReleasedFormat.encodeRecord(2, result), UTF_8);
    engine.changeTable(table -> table.updateProperties().set("stagewrite.job.job", value).commit());
    assertThat(fixture.table.loadHead().hasPublished("job")).isFalse();
    engine.appendRow("a");
    assertThat(fixture.table.loadHead().hasPublished("job")).isFalse();

    engine.appendRow("b");
    engine.expireVersion(1);

    assertThat(CommitResult.of(fixture.table.loadHead(), "job")).isEqualTo(result);
  }

  @Test
  void outcomeOfDroppedTableIsRefusedForItsSuccessor() {
    fixture.commitJob("job", APPEND, "a");
    catalog.backend.dropTable(INVOICES, false);
    commitJob(INVOICES, "other", APPEND);

    Table table = openTable(INVOICES);
    for (Runnable request :
        List.<Runnable>of(
            () -> new StateReconciler(table, "job").reconcileState(),
            () -> new JobStateMachine(table, "job").abortJob("test"),
            () -> new JobInspector(table).summarizeJob("job"))) {
      assertFailure(request, ErrorCode.INVALID_INPUT, "earlier table");
    }
  }

  /** Release 0.2.0 did not record the names of a table. */
  @Test
  void jobOfUnrecordedNameFollowsRename() {
    CommitResult result = fixture.commitJob("first", APPEND, "a");
    fixture.commitJob("second", OVERWRITE, "b");
    engine.expireVersion(1);
    engine.changeTable(
        table ->
            table
                .updateProperties()
                .remove("stagewrite.state-paths")
                .remove(WriterVersion.PROPERTY_KEY)
                .commit());
    catalog.backend.renameTable(INVOICES, CHARGES);

    assertThat(openJob(CHARGES, "first", APPEND).state().result()).isEqualTo(result);
    commitJob(CHARGES, "third", APPEND);
    assertThat(openJob(CHARGES, "first", APPEND).state().result()).isEqualTo(result);
  }

  @Test
  void tableOfLaterReleaseIsOnlyRead() {
    fixture.commitJob("first", APPEND, "a");
    engine.changeTable(
        table ->
            table.updateProperties().set(WriterVersion.PROPERTY_PREFIX + 5, "SELECT 1").commit());

    assertFailure(
        () -> fixture.commitJob("second", APPEND, "b"),
        ErrorCode.UNSUPPORTED_FORMAT,
        "minimumWriterVersion=5");
    assertThat(fixture.readRows()).containsExactly("a");
  }

  private Table openTable(TableIdentifier name) {
    return Table.at(
        fixture.table.getEnvironment(), Location.parse("iceberg://lake/billing/" + name.name()));
  }

  private JobOpener.OpenedJob openJob(TableIdentifier name, String jobId, WriteMode mode) {
    return new JobOpener(openTable(name))
        .openDerivedJob(
            jobId,
            Map.of(),
            head ->
                JobDefinition.of(
                    mode,
                    SchemaAssigner.assignDefinition(TestTable.SCHEMA, List.of(), mode, head),
                    1));
  }

  private CommitResult commitJob(TableIdentifier name, String jobId, WriteMode mode) {
    Job job = requireNonNull(openJob(name, jobId, mode).job());
    TestTable.stageBatch(job, 0, jobId);
    return new Committer(job).commitJob();
  }
}
