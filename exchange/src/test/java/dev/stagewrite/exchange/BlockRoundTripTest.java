package dev.stagewrite.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.EngineSettings;
import dev.stagewrite.engine.ResultStream;
import dev.stagewrite.engine.ScratchSpace;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.exchange.block.BlockFile;
import dev.stagewrite.exchange.block.BlockScanFunction;
import dev.stagewrite.exchange.block.RepeatedRows;
import dev.stagewrite.exchange.block.RowType;
import dev.stagewrite.exchange.block.SortedRows;
import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.ExchangeColumn;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.Reproducibility;
import dev.stagewrite.plan.StageHints;
import dev.stagewrite.plan.StagePlan;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the rows of a query with those that an exchange object of it gives back. */
class BlockRoundTripTest {
  @TempDir private Path directory;
  private final List<ExchangeWriter> writers = new ArrayList<>();
  private Set<Integer> enumIndexes = Set.of();
  private boolean isConfinedToMachine;
  private Engine engine;
  private ScratchSpace scratchSpace;

  @BeforeEach
  void startEngine() {
    engine = new Engine(directory, 1);
    scratchSpace = ScratchSpace.open(directory);
  }

  @AfterEach
  void stopEngine() {
    writers.forEach(ExchangeWriter::close);
    engine.close();
    scratchSpace.close();
  }

  @Test
  void keepsNestedValuesOfChunkWithAdjacentLargeRows() throws IOException {
    assertRoundTrip(
        new BlockScanFunction(engine, 0),
        "SELECT i, if(i % 3 = 0, NULL, {'l': if(i % 5 = 0, NULL, [repeat(i::VARCHAR, if(i BETWEEN 70 AND 79, 2000000, 1)), NULL]), 'e': []::VARCHAR[], 'm': MAP {i: 'x'}}) AS v FROM range(300) r(i)",
        7);
  }

