package dev.stagewrite.planner;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.engine.RangeFunction;
import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.ExchangeRange;
import dev.stagewrite.plan.HotKeyRole;
import dev.stagewrite.plan.HotKeyVariants;
import dev.stagewrite.plan.JobStages;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.StageDecision;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.planner.request.QueryRequest;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares jobs over hot keys with one DuckDB. A limit of one byte for a single batch gives every
 * stage its plan for hot keys. The property {@code stagewrite.hot-key-rounds} adds random queries.
 */
class HotKeyTest {
  private static final int SLOT_COUNT = 12;
  private static final int ROUND_COUNT = Integer.getInteger("stagewrite.hot-key-rounds", 3);
  private static final String RUNNING_SUM_SQL =
      "SELECT id, hot, sum(id) OVER (PARTITION BY hot ORDER BY id) AS total FROM e";
  private static final List<String> KEYS = List.of("hot", "nulls", "few", "text", "hot, nulls");
  private static final List<String> PEER_ORDERS =
      List.of("day", "f DESC", "s NULLS FIRST, day DESC", "amount", "day // 100");
  private static final List<String> PEER_CALLS =
      List.of(
          "rank() OVER (#)",
          "dense_rank() OVER (#)",
          "percent_rank() OVER (#)",
          "cume_dist() OVER (#)",
          "sum(amount) OVER (#)",
          "avg(amount) OVER (#)",
          "avg(id * 7919) FILTER (day > 1) OVER (#)",
          "max(f) OVER (# RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)",
          "count(s) OVER (# RANGE CURRENT ROW)",
          "min(s) OVER (# GROUPS UNBOUNDED PRECEDING)",
          "bool_or(id % 500 = 0) OVER (#)",
          "count(*) OVER (# ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)");
  private static final List<String> ROW_CALLS =
      List.of(
          "row_number() OVER (#)",
          "ntile(7) OVER (#)",
          "lag(amount) OVER (#)",
          "lead(s, 40, 'none') OVER (#)",
          "lag(id, -2, day) OVER (#)",
          "sum(amount) OVER (# ROWS BETWEEN 5 PRECEDING AND 2 FOLLOWING EXCLUDE CURRENT ROW)",
          "median(id) OVER (# ROWS BETWEEN 300 PRECEDING AND 3 PRECEDING)",
          "sum(amount) OVER (# ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING)",
          "count(f) OVER (# ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING)",
          "first_value(amount) OVER (#)",
          "last_value(nullif(id % 50 = 0, false)::INTEGER * id IGNORE NULLS) OVER (#)",
          "last_value(s) OVER (# ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)");

  private static QueryFixture fixture;

  @BeforeAll
  static void createInputs(@TempDir Path directory) throws SQLException {
    fixture = new QueryFixture(directory);
    fixture.addInput(
        "e",
        """
        SELECT i * 7919 % 3001 AS id, (hash(i) % 1500)::BIGINT AS uniform,
          CASE WHEN hash(i, 1) % 10 < 4 THEN 7 ELSE uniform END AS hot,
          CASE WHEN hash(i, 2) % 10 >= 4 THEN uniform END AS nulls,
          i % 3 AS few, 'key ' || hot AS text, (hash(i, 3) % 4)::INTEGER AS day,
          ['a', 'A', 'a long text of many bytes', NULL][1 + i % 4] AS s,
          CASE WHEN i % 11 > 0 THEN ((hash(i, 4) % 2000)::INTEGER / 4 - 300)::DECIMAL(9, 2) END AS amount,
          ['0.0', '-0.0', 'nan', '-inf', '0.5', NULL][1 + i % 6]::DOUBLE AS f
        FROM range(3000) r(i)""",
        4);
    fixture.addInput(
        "d",
        "SELECT nullif(i * 13 % 1201, 5) // 2 * 7 % 1600 AS k, (i % 5)::INTEGER AS n FROM range(1201) r(i)",
        2);
  }

