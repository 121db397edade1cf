package dev.stagewrite.query.source.csv;

import dev.stagewrite.core.StagewriteException;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The trimmed cells of the row that starts in line {@code lineNumber} of a file. */
record CsvRow(long lineNumber, List<String> cells, BitSet quotedIndexes, char delimiter) {
  private static final String DATE = "[0-9]{4}-[0-9]{2}-[0-9]{2}";

  /**
   * Returns the header among the first non-empty rows of a file. Refuses a file in which it could
   * be a data row, because the rows up to it would be lost.
   */
  static CsvRow findHeader(List<CsvRow> rows, CsvOptions options) {
    if (rows.isEmpty()) {
      throw StagewriteException.ofInvalidInput("it has no header row");
    }
    String headerOption = options.findValue("header").orElse("");
    if (headerOption.equals("false")) {
      List<String> names =
          IntStream.range(0, rows.get(0).cells.size()).mapToObj(index -> "column" + index).toList();
      return new CsvRow(0, names, new BitSet(), rows.get(0).delimiter);
    }
    int skippedCount =
        IntStream.range(0, rows.size())
            .filter(index -> !rows.get(index).isTitle() && !rows.get(index).isComment())
            .findFirst()
            .orElse(0);
    CsvRow header = rows.get(skippedCount);
    if (header.hasValues() && headerOption.isEmpty()) {
      throw StagewriteException.ofInvalidInput(
          "its first row %s holds values; add a header row with column names, or pass %s (or true)",
          header.cells, options.formatArgument("header=false"));
    }
    for (CsvRow row : rows.subList(0, skippedCount)) {
      if (!row.isTitle() && row.cells.size() == header.cells.size()) {
        throw StagewriteException.ofInvalidInput(
            "the row %s may be a comment or the header; remove the row, or its '#'", row.cells);
      }
    }
    if (rows.subList(0, skippedCount).stream().filter(row -> !row.isComment()).count()
        >= rows.size() - skippedCount) {
      throw StagewriteException.ofInvalidInput(
          "the row %s may be a header below %d title rows, or a value of a single column; remove the titles, or quote the value",
          header.cells, skippedCount);
    }
    return header;
  }

  /** Returns the number of cells up to the last one that is not empty. */
  int getWidth() {
    int width = cells.size();
    while (cells.get(width - 1).isEmpty()) {
      width--;
    }
    return width;
  }

  void checkAgainstHeader(CsvRow header) {
    if (cells.size() < header.getWidth()
        || getWidth() > header.getWidth()
        || cells.equals(header.cells)) {
      throw StagewriteException.ofInvalidInput(
          "the row %s in line %d %s the header %s. Give every row one field for each named column, and quote values that contain the delimiter",
          cells,
          lineNumber,
          cells.equals(header.cells) ? "repeats" : "does not match",
          header.cells);
    }
  }

  int countEmptyCells() {
    return Collections.frequency(cells, "");
  }

  boolean hasMatchingCell(Pattern pattern) {
    return cells.stream().anyMatch(pattern.asMatchPredicate());
  }

  private boolean isTitle() {
    return cells.stream().skip(1).allMatch(String::isEmpty);
  }

  private boolean isComment() {
    return cells.get(0).startsWith("# ");
  }

  /** Years and dates can name the columns of a pivot table, but not its first column. */
  private boolean hasValues() {
    return cells.get(0).matches("-?[0-9]+|" + DATE)
        || cells.stream().anyMatch(cell -> cell.matches("-?[0-9]+[.,][0-9]+|" + DATE + " .*"))
        || cells.stream().allMatch(cell -> cell.matches("[-0-9.,]*"));
  }
}