  @Test
  void keepsExtremeValuesOfEveryType() throws IOException {
    engine.execute("CREATE TABLE extremes AS FROM test_all_types()");
    BlockScanFunction function = new BlockScanFunction(engine, 0);
    for (Column column : engine.describeQuery("FROM extremes")) {
      String name = Sql.quoteIdentifier(column.name());
      for (String value : List.of("%s", "{'a': [%1$s, NULL, %1$s]}")) {
        assertRoundTrip(
            function,
            "SELECT range AS i, " + value.formatted(name) + " AS v FROM range(20), extremes",
            1);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(hash(i) >> (i // 2048 * 7 % 64)::UBIGINT)",
        "9223372036854775807 - i * i",
        "if(i < 4500, -7, i)",
        "if(i < 4500, 1::BIGINT << 40, i)",
        "if(i < 4500, 7, i << 40)",
        "(i - 3000)::HUGEINT * 18446744073709551617",
        "['-nan', 'nan', '-0.0', '0.0', 'inf'][i % 5 + 1]::DOUBLE",
        "to_months((i % 30 - 15)::INT) + to_microseconds(-i)",
        "repeat('é', i % 17)",
        "md5(i::VARCHAR)[1:i % 33]",
        "unhex(md5((i % 100)::VARCHAR))",
        "[CASE WHEN x % 3 > 0 THEN {'s': repeat('x', x), 'l': range(x % 4)} END FOR x IN range(i % 20)]",
        "MAP {i::VARCHAR: [i, NULL]::BIGINT[2], 'k': NULL}",
        "CASE WHEN i % 2 = 0 THEN i::UNION(n BIGINT, s VARCHAR) ELSE md5(i::VARCHAR)::UNION(n BIGINT, s VARCHAR) END",
        "{'a': i, 'b': [to_days(i::INT)]}::VARIANT",
        "(i, 'a')",
        "i::BIGNUM",
        "json_object('i', i)"
      })
  void keepsValuesAcrossBlocksAndRuns(String value) throws IOException {
    BlockScanFunction function = new BlockScanFunction(engine, 0);
    for (int partitionCount : List.of(1, 7, 3000)) {
      assertRoundTrip(
          function,
          "SELECT i, CASE WHEN i < 5000 OR hash(i) % 5 > 0 THEN "
              + value
              + " END AS v FROM range(12000) t(i)",
          partitionCount);
    }
    assertSorted(
        function,
        "SELECT i, CASE WHEN i < 2500 OR hash(i) % 5 > 0 THEN "
            + value
            + " END AS v FROM range(5000) t(i)",
        "hash(i)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0",
        "(hash(i) % 3)::INT - 1",
        "CASE WHEN i % 7 > 0 THEN (hash(i) % 900)::DOUBLE - 450 END",
        "repeat('a long common prefix', i % 3) || md5((i % 200)::VARCHAR)[1:i % 11]",
        "range(i % 4)"
      })
  void sortsOnTheHeapLikeDuckDb(String value) throws IOException {
    assertSorted(
        new BlockScanFunction(engine, 0),
        "SELECT i, " + value + " AS v FROM range(5000) t(i)",
        "v");
  }

  @ParameterizedTest
  @CsvSource({"100000, 1, i", "1000, 5000, i", "2, 2000, v"})
  void refusesToSortLargeRowsOrKeysOnTheHeap(int rowCount, int length, String key)
      throws IOException {
    String sql =
        "SELECT i, repeat('x', %s) || i AS v FROM range(%s) t(i)".formatted(length, rowCount);
    ExchangeSink sink = createSink(sql, 1);
    try (RowType rowType = new RowType(engine, sink.columns());
        SortedRows rows = new SortedRows(1_000_000)) {
      assertThat(
              loadRows(
                  rows,
                  new BlockScanFunction(engine, 0),
                  rowType,
                  writeFile(sql, sink, rowType),
                  key))
          .isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 3000})
  void writesAnEnumLikeItsLabels(int labelCount) throws IOException {
    engine.execute(
        "CREATE MACRO format_label(n) AS repeat('é', n %% 9) || if(n = 0, '', n::VARCHAR); CREATE TYPE label AS ENUM (SELECT format_label(range) FROM range(%s))"
            .formatted(labelCount));
    String strings =
        "SELECT i, CASE WHEN i %% 7 > 0 THEN format_label(i %% %s) END AS v FROM range(20000) t(i)"
            .formatted(labelCount);
    String enums = "SELECT i, v::label AS v FROM (" + strings + ")";
    ExchangeSink sink =
        new ExchangeSink(
                engine.describeQuery(strings).stream().map(ExchangeColumn::of).toList(),
                List.of("i"))
            .withPartitionCount(3);
    BlockScanFunction function = new BlockScanFunction(engine, 0);
    try (RowType rowType = new RowType(engine, sink.columns())) {
      ExchangeOutput expected =
          writeRows(strings, sink, rowType, Reproducibility.NONE).description();
      enumIndexes = Set.of(1);
      ExchangeOutput actual = writeRows(enums, sink, rowType, Reproducibility.NONE).description();

      assertThat(
              engine
                  .describeQuery(ExchangeWriter.formatQuery(sink, enums, enumIndexes))
                  .get(1)
                  .type())
          .isNotEqualTo("VARCHAR");
      assertThat(actual.hasSameRows(expected)).isTrue();
      assertThat(actual.decodedBytes()).isEqualTo(expected.decodedBytes());
      function.runWithFile(
          rowType,
          writeFile(enums, sink, rowType),
          1,
          () ->
              assertThat(listRows(function.formatSelect(), "FROM r ORDER BY i"))
                  .isEqualTo(listRows(strings, "FROM r")));
    }
  }

  @ParameterizedTest
  @CsvSource({"false, 1, 16, 24", "true, 1, 32, 34", "true, 20, 16, 40"})
  void compressesOnlyVeryRepetitiveStringsWithinOneMachine(
      boolean isConfined, int repeatCount, long minimumRowBytes, long maximumRowBytes) {
    String sql =
        "SELECT i, repeat(md5(i::VARCHAR), %s) AS v FROM range(5000) t(i)".formatted(repeatCount);
    ExchangeSink sink = createSink(sql, 1);
    isConfinedToMachine = isConfined;
    try (RowType rowType = new RowType(engine, sink.columns())) {
      assertThat(
              writeRows(sql, sink, rowType, Reproducibility.SAME_ROWS).payload().getSizeBytes()
                  / 5000)
          .isBetween(minimumRowBytes, maximumRowBytes);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"range(n)", "{'a': [range(n)]}", "[{'x': x, 'y': x} FOR x IN range(n // 2)]"})
  void reportsListThatExceedsTheMemoryLimit(String value) throws IOException {
    for (int length : List.of(300_000, 3_000_000)) {
      String sql =
          "SELECT i, %s AS v FROM (SELECT range AS i, %d AS n FROM range(1))"
              .formatted(value, length);
      ExchangeSink sink = createSink(sql, 1);
      try (RowType writtenType = new RowType(engine, sink.columns());
          Engine consumer =
              new Engine(EngineSettings.of(directory, 1).withMemoryLimitBytes(24 << 20));
          RowType rowType = new RowType(consumer, sink.columns())) {
        BlockFile file = writeFile(sql, sink, writtenType);
        BlockScanFunction function = new BlockScanFunction(consumer, 0);
        Runnable statements =
            () ->
                assertThat(
                        consumer.query(
                            "SELECT count(v) " + function.formatSelect(), row -> row.getInt(1)))
                    .containsExactly(1);
        if (length == 300_000) {
          function.runWithFile(rowType, file, 1, statements);
        } else {
          assertThatThrownBy(() -> function.runWithFile(rowType, file, 1, statements))
              .hasMessageStartingWith("Out of Memory Error");
        }
      }
    }
  }

  @Test
  void keepsStringsThatAreLargerThanTheBuffer() throws IOException {
    assertRoundTrip(
        new BlockScanFunction(engine, 0),
        "SELECT i, repeat(md5(i::VARCHAR), 320000) AS v FROM range(4) t(i)",
        2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "FROM r WHERE i % 500 = 0",
        "FROM r WHERE i % 500 = 0 OR i // 2048 % 3 = 1",
        "SELECT i, lag(v, 3) OVER () || lead(v, 3) OVER () || first(v) OVER () AS v FROM r",
        "SELECT i, v FROM r JOIN range(0, 20000, 300) ON i = range ORDER BY i",
        "SELECT i % 3 AS i, first(v) || min(v) || median(v) AS v FROM r GROUP BY 1 ORDER BY 1",
        "FROM r ORDER BY v LIMIT 20"
      })
  void operatorsCopyTheStringsThatTheyKeepBeyondAChunk(String query) throws IOException {
    assertRoundTrip(
        new BlockScanFunction(engine, 0),
        "SELECT i, md5(i::VARCHAR) AS v FROM range(20000) t(i)",
        1,
        query);
  }

  @Test
  void digestDependsOnOrderOnlyIfConsumersMay() {
    String ascending = "SELECT i, [i::VARCHAR, NULL] AS v FROM range(5000) t(i)";
    String descending = ascending + " ORDER BY i DESC";
    assertThat(computeDigest(ascending, Reproducibility.SAME_ROWS))
        .isEqualTo(computeDigest(descending, Reproducibility.SAME_ROWS))
        .isNotEqualTo(computeDigest(ascending.replace("NULL", "''"), Reproducibility.SAME_ROWS));
    assertThat(computeDigest(ascending, Reproducibility.SAME_ORDER))
        .isEqualTo(
            computeDigest("FROM (" + descending + ") ORDER BY i", Reproducibility.SAME_ORDER))
        .isNotEqualTo(computeDigest(descending, Reproducibility.SAME_ORDER));
  }

  /** A stored plan of release 0.4.0 can have a salt. */
  @Test
  void repeatedRowsIncludeUniqueKeysThatHaveASalt() throws IOException {
    String sql = "SELECT i % 4900 AS i, (i % 7 = 0)::BIGINT * i AS v FROM range(5000) t(i)";
    ExchangeSink sink = createSink(sql, 1);
    BlockScanFunction function = new BlockScanFunction(engine, 99);
    try (RowType rowType = new RowType(engine, sink.columns());
        RepeatedRows rows = new RepeatedRows(rowType, 1, 100_000_000)) {
      BlockFile file = writeFile(sql, sink, rowType);
      assertThat(rows.loadRows(file, 0)).isTrue();
      List<String> expected = listRows(sql, "FROM r WHERE i < 100 OR v > 0");
      function.runWithHeapRows(
          rowType,
          file,
          rows,
          () ->
              assertThat(listRows(function.formatSelect(), "FROM r"))
                  .containsAll(expected)
                  .hasSizeLessThan(2500));
    }
  }

  @Test
  void linkageErrorOfAScanIsNoInvalidInput() {
    LinkageError error = new NoClassDefFoundError("Could not initialize class");
    Path failingPath =
        (Path)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Path.class},
                (proxy, method, arguments) -> {
                  throw error;
                });
    BlockScanFunction function = new BlockScanFunction(engine, 0);
    try (RowType rowType = new RowType(engine, createSink("SELECT 1 AS i, 1 AS v", 1).columns())) {
      assertThatThrownBy(
              () ->
                  function.runWithFile(
                      rowType,
                      new BlockFile(failingPath, 100, 1),
                      1,
                      () -> engine.execute(function.formatSelect())))
          .extracting(StagewriteException::getCodeOf, Throwable::getCause)
          .containsExactly(ErrorCode.FAILURE, error);
    }
  }

  private String computeDigest(String sql, Reproducibility reproducibility) {
    ExchangeSink sink = createSink(sql, 4);
    try (RowType rowType = new RowType(engine, sink.columns())) {
      return writeRows(sql, sink, rowType, reproducibility).description().digest();
    }
  }

  private void assertRoundTrip(BlockScanFunction function, String sql, int partitionCount)
      throws IOException {
    assertRoundTrip(
        function, sql, partitionCount, partitionCount > 1 ? "FROM r ORDER BY i" : "FROM r");
  }

  private void assertRoundTrip(
      BlockScanFunction function, String sql, int partitionCount, String query) throws IOException {
    ExchangeSink sink = createSink(sql, partitionCount);
    try (RowType rowType = new RowType(engine, sink.columns())) {
      List<String> expected = listRows(sql, query);
      function.runWithFile(
          rowType,
          writeFile(sql, sink, rowType),
          1,
          () -> assertThat(listRows(function.formatSelect(), query)).as(sql).isEqualTo(expected));
    }
  }

  private void assertSorted(BlockScanFunction function, String sql, String key) throws IOException {
    ExchangeSink sink = createSink(sql, 7);
    try (RowType rowType = new RowType(engine, sink.columns());
        SortedRows rows = new SortedRows(100_000_000)) {
      // The second load reuses the buffers of the first.
      assertThat(
              loadRows(
                  rows, function, rowType, writeFile(sql + " OFFSET 4000", sink, rowType), key))
          .isTrue();
      BlockFile file = writeFile(sql, sink, rowType);
      assertThat(loadRows(rows, function, rowType, file, key)).isTrue();
      List<String> expected = listRows(sql, "FROM r ORDER BY " + key + " DESC NULLS FIRST, i");
      function.runWithSortedRows(
          rowType,
          file,
          rows,
          () -> assertThat(listRows(function.formatSelect(), "FROM r")).isEqualTo(expected));
    }
  }

  private static boolean loadRows(
      SortedRows rows, BlockScanFunction function, RowType rowType, BlockFile file, String key) {
    String keySql = "create_sort_key(" + key + ", 'DESC NULLS FIRST', i, 'ASC NULLS LAST')";
    return rows.loadRows(
        rowType, file, consumer -> function.evaluateExpression(rowType, file, keySql, consumer));
  }

  private BlockFile writeFile(String sql, ExchangeSink sink, RowType rowType) throws IOException {
    ExchangeFile file = writeRows(sql, sink, rowType, Reproducibility.NONE);
    Path path = directory.resolve("blocks");
    try (FileChannel channel =
        FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      channel.write(file.payload().getBuffers().toArray(ByteBuffer[]::new));
    }
    return new BlockFile(path, file.payload().getSizeBytes(), file.rowCount());
  }

  private List<String> listRows(String sql, String query) {
    return engine.query(
        "WITH r AS ("
            + sql
            + ") SELECT concat_ws('|', i, md5(typeof(v)), v::VARCHAR) FROM ("
            + query
            + ")",
        row -> row.getString(1));
  }

  private static ExchangeSink createSink(String sql, int partitionCount) {
    return new ExchangeSink(
            List.of(
                new ExchangeColumn("i", "NULL::BIGINT"),
                new ExchangeColumn("v", "(SELECT v FROM (" + sql + ") LIMIT 0)")),
            List.of("i"))
        .withPartitionCount(partitionCount);
  }

  private ExchangeFile writeRows(
      String sql, ExchangeSink sink, RowType rowType, Reproducibility reproducibility) {
    try (ResultStream query =
        new ResultStream(engine, ExchangeWriter.formatQuery(sink, sql, enumIndexes))) {
      ExchangeWriter writer =
          new ExchangeWriter(
              new StagePlan(sql, "", List.of(), sink, 0, 0, reproducibility, true, StageHints.NONE),
              BatchDescription.EMPTY,
              scratchSpace,
              300_000,
              isConfinedToMachine);
      writers.add(writer);
      writer.writeRows(query, rowType, null);
      return writer.finishFile(false);
    }
  }
}
