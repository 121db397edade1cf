package dev.stagewrite.core.table;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.job.WriteMode.OVERWRITE;
import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.Rewrite;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.testing.TestTable;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Another engine changes a job's base, and the table keeps its version number. */
class ReplacedBaseTest extends CatalogTestBase {

  @BeforeEach
  void createTable() {
    fixture.commitJob("first", APPEND, "a");
  }

  @ParameterizedTest
  @EnumSource(names = {"OVERWRITE", "MERGE"})
  void refusesJobAfterReplacementWithSameSequenceNumber(WriteMode mode) {
    Committer[] committer = new Committer[1];
    engine.replaceRows(
        "replacement",
        () -> {
          fixture.commitJob("second", APPEND, "b");
          committer[0] = new Committer(stageJob(mode));
        });

    assertThat(fixture.table.loadHead().getCurrentVersion()).isEqualTo(2);
    assertFailure(committer[0]::commitJob, ErrorCode.CONFLICT, "--restart");
    assertThat(fixture.readRows()).containsExactly("replacement");
    assertFailure(
        () -> fixture.table.loadHead().getSnapshot(2L), ErrorCode.INVALID_INPUT, "ambiguous");
  }

  static List<Consumer<org.apache.iceberg.Table>> listAlterations() {
    return List.of(
        table -> table.updateSchema().deleteColumn("amount").commit(),
        table -> table.updateSchema().addColumn("port", Types.StringType.get()).commit(),
        table -> table.updateSpec().addField("region").commit());
  }

  @ParameterizedTest
  @MethodSource("listAlterations")
  void overwriteDoesNotUndoAlteration(Consumer<org.apache.iceberg.Table> alteration) {
    Committer committer = new Committer(stageJob(OVERWRITE));
    engine.changeTable(alteration);
    assertFailure(committer::commitJob, ErrorCode.CONFLICT, "--restart");
  }

  @Test
  void overwriteKeepsNewComment() {
    Committer committer = new Committer(stageJob(OVERWRITE));
    engine.changeTable(table -> table.updateSchema().updateColumnDoc("amount", "Cents").commit());
    committer.commitJob();
    assertThat(fixture.table.loadHead().metadata().schema().findField("amount").doc())
        .isEqualTo("Cents");
  }

  private Job stageJob(WriteMode mode) {
    Job job =
        new JobOpener(fixture.table)
            .openJob(
                "job",
                Map.of(),
                head -> {
                  JobDefinition definition =
                      JobDefinition.of(
                          mode,
                          SchemaAssigner.assignDefinition(TestTable.SCHEMA, List.of(), mode, head),
                          1);
                  return mode.isRewrite()
                      ? definition.withRewrite(Rewrite.ofKeys(List.of()))
                      : definition;
                })
            .job();
    TestTable.stageBatch(job, 0, "c");
    return job;
  }
}
