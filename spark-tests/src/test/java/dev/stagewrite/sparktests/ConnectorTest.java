package dev.stagewrite.sparktests;

import static dev.stagewrite.sparktests.TestSessions.collectSortedJson;
import static dev.stagewrite.sparktests.TestSessions.configureSession;
import static dev.stagewrite.sparktests.TestSessions.countFiles;
import static dev.stagewrite.sparktests.TestSessions.createWriter;
import static dev.stagewrite.sparktests.TestSessions.readMetadataTable;
import static dev.stagewrite.sparktests.TestSessions.readPointer;
import static dev.stagewrite.sparktests.TestSessions.readTable;
import static dev.stagewrite.sparktests.TestSessions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.spark.sql.DataFrameWriter;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.types.DataTypes;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes through the shaded jar and reads back through Iceberg's runtime, in one JVM. */
final class ConnectorTest {
  private static SparkSession spark;
  @TempDir private Path table;

  @BeforeAll
  static void startSpark(@TempDir Path directory) {
    spark = configureSession("local[4]", directory).getOrCreate();
  }

  @AfterAll
  static void stopSpark() {
    spark.stop();
  }

  @Test
  void keepsEveryValueOfEverySupportedType() {
    Dataset<Row> values =
        spark
            .sql(
                """
        SELECT * FROM VALUES
          (true, -128Y, -32768S, -2147483648, -9223372036854775808L, FLOAT('-0.0'), DOUBLE('NaN'),
           -9999999.99BD, -9999999999999999.99BD, -9999999999999999999999999999.9999999999BD,
           '', X'', DATE '0001-01-01', TIMESTAMP '1500-02-28 01:02:03.000001',
           TIMESTAMP_NTZ '9999-12-31 23:59:59.999999', array(array(1, NULL), array(), NULL),
           map('a', array(named_struct('x', 1.5D)), 'b', NULL), named_struct('a', NULL, 'b', map())),
          (false, 127Y, 32767S, 2147483647, 9223372036854775807L, FLOAT('Infinity'), 4.9E-324D,
           0.01BD, 0.01BD, 0.0000000001BD, 'é😀\\u0000', X'FF00', DATE '1969-12-31',
           TIMESTAMP '1969-12-31 23:59:59.999999', TIMESTAMP_NTZ '1970-01-01 00:00:00', array(),
           map(), named_struct('a', 7Y, 'b', map(1, 'one'))),
          (NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL,
           NULL, NULL, NULL)
        AS t(flag, tiny, small, regular, big, single, wide, decimal9, decimal18, decimal38,
             `text, "quoted"`, bytes, day, instant, local_time, lists, entries, record)
        """)
            .coalesce(1);
    createWriter(values, "overwrite").save(table.toString());
    assertRows(values);
    assertThat(readTable(spark, table).schema().catalogString())
        .isEqualTo(
            values.schema().catalogString().replace("tinyint", "int").replace("smallint", "int"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "INTERVAL 1 DAY | value",
        "INTERVAL 1 YEAR | value",
        "NULL | value",
        "parse_json('1') | value",
        "'a' COLLATE UTF8_LCASE | value",
        "struct() | value",
        "array(named_struct('inner', INTERVAL 1 DAY)) | value.element.inner",
        "CAST(X'C328' AS STRING) | value"
      })
  void refusesUnsupportedValuesByColumnName(String expression, String expectedColumn) {
    assertThatThrownBy(
            () ->
                createWriter(spark.sql("SELECT 1 AS id, " + expression + " AS value"), "overwrite")
                    .save(table.toString()))
        .hasMessageContaining("Column '" + expectedColumn + "'");
    assertThat(table.resolve("metadata/version-hint.text")).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "jobid | a | Option 'jobid' is unknown",
        "job-id | ../a | Job id '../a' is invalid",
        "partition-by | absent | absent",
        "target-file-size-bytes | 0 | at least 1",
        "partitionOverwriteMode | some | expected static or dynamic",
        "if-committed | ignore | expected compare or skip",
        "s3.access-key-id | a | must be set together"
      })
  void refusesInvalidOptionsBeforeWriting(String name, String value, String expectedMessage) {
    assertThatThrownBy(
            () ->
                createWriter(createRows(0, 1), "overwrite")
                    .option(name, value)
                    .save(table.toString()))
        .hasMessageContaining(expectedMessage);
    assertThat(countFiles(table, ".*")).isZero();
  }

