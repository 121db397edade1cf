package dev.stagewrite.query.execution;

import dev.stagewrite.query.exchange.FetchedExchange;
import dev.stagewrite.query.exchange.block.BlockScanFunction;
import dev.stagewrite.query.exchange.block.RowType;
import dev.stagewrite.query.plan.ExchangeColumn;
import dev.stagewrite.query.plan.ExchangeSink;
import dev.stagewrite.query.plan.ExchangeSource;
import dev.stagewrite.query.plan.QueryPlan;
import org.jspecify.annotations.Nullable;

/**
 * One batch's rows of an exchange.
 *
 * @param condition selects the batch's rows, if the segments also hold those of other batches
 */
record ExchangeScan(
    QueryPlan plan,
    ExchangeSource source,
    ExchangeSink sink,
    FetchedExchange rows,
    @Nullable String condition)
    implements BatchSource {

  @Override
  public void runWithView(BatchQuery query, Runnable statements) {
    BlockScanFunction function = query.reserveExchangeFunction();
    RowType rowType = query.getEngine().getRowType(sink);
    query.addView(
        source.viewName(),
        formatView(
            plan,
            source,
            sink,
            function.formatSelect() + (condition == null ? "" : " WHERE " + condition)));
    query.addSignature(rowType);
    function.runWithFile(rowType, rows.getBlocks(), query.getEngine().getThreadCount(), statements);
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
  public void close() {
    rows.close();
  }
}
