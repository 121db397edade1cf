package dev.stagewrite.sparktests;

import static dev.stagewrite.sparktests.TaskFaults.addFault;
import static dev.stagewrite.sparktests.TaskFaults.claimMarker;
import static dev.stagewrite.sparktests.TestSessions.collectSortedJson;
import static dev.stagewrite.sparktests.TestSessions.countFiles;
import static dev.stagewrite.sparktests.TestSessions.createWriter;
import static dev.stagewrite.sparktests.TestSessions.readPointer;
import static dev.stagewrite.sparktests.TestSessions.readTable;
import static dev.stagewrite.sparktests.TestSessions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.spark.SparkEnv;
import org.apache.spark.api.java.JavaFutureAction;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF0;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.util.TaskCompletionListener;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import scala.jdk.javaapi.CollectionConverters;

/** Compares the published rows with the query's after faults in executor processes. */
final class ExecutorFaultTest {
  private static final int ROW_COUNT = 2000;
  private static final int PARTITION_COUNT = 4;
  private static StandaloneCluster cluster;
  private SparkSession spark;
  @TempDir private Path table;
  @TempDir private Path markerDirectory;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new StandaloneCluster(directory);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createSession() {
    spark = cluster.getSession().newSession();
    cluster.prepareStages(false);
  }

  @Test
  void publishesOneOfTwoSpeculativeAttempts() {
    cluster.prepareStages(true);
    String location = table.toString();
    String marker = getMarker("second-attempt");
    // Both attempts of partition 0 stage, and neither reports before both have uploaded.
    writeRows(
        addFault(
            createRows(),
            context -> {
              if (context.partitionId() == 0) {
                if (context.attemptNumber() > 0) {
                  claimMarker(marker);
                }
                waitUntil(() -> new File(marker).exists());
                context.addTaskCompletionListener(
                    (TaskCompletionListener)
                        ended ->
                            waitUntil(() -> countFiles(Path.of(location), "0-.*parquet") >= 2));
              }
            }));
    assertThat(countFiles(table, "0-.*parquet")).isEqualTo(2);
    assertAllRowsArePublished();
  }

  @Test
  void ignoresAZombieThatStagesAfterTheCommit() throws IOException {
    cluster.prepareStages(true);
    String releaseMarker = getMarker("release");
    String endMarker = getMarker("end");
    writeRows(
        addFault(
            createRows(),
            context -> {
              if (context.partitionId() == 0 && context.attemptNumber() == 0) {
                waitUntil(() -> new File(releaseMarker).exists());
                context.addTaskCompletionListener(
                    (TaskCompletionListener) ended -> new File(endMarker).mkdir());
              }
            }));
    String pointer = readPointer(table);
    assertThat(countFiles(table, "0-.*parquet")).isEqualTo(1);
    claimMarker(releaseMarker);
    waitUntil(() -> new File(endMarker).exists());
    assertThat(countFiles(table, "0-.*parquet")).isEqualTo(2);
    assertThat(readPointer(table)).isEqualTo(pointer);
    assertAllRowsArePublished();
  }

  @Test
  void publishesEachRowOnceAfterAnExecutorDiesBetweenStagingAndReporting() {
    String marker = getMarker("halted");
    writeRows(
        addFault(
            createRows(),
            context -> {
              if (context.partitionId() == 0 && claimMarker(marker)) {
                context.addTaskCompletionListener(
                    (TaskCompletionListener) ended -> Runtime.getRuntime().halt(137));
              }
            }));
    assertThat(countFiles(table, "0-.*parquet")).isEqualTo(2);
    assertAllRowsArePublished();
  }

  @Test
  void recoversFromAFetchFailureAfterADeterministicRepartition() {
    writeRows(addFetchFailure(functions.col("id"), "write"));
    assertThat(countExecutions()).isEqualTo(1);
    assertAllRowsArePublished();
  }

  @Test
  void repeatsTheWriteAfterAFetchFailureInARandomRepartition() {
    writeRows(addFetchFailure(createRandomKey(), "write"));
    assertThat(countExecutions()).isEqualTo(2);
    assertAllRowsArePublished();
  }

  @Test
  void repeatsTheWriteIfTheUserDisabledShuffleChecksums() {
    spark.conf().set("spark.sql.shuffle.orderIndependentChecksum.enabled", false);
    spark.conf().set("spark.sql.shuffle.orderIndependentChecksum.enableFullRetryOnMismatch", false);
    // The control: under the same fault, Spark itself returns wrong rows.
    assertThat(collectSortedJson(addFetchFailure(createRandomKey(), "control")))
        .isNotEqualTo(collectSortedJson(createRows()));
    writeRows(addFetchFailure(createRandomKey(), "write"));
    assertAllRowsArePublished();
  }

