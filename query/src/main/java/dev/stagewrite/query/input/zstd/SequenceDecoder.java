package dev.stagewrite.query.input.zstd;

import static dev.stagewrite.query.input.zstd.FseTable.HISTORY_FACTORS;
import static dev.stagewrite.query.input.zstd.FseTable.LITERAL_TABLE;
import static dev.stagewrite.query.input.zstd.FseTable.MATCH_TABLE;
import static dev.stagewrite.query.input.zstd.FseTable.OFFSET_MASKS;
import static dev.stagewrite.query.input.zstd.FseTable.OFFSET_TABLE;
import static dev.stagewrite.query.input.zstd.FseTable.STATE_FACTORS;
import static dev.stagewrite.query.input.zstd.OffsetHistory.BIAS;
import static dev.stagewrite.query.input.zstd.OffsetHistory.VALUE_MASK;
import static dev.stagewrite.query.input.zstd.SymbolType.BIT_COUNT_MASK;
import static dev.stagewrite.query.input.zstd.SymbolType.LARGE_OFFSET_FLAG;
import static dev.stagewrite.query.input.zstd.SymbolType.LONG_LENGTH_MASK;
import static dev.stagewrite.query.input.zstd.SymbolType.REORDER_FLAG;
import static dev.stagewrite.query.input.zstd.UncheckedBytes.copyLong;
import static dev.stagewrite.query.input.zstd.UncheckedBytes.getByte;
import static dev.stagewrite.query.input.zstd.UncheckedBytes.getInt;
import static dev.stagewrite.query.input.zstd.UncheckedBytes.getLong;
import static dev.stagewrite.query.input.zstd.UncheckedBytes.putLong;
import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.zip.DataFormatException;

/**
 * Decodes and executes the sequences of one frame (RFC 8878, sections 3.1.1.3.2 and 3.1.1.4) within
 * one array:
 *
 * <pre>
 * tables | content | gap | the block's literals | the block's sequence section | margin
 * </pre>
 *
 * <p>No access leaves the array, whatever the input. States come from tables that precede every
 * write, and the source of each match is checked. The output, literal and bit indexes are checked
 * before each group of short sequences. A group cannot move the first two past the margin, or the
 * third, which falls by under 8 bytes for each sequence, below the start of the tables.
 *
 * <p>The loops are shaped for the register allocator of JDK 17, and small changes can cost 30%.
 * Measure them with {@code bin/benchmark page-decompression}.
 */
final class SequenceDecoder {
  static final int CONTENT_START = FseTable.TABLES_END;

  private static final int GROUP_SEQUENCE_COUNT = 512;

  /** A short sequence writes within 15 literals, 9 bytes that widen an offset, and five words. */
  private static final int GAP_BYTES = 96;

  private static final int MARGIN_BYTES = GROUP_SEQUENCE_COUNT * GAP_BYTES;
  private static final int MINIMUM_MATCH_LENGTH = 3;
  private static final long LOW_HALF = 0xffffffffL;

  private static final int[] LITERAL_EXTRA_BITS = {
    0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 3, 3, 4, 6, 7, 8, 9, 10, 11,
    12, 13, 14, 15, 16
  };
  private static final int[] MATCH_EXTRA_BITS = {
    0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0,
    1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16
  };
  private static final int[] LITERAL_BASELINES = computeBaselines(0, LITERAL_EXTRA_BITS);
  private static final int[] MATCH_BASELINES =
      computeBaselines(MINIMUM_MATCH_LENGTH, MATCH_EXTRA_BITS);

  private final byte[] array;
  private final int contentEnd;
  private final FseTable literalTable;
  private final FseTable offsetTable;
  private final FseTable matchTable;
  private long outputIndex = CONTENT_START;
  private long offsetHistory = OffsetHistory.INITIAL_HISTORY;
  private long literalIndex;
  private int literalEnd;

  /** The bit stream is read backwards. Its unread bits end here and start at firstBitIndex. */
  private long bitIndex;

  private long firstBitIndex;
  private long literalState;
  private long offsetState;
  private long matchState;

  /** Creates a decoder. {@code array} must have the length from {@link #computeArrayLength}. */
  SequenceDecoder(byte[] array, int contentBytes) {
    this.array = array;
    contentEnd = CONTENT_START + contentBytes;
    literalTable = new FseTable(SymbolType.LITERAL_LENGTH, array, LITERAL_TABLE);
    offsetTable = new FseTable(SymbolType.OFFSET, array, OFFSET_TABLE);
    matchTable = new FseTable(SymbolType.MATCH_LENGTH, array, MATCH_TABLE);
  }

