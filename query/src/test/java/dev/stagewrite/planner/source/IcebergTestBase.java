package dev.stagewrite.planner.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.parquet.predicate.InputFilter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.inmemory.InMemoryCatalog;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.BeforeEach;

/** Gives each test a table of Iceberg's own library. */
abstract class IcebergTestBase extends InputTestBase {
  static final Schema SCHEMA =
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
  static final String FIELD_IDS =
      "FIELD_IDS {id: 1, name: 2, instant: 4, stops: {__duckdb_field_id: 5, element: {__duckdb_field_id: 6, port: 7, code: 8}}}";
  static final String METADATA_FILE = "table/metadata/v2.metadata.json";
  BaseTable table;

  @BeforeEach
  void createTable() {
    createTable(PartitionSpec.builderFor(SCHEMA).identity("day").build(), 2);
  }

  void createTable(PartitionSpec spec, int formatVersion) {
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

  void appendFile(String name, String partitionPath, String... options) throws IOException {
    appendFile(
        fixture.writeParquet("table/data/" + name, ROW_SQL, options),
        DataFiles.builder(table.spec()).withPartitionPath(partitionPath));
  }

  void appendFile(Path path, DataFiles.Builder entry) throws IOException {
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

  static Schema createSchema(Type type) {
    return new Schema(Types.NestedField.optional(1, "x", type));
  }

  List<String> readRows(InputFilter... filters) throws IOException {
    return fixture.readRows(exportTable().pinInput(List.of(filters)));
  }

  /** Copies the catalog's metadata to disk. */
  InputSource exportTable() throws IOException {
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
}
