package dev.stagewrite.executor;

import dev.stagewrite.exchange.block.BlockFile;
import dev.stagewrite.exchange.block.BlockScanFunction;
import dev.stagewrite.exchange.block.NumberedRows;
import dev.stagewrite.exchange.block.RowType;
import dev.stagewrite.plan.AttachedMatches;
import dev.stagewrite.plan.StagePlan;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stands for the two sources of {@link AttachedMatches}, which DuckDB otherwise joins by hash. */
final class AttachedMatchSource extends HeapSource {
  private final AttachedMatches hint;
  private final SplitScan scan;
  private final ExchangeScan matches;
  private final long heapBytes;

  private AttachedMatchSource(
      AttachedMatches hint, SplitScan scan, ExchangeScan matches, long heapBytes) {
    this.hint = hint;
    this.scan = scan;
    this.matches = matches;
    this.heapBytes = heapBytes;
  }

  /** Returns the source that has replaced two of {@code sources}, if the batch allows that. */
  static @Nullable HeapSource createReplacement(
      StagePlan stage, List<BatchSource> sources, long heapBytes) {
    AttachedMatches hint = stage.hints().attachedMatches();
    // The scan that has the scan function is the first source, and must remain that.
    if (hint == null
        || !hint.appliesTo(stage)
        || !(sources.get(0) instanceof SplitScan scan && scan.canSelectRows(hint.scanView()))) {
      return null;
    }
    ExchangeScan matches = HeapSource.findExchange(sources, hint.matchesView()).orElseThrow();
    HeapSource source = new AttachedMatchSource(hint, scan, matches, heapBytes);
    sources.remove(matches);
    sources.set(0, source);
    return source;
  }

  @Override
  public void runWithView(BatchQuery query, Runnable statements) {
    RowType rowType = query.getEngine().getRowType(matches.sink());
    BlockFile blocks = matches.rows().getBlocks();
    try (NumberedRows rows =
        new NumberedRows(
            rowType,
            matches.sink().findColumnIndex(hint.splitIdColumn()),
            matches.sink().findColumnIndex(hint.numberColumn()))) {
      BitSet matchedRows =
          rows.loadRows(blocks, scan.getSplitId(), (int) scan.countRows(), heapBytes).orElse(null);
      if (matchedRows != null) {
        markUsed();
        BlockScanFunction function = query.reserveExchangeFunction();
        query.addView(hint.matchesView(), function.formatSelect());
        query.addSignature(rowType);
        query.setReplacements(hint);
        Runnable action =
            () -> {
              query.addView(hint.viewName(), hint.viewSql());
              function.runWithHeapRows(rowType, blocks, rows, statements);
            };
        scan.runWithSelectedRows(query, matchedRows, action);
        return;
      }
    }
    query.runWithViews(List.of(scan, matches), statements);
  }

  @Override
  public long countRows() {
    return scan.countRows() + matches.countRows();
  }

  @Override
  public void close() {}
}