  /**
   * Returns the length for blocks whose literals and sequence section fit in {@code inputBytes}.
   */
  static long computeArrayLength(long contentBytes, int inputBytes) {
    return CONTENT_START + contentBytes + GAP_BYTES + inputBytes + MARGIN_BYTES;
  }

  private static int[] computeBaselines(int minimumLength, int[] extraBits) {
    int[] baselines = new int[extraBits.length];
    baselines[0] = minimumLength;
    for (int code = 1; code < baselines.length; code++) {
      baselines[code] = baselines[code - 1] + (1 << extraBits[code - 1]);
    }
    return baselines;
  }

  boolean isContentComplete() {
    return outputIndex == contentEnd;
  }

  /** Appends the content of {@code block}, and consumes its part of {@code literals}. */
  void decodeBlock(Block block, ByteBuffer literals) throws DataFormatException {
    long blockStart = outputIndex;
    literalIndex = (long) contentEnd + GAP_BYTES;
    literalEnd = (int) literalIndex + block.literalCount();
    literals.get(array, (int) literalIndex, block.literalCount());
    if (block.sequenceCount() > 0) {
      openSequenceSection(block.sequenceSection());
      executeSequences(block.sequenceCount());
    }
    copyLiterals((int) (literalEnd - literalIndex));
    if (outputIndex - blockStart > block.maximumBytes()) {
      throw new DataFormatException("a block exceeds " + block.maximumBytes() + " bytes");
    }
  }

  private void openSequenceSection(ByteBuffer section) throws DataFormatException {
    section.get(0, array, literalEnd, section.limit());
    int modes = array[literalEnd];
    int index = literalTable.readDescription((modes >> 6) & 3, literalEnd + 1);
    index = offsetTable.readDescription((modes >> 4) & 3, index);
    index = matchTable.readDescription((modes >> 2) & 3, index);
    int lastIndex = literalEnd + section.limit() - 1;
    if ((modes & 3) != 0 || index > lastIndex || array[lastIndex] == 0) {
      throw new DataFormatException("a sequence section has reserved bits or no bit stream");
    }
    firstBitIndex = 8L * index;
    bitIndex = 8L * lastIndex + 31 - Integer.numberOfLeadingZeros(array[lastIndex] & 0xff);
    literalState = readBits(literalTable.getAccuracyLog());
    offsetState = readBits(offsetTable.getAccuracyLog());
    matchState = readBits(matchTable.getAccuracyLog());
  }

  /** Alternates between a group of short sequences and one sequence that checks all indexes. */
  private void executeSequences(int count) throws DataFormatException {
    int remainingCount = count;
    while (remainingCount > 0) {
      int groupCount = Math.min(remainingCount - 1, GROUP_SEQUENCE_COUNT);
      boolean repeatsLastWord =
          offsetTable.hasOnlyCodeZero()
              && (offsetHistory & VALUE_MASK) == Long.BYTES + BIAS
              && outputIndex >= CONTENT_START + Long.BYTES;
      int skippedCount =
          repeatsLastWord
              ? executeWordSequences(array, groupCount)
              : executeShortSequences(array, groupCount);
      remainingCount -= groupCount - skippedCount + 1;
      executeSequence(remainingCount == 0);
    }
    if (bitIndex != firstBitIndex) {
      throw new DataFormatException("a block has " + (bitIndex - firstBitIndex) + " unused bits");
    }
  }

