package dev.stagewrite.sparktests;

import static dev.stagewrite.sparktests.TestSessions.configureSession;
import static dev.stagewrite.sparktests.TestSessions.createWriter;
import static dev.stagewrite.sparktests.TestSessions.expectFailure;
import static dev.stagewrite.sparktests.TestSessions.readPointer;
import static dev.stagewrite.sparktests.TestSessions.readTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.types.StructType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which RDDs are equal under a committed job id. */
final class RetriedRddTest {
  private static SparkSession spark;
  @TempDir private static Path sessionDirectory;
  @TempDir private Path table;
  @TempDir private Path directory;

  @BeforeAll
  static void startSession() {
    spark = configureSession("local[2]", sessionDirectory).getOrCreate();
  }

  @AfterAll
  static void stopSession() {
    spark.stop();
  }

  @Test
  void skipsTheRetryOfAnIcebergScanInANewApplication() {
    Path source = directory.resolve("source");
    createWriter(spark.range(3).toDF(), "append").save(source.toString());
    appendRows(convertToRdd(readTable(spark, source).where("id < 1")));
    spark.stop();
    startSession();
    appendRows(convertToRdd(readTable(spark, source).where("id < 1")));
    assertThatThrownBy(() -> appendRows(convertToRdd(readTable(spark, source).where("id < 2"))))
        .hasMessageContaining("committed by another query");
  }

  @Test
  void ignoresTheLazyFieldsOfTypes() {
    appendRows(captureSchema(StructType.fromDDL("a BIGINT")));
    StructType usedSchema = StructType.fromDDL("a BIGINT");
    assertThat(usedSchema.fieldIndex("a")).isZero();
    appendRows(captureSchema(usedSchema));
    assertThatThrownBy(() -> appendRows(captureSchema(StructType.fromDDL("b BIGINT"))))
        .hasMessageContaining("committed by another query");
  }

  private static Dataset<Row> captureSchema(StructType schema) {
    return spark
        .createDataset(spark.range(1).javaRDD().map(id -> schema.json()).rdd(), Encoders.STRING())
        .toDF();
  }

  @Test
  void comparesHowOftenAFileIsListed() {
    spark.range(0, 3, 1, 1).write().parquet(directory + "/input");
    String path = spark.read().parquet(directory + "/input").inputFiles()[0];
    appendRows(convertToRdd(spark.read().parquet(path)));
    appendRows(convertToRdd(spark.read().parquet(path)));
    assertThatThrownBy(() -> appendRows(convertToRdd(spark.read().parquet(path, path))))
        .hasMessageContaining("committed by another query");
  }

  @Test
  void comparesTheSlicesOfAListWhoseFunctionReadsPartitions() {
    appendRows(selectFirstRowsOfSlices(3));
    appendRows(selectFirstRowsOfSlices(3));
    assertRefused(selectFirstRowsOfSlices(4));
  }

  @Test
  void comparesTheSlicesOfAListBehindTheRddOfADataFrame() {
    appendRows(convertToRdd(selectFirstRowsOfSlices(3)));
    appendRows(convertToRdd(selectFirstRowsOfSlices(3)));
    assertRefused(convertToRdd(selectFirstRowsOfSlices(4)));
  }

  @Test
  void ignoresTheSlicesOfAListThatOnlyADataFrameConverts() {
    for (int sliceCount = 3; sliceCount <= 4; sliceCount++) {
      appendRows(
          convertToRdd(
              spark.createDataset(parallelizeIds(sliceCount).rdd(), Encoders.INT()).toDF()));
    }
    assertThat(readPointer(table)).startsWith("00001");
  }

  @Test
  void ignoresTheOrderOfIcebergSplits() {
    Path source = directory.resolve("source");
    for (int index = 0; index < 6; index++) {
      createWriter(spark.range(index * 2L, index * 2L + 2, 1, 2).toDF(), "append")
          .save(source.toString());
    }
    for (int attempt = 0; attempt < 8; attempt++) {
      appendRows(convertToRdd(readTable(spark, source)));
    }
    createWriter(spark.range(1).toDF(), "append").save(source.toString());
    assertRefused(convertToRdd(readTable(spark, source)));
  }

  @Test
  void comparesTheNumberOfIcebergSplitsIfAFunctionReadsPartitions() {
    Path source = directory.resolve("source");
    createWriter(spark.range(0, 6, 1, 3).toDF(), "append").save(source.toString());
    appendRows(selectFirstRowsOfSplits(source, 1 << 30));
    appendRows(selectFirstRowsOfSplits(source, 1 << 30));
    assertRefused(selectFirstRowsOfSplits(source, 1 << 20));
  }