  /**
   * Deletes one executor's shuffle files once Spark has accepted every partition but the first,
   * whose retry then cannot fetch.
   */
  private Dataset<Row> addFetchFailure(Column key, String name) {
    String acceptedMarker = getMarker(name + "-accepted");
    String deletedMarker = getMarker(name + "-deleted");
    AtomicInteger resultCount = new AtomicInteger();
    drainListenerEvents();
    spark
        .sparkContext()
        .addSparkListener(
            new SparkListener() {
              @Override
              public void onTaskEnd(SparkListenerTaskEnd event) {
                if (event.taskType().equals("ResultTask")
                    && event.taskInfo().successful()
                    && resultCount.incrementAndGet() == PARTITION_COUNT - 1) {
                  new File(acceptedMarker).mkdir();
                }
              }
            });
    return addFault(
        createRows().repartition(PARTITION_COUNT, key),
        context -> {
          if (context.partitionId() == 0 && claimMarker(deletedMarker)) {
            waitUntil(() -> new File(acceptedMarker).exists());
            for (File file :
                CollectionConverters.asJava(
                    SparkEnv.get().blockManager().diskBlockManager().getAllFiles())) {
              if (file.getName().startsWith("shuffle_")) {
                Files.deleteIfExists(file.toPath());
              }
            }
            throw new IOException("The shuffle files were deleted");
          }
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesABroadcastCacheOnlyIfItsCopiesDiffer(boolean isRandom) {
    Dataset<Row> keys =
        cacheOnBothExecutors(
            spark
                .range(0, 10, 1, 1)
                .withColumn("key", isRandom ? createRandomKey() : functions.lit("constant")),
            markerDirectory);
    Dataset<Row> joined = spark.range(10).join(functions.broadcast(keys), "id");
    Dataset<Row> query = spark.createDataFrame(joined.javaRDD(), joined.schema()).union(keys);
    if (isRandom) {
      assertThatThrownBy(() -> writeRows(query)).hasMessageContaining("fill it with count()");
    } else {
      writeRows(query);
      assertThat(collectSortedJson(readTable(spark, table)))
          .hasSize(20)
          .isEqualTo(collectSortedJson(keys.union(keys)));
    }
  }

  static Dataset<Row> cacheOnBothExecutors(Dataset<Row> rows, Path markerDirectory) {
    String markers = markerDirectory.toString();
    Dataset<Row> keys =
        addFault(
                rows,
                context -> {
                  claimMarker(markers + "/executor-" + SparkEnv.get().executorId());
                  waitUntil(() -> countFiles(Path.of(markers), "executor-.*") == 2);
                })
            .cache();
    // An executor has two cores, so three concurrent jobs compute the partition on both.
    JavaRDD<Row> rdd = keys.javaRDD();
    List<JavaFutureAction<Long>> jobs = Stream.generate(rdd::countAsync).limit(3).toList();
    waitUntil(() -> jobs.stream().allMatch(JavaFutureAction::isDone));
    return keys;
  }

  private void drainListenerEvents() {
    try {
      spark.sparkContext().listenerBus().waitUntilEmpty(Duration.ofMinutes(5).toMillis());
    } catch (TimeoutException e) {
      throw new AssertionError(e);
    }
  }

  private static Column createRandomKey() {
    return functions
        .udf((UDF0<Long>) () -> ThreadLocalRandom.current().nextLong(), DataTypes.LongType)
        .asNondeterministic()
        .apply();
  }

  private Dataset<Row> createRows() {
    return spark
        .range(0, ROW_COUNT, 1, PARTITION_COUNT)
        .selectExpr("id", "md5(STRING(id)) AS digest");
  }

  private String getMarker(String name) {
    return markerDirectory.resolve(name).toString();
  }

  private void writeRows(Dataset<Row> rows) {
    createWriter(rows, "append").option("job-id", "nightly").save(table.toString());
  }

  /** Each execution has a plan, and so has the claim that precedes them. */
  private long countExecutions() {
    return countFiles(table.resolve("_jobs"), "plan") - 1;
  }

  private void assertAllRowsArePublished() {
    assertThat(collectSortedJson(readTable(spark, table)))
        .hasSize(ROW_COUNT)
        .isEqualTo(collectSortedJson(createRows()));
  }
}
