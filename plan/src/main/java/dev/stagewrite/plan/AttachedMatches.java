package dev.stagewrite.plan;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An inner join of all numbered rows of a SPLIT scan with the matches that a BY_SPLIT exchange has
 * for their numbers. If no row has two matches, a batch may decode only the matched rows, and pair
 * them with the matches in the order of their numbers.
 *
 * @param splitIdColumn the exchange's column with a match's split
 * @param numberColumn the exchange's column with the number of the matched row, from 1
 * @param droppedRows the rows that an anti join removes before the join, if there is one. They are
 *     decoded too, for their check, and each exchange has NULLs for the rows that only the other
 *     has
 * @param viewSql pairs the rows of {@code scanView} with those of the exchanges by position
 * @param replacements for each of the stage's queries, the same query over {@code viewName}
 */
public record AttachedMatches(
    String scanView,
    String matchesView,
    String splitIdColumn,
    String numberColumn,
    @Nullable Positions droppedRows,
    String viewName,
    String viewSql,
    Map<String, String> replacements)
    implements QueryReplacements {
  /** A BY_SPLIT exchange, and its columns with a row's split and its number from 1. */
  public record Positions(String viewName, String splitIdColumn, String numberColumn) {}

  /** Returns the exchanges that {@code viewSql} reads. */
  public List<Positions> listExchanges() {
    Positions matches = new Positions(matchesView, splitIdColumn, numberColumn);
    return droppedRows == null ? List.of(matches) : List.of(matches, droppedRows);
  }
}
