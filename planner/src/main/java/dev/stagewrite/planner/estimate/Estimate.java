package dev.stagewrite.planner.estimate;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * The size of a relation.
 *
 * @param rowCount the expected number of rows
 * @param unfilteredRowCount the number of rows if no filter removes any
 * @param columns the estimates by column name; it may hold further columns, and lack unknown ones
 */
public record Estimate(
    double rowCount, double unfilteredRowCount, Map<String, ColumnEstimate> columns) {
  /** The size of a row's hash, pointers and validity in one of DuckDB's hash tables. */
  public static final int HASH_ENTRY_BYTES = 40;

  /** Returns the estimate of one column. */
  public ColumnEstimate getColumn(String name) {
    return columns.getOrDefault(name, ColumnEstimate.UNKNOWN);
  }

  /** Returns a generous estimate of the number of distinct values of {@code keys}. */
  public double countGroups(Collection<String> keys) {
    double product =
        keys.stream()
            .mapToDouble(key -> getColumn(key).distinctCount())
            .reduce(1, (left, right) -> left * right);
    return Math.max(1, Math.min(unfilteredRowCount, product));
  }

  /**
   * Returns the fraction of a batch's rows that remains, at least, after grouping by {@code keys}.
   */
  public double getLocalGroupFraction(Collection<String> keys, double batchCount) {
    // A join repeats the values of a smaller input.
    return keys.stream()
        .map(this::getColumn)
        .mapToDouble(
            column ->
                Math.min(
                    column.localDistinctFraction(),
                    column.distinctCount() * batchCount / Math.max(1, rowCount)))
        .max()
        .orElse(0);
  }

  /** Returns the expected compressed size of {@code names}. */
  public double getStoredBytes(Collection<String> names) {
    return rowCount * names.stream().mapToDouble(name -> getColumn(name).storedBytes()).sum();
  }

  /** Returns the size of one row of {@code names} in a hash table. */
  public double getHashedRowBytes(Collection<String> names) {
    return HASH_ENTRY_BYTES
        + names.stream().mapToDouble(name -> getColumn(name).decodedBytes()).sum();
  }

  /** Returns the estimate of a certain multiple of the rows. */
  public Estimate scaleRows(double factor) {
    return new Estimate(rowCount * factor, unfilteredRowCount * factor, columns);
  }

  /** Returns the estimate of at most {@code limit} of the rows. */
  public Estimate limitRows(double limit) {
    return new Estimate(Math.min(rowCount, limit), Math.min(unfilteredRowCount, limit), columns);
  }

  /** Returns the estimate of the columns that {@code oldNames} maps to, under the map's keys. */
  public Estimate renameColumns(Map<String, String> oldNames) {
    Map<String, ColumnEstimate> renamed = new HashMap<>();
    oldNames.forEach((name, oldName) -> renamed.put(name, getColumn(oldName)));
    return new Estimate(rowCount, unfilteredRowCount, renamed);
  }
}
