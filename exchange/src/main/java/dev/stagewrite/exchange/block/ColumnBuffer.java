package dev.stagewrite.exchange.block;

import dev.stagewrite.engine.NativeFunction;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The values of one column, or of one child of a nested column, on the Java heap. A writer appends
 * vectors and encodes blocks; a reader decodes blocks and fills a vector. This class handles NULLs.
 */
abstract class ColumnBuffer {
  private static final long NULL_HASH = 0x2545f4914f6cdd1dL;

  /** A set bit marks a NULL. */
  private long[] nullBits = new long[0];

  private boolean hasNulls;
  private int count;
  private long @Nullable [] vectorValidity;
  private int[] selectedRows = new int[0];

  /** For each word of {@link #nullBits}, the NULLs before it; null until rows are selected. */
  private int @Nullable [] nullRanks;

  static long[] ensureCapacity(long[] array, int length) {
    return array.length >= length
        ? array
        : Arrays.copyOf(array, Math.max(length, array.length + array.length / 2));
  }

  static int[] ensureCapacity(int[] array, int length) {
    return array.length >= length
        ? array
        : Arrays.copyOf(array, Math.max(length, array.length + array.length / 2));
  }

  /** Returns a hash that is a bijection of either argument while the other is fixed. */
  static long combineHash(long hash, long value) {
    long mixed = (hash ^ value) * 0xd6e8feb86659fd93L;
    mixed = (mixed ^ (mixed >>> 32)) * 0x9e3779b97f4a7c15L;
    return (mixed ^ (mixed >>> 29)) + 1;
  }

  final int getCount() {
    return count;
  }

  /** Returns -1 for a row of the bound vector that is not NULL, and otherwise 0. */
  final int getValidityMask(int row) {
    long[] validity = vectorValidity;
    return validity == null ? -1 : -(int) ((validity[row >>> 6] >>> row) & 1);
  }

  /**
   * Selects the vector that {@link #appendRows} reads, and returns the size of its values in bytes.
   */
  final long bindVector(ByteBuffer vector, int size) {
    vectorValidity = null;
    if (size == 0) {
      return 0;
    }
    if (NativeFunction.VECTOR_GET_VALIDITY.call(vector, (long) size) instanceof ByteBuffer mask) {
      vectorValidity = new long[(size + 63) >>> 6];
      mask.order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().get(vectorValidity);
    }
    return bindValues(vector, size);
  }

  /** Appends the first {@code rowCount} of {@code rows} of the bound vector. Row -1 is NULL. */
  final void appendRows(int[] rows, int rowCount, boolean mayHaveNullRows) {
    nullBits = ensureCapacity(nullBits, ((count + rowCount) >>> 6) + 1);
    appendValues(
        mayHaveNullRows || vectorValidity != null ? markNulls(rows, rowCount) : rows, rowCount);
    count += rowCount;
  }

  private int[] markNulls(int[] rows, int rowCount) {
    selectedRows = ensureCapacity(selectedRows, rowCount);
    long[] validity = vectorValidity;
    int combinedRows = 0;
    // Masks, because a branch on NULL is often mispredicted.
    for (int index = 0; index < rowCount; index++) {
      int row = rows[index];
      if (validity != null) {
        row |= (int) ((validity[Math.max(0, row) >>> 6] >>> row) & 1) - 1;
      }
      nullBits[(count + index) >>> 6] |= (long) (row >>> 31) << (count + index);
      selectedRows[index] = row;
      combinedRows |= row;
    }
    hasNulls |= combinedRows < 0;
    return selectedRows;
  }

  /** Returns a set bit for each row that is NULL, or null if there is none. */
  final long @Nullable [] findNullBits() {
    return hasNulls ? nullBits : null;
  }

  final boolean hasNulls() {
    return hasNulls;
  }

  /**
   * Adds the value of each row of the last append, which began at {@code start}, to its element of
   * {@code hashes}, from index 0.
   */
  final void hashRows(long[] hashes, int start) {
    hashValues(hashes, start);
    if (hasNulls) {
      for (int row = start; row < count; row++) {
        hashes[row - start] ^= NULL_HASH & -((nullBits[row >>> 6] >>> row) & 1);
      }
    }
  }

  /**
   * Writes the NULL flags of {@code rowCount} of {@code rows} from {@code start}, then the other
   * values.
   */
  final void encodeRows(
      int[] rows, int start, int rowCount, BlockOutput output, CodecContext context) {
    int validCount = rowCount;
    long[] flags = context.reserveNumbers(rowCount);
    if (hasNulls) {
      selectedRows = ensureCapacity(selectedRows, rowCount);
      validCount = 0;
      for (int index = 0; index < rowCount; index++) {
        int row = rows[start + index];
        flags[index] = (nullBits[row >>> 6] >>> row) & 1;
        selectedRows[validCount] = row;
        validCount += 1 - (int) flags[index];
      }
    }
    output.writeVarint(rowCount - validCount);
    if (validCount < rowCount) {
      output.writeNumbers(flags, rowCount);
      encodeValues(selectedRows, 0, validCount, output, context);
    } else {
      encodeValues(rows, start, rowCount, output, context);
    }
  }

