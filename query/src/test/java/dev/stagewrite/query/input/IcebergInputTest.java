package dev.stagewrite.query.input;

import static dev.stagewrite.query.input.InputFixture.assertInvalid;
import static dev.stagewrite.query.input.InputFixture.createFilter;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SingleValueParser;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.Literal;
import org.apache.iceberg.inmemory.InMemoryCatalog;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Conversions;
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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads tables that Iceberg's own library wrote. */
class IcebergInputTest extends InputTestBase {
  private static final Schema SCHEMA =
      new Schema(
          Types.NestedField.optional(1, "id", Types.IntegerType.get()),
          Types.NestedField.optional(2, "name", Types.StringType.get()),
          Types.NestedField.optional(3, "day", Types.DateType.get()),
          Types.NestedField.optional(4, "instant", Types.TimestampType.withZone()),
          Types.NestedField.optional(
              5,
              "stops",
              Types.ListType.ofOptional(
                  6,
                  Types.StructType.of(
                      Types.NestedField.optional(7, "port", Types.StringType.get()),
                      Types.NestedField.optional(8, "code", Types.StringType.get())))));
  private static final String ROW_SQL =
      "SELECT 1 AS id, 'a' AS name, TIMESTAMP '2027-01-01' AS instant, [{'port': 'p', 'code': 'c'}] AS stops";
  private static final String FIELD_IDS =
      "FIELD_IDS {id: 1, name: 2, instant: 4, stops: {__duckdb_field_id: 5, element: {__duckdb_field_id: 6, port: 7, code: 8}}}";
  private static final String METADATA_FILE = "table/metadata/v2.metadata.json";
  private BaseTable table;

  @BeforeEach
  void createTable() {
    createTable(PartitionSpec.builderFor(SCHEMA).identity("day").build(), 2);
  }

  private void createTable(PartitionSpec spec, int formatVersion) {
    InMemoryCatalog catalog = new InMemoryCatalog();
    catalog.initialize("test", Map.of());
    catalog.createNamespace(Namespace.of("db"));
    table =
        (BaseTable)
            catalog
                .buildTable(TableIdentifier.of("db", "table"), spec.schema())
                .withLocation(fixture.root.resolve("table").toString())
                .withPartitionSpec(spec)
                .withProperty(TableProperties.FORMAT_VERSION, Integer.toString(formatVersion))
                .create();
  }

  private void appendFile(String name, String partitionPath, String... options) throws IOException {
    appendFile(
        fixture.writeParquet("table/data/" + name, ROW_SQL, options),
        DataFiles.builder(table.spec()).withPartitionPath(partitionPath));
  }

  private void appendFile(Path path, DataFiles.Builder entry) throws IOException {
    table
        .newFastAppend()
        .appendFile(
            entry
                .withPath(path.toString())
                .withFileSizeInBytes(Files.size(path))
                .withRecordCount(1)
                .build())
        .commit();
  }

  private void setNameMapping(Schema schema) {
    table
        .updateProperties()
        .set(
            TableProperties.DEFAULT_NAME_MAPPING,
            NameMappingParser.toJson(MappingUtil.create(schema)))
        .commit();
  }

  private static Schema createSchema(Type type) {
    return new Schema(Types.NestedField.optional(1, "x", type));
  }

  /** Returns the rows of a table that consists of one file without field ids. */
  private List<String> importFile(Path path, Type type) throws IOException {
    createTable(PartitionSpec.builderFor(createSchema(type)).build(), 2);
    setNameMapping(table.schema());
    appendFile(path, DataFiles.builder(table.spec()));
    return readRows();
  }

  private List<String> readRows(InputFilter... filters) throws IOException {
    return fixture.readRows(exportTable().pinInput(List.of(filters)));
  }