  @AfterAll
  static void closeFixture() throws SQLException {
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, k, n FROM d LEFT JOIN e ON k = hot",
        "SELECT id, k, n FROM d FULL JOIN e ON k = hot AND n > day",
        "SELECT a.id, b.id AS other FROM e a FULL JOIN e b ON a.nulls = b.nulls",
        "SELECT k, count(*) AS c, sum(amount) AS total FROM d JOIN e ON k = hot GROUP BY k",
        "SELECT nulls, count(n) AS c, median(id) AS m FROM e LEFT JOIN d ON k = nulls GROUP BY 1",
        "FROM d SEMI JOIN e ON k = hot",
        "FROM d ANTI JOIN e ON k = hot AND id < n * 2",
        "SELECT id FROM e a SEMI JOIN e b ON a.hot = b.hot AND b.id = a.id + 1 - b.day * a.day",
        "SELECT id, nulls IN (SELECT k FROM d) AS m FROM e",
        "SELECT a.id, hot IN (SELECT id % 9 * (hot % 8) FROM e UNION ALL SELECT hot + 0 * id FROM e WHERE day > 0) AS m FROM e a",
        "SELECT id, a.n, b.n AS m, rank() OVER (PARTITION BY hot ORDER BY id) AS r FROM e JOIN d a ON a.k = hot JOIN d b ON b.k = hot",
        "SELECT id FROM e QUALIFY row_number() OVER (PARTITION BY hot ORDER BY day, id) = 1",
        "FROM e QUALIFY row_number() OVER (PARTITION BY hot, nulls IS NULL AND hot <> 7, id * (hot <> 7)::INTEGER ORDER BY day, id) = 1",
        "FROM e QUALIFY rank() OVER (PARTITION BY nulls ORDER BY amount) = 1",
        "SELECT id FROM e QUALIFY dense_rank() OVER (PARTITION BY hot ORDER BY amount) <= 3",
        "SELECT DISTINCT ON (hot) hot, id FROM e ORDER BY hot, amount, id",
        "SELECT id, sum(amount) OVER w AS a, median(id) OVER w AS b FROM e WINDOW w AS (PARTITION BY hot)",
        "SELECT hot, row_number() OVER (PARTITION BY hot) AS r FROM e",
        "SELECT id, sum(id) OVER (w RANGE BETWEEN 9.5 PRECEDING AND 3 FOLLOWING EXCLUDE GROUP) AS a, median(id) OVER (w RANGE BETWEEN 1 FOLLOWING AND 20 FOLLOWING) AS b, rank() OVER w AS r FROM e WINDOW w AS (PARTITION BY hot ORDER BY amount DESC)",
        "SELECT id, count(*) OVER (PARTITION BY nulls ORDER BY DATE '2027-01-31' + (amount + 300)::INTEGER RANGE INTERVAL 1 MONTH PRECEDING) AS a, max(id) OVER (PARTITION BY nulls ORDER BY to_timestamp(id * 1000) RANGE BETWEEN CURRENT ROW AND INTERVAL '1 day 2 hours' FOLLOWING) AS b FROM e",
        "SELECT id, sum(id) OVER (PARTITION BY few ORDER BY 9000000000000000000 + id * 50 RANGE 400 PRECEDING) AS a FROM e",
        "SELECT hot, day, lag(day) OVER w AS a, lead(day, 3) OVER w AS b, row_number() OVER w AS r FROM e WINDOW w AS (PARTITION BY hot ORDER BY day)",
        "SELECT id, rank() OVER (PARTITION BY hot ORDER BY amount) AS r FROM e ORDER BY r",
        "SELECT nulls, count(DISTINCT id) AS a, count(DISTINCT s) AS b, max(f) AS c FROM e GROUP BY 1",
        "SELECT hot, median(id) AS a, quantile_cont(id, [0.1, 0.37, 1]) AS b, quantile_disc(id, 0.3) AS c, quantile_disc(id, -0.3::DOUBLE) AS d, count(*) AS n FROM e GROUP BY 1",
        "SELECT nulls, median(amount * 2) AS a, quantile_cont(amount * 4, 0.25) AS c, median(s) FILTER (day > 0) AS b FROM e GROUP BY 1",
        "SELECT few, median(DATE '2027-01-01' + id::INTEGER) AS a, quantile_cont(id, -0.31) AS b, count(DISTINCT day) AS n FROM e GROUP BY 1",
        "SELECT few, percentile_cont(0) WITHIN GROUP (ORDER BY id DESC) AS a, percentile_disc([0, 0.5]) WITHIN GROUP (ORDER BY id DESC) AS b, quantile_cont(id, [0, -0.5]) AS c FROM e GROUP BY 1",
        "SELECT few, percentile_disc(0.0) WITHIN GROUP (ORDER BY amount DESC) AS a, percentile_cont(0.0) WITHIN GROUP (ORDER BY amount DESC) AS b FROM e GROUP BY 1"
      })
  void dividesHotKeys(String sql) {
    assertThat(listHotStages(runQuery(sql, 1))).as("%s", sql).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, lag(amount, 2) OVER w AS a, avg(day) OVER (w ROWS 6 PRECEDING) AS b, median(day) OVER () AS c FROM e WINDOW w AS (ORDER BY f, id)",
        "SELECT median(f) AS a, quantile_cont(id, 0.99) AS b, quantile_disc(id, [0, 0.5]) AS c, sum(id) AS d FROM e",
        "SELECT median(id) AS a, quantile_disc(id, [0.1]) AS b FROM e WHERE id % 5000 = 4000"
      })
  void dividesWindowsAndQuantilesWithoutKeys(String sql) {
    assertThat(QueryPlan.of(runQuery(sql, 1)).stages())
        .anyMatch(stage -> stage.sql().contains(RangeFunction.NAME));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, rank() OVER (PARTITION BY uniform ORDER BY id) AS r FROM e",
        "SELECT id, n FROM e LEFT JOIN d ON k = hot",
        "SELECT a.id, b.id AS other FROM e a JOIN e b USING (nulls)"
      })
  void runsNoFurtherBatchWithoutAnUndividedKey(String sql) {
    Job job = runQuery(sql, 1);
    assertThat(QueryPlan.of(job).stages()).anyMatch(StagePlan::servesHotKeys);
    assertThat(listHotStages(job)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(id) AS a, count(DISTINCT id) AS b FROM e FULL JOIN (SELECT DISTINCT k FROM d) ON k = hot AND random() * k < 0.5 * hot",
        "SELECT few, epoch(median(to_hours(day * 240) + to_days((id % 50)::INTEGER))) AS a FROM e GROUP BY 1",
        "SELECT hot, quantile_disc(bin(id)::BIT, 0.3)::VARCHAR AS a FROM e GROUP BY 1",
        "SELECT id, sum(id) OVER (PARTITION BY hot ORDER BY id + 1000000000 RANGE 1.5::FLOAT PRECEDING) AS a FROM e"
      })
  void keepsKeysUndividedIfDivisionWouldChangeRows(String sql) {
    runQuery(sql, 1);
  }

  @Test
  void dividesHotKeysAndChecksTheirRowsInAnOverwriteWithACondition() {
    QueryRequest request = fixture.createRequest(RUNNING_SUM_SQL);
    assertThat(listHotStages(runRequest(request.withWhere("id >= 0"), 1))).isNotEmpty();
    assertThatThrownBy(
            () -> runRequest(fixture.createRequest(RUNNING_SUM_SQL).withWhere("hot <> 7"), 1))
        .hasMessageContaining("hot <> 7");
  }

  @Test
  void refusesAConsumerWhoseSqlChangedWithoutItsVariant() {
    List<StagePlan> stages = QueryPlan.of(runQuery(RUNNING_SUM_SQL, 1)).stages();
    StagePlan consumer = stages.get(stages.size() - 1);
    StagePlan changed = consumer.mapSql(sql -> sql + " LIMIT 1").withHotKeys(consumer.hotKeys());
    assertThatThrownBy(() -> HotKeyVariants.checkPairing(changed))
        .hasMessageContaining("has changed without its variant");
  }

  @Test
  void fixesTheBuildSideOnlyInTheStageThatSelectsBorderRows() {
    Job job = runQuery("SELECT lag(id) OVER (PARTITION BY hot ORDER BY id) AS a FROM e", 1);
    assertThat(QueryPlan.of(job).stages())
        .filteredOn(stage -> stage.hints().disabledOptimizers().contains("build_side_probe_side"))
        .extracting(StagePlan::description)
        .containsExactly("for hot keys: aggregate, inner join");
  }

  @ParameterizedTest
  @ValueSource(strings = {"PARTITION BY hot ORDER BY day", "PARTITION BY few", "ORDER BY s DESC"})
  void callsAgreeOnOneOrderOfPeers(String window) {
    runQuery(
        """
        SELECT count(p) AS a, sum(p * (r - 1)) - sum(id * r) FILTER (r <= n - 1) AS b,
          sum(x * (r + 90)) - sum(id * r) FILTER (r > 90) AS c
        FROM (SELECT id, lag(id) OVER w AS p, lead(id, 90) OVER w AS x, row_number() OVER w AS r,
            count(*) OVER (w ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) AS n
          FROM e WINDOW w AS (%s))"""
            .formatted(window),
        1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM e a SEMI JOIN e b ON a.hot = b.hot AND b.day <> a.day",
        "SELECT id FROM e a ANTI JOIN e b ON a.hot = b.hot AND b.amount > a.amount",
        "SELECT id FROM e a ANTI JOIN e b ON a.hot = b.hot AND b.f <= a.f AND b.s <> a.s",
        "FROM d SEMI JOIN e ON k = hot AND id + day < n * 200",
        "SELECT id FROM e a WHERE EXISTS (FROM e b WHERE b.hot = a.hot AND b.id <> a.id)",
        "SELECT id FROM e a WHERE NOT EXISTS (FROM e b WHERE b.hot = a.hot AND b.s < a.s)",
        "SELECT id, EXISTS (FROM e b WHERE b.hot = a.hot AND b.id > a.id + a.day) AS m FROM e a"
      })
  void listsNoPairsToTestWhetherAMatchExists(String sql) {
    Job job = runQuery(sql, 1);
    assertThat(listHotStages(job)).isNotEmpty();
    assertThat(QueryPlan.of(job).stages())
        .extracting(StagePlan::sql)
        .noneMatch(text -> text.contains("TYPE INNER"));
    assertThat(QueryPlan.of(job).stages())
        .filteredOn(stage -> stage.sql().matches("(?s).*TYPE (SEMI|ANTI).* ON [^()]* AND \\(.*"))
        .allMatch(stage -> stage.hints().disabledOptimizers().contains("build_side_probe_side"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"40 PRECEDING AND CURRENT ROW", "CURRENT ROW AND 40 FOLLOWING"})
  void sharesTheHeapsOfBorderRowsAmongTheKeysOfARange(String frame) {
    String sql =
        "SELECT id, sum(id) OVER (PARTITION BY hot ORDER BY id ROWS BETWEEN %s) AS a FROM e";
    assertThat(QueryPlan.of(runQuery(sql.formatted(frame), 1)).stages())
        .filteredOn(stage -> stage.sql().contains(", 40)"))
        .singleElement()
        .matches(stage -> stage.sql().matches("(?s).* GROUP BY \\w+\\).*"), "has one group key");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "hot, "})
  void collectsTheValuesOfAllFractionsInOneAggregate(String keys) {
    List<Double> fractions =
        IntStream.rangeClosed(0, 200).mapToObj(index -> index * 37 % 201 / 200.0).toList();
    String sql =
        "SELECT %squantile_cont(id, %s) AS a, quantile_disc(amount, %2$s) AS b, quantile_cont(amount * 4, [0.75, 0, 0.25]) AS c FROM e GROUP BY ALL";
    assertThat(QueryPlan.of(runQuery(sql.formatted(keys, fractions), 1)).stages())
        .anyMatch(stage -> stage.sql().contains(RangeFunction.NAME))
        .allMatch(stage -> stage.sql().split("FILTER", -1).length < 20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"hot", "repeat('x', 300) || hot"})
  void keepsBatchesNearTheirMedianSize(String key) {
    Job job =
        runQuery(
            "SELECT id, s, sum(id) OVER (PARTITION BY %s ORDER BY id) AS total FROM e"
                .formatted(key),
            1);
    StageDecision last = listHotStages(job).get(listHotStages(job).size() - 1);
    long[] sizes =
        last.listExchangeBatches().stream()
            .mapToLong(BatchDescription::sumSizeBytes)
            .sorted()
            .toArray();
    assertThat(sizes[sizes.length - 1]).isLessThan(3 * sizes[sizes.length / 2]);
    assertThat(sizes).hasSizeGreaterThan(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, k, n FROM e LEFT JOIN d ON k = hot AND day = 1",
        "SELECT id, k, n FROM d RIGHT JOIN e ON k = hot AND amount > 0 AND n > day",
        "SELECT id, k, n FROM d FULL JOIN e ON k = hot AND s < 'b' AND n % 2 = 0",
        "SELECT id FROM e ANTI JOIN d ON k = hot AND amount > 0",
        "SELECT id FROM e ANTI JOIN d ON k = hot AND abs(amount * 2 - day) > 100",
        "SELECT id, n FROM e LEFT JOIN d ON k = hot AND round(id / 8, 0) > day + 100",
        "SELECT id, n FROM e LEFT JOIN (FROM d WHERE k = 7) ON k = hot AND (hot - 7) * 4611686018427387904 + day = 1",
        "SELECT id, n FROM e LEFT JOIN (FROM d WHERE k = 7) ON k = hot AND if(hot = 7, '1', 'x')::INTEGER = day"
      })
  void makesAConditionOnAPreservedSideAKeyOfTheJoin(String sql) {
    assertThat(QueryPlan.of(runQuery(sql, 1)).stages())
        .extracting(StagePlan::sql)
        .anyMatch(text -> text.matches("(?s).* AND (_\\w+_match) = \\1_key.*"));
  }

  @Test
  void keepsTheInnerJoinOfAnExistsWithFewOuterRows() {
    String sql =
        "SELECT k FROM d WHERE n = 1 AND k % 7 = 0 AND EXISTS (FROM e WHERE hot = k AND day <> n)";
    assertThat(QueryPlan.of(runQuery(sql, 1)).stages())
        .extracting(StagePlan::sql)
        .anyMatch(text -> text.contains("TYPE INNER"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "FROM rules r WHERE EXISTS (FROM notes n WHERE n.code = r.code AND contains(note, word))",
        "FROM rules r WHERE NOT EXISTS (FROM notes n WHERE n.code = r.code AND contains(note, word))"
      })
  void exchangesNoInnerRowsForFewOuterRows(String sql, @TempDir Path directory)
      throws SQLException {
    try (QueryFixture inputs = new QueryFixture(directory)) {
      inputs.addInput("rules", "FROM (VALUES (0, 'damaged'), (1, 'abc')) v(code, word)", 1);
      inputs.addInput(
          "notes",
          "SELECT (i % 2)::INTEGER AS code, md5(i::VARCHAR) AS note FROM range(100000) r(i)",
          4);
      QueryPlanner planner = new QueryPlanner(inputs.getEnvironment(), SLOT_COUNT, 1);
      QueryRequest request = inputs.createRequest(sql).withBroadcastLimitBytes(100_000L);
      Job job = requireNonNull(planner.openJob(request).job());
      inputs.runJob(job, 1);
      inputs.assertSameRows(job.getTable(), sql);

      JobStages stages = new JobStages(job);
      long exchangedBytes =
          IntStream.range(0, stages.getPlan().stages().size())
              .mapToObj(stages::readDecision)
              .flatMap(decision -> decision.listExchangeBatches().stream())
              .mapToLong(BatchDescription::sumSizeBytes)
              .sum();
      QueryFixture.assertDivided(stages.getPlan());
      // The notes have 1.6 MB that cannot be compressed.
      assertThat(exchangedBytes).isLessThan(100_000);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"s = 'a' AND %s", "%s AND s = 'a'"})
  void keyOfAPreservedSideComputesNoArithmeticForAnExcludedRow(String conditions) {
    String sql =
        "SELECT id, n FROM e LEFT JOIN d ON k = hot AND " + conditions.formatted("id * 31 > day");
    assertThat(QueryPlan.of(runQuery(sql, 1)).stages())
        .extracting(StagePlan::sql)
        .filteredOn(text -> text.contains("TRY("))
        .isNotEmpty()
        .allMatch(text -> text.matches("(?s).*TRY\\(\\(CASE WHEN [^*]*'a'[^*]* THEN .*31.*"));
  }

  @Test
  void evaluatesOnlyValidCastsInTheKeyOfAPreservedSide() {
    String sql =
        "SELECT id, n FROM e LEFT JOIN (FROM d WHERE k = 7) ON k = hot AND if(hot = 7, '1', 'x')::INTEGER = day AND sqrt(8 - hot) > 0";
    assertThat(QueryPlan.of(runQuery(sql, 1)).stages())
        .extracting(StagePlan::sql)
        .filteredOn(text -> text.contains("TRY("))
        .isNotEmpty()
        .allMatch(text -> text.contains("TRY((CASE WHEN TRY_CAST("))
        .noneMatch(text -> text.contains("TRY_CAST('x'"))
        .noneMatch(text -> text.matches("(?s).*TRY\\(((?!IS TRUE\\), true).)*sqrt.*"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"year(moment) = 1970", "id % 7 = 0"})
  void keyOfAPreservedSideHasConditionThatCannotFail(String condition) {
    String sql =
        "SELECT id, n FROM (SELECT *, to_timestamp(id * 20000) AS moment FROM e) LEFT JOIN (FROM d WHERE k = 7) ON k = hot AND "
            + condition;
    assertThat(QueryPlan.of(runQuery(sql, 1)).stages())
        .extracting(StagePlan::sql)
        .anyMatch(text -> text.contains("_left_match"));
  }

  @Test
  void knownIssueKeyOfAPreservedSideHasConditionThatCanFail() {
    String sql = "SELECT id, n FROM e LEFT JOIN (FROM d WHERE k = 7) ON k = hot AND sqrt(id) > 9";
    List<String> stageSql =
        QueryPlan.of(runQuery(sql, 1)).stages().stream().map(StagePlan::sql).toList();

    assertThatThrownBy(() -> assertThat(stageSql).anyMatch(text -> text.contains("_left_match")))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void knownIssueKeyThatIsHotOnBothSidesIsDividedOnBoth() {
    String sql = "SELECT a.id, b.day FROM e a JOIN e b ON a.hot = b.hot AND a.id + b.id = 3000";
    List<BatchDescription> hotBatches =
        listHotStages(runQuery(sql, 1)).stream()
            .flatMap(
                stage ->
                    stage.listExchangeBatches().stream()
                        .filter(batch -> readsHotParts(stage, batch)))
            .toList();
    Map<String, Set<ExchangeRange>> rangesByView =
        hotBatches.stream()
            .flatMap(batch -> batch.ranges().entrySet().stream())
            .collect(groupingBy(Map.Entry::getKey, mapping(Map.Entry::getValue, toSet())));
    assertThat(hotBatches).hasSizeGreaterThan(1);
    assertThat(rangesByView).hasSize(2);

    // A view with one range is read whole by every batch.
    assertThatThrownBy(
            () -> assertThat(rangesByView.values()).allMatch(ranges -> ranges.size() > 1))
        .isInstanceOf(AssertionError.class);
  }

  private static boolean readsHotParts(StageDecision stage, BatchDescription batch) {
    HotKeyRole role = requireNonNull(stage.plan().hotKeys());
    return batch.ranges().keySet().stream()
        .flatMap(view -> role.findGroup(view).stream())
        .anyMatch(group -> group.selection() == HotKeyRole.Selection.HOT);
  }

  @Test
  void givesRangesNoSecondPlan() {
    assertThat(QueryPlan.of(runQuery("SELECT lag(id) OVER (ORDER BY id) AS a FROM e", 1)).stages())
        .noneMatch(stage -> stage.sql().contains("lag(") && stage.hotKeys() != null);
  }

  @Test
  void computesRandomWindowsAsOneMachineDoes() {
    for (int seed = 0; seed < ROUND_COUNT; seed++) {
      Random random = new Random(seed * 7919L);
      String keys = seed % 6 == 5 ? "" : "PARTITION BY " + chooseItem(random, KEYS);
      String order = keys + " ORDER BY " + chooseItem(random, PEER_ORDERS);
      StringJoiner items = new StringJoiner(", ", "SELECT id, ", " FROM e");
      for (int index = 0; index < 8; index++) {
        items.add(
            (index % 2 == 0
                    ? chooseItem(random, PEER_CALLS).replace("#", order)
                    : chooseItem(random, ROW_CALLS).replace("#", order + ", id"))
                + " AS c"
                + index);
      }
      Job job = runQuery(items.toString(), seed);
      assertThat(QueryPlan.of(job).stages())
          .as("%s", items)
          .anyMatch(stage -> stage.sql().contains(RangeFunction.NAME));
    }
  }

  private static String chooseItem(Random random, List<String> items) {
    return items.get(random.nextInt(items.size()));
  }

  private static Job runQuery(String sql, long seed) {
    return runRequest(fixture.createRequest(sql), seed);
  }

  private static Job runRequest(QueryRequest request, long seed) {
    QueryPlanner planner = new QueryPlanner(fixture.getEnvironment(), SLOT_COUNT, 1);
    Job job = requireNonNull(planner.openJob(request.withBroadcastLimitBytes(0L)).job());
    fixture.runJob(job, seed);
    fixture.assertSameRows(job.getTable(), request.sql());
    return job;
  }

  /** Returns the stages whose records have hot parts. */
  private static List<StageDecision> listHotStages(Job job) {
    JobStages stages = new JobStages(job);
    return IntStream.range(0, stages.getPlan().stages().size())
        .mapToObj(stages::readDecision)
        .filter(
            decision ->
                decision.plan().hotKeys() != null
                    && !decision.plan().hotKeys().hotParts().isEmpty())
        .toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "hot, "})
  void numbersTheValuesOfAllQuantilesInOneWindow(String keys) {
    String sql =
        "SELECT %smedian(id) AS a, median(uniform) FILTER (day > 0) AS b, quantile_cont(id * 2, [0.1, -0]) AS c, median(amount * 2) AS d,"
            + " median(s) AS e, quantile_disc(day, -0.3) AS g, median(nulls) AS h, count(*) AS n, sum(id) FILTER (few = 1) AS total,"
            + " count(DISTINCT day) AS days FROM e GROUP BY ALL";
    assertThat(QueryPlan.of(runQuery(sql.formatted(keys), 1)).stages())
        .filteredOn(stage -> stage.sql().contains(RangeFunction.NAME + "("))
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SEMI", "ANTI"})
  void matchesASampleBeforeAllRowsOfAKeyThatIsHotOnBothSides(String type) {
    String sql =
        "SELECT a.id, a.f::VARCHAR AS f FROM e a %s JOIN (SELECT hot, id * 8 + unnest(range(8)) AS n, day FROM e) b"
            + " ON a.hot = b.hot AND b.n > a.id * 9 AND b.day <> a.day";
    assertThat(listHotStages(runQuery(sql.formatted(type), 1)))
        .anyMatch(stage -> stage.plan().sql().matches("(?s).*hash\\([^()]*\\) % 1024 = 0.*"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"(amount / day)::INTEGER > 5", "floor(amount // day) > 5"})
  void keyOfAPreservedSideOmitsConditionThatFailsForAZeroDivisor(String condition) {
    String sql = "SELECT id, k FROM e LEFT JOIN (FROM d WHERE n > 0 AND k < 20) ON n = day AND ";
    assertThat(QueryPlan.of(runQuery(sql + condition, 1)).stages())
        .extracting(StagePlan::sql)
        .noneMatch(text -> text.contains("_match"));
  }
}
