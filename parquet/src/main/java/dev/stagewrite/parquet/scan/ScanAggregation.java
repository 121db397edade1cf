package dev.stagewrite.parquet.scan;

import dev.stagewrite.engine.type.SqlType;
import java.util.List;
import java.util.stream.Stream;

/**
 * Makes a scan return groups in place of rows (journal/aggregated-scan.md). Each row that satisfies
 * all {@code conditions} is in exactly one group, but several groups may have the same keys, so the
 * query must still aggregate them.
 *
 * @param countName the BIGINT column with the number of a group's rows
 */
public record ScanAggregation(
    List<ScanTerm> conditions, List<Key> keys, List<Measure> measures, String countName) {
  /**
   * A column whose value all rows of a group share.
   *
   * @param estimatedValueCount the size of the range of the values, for pages without a dictionary
   */
  public record Key(String name, ScanTerm term, long estimatedValueCount) {}

  /** A column of {@code type} that aggregates the stored integers of a group, without its NULLs. */
  public record Measure(String name, Function function, ScanTerm term, SqlType type) {}

  /** Each but COUNT is NULL for a group without a value. */
  public enum Function {
    COUNT,
    SUM,
    MIN,
    MAX
  }

  /** Returns the same aggregation of only the rows that also satisfy {@code condition}. */
  ScanAggregation addCondition(ScanTerm condition) {
    return new ScanAggregation(
        Stream.concat(Stream.of(condition), conditions.stream()).toList(),
        keys,
        measures,
        countName);
  }

  /** Returns the distinct terms, including operands. */
  public List<ScanTerm> listTerms() {
    return Stream.of(
            conditions.stream(), keys.stream().map(Key::term), measures.stream().map(Measure::term))
        .flatMap(terms -> terms.flatMap(ScanTerm::streamTerms))
        .distinct()
        .toList();
  }

  /** Returns the distinct columns that the terms read. */
  public List<ScanTerm> listInputColumns() {
    return listTerms().stream().filter(term -> term.column() != null).toList();
  }

  /** Returns the result's columns: the keys, the measures and the row count. */
  public List<SqlType.Field> listResultColumns() {
    return Stream.of(
            keys.stream().map(key -> new SqlType.Field(key.name(), key.term().type())),
            measures.stream().map(measure -> new SqlType.Field(measure.name(), measure.type())),
            Stream.of(new SqlType.Field(countName, SqlType.BIGINT)))
        .flatMap(columns -> columns)
        .toList();
  }
}
