package dev.stagewrite.executor;

import dev.stagewrite.engine.ChunkSource;
import dev.stagewrite.engine.NativeFunction;
import dev.stagewrite.parquet.scan.DirectReader;
import dev.stagewrite.parquet.scan.EnumColumns;
import dev.stagewrite.parquet.scan.ScanRequest;
import dev.stagewrite.plan.DirectScan;
import java.nio.LongBuffer;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a stage's SQL, which a batch reads from its one local file in place of running it.
 *
 * @param viewNumbersSql a query of the numbers, from 1, of the file's rows that the scan's view
 *     has; null if it has all
 */
record DirectRows(DirectScan plan, ScanRequest scan, @Nullable String viewNumbersSql) {
  /**
   * Returns empty if the file of {@code scan} lacks a column, or has too many rows for a bitmap.
   */
  static Optional<DirectRows> findRows(
      DirectScan plan, ScanRequest scan, @Nullable String viewNumbersSql) {
    Set<String> names =
        plan.columns().stream()
            .map(DirectScan.CopiedColumn::sourceName)
            .collect(Collectors.toSet());
    Set<String> otherNames = new HashSet<>(scan.file().listTypes().keySet());
    if (!otherNames.containsAll(names) || scan.file().getRowCount() >= Integer.MAX_VALUE) {
      return Optional.empty();
    }
    otherNames.removeAll(names);
    scan.file().skipColumns(otherNames);
    if (EnumColumns.hasEnoughRows(scan.file())) {
      scan.selectEnumColumns(names, Set.of());
    }
    return Optional.of(new DirectRows(plan, scan, viewNumbersSql));
  }

  /** Selects the rows, for which it may query the views of {@code query}. */
  ChunkSource openReader(BatchQuery query) {
    Map<String, String> sourceNames = new LinkedHashMap<>();
    plan.columns().forEach(column -> sourceNames.put(column.name(), column.sourceName()));
    return new DirectReader(
        query.getEngine().getEngine(), scan.file(), sourceNames, selectRows(query));
  }

  private @Nullable BitSet selectRows(BatchQuery query) {
    BitSet viewRows = viewNumbersSql == null ? null : queryIndexes(query, viewNumbersSql);
    DirectScan.Selection selection = plan.selection();
    if (selection == null) {
      return viewRows;
    }
    BitSet keptRows = queryIndexes(query, selection.numbersSql());
    if (selection.isExclusion()) {
      keptRows.flip(0, (int) scan.file().getRowCount());
    }
    if (viewRows == null) {
      return keptRows;
    }
    int viewIndex = 0;
    for (int row = viewRows.nextSetBit(0); row >= 0; row = viewRows.nextSetBit(row + 1)) {
      viewRows.set(row, keptRows.get(viewIndex++));
    }
    return viewRows;
  }

  private BitSet queryIndexes(BatchQuery query, String numbersSql) {
    int rowCount = (int) scan.file().getRowCount();
    BitSet indexes = new BitSet(rowCount);
    query
        .prepareQuery("SELECT coalesce(#1::BIGINT, 0) FROM (" + numbersSql + "\n)")
        .readChunks(
            (vectors, count) -> {
              LongBuffer numbers =
                  NativeFunction.VECTOR_GET_DATA
                      .callForBuffer(vectors.apply(0), 8L * count)
                      .asLongBuffer();
              for (int index = 0; index < count; index++) {
                long number = numbers.get(index);
                if (number >= 1 && number <= rowCount) {
                  indexes.set((int) number - 1);
                }
              }
            });
    return indexes;
  }
}
