package dev.stagewrite.query.input.zstd;

/**
 * The three repeated offsets in one {@code long}, so that they take one register, with the most
 * recent one in the lowest bits. Each value is the offset plus {@link #BIAS}.
 */
final class OffsetHistory {
  static final int VALUE_BITS = 21;
  static final long VALUE_MASK = (1L << VALUE_BITS) - 1;

  /** Makes a value equal to the format's Offset_Value minus 1, which is 0 for offset code 0. */
  static final int BIAS = 2;

  static final long INITIAL_HISTORY = pushValue(pushValue(8 + BIAS, 4 + BIAS), 1 + BIAS);

  private OffsetHistory() {}

  /**
   * Applies a sequence whose {@code summary} has {@link SymbolType#REORDER_FLAG}, and whose decoded
   * {@code value} is therefore 0, 1 or 2.
   */
  static long reorderValues(long history, int summary, long value) {
    long index = value + (summary & SymbolType.ZERO_CODE_FLAG) / SymbolType.ZERO_CODE_FLAG;
    if (index <= 1) {
      return pushValue(pushValue(history >>> (2 * VALUE_BITS), history), history >>> VALUE_BITS);
    }
    return pushValue(history, index == 2 ? history >>> (2 * VALUE_BITS) : history - 1);
  }

  private static long pushValue(long history, long value) {
    return (history << VALUE_BITS) | (value & VALUE_MASK);
  }
}
