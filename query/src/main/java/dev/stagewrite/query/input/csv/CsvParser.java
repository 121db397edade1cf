package dev.stagewrite.query.input.csv;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.Sql;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Loads CSV files as text into one temporary table. DuckDB's sniffer is not used, because it reads
 * a file with one short row as a single column, and skips rows that do not fit.
 */
public final class CsvParser implements AutoCloseable {
  private static final String RAW_TABLE = "stagewrite_csv_file";
  private static final String TEXT_TABLE = "stagewrite_csv_text";

  /** In order of precedence: a comma is also a decimal separator. */
  private static final String DELIMITERS = "\t;|,";

  /** Matches numbers, dates, times and booleans in any spelling. */
  private static final String VALUE_PATTERN = "(?i)[-+−(]?[0-9][-+0-9.,/: TZE)]*|true|false";

  /** Matches the usual placeholders for a missing value, and any cell without a letter. */
  private static final String PLACEHOLDER_PATTERN =
      "(?i)#?n[/.]?a\\.?|nan|nil|none|null|\\\\N|unknown|missing|tb[acd]|\\P{L}*";

  private static final int MAXIMUM_COLUMN_COUNT = 2000;
  private static final int MAXIMUM_MESSAGE_LENGTH = 2000;
  private static final int SAMPLE_ROW_COUNT = 100;
  private static final int SPARE_COLUMN_COUNT = 8;

  private final Engine engine;
  private List<String> columnNames = List.of();
  private boolean hasCommaDelimiter = true;

  public CsvParser(Engine engine) {
    this.engine = engine;
  }

  /**
   * Adds the rows of {@code copyPath}, a local copy of a UTF-8 file. All files must have the same
   * column names.
   */
  public void addFile(Location location, Path copyPath) throws IOException {
    Path path = engine.getDirectory().resolve("input.csv");
    try {

      loadCells(
          path,
          CsvText.normalizeLines(copyPath, path)
              .replaceAll("\"[^\"]*+\"", "_")
              .lines()
              .filter(line -> !line.isBlank())
              .limit(SAMPLE_ROW_COUNT)
              .toList());
      addRows(CsvRow.findHeader(queryRows("true", SAMPLE_ROW_COUNT)));
    } catch (CharacterCodingException e) {
      throw StagewriteException.ofInvalidInput(
          "Cannot read %s as CSV: it is not UTF-8; save it as CSV UTF-8", location);
    } catch (StagewriteException e) {

      throw new StagewriteException(
          ErrorCode.INVALID_INPUT,
          "Cannot read " + location + " as CSV: " + shortenMessage(String.valueOf(e.getMessage())),
          e);
    } finally {
      Files.deleteIfExists(path);
    }
  }

  /**
   * Removes DuckDB's advice, which names reader options that a user cannot set, and the middle of a
   * long row.
   */
  private static String shortenMessage(String message) {
    String text = message.split("Possible (fix|Solution)", 2)[0].strip();
    int keptLength = MAXIMUM_MESSAGE_LENGTH / 2;
    return text.length() <= MAXIMUM_MESSAGE_LENGTH
        ? text
        : text.substring(0, keptLength) + "..." + text.substring(text.length() - keptLength);
  }

  /**
   * Loads each row as a list of trimmed cells. The delimiter is the one that occurs in the most
   * sample lines.
   */
  private void loadCells(Path path, List<String> sampleLines) {
    String delimiter =
        DELIMITERS
            .chars()
            .mapToObj(Character::toString)
            .max(
                Comparator.comparingLong(
                    candidate ->
                        sampleLines.stream().filter(line -> line.contains(candidate)).count()))
            .orElseThrow();
    int width =
        sampleLines.stream()
            .mapToInt(line -> line.split(Pattern.quote(delimiter), -1).length)
            .max()
            .orElse(1);
    if (width > MAXIMUM_COLUMN_COUNT) {
      throw StagewriteException.ofInvalidInput(
          "it has %d columns; the limit is %d", width, MAXIMUM_COLUMN_COUNT);
    }
    hasCommaDelimiter &= delimiter.equals(",") || width == 1;
    engine.execute(
        "CREATE OR REPLACE TEMP TABLE "
            + RAW_TABLE
            + " AS SELECT list_transform(list_filter(fields, lambda cell: cell IS NOT NULL), lambda cell: trim(cell, ' ' || chr(9) || chr(160))) AS cells"
            + " FROM (SELECT list_value(*COLUMNS(*)) AS fields FROM read_csv("
            + Sql.quoteLiteral(path)
            + ", auto_detect = false, header = false, hive_partitioning = false, parallel = false, null_padding = true, allow_quoted_nulls = false, nullstr = chr(1), quote = '\"', escape = '\"', delim = "
            + Sql.quoteLiteral(width == 1 ? "," : delimiter)
            + ", columns = "
            + IntStream.range(0, width + SPARE_COLUMN_COUNT)
                .mapToObj(index -> "c" + index + ": 'VARCHAR'")
                .collect(Collectors.joining(", ", "{", "}"))
            + "))");
  }

