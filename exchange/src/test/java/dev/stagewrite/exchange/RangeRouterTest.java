package dev.stagewrite.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.ResultStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RangeRouterTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "hash(i)",
        "i % 2 = 0",
        "(hash(i) % 100)::SMALLINT - 50",
        "CASE WHEN i % 3 = 0 THEN md5(i::VARCHAR)[1:i % 33] END",
        "repeat('a long common prefix', 2) || hash(i)"
      })
  void assignsEachKeyToAPartitionWhoseBoundsEncloseIt(String value, @TempDir Path directory) {
    String sql =
        "SELECT create_sort_key("
            + value
            + ", 'DESC NULLS LAST', '', 'ASC NULLS LAST') AS k FROM range(5000) t(i)";
    try (Engine engine = new Engine(directory, 1);
        ResultStream query = new ResultStream(engine, sql)) {
      List<String> keys = engine.query("SELECT hex(k) FROM (" + sql + ")", row -> row.getString(1));
      for (int partitionCount : List.of(1, 2, 5, 128, 129)) {
        List<String> quantiles = keys.stream().limit(partitionCount).sorted().toList();
        List<Integer> partitions = routeKeys(query, quantiles);

        for (int row = 0; row < keys.size(); row++) {
          int partition = partitions.get(row);
          assertThat(keys.get(row))
              .isBetween(
                  partition == 0 ? "" : quantiles.get(partition),
                  partition == partitionCount - 1 ? "G" : quantiles.get(partition + 1));
        }
      }
    }
  }

  private static List<Integer> routeKeys(ResultStream query, List<String> quantiles) {
    RangeRouter router = new RangeRouter(quantiles, PartitionWindow.ofAll(quantiles.size()));
    List<Integer> partitions = new ArrayList<>();
    query.readChunks(
        (vectors, rowCount) -> {
          long[] positions = new long[rowCount];
          router.readPositions(vectors.apply(0), rowCount, positions);
          for (long position : positions) {
            partitions.add((int) (((position >>> 32) * quantiles.size()) >>> 32));
          }
        });
    return partitions;
  }
}
