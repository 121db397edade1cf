package dev.stagewrite.parquet.scan;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.engine.type.SqlType;
import java.util.List;
import java.util.Optional;

/** A scan that returns the groups of {@code aggregation}, and hides deleted rows itself. */
public record AggregationRequest(ScanRequest scan, ScanAggregation aggregation) {
  /** With smaller groups, DuckDB saves less than the grouping costs. */
  private static final int MINIMUM_GROUP_ROW_COUNT = 3;

  /**
   * Returns the request if the file stores every column as the plan types it, and if the sizes of
   * its dictionaries predict large groups. The result depends only on the plan and the file.
   */
  public static Optional<AggregationRequest> findRequest(
      ScanRequest scan, ScanAggregation aggregation) {
    ScanFile file = scan.file();
    for (ScanTerm column : aggregation.listInputColumns()) {
      String name = requireNonNull(column.column());
      if (!scan.isUnconverted(name) || !file.getType(name).equals(column.type())) {
        return Optional.empty();
      }
    }
    if (estimateGroupCount(file, aggregation) * MINIMUM_GROUP_ROW_COUNT
        > (double) file.getRowCount()) {
      return Optional.empty();
    }
    return Optional.of(
        new AggregationRequest(
            scan,
            scan.input()
                .findDeletedColumn()
                .map(name -> ScanTerm.ofColumn(name, SqlType.BOOLEAN).negateCondition())
                .map(aggregation::addCondition)
                .orElse(aggregation)));
  }

  /** Sums the possible combinations of keys over the row ranges in which no dictionary changes. */
  private static double estimateGroupCount(ScanFile file, ScanAggregation aggregation) {
    List<ScanAggregation.Key> keys = aggregation.keys();
    int slotLimit = GroupTable.computeSlotLimit(aggregation);
    int[] pageIndexes = new int[keys.size()];
    double groupCount = 0;
    for (long row = 0; row < file.getRowCount(); ) {
      long endRow = file.getRowCount();
      double slotCount = 1;
      for (int index = 0; index < keys.size(); index++) {
        String column = keys.get(index).term().column();
        long valueCount = keys.get(index).estimatedValueCount();
        if (column != null) {
          List<Page> pages = file.getPages(file.findColumnIndex(column));
          pageIndexes[index] = findLastSimilarPage(pages, pageIndexes[index], row);
          Page page = pages.get(pageIndexes[index]);
          endRow = Math.min(endRow, page.getEndRow());
          if (page.isDictionaryEncoded()) {
            valueCount =
                requireNonNull(page.dictionary())
                    .header()
                    .getDictionary_page_header()
                    .getNum_values();
          }
        }
        slotCount *= (double) Math.max(1, valueCount);
      }
      double rowCount = (double) (endRow - row);
      groupCount += slotCount > slotLimit ? rowCount : Math.min(slotCount, rowCount);
      row = endRow;
    }
    return groupCount;
  }

  /**
   * Returns the index of the last page that has the dictionary, or none, of that of {@code row}.
   */
  private static int findLastSimilarPage(List<Page> pages, int firstIndex, long row) {
    int index = pages.get(firstIndex).getEndRow() <= row ? firstIndex + 1 : firstIndex;
    while (index + 1 < pages.size()
        && getDictionaryOffset(pages.get(index + 1)) == getDictionaryOffset(pages.get(index))) {
      index++;
    }
    return index;
  }

  private static long getDictionaryOffset(Page page) {
    return page.isDictionaryEncoded() ? requireNonNull(page.dictionary()).bodyOffset() : -1;
  }

  /** Returns the columns of the groups. */
  public ScanFile.Signature getSignature() {
    return new ScanFile.Signature(
        aggregation.listResultColumns().stream().map(ScanColumn::ofResult).toList(),
        EnumColumns.NONE);
  }
}
