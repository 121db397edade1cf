package dev.stagewrite.executor;

import dev.stagewrite.engine.ChunkSource;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.NativeFunction;
import dev.stagewrite.parquet.scan.DirectReader;
import dev.stagewrite.parquet.scan.ScanRequest;
import dev.stagewrite.plan.DirectScan;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a stage's SQL, which a batch reads from its one local file in place of running it.
 *
 * @param viewNumbersSql a query of the numbers, from 1, of the file's live rows that the scan's
 *     view has; null if it has all
 */
record DirectRows(DirectScan plan, ScanRequest scan, @Nullable String viewNumbersSql) {
  /** Returns empty if a column of the file needs a conversion, or its rows exceed a bitmap. */
  static Optional<DirectRows> findRows(
      DirectScan plan, ScanRequest scan, @Nullable String viewNumbersSql) {
    return scan.file().getRowCount() < Integer.MAX_VALUE
            && plan.columns().stream().allMatch(column -> scan.isUnconverted(column.sourceName()))
        ? Optional.of(new DirectRows(plan, scan, viewNumbersSql))
        : Optional.empty();
  }

  List<Column> listColumns() {
    return plan.columns().stream()
        .map(column -> new Column(column.name(), scan.file().getType(column.sourceName())))
        .toList();
  }

  /** Selects the rows, for which it may query the views of {@code query}. */
  ChunkSource openReader(BatchQuery query) {
    Engine engine = query.getEngine().getEngine();
    BitSet rows =
        scan.input().findDeletedColumn().map(name -> readLiveRows(engine, name)).orElse(null);
    if (viewNumbersSql != null) {
      rows = narrowRows(rows, queryIndexes(query, viewNumbersSql));
    }
    DirectScan.Selection selection = plan.selection();
    if (selection != null) {
      BitSet indexes = queryIndexes(query, selection.numbersSql());
      if (selection.isExclusion()) {
        indexes.flip(0, (int) scan.file().getRowCount());
      }
      rows = narrowRows(rows, indexes);
    }
    Map<String, String> sourceNames = new LinkedHashMap<>();
    plan.columns().forEach(column -> sourceNames.put(column.name(), column.sourceName()));
    return new DirectReader(engine, scan.file(), sourceNames, rows, scan.filters());
  }

  /**
   * Keeps those of {@code rows}, or of all if it is null, whose rank among them is in {@code
   * indexes}.
   */
  private static BitSet narrowRows(@Nullable BitSet rows, BitSet indexes) {
    if (rows == null) {
      return indexes;
    }
    int index = 0;
    for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
      if (!indexes.get(index++)) {
        rows.clear(row);
      }
    }
    return rows;
  }

  private BitSet readLiveRows(Engine engine, String deletedColumn) {
    BitSet rows = new BitSet();
    AtomicInteger nextRow = new AtomicInteger();
    new DirectReader(engine, scan.file(), Map.of(deletedColumn, deletedColumn), null, Map.of())
        .readChunks(
            (vectors, count) -> {
              ByteBuffer flags =
                  NativeFunction.VECTOR_GET_DATA.callForBuffer(vectors.apply(0), (long) count);
              int firstRow = nextRow.getAndAdd(count);
              for (int index = 0; index < count; index++) {
                if (flags.get(index) != 0) {
                  rows.set(firstRow + index);
                }
              }
            });
    rows.flip(0, nextRow.get());
    return rows;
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
