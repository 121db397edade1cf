package dev.stagewrite.input.text.csv;

import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.input.text.RecordBuffer;
import dev.stagewrite.input.text.TextFile;
import dev.stagewrite.input.text.TextOptions;
import dev.stagewrite.input.text.ValueFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The dialect and the header of one file. They follow from its pinned head and the plan, so every
 * reader of any part of the file finds the same.
 *
 * @param header the cells up to the last one that is not empty; generated if the file has none
 * @param dataOffset where the first data row starts; 0 if the file has no header
 * @param hasTitleRows whether rows above the header were taken for titles or comments
 */
public record CsvLayout(
    char delimiter, CsvEscape escape, List<String> header, long dataOffset, boolean hasTitleRows) {
  /** The number of rows that show the delimiter and the header. */
  static final int SAMPLE_ROW_COUNT = 100;

  private static final String DATE = "[0-9]{4}-[0-9]{2}-[0-9]{2}";

  private static final Pattern UNIT_SYMBOL_PATTERN = Pattern.compile("\\D*[%‰°\\p{Sc}]\\D*");

  private record Row(
      List<String> cells, int width, long offset, long endOffset, @Nullable String problem) {
    boolean isTitle() {
      return width <= 1;
    }

    boolean isComment() {
      return cells.get(0).startsWith("# ");
    }

    /** Years and dates can name the columns of a pivot table, but not its first column. */
    boolean hasValues() {
      return cells.get(0).matches("-?[0-9]+|" + DATE)
          || cells.stream().anyMatch(cell -> cell.matches("-?[0-9]+[.,][0-9]+|" + DATE + " .*"))
          || cells.stream().allMatch(cell -> cell.matches("[-0-9.,]*"));
    }
  }

  /**
   * Reads the head of {@code file}.
   *
   * @param hasBackslashEscapes whether the planner found such an escape beyond the head
   */
  public static CsvLayout detectLayout(TextFile file, boolean hasBackslashEscapes) {
    String head = file.readHead();
    char delimiter = CsvDelimiters.findDelimiter(file, head);
    CsvEscape escape = CsvEscape.findEscape(file, head, delimiter);
    if (escape == CsvEscape.UNKNOWN && hasBackslashEscapes) {
      escape = CsvEscape.BACKSLASH;
    }
    List<Row> rows = readFirstRows(file, new CsvSyntax(delimiter, escape));
    if (rows.isEmpty()) {
      throw file.createFailure("it has no header row");
    }
    if (file.getOptions().findValue("header").orElse("").equals("false")) {
      List<String> names =
          IntStream.range(0, rows.get(0).cells.size()).mapToObj(CsvLayout::generateName).toList();
      return new CsvLayout(delimiter, escape, names, 0, false);
    }
    int headerIndex = findHeaderIndex(file, rows);
    Row header = rows.get(headerIndex);
    long dataOffset =
        headerIndex + 1 < rows.size() ? rows.get(headerIndex + 1).offset : header.endOffset;
    CsvLayout layout =
        new CsvLayout(
            delimiter, escape, header.cells.subList(0, header.width), dataOffset, headerIndex > 0);
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (String name : layout.listColumnNames()) {
      if (!names.add(name)) {
        throw file.createFailure("its header has the column '" + name + "' twice");
      }
    }
    return layout;
  }

  private static List<Row> readFirstRows(TextFile file, CsvSyntax syntax) {
    List<Row> rows = new ArrayList<>();
    try (CsvRecord record = new CsvRecord(file, syntax, 0)) {
      while (rows.size() < SAMPLE_ROW_COUNT && record.readNext(CsvSyntax.MAXIMUM_CELL_BYTES)) {
        rows.add(
            new Row(
                record.listCells(),
                record.getWidth(),
                record.getOffset(),
                record.getNextOffset(),
                record.findProblem()));
        record.setKeepsQuotedEmptyRows(rows.stream().allMatch(row -> row.cells.size() == 1));
      }
    }
    return rows;
  }

  /** Refuses a file whose header could be a data row, because the rows up to it would be lost. */
  private static int findHeaderIndex(TextFile file, List<Row> rows) {
    int headerIndex =
        IntStream.range(0, rows.size())
            .filter(index -> !rows.get(index).isTitle() && !rows.get(index).isComment())
            .findFirst()
            .orElse(0);
    for (Row row : rows.subList(0, headerIndex + 1)) {
      if (row.problem != null) {
        throw file.createFailure(row.offset, row.problem);
      }
    }
    Row header = rows.get(headerIndex);
    if (header.hasValues() && file.getOptions().findValue("header").isEmpty()) {
      throw file.createFailure(
          "its first row %s holds values; add a header row with column names, or pass %s (or true)"
              .formatted(
                  RecordBuffer.abbreviateText(header.cells),
                  file.getOptions().formatArgument("header=false")));
    }
    List<Row> skippedRows = rows.subList(0, headerIndex);
    for (Row row : skippedRows) {
      if (!row.isTitle() && row.cells.size() == header.cells.size()) {
        throw file.createFailure(
            "the row %s may be a comment or the header; remove the row, or its '#'"
                .formatted(RecordBuffer.abbreviateText(row.cells)));
      }
    }
    if (skippedRows.stream().filter(row -> row.width > 0 && !row.isComment()).count()
        >= rows.size() - headerIndex) {
      throw file.createFailure(
          "the row %s may be a header below %d title rows, or a value of a single column; remove the titles, or quote the value"
              .formatted(RecordBuffer.abbreviateText(header.cells), headerIndex));
    }
    return headerIndex;
  }

  private static String generateName(int index) {
    return "column" + index;
  }

  /** Returns a name for each cell of the header. The row index of pandas and R has none there. */
  public List<String> listColumnNames() {
    return IntStream.range(0, header.size())
        .mapToObj(index -> isNamed(index) ? header.get(index) : generateName(index))
        .toList();
  }

  /** Returns whether the header has a name at {@code index}. */
  public boolean isNamed(int index) {
    return !header.get(index).isEmpty();
  }

  /** Refuses a file that lacks one of the input's {@code columnNames}, or names another column. */
  public void checkColumns(TextFile file, Set<String> columnNames) {
    if (!Set.copyOf(listColumnNames()).containsAll(columnNames)
        || !header.stream().allMatch(name -> name.isEmpty() || columnNames.contains(name))) {
      throw file.createFailure(
          "it has the columns %s, but other files of the input have %s"
              .formatted(listColumnNames(), columnNames));
    }
  }

  /** Returns whether a cell of the row at {@code rowOffset} may be a unit, if numbers follow it. */
  public boolean mayBeUnit(String text, long rowOffset) {
    return dataOffset > 0
        && rowOffset == dataOffset
        && (ValueFormat.isWord(text) || UNIT_SYMBOL_PATTERN.matcher(text).matches());
  }

  /** Describes the ambiguity of a column that is typed except for {@code text} in its first row. */
  public static String describeUnit(TextOptions options, String columnName, String text) {
    return "column '%s' has the text '%s' above typed values, so the row may hold units, which would be counted as data. Remove it, or pass %s if it is data"
        .formatted(
            columnName,
            RecordBuffer.abbreviateText(text),
            options.formatTypeArgument(columnName, SqlType.VARCHAR));
  }

  CsvSyntax createSyntax() {
    return new CsvSyntax(delimiter, escape);
  }
}
