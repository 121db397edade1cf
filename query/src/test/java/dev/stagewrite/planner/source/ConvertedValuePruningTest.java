package dev.stagewrite.planner.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.input.PinnedInput;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.parquet.format.KeyValue;
import org.junit.jupiter.api.Test;

/** A filter gives the rows of a full scan where the values differ from the stored ones. */
class ConvertedValuePruningTest extends IcebergTestBase {
  private static final Map<String, String> SQL_OPERATORS =
      new TreeMap<>(Map.of("EQ", "=", "LT", "<", "LE", "<=", "GT", ">", "GE", ">="));
  private static final int FILE_COUNT = 4;

  private final Random random = new Random(11);

  /** Compares each operator with each value of the first column. */
  private void assertFiltersMatchFullScan(InputSource source) {
    PinnedInput whole = source.pinInput(List.of());
    String name = whole.columns().get(0).name();
    Set<String> names = Set.of(name);
    List<String> values =
        fixture.readRows(whole, names, "SELECT DISTINCT " + name + " FROM t ORDER BY 1");
    assertThat(values).hasSizeGreaterThan(1);
    for (String value : values) {
      SQL_OPERATORS.forEach(
          (operator, symbol) -> {
            String sql = "SELECT count(*) FROM t WHERE " + name + symbol + Sql.quoteLiteral(value);
            PinnedInput pruned =
                source.pinInput(List.of(InputFixture.createFilter(name, operator, value)));
            assertThat(fixture.readRows(pruned, names, sql))
                .as(sql)
                .isEqualTo(fixture.readRows(whole, names, sql));
          });
    }
  }

  private Path writeValue(int index, String valueSql) throws IOException {
    return fixture.writeParquet(
        "in/" + index + ".parquet", "SELECT " + valueSql + " AS x", "FIELD_IDS {x: 1}");
  }

  private void addProperty(Path path, String key, String value) throws IOException {
    fixture.editFooter(
        path, footer -> footer.addToKey_value_metadata(new KeyValue(key).setValue(value)));
  }

  private void appendWithBounds(Path path, Type type, Object value) throws IOException {
    var bounds = Map.of(1, Conversions.toByteBuffer(type, value));
    appendFile(
        path,
        DataFiles.builder(table.spec())
            .withMetrics(new Metrics(1L, null, null, null, null, bounds, bounds)));
  }

  @Test
  void prunesLegacyCalendar() throws IOException {
    createTable(PartitionSpec.builderFor(createSchema(Types.DateType.get())).build(), 2);
    for (int index = 0; index < FILE_COUNT; index++) {
      int day = index == 0 ? 20_000 : -random.nextInt(100_000, 719_000);
      Path path = writeValue(index, "DATE '1970-01-01' + " + day);
      addProperty(path, "org.apache.spark.version", "2.4.8");
      appendWithBounds(path, Types.DateType.get(), day);
    }
    assertFiltersMatchFullScan(exportTable());
    assertFiltersMatchFullScan(fixture.openInput("in"));
  }

  @Test
  void prunesNanoseconds() throws IOException {
    Type type = Types.TimestampNanoType.withoutZone();
    createTable(PartitionSpec.builderFor(createSchema(type)).build(), 3);
    for (int index = 0; index < FILE_COUNT; index++) {
      long nanoseconds = random.nextInt(-1500, 1500);
      appendWithBounds(
          writeValue(index, "make_timestamp_ns(" + nanoseconds + ")"), type, nanoseconds);
    }
    assertFiltersMatchFullScan(exportTable());
    assertFiltersMatchFullScan(fixture.openInput("in"));
  }

  @Test
  void prunesWidenedTypes() throws IOException {
    List<String> types = List.of("TINYINT", "UINTEGER", "DECIMAL(9,2)", "BIGINT");
    for (int index = 0; index < FILE_COUNT; index++) {
      writeValue(index, random.nextInt(10_000) / 100.0 + "::" + types.get(index));
    }
    assertFiltersMatchFullScan(fixture.openInput("in"));
  }

  @Test
  void prunesGeneratedIndex() throws IOException {
    fixture.writeParquet("in/0.parquet", "SELECT 2::BIGINT AS __index_level_0__");
    addProperty(
        fixture.writeParquet("in/1.parquet", "FROM range(3)"),
        "pandas",
        "{\"index_columns\": [{\"kind\": \"range\", \"start\": 0, \"stop\": 3, \"step\": 1}]}");
    assertFiltersMatchFullScan(fixture.openInput("in"));
  }

  @Test
  void prunesFileThatReplacedOneOfTheSameNameAndSize() throws IOException {
    for (int value : List.of(1, 2)) {
      createTable(PartitionSpec.builderFor(createSchema(Types.IntegerType.get())).build(), 2);
      appendFile(writeValue(0, Integer.toString(value)), DataFiles.builder(table.spec()));
      assertThat(readRows(InputFixture.createFilter("x", "EQ", Integer.toString(value))))
          .containsExactly(Integer.toString(value));
    }
  }

  @Test
  void prunesEarlierVersionOfWidenedPartitionColumn() throws IOException {
    createTable(
        PartitionSpec.builderFor(createSchema(Types.IntegerType.get())).truncate("x", 10).build(),
        2);
    appendFile(writeValue(0, "7"), DataFiles.builder(table.spec()).withPartitionPath("x_trunc=0"));
    table.updateSchema().updateColumn("x", Types.LongType.get()).commit();
    appendFile(
        writeValue(1, "8::BIGINT"), DataFiles.builder(table.spec()).withPartitionPath("x_trunc=0"));
    exportTable();
    InputSource source =
        fixture.resolver.openInput(
            "t", List.of(Location.of(fixture.root.resolve(METADATA_FILE))), "1");
    assertThat(
            fixture.readRows(source.pinInput(List.of(InputFixture.createFilter("x", "GE", "5")))))
        .containsExactly("7");
  }
}
