package dev.stagewrite.sparktests;

import static dev.stagewrite.sparktests.TestSessions.collectSortedJson;
import static dev.stagewrite.sparktests.TestSessions.configureSession;
import static dev.stagewrite.sparktests.TestSessions.createWriter;
import static dev.stagewrite.sparktests.TestSessions.readTable;
import static dev.stagewrite.sparktests.TestSessions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.function.MapPartitionsFunction;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Observation;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.functions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which writes are published, skipped or refused. The session serializes with Kryo. */
final class WriteRulesTest {
  private static SparkSession rootSession;
  private final SparkSession spark = rootSession.newSession();
  @TempDir private Path table;
  @TempDir private Path directory;

  @BeforeAll
  static void startSession(@TempDir Path directory) {
    rootSession =
        configureSession("local[2,2]", directory)
            .config("spark.serializer", "org.apache.spark.serializer.KryoSerializer")
            .getOrCreate();
  }

  @AfterAll
  static void stopSession() {
    rootSession.stop();
  }

  @Test
  void publishesTheRetryOfAKilledAttempt() {
    MapPartitionsFunction<Long, Long> endWhenKilled =
        input -> {
          TaskContext context = TaskContext.get();
          if (context.attemptNumber() > 0) {
            return input;
          }
          SparkContext.getOrCreate().killTaskAttempt(context.taskAttemptId(), false, "preempted");
          waitUntil(context::isInterrupted);
          return Collections.emptyIterator();
        };
    appendRows(spark.range(0, 10, 1, 1).mapPartitions(endWhenKilled, Encoders.LONG()).toDF(), "a");
    assertThat(readTable(spark, table).count()).isEqualTo(10);
  }

  @Test
  void appendsOtherCaseUntypedNullsAndNumbersThatFit() {
    createWriter(
            spark.sql(
                "SELECT 1 AS id, 'a' AS note, array(named_struct('x', 1)) AS tags, map('k', 1) AS pairs, named_struct('y', 1.25::DECIMAL(30, 2)) AS price, 1.5F AS ratio"),
            "append")
        .partitionBy("id")
        .save(table.toString());
    String sql =
        " AS ID, NULL AS note, array() AS tags, map() AS pairs, named_struct('Y', -2.5) AS price, 3 AS ratio";
    appendRows(spark.sql("SELECT 2.0" + sql), "b");
    assertThatThrownBy(() -> appendRows(spark.sql("SELECT 2.5" + sql), "c"))
        .hasStackTraceContaining("Column 'id' has the value 2.5");
    assertThat(collectSortedJson(readTable(spark, table).where("id = 2")))
        .containsExactly(
            "{\"id\":2,\"tags\":[],\"pairs\":{},\"price\":{\"y\":-2.50},\"ratio\":3.0}");
  }

