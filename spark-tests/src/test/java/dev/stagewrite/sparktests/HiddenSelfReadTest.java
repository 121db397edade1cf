package dev.stagewrite.sparktests;

import static dev.stagewrite.sparktests.TestSessions.configureSession;
import static dev.stagewrite.sparktests.TestSessions.createWriter;
import static dev.stagewrite.sparktests.TestSessions.expectFailure;
import static dev.stagewrite.sparktests.TestSessions.readMetadataTable;
import static dev.stagewrite.sparktests.TestSessions.readPointer;
import static dev.stagewrite.sparktests.TestSessions.readTable;
import static dev.stagewrite.sparktests.TestSessions.restoreFirstVersion;
import static dev.stagewrite.sparktests.TestSessions.runOnOtherThread;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.function.ForeachFunction;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.streaming.Trigger;
import org.apache.spark.util.CallSite;
import org.apache.spark.util.LongAccumulator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An overwrite whose plan has no scan of the current table must not replace a later commit. */
final class HiddenSelfReadTest {
  private static SparkSession spark;
  @TempDir private Path table;
  @TempDir private Path inputDirectory;

  @BeforeAll
  static void startSession(@TempDir Path directory) {
    spark = configureSession("local[1]", directory).getOrCreate();
    spark.sparkContext().setCheckpointDir(directory.resolve("checkpoints").toString());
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
        "collect",
        "cachedCollect",
        "rddCollect",
        "fileCollect",
        "rdd",
        "fileRdd",
        "checkpoint",
        "lazyCheckpoint",
        "nestedCheckpoint",
        "arrowCollect",
        "broadcastRdd",
        "broadcastPythonRdd",
        "pythonRddCollect",
        "checkpointOfRdd",
        "lazyCheckpointOfRdd",
        "rddCheckpoint",
        "collectOfCheckpoint",
        "collectOfRdd",
        "files",
        "changelog",
        "timeTravel"
      })
  void keepsALaterAppend(String form) {
    Dataset<Row> outdated = readIndirectly(form);
    appendId(1);
    Dataset<Row> rows = form.equals("timeTravel") ? readVersion(1) : outdated;
    assertThatThrownBy(() -> overwriteTable(rows)).hasMessageContaining("base-version=2");
    assertThat(readPointer(table)).startsWith("00002");
    overwriteTable(readIndirectly(form));
    assertThat(readTable(spark, table).count()).isEqualTo(2);
  }

  /** Expected to fail: Spark gets the same calls if the program has a constant in its place. */
  @Test
  void keepsALaterAppendAfterAReadIntoALiteral() {
    long rowCount = readTable(spark, table).collectAsList().size();
    appendId(1);
    Throwable refusal = catchThrowable(() -> overwriteTable(spark.range(rowCount).toDF()));
    expectFailure(() -> assertThat(refusal).isNotNull());
  }

  @ParameterizedTest
  @ValueSource(strings = {"collect", "checkpoint", "lazyCheckpoint"})
  void keepsALaterAppendInAMicroBatch(String form, @TempDir Path directory) throws Exception {
    spark.range(1).write().parquet(directory + "/input");
    VoidFunction2<Dataset<Row>, Long> writer =
        (batch, batchId) -> {
          Dataset<Row> outdated = readIndirectly(form).union(batch);
          appendId(1);
          // A write that reads the current version returns no rows to the driver.
          readTable(spark, table).write().parquet(directory + "/copy");
          assertThatThrownBy(() -> overwriteTable(outdated)).hasMessageContaining("base-version=2");
          overwriteTable(readIndirectly(form).union(batch));
        };
    spark
        .readStream()
        .schema("id long")
        .parquet(directory + "/input")
        .writeStream()
        .foreachBatch(writer)
        .option("checkpointLocation", directory + "/checkpoint")
        .trigger(Trigger.AvailableNow())
        .start()
        .awaitTermination();
    assertThat(readTable(spark, table).count()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsALaterAppendThatOnlyAStreamHasRead(boolean hasAction) throws Exception {
    Dataset<Row> outdated = readIndirectly("collect");
    appendId(1);
    joinStream(hasAction);
    assertThatThrownBy(() -> overwriteTable(outdated)).hasMessageContaining("base-version=2");
  }

  /** The sink ignores its rows. With {@code hasAction} it runs its own query of the table. */
  private void joinStream(boolean hasAction) throws Exception {
    joinStream(
        readTable(spark, table),
        (batch, batchId) -> {
          if (hasAction) {
            readTable(spark, table).distinct().count();
          }
        });
  }

  private void joinStream(Dataset<Row> staticRows, VoidFunction2<Dataset<Row>, Long> writer)
      throws Exception {
    spark.range(1).write().parquet(inputDirectory + "/input");
    spark
        .readStream()
        .schema("id long")
        .parquet(inputDirectory + "/input")
        .join(staticRows, "id")
        .writeStream()
        .foreachBatch(writer)
        .option("checkpointLocation", inputDirectory + "/checkpoint")
        .trigger(Trigger.AvailableNow())
        .start()
        .awaitTermination();
  }

  @ParameterizedTest
  @ValueSource(strings = {"stream", "foreach", "partitionCount", "dropped"})
  void acceptsLocalRowsAfterAReadThatReturnedNone(String form) throws Exception {
    switch (form) {
      case "stream" -> joinStream(/* hasAction= */ false);
      case "foreach" -> convertLikePySpark(readTable(spark, table)).foreach(row -> {});
      case "partitionCount" ->
          convertLikePySpark(readTable(spark, table).distinct()).getNumPartitions();
      default -> {
        convertLikePySpark(readTable(spark, table)).isEmpty();
        Files.move(table, inputDirectory.resolve("dropped"));
      }
    }
    appendId(1);
    overwriteTable(spark.sql("VALUES (7L) AS t(id)"));
    assertThat(readTable(spark, table).first().getLong(0)).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsALaterAppendAfterTheBroadcastOfAMicroBatch(boolean isOnOtherThread) throws Exception {
    joinStream(
        functions.broadcast(readTable(spark, table)),
        (batch, batchId) -> {
          appendId(1);
          Runnable assertion =
              () ->
                  assertThatThrownBy(() -> overwriteTable(batch))
                      .hasMessageContaining("base-version=2");
          if (isOnOtherThread) {
            runOnOtherThread(assertion);
          } else {
            assertion.run();
          }
          overwriteTable(convertToRdd(spark.read().parquet(inputDirectory + "/input")));
        });
    assertThat(readPointer(table)).startsWith("00003");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"batchCollect", "batchRddCollect", "threadCollect", "rddForeach", "foreach"})
  void keepsAnotherThreadsAppendAfterAPossibleRead(String form) throws Exception {
    LongAccumulator total = spark.sparkContext().longAccumulator();
    Dataset<Row> current = readTable(spark, table);
    switch (form) {
      case "rddForeach" -> convertLikePySpark(current).foreach(row -> total.add(1));
      case "foreach" -> current.foreach((ForeachFunction<Row>) row -> total.add(1));
      default ->
          joinStream(
              functions.broadcast(current),
              (batch, batchId) -> {
                switch (form) {
                  case "batchCollect" -> batch.collectAsList();
                  case "batchRddCollect" -> convertLikePySpark(batch).collect();
                  default -> runOnOtherThread(batch::collectAsList);
                }
              });
    }
    runOnOtherThread(() -> appendId(1));
    assertThatThrownBy(() -> overwriteTable(spark.sql("VALUES (7L) AS t(id)")))
        .hasMessageContaining("base-version=2");
    overwriteTable(readIndirectly("pythonRddCollect"));
    assertThat(readTable(spark, table).count()).isEqualTo(2);
  }

  @Test
  void acceptsLocalRowsAfterAStreamThatOverwroteItsBroadcastTable() throws Exception {
    joinStream(
        functions.broadcast(readTable(spark, table)),
        (batch, batchId) -> {
          if (!batch.isEmpty()) {
            overwriteTable(batch);
          }
        });
    overwriteTable(spark.sql("VALUES (7L) AS t(id)"));
    assertThat(readPointer(table)).startsWith("00003");
  }

  @Test
  void acceptsLocalRowsAfterAStreamThatOnlyWroteItsRows() throws Exception {
    joinStream(
        functions.broadcast(readTable(spark, table)),
        (batch, batchId) -> batch.write().parquet(inputDirectory + "/output"));
    runOnOtherThread(() -> appendId(1));
    overwriteTable(spark.sql("VALUES (7L) AS t(id)"));
    assertThat(readPointer(table)).startsWith("00003");
  }

  @Test
  void attributesAnRddToTheVersionThatARollbackRestored() throws Exception {
    appendId(1);
    Dataset<Row> outdated = readIndirectly("pythonRddCollect");
    restoreFirstVersion(table, inputDirectory);
    assertThatThrownBy(() -> overwriteTable(outdated)).hasMessageContaining("base-version=1");
    overwriteTable(readIndirectly("pythonRddCollect"));
    assertThat(readTable(spark, table).count()).isEqualTo(1);
  }

  @Test
  void keepsARollbackBetweenTheCreationOfAnRddAndItsScan() throws Exception {
    appendId(1);
    Dataset<Row> current = readTable(spark, table);
    JavaRDD<Row> rdd = convertLikePySpark(current);
    restoreFirstVersion(table, inputDirectory);
    assertThatThrownBy(() -> overwriteTable(spark.createDataFrame(rdd.collect(), current.schema())))
        .hasMessageContaining("base-version=1");
    overwriteTable(readIndirectly("pythonRddCollect"));
    assertThat(readTable(spark, table).count()).isEqualTo(1);
  }

  /** Expected to fail: Spark does not record when an RDD was created. */
  @Test
  void acceptsTheFirstRddAfterARollbackDuringTheApplication() throws Exception {
    appendId(1);
    restoreFirstVersion(table, inputDirectory);
    Throwable refusal = catchThrowable(() -> overwriteTable(readIndirectly("pythonRddCollect")));
    expectFailure(() -> assertThat(refusal).isNull());
    assertThat(refusal).hasMessageContaining("base-version=1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsALaterAppendAfterAnotherThreadsCheckpointOfAMicroBatch(boolean isEager)
      throws Exception {
    joinStream(
        functions.broadcast(readTable(spark, table)),
        (batch, batchId) -> {
          appendId(1);
          runOnOtherThread(
              () -> {
                Dataset<Row> checkpoint = batch.localCheckpoint(isEager);
                checkpoint.count();
                assertThatThrownBy(() -> overwriteTable(checkpoint))
                    .hasMessageContaining("base-version=2");
              });
        });
    assertThat(readPointer(table)).startsWith("00002");
  }

  /** Expected to fail: local rows need not contain the rows of the latest collect(). */
  @Test
  void acceptsTheUnionOfAMicroBatchAndANewerCollect() throws Exception {
    joinStream(
        functions.broadcast(readTable(spark, table)),
        (batch, batchId) -> {
          appendId(1);
          Throwable refusal =
              catchThrowable(() -> overwriteTable(batch.union(readIndirectly("collect"))));
          expectFailure(() -> assertThat(refusal).isNull());
          assertThat(refusal).hasMessageContaining("base-version=2");
        });
  }

  /** Expected to fail: Spark keeps no link between an ended micro-batch and its RDD. */
  @Test
  void keepsALaterAppendAfterAMicroBatchHasEnded() throws Exception {
    CompletableFuture<Dataset<Row>> outdated = new CompletableFuture<>();
    joinStream(
        functions.broadcast(readTable(spark, table)), (batch, batchId) -> outdated.complete(batch));
    runOnOtherThread(() -> appendId(1));
    Throwable refusal = catchThrowable(() -> overwriteTable(outdated.join()));
    expectFailure(() -> assertThat(refusal).isNotNull());
  }

  /** Expected to fail: Spark does not record which RDD holds a broadcast. */
  @Test
  void acceptsAnRddOfFilesAfterABroadcastOfTheTable() {
    convertLikePySpark(joinByBroadcast(readTable(spark, table))).count();
    appendId(1);
    Throwable refusal =
        catchThrowable(
            () -> overwriteTable(convertToRdd(spark.read().parquet(inputDirectory + "/ids"))));
    expectFailure(() -> assertThat(refusal).isNull());
  }

  @Test
  void acceptsRowsAfterAnRddOfAnotherTable(@TempDir Path otherTable) {
    createWriter(spark.range(3).toDF(), "append").save(otherTable.toString());
    List<Row> rows = convertLikePySpark(readTable(spark, otherTable)).collect();
    readTable(spark, table).distinct().count();
    appendId(1);
    overwriteTable(spark.createDataFrame(rows, readTable(spark, otherTable).schema()));
    assertThat(readTable(spark, table).count()).isEqualTo(3);
  }

  @Test
  void acceptsAnRddOfFilesAfterAnRddOfTheTable() {
    convertLikePySpark(readTable(spark, table).distinct()).count();
    readTable(spark, table).distinct().javaRDD().count();
    appendId(1);
    spark.range(3).write().parquet(inputDirectory + "/ids");
    Dataset<Row> rows = spark.read().parquet(inputDirectory + "/ids");
    overwriteTable(spark.createDataFrame(rows.javaRDD(), rows.schema()));
    assertThat(readTable(spark, table).count()).isEqualTo(3);
  }

  @Test
  void keepsALaterAppendAfterAnRddWithoutFiles() {
    Dataset<Row> outdated = convertToRdd(readTable(spark, table).where("id > 0"));
    appendId(1);
    assertThatThrownBy(() -> overwriteTable(outdated)).hasMessageContaining("base-version=2");
    overwriteTable(convertToRdd(readTable(spark, table).where("id > 1")));
    appendId(2);
    overwriteTable(convertToRdd(readTable(spark, table).where("id > 2")));
    assertThat(readPointer(table)).startsWith("00005");
  }

  @Test
  void acceptsAnRddWithoutFilesOfAnotherTable(@TempDir Path otherTable) {
    createWriter(spark.range(1).toDF(), "append").save(otherTable.toString());
    Dataset<Row> rows = convertToRdd(readTable(spark, otherTable).where("id > 0"));
    appendId(1);
    overwriteTable(rows);
    assertThat(readTable(spark, table).count()).isZero();
  }

  /** Expected to fail: adaptive execution removes an empty shuffle and its scan from the plan. */
  @Test
  void keepsALaterAppendAfterAnRddOfAnEmptyShuffle() {
    Dataset<Row> outdated = convertToRdd(readTable(spark, table).where("id > 0").distinct());
    appendId(1);
    Throwable refusal = catchThrowable(() -> overwriteTable(outdated));
    expectFailure(() -> assertThat(refusal).isNotNull());
  }

  /** Expected to fail: the recorded plan does not identify the version. */
  @ParameterizedTest
  @ValueSource(strings = {"changelogCollect", "fileSubsetCheckpoint"})
  void keepsALaterAppendAfterAnUnidentifiedRead(String form) {
    createWriter(spark.range(0, 3, 1, 3).toDF(), "append").save(table.toString());
    boolean isCollected = form.equals("changelogCollect");
    Dataset<Row> outdated =
        isCollected
            ? collectRows(readIndirectly("changelog"))
            : spark.read().parquet(Arrays.copyOf(readFiles().inputFiles(), 2));
    appendId(3);
    Throwable refusal =
        catchThrowable(() -> overwriteTable(isCollected ? outdated : outdated.localCheckpoint()));
    expectFailure(() -> assertThat(refusal).isNotNull());
  }

  private static Dataset<Row> convertToRdd(Dataset<Row> rows) {
    return spark.createDataFrame(convertLikePySpark(rows), rows.schema());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void keepsAnAppendBeforeACheckpointOfEarlierFiles(int fileCount) {
    IntStream.range(1, fileCount).forEach(this::appendId);
    Dataset<Row> outdated = readFiles();
    appendId(fileCount);
    assertThatThrownBy(() -> overwriteTable(outdated.localCheckpoint()))
        .hasMessageContaining("base-version=" + (fileCount + 1));
    overwriteTable(readFiles().localCheckpoint());
    assertThat(readTable(spark, table).count()).isEqualTo(fileCount + 1);
  }

  @Test
  void keepsAnOverwriteBeforeACheckpointOfEarlierFiles() {
    Dataset<Row> outdated = readFiles();
    overwriteTable(spark.range(1).toDF());
    assertThatThrownBy(() -> overwriteTable(outdated.localCheckpoint()))
        .hasMessageContaining("base-version=2");
  }

  @Test
  void keepsAnAppendAfterTheEndOfAChangelog() {
    long snapshotId =
        readMetadataTable(spark, table, "snapshots").select("snapshot_id").first().getLong(0);
    appendId(1);
    Dataset<Row> rows =
        spark
            .read()
            .format("iceberg")
            .option("end-snapshot-id", snapshotId)
            .load(TestSessions.getMetadataFile(table) + "#changes")
            .select("id");
    assertThatThrownBy(() -> overwriteTable(rows)).hasMessageContaining("base-version=2");
  }

  @Test
  void attributesACheckpointToItsOwnExecution() {
    Dataset<Row> outdated = readTable(spark, table).localCheckpoint();
    Dataset<Row> independent = spark.range(5).toDF().localCheckpoint();
    appendId(1);
    readTable(spark, table).localCheckpoint();
    assertThatThrownBy(() -> overwriteTable(outdated)).hasMessageContaining("base-version=2");
    appendId(2);
    overwriteTable(independent);
  }

  @Test
  void acceptsIndependentWritesAndADeclaredBase() {
    Dataset<Row> collected = collectRows(readTable(spark, table));
    appendId(1);
    createWriter(collected, "append").save(table.toString());
    overwriteTable(readTable(spark, table).union(collected));
    overwriteTable(spark.range(5).toDF());
    createWriter(collected, "overwrite").option("base-version", 5).save(table.toString());
    assertThat(readPointer(table)).startsWith("00006");
  }

  @Test
  void acceptsSeveralOverwritesFromOneRead() {
    Dataset<Row> collected = collectRows(readTable(spark, table));
    overwriteTable(collected);
    overwriteTable(collected);
    appendId(1);
    assertThatThrownBy(() -> overwriteTable(collected)).hasMessageContaining("base-version=4");
  }

  @Test
  void refusesADynamicOverwriteOnlyOfAChangedPartition() {
    createWriter(spark.range(2).toDF(), "overwrite").partitionBy("id").save(table.toString());
    Dataset<Row> collected = collectRows(readTable(spark, table));
    appendId(1);
    IntConsumer overwritePartition =
        id ->
            createWriter(collected.where("id = " + id), "overwrite")
                .option("partitionOverwriteMode", "dynamic")
                .save(table.toString());
    overwritePartition.accept(0);
    assertThatThrownBy(() -> overwritePartition.accept(1)).hasMessageContaining("base-version=4");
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
      case "arrowCollect" -> {
        // The first frame of PySpark's toPandas() with Arrow.
        spark
            .sparkContext()
            .setCallSite(
                new CallSite(
                    "toPandas",
                    "org.apache.spark.sql.classic.Dataset.$anonfun$collectAsArrowToPython$1(Dataset.scala:1)"));
        Dataset<Row> collected = collectRows(current);
        spark.sparkContext().clearCallSite();
        yield collected;
      }
      case "broadcastRdd" ->
          spark.createDataFrame(joinByBroadcast(current).javaRDD(), current.schema());
      case "broadcastPythonRdd" ->
          spark.createDataFrame(convertLikePySpark(joinByBroadcast(current)), current.schema());
      case "pythonRddCollect" ->
          spark.createDataFrame(convertLikePySpark(current).collect(), current.schema());
      case "checkpointOfRdd" ->
          spark.createDataFrame(convertLikePySpark(current), current.schema()).checkpoint();
      case "lazyCheckpointOfRdd" -> {
        Dataset<Row> checkpoint = convertToRdd(current).localCheckpoint(false);
        checkpoint.count();
        yield checkpoint;
      }
      case "rddCheckpoint" -> {
        JavaRDD<Row> rdd = convertLikePySpark(current).repartition(2);
        rdd.checkpoint();
        rdd.count();
        yield spark.createDataFrame(rdd, current.schema());
      }
      case "collectOfCheckpoint" -> collectRows(current.checkpoint());
      case "collectOfRdd" ->
          collectRows(spark.createDataFrame(convertLikePySpark(current), current.schema()));
      case "files" -> readFiles();
      case "changelog" -> readMetadataTable(spark, table, "changes").select("id");
      default -> readVersion(Integer.parseInt(readPointer(table).substring(0, 5)));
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

  private Dataset<Row> readVersion(int version) {
    long snapshotId =
        readMetadataTable(spark, table, "snapshots")
            .orderBy("committed_at")
            .select("snapshot_id")
            .collectAsList()
            .get(version - 1)
            .getLong(0);
    return spark
        .read()
        .format("iceberg")
        .option("versionAsOf", snapshotId)
        .load(TestSessions.getMetadataFile(table));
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
