package dev.stagewrite.exchange.block;

/**
 * Sorts the buffered rows of a run by partition, stably. Either all rows are added in ranges of one
 * partition, which are then sorted as a whole, or none.
 */
final class PartitionOrder {
  private final int partitionCount;

  /** The partition of each range, or of each row. */
  private int[] partitions = new int[0];

  private int[] rangeLengths = new int[0];
  private int rangeCount;
  private int rowCount;
  private int[] sortedRows = new int[0];

  PartitionOrder(int partitionCount) {
    this.partitionCount = partitionCount;
  }

  void addRange(int partition, int length) {
    if (rangeCount == rangeLengths.length) {
      partitions = ColumnBuffer.ensureCapacity(partitions, rangeCount + 1);
      rangeLengths = ColumnBuffer.ensureCapacity(rangeLengths, rangeCount + 1);
    }
    partitions[rangeCount] = partition;
    rangeLengths[rangeCount++] = length;
    rowCount += length;
  }

  /**
   * Adds rows whose partitions are at the first {@code count} of {@code indexes} in {@code source}.
   */
  void addRows(int[] source, int[] indexes, int count) {
    partitions = ColumnBuffer.ensureCapacity(partitions, rowCount + count);
    int[] target = partitions;
    int start = rowCount;
    for (int position = 0; position < count; position++) {
      target[start + position] = source[indexes[position]];
    }
    rowCount += count;
  }

  /** Fills {@link #getSortedRows}, removes all rows, and returns each partition's row count. */
  int[] sortRows() {
    int[] rowCounts = new int[partitionCount];
    for (int index = 0; index < (rangeCount > 0 ? rangeCount : rowCount); index++) {
      rowCounts[partitions[index]] += rangeCount > 0 ? rangeLengths[index] : 1;
    }
    int[] positions = new int[partitionCount];
    for (int partition = 1; partition < partitionCount; partition++) {
      positions[partition] = positions[partition - 1] + rowCounts[partition - 1];
    }
    sortedRows = ColumnBuffer.ensureCapacity(sortedRows, rowCount);
    int[] target = sortedRows;
    int row = 0;
    for (int range = 0; range < rangeCount; range++) {
      int start = positions[partitions[range]];
      int end = start + rangeLengths[range];
      positions[partitions[range]] = end;
      for (int position = start; position < end; position++) {
        target[position] = row++;
      }
    }
    for (; row < rowCount; row++) {
      target[positions[partitions[row]]++] = row;
    }
    rangeCount = 0;
    rowCount = 0;
    return rowCounts;
  }

  int[] getSortedRows() {
    return sortedRows;
  }
}