  @Test
  void recordsColumnStatistics() {
    createWriter(
            spark
                .sql(
                    """
        SELECT * FROM VALUES (3, 'b', DOUBLE('NaN'), named_struct('x', 1.5F), 0.0D), (-1, 'a', 1D, NULL, DOUBLE('-0.0')),
          (NULL, NULL, 2D, named_struct('x', NULL), NULL) AS t(id, name, amount, record, zero)
        """)
                .coalesce(1),
            "overwrite")
        .save(table.toString());
    Row metrics = readMetadataTable(spark, table, "files").select("readable_metrics.*").first();
    // Value, null and NaN counts, then the bounds.
    Function<String, String> describeColumn =
        name -> metrics.<Row>getAs(name).mkString(" ").replaceFirst("\\d+ ", "");
    assertThat(Stream.of("id", "name", "amount", "record.x", "zero").map(describeColumn))
        .containsExactly(
            "3 1 null -1 3", "3 1 null a b", "3 0 1 null null", "3 2 0 1.5 1.5", "3 1 0 -0.0 0.0");
  }

  @Test
  void overwritesAppendsAndEmptiesATable() {
    createWriter(spark.range(3).toDF("other"), "overwrite").save(table.toString());
    createWriter(createRows(0, 10), "overwrite").save(table.toString());
    createWriter(createRows(10, 20), "append").save(table.toString());
    assertRows(createRows(0, 20));
    assertThatThrownBy(
            () -> createWriter(spark.range(3).toDF("other"), "append").save(table.toString()))
        .hasMessageContaining("column 'id' is missing");
    createWriter(createRows(0, 0), "overwrite").save(table.toString());
    assertRows(createRows(0, 0));
  }

  @Test
  void appendsReorderedNarrowerAndAdditionalColumns() {
    Dataset<Row> first =
        spark.sql("SELECT 1L AS id, 0.5D AS ratio, CAST(1 AS DECIMAL(30, 2)) AS amount");
    Dataset<Row> second =
        spark.sql("SELECT 'new' AS note, -1.25BD AS amount, 1.5F AS ratio, -2Y AS id");
    createWriter(first, "append").partitionBy("id", "amount").save(table.toString());
    createWriter(second, "append").save(table.toString());
    assertRows(first.unionByName(second, true));
    assertThat(readTable(spark, table).where("id = -2 AND ratio = 1.5 AND amount = -1.25").count())
        .isEqualTo(1);
  }

  @Test
  void writesOneFileForEachPartitionOfUnsortedRows() {
    Dataset<Row> rows = createRows(0, 3000).coalesce(1);
    createWriter(rows, "overwrite")
        .option("partition-by", "day(created_at),region")
        .save(table.toString());
    assertRows(rows);
    assertThat(
            collectSortedJson(
                readMetadataTable(spark, table, "files")
                    .selectExpr(
                        "partition.created_at_day AS day",
                        "partition.region",
                        "record_count AS count")))
        .hasSize(120)
        .isEqualTo(
            collectSortedJson(
                rows.selectExpr("date(created_at) AS day", "region")
                    .groupBy("day", "region")
                    .count()));
  }

  @Test
  void prunesByEveryKindOfPartitionValue() {
    Dataset<Row> rows =
        createRows(0, 12)
            .selectExpr(
                "id",
                "CAST(id % 2 AS TINYINT) AS tiny",
                "CAST(id / 4 AS DECIMAL(20, 2)) AS amount",
                "CAST(region AS BINARY) AS bytes",
                "region");
    createWriter(rows, "overwrite")
        .option("partition-by", "tiny,amount,bytes,bucket(4,id),truncate(2,region)")
        .save(table.toString());
    String filter =
        "id = 7 AND tiny = 1 AND amount = 1.75 AND bytes = CAST('a/b=é' AS BINARY) AND region = 'a/b=é'";
    assertThat(collectSortedJson(readTable(spark, table).where(filter)))
        .hasSize(1)
        .isEqualTo(collectSortedJson(rows.where(filter)));
  }

