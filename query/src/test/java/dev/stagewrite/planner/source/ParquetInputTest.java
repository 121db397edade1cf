package dev.stagewrite.planner.source;

import static dev.stagewrite.planner.source.InputFixture.assertInvalid;
import static dev.stagewrite.planner.source.InputFixture.createFilter;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.Column;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.InputSplitter;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.input.fetch.FetchedInput;
import dev.stagewrite.planner.QueryExplanation;
import dev.stagewrite.planner.QueryPlanner;
import dev.stagewrite.planner.request.QueryRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.parquet.format.SchemaElement;
import org.junit.jupiter.api.Test;

class ParquetInputTest extends InputTestBase {
  private static final String WIDE_SQL =
      "SELECT range AS id, md5(range::VARCHAR) AS digest, [range, NULL] AS list, range % 7 AS small FROM range(60000)";

  @Test
  void keepsHiveValuesAsTextAndSkipsHiddenAndEmptyFiles() throws IOException {
    fixture.writeParquet("in/zip=007/_kind=a%2Fb+c%/1.parquet", "SELECT 1 AS id");
    fixture.writeParquet("in/zip=7/_kind=it's/2.parquet", "SELECT 2 AS id");
    fixture.writeParquet("in/zip=__HIVE_DEFAULT_PARTITION__/_kind=/3.parquet", "SELECT 3 AS id");
    fixture.writeParquet("in/zip=007/_kind=x/4", "SELECT 4 AS id");
    fixture.writeParquet("in/zip=8/_kind=x/no-rows.parquet", "SELECT 5 AS id WHERE false");
    fixture.writeParquet("in/_temporary/zip=9/6.parquet", "SELECT 6 AS id");
    fixture.writeFile("in/_SUCCESS", new byte[3]);
    fixture.writeFile("in/zip=7/.2.parquet.crc", new byte[3]);
    fixture.writeFile("in/zip=7_$folder$", new byte[0]);
    InputSource source = fixture.openInput("in");
    PinnedInput input = source.pinInput(List.of());
    assertThat(source.getPartitionColumns()).containsExactly("zip", "_kind");
    assertThat(fixture.readRows(input))
        .containsExactlyInAnyOrder("1|007|a/b+c%", "2|7|it's", "3|NULL|", "4|007|x");
    assertThat(
            input.files().stream()
                .collect(
                    Collectors.groupingBy(
                        file -> Optional.ofNullable(file.partitionValues().get("zip")),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .values())
        .extracting(List::size)
        .containsExactlyInAnyOrder(2, 1, 1);
    assertThat(source.pinInput(List.of(createFilter("zip", "EQ", "007"))).files()).hasSize(2);
    assertThat(fixture.readRows(source.pinInput(List.of(createFilter("zip", "IS_NULL")))))
        .containsExactly("3|NULL|");
  }

  @Test
  void refusesParquetFileThatWasTruncatedToNothing() throws IOException {
    fixture.writeParquet("in/1.parquet", "SELECT 1 AS id");
    fixture.writeFile("in/2.parquet", new byte[0]);
    assertInvalid(() -> fixture.openInput("in"), "2.parquet", "0 bytes");
  }

  @Test
  void prefersStoredColumnToPathValue() throws IOException {
    fixture.writeParquet("in/day=01/a.parquet", "SELECT 5 AS day, 'a' AS name");
    fixture.writeParquet("in/day=02/b.parquet", "SELECT 'b' AS name");
    InputSource source = fixture.openInput("in");
    assertThat(source.getPartitionColumns()).isEmpty();
    assertThat(fixture.readRows(source.pinInput(List.of(createFilter("day", "GE", "2")))))
        .containsExactly("5|a", "2|b");
  }

  @Test
  void givesEveryBatchOneSchema() throws IOException {
    fixture.writeParquet(
        "in/1.parquet",
        "SELECT 1 AS id, 1.5::DECIMAL(4,1) AS price, [{'a, b)': 1}] AS items, MAP {1: 1.5::FLOAT} AS weights");
    fixture.writeParquet(
        "in/2.parquet",
        "SELECT 'x' AS added, 0.125::DECIMAL(4,3) AS PRICE, 5000000000 AS id, [{'c': 'y', 'a, b)': 5000000000}] AS items, MAP {2: 0.1::DOUBLE} AS weights");
    PinnedInput input = fixture.openInput("in").pinInput(List.of());
    assertThat(input.columns())
        .extracting(column -> column.type().toString())
        .containsExactly(
            "BIGINT",
            "DECIMAL(6,3)",
            "STRUCT(\"a, b)\" BIGINT, \"c\" VARCHAR)[]",
            "MAP(INTEGER, DOUBLE)",
            "VARCHAR");
    List<String> expectedRows =
        List.of(
            "1|1.500|[{'a, b)': 1, 'c': NULL}]|{1=1.5}|NULL",
            "5000000000|0.125|[{'a, b)': 5000000000, 'c': y}]|{2=0.1}|x");
    assertThat(fixture.readRows(input)).isEqualTo(expectedRows);
    assertThat(
            InputSplitter.splitFiles(input.files(), 0).stream()
                .flatMap(files -> fixture.readRows(input.withFiles(files)).stream()))
        .isEqualTo(expectedRows);
    assertThat(fixture.readRows(input, Set.of("added"), "SELECT count(*), count(added) FROM t"))
        .containsExactly("2|1");
    assertThat(fixture.readRows(input.withFiles(List.of()))).isEmpty();
  }

  @Test
  void refusesTypesThatCannotBeMergedWithoutLoss() throws IOException {
    fixture.writeParquet("in/1.parquet", "SELECT 9007199254740993 AS id");
    for (String value : List.of("'1'", "1::DOUBLE", "[1]", "0.5::DECIMAL(38,30)")) {
      fixture.writeParquet("in/2.parquet", "SELECT " + value + " AS id");
      assertInvalid(() -> fixture.readRows("in"), "'id'", "BIGINT", "1.parquet", "2.parquet");
      InputSource source = fixture.openInput("in");
      assertThat(source.checkColumns(Set.of())).isEmpty();
      assertThat(fixture.readRows(source.pinInput(List.of()), Set.of(), "SELECT count(*) FROM t"))
          .containsExactly("2");
    }
  }

  @Test
  void refusesMissingRepeatedAndForeignFiles() throws IOException {
    fixture.writeParquet("in/1.parquet", "SELECT 1 AS id");
    assertInvalid(() -> fixture.openInput("absent"), "no files", "absent");
    assertInvalid(() -> fixture.openInput("in", "in/1.parquet"), "twice");
    fixture.writeFile("in/README.txt", "These are the events.".getBytes(UTF_8));
    assertInvalid(() -> fixture.openInput("in"), "README.txt");
    fixture.writeFile("in/_delta_log/0.json", new byte[1]);
    assertInvalid(() -> fixture.openInput("in"), "_delta_log");
  }

  @Test
  void listsPrefixOnlyAfterStalenessBound() throws IOException {
    fixture.writeParquet("in/1.parquet", "SELECT 1 AS id");
    Path latePath = fixture.writeParquet("2.parquet", "SELECT 2 AS id");
    ObjectStore staleStore =
        (ObjectStore)
            java.lang.reflect.Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (proxy, method, arguments) ->
                    method.getName().equals("findListingStaleness")
                        ? Optional.of(Duration.ofHours(1))
                        : method.invoke(fixture.environment.store(), arguments));
    Sleeper sleeper =
        duration ->
            assertThat(
                    duration.toMinutes() > 50
                        && latePath
                            .toFile()
                            .renameTo(fixture.root.resolve("in/2.parquet").toFile()))
                .isTrue();
    InputResolver resolver =
        new InputResolver(
            new Environment(
                staleStore, Clock.systemUTC(), sleeper, new Random(1), Parallelism.SEQUENTIAL),
            fixture.engine);
    assertThat(
            resolver
                .openInput("t", List.of(Location.of(fixture.root.resolve("in"))))
                .pinInput(List.of())
                .files())
        .hasSize(2);
  }

  @Test
  void splitsLargeFileIntoEveryRowExactlyOnce() throws IOException {
    Path path = fixture.writeParquet("in/part=1/big.parquet", WIDE_SQL, "ROW_GROUP_SIZE 4096");
    PinnedInput input = fixture.openInput("in").pinInput(List.of());
    List<String> expectedRows = fixture.queryRows("SELECT id, list, '1' FROM (" + WIDE_SQL + ")");
    InputFile withoutOffsets = input.files().get(0).withRowGroups(0, 100);
    for (InputFile file : List.of(input.files().get(0), withoutOffsets)) {
      for (long batchSizeBytes : List.of(1L, Files.size(path) / 3)) {
        List<List<InputFile>> batches = InputSplitter.splitFiles(List.of(file), batchSizeBytes);
        assertThat(batches).hasSizeBetween(2, 15);
        assertThat(
                batches.stream()
                    .flatMap(
                        files ->
                            fixture
                                .readRows(
                                    input.withFiles(files),
                                    Set.of("id", "list", "part"),
                                    "SELECT id, list, part FROM t")
                                .stream())
                    .toList()
                    .equals(expectedRows))
            .isTrue();
      }
    }
  }

  @Test
  void combinesTinyFilesUpToCountLimit() throws IOException {
    byte[] content = Files.readAllBytes(fixture.writeParquet("template.parquet", "FROM range(3)"));
    for (int index = 0; index < 1100; index++) {
      fixture.writeFile("in/n=" + index + "/f.parquet", content);
    }
    PinnedInput input = fixture.openInput("in").pinInput(List.of());
    assertThat(InputSplitter.splitFiles(input.files(), 1 << 30))
        .extracting(List::size)
        .containsExactly(1000, 100);
    assertThat(fixture.readRows(input, Set.of("n"), "SELECT count(*), sum(n::INT) FROM t"))
        .containsExactly("3300|" + 3 * 1099 * 550);
    assertThat(fixture.readRows(input, Set.of(), "SELECT count(*) FROM t")).containsExactly("3300");
  }

  @Test
  void reusedScratchFileShowsNoOldContent() throws IOException {
    for (int rowCount : List.of(70_000, 50_000, 90_000, 60_000)) {
      String sql =
          "SELECT md5((range + "
              + rowCount
              + " * 10)::VARCHAR) AS digest FROM range("
              + rowCount
              + ")";
      fixture.writeParquet("in.parquet", sql, "COMPRESSION uncompressed", "ROW_GROUP_SIZE 8192");
      String summary = "SELECT count(*), sum(hash(digest)) FROM ";
      assertThat(
              fixture.readRows(
                  fixture.openInput("in.parquet").pinInput(List.of()),
                  Set.of("digest"),
                  summary + "t"))
          .isEqualTo(fixture.queryRows(summary + "(" + sql + ")"));
    }
  }

  @Test
  void failsOnColumnThatWasNotFetched() throws IOException {
    fixture.writeParquet(
        "in.parquet", "SELECT 1 AS id, 2 AS other, {'a': 1} AS nested, [1] AS list");
    PinnedInput input = fixture.openInput("in.parquet").pinInput(List.of());
    for (String sql :
        List.of(
            "FROM t",
            "SELECT id FROM t WHERE other IS NULL",
            "SELECT count(other) FROM t",
            "SELECT id FROM t WHERE nested.a = 1",
            "SELECT count(*) FROM t WHERE nested IS NOT NULL",
            "SELECT unnest(list) FROM t",
            "SELECT count(*) FROM (SELECT DISTINCT * FROM t)")) {
      assertThatThrownBy(() -> fixture.readRows(input, Set.of("id"), sql))
          .matches(failure -> FetchedInput.isUnfetchedColumnFailure((StagewriteException) failure));
    }
  }

  @Test
  void namesChangedTruncatedAndCorruptObjects() throws IOException {
    for (String name : List.of("a", "b", "c")) {
      fixture.writeParquet("in/" + name + ".parquet", WIDE_SQL + " LIMIT 9000", "COMPRESSION zstd");
    }
    PinnedInput pinned = fixture.openInput("in").pinInput(List.of());
    assertThatThrownBy(
            () -> fixture.readRows(pinned, Set.of("digest"), "SELECT digest::INT FROM t"))
        .hasMessageStartingWith("Conversion Error");
    byte[] content = Files.readAllBytes(fixture.root.resolve("in/b.parquet"));
    Arrays.fill(content, 4, 64, (byte) 0xFF);
    fixture.writeFile("in/b.parquet", Arrays.copyOf(content, content.length - 1));
    assertThatThrownBy(() -> fixture.readRows(pinned))
        .hasMessageContaining("b.parquet")
        .extracting(StagewriteException::getCodeOf)
        .isEqualTo(ErrorCode.OBJECT_CHANGED);
    assertInvalid(() -> fixture.openInput("in"), "b.parquet", "truncated");
    fixture.writeFile("in/b.parquet", content);
    assertInvalid(() -> fixture.readRows("in"), "b.parquet");
  }

  @Test
  void keepsHiveEscapesThatAreNotUtf8() throws IOException {
    fixture.writeParquet("in/name=caf%E8/1.parquet", "SELECT 1 AS id");
    fixture.writeParquet("in/name=caf%C3%A9/2.parquet", "SELECT 2 AS id");
    assertThat(fixture.readRows("in")).containsExactlyInAnyOrder("1|caf%E8", "2|café");
  }

  @Test
  void mergesInstantsOfDifferentUnits() throws IOException {
    fixture.writeParquet("in/1.parquet", "SELECT TIMESTAMPTZ '1970-01-01 00:00:01+00' AS t");
    fixture.writeParquet(
        "in/2.parquet", "SELECT '1970-01-01 00:00:00.000000001+00'::TIMESTAMPTZ_NS AS t");
    assertThat(
            fixture.readRows(
                fixture.openInput("in").pinInput(List.of()),
                Set.of("t"),
                "SELECT epoch_ns(t) FROM t"))
        .containsExactly("1000000000", "1");
  }

  /** Writes a file whose schema DuckDB's writer cannot produce. */
  private void writeWithSchema(String sql, Consumer<SchemaElement> firstColumnEditor)
      throws IOException {
    fixture.editFooter(
        fixture.writeParquet("in/edited.parquet", sql),
        footer -> firstColumnEditor.accept(footer.getSchema().get(1)));
  }

  @Test
  void readsUnnamedColumn() throws IOException {
    writeWithSchema("SELECT 1 AS a, 2 AS b", column -> column.setName(""));
    assertThat(fixture.openInput("in").getColumns())
        .extracting(Column::name)
        .containsExactly("C0", "b");
    assertThat(fixture.readRows("in")).containsExactly("1|2");
  }

  @Test
  void refusesToRoundWideDecimal() throws IOException {
    writeWithSchema(
        "SELECT 1::DECIMAL(38,0) AS a, 2 AS b",
        column -> column.setPrecision(39).unsetLogicalType());
    assertInvalid(() -> fixture.readRows("in"), "'a'", "precision=39");
    assertThat(
            fixture.readRows(
                fixture.openInput("in").pinInput(List.of()), Set.of("b"), "SELECT b FROM t"))
        .containsExactly("2");
  }

  @Test
  void refusesUnknownLogicalTypeOnlyIfItsColumnIsRead() throws IOException {
    Path path = fixture.writeParquet("in.parquet", "SELECT uuid() AS future, 2 AS b");
    // In the footer, the logical type's union has the field id 14 (UUID); 9 is unassigned.
    String content = HexFormat.of().formatHex(Files.readAllBytes(path));
    Files.write(path, HexFormat.of().parseHex(content.replace("6cec0000", "6c9c0000")));
    assertInvalid(
        () -> explainQuery("in.parquet", "SELECT future || 'a' AS text FROM t"),
        "'future'",
        "unknown");
    assertThat(
            fixture.readRows(
                fixture.openInput("in.parquet").pinInput(List.of()),
                Set.of("b"),
                "SELECT b FROM t"))
        .containsExactly("2");
  }

  @Test
  void reportsColumnsAndFieldsThatSomeFilesLack() throws IOException {
    fixture.writeParquet("in/1.parquet", "SELECT 1 AS id, 1 AS charge, {a: 1} AS s");
    fixture.writeParquet("in/2.parquet", "SELECT 1 AS ID, 1 AS amount, {a: 1, b: 2} AS s");
    fixture.writeParquet("in/id=3/3.parquet", "SELECT 1 AS amount, {a: 1} AS s");
    assertThat(explainQuery("in", "SELECT id, charge FROM t").warnings())
        .singleElement()
        .asString()
        .contains("'charge'", "1 of 3 files");
    assertThat(fixture.openInput("in").checkColumns(Set.of("id", "amount", "s")))
        .containsExactly(
            new PartialColumn("t", "s.b", 1, 3), new PartialColumn("t", "amount", 2, 3));
  }

  private QueryExplanation explainQuery(String inputPath, String sql) {
    Location root = Location.of(fixture.root);
    return new QueryPlanner(fixture.environment)
        .explainQuery(
            QueryRequest.of(
                "job", root.resolve("table"), sql, Map.of("t", List.of(root.resolve(inputPath)))));
  }
}
