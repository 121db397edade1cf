package dev.stagewrite.planner;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares seeded deduplications, with NULL and extreme keys, with a run on one engine. */
class RandomDeduplicationTest extends QueryTestBase {
  private static final List<String> PARTITION_KEYS = List.of("k", "s", "wide", "k, s", "k, f % 2");
  private static final List<String> SORT_KEYS =
      List.of("t", "extreme", "instant", "amount", "ratio", "v");

  static IntStream listSeeds() {
    return IntStream.range(0, 18);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void givesTheSingleMachineResult(int seed) {
    // The strings grow beyond the size of those in the first block, and differ only at their ends.
    fixture.addInput(
        "e",
        """
        SELECT v, nullif((hash(v) % 500)::BIGINT, 7) AS k, nullif((hash(v, 1) % 9)::INTEGER - 4, 2) AS t, v % 3 AS f,
          repeat('x', k % (20 + v // 5000 * 40)) || k % 3 AS s, k::DECIMAL(30, 0) * 18446744073709551616 AS wide,
          [-9223372036854775808, -1, 0, 9223372036854775807][1 + (hash(v, 2) % 5)::INTEGER]::BIGINT AS extreme,
          make_timestamp(t::BIGINT) AS instant, (t / 4)::DECIMAL(4, 2) AS amount, t::DOUBLE AS ratio
        FROM range(20000) r(v)""",
        2);
    Random random = new Random(seed * 1_000_003L);
    String sql =
        "SELECT v FROM e WHERE %s QUALIFY %s() OVER (PARTITION BY %s ORDER BY %s %s NULLS %s%s) = 1"
            .formatted(
                random.nextBoolean() ? "f <> 1" : "true",
                seed % 4 == 0 ? "rank" : "row_number",
                PARTITION_KEYS.get(seed % PARTITION_KEYS.size()),
                SORT_KEYS.get(seed % SORT_KEYS.size()),
                random.nextBoolean() ? "ASC" : "DESC",
                random.nextInt(3) == 0 ? "FIRST" : "LAST",
                seed % 4 == 0 ? "" : ", hash(v)");
    QueryFixture.assertDivided(fixture.runAndCompare(fixture.createRequest(sql), seed));
  }
}
