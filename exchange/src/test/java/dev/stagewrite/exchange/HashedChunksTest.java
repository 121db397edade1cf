package dev.stagewrite.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.engine.ChunkSource;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.ResultStream;
import dev.stagewrite.exchange.block.BlockWriter;
import dev.stagewrite.plan.ExchangeColumn;
import dev.stagewrite.plan.ExchangeSink;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HashedChunksTest {
  @TempDir private Path directory;

  private static List<Long> listHashes(ChunkSource rows) {
    List<Long> hashes = new ArrayList<>();
    rows.readChunks(
        (vectors, rowCount) -> {
          long[] values = new long[rowCount];
          BlockWriter.KeyReader.HASHES.readPositions(vectors.apply(2), rowCount, values);
          Arrays.stream(values).forEach(hashes::add);
        });
    return hashes;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INTEGER     | 0    | n::INTEGER
          INTEGER     | 1000 | n::INTEGER
          BIGINT      | 0    | n * n * n
          BIGINT      | 1    | n
          BIGINT      | 977  | n * n * n
          BIGINT      | 0    | if(n < 0, -9223372036854775805 + n % 4, 9223372036854775807 - n)
          BIGINT      | 977  | if(n < 0, -9223372036854775805 + n % 4, 9223372036854775807 - n)
          INTEGER     | 1000 | if(n < 0, -2147483645 + n % 4, 2147483647 - n)::INTEGER
          DATE        | 0    | if(n < 0, '-infinity', 'infinity')::DATE
          TIMESTAMP   | 0    | if(n < 0, '-infinity', 'infinity')::TIMESTAMP
          DATE        | 0    | (make_date(0) + n::INTEGER)
          TIMESTAMP   | 0    | make_timestamp(n * 1000003)
          TIMESTAMPTZ | 0    | make_timestamptz(n * 1000003)
          """)
  void hashesEqualThoseOfTheQuery(String type, long period, String keySql) {
    ExchangeSink sink =
        new ExchangeSink(
                List.of(
                    ExchangeColumn.of(new Column("n", "BIGINT")),
                    ExchangeColumn.of(new Column("k", type))),
                List.of("k"))
            .withKeyPeriod(period);
    String sql =
        "SELECT n, if(n % 1001 = 0, NULL, " + keySql + ") AS k FROM range(-3000, 3000) r(n)";
    assertThat(HashedChunks.supportsSink(sink)).isTrue();
    try (Engine engine = new Engine(directory, 1);
        ResultStream expected = new ResultStream(engine, ExchangeWriter.formatQuery(sink, sql));
        ResultStream rows = new ResultStream(engine, sql)) {
      assertThat(listHashes(HashedChunks.addHashes(sink, rows)))
          .hasSize(6000)
          .isEqualTo(listHashes(expected));
    }
  }
}
