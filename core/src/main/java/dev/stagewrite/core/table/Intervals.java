package dev.stagewrite.core.table;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;

/** The text form of a set of indexes, such as {@code 0-3, 7}. */
public final class Intervals {
  private Intervals() {}

  /** Formats at most {@code intervalLimit} intervals; {@code ...} stands for the others. */
  public static String formatIndexes(BitSet indexes, int intervalLimit) {
    List<String> intervals = new ArrayList<>();
    for (int first = indexes.nextSetBit(0);
        first >= 0;
        first = indexes.nextSetBit(indexes.nextClearBit(first))) {
      if (intervals.size() == intervalLimit) {
        intervals.add("...");
        break;
      }
      int last = indexes.nextClearBit(first) - 1;
      intervals.add(first == last ? String.valueOf(first) : first + "-" + last);
    }
    return String.join(", ", intervals);
  }

  /** Parses a complete result of {@link #formatIndexes}. */
  static BitSet parseIndexes(String text) {
    BitSet indexes = new BitSet();
    Pattern.compile("(\\d+)(?:-(\\d+))?")
        .matcher(text)
        .results()
        .forEach(
            interval ->
                indexes.set(
                    Integer.parseInt(interval.group(1)),
                    Integer.parseInt(interval.group(interval.group(2) == null ? 1 : 2)) + 1));
    return indexes;
  }
}
