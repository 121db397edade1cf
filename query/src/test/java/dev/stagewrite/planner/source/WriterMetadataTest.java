package dev.stagewrite.planner.source;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.flatbuffers.FlatBufferBuilder;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.engine.Column;
import dev.stagewrite.input.InputSplitter;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.sql.guard.TruncatingCasts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.TimeUnit;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.NanoTime;
import org.apache.parquet.format.KeyValue;
import org.junit.jupiter.api.Test;

/** Values have the meaning that their writer's footer metadata gives them. */
class WriterMetadataTest extends InputTestBase {
  private static final Map<String, String> SPARK = Map.of("org.apache.spark.version", "4.1.2");
  private static final NanoTime EPOCH = new NanoTime(2_440_588, 0);

  private void addProperties(Path path, Map<String, String> properties) throws IOException {
    fixture.editFooter(
        path,
        footer ->
            properties.forEach(
                (key, value) -> footer.addToKey_value_metadata(new KeyValue(key).setValue(value))));
  }

  private Path writeInt96(String name) throws IOException {
    return fixture.writeGroups(
        name,
        "optional int96 t; repeated int96 ts;",
        List.of(row -> row.append("t", EPOCH).append("ts", EPOCH)));
  }

  @Test
  void readsInt96OfSparkAsInstant() throws IOException {
    addProperties(writeInt96("in/1.parquet"), SPARK);
    assertThat(fixture.readRows("in"))
        .containsExactly("1970-01-01 05:30:00+05:30|['1970-01-01 05:30:00+05:30']");
  }

  @Test
  void readsOtherInt96AsTheOtherFilesTimestamps() throws IOException {
    writeInt96("in/1.parquet");
    fixture.writeParquet("in/2.parquet", "SELECT TIMESTAMP '1970-01-01' AS t");
    assertThat(fixture.queryInput("in", "SELECT DISTINCT t FROM t"))
        .containsExactly("1970-01-01 00:00:00");
    fixture.writeParquet("in/2.parquet", "SELECT to_timestamp(0) AS t");
    assertThat(fixture.queryInput("in", "SELECT DISTINCT t FROM t"))
        .containsExactly("1970-01-01 05:30:00+05:30");
  }

  @Test
  void readsConvertedTimestampAsInstantUnlessPandasHadLocalTimes() throws IOException {
    Path path =
        fixture.writeParquet("in.parquet", "SELECT TIMESTAMP_MS '1970-01-01 20:00:00' AS t");
    fixture.editFooter(path, footer -> footer.getSchema().get(1).unsetLogicalType());
    assertThat(fixture.queryInput("in.parquet", "SELECT t, t AT TIME ZONE 'UTC' FROM t"))
        .containsExactly("1970-01-02 01:30:00+05:30|1970-01-01 20:00:00");
    addProperties(
        path,
        Map.of("pandas", "{\"columns\": [{\"name\": \"t\", \"pandas_type\": \"datetime\"}]}"));
    assertThat(fixture.readRows("in.parquet")).containsExactly("1970-01-01 20:00:00");
    addProperties(path, SPARK);
    assertThat(fixture.readRows("in.parquet")).containsExactly("1970-01-02 01:30:00+05:30");
  }

