package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.executor.BatchRunner;
import dev.stagewrite.executor.JobRunner;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.CheckRunner;
import dev.stagewrite.query.inspect.TableQuery;
import dev.stagewrite.query.inspect.TableVerifier;
import dev.stagewrite.sql.arithmetic.FormulaGenerator;
import dev.stagewrite.sql.arithmetic.FormulaGenerator.GeneratedQuery;
import dev.stagewrite.sql.arithmetic.Rational;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks exact arithmetic on every path that runs SQL. */
class ExactArithmeticTest extends GuardedQueryTestBase {
  private static final String AMOUNTS_SQL =
      "SELECT range AS id, (range * 0.01)::DECIMAL(18, 2) AS amount FROM range(3000)";

  /** No amount satisfies this, unless the quotient is a DOUBLE. */
  private static final String MISMATCH_CONDITION =
      "round(amount * 15 / 100, 2) <> round(amount * 0.15, 2)";

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("stagewrite.seed-count", 3));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void randomFormulasEqualTheirFractions(long seed) {
    FormulaGenerator generator = new FormulaGenerator(seed);
    fixture.addInput("t", generator.formatInput(), 3);
    Table input = publishRows(fixture.createRequest("FROM t"));
    for (int index = 0; index < 5; index++) {
      GeneratedQuery query = generator.createQuery();
      assertThat(queryRows(input, query.sql()))
          .as("query: %s", query.sql())
          .containsExactlyInAnyOrderElementsOf(query.expectedRows());
      Job job =
          fixture.openJob(
              fixture
                  .createRequest(query.sql())
                  .withBroadcastLimitBytes(index % 2 == 0 ? null : 0L));
      fixture.runJob(job, seed);
      QueryFixture.assertDivided(QueryPlan.of(job));
      assertThat(queryRows(job.getTable(), "FROM t"))
          .as("job: %s", query.sql())
          .containsExactlyInAnyOrderElementsOf(query.expectedRows());
      assertThat(
              new TableVerifier(fixture.getEnvironment())
                  .verifyTable(job.getTable().getLocation(), null, true)
                  .problems())
          .as("rerun: %s", query.sql())
          .isEmpty();
    }
  }

  @Test
  void sumsQuotientsWithVaryingDivisors() {
    fixture.addInput("t", AMOUNTS_SQL, 3);
    String[] expectedRows = new String[500];
    for (int bucket = 0; bucket < expectedRows.length; bucket++) {
      Rational smallSum = Rational.of(BigDecimal.ZERO);
      Rational largeSum = smallSum;
      for (long id = bucket; id < 3000; id += expectedRows.length) {
        smallSum =
            smallSum.add(
                new Rational(BigInteger.valueOf(id), BigInteger.valueOf(100 * (id % 6 + 1))));
        largeSum =
            largeSum.add(new Rational(BigInteger.valueOf(-id), BigInteger.valueOf(100 * (id + 7))));
      }
      expectedRows[bucket] =
          smallSum.toDecimal(2, RoundingMode.HALF_UP)
              + "|"
              + largeSum
                  .divide(Rational.of(BigDecimal.valueOf(6)))
                  .toDecimal(18, RoundingMode.HALF_UP);
    }
    assertRows(
        "SELECT sum(amount / (id % 6 + 1))::DECIMAL(18, 2) AS total, avg(-amount / (id + 7))::DECIMAL(38, 18) AS mean FROM t GROUP BY id % 500",
        expectedRows);
  }

  @Test
  void conditionsAreExact() {
    fixture.addInput("t", AMOUNTS_SQL, 3);
    QueryRequest request = fixture.createRequest("FROM t");
    Table table = publishRows(request);
    publishRows(
        QueryRequest.ofDelete(
            "delete", request.table(), MISMATCH_CONDITION + " OR amount / 0.05 = 82"));
    publishRows(
        QueryRequest.of(
                "replace",
                request.table(),
                "SELECT -id AS id, amount FROM t WHERE id = 30",
                request.inputs())
            .withWhere("amount / 0.1 = 3"));
    assertThat(
            queryRows(table, "SELECT count(*), min(id), count(*) FILTER (id IN (30, 410)) FROM t"))
        .containsExactly("2999|-30|0");
  }

  @Test
  void checksAreExact() {
    fixture.addInput("amounts", AMOUNTS_SQL, 1);
    Job job =
        fixture.openJob(
            fixture
                .createRequest("FROM amounts")
                .withChecks(
                    List.of(
                        "FROM t WHERE " + MISMATCH_CONDITION, "FROM t WHERE amount / 0.05 = 82")));
    try (BatchRunner runner = new BatchRunner(job, directory)) {
      JobRunner.runBatches(runner, JobRunner.resolveBatches(job, 0));
    }
    Committer committer = new Committer(job);
    CheckRunner.enableChecks(job, committer, new TableQuery(fixture.getEnvironment()), null);
    assertThatThrownBy(committer::commitJob)
        .hasMessageContaining("0.05 = 82")
        .hasMessageNotContaining(MISMATCH_CONDITION);
  }

  @Test
  void documentedRecipeComputesItsInvoice() throws IOException {
    fixture.addInput(
        "charges",
        "SELECT 1 AS invoice_id, 8.19 AS monthly_fee, 15 AS used_days, 30 AS month_days, 15 AS tax_percent",
        1);
    assertJobRows(
        "UTC",
        Files.readString(Path.of("../docs/money.md")).split("```(sql)?", -1)[1],
        "1|4.10|0.62|4.72");
  }
}