  /**
   * Executes up to {@code count} sequences whose lengths have no extra bits, and returns how many
   * remain.
   */
  private int executeShortSequences(byte[] bytes, int count) throws DataFormatException {
    // Proves to the compiler that each access is to the heap, and needs no memory barrier.
    requireNonNull(bytes);
    long bit = bitIndex;
    long literalRow = literalState;
    long offsetRow = offsetState;
    long matchRow = matchState;
    long output = outputIndex;
    long literal = literalIndex;
    long history = offsetHistory;
    int remainingCount = count;
    for (; remainingCount > 0; remainingCount--) {
      int summary = getSummary(bytes, literalRow, offsetRow, matchRow);
      if ((summary & (LONG_LENGTH_MASK | LARGE_OFFSET_FLAG)) != 0) {
        break;
      }
      // The offset's extra bits end at bit 32, and the bits of the next states follow.
      long bits =
          getLong(bytes, (bit >>> 3) - 7)
              >>> (((int) bit | 56) - getInt(bytes, 8 * offsetRow + OFFSET_TABLE + 3));
      bit -= summary & BIT_COUNT_MASK;
      long mask = getLong(bytes, 8 * offsetRow + OFFSET_MASKS);
      long value = ((bits >>> 32) & mask) + mask;
      if ((summary & REORDER_FLAG) == 0) {
        history = history * getLong(bytes, 8 * offsetRow + HISTORY_FACTORS) + value;
      } else {
        history = OffsetHistory.reorderValues(history, summary, value);
      }

      copyLong(bytes, literal, output);
      long literalLength = getLiteralCode(bytes, literalRow);
      if (literalLength > 8) {
        copyLong(bytes, literal + 8, output + 8);
      }
      literal += literalLength;
      output += literalLength;

      long target = output;
      long biasedSource = target - (history & VALUE_MASK);
      if (biasedSource < CONTENT_START - BIAS || (history & VALUE_MASK) < 8 + BIAS) {
        target = widenOffset(bytes, biasedSource + BIAS, target);
      }
      copyLong(bytes, biasedSource + BIAS, target);
      copyLong(bytes, biasedSource + BIAS + 8, target + 8);
      long matchCode = getMatchCode(bytes, matchRow);
      if (matchCode > 16 - MINIMUM_MATCH_LENGTH) {
        copyLong(bytes, biasedSource + BIAS + 16, target + 16);
        copyLong(bytes, biasedSource + BIAS + 24, target + 24);
        copyLong(bytes, biasedSource + BIAS + 32, target + 32);
      }
      output += matchCode + MINIMUM_MATCH_LENGTH;

      bits = shiftBits(bytes, 8 * literalRow + LITERAL_TABLE, bits);
      literalRow = getNextState(bytes, 8 * literalRow + LITERAL_TABLE, bits);
      bits = shiftBits(bytes, 8 * matchRow + MATCH_TABLE, bits);
      matchRow = getNextState(bytes, 8 * matchRow + MATCH_TABLE, bits);
      bits = shiftBits(bytes, 8 * offsetRow + OFFSET_TABLE, bits);
      offsetRow = getNextState(bytes, 8 * offsetRow + OFFSET_TABLE, bits);
    }
    offsetHistory = history;
    saveProgress(bit, literalRow, offsetRow, matchRow, output, literal);
    return remainingCount;
  }

  /**
   * Like {@link #executeShortSequences}, for sequences of up to 10 bytes in a block that repeats
   * offset 8, as one of ascending 64-bit numbers does. The last word stays in a register, because a
   * load that spans two recent stores stalls until both are complete.
   */
  private int executeWordSequences(byte[] bytes, int count) {
    requireNonNull(bytes);
    long output = outputIndex;
    long word = getLong(bytes, output - 8);
    long literal = literalIndex;
    long bit = bitIndex;
    long literalRow = literalState;
    long matchRow = matchState;
    int remainingCount = count;
    for (; remainingCount > 0; remainingCount--) {
      long literalLength = getLiteralCode(bytes, literalRow);
      long codeSum = literalLength + getMatchCode(bytes, matchRow);
      if (codeSum >= 8 || literalLength == 0) {
        break;
      }
      word ^= (word ^ getLong(bytes, literal)) & ~(-1L << (8 * literalLength));
      literal += literalLength;
      putLong(bytes, output, word);
      output += 8;
      if (codeSum != 8 - MINIMUM_MATCH_LENGTH) {
        long excessBytes = codeSum + MINIMUM_MATCH_LENGTH - 8;
        putLong(bytes, output, word);
        output += excessBytes;
        word = (word >>> (8 * excessBytes)) | (word << (-8 * excessBytes));
      }
      long literalEntry = 8 * literalRow + LITERAL_TABLE;
      long matchEntry = 8 * matchRow + MATCH_TABLE;
      int bitCount = (getInt(bytes, literalEntry) + getInt(bytes, matchEntry)) & BIT_COUNT_MASK;
      if (bitCount == 0) {
        literalRow = getLowestNextState(bytes, literalEntry);
        matchRow = getLowestNextState(bytes, matchEntry);
      } else {
        long bits = getLong(bytes, (bit >>> 3) - 4) >>> (bit & 7);
        bit -= bitCount;
        bits = shiftBits(bytes, literalEntry, bits);
        literalRow = getNextState(bytes, literalEntry, bits);
        matchRow = getNextState(bytes, matchEntry, shiftBits(bytes, matchEntry, bits));
      }
    }
    saveProgress(bit, literalRow, offsetState, matchRow, output, literal);
    return remainingCount;
  }

  private void saveProgress(
      long bit, long literalRow, long offsetRow, long matchRow, long output, long literal) {
    bitIndex = bit;
    literalState = literalRow;
    offsetState = offsetRow;
    matchState = matchRow;
    outputIndex = output;
    literalIndex = literal;
  }

