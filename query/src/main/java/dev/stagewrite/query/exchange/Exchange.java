package dev.stagewrite.query.exchange;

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

  /** Returns the version of DuckDB that {@code engine} runs. */
  public static String readEngineVersion(Engine engine) {
    return engine.query("SELECT version()", row -> row.getString(1)).get(0);
  }

  /**
   * Returns the name of a carried column in the files, which no name of the user's can collide
   * with.
   */
  static String getStoredName(int columnIndex) {
    return "c" + columnIndex;
  }
}
