package dev.stagewrite.query;

import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What the user asked for. It is JSON-serializable, so that a client can send it to a coordinator.
 *
 * @param inputs the locations of each input, by the name that the SQL uses
 * @param batchSizeBytes input bytes for each batch; 0 means one batch for each file
 */
public record QueryRequest(
    String jobId,
    Location table,
    String sql,
    Map<String, List<Location>> inputs,
    WriteMode mode,
    List<String> partitionBy,
    long batchSizeBytes) {
  /** The default of {@code batchSizeBytes}. */
  public static final long DEFAULT_BATCH_SIZE_BYTES = 160_000_000;

  /** Returns a request for an unpartitioned overwrite with default settings. */
  public static QueryRequest of(
      String jobId, Location table, String sql, Map<String, List<Location>> inputs) {
    return new QueryRequest(
        jobId, table, sql, inputs, WriteMode.OVERWRITE, List.of(), DEFAULT_BATCH_SIZE_BYTES);
  }

  /** Returns the options that must be equal when the job id is used again. */
  public Map<String, String> toOptions() {
    return Map.of(
        "sql",
        sql,
        "inputs",
        new TreeMap<>(inputs).toString(),
        "mode",
        mode.getOptionValue(),
        "partition-by",
        partitionBy.toString(),
        "batch-size",
        String.valueOf(batchSizeBytes));
  }
}
