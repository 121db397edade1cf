package dev.stagewrite.query.analysis;

import dev.stagewrite.query.input.InputFilter;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What is known about one output column of a plan operator.
 *
 * @param sources the input columns that its values are computed from
 * @param keys the columns of the split input that it equals in every row
 * @param origin the input column that it copies, if a filter on it may be applied at that column's
 *     scan
 * @param isApproximate whether a batch may compute false where the whole query computes NULL
 */
record PlanColumn(
    Set<Source> sources, Set<String> keys, @Nullable Origin origin, boolean isApproximate) {
  static final PlanColumn INDEPENDENT = ofSources(Set.of());

  /** A column of an input. A null {@code column} is a virtual one, such as rowid. */
  record Source(String input, @Nullable String column) {}

  /** A column of one scan, with the filters that were found for that scan. */
  record Origin(String column, List<InputFilter> scanFilters) {}

  static PlanColumn ofSources(Set<Source> sources) {
    return new PlanColumn(sources, Set.of(), null, false);
  }

  PlanColumn withKeys(Set<String> otherKeys) {
    return new PlanColumn(sources, otherKeys, origin, isApproximate);
  }

  PlanColumn withoutOrigin() {
    return new PlanColumn(sources, keys, null, isApproximate);
  }
}
