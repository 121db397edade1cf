package dev.stagewrite.query.source.csv;

import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

    private static final Map<String, Statistic> STATISTICS_BY_WORD =
        Stream.of(values())
            .flatMap(
                value -> Stream.of(value.words.split("\\|")).map(word -> Map.entry(word, value)))
            .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue));

    private final String words;

    Statistic(String words) {
      this.words = words;
    }

    /** Looks up each run of letters, ignoring case. Regular expressions are too slow per row. */
    static List<Statistic> listNamedStatistics(CsvRow row) {
      Set<Statistic> statistics = EnumSet.noneOf(Statistic.class);
      StringBuilder word = new StringBuilder();
      for (String cell : row.cells()) {
        int index = 0;
        while (index <= cell.length()) {
          int codePoint = index < cell.length() ? cell.codePointAt(index) : ' ';
          index += Character.charCount(codePoint);
          if (Character.isLetter(codePoint)) {
            word.appendCodePoint(Character.toLowerCase(Character.toUpperCase(codePoint)));
          } else if (!word.isEmpty()) {
            Statistic statistic = STATISTICS_BY_WORD.get(word.toString());
            if (statistic != null) {
              statistics.add(statistic);
            }
            word.setLength(0);
          }
        }
      }
      return List.copyOf(statistics);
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
