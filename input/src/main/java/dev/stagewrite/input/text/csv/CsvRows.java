package dev.stagewrite.input.text.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.input.text.RecordBuffer;
import dev.stagewrite.input.text.TextFile;
import dev.stagewrite.input.text.ValueSample;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over the data rows in the selected byte range of a file, which checks their structure.
 */
public final class CsvRows implements AutoCloseable {
  private final TextFile file;
  private final CsvLayout layout;
  private final CsvRecord record;
  private final long endOffset;
  private final byte[][] headerCells;
  private final int headerLength;

  /** By {@link #foldByte}, whether a cell of the header starts with it. */
  private final boolean[] headerInitials = new boolean[1 << Byte.SIZE];

  private final byte[][] nullTexts;
  private final @Nullable CsvTotals totals;
  private @Nullable String problem;

  /**
   * The offset of the latest row if it may be a total provided that it is the last one, else -1.
   */
  private long genericKeyOffset = -1;

  /** Positions the cursor before the first row of the range. */
  public CsvRows(TextFile file, CsvLayout layout) {
    this(file, layout, file.getRangeStart(), file.getRangeEnd());
  }

  CsvRows(TextFile file, CsvLayout layout, long rangeStart, long rangeEnd) {
    this.file = file;
    this.layout = layout;
    CsvSyntax syntax = layout.createSyntax();
    long startOffset = rangeStart == 0 ? layout.dataOffset() : findBoundary(syntax, rangeStart);
    endOffset = rangeEnd == Long.MAX_VALUE ? rangeEnd : findBoundary(syntax, rangeEnd);
    headerCells = encodeTexts(layout.header());
    nullTexts = encodeTexts(file.getOptions().listValues("null="));
    totals = file.getOptions().findValue("totals").isEmpty() ? new CsvTotals(layout) : null;
    record = new CsvRecord(file, syntax, startOffset);
    record.setKeepsQuotedEmptyRows(headerCells.length == 1);
    headerLength = Stream.of(headerCells).mapToInt(cell -> cell.length).sum();
    for (byte[] cell : headerCells) {
      headerInitials[cell.length == 0 ? 0 : foldByte(cell[0])] = true;
    }
  }

  /** The first data row always belongs to the first range. */
  private long findBoundary(CsvSyntax syntax, long offset) {
    return Math.min(
        file.getInputFile().sizeBytes(),
        CsvBoundaries.findBoundary(file, syntax, Math.max(offset, layout.dataOffset())));
  }

  private static byte[][] encodeTexts(List<String> texts) {
    return texts.stream().map(text -> text.getBytes(UTF_8)).toArray(byte[][]::new);
  }

  /** Moves to the next row, which may be malformed. Refuses one that is ambiguous. */
  public boolean readRow() {
    if (!record.readNext(endOffset)) {
      checkEnd();
      return false;
    }
    genericKeyOffset = -1;
    problem = record.findProblem();
    if (problem != null && record.mayJoinRows()) {
      throw record.createFailure(problem);
    }
    if (problem == null) {
      problem = compareWithHeader();
    }
    if (problem == null) {
      refuseAmbiguity();
    }
    return true;
  }

  private @Nullable String compareWithHeader() {
    int width = headerCells.length;
    boolean hasWidth = record.getCellCount() >= width && record.getWidth() <= width;
    int equalCount = 0;
    while (hasWidth && equalCount < width && record.hasValue(equalCount, headerCells[equalCount])) {
      equalCount++;
    }
    return hasWidth && equalCount < width && !hasHeaderNames()
        ? null
        : "the row %s %s the header %s. Give every row one field for each named column, and quote values that contain the delimiter"
            .formatted(
                RecordBuffer.abbreviateText(record.listCells()),
                hasWidth ? "repeats" : "does not match",
                RecordBuffer.abbreviateText(layout.header()));
  }

  private static int foldByte(byte character) {
    return (character | 0x20) & 0xFF;
  }

  /** Returns whether the row has the header's names in another letter case or order. */
  private boolean hasHeaderNames() {
    if (headerCells.length == 1
        || record.isEmpty(0)
        || !headerInitials[foldByte(record.getBytes()[record.getStart(0)])]) {
      return false;
    }
    int length = 0;
    for (int cell = 0; cell < headerCells.length; cell++) {
      length += record.getEnd(cell) - record.getStart(cell);
    }
    return length == headerLength
        && layout.header().stream().anyMatch(record.getCell(0)::equalsIgnoreCase)
        && sortNames(record.listCells().subList(0, headerCells.length))
            .equals(sortNames(layout.header()));
  }

