package dev.stagewrite.parquet.scan;

import static dev.stagewrite.parquet.scan.ScanTerm.MICROSECONDS_PER_DAY;
import static dev.stagewrite.parquet.scan.ScanTerm.MICROSECONDS_PER_HOUR;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The values of a {@link ScanTerm} in the selected rows of a block.
 *
 * <p>Their bounds come first, from those of the dictionaries or blocks. The bounds rule out an
 * overflow, so that the loops need no checks. They also decide many comparisons, whose columns are
 * then not decoded. The value of a NULL is arbitrary, except that a boolean is always 0 or 1.
 */
final class TermVector {
  private final ScanTerm term;
  private final long maximumMagnitude;
  private final boolean hasIntegerValues;
  private final BlockCursor blocks;
  private final @Nullable ColumnReader reader;

  /** The operands. The only one is both; a leaf is its own. */
  private final TermVector left;

  private final TermVector right;
  private final long[] buffer;
  private final long[] nullBuffer;
  private long minimum;
  private long maximum;
  private boolean mayHaveNulls;
  private long @Nullable [] values;
  private long @Nullable [] nulls;

  /** The dictionary whose bounds these are, or -1. */
  private long boundsDictionaryOffset = -1;

  /** {@code reader} is that of a COLUMN, and {@code capacity} the most rows of a block. */
  TermVector(
      ScanTerm term,
      List<TermVector> operands,
      BlockCursor blocks,
      @Nullable ColumnReader reader,
      int capacity) {
    this.term = term;
    this.blocks = blocks;
    this.reader = reader;
    maximumMagnitude = ScanTerm.findMaximumMagnitude(term.type());
    hasIntegerValues = term.hasIntegerValues();
    left = operands.isEmpty() ? this : operands.get(0);
    right = operands.isEmpty() ? this : operands.get(operands.size() - 1);
    buffer = new long[capacity];
    nullBuffer = new long[capacity];
    if (term.constant() != null) {
      setBounds(term.constant(), term.constant());
      Arrays.fill(buffer, minimum);
    }
  }

  @Nullable ColumnReader getReader() {
    return reader;
  }

  boolean hasIntegerValues() {
    return hasIntegerValues;
  }

  long getMinimum() {
    return minimum;
  }

  long getMaximum() {
    return maximum;
  }

  boolean mayHaveNulls() {
    return mayHaveNulls;
  }

  boolean isConstant() {
    return minimum == maximum && !mayHaveNulls;
  }

  /** Fails unless the bounds are within the range that the scan supports for the type. */
  void checkBounds() throws ValueRangeException {
    if (minimum < -maximumMagnitude || maximum > maximumMagnitude) {
      throw new ValueRangeException(term.type());
    }
  }

  /** Forgets the values, as a change of the selected rows requires. */
  void discardValues() {
    values = null;
    nulls = null;
  }

  /** Computes the bounds in a new block, after those of the operands. */
  void startBlock() throws ValueRangeException {
    discardValues();
    if (reader != null) {
      loadColumnBounds(reader);
    } else if (term.operator() == ScanTerm.Operator.IS_NULL) {
      setBounds(0, left.mayHaveNulls ? 1 : 0);
    } else {
      left.checkBounds();
      right.checkBounds();
      mayHaveNulls =
          term.operator() == ScanTerm.Operator.COALESCE
              ? left.mayHaveNulls && right.mayHaveNulls
              : left.mayHaveNulls || right.mayHaveNulls;
      computeBounds();
      checkBounds();
    }
  }

  private void setBounds(long lower, long upper) {
    minimum = lower;
    maximum = upper;
  }

  private void loadColumnBounds(ColumnReader column) {
    mayHaveNulls = column.hasNulls();
    long offset = column.getBlockDictionaryOffset();
    if (!hasIntegerValues || (offset >= 0 && offset == boundsDictionaryOffset)) {
      return;
    }
    boundsDictionaryOffset = offset;
    long[] words = column.getValues().getWords();
    int count = column.getValues().getCount();
    long lower = words[0];
    long upper = words[0];
    for (int index = 1; index < count; index++) {
      lower = Math.min(lower, words[index]);
      upper = Math.max(upper, words[index]);
    }
    setBounds(count == 0 ? 0 : lower, count == 0 ? 0 : upper);
  }

