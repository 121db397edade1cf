package dev.stagewrite.query.input.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.Sql;
import java.io.IOException;
import java.nio.ByteBuffer;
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

  private static final int SAMPLE_BYTES = 256 << 10;
  private static final int SAMPLE_ROW_COUNT = 100;
  private static final int SPARE_COLUMN_COUNT = 8;

  private final Engine engine;
  private List<String> columnNames = List.of();
  private boolean hasCommaDelimiter = true;

  private record Row(long index, List<String> cells) {
    long countValues() {
      return cells.stream().filter(cell -> !cell.isEmpty()).count();
    }
  }

  public CsvParser(Engine engine) {
    this.engine = engine;
  }

  /** Adds the rows of a UTF-8 file. All files must have the same column names. */
  public void addFile(Location location, byte[] content) throws IOException {
    Path path = engine.getDirectory().resolve("input.csv");
    try {
      String text =
          UTF_8
              .newDecoder()
              .decode(ByteBuffer.wrap(content))
              .toString()
              .replace("\r\n", "\n")
              .replace('\r', '\n');
      Files.writeString(path, text);
      loadCells(
          path,
          text.substring(0, Math.min(text.length(), SAMPLE_BYTES))
              .replaceAll("\"[^\"]*+\"", "_")
              .lines()
              .filter(line -> !line.isBlank())
              .limit(SAMPLE_ROW_COUNT)
              .toList());
      addRows(findHeader());
    } catch (CharacterCodingException e) {
      throw StagewriteException.ofInvalidInput(
          "Cannot read %s as CSV: it is not UTF-8; save it as CSV UTF-8", location);
    } catch (StagewriteException e) {
      // DuckDB's advice names reader options, which a user cannot set here.
      throw new StagewriteException(
          ErrorCode.INVALID_INPUT,
          "Cannot read "
              + location
              + " as CSV: "
              + String.valueOf(e.getMessage()).split("\\s*Possible (fix|Solution)", 2)[0],
          e);
    } finally {
      Files.deleteIfExists(path);
    }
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

  /** Skips empty rows and titles, which have one value where the table has several. */
  private Row findHeader() {
    List<Row> rows = queryRows("true", SAMPLE_ROW_COUNT);
    Row header =
        rows.stream()
            .filter(row -> row.countValues() > 1 && !row.cells().get(0).startsWith("# "))
            .findFirst()
            .or(() -> rows.stream().findFirst())
            .orElseThrow(() -> StagewriteException.ofInvalidInput("it has no header row"));
    if (header.cells().stream()
            .anyMatch(cell -> cell.matches("-?[0-9]+[.,][0-9]+|[0-9]{4}-[0-9]{2}-[0-9]{2} .*"))
        || header.cells().stream().allMatch(cell -> cell.matches("[-0-9.,]*"))) {
      throw StagewriteException.ofInvalidInput(
          "its first row %s holds values; add a header row with column names", header.cells());
    }
    return header;
  }

  private List<Row> queryRows(String condition, int limit) {
    return engine.query(
        "SELECT rowid, cells FROM "
            + RAW_TABLE
            + " WHERE array_to_string(cells, '') <> '' AND ("
            + condition
            + ") ORDER BY rowid LIMIT "
            + limit,
        row ->
            new Row(
                row.getLong(1),
                Arrays.stream((Object[]) row.getArray(2).getArray())
                    .map(String::valueOf)
                    .toList()));
  }

  private void addRows(Row header) {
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
    for (Row row :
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