  private List<CsvRow> queryRows(String condition, int limit) {
    return engine.query(
        "SELECT rowid, cells FROM "
            + RAW_TABLE
            + " WHERE array_to_string(cells, '') <> '' AND ("
            + condition
            + ") ORDER BY rowid LIMIT "
            + limit,
        row ->
            new CsvRow(
                row.getLong(1),
                Arrays.stream((Object[]) row.getArray(2).getArray())
                    .map(String::valueOf)
                    .toList()));
  }

  private void addRows(CsvRow header) {
    Map<String, Integer> positions = new LinkedHashMap<>();
    Set<String> foldedNames = new HashSet<>();
    for (int index = 0; index < header.cells().size(); index++) {
      String name = header.cells().get(index);
      if (!name.isEmpty()) {
        if (!foldedNames.add(name.toLowerCase(Locale.ROOT))) {
          throw StagewriteException.ofInvalidInput("its header has the column '%s' twice", name);
        }
        positions.put(name, index + 1);
      }
    }
    String isDataRow = "rowid > " + header.index();
    for (CsvRow row :
        queryRows(
            isDataRow
                + " AND (len(cells) < "
                + Collections.max(positions.values())
                + " OR cells = "
                + Sql.quoteList(header.cells())
                + " OR len(list_filter(cells, lambda cell, position: cell <> '' AND position NOT IN "
                + positions.values()
                + ")) > 0)",
            1)) {
      throw StagewriteException.ofInvalidInput(
          "the row %s %s the header %s. Give every row one field for each named column, and quote values that contain the delimiter",
          row.cells(),
          row.cells().equals(header.cells()) ? "repeats" : "does not match",
          header.cells());
    }
    if (columnNames.isEmpty()) {
      columnNames = List.copyOf(positions.keySet());
      engine.execute(
          "CREATE TEMP TABLE "
              + TEXT_TABLE
              + columnNames.stream()
                  .map(name -> Sql.quoteIdentifier(name) + " VARCHAR")
                  .collect(Collectors.joining(", ", " (", ")")));
    } else if (!positions.keySet().equals(Set.copyOf(columnNames))) {
      throw StagewriteException.ofInvalidInput(
          "it has the columns %s, but the files before it have %s",
          positions.keySet(), columnNames);
    }
    engine.execute(
        "INSERT INTO "
            + TEXT_TABLE
            + " SELECT "
            + columnNames.stream()
                .map(name -> "nullif(cells[" + positions.get(name) + "], '')")
                .collect(Collectors.joining(", "))
            + " FROM "
            + RAW_TABLE
            + " WHERE "
            + isDataRow
            + " AND array_to_string(cells, '') <> ''");
  }

  /**
   * Returns whether a column has a word in the header, and only numbers, dates or booleans below.
   */
  public boolean hasDistinctHeader() {
    return columnNames.stream()
        .filter(name -> !name.matches(VALUE_PATTERN) && !name.matches(PLACEHOLDER_PATTERN))
        .anyMatch(
            name ->
                engine
                    .query(
                        "SELECT bool_and(regexp_full_match(%s, %s)) FROM %s"
                            .formatted(
                                Sql.quoteIdentifier(name),
                                Sql.quoteLiteral(VALUE_PATTERN),
                                TEXT_TABLE),
                        row -> row.getBoolean(1))
                    .get(0));
  }

  /** Returns a SELECT of all rows in which each column has the type that all of its values have. */
  public String formatTypedSelect(String inputName) {
    String sql =
        columnNames.stream()
            .map(
                name ->
                    new CsvColumn(engine, TEXT_TABLE, inputName, name)
                            .formatValue(hasCommaDelimiter)
                        + " AS "
                        + Sql.quoteIdentifier(name))
            .collect(Collectors.joining(", ", "SELECT ", " FROM " + TEXT_TABLE));
    refuseTotalRow(inputName, sql);
    return sql;
  }

  /**
   * A spreadsheet's total row would double every sum. Its label alone proves nothing, because
   * "Total" can be a name.
   */
  private void refuseTotalRow(String inputName, String sql) {
    String isLastRow = " WHERE rowid = (SELECT max(rowid) FROM " + TEXT_TABLE + ")";
    if (engine
        .query(
            "FROM "
                + TEXT_TABLE
                + isLastRow
                + " AND regexp_full_match("
                + Sql.quoteIdentifier(columnNames.get(0))
                + ", '(?i)(grand )?(totals?|sum):?')",
            row -> true)
        .isEmpty()) {
      return;
    }
    for (Column column : engine.describeQuery(sql)) {
      String name = Sql.quoteIdentifier(column.name());
      if (column.type().matches("BIGINT|DECIMAL.*")
          && !engine
              .query(
                  "FROM ("
                      + sql
                      + isLastRow
                      + ") WHERE "
                      + name
                      + " <> 0 AND "
                      + name
                      + " = (SELECT sum("
                      + name
                      + ") FROM ("
                      + sql
                      + ")) - "
                      + name,
                  row -> true)
              .isEmpty()) {
        throw StagewriteException.ofInvalidInput(
            "The last row of CSV input '%s' is the total of column '%s', and would be counted as data; remove it",
            inputName, column.name());
      }
    }
  }

  @Override
  public void close() {
    engine.execute("DROP TABLE IF EXISTS " + RAW_TABLE + "; DROP TABLE IF EXISTS " + TEXT_TABLE);
  }
}
