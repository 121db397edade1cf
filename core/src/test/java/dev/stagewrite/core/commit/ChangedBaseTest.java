package dev.stagewrite.core.commit;

import static dev.stagewrite.core.ErrorCode.CONFLICT;
import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.job.WriteMode.MERGE;
import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.Rewrite;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.maintenance.TableDropper;
import dev.stagewrite.core.maintenance.TableRepairer;
import dev.stagewrite.core.maintenance.VersionManager;
import dev.stagewrite.core.table.TableDefinition;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.core.testing.ReleasedFormat;
import dev.stagewrite.core.testing.TestTable;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job commits only on its own table, and on a definition for which its files lose nothing. */
class ChangedBaseTest {
  private static final Types.NestedField CITY =
      Types.NestedField.optional(3, "city", Types.StringType.get());
  private static final Types.NestedField STREET =
      Types.NestedField.optional(4, "street", Types.StringType.get());
  private static final Schema SCHEMA = createSchema(Types.IntegerType.get(), CITY, STREET);
  private final TestTable fixture = new TestTable();

  @ParameterizedTest
  @CsvSource({"COMPACT,false", "COMPACT,true", "UPSERT,false", "DELETE,true", "UPDATE,false"})
  void refusesRewriteThatLacksRestoredField(WriteMode mode, boolean acceptsPointer) {
    commitSchema("create", SCHEMA);
    String pointerValue = fixture.table.loadHead().pointerValue();
    commitSchema("drop-field", createSchema(Types.IntegerType.get(), CITY));
    openJob("job", mode, () -> {});
    if (acceptsPointer) {
      acceptPointer(pointerValue);
    } else {
      new VersionManager(fixture.table).rollBack(1, false);
    }
    assertFailure(this::commitJob, CONFLICT, "address.street");
  }

