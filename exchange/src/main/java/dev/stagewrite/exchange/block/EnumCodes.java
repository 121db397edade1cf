package dev.stagewrite.exchange.block;

import dev.stagewrite.engine.EnumLayout;
import dev.stagewrite.engine.NativeFunction;
import dev.stagewrite.engine.StringLayout;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * Reads ENUM vectors as the strings of their labels, without a cast or a hash lookup for each row.
 * A code is a label's index plus one; code 0 is the empty string that stands for NULL.
 */
final class EnumCodes {
  private final List<byte[]> labels;

  /** For each code, the bytes that its string would take outside a vector. */
  private final int[] externalSizes;

  /** For each code, its entry in the dictionary, or -1. */
  private final int[] entriesByCode;

  /** The codes of row -1 and of the bound vector's rows. */
  private int[] codes = new int[0];

  EnumCodes(List<byte[]> labels) {
    this.labels = labels;
    externalSizes = new int[labels.size() + 1];
    for (int index = 0; index < labels.size(); index++) {
      int length = labels.get(index).length;
      externalSizes[index + 1] = length > StringLayout.MAXIMUM_INLINE_BYTES ? length : 0;
    }
    entriesByCode = new int[labels.size() + 1];
    clearEntries();
  }

  /** Reads the vector that {@code column} is binding, and returns its size as strings in bytes. */
  long bindVector(ByteBuffer vector, int size, ColumnBuffer column) {
    int widthBytes = EnumLayout.getWidthBytes(labels.size());
    ByteBuffer data =
        NativeFunction.VECTOR_GET_DATA.callForBuffer(vector, (long) widthBytes * size);
    codes = ColumnBuffer.ensureCapacity(codes, size + 1);
    long sizeBytes = 16L * size;
    for (int row = 0; row < size; row++) {
      int index =
          widthBytes == 1
              ? data.get(row) & 0xff
              : widthBytes == 2 ? data.getChar(2 * row) : data.getInt(4 * row);
      int code = (index + 1) & column.getValidityMask(row);
      codes[row + 1] = code;
      sizeBytes += externalSizes[code];
    }
    return sizeBytes;
  }

  /** Stores from {@code start} the entries of some rows of the bound vector. */
  void addStrings(StringDictionary dictionary, int[] rows, int rowCount, int[] entries, int start) {
    for (int index = 0; index < rowCount; index++) {
      int code = codes[rows[index] + 1];
      if (entriesByCode[code] < 0) {
        entriesByCode[code] = dictionary.addString(code == 0 ? new byte[0] : labels.get(code - 1));
      }
      entries[start + index] = entriesByCode[code];
    }
  }

  /** Must be called whenever the dictionary is cleared. */
  void clearEntries() {
    Arrays.fill(entriesByCode, -1);
  }
}