  @Test
  void keepsOtherPartitionsInADynamicOverwrite() {
    createWriter(createRows(0, 9), "overwrite").partitionBy("region").save(table.toString());
    SparkSession session = spark.newSession();
    session.conf().set("spark.sql.sources.partitionOverwriteMode", "dynamic");
    Dataset<Row> replacement = createRows(9, 18).where("region = 'north'");
    createWriter(
            session.createDataFrame(replacement.collectAsList(), replacement.schema()), "overwrite")
        .partitionBy("region")
        .save(table.toString());
    assertRows(createRows(0, 9).where("NOT region <=> 'north'").union(replacement));
  }

  @Test
  void keepsThePartitioningInAnOverwriteUnlessItIsRemoved() {
    createWriter(createRows(0, 9), "overwrite").partitionBy("region").save(table.toString());
    createWriter(createRows(9, 18), "overwrite").save(table.toString());
    assertThat(readMetadataTable(spark, table, "partitions").count()).isEqualTo(3);
    Dataset<Row> ids = createRows(0, 9).select("id");
    assertThatThrownBy(() -> createWriter(ids, "overwrite").save(table.toString()))
        .hasMessageContainingAll("partition-by", "unpartitioned");
    for (DataFrameWriter<Row> contradictory :
        List.of(
            createWriter(ids, "overwrite").partitionBy("id"),
            createWriter(createRows(0, 9), "append"),
            createWriter(createRows(0, 9), "overwrite")
                .option("partitionOverwriteMode", "dynamic"))) {
      assertThatThrownBy(() -> contradictory.option("unpartitioned", true).save(table.toString()))
          .hasMessageFindingMatch("unpartitioned excludes|cannot change the partitioning");
    }
    createWriter(ids, "overwrite").option("unpartitioned", true).save(table.toString());
    assertThat(readMetadataTable(spark, table, "partitions").count()).isEqualTo(1);
    assertRows(ids);
  }

  @Test
  void startsANewFileAtTheTargetSize() {
    Dataset<Row> rows = createRows(0, 2000).coalesce(1);
    createWriter(rows, "overwrite").option("target-file-size-bytes", 8000).save(table.toString());
    assertRows(rows);
    assertThat(countFiles(table, ".*parquet")).isGreaterThan(1);
  }

  @Test
  void refusesAnAppendWithoutJobId() {
    assertThatThrownBy(
            () ->
                createRows(0, 1).write().format("stagewrite").mode("append").save(table.toString()))
        .hasMessageContaining("requires the option 'job-id'");
    assertThat(countFiles(table, ".*")).isZero();
  }

  @Test
  void refusesEveryWayToCreateATargetForSqlInserts() {
    String source = " USING stagewrite OPTIONS (path '" + table + "', 'job-id' 'nightly')";
    for (ThrowingCallable creation :
        List.<ThrowingCallable>of(
            () -> spark.sql("CREATE TABLE target (id BIGINT)" + source),
            () -> spark.sql("CREATE TABLE target" + source + " AS SELECT 1 AS id"),
            () ->
                createWriter(createRows(0, 1), "append")
                    .option("path", table.toString())
                    .saveAsTable("target"))) {
      assertThatThrownBy(creation).hasMessageContaining("supports only DataFrameWriter.save");
    }
    assertThatThrownBy(() -> spark.sql("CREATE TEMPORARY VIEW target (id BIGINT)" + source))
        .hasMessageContaining("not a valid Spark SQL Data Source");
    assertThat(spark.catalog().tableExists("target")).isFalse();
  }