  @Test
  void rebasesLegacyCalendarAndDoesNotPruneByStoredValues() throws IOException {
    // Midnight of 0001-01-01, 1582-10-04 and 2027-01-05 in the hybrid calendar, at UTC+05:30.
    Path path =
        fixture.writeParquet(
            "in.parquet",
            "SELECT DATE '1970-01-01' + n AS day, {'at': make_timestamptz((n * 86400::BIGINT - 19800) * 1000000)} AS nested FROM unnest([-719164, -141428, 20823]) days(n)");
    addProperties(path, SPARK);
    addProperties(
        path,
        Map.of("org.apache.spark.legacyDateTime", "", "org.apache.spark.timeZone", "Asia/Kolkata"));
    assertThat(fixture.queryInput("in.parquet", "SELECT day, nested.at::TIMESTAMP FROM t"))
        .containsExactly(
            "0001-01-01|0001-01-01 00:00:00",
            "1582-10-04|1582-10-04 00:00:00",
            "2027-01-05|2027-01-05 00:00:00");
    fixture.writeParquet("in.parquet", "SELECT DATE '1970-01-01' - 719164 AS day");
    addProperties(path, Map.of("org.apache.spark.version", "2.4.8"));
    assertThat(
            fixture.readRows(
                fixture
                    .openInput("in.parquet")
                    .pinInput(List.of(InputFixture.createFilter("day", "EQ", "0001-01-01")))))
        .containsExactly("0001-01-01");
  }

  @Test
  void generatesPandasRangeIndexForEachSplit() throws IOException {
    String pandas =
        "{\"index_columns\": [{\"kind\": \"range\", \"name\": \"ID\", \"start\": 100, \"stop\": -14900, \"step\": -3}]}";
    addProperties(
        fixture.writeParquet(
            "in/1.parquet",
            "SELECT 100 - 3 * range AS expected FROM range(5000)",
            "ROW_GROUP_SIZE 2048"),
        Map.of("pandas", pandas));
    fixture.writeParquet("in/0.parquet", "SELECT 7 AS id, 7 AS expected");
    PinnedInput input = fixture.openInput("in").pinInput(List.of());
    assertThat(
            InputSplitter.splitFiles(input.files(), 1).stream()
                .flatMap(
                    files ->
                        fixture
                            .readRows(
                                input.withFiles(files),
                                input.listColumnNames(),
                                "SELECT count(*) FROM t WHERE id = expected")
                            .stream()))
        .containsExactly("1", "2048", "2048", "904");
    addProperties(fixture.writeParquet("slice.parquet", "SELECT 1 AS x"), Map.of("pandas", pandas));
    assertThat(fixture.readRows("slice.parquet")).containsExactly("1");
  }

  @Test
  void readsArrowDurationsOfDifferentUnits() throws IOException {
    addProperties(
        fixture.writeParquet("in/1.parquet", "SELECT 90::BIGINT AS d"),
        encodeDurationSchema(TimeUnit.SECOND));
    addProperties(
        fixture.writeParquet("in/2.parquet", "SELECT 90000001000 AS d"),
        encodeDurationSchema(TimeUnit.NANOSECOND));
    assertThat(fixture.readRows("in")).containsExactly("00:01:30", "00:01:30.000001");
    addProperties(
        fixture.writeParquet("in/2.parquet", "SELECT 90000000001 AS d"),
        encodeDurationSchema(TimeUnit.NANOSECOND));
    assertThatThrownBy(() -> fixture.readRows("in")).hasMessageContainingAll("'d'", "microsecond");
  }

  @Test
  void readsNanosecondsOfInt96ThatArrowDeclares() throws IOException {
    Path path =
        fixture.writeGroups(
            "in.parquet",
            "optional int96 d;",
            List.of(
                row -> row.append("d", new NanoTime(2_440_587, 86_399_999_999_999L)), row -> {}));
    FlatBufferBuilder builder = new FlatBufferBuilder();
    int type = Timestamp.createTimestamp(builder, TimeUnit.NANOSECOND, builder.createString("UTC"));
    addProperties(path, encodeSchema(builder, Type.Timestamp, type));
    assertThatThrownBy(() -> fixture.readRows("in.parquet"))
        .hasMessageContainingAll("'d'", "microsecond");
    PinnedInput input =
        new InputResolver(
                fixture.environment,
                new InputLocator(fixture.environment),
                fixture.engine,
                TextSettings.DEFAULT,
                new ReadOptions(true, name -> false))
            .openInput("t", List.of(Location.of(path)))
            .pinInput(List.of());
    assertThat(fixture.readRows(input, input.listColumnNames(), "SELECT epoch_ns(d) FROM t"))
        .containsExactly("-1", "NULL");
  }

