package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A native stack overflow would end this JVM. */
class DeepQueryTest extends GuardedQueryTestBase {
  private static final int DEFAULT_STACK_SIZE_BYTES = 1 << 20;

  static Stream<String> listQueries() {
    return Stream.of(
        "SELECT id" + "+0".repeat(900) + " AS id FROM t",
        IntStream.range(0, 300)
                .mapToObj(index -> "c%d AS (FROM c%d)".formatted(index + 1, index))
                .collect(Collectors.joining(", ", "WITH c0 AS (FROM t), ", ""))
            + " FROM c300");
  }

  @ParameterizedTest
  @MethodSource("listQueries")
  void runsFromAThreadWithTheDefaultStack(String sql) throws Exception {
    fixture.addInput("t", "SELECT 7 AS id", 1);
    FutureTask<Boolean> task = new FutureTask<>(() -> assertRows(sql, "7"), true);
    new Thread(null, task, "caller", DEFAULT_STACK_SIZE_BYTES).start();
    assertThat(task.get()).isTrue();
  }
}