  private void computeBounds() throws ValueRangeException {
    switch (term.operator()) {
      case COLUMN, CONSTANT, IS_NULL, CAST -> setBounds(left.minimum, left.maximum);
      case ADD -> setBounds(left.minimum + right.minimum, left.maximum + right.maximum);
      case SUBTRACT -> setBounds(left.minimum - right.maximum, left.maximum - right.minimum);
      case MULTIPLY -> computeProductBounds();
      case DAY -> divideBounds(MICROSECONDS_PER_DAY);
      case HOUR -> divideBounds(MICROSECONDS_PER_HOUR);
      case COALESCE ->
          setBounds(Math.min(left.minimum, right.minimum), Math.max(left.maximum, right.maximum));
      case LESS ->
          setBounds(left.maximum < right.minimum ? 1 : 0, left.minimum < right.maximum ? 1 : 0);
      case EQUAL ->
          setBounds(
              left.minimum == right.maximum && left.maximum == right.minimum ? 1 : 0,
              left.minimum <= right.maximum && right.minimum <= left.maximum ? 1 : 0);
      case NOT -> setBounds(1 - left.maximum, 1 - left.minimum);
      case AND -> setBounds(left.minimum & right.minimum, left.maximum & right.maximum);
    }
  }

  private void divideBounds(long divisor) {
    setBounds(Math.floorDiv(left.minimum, divisor), Math.floorDiv(left.maximum, divisor));
  }

  private void computeProductBounds() throws ValueRangeException {
    try {
      LongSummaryStatistics products =
          LongStream.of(
                  Math.multiplyExact(left.minimum, right.minimum),
                  Math.multiplyExact(left.minimum, right.maximum),
                  Math.multiplyExact(left.maximum, right.minimum),
                  Math.multiplyExact(left.maximum, right.maximum))
              .summaryStatistics();
      setBounds(products.getMin(), products.getMax());
    } catch (ArithmeticException e) {
      throw new ValueRangeException(term.type());
    }
  }

  /** Returns the value of each selected row. The caller must not modify them. */
  long[] getValues() throws IOException {
    if (values == null) {
      values = computeValues(blocks.getSelectedCount());
    }
    return values;
  }

  private long[] computeValues(int count) throws IOException {
    if (term.constant() != null) {
      return buffer;
    }
    if (minimum == maximum) {
      Arrays.fill(buffer, 0, count, minimum);
      return buffer;
    }
    switch (term.operator()) {
      case COLUMN, CONSTANT -> {
        ColumnReader column = requireNonNull(reader);
        blocks.decodeIndexes(column);
        long[] words = column.getValues().getWords();
        if (column.getIndexes() == BlockCursor.ALL_ROWS
            && blocks.getSelectedRows() == BlockCursor.ALL_ROWS) {
          return words;
        }
        WordLoops.gatherWords(
            words, column.getIndexes(), blocks.getSelectedRows(), 0, count, buffer, 0);
      }
      case CAST -> {
        return left.getValues();
      }
      case IS_NULL -> {
        return left.getNulls();
      }
      case ADD -> WordLoops.addWords(left.getValues(), right.getValues(), buffer, count);
      case SUBTRACT -> WordLoops.subtractWords(left.getValues(), right.getValues(), buffer, count);
      case MULTIPLY -> WordLoops.multiplyWords(left.getValues(), right.getValues(), buffer, count);
      case HOUR -> WordLoops.convertToHours(left.getValues(), minimum, buffer, count);
      case DAY -> WordLoops.convertToDays(left.getValues(), minimum, buffer, count);
      case COALESCE ->
          WordLoops.coalesceWords(
              left.getValues(), left.getNulls(), right.getValues(), buffer, count);
      case LESS -> WordLoops.compareLess(left.getValues(), right.getValues(), buffer, count);
      case EQUAL -> WordLoops.compareEqual(left.getValues(), right.getValues(), buffer, count);
      case NOT -> WordLoops.negateFlags(left.getValues(), buffer, count);
      case AND ->
          WordLoops.findPossibleConjunctions(
              left.getValues(),
              left.getNulls(),
              right.getValues(),
              right.getNulls(),
              buffer,
              count);
    }
    return buffer;
  }

  /** Returns for each selected row 1 if it is NULL, and otherwise 0. */
  long[] getNulls() throws IOException {
    if (nulls == null) {
      nulls = mayHaveNulls ? computeNulls(blocks.getSelectedCount()) : WordLoops.ZEROS;
    }
    return nulls;
  }

  private long[] computeNulls(int count) throws IOException {
    if (reader != null) {
      blocks.decodeIndexes(reader);
      WordLoops.findNulls(reader, blocks.getSelectedRows(), nullBuffer, count);
    } else if (term.operator() == ScanTerm.Operator.COALESCE) {
      WordLoops.intersectFlags(left.getNulls(), right.getNulls(), nullBuffer, count);
    } else if (term.operator() == ScanTerm.Operator.AND) {
      WordLoops.findUnknownConjunctions(
          left.getValues(),
          left.getNulls(),
          right.getValues(),
          right.getNulls(),
          nullBuffer,
          count);
    } else {
      WordLoops.uniteFlags(left.getNulls(), right.getNulls(), nullBuffer, count);
    }
    return nullBuffer;
  }
}
