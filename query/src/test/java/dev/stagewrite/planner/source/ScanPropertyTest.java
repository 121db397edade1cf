package dev.stagewrite.planner.source;

import static dev.stagewrite.planner.source.InputFixture.assertInvalid;
import static dev.stagewrite.planner.source.InputFixture.createFilter;
import static dev.stagewrite.planner.source.RandomParquetFile.chooseElement;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.input.fetch.FetchedInput;
import dev.stagewrite.parquet.predicate.InputFilter;
import dev.stagewrite.parquet.predicate.InputFilter.Operator;
import dev.stagewrite.parquet.predicate.JsonFilter;
import dev.stagewrite.parquet.scan.OversizedValuesException;
import dev.stagewrite.parquet.scan.ScanFunction;
import dev.stagewrite.parquet.scan.ScanRequest;
import dev.stagewrite.planner.source.RandomParquetFile.FooterKey;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares the scan function with DuckDB's own Parquet reader. */
class ScanPropertyTest extends InputTestBase {
  private static final int CASE_COUNT = Integer.getInteger("stagewrite.cases", 400) / 10;

  /** Depends on the rows' order. It sorts them first, so that strings outlive their chunk. */
  private static final String DIGEST_SQL =
      "SELECT count(*) || ' ' || coalesce(sum(hash(r)), 0) FROM (FROM (SELECT *, row_number() OVER () FROM (%s) WHERE %s) ORDER BY ALL LIMIT 1000000) r";

  private ScanFunction function;

  @BeforeEach
  void registerFunction() {
    function = new ScanFunction(fixture.engine);
  }

  @AfterEach
  void closeFunction() {
    function.close();
  }

  private FetchedInput fetchFile(String name, List<InputFilter> filters) {
    PinnedInput input = fixture.openInput(name).pinInput(filters);
    return fixture.fetcher.fetchInput(input, input.listColumnNames());
  }

  private String queryDigest(String selectSql, String condition) {
    return fixture
        .engine
        .query(DIGEST_SQL.formatted(selectSql, condition), row -> row.getString(1))
        .get(0);
  }

  private Optional<String> scanDigest(String name, List<InputFilter> filters, String condition) {
    List<String> digests = new ArrayList<>();
    try (FetchedInput fetched = fetchFile(name, filters)) {
      ScanRequest.findScan(fetched, List.of())
          .ifPresent(
              scan ->
                  function.runWithFile(
                      scan.file(),
                      scan.filters(),
                      () -> digests.add(queryDigest(scan.formatSelect(), condition))));
    }
    return digests.stream().findFirst();
  }

  @ParameterizedTest
  @EnumSource(FooterKey.class)
  void returnsTheRowsOfDuckDbsReader(FooterKey key) throws IOException {
    for (int seed = 0; seed < CASE_COUNT; seed++) {
      Random random = new Random(new Random(seed).nextLong());
      MessageType schema =
          RandomParquetFile.writeFile(
              fixture.root.resolve("java.parquet"),
              random,
              chooseElement(random, List.of(1, 70, 2048, 4097, 13_000, 13_000)),
              key);
      compareReaders("java.parquet", random, seed, key == FooterKey.NONE && hasInt96Column(schema));
      try (FetchedInput fetched = fetchFile("java.parquet", List.of())) {
        fixture.writeParquet(
            "duckdb.parquet",
            fetched.getSelectSql(),
            "PARQUET_VERSION " + chooseElement(random, List.of("v1", "v2")),
            "COMPRESSION " + chooseElement(random, List.of("zstd", "snappy")),
            "DICTIONARY_SIZE_LIMIT " + chooseElement(random, List.of(0, 100, 100_000)),
            "ROW_GROUP_SIZE " + chooseElement(random, List.of(4096, 100_000)));
      }
      compareReaders("duckdb.parquet", random, seed);
    }
  }

  @Test
  void skipsRowsThatFailJsonFilter() throws IOException {
    fixture.writeParquet(
        "json.parquet",
        "SELECT json_object('id', v, 'n', v % 10)::VARCHAR AS text FROM range(9000) r(v)");
    InputFilter condition =
        new InputFilter(JsonFilter.FIELD_NAME, InputFilter.Operator.GT, List.of("8"));
    try (FetchedInput fetched = fetchFile("json.parquet", List.of())) {
      ScanRequest scan = ScanRequest.findScan(fetched, List.of()).orElseThrow();
      scan.selectJsonFilters(
          List.of(new JsonFilter("text", "/n", SqlType.INTEGER, List.of(condition))));
      function.runWithFile(
          scan.file(),
          scan.filters(),
          () ->
              assertThat(queryDigest(scan.formatSelect(), "true"))
                  .isEqualTo(queryDigest(fetched.getSelectSql(), "(text ->> 'n') = '9'")));
    }
  }