  /**
   * Appends {@code rowCount} rows that {@link #encodeRows} wrote. Unlike {@link #appendRows}, it
   * stores no value for a NULL.
   */
  final void decodeRows(BlockInput input, int rowCount, CodecContext context) {
    nullBits = ensureCapacity(nullBits, ((count + rowCount) >>> 6) + 1);
    int nullCount = (int) input.readVarint();
    if (nullCount > 0) {
      hasNulls = true;
      long[] flags = context.reserveNumbers(rowCount);
      input.readNumbers(flags, 0, rowCount);
      for (int index = 0; index < rowCount; index++) {
        nullBits[(count + index) >>> 6] |= flags[index] << (count + index);
      }
    }
    decodeValues(input, rowCount - nullCount, context);
    count += rowCount;
  }

  /**
   * Replaces the decoded rows by {@code rowCount} of {@code rows}, from {@code start}, of a
   * completely decoded buffer of the same layout. Strings are valid until {@code source} is
   * cleared.
   */
  final void selectRows(
      ColumnBuffer source, int[] rows, int start, int rowCount, CodecContext context) {
    clear();
    count = rowCount;
    nullBits = ensureCapacity(nullBits, (rowCount >>> 6) + 1);
    if (!source.hasNulls) {
      selectValues(source, rows, start, rowCount, context);
      return;
    }
    selectedRows = ensureCapacity(selectedRows, rowCount);
    int[] ranks = source.getNullRanks();
    int validCount = 0;
    for (int index = 0; index < rowCount; index++) {
      int row = rows[start + index];
      long word = source.nullBits[row >>> 6];
      long nullBit = (word >>> row) & 1;
      nullBits[index >>> 6] |= nullBit << index;
      selectedRows[validCount] = row - ranks[row >>> 6] - Long.bitCount(word & ~(-1L << row));
      validCount += 1 - (int) nullBit;
    }
    hasNulls = validCount < rowCount;
    selectValues(source, selectedRows, 0, validCount, context);
  }

  private int[] getNullRanks() {
    if (nullRanks == null) {
      nullRanks = new int[(count >>> 6) + 1];
      for (int word = 1; word < nullRanks.length; word++) {
        nullRanks[word] = nullRanks[word - 1] + Long.bitCount(nullBits[word - 1]);
      }
    }
    return nullRanks;
  }

  /**
   * Fills {@code size} rows of {@code vector} with the decoded rows.
   *
   * @param positions the vector's row for each decoded row, in ascending order; its other rows
   *     become NULL. Null means that the rows correspond.
   */
  final void fillVector(
      ByteBuffer vector, int size, int @Nullable [] positions, CodecContext context) {
    if (size == 0) {
      return;
    }
    if (!hasNulls && positions == null) {
      fillValues(vector, size, null, context);
      return;
    }
    selectedRows = ensureCapacity(selectedRows, count);
    long[] validity = new long[(size + 63) >>> 6];
    int validCount = 0;
    for (int row = 0; row < count; row++) {
      int position = positions == null ? row : positions[row];
      long validBit = (~nullBits[row >>> 6] >>> row) & 1;
      validity[position >>> 6] |= validBit << position;
      selectedRows[validCount] = position;
      validCount += (int) validBit;
    }
    fillValues(vector, size, selectedRows, context);
    writeValidity(vector, size, validity);
  }

  /** {@code validity} has a set bit for each of the {@code size} rows that is not NULL. */
  static void writeValidity(ByteBuffer vector, int size, long[] validity) {
    NativeFunction.VECTOR_ENSURE_VALIDITY_WRITABLE.call(vector);
    NativeFunction.VECTOR_GET_VALIDITY
        .callForBuffer(vector, (long) size)
        .asLongBuffer()
        .put(validity);
  }

  /** Removes all rows, and keeps the memory. */
  final void clear() {
    if (hasNulls) {
      Arrays.fill(nullBits, 0);
    }
    hasNulls = false;
    nullRanks = null;
    count = 0;
    clearValues();
  }

  /** Allocates the arrays for {@code rowCount} decoded rows, so that they need not grow. */
  void reserveDecodedRows(int rowCount) {}

  /** Returns the heap memory that the appended rows use. */
  abstract long getSizeBytes();

  /** Estimates the bytes of the bound vector's values from {@code start} to before {@code end}. */
  long measureRange(int start, int end) {
    return (long) Long.BYTES * (end - start);
  }

  abstract long bindValues(ByteBuffer vector, int size);

  /** Stores a value for each row from {@link #getCount}; that of row -1 is always the same. */
  abstract void appendValues(int[] rows, int rowCount);

  abstract void hashValues(long[] hashes, int start);

  abstract void encodeValues(
      int[] rows, int start, int rowCount, BlockOutput output, CodecContext context);

  abstract void decodeValues(BlockInput input, int valueCount, CodecContext context);

  abstract void selectValues(
      ColumnBuffer source, int[] indexes, int start, int valueCount, CodecContext context);

  /** {@code positions}, unless null, has the vector's row for each decoded value. */
  abstract void fillValues(
      ByteBuffer vector, int size, int @Nullable [] positions, CodecContext context);

  abstract void clearValues();
}