  @Test
  void rebasesRewriteOverNewField() {
    commitSchema("create", createSchema(Types.IntegerType.get(), CITY));
    openJob("job", WriteMode.COMPACT, () -> {});
    commitSchema("add-field", SCHEMA);
    commitJob();
    assertThat(fixture.table.loadHead().metadata().schema().sameSchema(SCHEMA)).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"APPEND", "COMPACT", "DELETE"})
  void inheritedTypeDoesNotUndoRollback(WriteMode mode) {
    commitSchema("create", SCHEMA);
    commitSchema("widen", createSchema(Types.LongType.get(), CITY, STREET));
    openJob("job", mode, () -> {});
    new VersionManager(fixture.table).rollBack(1, false);
    assertFailure(this::commitJob, CONFLICT, "'amount'", "--restart");
  }

  @ParameterizedTest
  @EnumSource(names = {"APPEND", "COMPACT", "DELETE"})
  void planWithoutBaseDoesNotUndoRollback(WriteMode mode) {
    commitSchema("create", SCHEMA);
    commitSchema("widen", createSchema(Types.LongType.get(), CITY, STREET));
    openJob("job", mode, () -> {});
    ReleasedFormat.removePlannedBase(fixture.table, "job");

    new VersionManager(fixture.table).rollBack(1, false);

    assertFailure(this::commitJob, CONFLICT, "'amount'", "--restart");
  }

  @ParameterizedTest
  @EnumSource(names = {"APPEND", "OVERWRITE"})
  void planWithoutBaseCommitsItsOwnSchemaChange(WriteMode mode) {
    commitSchema("create", createSchema(Types.IntegerType.get(), CITY));
    Schema schema = createSchema(Types.LongType.get(), CITY, STREET);
    openJob("job", head -> defineJob(mode, schema));
    ReleasedFormat.removePlannedBase(fixture.table, "job");

    commitJob();

    assertThat(fixture.table.loadHead().metadata().schema().sameSchema(schema)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appendCommitsOnlyUnderItsBuildId(boolean isRolledBack) {
    commitBuild("first");
    commitBuild("second");
    openJob("job", APPEND, () -> {});
    openJob("concurrent", APPEND, () -> {});
    openJob("rival", APPEND, () -> {});
    new Committer(Job.load(fixture.table, "rival")).commitJob();
    new Committer(Job.load(fixture.table, "concurrent")).commitJob();

    if (isRolledBack) {
      new VersionManager(fixture.table).rollBack(1, false);
    } else {
      commitBuild("third");
    }

    assertFailure(this::commitJob, CONFLICT, "stagewrite.build-id");
  }

  private void commitBuild(String buildId) {
    JobDefinition definition =
        defineJob(WriteMode.OVERWRITE, SCHEMA)
            .withProperties(Map.of("stagewrite.build-id", buildId));
    new Committer(new JobOpener(fixture.table).openJob(buildId, Map.of(), head -> definition).job())
        .commitJob();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesRewriteOfAnotherFormatVersion(boolean isPlannedAfterUpgrade) {
    commitSchema("create", SCHEMA);
    String pointerValue = fixture.table.loadHead().pointerValue();
    Runnable upgrade =
        () ->
            new Committer(
                    openJob(
                        "upgrade",
                        head ->
                            defineJob(APPEND, SCHEMA)
                                .withProperties(Map.of("format-version", "3"))))
                .commitJob();
    if (isPlannedAfterUpgrade) {
      upgrade.run();
      openJob("job", WriteMode.DELETE, () -> {});
      acceptPointer(pointerValue);
    } else {
      openJob("job", WriteMode.DELETE, upgrade);
    }
    assertFailure(this::commitJob, CONFLICT, "format version", "--restart");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesJobWhoseTableWasDroppedDuringPlanning(boolean isCreatedAgain) {
    fixture.commitJob("create", APPEND);
    AtomicBoolean isDropped = new AtomicBoolean();
    // The plan is written after the planner has read the table's files.
    fixture.fault =
        (operation, location, request) -> {
          if (location.uri().contains("/_jobs/job/plans/") && !isDropped.getAndSet(true)) {
            new TableDropper(fixture.table).dropTable(false);
            if (isCreatedAgain) {
              fixture.commitJob("create", APPEND, "a");
            }
          }
          return request.get();
        };
    openJob("job", MERGE, () -> {});
    assertFailure(this::commitJob, CONFLICT, "dropped", "--restart");
  }

  private void acceptPointer(String pointerValue) {
    fixture.table.writeFile(
        fixture.table.getLayout().getPointer(), pointerValue.getBytes(StandardCharsets.UTF_8));
    new TableRepairer(fixture.table).acceptPointer(false);
  }

  private void commitJob() {
    new Committer(Job.load(fixture.table, "job")).commitJob();
  }

  private void commitSchema(String jobId, Schema schema) {
    new Committer(
            new JobOpener(fixture.table)
                .openJob(
                    jobId,
                    Map.of(),
                    head -> {
                      JobDefinition definition = defineJob(APPEND, schema);
                      return head.map(found -> TableDefinition.identifyDefinition(found.metadata()))
                          .map(definition.definition()::withReplacedDefinition)
                          .map(definition::withDefinition)
                          .orElse(definition);
                    })
                .job())
        .commitJob();
  }

  /** Opens a job without batches that has the table's schema. */
  private void openJob(String jobId, WriteMode mode, Runnable actionDuringPlanning) {
    openJob(
        jobId,
        head -> {
          actionDuringPlanning.run();
          return defineJob(mode, head.metadata().schema());
        });
  }

  private Job openJob(String jobId, Function<TableHead, JobDefinition> planner) {
    return new JobOpener(fixture.table)
        .openJob(jobId, Map.of(), head -> planner.apply(head.orElseThrow()))
        .job();
  }

  private static JobDefinition defineJob(WriteMode mode, Schema schema) {
    JobDefinition definition =
        JobDefinition.of(mode, TableDefinition.of(PartitionSpec.builderFor(schema).build()), 0);
    return mode.isRewrite() ? definition.withRewrite(Rewrite.ofKeys(List.of())) : definition;
  }

  private static Schema createSchema(Type amountType, Types.NestedField... addressFields) {
    return new Schema(
        Types.NestedField.optional(1, "amount", amountType),
        Types.NestedField.optional(2, "address", Types.StructType.of(addressFields)));
  }
}