  @Test
  void writesNoFileUnderACommittedJobId() {
    Dataset<Row> rows = createRows(0, 10);
    createWriter(rows, "append").option("job-id", "nightly").save(table.toString());
    long fileCount = countFiles(table, ".*");
    Dataset<Row> retriedRows = rows.repartition(3);
    createWriter(retriedRows, "append").option("job-id", "nightly").save(table.toString());
    assertThatThrownBy(
            () ->
                createWriter(retriedRows, "overwrite")
                    .option("job-id", "nightly")
                    .save(table.toString()))
        .hasMessageContaining("other options");
    assertThat(countFiles(table, ".*")).isEqualTo(fileCount);
    assertRows(createRows(0, 10));
  }

  @Test
  void refusesAnOverwriteIfTheTableChangedDuringAShuffleStage() throws Exception {
    String location = table.toString();
    UDF1<Long, Boolean> waitForSecondVersion =
        id -> {
          Files.writeString(Path.of(location, "started"), "");
          waitUntil(() -> readPointer(Path.of(location)).startsWith("00002"));
          return true;
        };
    Dataset<Row> rows =
        createRows(10, 11)
            .where(
                functions
                    .udf(waitForSecondVersion, DataTypes.BooleanType)
                    .apply(functions.col("id")))
            .repartition(2);
    DataFrameWriter<Row> overwrite = createWriter(rows, "overwrite").option("job-id", "slow");
    CompletableFuture<Void> firstRun =
        CompletableFuture.runAsync(
            () -> {
              createWriter(createRows(0, 5), "overwrite").save(location);
              overwrite.save(location);
            });
    waitUntil(() -> Files.exists(table.resolve("started")));
    createWriter(createRows(5, 8), "append").save(location);
    assertThatThrownBy(firstRun::get).hasMessageContaining("Commit of job 'slow' refused");
    assertRows(createRows(0, 8));
    overwrite.option("base-version", 2).save(location);
    assertRows(createRows(10, 11));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void publishesOnceIfAPausedDriverResumesAfterItsRerun(boolean hasSameRows) throws Exception {
    String location = table.toString();
    Dataset<Row> pausedRows =
        TaskFaults.addFault(
            createRows(0, 30),
            context -> {
              if (context.partitionId() == 1 && TaskFaults.claimMarker(location + "/paused")) {
                waitUntil(() -> Files.exists(Path.of(location, "metadata/version-hint.text")));
              }
            });
    CompletableFuture<Void> pausedRun =
        CompletableFuture.runAsync(
            () -> createWriter(pausedRows, "append").option("job-id", "nightly").save(location));
    waitUntil(
        () ->
            Files.exists(table.resolve("paused"))
                && countFiles(table, TaskFaults.RECORD_PATTERN) == 1);
    Dataset<Row> rerunRows = hasSameRows ? createRows(0, 30) : createRows(1, 31);
    createWriter(rerunRows.repartition(3), "append").option("job-id", "nightly").save(location);
    if (hasSameRows) {
      pausedRun.get();
    } else {
      assertThatThrownBy(pausedRun::get).hasMessageContaining("version 1");
    }
    assertThat(readPointer(table)).startsWith("00001");
    assertRows(rerunRows);
  }

  @Test
  void refusesAnAppendThatReadAnEarlierVersion() {
    createWriter(createRows(0, 2), "append").save(table.toString());
    createWriter(createRows(2, 4), "append").option("base-version", 1).save(table.toString());
    assertThatThrownBy(
            () ->
                createWriter(createRows(2, 4), "append")
                    .option("base-version", 1)
                    .save(table.toString()))
        .hasMessageContaining("baseVersion=1");
    assertRows(createRows(0, 4));
  }

  private static Dataset<Row> createRows(long firstId, long endId) {
    return spark
        .range(firstId, endId, 1, 2)
        .selectExpr(
            "id",
            "element_at(array('north', 'a/b=é', NULL), INT(id % 3) + 1) AS region",
            "timestamp_seconds((id % 40 - 5) * 86400 + id) AS created_at");
  }

  private void assertRows(Dataset<Row> expectedRows) {
    assertThat(collectSortedJson(readTable(spark, table)))
        .isEqualTo(collectSortedJson(expectedRows));
  }
}
