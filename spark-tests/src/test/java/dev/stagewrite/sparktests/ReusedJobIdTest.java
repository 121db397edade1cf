package dev.stagewrite.sparktests;

import static dev.stagewrite.sparktests.TestSessions.configureSession;
import static dev.stagewrite.sparktests.TestSessions.countFiles;
import static dev.stagewrite.sparktests.TestSessions.createWriter;
import static dev.stagewrite.sparktests.TestSessions.readMetadataTable;
import static dev.stagewrite.sparktests.TestSessions.readPointer;
import static dev.stagewrite.sparktests.TestSessions.readTable;
import static dev.stagewrite.sparktests.TestSessions.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.JobPlan;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.apache.spark.api.java.function.MapPartitionsFunction;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.functions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A write under a committed job id succeeds only if it has the published rows. */
final class ReusedJobIdTest {
  private static SparkSession spark;
  @TempDir private Path table;
  @TempDir private Path directory;

  @BeforeAll
  static void startSession(@TempDir Path directory) {
    spark = configureSession("local[2]", directory).getOrCreate();
  }

  @AfterAll
  static void stopSession() {
    spark.stop();
  }

  /** {@code #} stands for the day. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT # AS day, current_timestamp() AS a, localtimestamp() AS b, current_date() AS c, to_date(now()) AS d FROM range(2)",
        "SELECT * FROM VALUES (#, 'a', 1.5, array(1), now()) AS t(id, text, amount, ids, time)",
        "WITH a AS (SELECT id, now() AS time FROM range(4)) SELECT a.time, now() AS other, sum(a.id + #) AS total FROM a JOIN a AS b USING (id) GROUP BY 1, 2",
        "SELECT DISTINCT day, date(time) AS date, time FROM (SELECT # AS day, now() AS time UNION SELECT 0, now()) WHERE day > 0 ORDER BY day LIMIT 5",
        "WITH RECURSIVE t(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM t WHERE n < 2 + #) SELECT *, now() AS time FROM t"
      })
  void repeatsTheClockOfTheCommittedWrite(String sql) {
    assertOnlyRetryIsSkipped(day -> spark.sql(sql.replace("#", Integer.toString(day))));
  }

  /** The input gains a row that the committed clock would not select. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, now() AS loaded_at FROM events WHERE time <= now()",
        "SELECT count_if(time <= now()) AS event_count FROM events",
        "SELECT id, now() AS time FROM events WHERE time <= (SELECT max(now()) FROM range(1))",
        "WITH a AS (SELECT now() AS t), b AS (SELECT t + INTERVAL 0 DAY AS cutoff FROM a) SELECT id FROM b, b AS c JOIN events ON time <= c.cutoff",
        "SELECT id FROM events, (SELECT TIMESTAMP(NULL) AS cutoff UNION ALL SELECT now()) WHERE time <= cutoff",
        "SELECT id FROM events, VALUES (now()) AS t(cutoff) WHERE time <= cutoff",
        "SELECT id FROM events, (SELECT explode(array(now())) AS cutoff) WHERE time <= cutoff",
        "SELECT id FROM events, LATERAL (SELECT now() AS cutoff) WHERE time <= cutoff",
        "SELECT max(id * (1 - greatest(0, sign(unix_micros(time) - unix_micros(now()))))) AS id FROM events",
        "SELECT id FROM (SELECT id, time FROM events UNION ALL SELECT -1, now()) ORDER BY time LIMIT 2"
      })
  void selectsRowsByTheCurrentClock(String sql) {
    Dataset<Row> first = spark.range(1).withColumn("time", functions.lit(Instant.now()));
    assertOnlyRetryIsSkipped(
        day -> {
          first
              .union(spark.range(1, day).withColumn("time", functions.lit(Instant.now())))
              .createOrReplaceTempView("events");
          return spark.sql(sql);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"now() - timestamp_seconds(id)", "(SELECT max(now()) FROM range(2))"})
  void refusesTheRetryOfAClockThatIsNotAConstantColumn(String expression) {
    String sql = "SELECT STRING(" + expression + ") AS value FROM range(1)";
    appendRows(spark.sql(sql));
    assertRefused(spark.sql(sql));
  }

  @Test
  void writesTheCurrentTimeOfTheSessionsZoneAndTheRowsOfACache() {
    SparkSession session = spark.newSession();
    session.conf().set("spark.sql.session.timeZone", "Pacific/Kiritimati");
    Dataset<Row> cached = session.sql("SELECT now() AS cached_at FROM range(1)").cache();
    Instant cachedAt = cached.first().getInstant(0);
    appendRows(
        cached.selectExpr(
            "*",
            "now() AS time",
            "localtimestamp() = now()::TIMESTAMP_NTZ AND current_date() = DATE(now()) AS is_local"));
    Row row = readTable(spark, table).first();
    assertThat(row.getInstant(0)).isEqualTo(cachedAt);
    assertThat(row.getInstant(1)).isStrictlyBetween(cachedAt, Instant.now());
    assertThat(row.getBoolean(2)).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "(1, INT(NULL)) | (INT(NULL), 1)",
        "(0) | (INT(NULL))",
        "('') | (STRING(NULL))",
        "('ab', 'c') | ('a', 'bc')",
        "(1, 2), (3, 4) | (1, 4), (3, 2)",
        "(1), (1), (2) | (1), (2), (2)",
        "(1), (1) | (2), (2)",
        "(true) | (false)",
        "(1Y, 1S) | (1Y, 2S)",
        "(1Y, 1S) | (2Y, 1S)",
        "(1.5F) | (2.5F)",
        "(0D) | (DOUBLE('-0.0'))",
        "(1.25) | (1.26)",
        "(1.25::DECIMAL(38, 2)) | (1.26::DECIMAL(38, 2))",
        "(X'00') | (X'0000')",
        "(DATE '2027-01-01') | (DATE '2027-01-02')",
        "(array(1, 2)) | (array(2, 1))",
        "(array(array(1), array(2, 3))) | (array(array(1, 2), array(3)))",
        "(map(1, 2, 3, 4)) | (map(1, 4, 3, 2))",
        "(named_struct('x', INT(NULL))) | (NULL::STRUCT<x: INT>)"
      })
  void distinguishesSimilarRows(String first, String second) {
    assertOnlyRetryIsSkipped(day -> spark.sql("VALUES " + (day == 1 ? first : second)));
  }

  /** Another value would refuse the retry of every job that an earlier release committed. */
  @Test
  void keepsTheStoredHashFunction() {
    appendRows(
        spark.sql(
            "SELECT true AS a, 1Y AS b, 2S AS c, 3 AS d, 4L AS e, 5F AS f, 6D AS g, 7.5 AS h, 8.5::DECIMAL(38, 2) AS i, 'text' AS j, X'FF' AS k, array(1, NULL) AS l, map('k', named_struct('x', 1)) AS m"));
    assertThat(
            readMetadataTable(spark, table, "snapshots")
                .selectExpr("summary['stagewrite.content-digest']")
                .first()
                .getString(0))
        .startsWith("spark-xxh64 4d47371a3adec7ea ");
  }

