package dev.stagewrite.planner.source;

import static dev.stagewrite.planner.source.InputFixture.assertInvalid;
import static dev.stagewrite.planner.source.InputFixture.createFilter;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.input.PinnedInput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.expressions.Literal;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads tables that Iceberg's own library wrote. */
class IcebergInputTest extends IcebergTestBase {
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
  void readsStructThatHasNoneOfItsCurrentFields() throws IOException {
    appendFile("1.parquet", "day=2027-01-01", FIELD_IDS);
    table
        .updateSchema()
        .addColumn("stops", "dock", Types.StringType.get())
        .deleteColumn("stops.port")
        .deleteColumn("stops.code")
        .commit();
    exportTable();
    assertThat(fixture.queryInput(METADATA_FILE, "SELECT stops FROM t"))
        .containsExactly("[{'dock': NULL}]");
  }

  @Test
  void prunesByPartitionWithoutReadingDataFilesAcrossSpecs() throws IOException {
    appendFile("1.parquet", "day=2027-01-01", FIELD_IDS);
    appendFile("2.parquet", "day=2027-01-02", FIELD_IDS);
    table.updateSpec().removeField("day").addField("name").commit();
    appendFile("3.parquet", "name=a", FIELD_IDS);
    ScratchDirectory.deleteRecursively(fixture.root.resolve("table/data"));
    InputSource source = exportTable();
    assertThat(source.getPartitionColumns()).isEmpty();
    assertThat(source.pinInput(List.of(createFilter("day", "GT", "2027-01-01"))).files())
        .extracting(file -> file.location().getName())
        .containsExactlyInAnyOrder("2.parquet", "3.parquet");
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
  void readsDefaultsAndTypesOfFormatVersion3() throws IOException {
    createTable(table.spec(), 3);
    appendFile("1.parquet", "day=2027-01-01", FIELD_IDS);
    table
        .updateSchema()
        .addColumn("rate", Types.IntegerType.get(), Literal.of(7))
        .addColumn("nanos", Types.TimestampNanoType.withoutZone())
        .addColumn("nothing", Types.UnknownType.get())
        .addColumn("stops", "dock", Types.StringType.get(), Literal.of("it's"))
        .commit();
    appendFile(
        fixture.writeParquet(
            "table/data/2.parquet",
            "SELECT NULL::INT AS rate, make_timestamp_ns(1999) AS nanos",
            "FIELD_IDS {rate: 9, nanos: 10}"),
        DataFiles.builder(table.spec()).withPartitionPath("day=2027-01-01"));
    exportTable();
    assertThat(
            fixture.queryInput(
                METADATA_FILE, "SELECT rate, stops[1].dock, nanos, \"nothing\" FROM t"))
        .containsExactly("7|it's|NULL|NULL", "NULL|NULL|1970-01-01 00:00:00.000001999|NULL");
    assertThat(readRows(createFilter("rate", "EQ", "7"))).hasSize(1);
  }

  @Test
  void refusesUnknownFormatVersion() throws IOException {
    TableMetadata version4 =
        TableMetadata.newTableMetadata(
            SCHEMA,
            PartitionSpec.unpartitioned(),
            "s3://bucket/table",
            Map.of(TableProperties.FORMAT_VERSION, "4"));
    fixture.writeFile(METADATA_FILE, TableMetadataParser.toJson(version4).getBytes(UTF_8));
    assertInvalid(() -> fixture.openInput(METADATA_FILE), "format version 4");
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

  @Test
  void readsOldestAppendFirst() throws IOException {
    for (int formatVersion : List.of(1, 2)) {
      createTable(
          PartitionSpec.builderFor(createSchema(Types.IntegerType.get())).build(), formatVersion);
      for (int value : List.of(3, 1, 2)) {
        appendFile(
            fixture.writeParquet(
                "table/data/" + value + ".parquet",
                "SELECT " + value + " AS x",
                "FIELD_IDS {x: 1}"),
            DataFiles.builder(table.spec()));
      }
      assertThat(readRows()).containsExactly("3", "1", "2");
    }
  }

  @Test
  void readsVersionNumberSnapshotIdTagAndBranch() throws IOException {
    appendFile("1.parquet", "day=2027-01-01", FIELD_IDS);
    long firstId = table.currentSnapshot().snapshotId();
    table
        .manageSnapshots()
        .createTag("closed", firstId)
        .createTag("2", firstId)
        .createBranch("audit", firstId)
        .commit();
    table.updateSchema().renameColumn("id", "code").commit();
    appendFile("2.parquet", "day=2027-01-01", FIELD_IDS);
    exportTable();
    Function<String, PinnedInput> pinVersion =
        version ->
            fixture
                .resolver
                .openInput("t", List.of(Location.of(fixture.root.resolve(METADATA_FILE))), version)
                .pinInput(List.of());
    assertThat(Stream.of("1", String.valueOf(firstId), "closed", "audit", "main").map(pinVersion))
        .map(input -> input.columns().get(0).name() + " " + fixture.readRows(input).size())
        .containsExactly("id 1", "id 1", "id 1", "code 1", "code 2");
    assertInvalid(() -> pinVersion.apply("3"), "'3'", "closed");
    assertInvalid(() -> pinVersion.apply("2"), "ambiguous");
  }
}
