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
    boolean isPartitioned = scan.source().mode() == ReadMode.PARTITIONED;
    boolean hasOtherRows = isPartitioned && !range.isAlignedWith(scan.sink().partitionCount());
    if (hasOtherRows && scan.sink().ranges() != null) {
      throw new IllegalStateException(
          range + " divides one of " + scan.sink().partitionCount() + " sort ranges");
    }
    if (isPartitioned && scan.countRows() > 0 && query.getPass().needsRefinement(scan.range())) {
      return new PassRows(
          scan.refineRows(query.getEngine(), function, range), false, function.formatSelect());
    }
    return new PassRows(
        scan.selectBlocks(query.getPass()),
        hasOtherRows,
        function.formatSelect()
            + (hasOtherRows
                ? " WHERE " + ExchangeWriter.formatRangeCondition(scan.sink(), range)
                : ""));
  }
}