  @Test
  void ignoresTheOrderOfRowsAndMapEntriesAndThePartitioning() {
    appendRows(spark.range(0, 99, 1, 1).selectExpr("id", "map(1, id, 2, 0) AS entries"));
    appendRows(spark.range(98, -1, -1, 7).selectExpr("id", "map(2, 0, 1, id) AS entries"));
    assertThat(readTable(spark, table).count()).isEqualTo(99);
  }

  @Test
  void comparesAnEmptyResult() {
    assertOnlyRetryIsSkipped(day -> spark.range(day - 1L).toDF());
  }

  @ParameterizedTest
  @ValueSource(strings = {"scan", "checkpoint", "rddShuffle", "cache"})
  void comparesTheContentOfARefilledPath(String form) {
    assertOnlyRetryIsSkipped(
        day -> {
          spark.range(day, day + 3L).write().mode("overwrite").parquet(directory + "/input");
          Dataset<Row> rows = spark.read().parquet(directory + "/input");
          return switch (form) {
            case "checkpoint" -> rows.localCheckpoint();
            case "rddShuffle" ->
                spark.createDataFrame(rows.javaRDD().repartition(3), rows.schema());
            case "cache" -> rows.dropDuplicates("id").cache();
            default -> rows;
          };
        });
  }

  @Test
  void comparesTheResultOfAFunctionOfWholePartitions() {
    MapPartitionsFunction<Long, Long> emitOneRow = ids -> List.of(1L).iterator();
    assertOnlyRetryIsSkipped(
        partitionCount ->
            spark
                .range(0, 12, 1, partitionCount)
                .mapPartitions(emitOneRow, Encoders.LONG())
                .toDF());
  }