  /** Copies the catalog's metadata to disk. */
  private InputSource exportTable() throws IOException {
    fixture.writeFile(
        METADATA_FILE, TableMetadataParser.toJson(table.operations().current()).getBytes(UTF_8));
    for (Snapshot snapshot : table.snapshots()) {
      for (String path :
          Stream.concat(
                  Stream.of(snapshot.manifestListLocation()),
                  snapshot.allManifests(table.io()).stream().map(ManifestFile::path))
              .toList()) {
        fixture.writeFile(path, table.io().newInputFile(path).newStream().readAllBytes());
      }
    }
    return fixture.openInput(METADATA_FILE);
  }

  @Test
  void matchesRenamedDroppedAddedAndWidenedColumnsByFieldId() throws IOException {
    appendFile("1.parquet", "day=2027-01-02", FIELD_IDS);
    table
        .updateSchema()
        .renameColumn("name", "title")
        .updateColumn("id", Types.LongType.get())
        .renameColumn("stops.port", "harbor")
        .deleteColumn("stops.code")
        .renameColumn("day", "date")
        .commit();
    table
        .updateSchema()
        .addColumn("name", Types.StringType.get())
        .addColumn("stops", "code", Types.StringType.get())
        .commit();
    InputSource source = exportTable();
    assertThat(source.getColumns())
        .startsWith(new Column("id", "BIGINT"), new Column("title", "VARCHAR"));
    assertThat(source.getPartitionColumns()).containsExactly("date");
    assertThat(fixture.readRows(source.pinInput(List.of())))
        .containsExactly(
            "1|a|2027-01-02|2027-01-01 05:30:00+05:30|[{'harbor': p, 'code': NULL}]|NULL");
  }

