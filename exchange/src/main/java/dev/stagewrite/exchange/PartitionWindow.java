package dev.stagewrite.exchange;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.exchange.block.BlockWriter;
import dev.stagewrite.plan.ExchangeRange;
import dev.stagewrite.plan.ReadMode;
import java.util.Arrays;

/**
 * The partitions from {@code first} to before {@code end}, of {@code totalCount}, to which all rows
 * of a writer belong. The writer needs memory only for those.
 */
public record PartitionWindow(int first, int end, int totalCount) {
  /** Returns the window of all {@code totalCount} partitions. */
  public static PartitionWindow ofAll(int totalCount) {
    return new PartitionWindow(0, totalCount, totalCount);
  }

  /** Returns those of {@code totalCount} partitions that overlap {@code range}. */
  public static PartitionWindow of(ExchangeRange range, int totalCount) {
    IndexRange partitions = IndexRange.of(range, ReadMode.PARTITIONED, totalCount);
    return new PartitionWindow(partitions.first(), partitions.end(), totalCount);
  }

  int countPartitions() {
    return end - first;
  }

  /** Returns for each partition of the window a position that a {@link BlockWriter} maps to it. */
  long[] listPositions() {
    long[] positions = new long[countPartitions()];
    Arrays.setAll(positions, index -> ((((long) index << 32) / positions.length) + 1) << 32);
    return positions;
  }

  /** Returns a reader of hashes, which fails on a row outside the window. */
  BlockWriter.KeyReader createHashReader() {
    if (countPartitions() == totalCount) {
      return BlockWriter.KeyReader.HASHES;
    }
    long[] partitionPositions = listPositions();
    return (vector, rowCount, positions) -> {
      BlockWriter.KeyReader.HASHES.readPositions(vector, rowCount, positions);
      for (int row = 0; row < rowCount; row++) {
        int partition = (int) (((positions[row] >>> 32) * totalCount) >>> 32);
        if (partition < first || partition >= end) {
          throw StagewriteException.of(
              ErrorCode.FAILURE,
              "An exchanged row has partition=%d, outside %s: its keys have another hash than its producer computed",
              partition,
              this);
        }
        positions[row] = partitionPositions[partition - first];
      }
    };
  }
}
