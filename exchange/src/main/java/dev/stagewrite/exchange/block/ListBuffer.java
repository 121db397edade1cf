package dev.stagewrite.exchange.block;

import dev.stagewrite.engine.NativeFunction;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A list, a map or an array: the lengths, and all elements as one column. */
final class ListBuffer extends ColumnBuffer {
  private final ColumnBuffer elements;
  private final long elementBytes;

  /** The length of every value of an array; 0 for a list. */
  private final int arrayLength;

  /** The index of each value's first element, and after the last the number of elements. */
  private int[] offsets = new int[1];

  /** The offset and the length of each list of the bound vector. */
  private long[] vectorWords = new long[0];

  private int[] elementRows = new int[0];
  private int decodedCount;

  ListBuffer(VectorLayout elementLayout, int arrayLength) {
    this.elements = elementLayout.createBuffer();
    this.elementBytes = elementLayout.getRowBytes();
    this.arrayLength = arrayLength;
  }

  static ByteBuffer getElements(ByteBuffer vector, int arrayLength) {
    return (arrayLength > 0
            ? NativeFunction.ARRAY_VECTOR_GET_CHILD
            : NativeFunction.LIST_VECTOR_GET_CHILD)
        .callForBuffer(vector);
  }

  @Override
  long getSizeBytes() {
    return (long) Integer.BYTES * getCount() + elements.getSizeBytes();
  }

  @Override
  long bindValues(ByteBuffer vector, int size) {
    vectorWords = ensureCapacity(vectorWords, 2 * size);
    long elementCount = (long) size * arrayLength;
    if (arrayLength > 0) {
      for (int row = 0; row < size; row++) {
        vectorWords[2 * row] = (long) row * arrayLength;
        vectorWords[2 * row + 1] = arrayLength;
      }
    } else {
      NativeFunction.VECTOR_GET_DATA
          .callForBuffer(vector, 16L * size)
          .asLongBuffer()
          .get(vectorWords, 0, 2 * size);
      elementCount = NativeFunction.LIST_VECTOR_GET_SIZE.callForLong(vector);
    }
    return 16L * size
        + elements.bindVector(getElements(vector, arrayLength), Math.toIntExact(elementCount));
  }

  @Override
  long measureRange(int start, int end) {
    long sizeBytes = 0;
    for (int row = start; row < end; row++) {
      if (getValidityMask(row) != 0) {
        int offset = (int) vectorWords[2 * row];
        sizeBytes += elements.measureRange(offset, offset + (int) vectorWords[2 * row + 1]);
      }
    }
    return sizeBytes;
  }

  @Override
  void appendValues(int[] rows, int rowCount) {
    int start = getCount();
    offsets = ensureCapacity(offsets, start + rowCount + 1);
    int elementCount = 0;
    for (int index = 0; index < rowCount; index++) {
      int row = rows[index];
      if (row >= 0) {
        elementCount =
            selectElements(
                elementCount, (int) vectorWords[2 * row], (int) vectorWords[2 * row + 1]);
      }
      offsets[start + index + 1] = offsets[start] + elementCount;
    }
    elements.appendRows(elementRows, elementCount, false);
  }

  /** Puts {@code length} indexes from {@code first} after the {@code count} selected ones. */
  private int selectElements(int count, int first, int length) {
    elementRows = ensureCapacity(elementRows, Math.addExact(count, length));
    for (int index = 0; index < length; index++) {
      elementRows[count + index] = first + index;
    }
    return count + length;
  }

  @Override
  void hashValues(long[] hashes, int start) {
    long[] elementHashes = new long[elements.getCount() - offsets[start]];
    elements.hashRows(elementHashes, offsets[start]);
    for (int row = start; row < getCount(); row++) {
      long hash = combineHash(hashes[row - start], offsets[row + 1] - offsets[row]);
      for (int element = offsets[row]; element < offsets[row + 1]; element++) {
        hash = combineHash(hash, elementHashes[element - offsets[start]]);
      }
      hashes[row - start] = hash;
    }
  }

  @Override
  void encodeValues(int[] rows, int start, int rowCount, BlockOutput output, CodecContext context) {
    long[] lengths = context.reserveNumbers(rowCount);
    int elementCount = 0;
    for (int index = 0; index < rowCount; index++) {
      int row = rows[start + index];
      int length = offsets[row + 1] - offsets[row];
      lengths[index] = length;
      elementCount = selectElements(elementCount, offsets[row], length);
    }
    output.writeNumbers(lengths, rowCount);
    elements.encodeRows(elementRows, 0, elementCount, output, context);
  }

  @Override
  void decodeValues(BlockInput input, int valueCount, CodecContext context) {
    long[] lengths = context.reserveNumbers(valueCount);
    input.readNumbers(lengths, 0, valueCount);
    offsets = ensureCapacity(offsets, decodedCount + valueCount + 1);
    for (int index = 0; index < valueCount; index++) {
      offsets[decodedCount + index + 1] = offsets[decodedCount + index] + (int) lengths[index];
    }
    decodedCount += valueCount;
    elements.decodeRows(input, offsets[decodedCount] - elements.getCount(), context);
  }

  @Override
  void selectValues(
      ColumnBuffer source, int[] indexes, int start, int valueCount, CodecContext context) {
    ListBuffer lists = (ListBuffer) source;
    offsets = ensureCapacity(offsets, valueCount + 1);
    for (int index = 0; index < valueCount; index++) {
      int first = lists.offsets[indexes[start + index]];
      int end = lists.offsets[indexes[start + index] + 1];
      offsets[index + 1] = selectElements(offsets[index], first, end - first);
    }
    decodedCount = valueCount;
    elements.selectRows(lists.elements, elementRows, 0, offsets[valueCount], context);
  }

  @Override
  void fillValues(ByteBuffer vector, int size, int @Nullable [] positions, CodecContext context) {
    if (arrayLength > 0) {
      for (int index = 0; positions != null && index < decodedCount; index++) {
        selectElements(index * arrayLength, positions[index] * arrayLength, arrayLength);
      }
      elements.fillVector(
          getElements(vector, arrayLength),
          size * arrayLength,
          positions == null ? null : elementRows,
          context);
      return;
    }
    long[] target = context.reserveNumbers(2 * size);
    Arrays.fill(target, 0, 2 * size, 0);
    for (int index = 0; index < decodedCount; index++) {
      int position = positions == null ? index : positions[index];
      target[2 * position] = offsets[index];
      target[2 * position + 1] = (long) offsets[index + 1] - offsets[index];
    }
    NativeFunction.VECTOR_GET_DATA
        .callForBuffer(vector, 16L * size)
        .asLongBuffer()
        .put(target, 0, 2 * size);
    // DuckDB rounds the capacity up to a power of two.
    context.checkAllocation(
        elementBytes * Long.highestOneBit(Math.max(0, 2L * elements.getCount() - 1)));
    NativeFunction.LIST_VECTOR_RESERVE.call(vector, (long) elements.getCount());
    NativeFunction.LIST_VECTOR_SET_SIZE.call(vector, (long) elements.getCount());
    elements.fillVector(getElements(vector, 0), elements.getCount(), null, context);
  }

  @Override
  void clearValues() {
    elements.clear();
    decodedCount = 0;
  }
}