  private static Map<String, String> encodeDurationSchema(short unit) {
    FlatBufferBuilder builder = new FlatBufferBuilder();
    return encodeSchema(builder, Type.Duration, Duration.createDuration(builder, unit));
  }

  private static Map<String, String> encodeSchema(
      FlatBufferBuilder builder, byte typeId, int typeOffset) {
    return encodeSchema(builder, typeId, typeOffset, List.of("d"));
  }

  static Map<String, String> encodeSchema(
      FlatBufferBuilder builder, byte typeId, int typeOffset, List<String> fieldNames) {
    int[] fields =
        fieldNames.stream()
            .mapToInt(
                name ->
                    Field.createField(
                        builder, builder.createString(name), true, typeId, typeOffset, 0, 0, 0))
            .toArray();
    return InputFixture.encodeArrowSchema(builder, fields);
  }

  @Test
  void truncatesNanosecondsAndKeepsLateDatesOfOtherFiles() throws IOException {
    fixture.writeParquet(
        "in/1.parquet",
        "SELECT text::TIMESTAMP_NS AS t, (text || '+05:30')::TIMESTAMPTZ_NS AS instant, MAP {1: t} AS m FROM unnest(['2026-12-31 23:59:59.9999999', '1968-12-31 23:59:59.9999999']) v(text)");
    fixture.writeParquet("in/2.parquet", "SELECT TIMESTAMP '9999-12-31' AS t");
    String castSql = "SELECT t::TIMESTAMP, instant::TIMESTAMPTZ, m::MAP(INTEGER, DATE) FROM t";
    Map<String, InputSource> sources = new HashMap<>(Map.of("t", fixture.openInput("in")));
    TruncatedSource.truncateColumns(
        sources, inputs -> TruncatingCasts.dropsAllNanoseconds(fixture.engine, castSql, inputs));
    PinnedInput input = requireNonNull(sources.get("t")).pinInput(List.of());
    assertThat(
            fixture.readRows(
                input, input.listColumnNames(), "SELECT t, year(instant), m[1]::DATE FROM t"))
        .containsExactly(
            "2026-12-31 23:59:59.999999|2026|2026-12-31",
            "1968-12-31 23:59:59.999999|1968|1968-12-31",
            "9999-12-31 00:00:00|NULL|NULL");
  }

  @Test
  void readsWholeMicrosecondsBesideLateDatesOfOtherFiles() throws IOException {
    fixture.writeParquet(
        "in/1.parquet",
        "SELECT text::TIMESTAMP_NS AS t, (text || '+05:30')::TIMESTAMPTZ_NS AS instant, MAP {1: t} AS m FROM unnest(['2026-12-31 23:59:59.999999', '1968-12-31 23:59:59.999999']) v(text)");
    fixture.writeParquet("in/2.parquet", "SELECT TIMESTAMP '9999-12-31' AS t");
    assertThat(fixture.queryInput("in", "SELECT t, year(instant), m[1]::DATE FROM t"))
        .containsExactly(
            "2026-12-31 23:59:59.999999|2026|2026-12-31",
            "1968-12-31 23:59:59.999999|1968|1968-12-31",
            "9999-12-31 00:00:00|NULL|NULL");
  }

  @Test
  void readsLegacyListsAndMaps() throws IOException {
    fixture.writeGroups(
        "in.parquet",
        """
        optional group avro (LIST) { repeated group array { required int32 sku; } }
        optional group thrift (LIST) { repeated group thrift_tuple { required int32 sku; } }
        optional group hive (LIST) { repeated group bag { optional int32 array_element; } }
        optional group nested (LIST) { repeated group array (LIST) { repeated int32 array; } }
        optional group pairs (MAP_KEY_VALUE) { repeated group map { required int32 key; optional int32 value; } }
        repeated group protobuf { required int32 sku; }
        """,
        List.of(
            row -> {
              IntStream.range(0, 5).forEach(index -> row.addGroup(index).addGroup(0).add(0, index));
              row.addGroup(5).add(0, 5);
            }));
    assertThat(fixture.readRows("in.parquet"))
        .containsExactly("[{'sku': 0}]|[{'sku': 1}]|[2]|[[3]]|{4=NULL}|[{'sku': 5}]");
  }

