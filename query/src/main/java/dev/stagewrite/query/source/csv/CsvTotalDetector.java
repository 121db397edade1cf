package dev.stagewrite.query.source.csv;

import dev.stagewrite.core.StagewriteException;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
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

  /**
   * A first cell that identifies no single item. Like an empty cell, it counts only in a last row.
   */
  private static final Pattern GENERIC_KEY_PATTERN =
      Pattern.compile(
          "(?iu)[-–—=*_ ]*|Σ|∑|(all( \\p{L}+s)?|alle|tous|todos|combined|together|zusammen|tot|ttl)[.:]?");

  private static final Pattern STATISTIC_PATTERN =
      Pattern.compile(
          "(?iu)(average|avg|mean|median|min(imum)?|max(imum)?|count|std|stdev|mittelwert|durchschnitt|anzahl|moyenne|promedio|ø)([.:]| (per|of) .*)?");

  /** Statistics that are also names, units and codes. */
  private static final Pattern ABBREVIATION_PATTERN = Pattern.compile("(?i)min|max|std");

  /** Names a statistic in any cell. */
  private static final Pattern MEDIAN_PATTERN = Pattern.compile("(?i)median[.:]?");

  /** Statistics that are also ratings, but no unit or code. */
  private static final Pattern AVERAGE_PATTERN =
      Pattern.compile("(?iu)(average|mean|mittelwert|durchschnitt|moyenne|promedio)[.:]?");

  /** Bounds the memory of {@link #amounts}. */
  private static final int MAXIMUM_AMOUNT_COUNT = 1000;

  /** Bounds the size of {@link #totalsBeforeStatistics}. */
  private static final int MAXIMUM_STATISTIC_ROW_COUNT = 10;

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
  private boolean hasGenericKey;

  /** The sum without the rows that are statistics. */
  private Sum totalWithoutStatistics = Sum.EMPTY;

  /** Also omits unconfirmed averages, which may be those of groups. */
  private Sum totalWithoutAverages = Sum.EMPTY;

  /** The sum without any row that has the name of a statistic, confirmed or not. */
  private Sum totalWithoutStatisticWords = Sum.EMPTY;

  /**
   * The sum above each of the latest consecutive rows that have the name of a statistic. The data
   * may end at any of them.
   */
  private final Deque<Sum> totalsBeforeStatistics = new ArrayDeque<>();

  private CsvStatistics statistics = CsvStatistics.EMPTY;

  /** Whether a row of kind {@link RowKind#POSSIBLE_STATISTIC}, other than a rating, was data. */
  private boolean hasStatisticWordInData;

  /** The latest amounts, oldest first. */
  private final Deque<BigDecimal> amounts = new ArrayDeque<>();

  private final CsvGroupStatistics groupStatistics = new CsvGroupStatistics();

  /** The sum without the rows that {@link #groupStatistics} confirms. */
  private Sum totalOfGroups = Sum.EMPTY;

  /** The sum of the rows in which no part of a cell names a statistic. */
  private Sum totalWithoutNamedStatistics = Sum.EMPTY;

  /** A last row that equals one of those two sums. */
  private @Nullable CsvRow groupTotalRow;

  /** What the labels of a row suggest. */
  enum RowKind {
    DATA,
    TOTAL,
    STATISTIC,

    /** A statistic only if its amount is one. */
    POSSIBLE_STATISTIC
  }

  private record Candidate(
      CsvRow row, BigDecimal amount, CsvStatistics precedingStatistics, boolean lacksKey) {}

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

  static RowKind classifyRow(CsvRow row) {
    if (row.cells().stream().anyMatch(LABEL_PATTERN.asPredicate())) {
      return RowKind.TOTAL;
    }
    if (!row.hasMatchingCell(STATISTIC_PATTERN)) {
      return RowKind.DATA;
    }
    String key = row.cells().stream().filter(cell -> !cell.isEmpty()).findFirst().orElseThrow();
    return (STATISTIC_PATTERN.matcher(key).matches()
                && !ABBREVIATION_PATTERN.matcher(key).matches())
            || row.hasMatchingCell(MEDIAN_PATTERN)
        ? RowKind.STATISTIC
        : RowKind.POSSIBLE_STATISTIC;
  }

  /** Adds the cell of {@code row} in this column. {@code kind} is {@link #classifyRow}. */
  void addCell(
      CsvRow row,
      CsvFormat.@Nullable Value value,
      RowKind kind,
      List<CsvGroupStatistics.Statistic> namedStatistics) {
    if (value == null || !value.isNumber()) {
      return;
    }
    BigDecimal amount = new BigDecimal(value.text());
    if (amount.signum() == 0) {
      statistics = kind == RowKind.DATA ? statistics.addAmount(0) : statistics;
      groupStatistics.addAmount(amount, namedStatistics);
      return;
    }
    boolean isLabelled = kind == RowKind.TOTAL;
    if (isLabelled
        && (Stream.of(total, subtotal, totalAfterFirst, totalWithoutStatistics)
                .anyMatch(sum -> sum.approximatesAmount(amount))
            || Stream.concat(Stream.of(totalWithoutStatisticWords), totalsBeforeStatistics.stream())
                .anyMatch(
                    sum ->
                        (sum.addendCount() > 1 || row.cells().get(0).isEmpty())
                            && sum.approximatesAmount(amount)))) {
      throw createException(row);
    }
    if (kind == RowKind.DATA || isLabelled) {
      totalWithoutStatisticWords = totalWithoutStatisticWords.addAmount(amount);
    }
    boolean mayBeAverage =
        kind == RowKind.POSSIBLE_STATISTIC && row.hasMatchingCell(AVERAGE_PATTERN);
    boolean isStatistic =
        kind == RowKind.STATISTIC
            || (kind == RowKind.POSSIBLE_STATISTIC && isStatistic(amount))
            || (mayBeAverage && trailingCandidate != null && trailingCandidate.lacksKey());
    hasStatisticWordInData |= kind == RowKind.POSSIBLE_STATISTIC && !isStatistic && !mayBeAverage;
    int emptyCellCount = row.countEmptyCells();
    boolean isGenericKey = GENERIC_KEY_PATTERN.matcher(row.cells().get(0)).matches();
    boolean lacksKey = emptyCellCount > maximumEmptyCellCount || (isGenericKey && !hasGenericKey);
    if (isUnlabelledTotal(total, amount, lacksKey)
        || isUnlabelledTotal(totalAfterFirst, amount, lacksKey)
        || isUnlabelledTotal(totalWithoutStatistics, amount, lacksKey)
        || (!mayBeAverage && isUnlabelledTotal(totalWithoutAverages, amount, lacksKey))
        || (lacksKey
            && kind == RowKind.DATA
            && totalsBeforeStatistics.stream()
                .anyMatch(sum -> isUnlabelledTotal(sum, amount, lacksKey)))) {
      trailingCandidate = new Candidate(row, amount, statistics, lacksKey);
    } else if (!isStatistic) {
      trailingCandidate = null;
    }
    if (!isStatistic) {
      totalWithoutStatistics = totalWithoutStatistics.addAmount(amount);
      statistics = statistics.addAmount(amount.doubleValue());
    }
    if (!isStatistic && !mayBeAverage) {
      totalWithoutAverages = totalWithoutAverages.addAmount(amount);
    }
    trackGroupTotal(row, amount, namedStatistics, lacksKey || isLabelled);
    hasGenericKey |= isGenericKey;
    amounts.addLast(amount);
    if (amounts.size() > MAXIMUM_AMOUNT_COUNT) {
      amounts.removeFirst();
    }
    if (leadingCandidate != null) {
      totalAfterFirst = totalAfterFirst.addAmount(amount);
    } else if (isLabelled && total.addendCount() == 0) {
      leadingCandidate = new Candidate(row, amount, CsvStatistics.EMPTY, lacksKey);
    }
    maximumEmptyCellCount = Math.max(maximumEmptyCellCount, emptyCellCount);
    if (kind == RowKind.DATA || isLabelled) {
      totalsBeforeStatistics.clear();
    } else {
      totalsBeforeStatistics.addLast(total);
      if (totalsBeforeStatistics.size() > MAXIMUM_STATISTIC_ROW_COUNT) {
        totalsBeforeStatistics.removeFirst();
      }
    }
    total = total.addAmount(amount);
    subtotal = isLabelled ? Sum.EMPTY : subtotal.addAmount(amount);
  }

  /**
   * Finds a total of groups that have their own statistics. If the amounts do not confirm those, as
   * with weighted averages, the row must both lack a key and match in enough digits.
   */
  private void trackGroupTotal(
      CsvRow row,
      BigDecimal amount,
      List<CsvGroupStatistics.Statistic> namedStatistics,
      boolean lacksKey) {
    if (namedStatistics.isEmpty()) {
      boolean isTotal =
          (groupStatistics.hasOnlyClosedGroups()
                  && (groupStatistics.hasGroupOfSeveralRows() || !identifiesItem(row))
                  && isUnlabelledTotal(totalOfGroups, amount, lacksKey))
              || (lacksKey && isUnlabelledTotal(totalWithoutNamedStatistics, amount, false));
      groupTotalRow = isTotal ? row : null;
      totalWithoutNamedStatistics = totalWithoutNamedStatistics.addAmount(amount);
    } else if (groupTotalRow != null && identifiesItem(groupTotalRow)) {
      // A row with a key above a statistic may be a group of its own.
      groupTotalRow = null;
    }
    if (!groupStatistics.addAmount(amount, namedStatistics)) {
      totalOfGroups = totalOfGroups.addAmount(amount);
    }
  }

  private static boolean identifiesItem(CsvRow row) {
    return !GENERIC_KEY_PATTERN.matcher(row.cells().get(0)).matches()
        && classifyRow(row) != RowKind.TOTAL;
  }

  private boolean isStatistic(BigDecimal amount) {
    return !hasStatisticWordInData
        && (trailingCandidate == null ? statistics : trailingCandidate.precedingStatistics())
            .containsAmount(amount);
  }

  private boolean isUnlabelledTotal(Sum sum, BigDecimal amount, boolean lacksKey) {
    // An amount that repeats an addend after the others cancelled out, as in 9, -9, 5, 5, is data,
    // unless its row lacks a key.
    boolean isExactSum =
        sum.value().compareTo(amount) == 0
            && (lacksKey
                || (amount.abs().compareTo(sum.maximum()) != 0
                    && amounts.stream().noneMatch(addend -> addend.compareTo(amount) == 0)));
    boolean isRoundedSum =
        sum.value().scale() != 0
            && amount.abs().compareTo(sum.maximum()) > 0
            && sum.approximatesAmount(amount);
    return (isExactSum || isRoundedSum)
        && ((lacksKey && sum.addendCount() > 1)
            || Math.min(sum.addendCount(), amount.stripTrailingZeros().precision())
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
    if (groupTotalRow != null) {
      throw createException(groupTotalRow);
    }
  }

  private StagewriteException createException(CsvRow row) {
    return StagewriteException.ofInvalidInput(
        "the row %s in line %d may be the total of column '%s', which would be counted as data. Remove it, or pass %s if it is data",
        row.cells(), row.lineNumber(), columnName, options.formatArgument("totals=data"));
  }
}
