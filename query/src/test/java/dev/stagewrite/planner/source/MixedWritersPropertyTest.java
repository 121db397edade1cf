package dev.stagewrite.planner.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.input.InputSplitter;
import dev.stagewrite.input.PinnedInput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.parquet.example.data.simple.NanoTime;
import org.junit.jupiter.api.Test;

/** Files of several writers and schemas give their rows in input order, whatever the batch size. */
class MixedWritersPropertyTest extends InputTestBase {
  private static final int FILE_COUNT = 300;

  @Test
  void keepsValuesAndInputOrder() throws IOException {
    List<Path> templates =
        List.of(
            fixture.writeParquet(
                "duckdb", "SELECT 0::BIGINT AS writer, [1] AS list, to_timestamp(1) AS t"),
            fixture.writeParquet(
                "reordered",
                "SELECT '1970-01-01 00:00:01.0000009+00'::TIMESTAMPTZ_NS AS T, [1::TINYINT] AS list, 1 AS writer"),
            fixture.writeGroups(
                "hive",
                "required int64 writer; repeated int32 list; optional int96 t;",
                List.of(
                    row ->
                        row.append("writer", 2L)
                            .append("list", 1)
                            .append("t", new NanoTime(2_440_588, 1_000_000_000)))),
            fixture.writeGroups(
                "avro",
                "optional int64 writer; optional group list (LIST) { repeated int32 array; } required int64 t (TIMESTAMP(MILLIS,true));",
                List.of(
                    row ->
                        row.append("writer", 3L).append("t", 1000L).addGroup("list").add(0, 1))));
    int[] writers = new Random(1).ints(FILE_COUNT, 0, templates.size()).toArray();
    for (int index = 0; index < FILE_COUNT; index++) {
      fixture.writeFile(
          "in/n=" + (1000 + index) + "/0.parquet",
          Files.readAllBytes(templates.get(writers[index])));
    }
    String expected =
        IntStream.range(0, FILE_COUNT)
            .mapToObj(
                index ->
                    (1000 + index)
                        + " "
                        + writers[index]
                        + " [1] "
                        + (writers[index] == 1 ? 1_000_000_900 : 1_000_000_000))
            .collect(Collectors.joining(","));
    PinnedInput input = fixture.openInput("in").pinInput(List.of());
    String sql =
        "SELECT string_agg(concat_ws(' ', n, writer, list::TEXT, epoch_ns(t))) FROM t GROUP BY list";
    for (long batchSizeBytes : List.of(10_000L, 1L << 30)) {
      assertThat(
              InputSplitter.splitFiles(input.files(), batchSizeBytes).stream()
                  .flatMap(
                      files ->
                          fixture
                              .readRows(input.withFiles(files), input.listColumnNames(), sql)
                              .stream())
                  .collect(Collectors.joining(",")))
          .isEqualTo(expected);
    }
  }
}
