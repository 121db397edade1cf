package dev.stagewrite.sparktests;

import static dev.stagewrite.sparktests.TestSessions.configureSession;
import static dev.stagewrite.sparktests.TestSessions.createWriter;
import static dev.stagewrite.sparktests.TestSessions.expectFailure;
import static dev.stagewrite.sparktests.TestSessions.readPointer;
import static dev.stagewrite.sparktests.TestSessions.readTable;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.api.java.function.MapFunction;
import org.apache.spark.api.java.function.MapPartitionsFunction;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.api.python.PythonBroadcast;
import org.apache.spark.api.python.PythonEvalType;
import org.apache.spark.api.python.SimplePythonFunction;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.execution.python.UserDefinedPythonFunction;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.streaming.Trigger;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.MetadataBuilder;
import org.apache.spark.sql.types.StructType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A retry of a committed job is skipped, and any other query under its id is refused. */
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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, current_timestamp() AS time, rand() AS x, uuid() AS key, randstr(3) AS text, uniform(0, 9) AS y, shuffle(array(id)) AS ids FROM (SELECT id FROM range(4)) TABLESAMPLE (99 PERCENT) WHERE id = #",
        "SELECT * FROM VALUES (#, 'a', 1.5, array(1), now()) AS t(id, text, amount, ids, time)",
        "WITH a AS (SELECT id FROM range(4)) SELECT transform(array(id), x -> x + 1) AS ids, rank() OVER (ORDER BY id) AS rank FROM a WHERE EXISTS (SELECT 1 FROM a AS b WHERE b.id = a.id + #)",
        "SELECT nullif(id, 3) AS id FROM range(4) WHERE id + 1 BETWEEN # AND 9",
        "SELECT sum(id) AS total, max(DATE '2027-01-0#') AS day FROM range(4) GROUP BY ROLLUP (id % 2)",
        "WITH RECURSIVE t(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM t WHERE n < 2 + #) SELECT * FROM t"
      })
  void comparesLiteralsButNotClocksOrSeeds(String sql) {
    assertOnlyRetryIsSkipped(day -> spark.sql(sql.replace("#", Integer.toString(day))));
  }

  @Test
  void comparesTheValueOfASessionVariable() {
    assertOnlyRetryIsSkipped(
        day -> {
          // Another session has another catalog object, as another application does.
          SparkSession session = spark.newSession();
          session.sql("DECLARE VARIABLE day INT DEFAULT 0");
          session.sql("SET VAR day = " + day);
          return session.sql("SELECT id + day AS id FROM range(2)");
        });
  }

  /** {@code @} stands for a directory, and {@code #} for the day. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM parquet.`@/#`",
        "SELECT id FROM parquet.`@/1` WHERE id < #",
        "SELECT id FROM parquet.`@/1` WHERE part = #",
        "SELECT id FROM parquet.`@/1` LIMIT #",
        "SELECT id FROM VALUES (#) AS t(id)",
        "SELECT id FROM range(#)",
        "SELECT sum(id + #) AS id FROM parquet.`@/1` GROUP BY part",
        "SELECT a.id FROM parquet.`@/1` AS a JOIN VALUES (#L) AS b(id) USING (id)",
        "SELECT /*+ MERGE(b) */ a.id FROM parquet.`@/1` AS a JOIN range(#) AS b USING (id)",
        "SELECT id + (SELECT max(id) FROM range(#)) AS id FROM parquet.`@/1`"
      })
  void comparesTheRddOfADataFrame(String sql) {
    for (int day = 1; day <= 2; day++) {
      spark
          .range(4)
          .selectExpr("id", "id % 3 AS part")
          .write()
          .partitionBy("part")
          .parquet(directory + "/" + day);
    }
    assertOnlyRetryIsSkipped(
        day ->
            convertToRdd(
                spark.sql(
                    sql.replace("#", Integer.toString(day)).replace("@", directory.toString()))));
  }

  @Test
  void comparesTheReadOptionsBehindAnRdd() throws IOException {
    Path file = Files.writeString(directory.resolve("input.csv"), "1\n2\n");
    assertOnlyRetryIsSkipped(
        day ->
            convertToRdd(
                spark.read().schema("id long").option("nullValue", day).csv(file.toString())));
  }

  @Test
  void comparesTheRddOfAnIcebergScan() {
    createWriter(spark.range(3).toDF(), "append").save(directory.toString());
    assertOnlyRetryIsSkipped(day -> convertToRdd(readTable(spark, directory).where("id = " + day)));
  }

  @Test
  void comparesJsonThatIsReadFromRows() {
    assertOnlyRetryIsSkipped(
        day ->
            spark
                .read()
                .json(spark.createDataset(List.of("{\"id\": " + day + "}"), Encoders.STRING())));
  }

  /** Expected to fail: a checkpoint has no lineage, so a retry equals another query. */
  @Test
  void skipsTheRetryOfACheckpoint() {
    appendRows(spark.range(2).toDF().localCheckpoint());
    assertRefused(spark.range(3).toDF().localCheckpoint());
    Throwable refusal = catchThrowable(() -> appendRows(spark.range(2).toDF().localCheckpoint()));
    expectFailure(() -> assertThat(refusal).isNull());
  }

  private static Dataset<Row> convertToRdd(Dataset<Row> rows) {
    return spark.createDataFrame(rows.javaRDD(), rows.schema());
  }

  @Test
  void comparesAPythonFunctionAboveFourMebibytes() {
    // BINBYTES with a little-endian size of 5 MiB.
    String largeValue = "B\0\0\120\0" + "x".repeat(5 << 20);
    assertOnlyRetryIsSkipped(
        day -> {
          Broadcast<PythonBroadcast> broadcast =
              broadcastPickle(
                  pickleCall(
                      "cloudpickle.cloudpickle",
                      "_make_skeleton_class",
                      "N"
                          + pickleText("Rate" + day)
                          + largeValue
                          + "N"
                          + pickleText(UUID.randomUUID().toString())
                          + "N"));
          return capturePythonFunction(pickleText("command"), List.of(broadcast));
        });
  }

  @Test
  void comparesTheSlicesOfAPythonRangeUnlessTheyAreTheDefault() {
    int defaultSliceCount = spark.sparkContext().defaultParallelism();
    appendRows(capturePythonRange(defaultSliceCount, 10));
    spark.sparkContext().conf().set("spark.default.parallelism", "7");
    try {
      appendRows(capturePythonRange(7, 10));
      assertRefused(capturePythonRange(7, 11));
      assertRefused(capturePythonRange(8, 10));
    } finally {
      spark.sparkContext().conf().remove("spark.default.parallelism");
    }
  }

  /** Pickles the function {@code getStart} of PySpark's {@code parallelize}. */
  private static Dataset<Row> capturePythonRange(int sliceCount, int size) {
    String module = "cloudpickle.cloudpickle";
    String cells =
        IntStream.of(sliceCount, size, 0, 1)
            .mapToObj(value -> pickleCall(module, "_make_cell", pickleInteger(value)))
            .collect(Collectors.joining());
    String slots =
        "}("
            + pickleText("__qualname__")
            + pickleText("SparkContext.parallelize.<locals>.getStart")
            + pickleText("__closure__")
            + "("
            + cells
            + "tu";
    return capturePythonFunction(
        pickleCall(module, "_make_function", "NN")
            + "\224"
            + pickleCall(module, "_function_setstate", "h\0(}" + slots + "t")
            + "0",
        List.of());
  }

  @Test
  void ignoresTheLazyFieldsOfACapturedSchema() {
    assertOnlyRetryIsSkipped(
        new IntFunction<>() {
          private boolean isRetry;

          @Override
          public Dataset<Row> apply(int day) {
            StructType schema =
                new StructType()
                    .add("id", "long", true, new MetadataBuilder().putLong("day", day).build());
            if (isRetry) {
              assertThat(Set.of(schema.fields()[0].metadata().hashCode())).hasSize(1);
            }
            isRetry = true;
            return captureSchema(schema);
          }
        });
  }

  private static Dataset<Row> captureSchema(StructType schema) {
    return spark
        .range(1)
        .map((MapFunction<Long, String>) id -> schema.json(), Encoders.STRING())
        .toDF();
  }

  @Test
  void comparesTheLocationOfAnExternalTable() {
    Stream.of("1", "2").forEach(this::writeInput);
    assertOnlyRetryIsSkipped(
        day -> {
          spark.sql("DROP TABLE IF EXISTS external_input");
          spark.sql(
              "CREATE TABLE external_input USING parquet LOCATION '" + directory + "/" + day + "'");
          return spark.table("external_input");
        });
  }

  /** The limit removes the function from the plan, since the tests have no Python worker. */
  @Test
  void comparesTheColumnNamesThatPandasReceives() {
    UserDefinedPythonFunction function =
        new UserDefinedPythonFunction(
            "function",
            new SimplePythonFunction(
                encodePickle("N"), Map.of(), List.of(), "python", "3.12", List.of(), null),
            StructType.fromDDL("id BIGINT"),
            PythonEvalType.SQL_MAP_PANDAS_ITER_UDF(),
            true);
    assertOnlyRetryIsSkipped(
        day -> {
          var rows =
              (org.apache.spark.sql.classic.Dataset<Row>)
                  spark.range(1).selectExpr("id AS day" + day);
          return rows.mapInPandas(
                  function.apply(asScala(List.of(rows.col("day" + day))).toSeq()), false, null)
              .limit(0);
        });
  }

  @Test
  void comparesTheRddOfACachedDataFrame() {
    writeInput("input");
    assertOnlyRetryIsSkipped(
        day -> {
          spark.catalog().clearCache();
          return convertToRdd(
              spark
                  .read()
                  .parquet(directory + "/input")
                  .selectExpr("id + " + day + " AS id")
                  .cache());
        });
  }

  @Test
  void comparesLocalRows() {
    assertOnlyRetryIsSkipped(day -> spark.createDataset(List.of(day), Encoders.INT()).toDF());
  }

  @Test
  void comparesRowsOfAParallelizedCollection() {
    JavaSparkContext context = JavaSparkContext.fromSparkContext(spark.sparkContext());
    assertOnlyRetryIsSkipped(
        day ->
            spark
                .createDataset(
                    context.parallelize(List.of(day)).map(id -> id + 1).rdd(), Encoders.INT())
                .toDF());
  }

  @Test
  void comparesValuesThatAFunctionCaptures() {
    assertOnlyRetryIsSkipped(
        day ->
            spark.range(2).map((MapFunction<Long, Long>) id -> id + day, Encoders.LONG()).toDF());
  }

  @Test
  void comparesTheCodeOfFunctions() {
    List<UDF1<Long, Long>> bodies = List.of(id -> id + 1, id -> id + 2);
    assertOnlyRetryIsSkipped(
        day ->
            spark
                .range(2)
                .select(
                    functions
                        .udf(bodies.get(day - 1), DataTypes.LongType)
                        .apply(functions.col("id"))
                        .as("id")));
  }

  @Test
  void comparesTheValueButNotTheIdOfAPythonBroadcast() {
    assertOnlyRetryIsSkipped(
        day -> {
          Broadcast<PythonBroadcast> broadcast = broadcastPickle(pickleInteger(day));
          return capturePythonFunction(
              pickleCall("core.broadcast", "_from_id", pickleInteger(broadcast.id())),
              List.of(broadcast));
        });
  }

  @Test
  void comparesTheBroadcastsOfEqualPythonCommands() {
    assertOnlyRetryIsSkipped(
        day ->
            capturePythonFunction(
                pickleText("command"), List.of(broadcastPickle(pickleInteger(day)))));
  }

  @Test
  void comparesTheNameButNotTheTrackingIdOfAPythonClass() {
    assertOnlyRetryIsSkipped(
        day ->
            capturePythonFunction(
                pickleCall(
                    "cloudpickle.cloudpickle",
                    "_make_skeleton_class",
                    "N"
                        + pickleText("Rate" + day)
                        + "NN"
                        + pickleText(UUID.randomUUID().toString())
                        + "N"),
                List.of()));
  }

  @Test
  void comparesValuesThatAPythonFunctionCaptures() {
    // MEMOIZE and BINGET pass the function to its state setter, and POP discards the result.
    assertOnlyRetryIsSkipped(
        day ->
            capturePythonFunction(
                pickleCall("cloudpickle.cloudpickle", "_make_function", "NN")
                    + "\224"
                    + pickleCall(
                        "cloudpickle.cloudpickle", "_function_setstate", "h\0" + pickleInteger(day))
                    + "0",
                List.of()));
  }

  /** The tests have no Python worker, so a Java function only captures the Python function. */
  private static Dataset<Row> capturePythonFunction(
      String opcodes, List<Broadcast<PythonBroadcast>> broadcasts) {
    SimplePythonFunction function =
        new SimplePythonFunction(
            encodePickle(opcodes), Map.of(), List.of(), "python", "3.12", broadcasts, null);
    return spark
        .range(1)
        .map((MapFunction<Long, String>) id -> function.pythonVer(), Encoders.STRING())
        .toDF();
  }

  private Broadcast<PythonBroadcast> broadcastPickle(String opcodes) {
    try {
      Path file =
          Files.write(directory.resolve(UUID.randomUUID().toString()), encodePickle(opcodes));
      return JavaSparkContext.fromSparkContext(spark.sparkContext())
          .broadcast(new PythonBroadcast(file.toString()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] encodePickle(String opcodes) {
    return ("\200\5" + opcodes + ".").getBytes(ISO_8859_1);
  }

  private static String pickleCall(String module, String name, String arguments) {
    return pickleText("pyspark." + module) + pickleText(name) + "\223(" + arguments + "tR";
  }

  private static String pickleText(String text) {
    return "\214" + (char) text.length() + text;
  }

  private static String pickleInteger(long value) {
    return "I" + value + "\n";
  }

  @Test
  void comparesEveryPathOfASource() {
    Stream.of("a1", "b1", "a2", "b2").forEach(this::writeInput);
    assertOnlyRetryIsSkipped(
        day -> spark.read().parquet(directory + "/a" + day, directory + "/b" + day));
  }

  @Test
  void resolvesARelativePathInTheWorkingDirectory() throws IOException {
    Stream.of("1/input", "2/input").forEach(this::writeInput);
    FileSystem fileSystem = FileSystem.getLocal(spark.sparkContext().hadoopConfiguration());
    org.apache.hadoop.fs.Path workingDirectory = fileSystem.getWorkingDirectory();
    try {
      assertOnlyRetryIsSkipped(
          day -> {
            fileSystem.setWorkingDirectory(new org.apache.hadoop.fs.Path(directory + "/" + day));
            return spark.read().parquet("input");
          });
    } finally {
      fileSystem.setWorkingDirectory(workingDirectory);
    }
  }

  @Test
  void comparesAGlobButNotItsMatches() {
    Stream.of("a1", "a2").forEach(this::writeInput);
    IntFunction<Dataset<Row>> query = day -> spark.read().parquet(directory + "/*" + day);
    appendRows(query.apply(1));
    writeInput("b1");
    assertOnlyRetryIsSkipped(query);
  }

  @Test
  void acceptsALaterVersionOfAnIcebergSource() {
    assertOnlyRetryIsSkipped(
        day -> {
          createWriter(spark.range(3).toDF(), "append").save(directory.toString());
          return readTable(spark, directory).where("id = " + day);
        });
  }

  @Test
  void refusesAnRddThatCannotBeCompared() {
    appendRows(spark.range(2).toDF().localCheckpoint());
    assertRefused(spark.range(3).toDF().localCheckpoint());
  }

  @Test
  void refusesAnotherRddOfAMicroBatchAlsoInItsReplay() {
    writeInput("input");
    AtomicInteger acceptedCount = new AtomicInteger();
    VoidFunction2<Dataset<Row>, Long> writer =
        (rows, batchId) -> {
          Dataset<Row> first = rows.localCheckpoint();
          appendRows(first);
          appendRows(first);
          acceptedCount.incrementAndGet();
          appendRows(rows.selectExpr("id + 1 AS id").localCheckpoint());
        };
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(
              () ->
                  spark
                      .readStream()
                      .schema("id long")
                      .parquet(directory + "/input")
                      .writeStream()
                      .foreachBatch(writer)
                      .option("checkpointLocation", directory + "/checkpoint")
                      .trigger(Trigger.AvailableNow())
                      .start()
                      .awaitTermination())
          .hasMessageContainingAll("committed by another query", "version 1");
    }
    assertThat(acceptedCount).hasValue(2);
  }

  @Test
  void comparesWithoutThePlan() throws IOException {
    appendRows(spark.range(1).toDF());
    // As cleanup does once the version has expired.
    try (Stream<Path> files = Files.walk(table.resolve("_jobs"))) {
      for (Path plan :
          files.filter(file -> file.endsWith("plan") && Files.isRegularFile(file)).toList()) {
        Files.delete(plan);
      }
    }
    assertOnlyRetryIsSkipped(day -> spark.range(day).toDF());
  }

  /** Expected to fail: the digest omits the partition count of a DataFrame. */
  @Test
  void comparesThePartitionCountBeforeADataFrameFunction() {
    MapPartitionsFunction<Long, Long> emitOneRow = ids -> List.of(1L).iterator();
    IntFunction<Dataset<Row>> query =
        partitionCount ->
            spark.range(0, 12, 1, partitionCount).mapPartitions(emitOneRow, Encoders.LONG()).toDF();
    appendRows(query.apply(3));
    Throwable refusal = catchThrowable(() -> appendRows(query.apply(4)));
    expectFailure(() -> assertThat(refusal).isNotNull());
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

  private void writeInput(String name) {
    spark.range(1).write().parquet(directory + "/" + name);
  }

  private void assertOnlyRetryIsSkipped(IntFunction<Dataset<Row>> queryOfDay) {
    appendRows(queryOfDay.apply(1));
    appendRows(queryOfDay.apply(1));
    assertRefused(queryOfDay.apply(2));
  }

  private void assertRefused(Dataset<Row> rows) {
    assertThatThrownBy(() -> appendRows(rows))
        .hasMessageContainingAll("committed by another query", "version 1");
    assertThat(readPointer(table)).startsWith("00001");
  }

  private void appendRows(Dataset<Row> rows) {
    createWriter(rows, "append").option("job-id", "nightly").save(table.toString());
  }
}
