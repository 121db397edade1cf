package dev.stagewrite.query.source.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import dev.stagewrite.core.StagewriteException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The text and the dialect of one file. */
final class CsvFile {
  static final int SAMPLE_ROW_COUNT = 100;
  private static final int MAXIMUM_COLUMN_COUNT = 2000;
  private static final int MAXIMUM_CELL_LENGTH = 2 << 20;
  private static final Pattern BACKSLASH_CELL_PATTERN =
      Pattern.compile("(?s)\"(?:[^\"\\\\]++|\\\\.)*+\"");
  private static final Pattern PADDING_PATTERN = Pattern.compile("^\\h++|(?<!\\h)\\h++\\z");

  private final String text;
  private final char delimiter;

  CsvFile(String fileName, byte[] content, CsvOptions options) throws CharacterCodingException {
    String original =
        UTF_8.newDecoder().decode(ByteBuffer.wrap(content)).toString().replaceFirst("^\uFEFF", "");
    // UTF-16 text of ASCII characters is valid UTF-8 with NUL characters.
    if (original.indexOf('\0') >= 0) {
      throw new CharacterCodingException();
    }
    delimiter = CsvDelimiters.findDelimiter(fileName, original, options);
    String escape = options.findValue("escape").orElseGet(() -> detectEscape(original, options));
    text = escape.equals("quote") ? original : replaceBackslashEscapes(original);
  }

  private String detectEscape(String original, CsvOptions options) {
    if (!original.contains("\\\"") && hasOnlyDoubledBackslashes(original)) {
      throw StagewriteException.ofInvalidInput(
          "\\\\ in a quoted cell may be one backslash, as Spark writes it, or two. Pass %s (or quote)",
          options.formatArgument("escape=backslash"));
    }
    if (!original.contains("\\\"") || !isWellFormed(replaceBackslashEscapes(original))) {
      return "quote";
    }
    if (isWellFormed(original) && !original.equals(replaceBackslashEscapes(original))) {
      throw StagewriteException.ofInvalidInput(
          "\\\" may be an escaped quote, as Spark writes it, or a backslash before a quote. Pass %s (or quote)",
          options.formatArgument("escape=backslash"));
    }
    return "backslash";
  }

  /** A doubled quote or a single backslash in a quoted cell shows that it has no escapes. */
  private boolean hasOnlyDoubledBackslashes(String original) {
    if (!original.contains("\\\\")) {
      return false;
    }
    List<String> cells =
        parseRows(original)
            .flatMap(row -> row.quotedIndexes().stream().mapToObj(row.cells()::get))
            .filter(cell -> cell.contains("\\") || cell.contains("\""))
            .map(cell -> cell.replace("\\\\", ""))
            .toList();
    return !cells.isEmpty()
        && cells.stream().noneMatch(cell -> cell.contains("\\") || cell.contains("\""));
  }

  /** Spark escapes quotes and backslashes only in quoted cells. */
  private static String replaceBackslashEscapes(String original) {
    return BACKSLASH_CELL_PATTERN
        .matcher(original)
        .replaceAll(
            cell ->
                Matcher.quoteReplacement(cell.group().replaceAll("\\\\(?:(\\\\)|(\"))", "$1$2$2")));
  }

  private boolean isWellFormed(String candidate) {
    try {
      parseRows(candidate).forEach(row -> {});
      return true;
    } catch (CsvParseException e) {
      return false;
    }
  }

  /** Returns the rows that are not empty. */
  Stream<CsvRow> readRows() {
    return parseRows(text).filter(row -> !row.cells().stream().allMatch(String::isEmpty));
  }

  private Stream<CsvRow> parseRows(String source) {
    return CsvReader.builder()
        .fieldSeparator(delimiter)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .trimWhitespacesAroundQuotes(true)
        .allowUnclosedQuote(false)
        .build(new RowHandler(), source)
        .stream();
  }

  private final class RowHandler extends AbstractBaseCsvCallbackHandler<CsvRow> {
    private CsvRow row = new CsvRow(0, List.of(), new BitSet(), delimiter);

    @Override
    protected void handleBegin(long lineNumber) {
      row = new CsvRow(lineNumber, new ArrayList<>(), new BitSet(), delimiter);
    }

    @Override
    protected void handleField(int index, char[] buffer, int offset, int length, boolean isQuoted) {
      if (index >= MAXIMUM_COLUMN_COUNT || length > MAXIMUM_CELL_LENGTH) {
        throw new CsvParseException(
            "line %d passes the limit of %d columns, or of %d characters in a cell"
                .formatted(row.lineNumber(), MAXIMUM_COLUMN_COUNT, MAXIMUM_CELL_LENGTH));
      }
      String cell = new String(buffer, offset, length).replace("\r\n", "\n").replace('\r', '\n');
      row.cells().add(PADDING_PATTERN.matcher(cell).replaceAll(""));
      row.quotedIndexes().set(index, isQuoted);
    }

    @Override
    protected CsvRow buildRecord() {
      return row;
    }
  }
}
