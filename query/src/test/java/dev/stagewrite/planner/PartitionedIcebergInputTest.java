package dev.stagewrite.planner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.planner.request.QueryRequest;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionKey;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.inmemory.InMemoryCatalog;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

/** Key-local queries over Iceberg tables that are partitioned by the key. */
class PartitionedIcebergInputTest extends QueryTestBase {
  private static final String PARTITION_METHOD = "scan e by input partitions of k, aggregate";
  private static final String BUCKET_METHOD = "scan e by input buckets of k, aggregate";
  private static final String TOTALS_SQL =
      "SELECT k, count(*) AS row_count, sum(v)::BIGINT AS total FROM e GROUP BY k";
  private static final Location ROOT = Location.parse("s3://warehouse/test/inputs/e");
  private static final int KEY_COUNT = 9;

  /** Lists of keys; an index beyond a list gives a NULL key. */
  private static final List<String> KEY_LISTS =
      List.of(
          "[-9223372036854775808, 0, 7]::BIGINT[]",
          "['', 'null', 'NULL', 'a/b=c', 'é ']",
          "[-0.01, 0, 123456789012345678901234.5]::DECIMAL(38, 10)[]",
          "['1969-12-31', '0044-03-15 (BC)', '12027-01-01']::DATE[]",
          "['1969-12-31 23:59:59.999999', '2027-01-01 00:00:00']::TIMESTAMP[]",
          "['1800-01-01 00:00:00+00', '2027-01-01 00:00:00.000001+00']::TIMESTAMPTZ[]",
          "['00:00:00', '23:59:59.999999']::TIME[]",
          "['', '\\x00', '\\xFF\\x5C']::BLOB[]");

  private int appendCount;

  /** Writes a table with Stagewrite, and makes it the input {@code e}. */
  private void writeTable(String keyList, String... partitionBy) {
    String sql = "SELECT (" + keyList + ")[1 + v % 6] AS k, v, v // 30 AS part FROM range(60) t(v)";
    QueryRequest request = fixture.createRequest(sql).withPartitionBy(List.of(partitionBy));
    fixture.runJob(fixture.openJob(request), 1);
    fixture.executeSql("CREATE OR REPLACE TABLE e AS " + sql);
    fixture.setInput("e", request.table());
  }

  private String runTotals() {
    return fixture
        .runAndCompare(fixture.createRequest(TOTALS_SQL).withTimeZone("Asia/Kolkata"), 1)
        .stages()
        .get(0)
        .description();
  }

  @Test
  void identityPartitionsOfEveryTypeNeedNoExchange() {
    for (String keyList : KEY_LISTS) {
      writeTable(keyList, "part", "k");
      assertThat(runTotals()).as(keyList).isEqualTo(PARTITION_METHOD);
    }
  }

  @Test
  void equallyPartitionedInputsAreJoinedWithoutAnExchange() {
    for (List<String> fields :
        List.of(List.of("k", "k"), List.of("bucket(4, k)", "bucket(8, k)"))) {
      writeTable(KEY_LISTS.get(0), fields.get(0));
      QueryRequest copy =
          fixture
              .createRequest("FROM e WHERE k IS DISTINCT FROM 7")
              .withPartitionBy(fields.subList(1, 2));
      fixture.runJob(fixture.openJob(copy), 1);
      fixture.executeSql("CREATE OR REPLACE TABLE f AS " + copy.sql());
      fixture.setInput("f", copy.table());
      String sql = "SELECT e.v, f.v AS w FROM e FULL JOIN f ON e.k IS NOT DISTINCT FROM f.k";
      assertThat(fixture.runAndCompare(fixture.createRequest(sql), 1).stages())
          .singleElement()
          .extracting(StagePlan::description)
          .asString()
          .contains("scan e by input", "scan f by input");
    }
  }

  @Test
  void onlyBucketsOfTheKeyAvoidTheExchange() {
    writeTable("[md5('a'), md5('b'), md5('c')]::UUID[]", "part", "bucket(4, k)");
    assertThat(runTotals()).isEqualTo(BUCKET_METHOD);
    writeTable("['a', 'b']", "bucket(4, v)");
    assertThat(runTotals()).doesNotContain(" by ");
  }

