package dev.stagewrite.query.plan;

import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import java.util.List;

/**
 * The stored description of a job's exchange. Map batches have the lowest indexes, and the reducer
 * of bucket b has the index mapCount + b.
 *
 * @param keyColumns the columns whose hash chooses a row's bucket
 * @param columns the columns that are carried, key columns included
 * @param engineVersion the DuckDB version that every map batch must use, because another may hash
 *     differently
 */
public record Exchange(
    List<String> keyColumns, List<Column> columns, int bucketCount, String engineVersion) {
  /** The maximum number of buckets. Every reducer sends one request for each map batch. */
  public static final int MAXIMUM_BUCKET_COUNT = 1024;

  /** The maximum number of map batches in a new plan. */
  public static final int MAXIMUM_MAP_COUNT = 2048;

  /** The maximum size of the split input, at which a bucket holds the rows of 2 GB of it. */
  public static final long MAXIMUM_INPUT_BYTES = 2_000_000_000_000L;

  /** Returns the version of DuckDB that {@code engine} runs. */
  public static String readEngineVersion(Engine engine) {
    return engine.query("SELECT version()", row -> row.getString(1)).get(0);
  }
}
