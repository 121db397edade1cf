package dev.stagewrite.executor;

import dev.stagewrite.engine.Sql;
import dev.stagewrite.exchange.block.BlockFile;
import dev.stagewrite.exchange.block.BlockScanFunction;
import dev.stagewrite.exchange.block.RepeatedRows;
import dev.stagewrite.exchange.block.RowType;
import dev.stagewrite.plan.RepeatedKeys;
import dev.stagewrite.plan.StagePlan;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Stands for the source of {@link RepeatedKeys}, and keeps all rows of a pass that is large. */
final class RepeatedKeySource extends HeapSource {
  private final RepeatedKeys keys;
  private final ExchangeScan scan;
  private final long heapBytes;
  private @Nullable RepeatedRows rows;

  private RepeatedKeySource(RepeatedKeys keys, ExchangeScan scan, long heapBytes) {
    this.heapBytes = heapBytes;
    this.keys = keys;
    this.scan = scan;
  }

  /** Returns the source that has replaced one of {@code sources}, if the stage allows that. */
  static @Nullable HeapSource createReplacement(
      StagePlan stage, List<BatchSource> sources, long heapBytes) {
    RepeatedKeys keys = stage.hints().repeatedKeys();
    for (int index = 0; keys != null && index < sources.size(); index++) {
      if (sources.get(index) instanceof ExchangeScan scan
          && scan.source().viewName().equals(keys.viewName())) {
        HeapSource source = new RepeatedKeySource(keys, scan, heapBytes);
        sources.set(index, source);
        return source;
      }
    }
    return null;
  }

  @Override
  public void runWithView(BatchQuery query, Runnable statements) {
    RowType rowType = query.getEngine().getRowType(scan.sink());
    if (rows == null) {
      String salt = keys.saltColumn();
      rows =
          new RepeatedRows(
              rowType, salt == null ? -1 : scan.sink().findColumnIndex(salt), heapBytes);
    }
    BlockScanFunction function = query.reserveExchangeFunction();
    PassRows passRows = PassRows.of(scan, query, function);
    BlockFile blocks = passRows.blocks();
    int keyIndex = scan.sink().findColumnIndex(keys.keyColumns().get(0));
    String hashSql =
        keys.keyColumns().stream()
            .map(Sql::quoteIdentifier)
            .collect(Collectors.joining(", ", "hash(", ")"));
    boolean isLoaded =
        (keys.keyColumns().size() == 1 && scan.sink().columns().get(keyIndex).isComparedAsWord())
            ? rows.loadRows(blocks, keyIndex)
            : rows.loadRows(
                blocks,
                consumer -> function.evaluateExpression(rowType, blocks, hashSql, consumer));
    if (!isLoaded) {
      scan.runWithView(query, statements);
      return;
    }
    markUsed();
    query.addView(keys.viewName(), passRows.sql());
    query.addSignature(rowType);
    query.setReplacements(keys);
    function.runWithHeapRows(rowType, blocks, rows, statements);
  }

  @Override
  public long countRows() {
    return scan.countRows();
  }

  @Override
  public void close() {
    if (rows != null) {
      rows.close();
    }
  }
}
