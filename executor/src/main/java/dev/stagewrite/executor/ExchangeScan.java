package dev.stagewrite.executor;

import dev.stagewrite.exchange.ExchangeWriter;
import dev.stagewrite.exchange.FetchedExchange;
import dev.stagewrite.exchange.block.BlockFile;
import dev.stagewrite.exchange.block.BlockScanFunction;
import dev.stagewrite.exchange.block.RowType;
import dev.stagewrite.exchange.block.SortedRows;
import dev.stagewrite.plan.ExchangeColumn;
import dev.stagewrite.plan.ExchangeRange;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.ExchangeSource;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.RowOrder;

/**
 * One batch's rows of an exchange. The segments of a PARTITIONED source may hold more than {@code
 * range}.
 *
 * @param sortedRows the memory that the passes over a sorted source share
 */
record ExchangeScan(
    QueryPlan plan,
    ExchangeSource source,
    ExchangeSink sink,
    FetchedExchange rows,
    ExchangeRange range,
    SortedRows sortedRows)
    implements BatchSource {

  @Override
  public void runWithView(BatchQuery query, Runnable statements) {
    BlockScanFunction function = query.reserveExchangeFunction();
    RowType rowType = query.getEngine().getRowType(sink);
    ExchangeRange passRange = query.getPass().selectRange(range);
    boolean hasOtherRows =
        source.mode() == ReadMode.PARTITIONED && !passRange.isAlignedWith(sink.partitionCount());
    BlockFile blocks = selectBlocks(query.getPass());
    RowOrder order = source.order();
    boolean isSortedOnHeap =
        order != null && sortOnHeap(query.getEngine(), function, blocks, order);
    query.addView(
        source.viewName(),
        formatView(
            plan,
            source,
            sink,
            function.formatSelect()
                + (hasOtherRows
                    ? " WHERE " + ExchangeWriter.formatRangeCondition(sink, passRange)
                    : "")
                + (order == null || isSortedOnHeap ? "" : " ORDER BY " + order.termsSql())));
    query.addSignature(rowType);
    if (!hasOtherRows && source.inputName() == null && (order == null || isSortedOnHeap)) {
      query.setDirectView(
          new DirectView(
              source.viewName(),
              sink.columns().stream().map(ExchangeColumn::name).toList(),
              function::readChunks));
    }
    if (isSortedOnHeap) {
      function.runWithSortedRows(rowType, blocks, sortedRows, statements);
    } else {
      function.runWithFile(
          rowType, blocks, query.getEngine().getSettings().threadCount(), statements);
    }
  }

  /** Returns false if the rows need DuckDB's sort, which can spill. */
  private boolean sortOnHeap(
      BatchEngine engine, BlockScanFunction function, BlockFile blocks, RowOrder order) {
    engine.registerFunctions(order.keySql());
    return sortedRows.loadRows(
        engine.getRowType(sink),
        blocks,
        consumer ->
            function.evaluateExpression(engine.getRowType(sink), blocks, order.keySql(), consumer));
  }

  BlockFile selectBlocks(Pass pass) {
    return source.mode() == ReadMode.PARTITIONED
        ? rows.selectBlocks(pass.selectRange(range), sink.partitionCount())
        : rows.getBlocks();
  }

  /** Returns a query of the columns of {@code source}, given one of those of {@code sink}. */
  static String formatView(
      QueryPlan plan, ExchangeSource source, ExchangeSink sink, String rowsSql) {
    String inputName = source.inputName();
    return inputName == null
        ? rowsSql
        : InputViews.formatSelect(
            plan.getInput(inputName),
            sink.columns().stream().map(ExchangeColumn::name).toList(),
            rowsSql);
  }

  @Override
  public long countRows() {
    return rows.getBlocks().countRows();
  }

  @Override
  public void closeForRetry() {
    rows.retainRows();
  }

  @Override
  public void close() {
    sortedRows.close();
    rows.close();
  }
}