  private static List<String> sortNames(List<String> names) {
    return names.stream().map(name -> name.toLowerCase(Locale.ROOT)).sorted().toList();
  }

  /**
   * Returns whether each line of a record that spans several would be a row if quotes were ordinary
   * characters. A quoted address often has commas, so there one cell must also be a lone quote.
   */
  private boolean mayBeSeveralRows() {
    String delimiter = Pattern.quote(String.valueOf(layout.delimiter()));
    List<List<String>> lines =
        record
            .getText()
            .lines()
            .filter(line -> !line.isEmpty())
            .map(line -> List.of(line.split(delimiter, -1)))
            .toList();
    return headerCells.length > 1
        && lines.stream().allMatch(cells -> cells.size() == record.getCellCount())
        && (layout.delimiter() == '\t' || lines.get(0).contains("\""));
  }

  private void refuseAmbiguity() {
    if (record.hasQuotedLineBreak()
        && mayBeSeveralRows()
        && file.getOptions().findValue("escape").isEmpty()) {
      throw file.createFailure(
          record.getOffset(),
          "a quote may start a cell of several lines, or be an ordinary character in one of several rows. Pass %s (or quote)"
              .formatted(file.getOptions().formatArgument("escape=none")));
    }
    if (layout.escape() == CsvEscape.UNKNOWN
        && record.hasQuotedBackslash()
        && record.streamQuotedCells().noneMatch(CsvEscape::excludesBackslashEscapes)) {
      throw file.createFailure(
          record.getOffset(),
          "\\\\ in a quoted cell may be one backslash, as Spark writes it, or two. Pass %s (or quote)"
              .formatted(file.getOptions().formatArgument("escape=backslash")));
    }
    if (totals != null && totals.hasTotalLabel(record)) {
      throw createTotalFailure(record.getOffset(), "it has a word such as 'Total'");
    }
    if (totals != null && record.getWidth() > 0 && totals.hasGenericKey(record)) {
      genericKeyOffset = record.getOffset();
    }
  }

  /**
   * The first range starts at a record, and each range ends at one. So if every batch succeeds,
   * each record was read exactly once.
   */
  private void checkEnd() {
    if (endOffset != Long.MAX_VALUE && record.getNextOffset() != endOffset) {
      throw file.createFailure(
          endOffset,
          "a malformed quote near this line hides where rows start, so the file cannot be divided. Correct it, or pass --batch-size 0");
    }
    if (genericKeyOffset >= 0 && !record.readNext(Long.MAX_VALUE)) {
      throw createTotalFailure(
          genericKeyOffset, "it is the last one and its first cell is empty, '-' or 'All'");
    }
  }

  private StagewriteException createTotalFailure(long offset, String reason) {
    try (CsvRecord total = new CsvRecord(file, layout.createSyntax(), offset)) {
      total.readNext(Long.MAX_VALUE);
      return file.createFailure(
          offset,
          "the row %s may be a total, which would be counted twice: %s. Remove it, or pass %s if it is data"
              .formatted(
                  RecordBuffer.abbreviateText(total.listCells()),
                  reason,
                  file.getOptions().formatArgument("totals=data")));
    }
  }

  /** Returns why the current row is malformed, or null if it has a cell for each column. */
  public @Nullable String getProblem() {
    return problem;
  }

  public CsvRecord getRecord() {
    return record;
  }

  boolean isNull(int cell) {
    for (byte[] nullText : nullTexts) {
      if (record.hasValue(cell, nullText)) {
        return true;
      }
    }
    return record.isEmpty(cell);
  }

  /** As {@link #isNull}, in a column of text, where quoted spaces are a value. */
  boolean isNullText(int cell) {
    return record.isEmpty(cell)
        ? record.getTextStart(cell) >= record.getTextEnd(cell)
        : isNull(cell);
  }

  /** Adds a cell of the current row to {@code sample}, unless it is NULL. */
  public void sampleCell(int cell, ValueSample sample) {
    if (!isNull(cell)) {
      sample.addValue(
          record.getBytes(),
          record.getStart(cell),
          record.getEnd(cell),
          record.isQuoted(cell),
          record.getOffset());
    }
  }

  @Override
  public void close() {
    record.close();
  }
}