  @Test
  void returnsOnlyColumnsWithSmallDictionariesAsAnEnum() throws IOException {
    fixture.writeParquet(
        "texts.parquet",
        """
        SELECT ['b', 'a', NULL][1 + v % 3] AS few, (v % 300)::VARCHAR AS two_bytes,
          (v % 600)::VARCHAR AS many, v::VARCHAR AS plain, repeat('x', 101) AS long, few AS other
        FROM range(60000) r(v)""");
    try (FetchedInput fetched = fetchFile("texts.parquet", List.of())) {
      ScanRequest scan = ScanRequest.findScan(fetched, List.of()).orElseThrow();
      scan.selectEnumColumns(Set.of("few", "two_bytes", "many", "plain", "long"), Set.of("c"));
      assertThat(scan.file().getEnumColumns().labels()).hasSize(303).endsWith("99", "a", "b", "c");
      function.runWithFile(
          scan.file(),
          scan.filters(),
          () -> {
            assertThat(fixture.engine.describeQuery(scan.formatSelect()))
                .filteredOn(column -> column.type().getKind() == SqlType.Kind.ENUM)
                .extracting(Column::name)
                .containsExactly("few", "two_bytes");
            assertThat(
                    queryDigest(
                        "SELECT COLUMNS(*)::VARCHAR FROM (" + scan.formatSelect() + ")", "true"))
                .isEqualTo(queryDigest(fetched.getSelectSql(), "true"));
          });
    }
  }

  @Test
  void returnsStringsOfEqualLengthFromAReusedScratchFile() throws IOException {
    // A scratch file of more than 1 MiB is mapped from its second use.
    for (String codec : List.of("zstd", "snappy", "uncompressed")) {
      fixture.writeParquet(
          "codes.parquet",
          "SELECT md5(v::VARCHAR)[:v // 3001 % 15] AS code, sha256(v::VARCHAR) AS digest FROM range(45000) r(v)",
          "COMPRESSION " + codec,
          "PARQUET_VERSION v1",
          "DICTIONARY_SIZE_LIMIT 0");
      assertThat(Files.size(fixture.root.resolve("codes.parquet"))).isGreaterThan(1 << 20);
      compareReaders("codes.parquet", new Random(1), 1);
    }
  }

  private static boolean hasInt96Column(MessageType schema) {
    return schema.getColumns().stream()
        .anyMatch(
            column -> column.getPrimitiveType().getPrimitiveTypeName() == PrimitiveTypeName.INT96);
  }

  private String queryPrunedDigest(String name, List<InputFilter> filters, String condition) {
    try (FetchedInput fetched = fetchFile(name, filters)) {
      return queryDigest(fetched.getSelectSql(), condition);
    }
  }

  private void compareReaders(String name, Random random, int seed) {
    compareReaders(name, random, seed, false);
  }

  /** The scan declines INT96 without a footer key, which is decoded in SQL. */
  private void compareReaders(String name, Random random, int seed, boolean isDecodedInSql) {
    List<Column> columns = fixture.openInput(name).pinInput(List.of()).columns();
    List<InputFilter> filters = new ArrayList<>();
    StringJoiner condition = new StringJoiner(" AND ").add("true");
    try (FetchedInput unfiltered = fetchFile(name, List.of())) {
      for (int filterCount = 0; filterCount <= 2; filterCount++) {
        // No scan remains if the filters prune every row group.
        assertThat(
                scanDigest(name, filters, condition.toString())
                    .orElseGet(
                        () ->
                            isDecodedInSql
                                ? queryPrunedDigest(name, filters, condition.toString())
                                : "0 0"))
            .as("seed %d, %s, %s, WHERE %s", seed, name, columns, condition)
            .isEqualTo(queryDigest(unfiltered.getSelectSql(), condition.toString()));
        Column column = chooseElement(random, columns);
        InputFilter filter = chooseFilter(unfiltered, column, random);
        filters.add(filter);
        condition.add(filter.formatCondition());
      }
    }
  }

  private InputFilter chooseFilter(FetchedInput input, Column column, Random random) {
    Operator operator = chooseElement(random, List.of(Operator.values()));
    if (operator == Operator.AND || operator == Operator.OR) {
      return InputFilter.combineFilters(
          operator,
          List.of(chooseFilter(input, column, random), chooseFilter(input, column, random)));
    }
    if (operator == Operator.IS_NULL || operator == Operator.IS_NOT_NULL) {
      return new InputFilter(column.name(), operator, List.of());
    }
    List<String> values =
        fixture.engine.query(
            "SELECT v::VARCHAR FROM (SELECT DISTINCT %s AS v FROM (%s)) WHERE TRY_CAST(v::VARCHAR AS %s) = v AND chr(0) NOT IN v::VARCHAR ORDER BY hash(v, %d) LIMIT %d"
                .formatted(
                    column.name(),
                    input.getSelectSql(),
                    column.type(),
                    random.nextInt(),
                    operator == Operator.IN ? 4 : 1),
            row -> row.getString(1));
    return new InputFilter(column.name(), values.isEmpty() ? Operator.IS_NULL : operator, values);
  }

