package dev.stagewrite.plan;

import dev.stagewrite.parquet.scan.ScanAggregation;

/**
 * States that a stage's query gives the same rows as {@code sql}, in which the view of its SPLIT
 * scan has the groups of {@code aggregation} in place of the input's rows.
 *
 * @param sqlDigest identifies the query, so that the statement never applies to a rewritten one
 */
public record AggregatedScan(String sqlDigest, String sql, ScanAggregation aggregation) {
  /** Returns the statement about {@code stageSql}. */
  public static AggregatedScan of(String stageSql, String sql, ScanAggregation aggregation) {
    return new AggregatedScan(DirectScan.computeDigest(stageSql), sql, aggregation);
  }

  /** Returns whether the statement is about {@code stageSql}. */
  public boolean describesQuery(String stageSql) {
    return sqlDigest.equals(DirectScan.computeDigest(stageSql));
  }
}
