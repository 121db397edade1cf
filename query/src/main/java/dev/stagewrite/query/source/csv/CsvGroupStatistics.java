package dev.stagewrite.query.source.csv;

import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/** Recognizes the rows of one column that hold a statistic of the group of rows above them. */
final class CsvGroupStatistics {
  /** The rows above the latest consecutive statistics, and below any earlier ones. */
  private CsvStatistics group = CsvStatistics.EMPTY;

  private CsvStatistics allGroups = CsvStatistics.EMPTY;
  private boolean isGroupClosed;
  private long closedGroupCount;
  private boolean hasGroupOfSeveralRows;

  /** A statistic that a word in a cell can name, as in {@code North Avg}. */
  enum Statistic {
    MEAN("average|avg|mean|mittelwert|durchschnitt|moyenne|promedio|ø"),
    MINIMUM("min|minimum"),
    MAXIMUM("max|maximum"),
    COUNT("count|anzahl"),
    DEVIATION("std|stdev|stddev"),
    MEDIAN("median");

    private static final Pattern ANY_PATTERN =
        compileWords(
            Stream.of(values()).map(value -> value.words).collect(Collectors.joining("|")));

    private final String words;
    private final Pattern pattern;

    Statistic(String words) {
      this.words = words;
      pattern = compileWords(words);
    }

    private static Pattern compileWords(String words) {
      return Pattern.compile("(?iu)(?<!\\p{L})(?=\\p{L})(" + words + ")(?!\\p{L})");
    }

    static List<Statistic> listNamedStatistics(CsvRow row) {
      String text = String.join(",", row.cells());
      return ANY_PATTERN.matcher(text).find()
          ? Stream.of(values()).filter(value -> value.pattern.matcher(text).find()).toList()
          : List.of();
    }

    private boolean matchesAmount(CsvStatistics rows, BigDecimal amount) {
      DoubleStream expected =
          switch (this) {
            case MEAN -> DoubleStream.of(rows.mean());
            case MINIMUM -> DoubleStream.of(rows.minimum());
            case MAXIMUM -> DoubleStream.of(rows.maximum());
            case COUNT -> DoubleStream.of((double) rows.count());
            case DEVIATION -> rows.computeDeviations();
            // The amounts are not retained, so any value within their range may be the median.
            case MEDIAN ->
                DoubleStream.of(
                    Math.max(rows.minimum(), Math.min(rows.maximum(), amount.doubleValue())));
          };
      return rows.count() > 0 && CsvStatistics.containsRoundedAmount(expected, amount);
    }
  }

  /** Adds the amount of a row, and returns whether it is one of {@code namedStatistics}. */
  boolean addAmount(BigDecimal amount, List<Statistic> namedStatistics) {
    for (Statistic statistic : namedStatistics) {
      if (statistic.matchesAmount(group, amount)
          || (isGroupClosed && statistic.matchesAmount(allGroups, amount))) {
        closedGroupCount += isGroupClosed ? 0 : 1;
        hasGroupOfSeveralRows |= group.count() > 1;
        isGroupClosed = true;
        return true;
      }
    }
    group = (isGroupClosed ? CsvStatistics.EMPTY : group).addAmount(amount.doubleValue());
    allGroups = allGroups.addAmount(amount.doubleValue());
    isGroupClosed = false;
    return false;
  }

  /** Returns whether the rows so far form several groups that each end with a statistic. */
  boolean hasOnlyClosedGroups() {
    return isGroupClosed && closedGroupCount > 1;
  }

  boolean hasGroupOfSeveralRows() {
    return hasGroupOfSeveralRows;
  }
}