  @Test
  void prunesByPartitionWithoutReadingDataFilesAcrossSpecs() throws IOException {
    appendFile("1.parquet", "day=2027-01-01", FIELD_IDS);
    appendFile("2.parquet", "day=2027-01-02", FIELD_IDS);
    table.updateSpec().removeField("day").addField("name").commit();
    appendFile("3.parquet", "name=a", FIELD_IDS);
    Engine.deleteRecursively(fixture.root.resolve("table/data"));
    InputSource source = exportTable();
    assertThat(source.getPartitionColumns()).isEmpty();
    assertThat(source.pinInput(List.of(createFilter("day", "GT", "2027-01-01"))).files())
        .extracting(file -> file.location().getName())
        .containsExactlyInAnyOrder("2.parquet", "3.parquet");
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

  @Test
  void followsStaleVersionHintAndRefusesTableWithoutOne() throws IOException {
    assertThat(fixture.readRows(exportTable().pinInput(List.of()))).isEmpty();
    Files.move(
        fixture.root.resolve(METADATA_FILE),
        fixture.root.resolve("table/metadata/v1.metadata.json"));
    appendFile("1.parquet", "day=2027-01-01", FIELD_IDS);
    exportTable();
    assertInvalid(() -> fixture.openInput("table"), "metadata file");
    fixture.writeFile("table/metadata/version-hint.text", "1\n".getBytes(UTF_8));
    assertThat(fixture.readRows("table")).hasSize(1);
  }

  @Test
  void refusesDeleteFiles() throws IOException {
    appendFile("1.parquet", "day=2027-01-01", FIELD_IDS);
    table
        .newRowDelta()
        .addDeletes(
            FileMetadata.deleteFileBuilder(table.spec())
                .ofEqualityDeletes(1)
                .withPath("deletes.parquet")
                .withFileSizeInBytes(1)
                .withRecordCount(1)
                .withPartitionPath("day=2027-01-01")
                .build())
        .commit();
    assertThatThrownBy(this::exportTable).hasMessageContaining("delete files");
  }

  @Test
  void refusesTruncatedManifest() throws IOException {
    appendFile("1.parquet", "day=2027-01-01", FIELD_IDS);
    InputSource source = exportTable();
    Path manifest = Path.of(table.currentSnapshot().allManifests(table.io()).get(0).path());
    byte[] content = Files.readAllBytes(manifest);
    Files.write(manifest, Arrays.copyOf(content, content.length - 30));
    assertInvalid(() -> source.pinInput(List.of()), manifest.getFileName().toString());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void prunesAfterThePartitionColumnWasDropped(int formatVersion) throws IOException {
    createTable(
        PartitionSpec.builderFor(SCHEMA).identity("day").identity("name").build(), formatVersion);
    appendFile("1.parquet", "day=2027-01-01/name=a", FIELD_IDS);
    table.updateSpec().removeField("day").commit();
    if (formatVersion > 1) {
      // Version 1 keeps a void partition field, which needs its column.
      table.updateSchema().deleteColumn("day").commit();
    }
    assertThat(readRows(createFilter("name", "EQ", "a"))).hasSize(1);
    assertThat(readRows(createFilter("name", "EQ", "b"))).isEmpty();
  }

  @Test
  void refusesInitialDefaultsAndUnknownFormatVersions() throws IOException {
    createTable(table.spec(), 3);
    table.updateSchema().addColumn("rate", Types.IntegerType.get(), Literal.of(7)).commit();
    assertThatThrownBy(this::exportTable).hasMessageContainingAll("rate", "default value");
    TableMetadata version4 =
        TableMetadata.newTableMetadata(
            SCHEMA,
            PartitionSpec.unpartitioned(),
            "s3://bucket/table",
            Map.of(TableProperties.FORMAT_VERSION, "4"));
    fixture.writeFile(METADATA_FILE, TableMetadataParser.toJson(version4).getBytes(UTF_8));
    assertInvalid(() -> fixture.openInput(METADATA_FILE), "format version 4");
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

  @Test
  void refusesFileThatLacksItsNestedPartitionField() throws IOException {
    Schema schema =
        createSchema(
            Types.StructType.of(
                Types.NestedField.optional(2, "port", Types.StringType.get()),
                Types.NestedField.optional(3, "code", Types.StringType.get())));
    createTable(PartitionSpec.builderFor(schema).identity("x.port").build(), 2);
    appendFile(
        fixture.writeParquet(
            "whole.parquet",
            "SELECT {'port': 'p', 'code': 'c'} AS x",
            "FIELD_IDS {x: {__duckdb_field_id: 1, port: 2, code: 3}}"),
        DataFiles.builder(table.spec()).withPartitionPath("x.port=p"));
    assertThat(readRows()).containsExactly("{'port': p, 'code': c}");
    appendFile(
        fixture.writeParquet(
            "partial.parquet",
            "SELECT {'code': 'c'} AS x",
            "FIELD_IDS {x: {__duckdb_field_id: 1, code: 3}}"),
        DataFiles.builder(table.spec()).withPartitionPath("x.port=p"));
    assertThatThrownBy(this::readRows).hasMessageContainingAll("partial.parquet", "x.port");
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

  @Test
  void keepsTruncatedPartitionsAboveTheLowestInteger() throws IOException {
    createTable(PartitionSpec.builderFor(SCHEMA).truncate("id", 10).build(), 2);
    appendFile("1.parquet", "id_trunc=0", FIELD_IDS);
    assertThat(readRows(createFilter("id", "GT", "-2147483648"))).hasSize(1);
    assertThat(readRows(createFilter("id", "GE", "-2147483647"))).hasSize(1);
    assertThat(exportTable().pinInput(List.of(createFilter("id", "GE", "10"))).files()).isEmpty();
  }

  /** Format version 3 promotes a date to a timestamp and leaves its bounds in days. */
  @Test
  void keepsFileWithDateBoundsOfATimestampColumn() throws IOException {
    createTable(
        PartitionSpec.builderFor(createSchema(Types.TimestampType.withoutZone())).build(), 3);
    Map<Integer, ByteBuffer> bounds =
        Map.of(1, Conversions.toByteBuffer(Types.DateType.get(), 365));
    appendFile(
        fixture.writeParquet("1.parquet", "SELECT DATE '1971-01-01' x", "FIELD_IDS {x: 1}"),
        DataFiles.builder(table.spec())
            .withMetrics(new Metrics(1L, null, null, null, null, bounds, bounds)));
    assertThat(readRows(createFilter("x", "GT", "1970-06-01 00:00:00")))
        .containsExactly("1971-01-01 00:00:00");
  }
}
