package dev.stagewrite.parquet.scan;

import dev.stagewrite.engine.Sql;
import dev.stagewrite.parquet.LocalFile;
import dev.stagewrite.parquet.predicate.InputFilter;
import dev.stagewrite.parquet.predicate.JsonFilter;
import dev.stagewrite.parquet.predicate.RowPredicate;
import dev.stagewrite.parquet.predicate.ValueSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * An input as the {@link ScanFunction} reads it.
 *
 * @param filters the values that the query accepts, by column name
 */
public record ScanRequest(ScanInput input, ScanFile file, Map<String, ValueSet> filters) {
  /**
   * Returns the scan of {@code input}, if that is one local file that the function supports.
   *
   * @param addedFilters conditions that the query applies beside those of the input
   */
  public static Optional<ScanRequest> findScan(ScanInput input, List<InputFilter> addedFilters) {
    LocalFile local = input.findOnlyFile().orElse(null);
    if (local == null) {
      return Optional.empty();
    }
    return ScanFile.indexPages(local)
        .map(file -> new ScanRequest(input, file, findFilters(input, file, addedFilters)));
  }

  private static Map<String, ValueSet> findFilters(
      ScanInput input, ScanFile file, List<InputFilter> addedFilters) {
    RowPredicate predicate = input.createPredicate(addedFilters);
    return file.getColumns().stream()
        .filter(column -> input.isUnconverted(column.getName(), column.getSqlType()))
        .collect(
            Collectors.toMap(ScanColumn::getName, column -> predicate.getValues(column.getName())));
  }

  /**
   * Makes the scan return some of {@code candidateNames} as one ENUM, which also has {@code
   * otherLabels}.
   */
  public void selectEnumColumns(Set<String> candidateNames, Set<String> otherLabels) {
    file.setEnumColumns(EnumColumns.chooseColumns(file, candidateNames, otherLabels));
  }

  /** Lets the scan skip rows that fail one of {@code jsonFilters}. */
  public void selectJsonFilters(List<JsonFilter> jsonFilters) {
    file.setJsonFilters(
        jsonFilters.stream()
            .filter(filter -> isUnconverted(filter.column()) && file.hasPlainText(filter.column()))
            .toList());
  }

  /** Returns a SELECT of all columns of the input. */
  public String formatSelect() {
    String sourceSql =
        file.getSkippedNames().isEmpty()
            ? ScanFunction.CALL_SQL
            : file.getSkippedNames().stream()
                .map(name -> ", NULL AS " + Sql.quoteIdentifier(name))
                .collect(
                    Collectors.joining("", "(SELECT *", " FROM " + ScanFunction.CALL_SQL + ")"));
    return input.formatSelectFrom(sourceSql, file.getEnumColumns().names());
  }

  /** Returns whether the input's column {@code name} has exactly the values of the file's. */
  public boolean isUnconverted(String name) {
    return filters.containsKey(name);
  }
}