  @ParameterizedTest
  @CsvSource({"uuid(),with other rows", "STRING(raise_error('input is missing')),input is missing"})
  void acceptsOtherRowsOrAFailingQueryOnlyWithSkip(String expression, String expectedMessage) {
    appendRows(spark.sql("SELECT uuid() AS key"));
    Dataset<Row> retry = spark.sql("SELECT " + expression + " AS key");
    assertThatThrownBy(() -> appendRows(retry))
        .hasMessageContainingAll("version 1", expectedMessage, "if-committed=skip");
    appendUnlessCommitted(retry);
    assertThatThrownBy(() -> appendUnlessCommitted(retry.toDF("other")))
        .hasMessageContainingAll("version 1", "other options");
    assertThat(readPointer(table)).startsWith("00001");
  }

  @Test
  void acceptsOtherColumnsAfterAFailedShuffleStage() {
    String query =
        "SELECT CAST(concat(id, '.5') AS %s) AS amount, count(*) AS total FROM range(3) GROUP BY 1";
    assertThatThrownBy(() -> appendRows(spark.sql(query.formatted("INT"))))
        .hasStackTraceContaining("CAST_INVALID_INPUT");
    appendRows(spark.sql(query.formatted("DECIMAL(9,2)")));
    assertThat(readTable(spark, table).count()).isEqualTo(3);
  }

  @Test
  void refusesTheIdOfASqlJob() throws Exception {
    runCommand(table, "run", "--mode=append", "--job-id=nightly", "--sql=SELECT 0::BIGINT AS id");
    assertThatThrownBy(() -> appendUnlessCommitted(spark.range(1).toDF()))
        .hasMessageContainingAll("version 1", "other options");
  }

  @Test
  void acceptsACommitWithoutADigestOnlyWithSkip() {
    Job job = openJobOfEarlierRelease();
    job.startAttempt(0).stageFragment();
    new Committer(job).commitJob();
    Dataset<Row> rows = spark.range(0).toDF();
    assertThatThrownBy(() -> appendRows(rows)).hasMessageContaining("version 2, without a digest");
    appendUnlessCommitted(rows);
    assertThatThrownBy(() -> appendUnlessCommitted(rows.toDF("other")))
        .hasMessageContaining("version 2, with other options");
    assertThat(readPointer(table)).startsWith("00002");
  }

  @Test
  void rerunsAnUnfinishedJobOfAnEarlierRelease() {
    openJobOfEarlierRelease();
    appendRows(spark.range(3).toDF());
    assertThat(readTable(spark, table).count()).isEqualTo(3);
  }

  /** Opens a job with the options that the connector of release 0.3.0 stored. */
  private Job openJobOfEarlierRelease() {
    createWriter(spark.range(0).toDF(), "append").option("job-id", "first").save(table.toString());
    Table target = Table.at(Environment.fromVariables(System.getenv()), Location.of(table));
    JobPlan plan = Job.load(target, "first").getPlan();
    Map<String, String> options = new HashMap<>(plan.options());
    options.put("queryDigest", "0".repeat(64));
    return new JobOpener(target)
        .openJob("nightly", options, head -> JobDefinition.of(plan.mode(), plan.definition(), 1))
        .job();
  }

