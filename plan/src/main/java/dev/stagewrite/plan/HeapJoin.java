package dev.stagewrite.plan;

import java.util.List;
import java.util.Map;

/**
 * A join of two PARTITIONED sources on one equality of integers, which a batch can compute while it
 * decodes them. DuckDB then reads the result as a view.
 *
 * @param columns those of the view, in order
 * @param isClustered whether the matches of each row of the smaller side should be adjacent
 * @param isStreamed whether no other operator of the stage holds rows
 * @param replacements for each of the stage's queries, the same query over the view
 */
public record HeapJoin(
    String viewName,
    Side left,
    Side right,
    List<String> columns,
    boolean isClustered,
    boolean isStreamed,
    Map<String, String> replacements)
    implements QueryReplacements {
  /**
   * One input. If both keep their matched rows, the result has each matching pair. Otherwise it has
   * the rows of one side, each at most once.
   *
   * @param sourceColumns the source's name for each of the view's columns that this side has
   */
  public record Side(
      String viewName,
      String keyColumn,
      Map<String, String> sourceColumns,
      boolean keepsMatched,
      boolean keepsUnmatched) {}
}
