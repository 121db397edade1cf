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
  private int[] rowCounts;
  private int occupiedCount;

  PartitionOrder(int partitionCount) {
    this.partitionCount = partitionCount;
    rowCounts = new int[partitionCount];
  }

  /** Returns the number of partitions that have a row. */
  int getOccupiedCount() {
    return occupiedCount;
  }

  void addRange(int partition, int length) {
    if (rangeCount == rangeLengths.length) {
      partitions = ColumnBuffer.ensureCapacity(partitions, rangeCount + 1);
      rangeLengths = ColumnBuffer.ensureCapacity(rangeLengths, rangeCount + 1);
    }
    partitions[rangeCount] = partition;
    rangeLengths[rangeCount++] = length;
    rowCount += length;
    occupiedCount += rowCounts[partition] == 0 ? 1 : 0;
    rowCounts[partition] += length;
  }

  /**
   * Adds rows whose partitions are the first {@code count} of {@code source}, in the order of
   * {@code indexes}.
   */
  void addRows(int[] source, int[] indexes, int count) {
    partitions = ColumnBuffer.ensureCapacity(partitions, rowCount + count);
    int[] target = partitions;
    int start = rowCount;
    int[] counts = rowCounts;
    int newCount = 0;
    for (int position = 0; position < count; position++) {
      target[start + position] = source[indexes[position]];
    }
    for (int index = 0; index < count; index++) {
      newCount += (counts[source[index]]++ - 1) >>> (Integer.SIZE - 1);
    }
    occupiedCount += newCount;
    rowCount += count;
  }

  /** Fills {@link #getSortedRows}, removes all rows, and returns each partition's row count. */
  int[] sortRows() {
    int[] counts = rowCounts;
    rowCounts = new int[partitionCount];
    occupiedCount = 0;
    int[] positions = new int[partitionCount];
    for (int partition = 1; partition < partitionCount; partition++) {
      positions[partition] = positions[partition - 1] + counts[partition - 1];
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
    return counts;
  }

  int[] getSortedRows() {
    return sortedRows;
  }
}
