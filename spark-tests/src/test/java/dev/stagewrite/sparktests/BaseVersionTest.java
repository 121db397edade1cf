package dev.stagewrite.sparktests;

import static dev.stagewrite.sparktests.TestSessions.configureSession;
import static dev.stagewrite.sparktests.TestSessions.createWriter;
import static dev.stagewrite.sparktests.TestSessions.readMetadataTable;
import static dev.stagewrite.sparktests.TestSessions.readPointer;
import static dev.stagewrite.sparktests.TestSessions.readTable;
import static dev.stagewrite.sparktests.TestSessions.runCommand;
import static dev.stagewrite.sparktests.TestSessions.runOnOtherThread;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import org.apache.spark.SparkContext;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.function.ForeachFunction;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.functions;
import org.apache.spark.util.LongAccumulator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A write must not replace or ignore a commit that its application may not have read. */
final class BaseVersionTest {
  private static SparkSession spark;
  @TempDir private static Path sessionDirectory;
  @TempDir private Path table;
  @TempDir private Path inputDirectory;

  @BeforeAll
  static void startSession() {
    spark = configureSession("local[1]", sessionDirectory).getOrCreate();
    spark.sparkContext().setCheckpointDir(sessionDirectory.resolve("checkpoints").toString());
  }

  @AfterAll
  static void stopSession() {
    spark.stop();
  }

  @BeforeEach
  void createTable() {
    appendId(0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "literal",
        "accumulator",
        "script",
        "collect",
        "cachedCollect",
        "rddCollect",
        "fileCollect",
        "rdd",
        "fileRdd",
        "emptyShuffleRdd",
        "checkpoint",
        "lazyCheckpoint",
        "nestedCheckpoint",
        "broadcastRdd",
        "broadcastPythonRdd",
        "pythonRddCollect",
        "files"
      })
  void keepsAnotherThreadsAppendAlsoInARetry(String form) {
    Dataset<Row> outdated = readIndirectly(form);
    runOnOtherThread(() -> appendId(1));
    assertRefused(outdated, 2);
    assertRefused(outdated, 2);
    assertThat(readPointer(table)).startsWith("00002");
  }

  @ParameterizedTest
  @ValueSource(strings = {"scan", "cachedScan", "changelog"})
  void refusesAnOutdatedScanInEveryMode(String form) {
    Dataset<Row> outdated = readIndirectly(form);
    appendId(1);
    assertScanIsRefused(outdated);
    overwriteTable(readIndirectly(form));
    assertIds(0, 1);
  }

  @ParameterizedTest
  @CsvSource({"versionAsOf,''", "end-snapshot-id,#changes"})
  void refusesAScanOfAnEarlierSnapshotInEveryMode(String option, String suffix) {
    long snapshotId =
        readMetadataTable(spark, table, "snapshots").select("snapshot_id").first().getLong(0);
    appendId(1);
    Dataset<Row> rows =
        spark
            .read()
            .format("iceberg")
            .option(option, snapshotId)
            .load(TestSessions.getMetadataFile(table) + suffix)
            .select("id");
    assertScanIsRefused(rows);
    createWriter(rows, "overwrite").option("base-version", 2).save(table.toString());
    assertIds(0);
  }

  private void assertScanIsRefused(Dataset<Row> rows) {
    for (String mode : List.of("append", "overwrite")) {
      assertThatThrownBy(() -> createWriter(rows, mode).save(table.toString()))
          .hasMessageContainingAll("reads snapshots", "base-version=2");
    }
    assertThat(readPointer(table)).startsWith("00002");
  }

  @Test
  void advancesTheBaseByTheThreadsOwnCommits() {
    Dataset<Row> collected = readIndirectly("collect");
    overwriteTable(collected);
    appendId(1);
    overwriteTable(collected);
    assertIds(0);
  }

  @Test
  void advancesTheBaseByNeitherAReadNorACommitOnAnotherParent() {
    Dataset<Row> outdated = readIndirectly("collect");
    runOnOtherThread(() -> appendId(1));
    assertRefused(readTable(spark, table).where("id < 0").union(outdated), 2);
    appendId(2);
    assertRefused(outdated, 3);
    createWriter(readTable(spark, table), "overwrite")
        .option("base-version", 3)
        .save(table.toString());
    assertRefused(outdated, 4);
    assertIds(0, 1, 2);
  }

  @Test
  void refusesADynamicOverwriteOnlyOfAChangedPartition() {
    createWriter(spark.range(2).toDF(), "overwrite").partitionBy("id").save(table.toString());
    restartApplication();
    runOnOtherThread(() -> appendId(1));
    overwritePartition(0);
    assertThatThrownBy(() -> overwritePartition(1)).hasMessageContaining("base-version=4");
    assertRefused(spark.range(1).toDF(), 4);
    assertIds(0, 1, 1);
  }

