package dev.stagewrite.core.job;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.job.WriteMode.OVERWRITE;
import static dev.stagewrite.core.job.WriteMode.OVERWRITE_PARTITIONS;
import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.testing.TestTable;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

class SchemaAssignerTest {
  private static final Type INT = Types.IntegerType.get();
  private static final Type LONG = Types.LongType.get();
  private static final Type STRING = Types.StringType.get();
  private static final Schema EVENTS =
      new Schema(
          optional(1, "id", LONG),
          optional(2, "at", Types.TimestampType.withZone()),
          optional(3, "a, \"b\"", STRING),
          optional(4, "at_day", INT),
          optional(5, "tags", Types.ListType.ofOptional(6, STRING)));
  private final TestTable fixture = new TestTable();
  private int jobCount;

  @Test
  void overwriteKeepsIdsOfUnchangedAndWidenedColumns() {
    commitSchema(
        OVERWRITE,
        new Schema(
            optional(1, "a", INT),
            optional(2, "b", INT),
            optional(3, "c", INT),
            optional(4, "d", LONG)));
    Schema schema =
        commitSchema(
                OVERWRITE,
                new Schema(
                    optional(1, "new", INT),
                    optional(2, "b", LONG),
                    optional(3, "a", INT),
                    optional(4, "c", STRING),
                    optional(5, "d", INT)))
            .schema();
    assertThat(schema.columns())
        .extracting(Types.NestedField::fieldId)
        .containsExactly(5, 2, 1, 6, 7);
  }

  @Test
  void overwriteKeepsPartitioningUnlessItIsRemoved() {
    PartitionSpec spec =
        commitSchema(OVERWRITE, EVENTS, "month(at)", "bucket(4, id)", "\"a, \"\"b\"\"\"");

    assertThat(commitSchema(OVERWRITE, EVENTS)).isEqualTo(spec);
    assertThatThrownBy(() -> commitSchema(OVERWRITE, EVENTS.select("id")))
        .hasMessageContainingAll("'at' is not in the output", "--partition-by", "--unpartitioned");
    String[] unpartitioned = SchemaAssigner.UNPARTITIONED.toArray(String[]::new);
    assertThatThrownBy(() -> commitSchema(APPEND, EVENTS, unpartitioned))
        .hasMessageContaining("cannot change the partitioning");
    assertThat(commitSchema(OVERWRITE, EVENTS, unpartitioned).fields()).isEmpty();
  }

  @Test
  void appendAddsAndWidensNestedFields() {
    Schema before =
        commitSchema(APPEND, createNestedSchema(optional(10, "x", INT), optional(11, "y", LONG)))
            .schema();
    Schema after =
        commitSchema(
                APPEND,
                createNestedSchema(
                    required(12, "z", STRING), optional(11, "y", INT), optional(10, "x", LONG)))
            .schema();
    assertThat(after.idToName()).containsAllEntriesOf(before.idToName());
    assertThat(after.findType("items.element.value").asStructType().fields())
        .containsExactly(optional(5, "x", LONG), optional(6, "y", LONG), optional(7, "z", STRING));
  }

  @Test
  void appendKeepsTableNamesAndTypesForOtherCaseNullsAndNumbers() {
    Schema before =
        commitSchema(APPEND, createNestedSchema(optional(10, "x", STRING), optional(11, "y", LONG)))
            .schema();
    Schema output =
        createNestedSchema(
            optional(10, "X", Types.UnknownType.get()),
            optional(11, "Y", Types.DecimalType.of(38, 0)));
    assertThat(commitSchema(APPEND, output).schema().asStruct()).isEqualTo(before.asStruct());
  }

  @Test
  void refusesPartitionOverwriteOfBuckets() {
    commitSchema(OVERWRITE, EVENTS, "day(at)", "bucket(4, id)");
    assertFailure(
        () -> commitSchema(OVERWRITE_PARTITIONS, EVENTS), ErrorCode.INVALID_INPUT, "bucket[4](id)");
  }

  @Test
  void refusesPartitionOverwriteOnlyIfLocalPeriodsDifferFromPartitions() {
    checkTimeZone("day(at)", "Etc/UTC");
    checkTimeZone("hour(at)", "America/New_York");
    checkTimeZone("at_day", "Asia/Singapore");
    assertFailure(
        () -> checkTimeZone("day(at)", "Europe/London"),
        ErrorCode.INVALID_INPUT,
        "adjacent local day");
    assertFailure(
        () -> checkTimeZone("hour(at)", "Asia/Kolkata"),
        ErrorCode.INVALID_INPUT,
        "adjacent local hour");
  }

