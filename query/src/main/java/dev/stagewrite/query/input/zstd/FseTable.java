package dev.stagewrite.query.input.zstd;

import static dev.stagewrite.query.input.zstd.UncheckedBytes.getBits;
import static dev.stagewrite.query.input.zstd.UncheckedBytes.putLong;

import java.util.zip.DataFormatException;

/**
 * Builds one decoding table (RFC 8878, section 4.1) at a fixed index of the decoder's array, so
 * that one register addresses the tables and the data. A table is a set of columns, each with one
 * word for each state. Every state that a table can yield is one of its own.
 */
final class FseTable {
  private static final int SIZE_BYTES = 8192;

  // The first column of each table. The low half of a word is the summand (see SymbolType), and
  // the high half is the lowest next state.
  static final int LITERAL_TABLE = 0;
  static final int OFFSET_TABLE = SIZE_BYTES;
  static final int MATCH_TABLE = 2 * SIZE_BYTES;
  static final int TABLES_END = 3 * SIZE_BYTES;

  /** Relative to a table, the column of 2 to the power of the next state's bit count. */
  static final int STATE_FACTORS = SIZE_BYTES / 2;

  /** The column of 2 to the power of the offset code, minus 1. */
  static final int OFFSET_MASKS = OFFSET_TABLE + SIZE_BYTES / 4;

  /** The column of factors that shift an {@link OffsetHistory} if the offset is new. */
  static final int HISTORY_FACTORS = OFFSET_MASKS + STATE_FACTORS;

  private static final int PREDEFINED_MODE = 0;
  private static final int RUN_LENGTH_MODE = 1;
  private static final int COMPRESSED_MODE = 2;

  private final SymbolType type;
  private final byte[] bytes;
  private final int start;
  private final int[] summands;
  private final byte[] codesByState;
  private int accuracyLog = -1;
  private boolean hasOnlyCodeZero;

  FseTable(SymbolType type, byte[] bytes, int start) {
    this.type = type;
    this.bytes = bytes;
    this.start = start;
    codesByState = new byte[1 << type.maximumAccuracyLog];
    summands = new int[type.codeCount];
    for (int code = 0; code < summands.length; code++) {
      summands[code] = type.encodeSummand(code);
    }
  }

  int getAccuracyLog() {
    return accuracyLog;
  }

  /** Returns whether the table has one state, whose code is 0. */
  boolean hasOnlyCodeZero() {
    return hasOnlyCodeZero;
  }

  /**
   * Reads the description at {@code index}, and returns the index after it. Even a malformed
   * description is shorter than 128 bytes.
   */
  int readDescription(int mode, int index) throws DataFormatException {
    switch (mode) {
      case PREDEFINED_MODE ->
          buildTable(type.getPredefinedCounts(), type.getPredefinedAccuracyLog());
      case RUN_LENGTH_MODE -> {
        int[] counts = new int[type.codeCount];
        counts[checkCode(bytes[index] & 0xff)] = 1;
        buildTable(counts, 0);
        return index + 1;
      }
      case COMPRESSED_MODE -> {
        return readCounts(index);
      }
      default -> {
        if (accuracyLog < 0) {
          throw new DataFormatException("the first " + type + " table is a repetition");
        }
      }
    }
    return index;
  }

  private int readCounts(int index) throws DataFormatException {
    int newAccuracyLog = 5 + (bytes[index] & 15);
    if (newAccuracyLog > type.maximumAccuracyLog) {
      throw new DataFormatException("a " + type + " table has accuracy log " + newAccuracyLog);
    }
    int[] counts = new int[type.codeCount];
    long bitIndex = 8L * index + 4;
    // A value is a count plus 1. Its encoding cannot exceed maximumValue, so the counts add up.
    for (int code = 0, maximumValue = (1 << newAccuracyLog) + 1; maximumValue > 1; code++) {
      int highBit = Integer.highestOneBit(maximumValue);
      int shortValueCount = 2 * highBit - 1 - maximumValue;
      int bitCount = Integer.numberOfTrailingZeros(highBit);
      int value = getBits(bytes, bitIndex, bitCount);
      bitIndex += bitCount;
      if (value >= shortValueCount) {
        value += getBits(bytes, bitIndex++, 1) * (highBit - shortValueCount);
      }
      counts[checkCode(code)] = value - 1;
      maximumValue -= Math.abs(value - 1);
      for (int zeroCount = 3; value == 1 && zeroCount == 3; bitIndex += 2) {
        zeroCount = getBits(bytes, bitIndex, 2);
        code = checkCode(code + zeroCount);
      }
    }
    buildTable(counts, newAccuracyLog);
    return (int) ((bitIndex + 7) / 8);
  }

  private int checkCode(int code) throws DataFormatException {
    if (code >= type.codeCount) {
      throw new DataFormatException("a " + type + " table has code " + code);
    }
    return code;
  }

  private void buildTable(int[] counts, int newAccuracyLog) {
    accuracyLog = newAccuracyLog;
    hasOnlyCodeZero = accuracyLog == 0 && counts[0] == 1;
    spreadCodes(counts);
    writeColumns(counts);
  }

  /** Fills {@link #codesByState}, and replaces each count of -1 by 1. */
  private void spreadCodes(int[] counts) {
    int stateCount = 1 << accuracyLog;
    int freeCount = stateCount;
    for (int code = 0; code < counts.length; code++) {
      if (counts[code] < 0) {
        codesByState[--freeCount] = (byte) code;
      }
    }
    int step = stateCount / 2 + stateCount / 8 + 3;
    for (int code = 0, state = 0; code < counts.length; code++) {
      for (int index = 0; index < counts[code]; index++) {
        codesByState[state] = (byte) code;
        do {
          state = (state + step) & (stateCount - 1);
        } while (state >= freeCount);
      }
      counts[code] = Math.abs(counts[code]);
    }
  }

  private void writeColumns(int[] counts) {
    int stateCount = 1 << accuracyLog;
    for (int state = 0; state < stateCount; state++) {
      int code = codesByState[state];
      int rank = counts[code]++;
      int bitCount = accuracyLog - 31 + Integer.numberOfLeadingZeros(rank);
      long lowestNextState = ((long) rank << bitCount) & (stateCount - 1);
      putLong(bytes, start + 8L * state, (lowestNextState << 32) + summands[code] + bitCount);
      putLong(bytes, start + 8L * state + STATE_FACTORS, 1L << bitCount);
      if (type == SymbolType.OFFSET) {
        putLong(bytes, OFFSET_MASKS + 8L * state, (1L << code) - 1);
        putLong(bytes, HISTORY_FACTORS + 8L * state, code < 2 ? 1 : 1 << OffsetHistory.VALUE_BITS);
      }
    }
  }
}
