package dev.stagewrite.query.input.scan;

import dev.stagewrite.query.input.FetchedInput;
import dev.stagewrite.query.input.InputFilter.Operator;
import dev.stagewrite.query.input.RangeFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** An input as the {@link ScanFunction} reads it. */
public record FunctionScan(FetchedInput input, ScanFile file, List<RowFilter> filters) {
  /**
   * Returns the scan of {@code input}, if that is one local file that the function supports.
   *
   * @param addedFilters conditions that the query applies beside those of the input
   */
  public static Optional<FunctionScan> findScan(FetchedInput input, List<RowFilter> addedFilters) {
    List<RowFilter> filters = new ArrayList<>(addedFilters);
    for (RangeFilter filter : input.listFilters()) {
      filters.add(
          new RowFilter(
              filter.column(),
              filter.operator(),
              filter.values(),
              filter.operator() == Operator.IS_NULL));
    }
    FetchedInput.LocalFile local = input.findOnlyFile().orElse(null);
    if (local == null) {
      return Optional.empty();
    }
    return ScanFile.indexPages(local).map(file -> new FunctionScan(input, file, filters));
  }

  /**
   * Makes the scan return some of {@code candidateNames} as one ENUM, which also has {@code
   * otherLabels}.
   */
  public void selectEnumColumns(Set<String> candidateNames, Set<String> otherLabels) {
    file.setEnumColumns(EnumColumns.chooseColumns(file, candidateNames, otherLabels));
  }

  /** Returns a SELECT of the columns of {@link FetchedInput#getSelectSql}. */
  public String formatSelect() {
    return input.formatSelectFrom(ScanFunction.CALL_SQL, file.getEnumColumns().names());
  }
}