  private static void checkTimeZone(String partitionField, String zone) {
    SchemaAssigner.checkTimeZone(
        SchemaAssigner.assignDefinition(
            EVENTS, List.of(partitionField), OVERWRITE_PARTITIONS, Optional.empty()),
        OVERWRITE_PARTITIONS,
        ZoneId.of(zone));
  }

  @Test
  void appendNamesEveryDifference() {
    commitSchema(
        APPEND, new Schema(optional(1, "a", INT), optional(2, "b", INT), required(3, "c", INT)));
    assertFailure(
        () -> commitSchema(APPEND, new Schema(optional(2, "b", STRING), optional(3, "c", INT))),
        ErrorCode.INVALID_INPUT,
        "'a' is missing",
        "'b' is int in the table and string",
        "'c' is required");
  }

  @Test
  void parsesEveryTransformHoweverTheListWasSplit() {
    PartitionSpec spec =
        commitSchema(
            OVERWRITE,
            EVENTS,
            "ID",
            "bucket(16",
            " id)",
            "truncate(3, \"a, \"\"b\"\"\"), year(at)",
            "months(at)",
            "DAY(at)",
            "hour( at )");
    assertThat(spec.fields())
        .extracting(field -> field.transform() + " " + field.sourceId())
        .containsExactly(
            "identity 1", "bucket[16] 1", "truncate[3] 3", "year 2", "month 2", "day 2", "hour 2");
    assertThat(commitSchema(APPEND, EVENTS)).isEqualTo(spec);
  }

  @Test
  void reusesIdsOfEarlierSpecsAndFields() {
    commitSchema(OVERWRITE, EVENTS, "id");
    PartitionSpec second = commitSchema(OVERWRITE, EVENTS, "hour(at)", "id");
    assertThat(second.specId()).isEqualTo(1);
    assertThat(second.fields()).extracting(PartitionField::fieldId).containsExactly(1001, 1000);
    assertThat(
            commitSchema(OVERWRITE, EVENTS, SchemaAssigner.UNPARTITIONED.toArray(String[]::new))
                .specId())
        .isEqualTo(2);
    assertThat(commitSchema(OVERWRITE, EVENTS, "id").specId()).isZero();
  }

  @Test
  void acceptsNewColumnWithNameOfPartitionField() {
    commitSchema(OVERWRITE, new Schema(EVENTS.findField("at")), "day(at)");
    assertThat(commitSchema(APPEND, EVENTS).specId()).isZero();
  }

  @Test
  void refusesInvalidPartitioning() {
    for (String text :
        List.of(
            "missing",
            "day(id)",
            "bucket(0, id)",
            "bucket(id)",
            "day(at",
            "week(at)",
            "tags",
            "tags.element",
            "id,id",
            "id,,at")) {
      assertFailure(() -> commitSchema(OVERWRITE, EVENTS, text), ErrorCode.INVALID_INPUT);
    }
    for (Type type : List.of(Types.UUIDType.get(), Types.FloatType.get(), Types.DoubleType.get())) {
      assertFailure(
          () -> commitSchema(OVERWRITE, new Schema(optional(1, "a", type)), "a"),
          ErrorCode.INVALID_INPUT,
          "miss rows");
    }
    assertFailure(
        () -> commitSchema(OVERWRITE_PARTITIONS, EVENTS),
        ErrorCode.INVALID_INPUT,
        "needs a partitioned table");
    commitSchema(OVERWRITE, EVENTS, "id");
    assertFailure(
        () -> commitSchema(APPEND, EVENTS, "day(at)"),
        ErrorCode.INVALID_INPUT,
        "cannot change the partitioning");
  }

  private static Schema createNestedSchema(Types.NestedField... fields) {
    return new Schema(
        optional(
            1,
            "items",
            Types.ListType.ofOptional(
                2, Types.MapType.ofOptional(3, 4, STRING, Types.StructType.of(fields)))));
  }

  private PartitionSpec commitSchema(WriteMode mode, Schema schema, String... partitionBy) {
    Job job = fixture.openJob("job-" + jobCount++, mode, schema, 0, partitionBy);
    new Committer(job).commitJob();
    TableMetadata metadata = fixture.table.loadHead().metadata();
    assertThat(metadata.schema().asStruct()).isEqualTo(job.getSpec().schema().asStruct());
    return metadata.spec();
  }
}