  @Test
  void comparesAfterTheLossOfTheStateAndAfterExpiryAndCleanup() throws Exception {
    appendRows(spark.range(1).toDF());
    Files.delete(table.resolve("_states/nightly/state"));
    assertOnlyRetryIsSkipped(day -> spark.range(day - 1L, day).toDF());
    createWriter(spark.range(5).toDF(), "overwrite").save(table.toString());
    runCommand(table, "expire", "--older-than=0s", "--retain-last=1");
    runCommand(table, "gc");
    assertThat(countFiles(table.resolve("_jobs/nightly"), "plan")).isZero();
    assertOnlyRetryIsSkipped(day -> spark.range(day - 1L, day).toDF());
    assertThat(readTable(spark, table).count()).isEqualTo(5);
  }

  @ParameterizedTest
  @CsvSource({"compare,now()", "skip,uuid()"})
  void replaysACommittedMicroBatchOfAStatefulStream(String ifCommitted, String expression)
      throws Exception {
    spark.range(10).write().parquet(directory + "/input");
    Dataset<Row> stream =
        spark.readStream().schema("id long").parquet(directory + "/input").dropDuplicates("id");
    AtomicInteger callCount = new AtomicInteger();
    VoidFunction2<Dataset<Row>, Long> writer =
        (rows, batchId) -> {
          createWriter(rows.selectExpr("id", expression + " AS value"), "append")
              .option("job-id", "stream-" + batchId)
              .option("if-committed", ifCommitted)
              .save(table.toString());
          if (callCount.incrementAndGet() == 1) {
            throw new IllegalStateException("Failed after the commit");
          }
        };
    Path checkpoint = directory.resolve("checkpoint");
    assertThatThrownBy(() -> TestSessions.runStream(stream, checkpoint, writer))
        .hasStackTraceContaining("Failed after the commit");
    spark.range(15).write().mode("append").parquet(directory + "/input");
    TestSessions.runStream(stream, checkpoint, writer);
    assertThat(readTable(spark, table).count()).isEqualTo(15);
  }

  @Test
  void acceptsACorrectedQueryForAnUnfinishedJob() {
    assertThatThrownBy(() -> appendRows(spark.range(3).where("assert_true(id < 1) IS NULL").toDF()))
        .hasStackTraceContaining("is not true");
    assertOnlyRetryIsSkipped(day -> spark.range(day).toDF());
  }

  @Test
  void skipsTheRetryOfADynamicOverwriteThatCreatedItsTable() {
    for (int attempt = 0; attempt < 2; attempt++) {
      createWriter(spark.range(3).toDF(), "overwrite")
          .option("partitionOverwriteMode", "dynamic")
          .option("job-id", "nightly")
          .save(table.toString());
    }
    assertThat(readPointer(table)).startsWith("00001");
  }

  private void assertOnlyRetryIsSkipped(IntFunction<Dataset<Row>> queryOfDay) {
    appendRows(queryOfDay.apply(1));
    appendRows(queryOfDay.apply(1));
    assertRefused(queryOfDay.apply(2));
  }

  private void assertRefused(Dataset<Row> rows) {
    String pointer = readPointer(table);
    assertThatThrownBy(() -> appendRows(rows))
        .hasMessageContaining("committed as version 1, with other rows");
    assertThat(readPointer(table)).isEqualTo(pointer);
  }

  private void appendUnlessCommitted(Dataset<Row> rows) {
    createWriter(rows, "append")
        .option("job-id", "nightly")
        .option("if-committed", "skip")
        .save(table.toString());
  }

  private void appendRows(Dataset<Row> rows) {
    createWriter(rows, "append").option("job-id", "nightly").save(table.toString());
  }
}
