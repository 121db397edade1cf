package dev.stagewrite.query.source.csv;

import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;

/** Recognizes a row of units below the header. As data, it would turn numbers into text. */
final class CsvUnitRow {
  /** Omits single capitals, which are also sizes and grades. */
  private static final String SYMBOL =
      "(?:[kmµμ]?g|t|lbs?|oz|[kcmnµμ]?m[23²³]?|mi|ft|in|[mhc]?l|mL|gal|[mnµμ]?s|sec|min|h|hrs?|mph|rpm"
          + "|[kMG]Wh?|Wh|[mk][VA]|[kMG]?Hz|[hkM]?Pa|m?bar|psi|k[NJ]|Nm|kcal|dB|pp[mb]|m?mol|°[CF]|deg ?[CF]?"
          + "|[kKMGT]i?B|KG|TEU|EUR|USD|GBP|CHF|JPY|CNY|CAD|AUD|INR|SEK|NOK|DKK|PLN|CZK|BRL|MXN|\\p{Sc}|%"
          + "|(?i:pcs|pieces|stk|stück|percent|cents|seconds|minutes|hours|days|weeks|months|years))";

  private static final Pattern UNIT_PATTERN =
      Pattern.compile("[(\\[]?(?:in )?" + SYMBOL + "(?:/\\p{L}{1,8}[23²³]?)?[)\\]]?");

  /** The other cells of such a row, apart from placeholders. */
  private static final Pattern LABEL_PATTERN =
      Pattern.compile(
          "(?i)[(\\[]?(units?|einheit(en)?|text|UTC|[ymdh]{2,4}([-./: ][ymdhs]{2,4}){1,5})[)\\]:]?");

  /** A unit such as V, which counts only above numbers and beside another unit. */
  private static final Pattern POSSIBLE_UNIT_PATTERN =
      Pattern.compile("\\p{L}|[(\\[].{1,12}[)\\]]");

  private CsvUnitRow() {}

  /**
   * Returns the index of the first unit in {@code firstRow}, or -1 if that row is data. In a row of
   * units, every unit is above numbers, and no cell identifies an item.
   */
  static int findUnitIndex(
      CsvRow firstRow,
      Iterator<CsvRow> laterRows,
      List<String> nullTexts,
      IntPredicate isDeclaredText) {
    BitSet unitIndexes = new BitSet();
    int firstUnitIndex = -1;
    for (int index = 0; index < firstRow.getWidth(); index++) {
      String cell = firstRow.cells().get(index);
      if (nullTexts.contains(cell)) {
        continue;
      }
      if (UNIT_PATTERN.matcher(cell).matches()) {
        unitIndexes.set(index);
        firstUnitIndex = firstUnitIndex < 0 ? index : firstUnitIndex;
      } else if (!isPlaceholder(cell) && !LABEL_PATTERN.matcher(cell).matches()) {
        if (!POSSIBLE_UNIT_PATTERN.matcher(cell).matches()) {
          return -1;
        }
        unitIndexes.set(index);
      }
    }
    return firstUnitIndex >= 0
            && unitIndexes.stream().noneMatch(isDeclaredText)
            && hasOnlyNumbers(laterRows, unitIndexes, nullTexts)
        ? firstUnitIndex
        : -1;
  }

  private static boolean hasOnlyNumbers(
      Iterator<CsvRow> rows, BitSet indexes, List<String> nullTexts) {
    BitSet numberIndexes = new BitSet();
    while (rows.hasNext()) {
      List<String> cells = rows.next().cells();
      for (int index : indexes.stream().toArray()) {
        String cell = cells.get(index);
        if (!isPlaceholder(cell) && !nullTexts.contains(cell)) {
          if (!CsvFormatDetector.isValue(cell)) {
            return false;
          }
          numberIndexes.set(index);
        }
      }
    }
    return numberIndexes.equals(indexes);
  }

  private static boolean isPlaceholder(String cell) {
    return CsvFormatDetector.PLACEHOLDER_PATTERN.matcher(cell).matches();
  }
}
