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
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.testing.TestTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Jobs on a catalog table whose schema or partition spec another engine has changed. */
class CatalogSchemaTest extends CatalogTestBase {
  private int jobCount;

  @ParameterizedTest
  @EnumSource(names = {"APPEND", "OVERWRITE"})
  void newColumnKeepsIdentifierFieldsAndComments(WriteMode mode) {
    setRegionAsIdentifier();
    List<Types.NestedField> columns = new ArrayList<>(TestTable.SCHEMA.columns());
    columns.add(Types.NestedField.optional(3, "port", Types.StringType.get()));
    Schema schema = commitColumns(mode, new Schema(columns));
    assertThat(schema.columns()).hasSize(3);
    assertThat(schema.identifierFieldNames()).containsExactly("region");
    assertThat(schema.findField("amount").doc()).isEqualTo("In cents");
  }

  @Test
  void overwriteMayDropIdentifierField() {
    setRegionAsIdentifier();
    Schema schema = commitColumns(OVERWRITE, TestTable.SCHEMA.select("amount"));
    assertThat(schema.columns()).hasSize(1);
    assertThat(schema.identifierFieldIds()).isEmpty();
  }

  @Test
  void refusesPartitionOverwriteAmongFilesOfEarlierSpec() {
    fixture.commitJob("base", APPEND, "a");
    engine.changeTable(table -> table.updateSpec().addField("region").commit());
    assertFailure(
        () -> fixture.commitJob("job", WriteMode.OVERWRITE_PARTITIONS, "eu:1"),
        ErrorCode.INVALID_INPUT,
        "spec id 0");
  }

  @Test
  void partitionFieldsOfAllSpecsHaveDistinctNames() {
    for (String partitionBy :
        List.of(
            "bucket(4, region)",
            "bucket(8, region)",
            "bucket(8, region), amount",
            "bucket(4, region)",
            "bucket(8, region)")) {
      Job job = commitEmptyJob(OVERWRITE, TestTable.SCHEMA, partitionBy);
      assertThat(fixture.table.loadHead().metadata().spec().fields())
          .isEqualTo(job.getSpec().fields());
    }
    assertThat(fixture.table.loadHead().metadata().specs())
        .flatMap(PartitionSpec::fields)
        .map(field -> field.fieldId() + ":" + field.name())
        .containsOnly("1000:region_bucket", "1001:region_bucket_1001", "1002:amount");
  }

  @ParameterizedTest
  @EnumSource(names = {"APPEND", "OVERWRITE"})
  void refusesColumnWithNameOfPartitionField(WriteMode mode) {
    commitEmptyJob(OVERWRITE, TestTable.SCHEMA, "bucket(4, region)");
    List<Types.NestedField> columns = new ArrayList<>(TestTable.SCHEMA.columns());
    columns.add(Types.NestedField.optional(3, "region_bucket", Types.StringType.get()));
    assertFailure(
        () -> commitEmptyJob(mode, new Schema(columns)),
        ErrorCode.INVALID_INPUT,
        "'region_bucket'");
  }

  @Test
  void replacedIdentityColumnGetsDistinctPartitionName() {
    commitEmptyJob(OVERWRITE, TestTable.SCHEMA, "region");
    Schema columns = new Schema(Types.NestedField.optional(1, "region", Types.DateType.get()));
    commitEmptyJob(OVERWRITE, columns, "region");
    commitEmptyJob(APPEND, columns, "region");
    assertThat(fixture.table.loadHead().metadata().specs())
        .flatMap(PartitionSpec::fields)
        .map(field -> field.fieldId() + ":" + field.name())
        .containsOnly("1000:region", "1001:region_1001");
  }

  @Test
  void advisesRestartOfJobStagedBeforeLocationChange() {
    fixture.commitJob("base", APPEND, "a");
    fixture.stageJob("job", APPEND, "b");
    engine.changeTable(
        table -> table.updateLocation().setLocation(table.location() + "-moved").commit());
    Table table = fixture.openHandle(TestTable.NO_FAULT);
    assertFailure(
        () -> new Committer(Job.load(table, "job")).commitJob(),
        ErrorCode.INVALID_INPUT,
        "--restart");

    Job restarted =
        new JobOpener(table)
            .restartJob("job", Map.of(), head -> TestTable.defineAppend(head, 1))
            .job();
    TestTable.stageBatch(restarted, 0, "b");
    assertThat(new Committer(restarted).commitJob().version()).isEqualTo(2);
  }

  @Test
  void overwritesFilesOfDroppedPartitionColumnWhoseNameIsReused() {
    fixture.commitJob("base", APPEND, "eu:1");
    engine.changeTable(table -> table.updateSpec().removeField("region").commit());
    engine.changeTable(table -> table.updateSchema().deleteColumn("region").commit());
    engine.changeTable(
        table -> table.updateSchema().addColumn("region", Types.StringType.get()).commit());

    fixture.commitJob("job", OVERWRITE, "b");

    assertThat(fixture.readRows()).containsExactly("b");
  }

  private Job commitEmptyJob(WriteMode mode, Schema columns, String... partitionBy) {
    Job job =
        new JobOpener(fixture.table)
            .openJob(
                "job-" + jobCount++,
                Map.of(),
                head ->
                    JobDefinition.of(
                        mode,
                        SchemaAssigner.assignDefinition(columns, List.of(partitionBy), mode, head),
                        0))
            .job();
    new Committer(job).commitJob();
    return job;
  }

  private void setRegionAsIdentifier() {
    fixture.commitJob("base", APPEND, "a");
    engine.changeTable(
        table ->
            table
                .updateSchema()
                .allowIncompatibleChanges()
                .requireColumn("region")
                .setIdentifierFields("region")
                .updateColumnDoc("amount", "In cents")
                .commit());
  }

  /** Commits a job whose writer checks for NULLs, and returns the table's new schema. */
  private Schema commitColumns(WriteMode mode, Schema columns) {
    Job job =
        new JobOpener(fixture.table)
            .openJob(
                "job",
                Map.of(),
                head ->
                    JobDefinition.of(
                        mode,
                        SchemaAssigner.assignDefinition(
                            columns, List.of(), mode, head, /* checksNulls= */ true),
                        1))
            .job();
    TestTable.stageBatch(job, 0, "b");
    new Committer(job).commitJob();
    return fixture.table.loadHead().metadata().schema();
  }
}
