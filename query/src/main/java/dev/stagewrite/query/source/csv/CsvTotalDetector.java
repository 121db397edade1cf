package dev.stagewrite.query.source.csv;

import dev.stagewrite.core.StagewriteException;
import java.math.BigDecimal;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a row that may be a spreadsheet's total of one column of one file. As data, it would
 * double every sum.
 */
final class CsvTotalDetector {
  private static final Pattern LABEL_PATTERN =
      Pattern.compile(
          "(?iu)(?<!\\p{L})((sub)?total(s|e|es)?|totaal|sum(s|a|ma)?|\\p{L}{0,20}summe|somme|(ins)?gesamt|overall|razem|итого|合計|合计)(?!\\p{L})");
  private static final BigDecimal MAXIMUM_RELATIVE_ERROR = new BigDecimal("0.02");

  /** Without a label or an empty cell, a sum of fewer addends or digits is a coincidence. */
  private static final int MINIMUM_EVIDENCE_COUNT = 3;

  private final String columnName;
  private final CsvOptions options;

  /** The sum of all rows so far, and of those since the latest labelled row. */
  private Sum total = Sum.EMPTY;

  private Sum subtotal = Sum.EMPTY;

  /** The sum of the rows below {@link #leadingCandidate}, which may be a total or data. */
  private Sum totalAfterFirst = Sum.EMPTY;

  private @Nullable Candidate leadingCandidate;
  private @Nullable Candidate trailingCandidate;
  private int maximumEmptyCellCount;

  private record Candidate(CsvRow row, BigDecimal amount) {}

  /** {@code unitSum} is the sum of the units of the last digits of the addends. */
  private record Sum(BigDecimal value, BigDecimal unitSum, BigDecimal maximum, long addendCount) {
    static final Sum EMPTY = new Sum(BigDecimal.ZERO, BigDecimal.ZERO, BigDecimal.ZERO, 0);

    Sum addAmount(BigDecimal amount) {
      return new Sum(
          value.add(amount), unitSum.add(amount.ulp()), maximum.max(amount.abs()), addendCount + 1);
    }

    /** Allows for the rounding of the addends and of {@code amount}. */
    boolean approximatesAmount(BigDecimal amount) {
      BigDecimal error = value.subtract(amount).abs();
      return error.add(error).compareTo(unitSum.add(amount.ulp())) < 0
          && (error.add(error).compareTo(amount.ulp()) <= 0
              || error.compareTo(amount.abs().multiply(MAXIMUM_RELATIVE_ERROR)) <= 0);
    }
  }

  CsvTotalDetector(String columnName, CsvOptions options) {
    this.columnName = columnName;
    this.options = options;
  }

  static boolean hasLabel(CsvRow row) {
    return row.cells().stream().anyMatch(cell -> LABEL_PATTERN.matcher(cell).find());
  }

  /** Adds the cell of {@code row} in this column. {@code isLabelled} is {@link #hasLabel}. */
  void addCell(CsvRow row, CsvFormat.@Nullable Value value, boolean isLabelled) {
    if (value == null || !value.isNumber() || new BigDecimal(value.text()).signum() == 0) {
      return;
    }
    BigDecimal amount = new BigDecimal(value.text());
    if (isLabelled
        && Stream.of(total, subtotal, totalAfterFirst)
            .anyMatch(sum -> sum.approximatesAmount(amount))) {
      throw createException(row);
    }
    int emptyCellCount = row.countEmptyCells();
    boolean hasExtraEmptyCell = emptyCellCount > maximumEmptyCellCount;
    trailingCandidate =
        (isUnlabelledTotal(total, amount, hasExtraEmptyCell)
                || isUnlabelledTotal(totalAfterFirst, amount, hasExtraEmptyCell))
            ? new Candidate(row, amount)
            : null;
    if (leadingCandidate != null) {
      totalAfterFirst = totalAfterFirst.addAmount(amount);
    } else if (isLabelled && total.addendCount() == 0) {
      leadingCandidate = new Candidate(row, amount);
    }
    maximumEmptyCellCount = Math.max(maximumEmptyCellCount, emptyCellCount);
    total = total.addAmount(amount);
    subtotal = isLabelled ? Sum.EMPTY : subtotal.addAmount(amount);
  }

  private static boolean isUnlabelledTotal(
      Sum total, BigDecimal amount, boolean hasExtraEmptyCell) {
    // An amount that repeats the largest addend after others cancelled out, as in 5, -5, 5, 5, is
    // data, unless its row has an extra empty cell.
    boolean isExactSum =
        total.value().compareTo(amount) == 0
            && (hasExtraEmptyCell || amount.abs().compareTo(total.maximum()) != 0);
    boolean isRoundedSum =
        total.value().scale() != 0
            && amount.abs().compareTo(total.maximum()) > 0
            && total.approximatesAmount(amount);
    return (isExactSum || isRoundedSum)
        && ((hasExtraEmptyCell && total.addendCount() > 1)
            || Math.min(total.addendCount(), amount.stripTrailingZeros().precision())
                >= MINIMUM_EVIDENCE_COUNT);
  }

  /** Checks the first and the last amount, after all cells were added. */
  void checkOuterRows() {
    if (leadingCandidate != null && totalAfterFirst.approximatesAmount(leadingCandidate.amount())) {
      throw createException(leadingCandidate.row());
    }
    if (trailingCandidate != null) {
      throw createException(trailingCandidate.row());
    }
  }

  private StagewriteException createException(CsvRow row) {
    return StagewriteException.ofInvalidInput(
        "the row %s in line %d may be the total of column '%s', which would be counted as data. Remove it, or pass %s if it is data",
        row.cells(), row.lineNumber(), columnName, options.formatArgument("totals=data"));
  }
}
