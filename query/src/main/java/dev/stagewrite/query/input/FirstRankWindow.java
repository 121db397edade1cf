package dev.stagewrite.query.input;

import dev.stagewrite.query.engine.Column;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * A window of which a query keeps only rank 1. A row of the input cannot affect the result if it is
 * <em>outranked</em>: another row has equal {@code keyColumns} and sorts strictly before it by
 * {@code orderColumn}.
 */
public record FirstRankWindow(List<String> keyColumns, Column orderColumn, boolean isDescending) {
  /** Returns the same window over columns with other names. */
  public FirstRankWindow renameColumns(UnaryOperator<String> renaming) {
    return new FirstRankWindow(
        keyColumns.stream().map(renaming).toList(),
        new Column(renaming.apply(orderColumn.name()), orderColumn.type()),
        isDescending);
  }
}
