package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.query.inspect.TableQuery;
import dev.stagewrite.query.inspect.TableVerifier;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares random date expressions with java.time, for instants near a change of the UTC offset.
 * Each runs in a job, in its rerun and in a local query.
 */
class RandomCalendarTest extends GuardedQueryTestBase {
  private static final int ROW_COUNT = 120;
  private static final int EXPRESSION_COUNT = 16;

  /** An expression, and its value for the instant of a row. */
  private record Term<T>(String sql, Function<ZonedDateTime, T> evaluator) {
    <R> Term<R> applyFunction(String template, Function<T, R> function) {
      return new Term<>(template.formatted(sql), evaluator.andThen(function));
    }

    <R> Term<R> applyFunction(String template, Term<T> other, BiFunction<T, T, R> function) {
      return new Term<>(
          template.formatted(sql, other.sql),
          row -> function.apply(evaluator.apply(row), other.evaluator.apply(row)));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "1, UTC",
    "2, Europe/Berlin",
    "3, Europe/Berlin",
    "4, America/New_York",
    "5, America/Sao_Paulo",
    "6, Australia/Adelaide",
    "7, Asia/Kathmandu"
  })
  void matchesJavaTime(long seed, ZoneId zone) {
    Random random = new Random(seed);
    List<Instant> instants =
        Stream.generate(() -> createInstant(random, zone)).limit(ROW_COUNT).toList();
    List<Term<Long>> terms =
        Stream.generate(() -> createNumber(random)).limit(EXPRESSION_COUNT).toList();
    fixture.addInput(
        "events",
        "SELECT z, {'times': [z]} AS s FROM (SELECT unnest(%s)::TIMESTAMPTZ AS z)"
            .formatted(Sql.quoteList(instants)),
        2);
    String values = terms.stream().map(Term::sql).toList() + "::VARCHAR";
    List<String> expectedRows =
        instants.stream()
            .map(
                instant ->
                    terms.stream()
                        .map(term -> term.evaluator().apply(instant.atZone(zone)))
                        .toList()
                        .toString())
            .toList();

    Job job =
        fixture.openJob(
            fixture
                .createRequest("SELECT *, " + values + " AS result FROM events")
                .withTimeZone(zone.getId()));
    QueryFixture.assertDivided(QueryPlan.of(job));
    fixture.runJob(job, seed);

    assertThat(queryRows(job.getTable(), "SELECT result FROM t"))
        .as("job: %s", values)
        .containsExactlyInAnyOrderElementsOf(expectedRows);
    assertThat(
            new TableVerifier(fixture.getEnvironment())
                .verifyTable(job.getTable().getLocation(), null, true)
                .problems())
        .isEmpty();
    assertThat(queryInJobSession(job, "SELECT " + values + " AS local FROM job_version"))
        .as("local query: %s", values)
        .containsExactlyInAnyOrderElementsOf(expectedRows);
  }

  private List<String> queryInJobSession(Job job, String sql) {
    return new TableQuery(fixture.getEnvironment())
            .runLocally(
                TableQuery.inspectJob(job.getTable(), job.getId(), ROW_COUNT)
                    .toRequest(job.getTable(), sql),
                Long.MAX_VALUE)
            .orElseThrow()
            .rows()
            .stream()
            .map(row -> String.valueOf(row.get("local")))
            .toList();
  }

  /** Returns an instant within 2 or 50 hours of an offset transition from 2015 to 2018. */
  private static Instant createInstant(Random random, ZoneId zone) {
    Instant start =
        Instant.parse("2015-01-01T00:00:00Z").plus(random.nextInt(1200), ChronoUnit.DAYS);
    ZoneOffsetTransition transition = zone.getRules().nextTransition(start);
    long radiusMicros = Duration.ofHours(random.nextBoolean() ? 2 : 50).toNanos() / 1000;
    return (transition == null ? start : transition.getInstant())
        .plus(random.nextLong(-radiusMicros, radiusMicros), ChronoUnit.MICROS);
  }

  private static Term<Long> createNumber(Random random) {
    Term<ZonedDateTime> start = createTime(random, random.nextInt(4));
    Term<ZonedDateTime> end = createTime(random, 2);
    return switch (random.nextInt(5)) {
      case 0 ->
          start.applyFunction(
              "date_diff('hour', %s, %s)",
              end,
              (first, second) ->
                  ChronoUnit.HOURS.between(
                      first.truncatedTo(ChronoUnit.HOURS), second.truncatedTo(ChronoUnit.HOURS)));
      case 1 ->
          start.applyFunction(
              "date_diff('day', %s, %s)",
              end,
              (first, second) ->
                  ChronoUnit.DAYS.between(first.toLocalDate(), second.toLocalDate()));
      case 2 ->
          start.applyFunction(
              "(%s::DATE - DATE '1970-01-01')", time -> time.toLocalDate().toEpochDay());
      default ->
          start.applyFunction(
              "epoch_us(%s)", time -> ChronoUnit.MICROS.between(Instant.EPOCH, time));
    };
  }

  private static Term<ZonedDateTime> createTime(Random random, int depth) {
    if (depth == 0) {
      return new Term<>(random.nextBoolean() ? "z" : "s.times[1]", row -> row);
    }
    Term<ZonedDateTime> operand = createTime(random, depth - 1);
    int months = random.nextInt(-1, 2);
    int minutes = random.nextInt(-200, 200);
    return switch (random.nextInt(6)) {
      case 0 ->
          operand.applyFunction(
              "date_trunc('hour', %s)", time -> time.truncatedTo(ChronoUnit.HOURS));
      case 1 ->
          operand.applyFunction(
              "list_transform([%s], lambda x: date_trunc('minute', x))[1]",
              time -> time.truncatedTo(ChronoUnit.MINUTES));
      case 2 ->
          operand.applyFunction(
              "(%s + to_minutes(" + minutes + "))", time -> time.plusMinutes(minutes));
      case 3 ->
          operand.applyFunction(
              "(%s + INTERVAL '" + months + " months " + minutes + " minutes')",
              time -> addMonths(time, months).plusMinutes(minutes));
      case 4 ->
          operand.applyFunction(
              "(%s - (to_months(" + months + ") + to_minutes(" + minutes + ")))",
              time -> addMonths(time, -months).minusMinutes(minutes));
      default ->
          operand.applyFunction(
              "greatest(%s, %s)",
              createTime(random, depth - 1),
              (first, second) -> first.isAfter(second) ? first : second);
    };
  }

  /** DuckDB resolves an ambiguous local time to its second occurrence. */
  private static ZonedDateTime addMonths(ZonedDateTime time, int months) {
    return months == 0 ? time : time.plusMonths(months).withLaterOffsetAtOverlap();
  }
}
