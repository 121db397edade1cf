package dev.stagewrite.input.text.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.input.text.RecordBuffer;
import dev.stagewrite.input.text.TextFile;
import dev.stagewrite.input.text.ValueSample;
import java.util.List;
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
    return hasWidth && equalCount < width
        ? null
        : "the row %s %s the header %s. Give every row one field for each named column, and quote values that contain the delimiter"
            .formatted(
                RecordBuffer.abbreviateText(record.listCells()),
                hasWidth ? "repeats" : "does not match",
                RecordBuffer.abbreviateText(layout.header()));
  }

  private void refuseAmbiguity() {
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
    if (totals != null && totals.hasGenericKey(record)) {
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