  @Test
  void findsTheVersionAtTheStartBehindAnotherProcessesCommit() throws Exception {
    createWriter(spark.range(2).toDF(), "overwrite").partitionBy("id").save(table.toString());
    restartApplication();
    runCommand(table, "run", "--mode=append", "--job-id=rival", "--sql=SELECT 1::BIGINT AS id");
    assertThatThrownBy(() -> overwriteTable(spark.range(1).toDF()))
        .hasMessageContainingAll("baseVersion=2", "base-version=3");
    overwritePartition(0);
    assertIds(0, 1, 1);
    restartApplication();
    overwriteTable(spark.range(1).toDF());
    assertIds(0);
  }

  @Test
  void keepsARivalsAppendAfterTheVersionAtTheStartHasExpired() throws Exception {
    createWriter(spark.range(2).toDF(), "overwrite").partitionBy("id").save(table.toString());
    restartApplication();
    runCommand(table, "run", "--mode=append", "--job-id=a", "--sql=SELECT 0::BIGINT AS id");
    runCommand(table, "run", "--mode=append", "--job-id=b", "--sql=SELECT 1::BIGINT AS id");
    runCommand(table, "expire", "--older-than=0s", "--retain-last=1");
    assertThatThrownBy(() -> overwritePartition(0)).hasMessageContaining("base-version=4");
    assertIds(0, 0, 1, 1);
  }

  /** An expected failure: no rival has changed the partition, so the overwrite should commit. */
  @Test
  void knownIssueOverwriteIsRefusedAfterTheVersionAtTheStartHasExpired() throws Exception {
    createWriter(spark.range(2).toDF(), "overwrite").partitionBy("id").save(table.toString());
    restartApplication();
    runOnOtherThread(() -> appendId(1));
    runCommand(table, "expire", "--older-than=0s", "--retain-last=1");
    assertThatThrownBy(() -> overwritePartition(0)).hasMessageContaining("base-version=3");
  }

  /** While a machine is suspended, its wall clock advances and the JVM's uptime does not. */
  @Test
  void keepsACommitThatWasMadeWhileTheDriverWasSuspended() throws Exception {
    restartApplication();
    createWriter(spark.range(1).toDF(), "append").save(inputDirectory.toString());
    Field startTime = SparkContext.class.getDeclaredField("startTime");
    startTime.setAccessible(true);
    startTime.setLong(spark.sparkContext(), Instant.now().minusSeconds(3600).toEpochMilli());
    try {
      assertRefused(spark.range(1).toDF(), 1);
    } finally {
      restartApplication();
    }
  }

  /** The rival's clock is behind, or it built the version long before it published it. */
  @Test
  void datesACommitByTheStoreAndNotByItsTimestamp() throws IOException {
    appendId(1);
    restartApplication();
    for (String name : List.of("metadata/version-hint.text", "_pointers/2")) {
      Files.setLastModifiedTime(table.resolve(name), FileTime.from(Instant.now()));
    }
    assertRefused(spark.range(1).toDF(), 2);
  }

  /** The rival wrote the pointer's content before the start, and renamed it afterwards. */
  @Test
  void keepsTheCommitOfAWriterThatWasPausedWithinItsPointerUpdate() throws Exception {
    restartApplication();
    Path pointer = table.resolve("metadata/version-hint.text");
    FileTime timeBeforeStart = Files.getLastModifiedTime(pointer);
    Dataset<Row> outdated = readIndirectly("collect");
    runCommand(table, "run", "--mode=append", "--job-id=rival", "--sql=SELECT 1::BIGINT AS id");
    Files.setLastModifiedTime(pointer, timeBeforeStart);
    assertRefused(outdated, 2);
    assertIds(0, 1);
  }

  @Test
  void acceptsTheNextApplicationAfterAWriterCrashedBeforeItsPointerRecord() throws IOException {
    appendId(1);
    Files.delete(table.resolve("_pointers/2"));
    restartApplication();
    assertRefused(spark.range(1).toDF(), 2);
    restartApplication();
    overwriteTable(spark.range(1).toDF());
    assertIds(0);
  }

  @Test
  void refusesToOverwriteATableThatAnotherThreadCreatedAgain() throws IOException {
    Files.move(table, inputDirectory.resolve("dropped"));
    runOnOtherThread(() -> appendId(1));
    assertRefused(spark.range(1).toDF(), 1);
  }

  @Test
  void ignoresCompactionsButNotARollback() throws Exception {
    appendId(1);
    Dataset<Row> scanned = readTable(spark, table);
    runCommand(table, "compact");
    assertThat(readPointer(table)).startsWith("00003");
    createWriter(scanned, "append").save(table.toString());
    overwriteTable(spark.range(3).toDF());
    runCommand(table, "rollback", "--version=1");
    assertRefused(spark.range(3).toDF(), 1);
    restartApplication();
    overwriteTable(spark.range(2).toDF());
    overwriteTable(spark.range(3).toDF());
    assertIds(0, 1, 2);
  }

