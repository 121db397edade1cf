package dev.stagewrite.query.input;

import static dev.stagewrite.query.input.InputFixture.assertInvalid;
import static dev.stagewrite.query.input.InputFixture.createFilter;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import java.io.IOException;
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
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.inmemory.InMemoryCatalog;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
    InMemoryCatalog catalog = new InMemoryCatalog();
    catalog.initialize("test", Map.of());
    catalog.createNamespace(Namespace.of("db"));
    table =
        (BaseTable)
            catalog
                .buildTable(TableIdentifier.of("db", "table"), SCHEMA)
                .withLocation(fixture.root.resolve("table").toString())
                .withPartitionSpec(PartitionSpec.builderFor(SCHEMA).identity("day").build())
                .create();
  }

  private void appendFile(String name, String partitionPath, String... options) throws IOException {
    Path path = fixture.writeParquet("table/data/" + name, ROW_SQL, options);
    table
        .newFastAppend()
        .appendFile(
            DataFiles.builder(table.spec())
                .withPath(path.toString())
                .withFileSizeInBytes(Files.size(path))
                .withRecordCount(1)
                .withPartitionPath(partitionPath)
                .build())
        .commit();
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
    table
        .updateProperties()
        .set(
            TableProperties.DEFAULT_NAME_MAPPING,
            NameMappingParser.toJson(MappingUtil.create(table.schema())))
        .commit();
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
}