  private static int getSummary(byte[] bytes, long literalRow, long offsetRow, long matchRow) {
    return getInt(bytes, 8 * literalRow + LITERAL_TABLE)
        + getInt(bytes, 8 * offsetRow + OFFSET_TABLE)
        + getInt(bytes, 8 * matchRow + MATCH_TABLE);
  }

  private static int getLiteralCode(byte[] bytes, long literalRow) {
    return getByte(bytes, 8 * literalRow + LITERAL_TABLE + 1);
  }

  private static int getMatchCode(byte[] bytes, long matchRow) {
    return getByte(bytes, 8 * matchRow + MATCH_TABLE + 2);
  }

  /**
   * Moves the bits that {@code entry} consumes from the top of the low half to the high half.
   * Unlike a shift, a multiplication takes its operand from memory and needs no register for it.
   */
  private static long shiftBits(byte[] bytes, long entry, long bits) {
    return (bits & LOW_HALF) * getLong(bytes, entry + STATE_FACTORS);
  }

  private static long getNextState(byte[] bytes, long entry, long shiftedBits) {
    return (shiftedBits | getLong(bytes, entry)) >>> 32;
  }

  private static long getLowestNextState(byte[] bytes, long entry) {
    return getInt(bytes, entry + 4);
  }

  /**
   * Checks a match, and repeats its bytes until they fill a word. Returns the index after them,
   * which is at least 8 past {@code source}.
   */
  private static long widenOffset(byte[] bytes, long source, long target)
      throws DataFormatException {
    checkSource(source, target);
    long end = target;
    for (int step = 0; step < 3; step++) {
      if (end - source < 8) {
        copyLong(bytes, source, end);
        end += end - source;
      }
    }
    return end;
  }

  private static void checkSource(long source, long target) throws DataFormatException {
    if (source < CONTENT_START || source >= target) {
      throw new DataFormatException("a match starts outside the decoded content");
    }
  }

  /** Executes a sequence of any length. The last one of a block has no next states. */
  private void executeSequence(boolean isLast) throws DataFormatException {
    int summary = getSummary(array, literalState, offsetState, matchState);
    if ((summary & LARGE_OFFSET_FLAG) != 0) {
      throw new DataFormatException(
          "an offset has more than " + OffsetHistory.VALUE_BITS + " bits");
    }
    long mask = getLong(array, 8 * offsetState + OFFSET_MASKS);
    long value = mask + readBits(Long.bitCount(mask));
    offsetHistory =
        (summary & REORDER_FLAG) == 0
            ? offsetHistory * getLong(array, 8 * offsetState + HISTORY_FACTORS) + value
            : OffsetHistory.reorderValues(offsetHistory, summary, value);
    int matchCode = getMatchCode(array, matchState);
    int matchLength = MATCH_BASELINES[matchCode] + readBits(MATCH_EXTRA_BITS[matchCode]);
    int literalCode = getLiteralCode(array, literalState);
    copyLiterals(LITERAL_BASELINES[literalCode] + readBits(LITERAL_EXTRA_BITS[literalCode]));
    copyMatch(matchLength);
    if (!isLast) {
      literalState = readNextState(8 * literalState + LITERAL_TABLE);
      matchState = readNextState(8 * matchState + MATCH_TABLE);
      offsetState = readNextState(8 * offsetState + OFFSET_TABLE);
    }
  }

  private long readNextState(long entry) throws DataFormatException {
    return getLowestNextState(array, entry)
        + readBits(Long.numberOfTrailingZeros(getLong(array, entry + STATE_FACTORS)));
  }

  private int readBits(int count) throws DataFormatException {
    bitIndex -= count;
    if (bitIndex < firstBitIndex) {
      throw new DataFormatException("a block's bit stream ends before its last sequence");
    }
    return UncheckedBytes.getBits(array, bitIndex, count);
  }

  private void copyLiterals(int length) throws DataFormatException {
    if (literalIndex + length > literalEnd) {
      throw new DataFormatException("a block's literals end before its last sequence");
    }
    appendBytes(literalIndex, length);
    literalIndex += length;
  }

  private void copyMatch(int length) throws DataFormatException {
    long source = outputIndex + BIAS - (offsetHistory & VALUE_MASK);
    checkSource(source, outputIndex);
    long end = outputIndex + length;
    while (outputIndex < end) {
      appendBytes(source, (int) Math.min(outputIndex - source, end - outputIndex));
    }
  }

  private void appendBytes(long source, int length) throws DataFormatException {
    if (outputIndex + length > contentEnd) {
      throw new DataFormatException("a frame exceeds " + (contentEnd - CONTENT_START) + " bytes");
    }
    System.arraycopy(array, (int) source, array, (int) outputIndex, length);
    outputIndex += length;
  }
}
