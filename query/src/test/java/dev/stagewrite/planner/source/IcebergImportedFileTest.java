package dev.stagewrite.planner.source;

import static dev.stagewrite.planner.source.InputFixture.assertInvalid;
import static dev.stagewrite.planner.source.InputFixture.createFilter;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.input.PinnedInput;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SingleValueParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.NanoTime;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads Iceberg tables whose files were imported, and have no field ids. */
class IcebergImportedFileTest extends IcebergTestBase {
  private void setNameMapping(Schema schema) {
    table
        .updateProperties()
        .set(
            TableProperties.DEFAULT_NAME_MAPPING,
            NameMappingParser.toJson(MappingUtil.create(schema)))
        .commit();
  }

  /** Returns the rows of a table that consists of one file without field ids. */
  private List<String> importFile(Path path, Type type) throws IOException {
    createTable(PartitionSpec.builderFor(createSchema(type)).build(), 2);
    setNameMapping(table.schema());
    appendFile(path, DataFiles.builder(table.spec()));
    return readRows();
  }

  @Test
  void readsFilesWithoutFieldIdsOnlyThroughNameMapping() throws IOException {
    appendFile("1.parquet", "day=2027-01-01");
    PinnedInput unmapped = exportTable().pinInput(List.of());
    assertInvalid(() -> fixture.readRows(unmapped), "1.parquet", "name mapping");
    setNameMapping(table.schema());
    table.updateSchema().renameColumn("name", "title").commit();
    assertThat(
            fixture.readRows(
                exportTable().pinInput(List.of()), Set.of("title"), "SELECT title FROM t"))
        .containsExactly("a");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          boolean       | true                               | true
          long          | -9223372036854775808               | -9223372036854775808
          float         | 1.0E10                             | 10000000000.0
          double        | 4.9E-324                           | 5e-324
          decimal(20,9) | "0.000000001"                      | 0.000000001
          date          | "1500-03-01"                       | 1500-03-01
          time          | "10:00:00"                         | 10:00:00
          timestamp     | "1969-12-31T23:59:59.999999"       | 1969-12-31 23:59:59.999999
          timestamptz   | "2027-01-01T00:00:00+00:00"        | 2027-01-01 05:30:00+05:30
          string        | "null"                             | null
          uuid          | "f79c3e09-677c-4bbd-a479-3f349cb785e7" | f79c3e09-677c-4bbd-a479-3f349cb785e7
          fixed[2]      | "00FF"                             | \\x00\\xFF
          binary        | "5C78"                             | \\x5Cx
          """)
  void readsIdentityPartitionValueInsteadOfAnImportedColumn(
      String typeName, String json, String expected) throws IOException {
    Type type = Types.fromPrimitiveString(typeName);
    createTable(PartitionSpec.builderFor(createSchema(type)).identity("x").build(), 2);
    setNameMapping(table.schema());
    PartitionData partition = new PartitionData(table.spec().partitionType());
    partition.set(0, SingleValueParser.fromJson(type, json));
    for (String column : List.of("other", "x")) {
      appendFile(
          fixture.writeParquet(column + ".parquet", "SELECT NULL::VARCHAR AS " + column),
          DataFiles.builder(table.spec()).withPartition(partition));
    }
    assertThat(readRows(createFilter("x", "IS_NOT_NULL"))).containsExactly(expected, expected);
  }

  @Test
  void readsByteArraysAsTheTableDeclaresThem() throws IOException {
    Type string = Types.StringType.get();
    assertThat(importFile(fixture.writeParquet("1.parquet", "SELECT encode('café') x"), string))
        .containsExactly("café");
    assertThat(
            importFile(
                fixture.writeParquet(
                    "2.parquet", "SELECT MAP {encode('é'): [{'b': '\\x41', 's': encode('ü')}]} x"),
                Types.MapType.ofOptional(
                    2,
                    3,
                    string,
                    Types.ListType.ofOptional(
                        4,
                        Types.StructType.of(
                            Types.NestedField.optional(5, "s", string),
                            Types.NestedField.optional(6, "b", Types.BinaryType.get()))))))
        .containsExactly("{é=[{'s': ü, 'b': '\\\\x5Cx41'}]}");
  }

  /** The list has the two levels that Hive and early versions of Spark wrote. */
  @Test
  void appliesNoTimeZoneToNestedTimestamps() throws IOException {
    MessageType fileType =
        MessageTypeParser.parseMessageType(
            """
            message m {
              optional group x {
                optional group events (LIST) {
                  repeated group array { optional int96 time; optional int32 dropped; }
                }
                optional group times (MAP) {
                  repeated group map { required int32 key; optional int96 value; }
                }
                optional int64 local (TIMESTAMP(MILLIS, true));
                optional int64 instant (TIMESTAMP(MICROS, true));
              }
            }
            """);
    NanoTime epoch = new NanoTime(2_440_588, 0);
    Path path = fixture.root.resolve("hive.parquet");
    try (ParquetWriter<Group> writer =
        ExampleParquetWriter.builder(new LocalOutputFile(path)).withType(fileType).build()) {
      Group row = new SimpleGroup(fileType);
      Group struct = row.addGroup("x").append("local", 1000L).append("instant", 0L);
      struct.addGroup("events").addGroup("array").append("time", epoch);
      struct.addGroup("times").addGroup("map").append("key", 1).append("value", epoch);
      writer.write(row);
      writer.write(new SimpleGroup(fileType));
    }
    Type instant = Types.TimestampType.withZone();
    assertThat(
            importFile(
                path,
                Types.StructType.of(
                    Types.NestedField.optional(
                        2,
                        "events",
                        Types.ListType.ofOptional(
                            3,
                            Types.StructType.of(Types.NestedField.optional(4, "time", instant)))),
                    Types.NestedField.optional(
                        5,
                        "times",
                        Types.MapType.ofOptional(6, 7, Types.IntegerType.get(), instant)),
                    Types.NestedField.optional(8, "local", Types.TimestampType.withoutZone()),
                    Types.NestedField.optional(9, "instant", instant),
                    Types.NestedField.optional(10, "a \"b\", c", instant))))
        .containsExactly(
            "{'events': [{'time': EPOCH}], 'times': {1=EPOCH}, 'local': '1970-01-01 00:00:01', 'instant': EPOCH, 'a \"b\", c': NULL}"
                .replace("EPOCH", "'1970-01-01 05:30:00+05:30'"),
            "NULL");
    assertThat(
            importFile(
                fixture.writeParquet("local.parquet", "SELECT [TIMESTAMP '1970-01-01'] x"),
                Types.ListType.ofOptional(2, instant)))
        .containsExactly("['1970-01-01 05:30:00+05:30']");
  }

  /** Expiry may remove the schemas that show a renaming; the name mapping keeps it. */
  @Test
  void refusesImportedStructWhoseMappedNamesDifferFromTheSchema() throws IOException {
    appendFile("1.parquet", "day=2027-01-01");
    setNameMapping(
        table
            .updateSchema()
            .renameColumn("stops.port", "code")
            .renameColumn("stops.code", "port")
            .apply());
    assertThatThrownBy(this::readRows).hasMessageContainingAll("1.parquet", "stops", "nested");
  }
}
