package dev.stagewrite.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.Map;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.spark.Spark3Util;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.AnalysisException;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.QueryExecution;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Runs one write for each JSON line on standard input, and answers with a line on standard output.
 * Spark's settings are system properties.
 */
public final class PeerMain {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private PeerMain() {}

  /** Serves requests until standard input ends. A failed write ends the process. */
  public static void main(String[] arguments) throws IOException, AnalysisException {
    try (SparkSession spark = SparkSession.builder().getOrCreate();
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8))) {
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        JsonNode request = MAPPER.readTree(line);
        System.out.println(
            "RESULT "
                + (request.has("statements")
                    ? runStatements(spark, request)
                    : runWrite(spark, request)));
      }
    }
  }

  private static ObjectNode runWrite(SparkSession spark, JsonNode request)
      throws AnalysisException {
    String format = request.get("format").textValue();
    String location = request.get("table").textValue();
    String sql = request.get("sql").textValue();
    String partitionBy = request.get("partitionBy").textValue();
    request
        .get("settings")
        .properties()
        .forEach(setting -> spark.conf().set(setting.getKey(), setting.getValue().textValue()));
    String tableName = "peer.benchmark.t" + Long.toUnsignedString(System.nanoTime());
    if (format.equals("iceberg")) {
      registerInputs(spark, request);
      // Created before the clock starts, which favors the peer.
      spark.sql(
          "CREATE TABLE "
              + tableName
              + " ("
              + spark.sql(sql).schema().asNullable().toDDL()
              + ") USING iceberg "
              + (partitionBy.isEmpty() ? "" : "PARTITIONED BY (" + partitionBy + ")")
              + " LOCATION '"
              + location
              + "'");
    }
    ObjectNode result = MAPPER.createObjectNode();
    try (HeapSampler sampler = new HeapSampler(request.get("isHeapSampled").booleanValue())) {
      long startNanos = System.nanoTime();
      registerInputs(spark, request);
      if (format.equals("iceberg")) {
        result.put(
            "plan",
            spark
                .sql("INSERT INTO " + tableName + "\n" + sql)
                .queryExecution()
                .executedPlan()
                .toString());
      } else {
        spark
            .sql(sql)
            .write()
            .format(format)
            .mode("overwrite")
            .options(partitionBy.isEmpty() ? Map.of() : Map.of("partition-by", partitionBy))
            .save(location);
      }
      result
          .put("wallSeconds", (System.nanoTime() - startNanos) / 1e9)
          .put("peakLiveHeapBytes", sampler.getPeakBytes());
    }
    if (format.equals("iceberg")) {
      result.put(
          "metadataFile",
          ((HasTableOperations) Spark3Util.loadIcebergTable(spark, tableName))
              .operations()
              .current()
              .metadataFileLocation());
    }
    request.get("settings").fieldNames().forEachRemaining(spark.conf()::unset);
    releaseResources(spark);
    return result;
  }

  /** Runs statements on one table, and times the last. */
  private static ObjectNode runStatements(SparkSession spark, JsonNode request)
      throws AnalysisException {
    registerInputs(spark, request);
    ObjectNode result = MAPPER.createObjectNode().put("peakLiveHeapBytes", 0);
    for (JsonNode statement : request.get("statements")) {
      long startNanos = System.nanoTime();
      QueryExecution execution = spark.sql(statement.textValue()).queryExecution();
      result
          .put("wallSeconds", (System.nanoTime() - startNanos) / 1e9)
          .put("plan", execution.executedPlan().toString());
    }
    HasTableOperations table =
        (HasTableOperations)
            Spark3Util.loadIcebergTable(spark, request.get("tableName").textValue());
    releaseResources(spark);
    return result.put("metadataFile", table.operations().refresh().metadataFileLocation());
  }

  /** Spark's cleaner would keep the last write's shuffle files until the next write has ended. */
  private static void releaseResources(SparkSession spark) {
    SparkContext context = spark.sparkContext();
    MapOutputTrackerMaster tracker = (MapOutputTrackerMaster) context.env().mapOutputTracker();
    for (Object shuffleId :
        CollectionConverters.asJava(tracker.shuffleStatuses().keys().toList())) {
      context.cleaner().get().doCleanupShuffle((Integer) shuffleId, /* blocking= */ true);
    }
    System.gc();
  }

  private static void registerInputs(SparkSession spark, JsonNode request) {
    for (Map.Entry<String, JsonNode> input : request.get("inputs").properties()) {
      spark
          .read()
          .parquet(input.getValue().textValue().replaceFirst("^s3:", "s3a:"))
          .createOrReplaceTempView(input.getKey());
    }
  }
}
