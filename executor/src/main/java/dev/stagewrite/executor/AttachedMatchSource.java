package dev.stagewrite.executor;

import dev.stagewrite.exchange.block.BlockScanFunction;
import dev.stagewrite.exchange.block.NumberedRows;
import dev.stagewrite.exchange.block.RowType;
import dev.stagewrite.plan.AttachedMatches;
import dev.stagewrite.plan.StagePlan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Stands for the sources of {@link AttachedMatches}, which DuckDB otherwise joins by hash. */
final class AttachedMatchSource extends HeapSource {
  private final AttachedMatches hint;
  private final SplitScan scan;

  /** In the order of {@link AttachedMatches#listExchanges}. */
  private final List<ExchangeScan> exchanges;

  private final long heapBytes;

  private AttachedMatchSource(
      AttachedMatches hint, SplitScan scan, List<ExchangeScan> exchanges, long heapBytes) {
    this.hint = hint;
    this.scan = scan;
    this.exchanges = exchanges;
    this.heapBytes = heapBytes;
  }

  /** Returns the source that has replaced some of {@code sources}, if the batch allows that. */
  static @Nullable HeapSource createReplacement(
      StagePlan stage, List<BatchSource> sources, long heapBytes) {
    AttachedMatches hint = stage.hints().attachedMatches();
    // The scan that has the scan function is the first source, and must remain that.
    if (hint == null
        || !hint.appliesTo(stage)
        || !(sources.get(0) instanceof SplitScan scan && scan.canSelectRows(hint.scanView()))) {
      return null;
    }
    List<ExchangeScan> exchanges =
        hint.listExchanges().stream()
            .map(positions -> HeapSource.findExchange(sources, positions.viewName()).orElseThrow())
            .toList();
    HeapSource source = new AttachedMatchSource(hint, scan, exchanges, heapBytes);
    sources.removeAll(exchanges);
    sources.set(0, source);
    return source;
  }

  @Override
  public void runWithView(BatchQuery query, Runnable statements) {
    List<NumberedRows> loaded = new ArrayList<>();
    try {
      BitSet selectedRows = loadExchanges(query, loaded).orElse(null);
      if (selectedRows != null) {
        markUsed();
        query.setReplacements(hint);
        loaded.forEach(rows -> rows.alignRows(selectedRows));
        scan.runWithSelectedRows(
            query, selectedRows, () -> runWithExchanges(query, loaded, 0, statements));
        return;
      }
    } finally {
      loaded.forEach(NumberedRows::close);
    }
    List<BatchSource> sources = new ArrayList<>(List.of(scan));
    sources.addAll(exchanges);
    loaded.clear();
    query.runWithViews(sources, statements);
  }

  /**
   * Adds the rows of each exchange to {@code loaded}, and returns the indexes of the scan's rows
   * that any of them has. The result is empty if DuckDB must join them.
   */
  private Optional<BitSet> loadExchanges(BatchQuery query, List<NumberedRows> loaded) {
    BitSet selectedRows = new BitSet();
    long remainingBytes = heapBytes;
    for (AttachedMatches.Positions positions : hint.listExchanges()) {
      ExchangeScan exchange = exchanges.get(loaded.size());
      NumberedRows rows =
          new NumberedRows(
              query.getEngine().getRowType(exchange.sink()),
              exchange.sink().findColumnIndex(positions.splitIdColumn()),
              exchange.sink().findColumnIndex(positions.numberColumn()));
      loaded.add(rows);
      Optional<BitSet> indexes =
          rows.loadRows(
              exchange.rows().getBlocks(),
              scan.getSplitId(),
              (int) scan.countRows(),
              remainingBytes);
      if (indexes.isEmpty()) {
        return indexes;
      }
      selectedRows.or(indexes.get());
      remainingBytes -= rows.getSizeBytes();
    }
    return Optional.of(selectedRows);
  }

  /** Runs {@code statements} with the views of the exchanges from {@code index}. */
  private void runWithExchanges(
      BatchQuery query, List<NumberedRows> loaded, int index, Runnable statements) {
    if (index == exchanges.size()) {
      query.addView(hint.viewName(), hint.viewSql());
      statements.run();
      return;
    }
    ExchangeScan exchange = exchanges.get(index);
    RowType rowType = query.getEngine().getRowType(exchange.sink());
    BlockScanFunction function = query.reserveExchangeFunction();
    query.addView(exchange.source().viewName(), function.formatSelect());
    query.addSignature(rowType);
    function.runWithHeapRows(
        rowType,
        exchange.rows().getBlocks(),
        loaded.get(index),
        () -> runWithExchanges(query, loaded, index + 1, statements));
  }

  @Override
  public long countRows() {
    return scan.countRows() + exchanges.stream().mapToLong(ExchangeScan::countRows).sum();
  }

  @Override
  public void close() {}
}