  @Test
  void refusesStoredChecksBeforeTheQueryRuns() {
    assertThatThrownBy(
            () ->
                createWriter(spark.range(1).toDF(), "append")
                    .option("property.stagewrite.check.positive", "FROM t WHERE id < 0")
                    .save(table.toString()))
        .hasMessageContaining("stored checks");
    assertThat(table.resolve("data")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"on time", "", "{} {}", "{\"a\": [1", "[\"\\ud800\"]", "+INF", "01"})
  void refusesOtherTextInJsonColumn(String text) {
    createJsonTable();

    assertThatThrownBy(() -> appendRows(selectPayloads(text, "{}"), "column"))
        .hasStackTraceContaining("Column 'payload' is declared JSON");
    assertThatThrownBy(() -> appendRows(selectPayloads("{}", text), "field"))
        .hasStackTraceContaining("Column 'events.element.body' is declared JSON");
    assertThat(readTable(spark, table).count()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {" {\"a\": [1.10, NaN,]}\n", "\"\\ud83d\\ude00\"", "1e999", "null"})
  void keepsTextOfJsonColumn(String text) {
    createJsonTable();

    appendRows(selectPayloads(text, text), "b");

    assertThat(readTable(spark, table).select("payload").as(Encoders.STRING()).collectAsList())
        .containsExactlyInAnyOrder("{}", text);
  }

  @Test
  void checksJsonColumnThatTheWriteDeclaresUnlessItRemovesTheDeclaration() {
    String option = "property.stagewrite.json-column.payload";
    Dataset<Row> rows = selectPayloads("on time", "{}");
    assertThatThrownBy(
            () -> createWriter(rows, "overwrite").option(option, "true").save(table.toString()))
        .hasStackTraceContaining("Column 'payload' is declared JSON");
    createJsonTable();

    createWriter(rows, "append").option(option, "false").save(table.toString());

    assertThat(readTable(spark, table).count()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1 AS id", "SELECT 1 AS payload"})
  void overwriteThatRemovesJsonColumnRemovesItsDeclaration(String sql) {
    createJsonTable();
    createWriter(spark.sql(sql), "overwrite").save(table.toString());

    createWriter(selectPayloads("on time", "late"), "overwrite").save(table.toString());

    assertThat(readTable(spark, table).select("payload").as(Encoders.STRING()).collectAsList())
        .containsExactly("on time");
  }

  private void createJsonTable() {
    createWriter(selectPayloads("{}", "{}"), "append")
        .option("property.stagewrite.json-column.payload", "true")
        .option("property.stagewrite.json-column.events.element.body", "true")
        .save(table.toString());
  }

  private Dataset<Row> selectPayloads(String payload, String body) {
    return spark
        .range(1)
        .select(
            functions.lit(payload).as("payload"),
            functions.array(functions.struct(functions.lit(body).as("body"))).as("events"));
  }

  @Test
  void findsNegativeZeroByAFilterOnZero() {
    appendRows(spark.range(0, 3, 1, 1).selectExpr("-0.1d * id AS discount"), "a");
    assertThat(readTable(spark, table).where("discount = 0").collectAsList()).hasSize(1);
  }

  @Test
  void refusesDynamicOverwritesThatWouldRemoveOrKeepWrongRows() {
    Dataset<Row> rows = spark.range(3).selectExpr("id", "timestamp_seconds(id) AS time");
    spark.conf().set("spark.sql.sources.partitionOverwriteMode", "dynamic");
    spark.conf().set("spark.sql.session.timeZone", "Asia/Singapore");
    assertThatThrownBy(
            () ->
                createWriter(rows, "overwrite")
                    .option("partition-by", "day(time)")
                    .save(table.toString()))
        .hasMessageContaining("adjacent local day");
    assertThatThrownBy(
            () ->
                createWriter(rows, "overwrite")
                    .option("partition-by", "bucket(2, id)")
                    .save(table.toString()))
        .hasMessageContaining("would keep its old rows");
    createWriter(rows, "overwrite").save(table.toString());
    assertThatThrownBy(() -> createWriter(rows.limit(1), "overwrite").save(table.toString()))
        .hasMessageContaining("would replace every row");
    assertThat(readTable(spark, table).count()).isEqualTo(3);
  }

  @Test
  void refusesAnOutdatedScanOfATableThatIsWrittenThroughALink() throws Exception {
    appendRows(spark.range(1).toDF(), "a");
    Dataset<Row> outdatedRows = readTable(spark, table);
    appendRows(spark.range(1, 2).toDF(), "b");
    Path link = Files.createSymbolicLink(directory.resolve("link"), table);
    assertThatThrownBy(() -> createWriter(outdatedRows, "overwrite").save(link.toString()))
        .hasMessageContaining("reads snapshots");
    assertThat(readTable(spark, table).count()).isEqualTo(2);
  }

  @Test
  void leavesSessionSettingsUnchangedAndReportsObservations() throws InterruptedException {
    Object settings = spark.conf().getAll();
    Observation observation = new Observation();
    appendRows(
        spark.range(3).toDF().observe(observation, functions.expr("count(*) AS row_count")), "a");
    assertThat((Object) spark.conf().getAll()).isEqualTo(settings);
    assertThat(observation.getAsJava()).containsEntry("row_count", 3L);
  }

  private void appendRows(Dataset<Row> rows, String jobId) {
    createWriter(rows, "append").option("job-id", jobId).save(table.toString());
  }
}