  @Test
  void advancesTheBaseOfAStreamAcrossItsRestartUntilAnotherWriterCommits() throws Exception {
    restartApplication();
    overwriteByStream(1);
    overwriteByStream(2);
    appendId(3);
    assertThatThrownBy(() -> overwriteByStream(4)).hasMessageContaining("base-version=4");
    assertIds(2, 3);
  }

  private void overwriteByStream(long id) throws Exception {
    spark.range(id, id + 1).write().mode("append").parquet(inputDirectory + "/input");
    TestSessions.runStream(
        spark.readStream().schema("id long").parquet(inputDirectory + "/input"),
        inputDirectory.resolve("checkpoint"),
        (rows, batchId) -> overwriteTable(rows));
  }

  private static void restartApplication() {
    stopSession();
    startSession();
  }

  private void assertRefused(Dataset<Row> rows, long currentVersion) {
    assertThatThrownBy(() -> overwriteTable(rows))
        .hasMessageContaining("base-version=" + currentVersion);
  }

  private void assertIds(long... expectedIds) {
    assertThat(
            readTable(spark, table).collectAsList().stream()
                .mapToLong(row -> row.getLong(0))
                .toArray())
        .containsExactlyInAnyOrder(expectedIds);
  }

  private void overwritePartition(long id) {
    createWriter(spark.range(id, id + 1).toDF(), "overwrite")
        .option("partitionOverwriteMode", "dynamic")
        .save(table.toString());
  }

  private Dataset<Row> readIndirectly(String form) {
    Dataset<Row> current = readTable(spark, table);
    return switch (form) {
      case "collect" -> collectRows(current);
      case "cachedCollect" -> collectRows(current.distinct().cache());
      case "rddCollect" -> spark.createDataFrame(current.javaRDD().collect(), current.schema());
      case "fileCollect" -> collectRows(readFiles());
      case "rdd" -> spark.createDataFrame(current.distinct().javaRDD(), current.schema());
      case "fileRdd" -> spark.createDataFrame(readFiles().javaRDD(), current.schema());
      case "checkpoint" -> current.checkpoint();
      case "lazyCheckpoint" -> current.localCheckpoint(false);
      case "nestedCheckpoint" -> current.localCheckpoint().distinct().localCheckpoint();
      case "literal" -> spark.range(current.count()).toDF();
      case "accumulator" -> {
        LongAccumulator rowCount = spark.sparkContext().longAccumulator();
        current.foreach((ForeachFunction<Row>) row -> rowCount.add(1));
        yield spark.range(rowCount.sum()).toDF();
      }
      case "script" -> {
        current.createOrReplaceTempView("target");
        yield spark.sql("BEGIN SELECT id FROM target; END");
      }
      case "emptyShuffleRdd" ->
          spark.createDataFrame(
              convertLikePySpark(current.where("id > 0").distinct()), current.schema());
      case "scan" -> current;
      case "cachedScan" -> current.distinct().cache();
      case "broadcastRdd" ->
          spark.createDataFrame(joinByBroadcast(current).javaRDD(), current.schema());
      case "broadcastPythonRdd" ->
          spark.createDataFrame(convertLikePySpark(joinByBroadcast(current)), current.schema());
      case "pythonRddCollect" ->
          spark.createDataFrame(convertLikePySpark(current).collect(), current.schema());
      case "files" -> readFiles();
      case "changelog" -> readMetadataTable(spark, table, "changes").select("id");
      default -> throw new IllegalArgumentException("form=" + form);
    };
  }

  /** Its other side is a file, so that the query has no local rows. */
  private Dataset<Row> joinByBroadcast(Dataset<Row> rows) {
    spark.range(10).write().mode("ignore").parquet(inputDirectory + "/ids");
    return spark.read().parquet(inputDirectory + "/ids").join(functions.broadcast(rows), "id");
  }

  /** Unlike {@code javaRDD()}, PySpark's {@code rdd} starts no execution. */
  private static JavaRDD<Row> convertLikePySpark(Dataset<Row> rows) {
    return rows.queryExecution().toRdd().toJavaRDD().map(row -> RowFactory.create(row.getLong(0)));
  }

  private Dataset<Row> readFiles() {
    return spark
        .read()
        .parquet(
            readMetadataTable(spark, table, "files").select("file_path").collectAsList().stream()
                .map(row -> row.getString(0))
                .toArray(String[]::new));
  }

  private static Dataset<Row> collectRows(Dataset<Row> rows) {
    return spark.createDataFrame(rows.collectAsList(), rows.schema());
  }

  private void appendId(long id) {
    createWriter(spark.range(id, id + 1).toDF(), "append").save(table.toString());
  }

  private void overwriteTable(Dataset<Row> rows) {
    createWriter(rows, "overwrite").save(table.toString());
  }
}
