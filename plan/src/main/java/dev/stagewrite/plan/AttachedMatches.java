package dev.stagewrite.plan;

import java.util.Map;

/**
 * An inner join of all numbered rows of a SPLIT scan with the matches that a BY_SPLIT exchange has
 * for their numbers. If no row has two matches, a batch may decode only the matched rows, and pair
 * them with the matches in the order of their numbers.
 *
 * @param splitIdColumn the exchange's column with a match's split
 * @param numberColumn the exchange's column with the number of the matched row, from 1
 * @param viewSql pairs the rows of {@code scanView} with those of {@code matchesView} by position
 * @param replacements for each of the stage's queries, the same query over {@code viewName}
 */
public record AttachedMatches(
    String scanView,
    String matchesView,
    String splitIdColumn,
    String numberColumn,
    String viewName,
    String viewSql,
    Map<String, String> replacements)
    implements QueryReplacements {}
