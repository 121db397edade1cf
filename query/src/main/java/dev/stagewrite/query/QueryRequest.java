package dev.stagewrite.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.query.output.ResultWriter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the user asked for. It is JSON-serializable, so that a client can send it to a coordinator.
 *
 * @param inputs the locations of each input, by the name that the SQL uses
 * @param batchSizeBytes input bytes for each batch; 0 means one batch for each file, and null
 *     chooses a size from the total input
 * @param timeZone the IANA name of the SQL session's time zone
 * @param splitInput the input to divide into batches; null means the largest
 * @param targetFileSizeBytes the size at which a batch starts another data file
 * @param checks SQL texts that are evaluated on the result before it is published
 */
public record QueryRequest(
    String jobId,
    Location table,
    String sql,
    Map<String, List<Location>> inputs,
    WriteMode mode,
    List<String> partitionBy,
    @Nullable Long batchSizeBytes,
    String timeZone,
    @Nullable String splitInput,
    long targetFileSizeBytes,
    List<String> checks) {
  /** The default of {@code timeZone}. */
  public static final String DEFAULT_TIME_ZONE = "UTC";

  /** The default of {@code targetFileSizeBytes}. */
  public static final long DEFAULT_TARGET_FILE_SIZE_BYTES =
      ResultWriter.DEFAULT_TARGET_FILE_SIZE_BYTES;

  /** Refuses missing fields, and sizes that are out of range. */
  public QueryRequest {
    if (Stream.of(jobId, table, sql, inputs, mode, partitionBy, timeZone, checks)
        .anyMatch(Objects::isNull)) {
      throw StagewriteException.ofInvalidInput(
          "A query request needs jobId, table, sql, inputs, mode, partitionBy, timeZone and checks");
    }
    if (batchSizeBytes != null && batchSizeBytes < 0) {
      throw StagewriteException.ofInvalidInput(
          "batchSizeBytes=%d must not be negative", batchSizeBytes);
    }
    if (targetFileSizeBytes <= 0) {
      throw StagewriteException.ofInvalidInput(
          "targetFileSizeBytes=%d must be positive", targetFileSizeBytes);
    }
  }

  /** Returns a request for an unpartitioned overwrite with default settings. */
  public static QueryRequest of(
      String jobId, Location table, String sql, Map<String, List<Location>> inputs) {
    return new QueryRequest(
        jobId,
        table,
        sql,
        inputs,
        WriteMode.OVERWRITE,
        List.of(),
        null,
        DEFAULT_TIME_ZONE,
        null,
        DEFAULT_TARGET_FILE_SIZE_BYTES,
        List.of());
  }

  /** Returns a copy with another {@code mode}. */
  public QueryRequest withMode(WriteMode value) {
    return new QueryRequest(
        jobId,
        table,
        sql,
        inputs,
        value,
        partitionBy,
        batchSizeBytes,
        timeZone,
        splitInput,
        targetFileSizeBytes,
        checks);
  }

  /** Returns a copy with another {@code partitionBy}. */
  public QueryRequest withPartitionBy(List<String> value) {
    return new QueryRequest(
        jobId,
        table,
        sql,
        inputs,
        mode,
        value,
        batchSizeBytes,
        timeZone,
        splitInput,
        targetFileSizeBytes,
        checks);
  }

  /** Returns a copy with another {@code batchSizeBytes}. */
  public QueryRequest withBatchSizeBytes(@Nullable Long value) {
    return new QueryRequest(
        jobId,
        table,
        sql,
        inputs,
        mode,
        partitionBy,
        value,
        timeZone,
        splitInput,
        targetFileSizeBytes,
        checks);
  }

  /** Returns a copy with another {@code timeZone}. */
  public QueryRequest withTimeZone(String value) {
    return new QueryRequest(
        jobId,
        table,
        sql,
        inputs,
        mode,
        partitionBy,
        batchSizeBytes,
        value,
        splitInput,
        targetFileSizeBytes,
        checks);
  }

  /** Returns a copy with another {@code splitInput}. */
  public QueryRequest withSplitInput(@Nullable String value) {
    return new QueryRequest(
        jobId,
        table,
        sql,
        inputs,
        mode,
        partitionBy,
        batchSizeBytes,
        timeZone,
        value,
        targetFileSizeBytes,
        checks);
  }

  /** Returns a copy with another {@code targetFileSizeBytes}. */
  public QueryRequest withTargetFileSizeBytes(long value) {
    return new QueryRequest(
        jobId,
        table,
        sql,
        inputs,
        mode,
        partitionBy,
        batchSizeBytes,
        timeZone,
        splitInput,
        value,
        checks);
  }

  /** Returns a copy with another {@code checks}. */
  public QueryRequest withChecks(List<String> value) {
    return new QueryRequest(
        jobId,
        table,
        sql,
        inputs,
        mode,
        partitionBy,
        batchSizeBytes,
        timeZone,
        splitInput,
        targetFileSizeBytes,
        value);
  }

  /** Returns the options that must be equal when the job id is used again. */
  public Map<String, String> toOptions() {
    return Map.of(
        "sql",
        sql,
        "inputs",
        encodeOption(new TreeMap<>(inputs)),
        "mode",
        mode.getOptionValue(),
        "partition-by",
        encodeOption(partitionBy),
        "batch-size",
        Objects.toString(batchSizeBytes, "automatic"),
        "time-zone",
        timeZone,
        "split-input",
        Objects.toString(splitInput, ""),
        "target-file-size",
        String.valueOf(targetFileSizeBytes),
        "checks",
        encodeOption(checks));
  }

  private static String encodeOption(Object value) {
    return new String(Json.encodeValue(value), UTF_8);
  }
}
