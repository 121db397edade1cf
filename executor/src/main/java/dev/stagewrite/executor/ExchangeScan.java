package dev.stagewrite.executor;

import dev.stagewrite.engine.ResultStream;
import dev.stagewrite.exchange.ExchangeWriter;
import dev.stagewrite.exchange.FetchedExchange;
import dev.stagewrite.exchange.PartitionWindow;
import dev.stagewrite.exchange.RefinedRows;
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
 * @param refinedRows the rows as the passes share them, if those are many for each partition
 */
record ExchangeScan(
    QueryPlan plan,
    ExchangeSource source,
    ExchangeSink sink,
    FetchedExchange rows,
    ExchangeRange range,
    SortedRows sortedRows,
    RefinedRows refinedRows)
    implements BatchSource {

  @Override
  public void runWithView(BatchQuery query, Runnable statements) {
    BlockScanFunction function = query.reserveExchangeFunction();
    RowType rowType = query.getEngine().getRowType(sink);
    PassRows passRows = PassRows.of(this, query, function);
    BlockFile blocks = passRows.blocks();
    RowOrder order = source.order();
    boolean isSortedOnHeap =
        order != null && sortOnHeap(query.getEngine(), function, blocks, order);
    query.addView(
        source.viewName(),
        formatView(
            plan,
            source,
            sink,
            passRows.sql()
                + (order == null || isSortedOnHeap ? "" : " ORDER BY " + order.termsSql())));
    query.addSignature(rowType);
    if (!passRows.hasOtherRows()
        && source.inputName() == null
        && (order == null || isSortedOnHeap)) {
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

  /**
   * Returns the rows of {@code passRange}, after dividing all rows into its parts if no earlier
   * pass has.
   */
  BlockFile refineRows(BatchEngine engine, BlockScanFunction function, ExchangeRange passRange) {
    PartitionWindow window = PartitionWindow.of(range, passRange.partCount());
    if (!refinedRows.hasWindow(window)) {
      RowType rowType = engine.getRowType(sink);
      String sql =
          "SELECT *, "
              + ExchangeWriter.formatHash(sink)
              + " "
              + function.formatSelect()
              + (range.isAlignedWith(sink.partitionCount())
                  ? ""
                  : " WHERE " + ExchangeWriter.formatRangeCondition(sink, range));
      function.runWithFile(
          rowType,
          rows.getBlocks(),
          1,
          () -> {
            try (ResultStream hashedRows = new ResultStream(engine.getEngine(), sql)) {
              refinedRows.loadRows(hashedRows, rowType, window);
            }
          });
    }
    return refinedRows.selectBlocks(passRange);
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
    refinedRows.close();
    rows.close();
  }
}
