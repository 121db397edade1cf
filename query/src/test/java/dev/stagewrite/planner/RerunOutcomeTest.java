package dev.stagewrite.planner;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.TableVerifier;
import dev.stagewrite.query.inspect.VerificationReport;
import dev.stagewrite.query.inspect.VerificationReport.RerunOutcome;
import dev.stagewrite.sql.order.UndeterminedOperators;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RerunOutcomeTest extends GuardedQueryTestBase {
  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT k, sum(id), avg(id * 1.5), count(DISTINCT id), median(id / 7) FROM t GROUP BY k =>
          SELECT first(id), (SELECT max(k) FROM t) FROM t o WHERE EXISTS (FROM t WHERE id = o.k) =>
          SELECT rank() OVER (ORDER BY k), sum(id) OVER (ORDER BY k), row_number() OVER () FROM t =>
          FROM t UNION ALL FROM t LIMIT 3 =>
          SELECT sum(id / 7) FROM t => sum of floating-point numbers
          SELECT any_value(a.id) FROM t a JOIN t USING (k) => any_value of rows without an order
          SELECT first(#1), count(*) FROM (SELECT DISTINCT k + 1 FROM t) => first of rows without an order
          SELECT k FROM t GROUP BY k LIMIT 1 => LIMIT of rows without an order
          FROM t ORDER BY k LIMIT 1 => LIMIT among ties
          FROM t QUALIFY row_number() OVER (PARTITION BY k ORDER BY id) = 1 => row_number among ties
          SELECT sum(id) OVER (ORDER BY k ROWS 1 PRECEDING) FROM t => sum among ties
          SELECT DISTINCT ON (k) id FROM t ORDER BY k => DISTINCT ON among ties
          SELECT list(id ORDER BY k) FROM t => list among ties
          SELECT arg_max(id, k) FROM t => arg_max
          FROM t a ASOF JOIN t b ON a.k >= b.k => ASOF JOIN among ties
          FROM t USING SAMPLE 3 => SAMPLE
          SELECT uuid() => uuid
          SELECT id FROM (SELECT id, uuid() FROM t) =>
          SELECT id FROM (SELECT id, random() AS r FROM t) WHERE r < 0.5 => random
          SELECT count(*) FROM (SELECT DISTINCT random() < 0.5 FROM t) => random
          SELECT count(*) FROM (SELECT random() < 0.5 FROM t UNION SELECT true) => random
          FROM t o WHERE EXISTS (FROM t WHERE id = o.k LIMIT 1) =>
          SELECT (SELECT id FROM t WHERE k = o.k ORDER BY id % 2 LIMIT 1) FROM t o => LIMIT among ties
          SELECT id, count(*) OVER () FROM t LIMIT 3 => LIMIT of rows without an order
          SELECT last(id) FROM (FROM t QUALIFY k > avg(k) OVER ()) => last of rows without an order
          SELECT id, row_number() OVER () FROM t LIMIT 3 =>
          SELECT DISTINCT k::VARCHAR COLLATE nocase FROM t => COLLATE nocase
          """)
  void namesTheUndeterminedOperator(String sql, @Nullable String expectedOperator) {
    try (Engine engine = new Engine(directory, 1)) {
      engine.execute("CREATE TABLE t (id BIGINT, k BIGINT)");
      assertThat(UndeterminedOperators.listOperators(engine, sql))
          .isEqualTo(Stream.ofNullable(expectedOperator).toList());
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      textBlock =
          """
          SELECT sum(round(100 / range, 2))::DECIMAL(18, 2) AS total FROM range(1, 9) =>
          SELECT round(s, 2) AS total FROM (SELECT avg(100 / range) AS s FROM range(1, 9)) =>
          WITH c AS (SELECT sum(range / 7) AS s FROM range(9)) SELECT round(a.s + b.s, 2) AS total FROM c a, c b =>
          SELECT round(sum(100 / range) OVER (), 2) AS total FROM range(1, 9) =>
          SELECT sum(round(100 / range, 2)) AS total FROM range(1, 9) => sum of floating-point numbers
          """)
  void exactSumsOfQuotientsAreDetermined(String sql, @Nullable String expectedOperator) {
    assertThat(
            requireNonNull(verifyRows(sql, stageSql -> stageSql).rerun()).undeterminedOperators())
        .isEqualTo(Stream.ofNullable(expectedOperator).toList());
  }

  @Test
  void equalRowsAreValidWhateverTheOperators() {
    VerificationReport report = verifyRows("FROM range(5) ORDER BY 1 LIMIT 2", sql -> sql);

    assertThat(requireNonNull(report.requireValid().rerun()).outcome())
        .isEqualTo(RerunOutcome.EQUAL);
  }

  @Test
  void otherRowsOfAnUndeterminedQueryHaveTheirOwnExitCode() {
    VerificationReport report = verifyRows("SELECT uuid() AS id", sql -> sql);

    assertFailure(report, RerunOutcome.NOT_DETERMINED, 8, "does not determine the result of: uuid");
    assertThat(report.problems()).isEmpty();
  }

  @Test
  void otherRowsOfADeterminedQueryAreAMismatch() {
    VerificationReport report =
        verifyRows(
            "SELECT sum(range)::BIGINT AS total FROM range(777)", sql -> sql.replace("777", "778"));

    assertFailure(report, RerunOutcome.MISMATCH, 6, "its unsplit query gives rowCount=1");
  }

  private static void assertFailure(
      VerificationReport report,
      RerunOutcome expectedOutcome,
      int expectedExitCode,
      String messagePart) {
    assertThat(requireNonNull(report.rerun()).outcome()).isEqualTo(expectedOutcome);
    assertThat(report.isValid()).isFalse();
    assertThatThrownBy(report::requireValid)
        .hasMessageContaining(messagePart)
        .isInstanceOfSatisfying(
            StagewriteException.class,
            e -> assertThat(e.getCode().getExitCode()).isEqualTo(expectedExitCode));
  }

  /** Publishes {@code sql} with {@code stageEditor} applied to the SQL of each stage. */
  private VerificationReport verifyRows(String sql, UnaryOperator<String> stageEditor) {
    QueryRequest request = fixture.createRequest(sql);
    JobDefinition definition =
        new QueryPlanner(fixture.getEnvironment(), 1).defineJob(request, Optional.empty());
    definition
        .producer()
        .get("stages")
        .forEach(
            stage -> ((ObjectNode) stage).put("sql", stageEditor.apply(stage.get("sql").asText())));
    fixture.runJob(
        requireNonNull(
            new JobOpener(Table.at(fixture.getEnvironment(), request.table()))
                .openDerivedJob(request.jobId(), request.toOptions(), head -> definition)
                .job()),
        1);
    return new TableVerifier(fixture.getEnvironment()).verifyTable(request.table(), null, true);
  }
}
