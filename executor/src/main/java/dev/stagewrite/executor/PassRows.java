package dev.stagewrite.executor;

import dev.stagewrite.exchange.ExchangeWriter;
import dev.stagewrite.exchange.block.BlockFile;
import dev.stagewrite.exchange.block.BlockScanFunction;
import dev.stagewrite.plan.ExchangeRange;
import dev.stagewrite.plan.ReadMode;

/**
 * The blocks that hold one pass's rows of an exchange.
 *
 * @param hasOtherRows whether they also have rows outside the pass's range
 * @param sql a query of the pass's rows, while the scan function returns those of the blocks
 */
record PassRows(BlockFile blocks, boolean hasOtherRows, String sql) {
  static PassRows of(ExchangeScan scan, BatchQuery query, BlockScanFunction function) {
    ExchangeRange range = query.getPass().selectRange(scan.range());
    boolean hasOtherRows =
        scan.source().mode() == ReadMode.PARTITIONED
            && !range.isAlignedWith(scan.sink().partitionCount());
    return new PassRows(
        scan.selectBlocks(query.getPass()),
        hasOtherRows,
        function.formatSelect()
            + (hasOtherRows
                ? " WHERE " + ExchangeWriter.formatRangeCondition(scan.sink(), range)
                : ""));
  }
}
