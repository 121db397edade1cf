package dev.stagewrite.query.input.zstd;

/**
 * The three codes of a sequence, in the order of their tables (RFC 8878, section 3.1.1.3.2).
 *
 * <p>Each state of a table has a 32-bit summand. The sum of the three summands is the sequence's
 * summary:
 *
 * <pre>
 * bits  0-5   the bits that the offset and the three next states consume
 * bits  6-7   ZERO_CODE_FLAG and REORDER_FLAG
 * bits  8-15  the literal length code
 * bits 16-23  the match length code
 * bits 24-29  32 plus the offset code
 * bit  30     LARGE_OFFSET_FLAG
 * </pre>
 */
enum SymbolType {
  LITERAL_LENGTH(36, 9),
  OFFSET(32, 8),
  MATCH_LENGTH(53, 9);

  static final int BIT_COUNT_MASK = 0x3f;

  /** Added by literal length code 0 and by offset code 0. Together they give the next flag. */
  static final int ZERO_CODE_FLAG = 0x40;

  /** The sequence repeats an offset other than the most recent one. */
  static final int REORDER_FLAG = 0x80;

  /** The offset does not fit in an {@link OffsetHistory}. */
  static final int LARGE_OFFSET_FLAG = 1 << 30;

  /** Matches literal length codes from 16 and match length codes from 32, which have extra bits. */
  static final int LONG_LENGTH_MASK = (0x30 << 8) | (0x20 << 16);

  final int codeCount;
  final int maximumAccuracyLog;

  SymbolType(int codeCount, int maximumAccuracyLog) {
    this.codeCount = codeCount;
    this.maximumAccuracyLog = maximumAccuracyLog;
  }

  /** Returns the summand of {@code code}, without the bit count of the next state. */
  int encodeSummand(int code) {
    int zeroFlag = code == 0 ? ZERO_CODE_FLAG : 0;
    return switch (this) {
      case LITERAL_LENGTH -> (code << 8) | zeroFlag;
      case MATCH_LENGTH -> code << 16;
      case OFFSET ->
          code
              | ((32 + code) << 24)
              | (code == 1 ? REORDER_FLAG : zeroFlag)
              | (code >= OffsetHistory.VALUE_BITS ? LARGE_OFFSET_FLAG : 0);
    };
  }

  int getPredefinedAccuracyLog() {
    return this == OFFSET ? 5 : 6;
  }

  /** Returns the state count of each code. -1 stands for a probability below that of one state. */
  int[] getPredefinedCounts() {
    return switch (this) {
      case LITERAL_LENGTH ->
          new int[] {
            4, 3, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 1, 1, 1, 2, 2, 2, 2, 2, 2, 2, 2, 2, 3, 2, 1, 1,
            1, 1, 1, -1, -1, -1, -1
          };
      case OFFSET ->
          new int[] {
            1, 1, 1, 1, 1, 1, 2, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, -1, -1, -1, -1,
            -1
          };
      case MATCH_LENGTH ->
          new int[] {
            1, 4, 3, 2, 2, 2, 2, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1,
            1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, -1, -1, -1, -1, -1, -1, -1
          };
    };
  }
}