  private static Dataset<Row> selectFirstRowsOfSplits(Path source, long splitSizeBytes) {
    Dataset<Row> rows =
        spark
            .read()
            .format("iceberg")
            .option("split-size", splitSizeBytes)
            .load(TestSessions.getMetadataFile(source));
    return spark.createDataFrame(
        rows.javaRDD()
            .mapPartitions(
                split -> (split.hasNext() ? List.of(split.next()) : List.<Row>of()).iterator()),
        rows.schema());
  }

  /** Expected to fail: Spark does not record whether a slice count is explicit or the default. */
  @Test
  void skipsTheRetryOfExplicitSlicesThatEqualedTheDefault() {
    int sliceCount = spark.sparkContext().defaultParallelism();
    appendRows(convertToRdd(selectFirstRowsOfSlices(sliceCount)));
    spark.sparkContext().conf().set("spark.default.parallelism", "7");
    try {
      Throwable refusal =
          catchThrowable(() -> appendRows(convertToRdd(selectFirstRowsOfSlices(sliceCount))));
      expectFailure(() -> assertThat(refusal).isNull());
      assertThat(refusal).hasMessageContaining("committed by another query");
    } finally {
      spark.sparkContext().conf().remove("spark.default.parallelism");
    }
  }

  private void assertRefused(Dataset<Row> rows) {
    assertThatThrownBy(() -> appendRows(rows))
        .hasMessageContainingAll("committed by another query", "version 1");
    assertThat(readPointer(table)).startsWith("00001");
  }

  @Test
  void ignoresTheDefaultSlicesOfAList() {
    appendRows(selectFirstRowsOfSlices(spark.sparkContext().defaultParallelism()));
    spark.sparkContext().conf().set("spark.default.parallelism", "7");
    try {
      appendRows(selectFirstRowsOfSlices(7));
    } finally {
      spark.sparkContext().conf().remove("spark.default.parallelism");
    }
    assertThat(readPointer(table)).startsWith("00001");
  }

  @Test
  void ignoresTheSlicesOfAListWhoseFunctionReadsRows() {
    for (int sliceCount = 3; sliceCount <= 4; sliceCount++) {
      appendRows(
          spark
              .createDataset(parallelizeIds(sliceCount).map(id -> id + 1).rdd(), Encoders.INT())
              .toDF());
    }
    assertThat(readPointer(table)).startsWith("00001");
  }

  private static Dataset<Row> selectFirstRowsOfSlices(int sliceCount) {
    return spark
        .createDataset(
            parallelizeIds(sliceCount)
                .mapPartitions(ids -> List.of(ids.hasNext() ? ids.next() : 0).iterator())
                .rdd(),
            Encoders.INT())
        .toDF();
  }

  private static JavaRDD<Integer> parallelizeIds(int sliceCount) {
    return JavaSparkContext.fromSparkContext(spark.sparkContext())
        .parallelize(List.of(1, 2, 3, 4), sliceCount);
  }

  /** Expected to fail: the RDD's tasks have a generated seed, or the RDD is of an unknown kind. */
  @ParameterizedTest
  @ValueSource(strings = {"sample", "rand", "rddShuffle", "wholeTextFiles", "sqlFunction"})
  void skipsTheRetryOfAnIncomparableQuery(String form) throws IOException {
    Files.writeString(directory.resolve("input.txt"), "text");
    appendRows(createIncomparableRows(form));
    Throwable refusal = catchThrowable(() -> appendRows(createIncomparableRows(form)));
    assertThat(readPointer(table)).startsWith("00001");
    expectFailure(() -> assertThat(refusal).isNull());
    assertThat(refusal).hasMessageContaining("committed by another query");
  }

  private Dataset<Row> createIncomparableRows(String form) {
    JavaSparkContext context = JavaSparkContext.fromSparkContext(spark.sparkContext());
    return switch (form) {
      case "sample" -> convertToRdd(spark.range(4).toDF().sample(0.5));
      case "rand" -> convertToRdd(spark.range(4).selectExpr("rand() AS x"));
      case "rddShuffle" ->
          spark.createDataset(parallelizeIds(2).distinct().rdd(), Encoders.INT()).toDF();
      case "wholeTextFiles" ->
          spark
              .createDataset(
                  context.wholeTextFiles(directory.toString()).values().rdd(), Encoders.STRING())
              .toDF();
      default -> {
        spark.sql("CREATE OR REPLACE TEMPORARY FUNCTION add_one(x BIGINT) RETURN x + 1");
        yield spark.sql("SELECT add_one(id) AS id FROM range(2)");
      }
    };
  }

  private static Dataset<Row> convertToRdd(Dataset<Row> rows) {
    return spark.createDataFrame(rows.javaRDD(), rows.schema());
  }

  private void appendRows(Dataset<Row> rows) {
    createWriter(rows, "append").option("job-id", "nightly").save(table.toString());
  }
}
