package dev.stagewrite.query.exchange;

import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.Sql;
import java.util.List;
import java.util.stream.Collectors;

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

  /**
   * Returns the name of a carried column in the segments, with which no name of the user's can
   * collide.
   */
  public String toStoredName(String columnName) {
    return "c" + columns.stream().map(Column::name).toList().indexOf(columnName);
  }

  /** Parquet has no 128-bit integer, and DuckDB would write one as a double. */
  Column toStoredColumn(Column column) {
    return new Column(
        toStoredName(column.name()),
        column.type().replaceAll("\\bU?HUGEINT\\b(?=[\\[,)]|$)", "VARCHAR"));
  }

  /**
   * Returns an item of a SELECT list that gives {@code source} the name and type of {@code target}.
   */
  static String formatConversion(Column source, Column target) {
    return "CAST(%s AS %s) AS %s"
        .formatted(
            Sql.quoteIdentifier(source.name()), target.type(), Sql.quoteIdentifier(target.name()));
  }

  /**
   * Returns a query that gives the stored columns of {@code storedSql} the names and types of the
   * input.
   */
  public String formatSelect(String storedSql) {
    return columns.stream()
        .map(column -> formatConversion(toStoredColumn(column), column))
        .collect(Collectors.joining(", ", "SELECT ", " FROM (" + storedSql + ")"));
  }
}
