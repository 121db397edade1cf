package dev.stagewrite.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.Digests;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * States that a query returns columns of one SPLIT scan unchanged and in order, in every batch that
 * has rows of no other SPLIT scan. A batch may then bypass the query.
 *
 * @param sqlDigest identifies the query, so that the statement never applies to a rewritten one
 * @param columns the result's columns, each with the type that the input gives it
 * @param selection null if the query returns every row
 */
public record DirectScan(
    String sqlDigest, List<CopiedColumn> columns, @Nullable Selection selection) {
  /** The result column {@code name} has the values of the input's column {@code sourceName}. */
  public record CopiedColumn(String name, String sourceName) {}

  /**
   * The rows that the query returns.
   *
   * @param numbersSql a query of the stage's views whose one BIGINT column numbers rows of the
   *     scan's view from 1
   * @param isExclusion whether the numbered rows are dropped, in place of all others
   */
  public record Selection(String numbersSql, boolean isExclusion) {}

  /** Returns the statement about {@code sql}. */
  public static DirectScan of(
      String sql, List<CopiedColumn> columns, @Nullable Selection selection) {
    return new DirectScan(computeDigest(sql), columns, selection);
  }

  /** Returns whether the statement is about {@code sql}. */
  public boolean describesQuery(String sql) {
    return sqlDigest.equals(computeDigest(sql));
  }

  static String computeDigest(String sql) {
    return Digests.computeSha256(sql.getBytes(UTF_8));
  }
}