  @Test
  void identityPartitionsAreUsedWhileEverySpecHasThem() throws IOException {
    for (int formatVersion : List.of(1, 2)) {
      BaseTable table = createTable(formatVersion);
      table.updateSpec().addField("k").commit();
      appendFiles(table);
      table.updateSchema().updateColumn("k", Types.LongType.get()).commit();
      table.updateSpec().addField("v").commit();
      appendFiles(table);
      assertThat(runTotals()).isEqualTo(PARTITION_METHOD);
      // Format version 1 keeps the field, with NULL for every new file.
      table.updateSpec().removeField("k").commit();
      appendFiles(table);
      assertThat(runTotals()).isNotIn(PARTITION_METHOD, BUCKET_METHOD);
    }
  }

  @Test
  void bucketsAreUsedWhileTheirCountsHaveACommonDivisor() throws IOException {
    BaseTable table = createTable(2);
    table.updateSpec().addField(Expressions.bucket("k", 4)).commit();
    appendFiles(table);
    table.updateSchema().updateColumn("k", Types.LongType.get()).commit();
    table
        .updateSpec()
        .removeField(Expressions.bucket("k", 4))
        .addField("v")
        .addField(Expressions.bucket("k", 6))
        .commit();
    appendFiles(table);
    assertThat(runTotals()).isEqualTo(BUCKET_METHOD);
    // Two buckets, and the NULL keys.
    assertThat(fixture.openJob(fixture.createRequest(TOTALS_SQL)).getPlan().batchCount())
        .isEqualTo(3);
    table
        .updateSpec()
        .removeField(Expressions.bucket("k", 6))
        .addField(Expressions.bucket("k", 3))
        .commit();
    appendFiles(table);
    assertThat(runTotals()).isNotIn(PARTITION_METHOD, BUCKET_METHOD);
  }

  /** Creates an unpartitioned table with Iceberg's library. */
  private BaseTable createTable(int formatVersion) {
    fixture.executeSql("CREATE OR REPLACE TABLE e (k BIGINT, v INTEGER)");
    InMemoryCatalog catalog = new InMemoryCatalog();
    catalog.initialize("test", Map.of());
    catalog.createNamespace(Namespace.of("db"));
    Schema schema =
        new Schema(
            Types.NestedField.optional(1, "k", Types.IntegerType.get()),
            Types.NestedField.optional(2, "v", Types.IntegerType.get()));
    return (BaseTable)
        catalog
            .buildTable(TableIdentifier.of("db", "e"), schema)
            .withLocation(ROOT.uri())
            .withProperty("format-version", String.valueOf(formatVersion))
            .withProperty(
                TableProperties.DEFAULT_NAME_MAPPING,
                NameMappingParser.toJson(MappingUtil.create(schema)))
            .create();
  }

  /**
   * Appends a file of one row for each key, NULL included, and makes the table the input {@code e}.
   */
  private void appendFiles(BaseTable table) throws IOException {
    appendCount++;
    boolean isWidened = table.schema().findType("k").equals(Types.LongType.get());
    AppendFiles append = table.newFastAppend();
    for (int key = 0; key < KEY_COUNT; key++) {
      GenericRecord row = GenericRecord.create(table.schema());
      row.setField("v", appendCount);
      if (key > 0) {
        row.setField("k", isWidened ? (Object) (long) key : (Object) key);
      }
      PartitionKey partition = new PartitionKey(table.spec(), table.schema());
      partition.partition(row);
      String name = appendCount + "-" + key + ".parquet";
      String sql =
          "SELECT %s::%s AS k, %d AS v"
              .formatted(row.getField("k"), isWidened ? "BIGINT" : "INTEGER", appendCount);
      fixture.executeSql("INSERT INTO e " + sql);
      fixture.addFile("e", name, sql);
      append.appendFile(
          DataFiles.builder(table.spec())
              .withPath(ROOT.resolve(name).uri())
              .withFileSizeInBytes(fixture.getStore().readObject(ROOT.resolve(name)).length)
              .withRecordCount(1)
              .withPartition(partition)
              .build());
    }
    append.commit();
    copyFile(table, table.currentSnapshot().manifestListLocation());
    for (ManifestFile manifest : table.currentSnapshot().allManifests(table.io())) {
      copyFile(table, manifest.path());
    }
    Location metadata = ROOT.resolve("metadata/" + appendCount + ".metadata.json");
    putObject(metadata, TableMetadataParser.toJson(table.operations().current()).getBytes(UTF_8));
    fixture.setInput("e", metadata);
  }

  private void copyFile(BaseTable table, String path) throws IOException {
    putObject(Location.parse(path), table.io().newInputFile(path).newStream().readAllBytes());
  }

  private void putObject(Location location, byte[] content) {
    fixture.getStore().putObject(location, Payload.of(content), WriteCondition.NONE);
  }
}
