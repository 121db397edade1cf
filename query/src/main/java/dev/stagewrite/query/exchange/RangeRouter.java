package dev.stagewrite.query.exchange;

import static dev.stagewrite.query.engine.StringLayout.MAXIMUM_INLINE_BYTES;

import dev.stagewrite.query.engine.NativeFunction;
import dev.stagewrite.query.engine.NativeMemory;
import dev.stagewrite.query.exchange.block.BlockWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/** Assigns sort keys to the exchange partitions between sampled bounds. */
final class RangeRouter implements BlockWriter.KeyReader {
  private static final int STRING_BYTES = 16;
  private final int partitionCount;
  private final byte[][] bounds;

  /** The first 8 bytes of each bound, in a form whose signed order is their byte order. */
  private final long[] boundPrefixes;

  private final ByteBuffer key;
  private int keyLength;
  private long keyPrefix;
  private int tieCount;

  RangeRouter(List<String> hexQuantiles, int partitionCount) {
    this.partitionCount = partitionCount;
    bounds = new byte[hexQuantiles.isEmpty() ? 0 : partitionCount - 1][];
    Arrays.setAll(
        bounds,
        index ->
            HexFormat.of()
                .parseHex(
                    hexQuantiles.get((int) ((index + 1L) * hexQuantiles.size() / partitionCount))));
    boundPrefixes =
        Arrays.stream(bounds)
            .mapToLong(
                bound ->
                    ByteBuffer.wrap(Arrays.copyOf(bound, Long.BYTES)).getLong() ^ Long.MIN_VALUE)
            .toArray();
    key =
        ByteBuffer.allocate(
            STRING_BYTES + Arrays.stream(bounds).mapToInt(bound -> bound.length).max().orElse(0));
  }

  @Override
  public void readPositions(ByteBuffer vector, int rowCount, long[] positions) {
    ByteBuffer strings =
        NativeFunction.VECTOR_GET_DATA.callForBuffer(vector, (long) STRING_BYTES * rowCount);

    for (int row = 0; row < rowCount; row++) {
      loadKey(strings, STRING_BYTES * row);
      positions[row] = ((((long) findPartition() << 32) / partitionCount) + 1) << 32;
    }
  }

  /** A key is cut after the longest bound, which changes no comparison. */
  private void loadKey(ByteBuffer strings, int offset) {
    keyLength = Math.min(strings.getInt(offset), key.capacity());
    if (keyLength <= MAXIMUM_INLINE_BYTES) {
      key.putLong(0, Long.reverseBytes(strings.getLong(offset + 4)));
      key.putInt(8, Integer.reverseBytes(strings.getInt(offset + 12)));
    } else {
      NativeMemory.copyToArray(strings.getLong(offset + 8), key.array(), 0, keyLength);
    }
    long mask = keyLength >= Long.BYTES ? -1L : ~(-1L >>> (Byte.SIZE * keyLength));
    keyPrefix = (key.getLong(0) & mask) ^ Long.MIN_VALUE;
  }

  private int findPartition() {
    int first = countBoundsBelow(/* includesEqual= */ false);
    if (first + 1 >= bounds.length || compareBound(first + 1) != 0) {
      return first;
    }
    // The key equals several bounds, so the partitions between them hold nothing else.
    return first
        + 1
        + Math.floorMod(tieCount++, countBoundsBelow(/* includesEqual= */ true) - first - 1);
  }

  private int countBoundsBelow(boolean includesEqual) {
    int low = 0;
    int high = bounds.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compareBound(middle) < (includesEqual ? 1 : 0)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private int compareBound(int index) {
    return boundPrefixes[index] != keyPrefix
        ? Long.compare(boundPrefixes[index], keyPrefix)
        : Arrays.compareUnsigned(bounds[index], 0, bounds[index].length, key.array(), 0, keyLength);
  }
}