  @Test
  void derivesTheTypesThatDuckDbWrote() throws IOException {
    String sql =
        Stream.of(
                "BOOLEAN",
                "TINYINT",
                "SMALLINT",
                "INT",
                "BIGINT",
                "UTINYINT",
                "USMALLINT",
                "UINTEGER",
                "UBIGINT",
                "FLOAT",
                "DOUBLE",
                "DECIMAL(4,1)",
                "DECIMAL(30,2)",
                "DATE",
                "TIME",
                "TIMETZ",
                "TIMESTAMP",
                "TIMESTAMPTZ",
                "INTERVAL",
                "TEXT",
                "JSON",
                "BLOB",
                "UUID",
                "VARIANT",
                "INT[][]",
                "MAP(TEXT, STRUCT(a INT)[])")
            .map(type -> "NULL::" + type)
            .collect(Collectors.joining(", ", "SELECT ", ""));
    fixture.writeParquet("in.parquet", sql);
    assertThat(fixture.openInput("in.parquet").getColumns())
        .map(Column::type)
        .isEqualTo(fixture.engine.describeQuery(sql).stream().map(Column::type).toList());
    assertThat(fixture.readRows("in.parquet")).isEqualTo(fixture.queryRows(sql));
  }

  @Test
  void refusesNanosecondsOfUndeclaredInt96UnlessTheQueryDropsThem() throws IOException {
    fixture.writeGroups(
        "in/1.parquet",
        "optional int96 d;",
        List.of(
            row -> row.append("d", new NanoTime(5_373_484, 1000)),
            row -> row.append("d", new NanoTime(1_721_426, 0)),
            row -> {}));
    assertThat(fixture.readRows("in"))
        .containsExactly("9999-12-31 00:00:00.000001", "0001-01-01 00:00:00", "NULL");
    fixture.writeGroups(
        "in/2.parquet",
        "optional int96 d;",
        List.of(row -> row.append("d", new NanoTime(2_440_587, 1999))));
    assertThatThrownBy(() -> fixture.readRows("in"))
        .hasMessageContainingAll("2.parquet", "'d'", "Cast it");
    Map<String, InputSource> sources = new HashMap<>(Map.of("t", fixture.openInput("in")));
    TruncatedSource.truncateColumns(sources, schemas -> true);
    assertThat(fixture.readRows(sources.values().iterator().next().pinInput(List.of())))
        .endsWith("1969-12-31 00:00:00.000001");
  }

  @Test
  void decodesEveryBitOfUndeclaredInt96() throws IOException {
    Random random = new Random(1);
    List<Consumer<Group>> rowWriters = new ArrayList<>();
    List<String> expectedRows = new ArrayList<>();
    for (int index = 0; index < 5000; index++) {
      int julianDay = random.nextInt(6_000_000);
      long micros = random.nextLong(-86_400_000_000L, 86_400_000_000L);
      NanoTime time = new NanoTime(julianDay, micros * 1000);
      rowWriters.add(row -> row.append("d", time).append("ds", time));
      expectedRows.add((julianDay - 2_440_588) * 86_400_000_000L + micros + "|true");
    }
    fixture.writeGroups("in.parquet", "optional int96 d; repeated int96 ds;", rowWriters);
    assertThat(fixture.queryInput("in.parquet", "SELECT epoch_us(d), ds = [d] FROM t"))
        .isEqualTo(expectedRows);
  }
}