  @Test
  void leavesOutRowsThatFailFilters() throws IOException {
    fixture.writeParquet(
        "a.parquet",
        "SELECT range AS id, 'kind ' || range % 4 AS kind, range::DECIMAL(38, 2) AS wide FROM range(20000)");
    List<InputFilter> filters =
        List.of(
            createFilter("id", "GE", "12000"),
            createFilter("wide", "GE", "1.00"),
            createFilter("kind", "IN", "kind 3", "kind 1"));
    assertThat(scanDigest("a.parquet", filters, "true").orElseThrow()).startsWith("4000 ");
  }

  @Test
  void leavesUnsupportedFilesToDuckDb() throws IOException {
    fixture.writeParquet("list.parquet", "SELECT [1] AS items");
    fixture.writeParquet("uuid.parquet", "SELECT uuid() AS id");
    fixture.writeParquet("gzip.parquet", "SELECT 1 AS id", "COMPRESSION gzip");
    fixture.writeParquet(
        "long.parquet", "SELECT repeat('x', 6000) || range AS note FROM range(2000)");
    for (String name : List.of("long.parquet", "list.parquet", "uuid.parquet", "gzip.parquet")) {
      assertThat(scanDigest(name, List.of(), "true")).as(name).isEmpty();
    }
  }

  @Test
  void leavesFileWhoseBlocksExceedTheHeapLimitToDuckDb() throws IOException {
    fixture.writeParquet(
        "wide.parquet",
        IntStream.range(0, 250)
            .mapToObj(index -> "'a' AS c" + index)
            .collect(Collectors.joining(", ", "SELECT ", " FROM range(4096)")));
    assertThat(scanDigest("wide.parquet", List.of(), "true")).isEmpty();
  }

  @Test
  void refusesBlockWithHugeString() throws IOException {
    fixture.writeParquet(
        "skewed.parquet",
        "SELECT if(range = 7, repeat('x', 22000000), range::VARCHAR) AS note FROM range(60000)",
        "DICTIONARY_SIZE_LIMIT 0",
        "PARQUET_VERSION v1");
    assertThatThrownBy(() -> scanDigest("skewed.parquet", List.of(), "true"))
        .hasCauseInstanceOf(OversizedValuesException.class);
  }

  @Test
  void refusesInvalidUtf8() throws IOException {
    for (String prefix : List.of("", "longer than an inline string ")) {
      Path path =
          fixture.writeParquet(
              "text.parquet",
              "SELECT unnest(['a', 'm%sXX', 'z']) AS note".formatted(prefix),
              "COMPRESSION uncompressed");
      Files.writeString(path, Files.readString(path, ISO_8859_1).replace("XX", "XÃ"), ISO_8859_1);
      assertInvalid(
          () -> assertThat(scanDigest("text.parquet", List.of(), "true")).isPresent(),
          "text.parquet",
          "'note'",
          "UTF-8");
    }
  }

  @ParameterizedTest
  @EnumSource(FooterKey.class)
  void readsDamagedPagesOrNamesTheObject(FooterKey key) throws IOException {
    Path path = fixture.root.resolve("damaged.parquet");
    int refusedCount = 0;
    for (int seed = 0; seed < CASE_COUNT / 2; seed++) {
      Random random = new Random(new Random(seed).nextLong());
      RandomParquetFile.writeFile(path, random, 40, key);
      byte[] original = Files.readAllBytes(path);
      int footerBytes =
          ByteBuffer.wrap(original).order(ByteOrder.LITTLE_ENDIAN).getInt(original.length - 8);
      for (int editIndex = 0; editIndex < 10; editIndex++) {
        byte[] damaged = original.clone();
        damaged[random.nextInt(4, original.length - 8 - footerBytes)] = (byte) random.nextInt();
        Files.write(path, damaged);
        try {
          scanDigest("damaged.parquet", List.of(), "true")
              .ifPresent(digest -> assertThat(digest).startsWith("40 "));
        } catch (StagewriteException e) {
          assertThat(e).as("seed %d", seed).hasMessageContaining("damaged.parquet");
          assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_INPUT);
          refusedCount++;
        }
      }
    }
    assertThat(refusedCount).isGreaterThan(CASE_COUNT / 2);
  }
}
