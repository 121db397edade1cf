package dev.stagewrite.query.source.csv;

import static java.util.Objects.requireNonNull;

import de.siegmar.fastcsv.reader.CsvParseException;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.Sql;
import java.nio.charset.CharacterCodingException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.duckdb.DuckDBAppender;
import org.jspecify.annotations.Nullable;

/**
 * Loads the files of one input into the table {@link #NAME}. It has the column {@code file_index},
 * and for each CSV column the original text and the text to cast.
 */
public final class CsvTable implements AutoCloseable {
  public static final String NAME = "stagewrite_csv";
  private static final int MAXIMUM_MESSAGE_LENGTH = 2000;

  private final Engine engine;
  private final CsvOptions options;
  private final List<String> nullTexts;
  private final Map<String, CsvColumn> columns = new LinkedHashMap<>();
  private final List<String> types = new ArrayList<>();

  /** By column name, a file in which that column contradicts its directory. */
  private final Map<String, Location> conflictingFiles = new LinkedHashMap<>();

  private int fileCount;
  private boolean hasSkippedRows;
  private boolean areAllCellsQuoted = true;

  /** One column of one file. */
  private record Field(int index, CsvFormatDetector detector) {}

  public CsvTable(Engine engine, CsvOptions options) {
    this.engine = engine;
    this.options = options;
    nullTexts = options.listValues("null=");
  }

  /** Adds the rows of a UTF-8 file. All files must have the same column names. */
  public void addFile(Location location, byte[] content) {
    try {
      CsvFile file = new CsvFile(location.getName(), content, options);
      List<CsvRow> firstRows = file.readRows().limit(CsvFile.SAMPLE_ROW_COUNT).toList();
      CsvRow header = CsvRow.findHeader(firstRows, options);
      hasSkippedRows |= header.lineNumber() > firstRows.get(0).lineNumber();
      Map<String, Field> fields = detectFields(file, header);
      refuseUnitRow(file, header);
      if (columns.isEmpty()) {
        createTable(fields.keySet());
      } else if (!fields.keySet().equals(columns.keySet())) {
        throw StagewriteException.ofInvalidInput(
            "it has the columns %s, but the files before it have %s",
            fields.keySet(), columns.keySet());
      }
      columns.forEach(
          (name, column) -> column.addFile(requireNonNull(fields.get(name)).detector(), location));
      appendRows(readDataRows(file, header).iterator(), fields);
      if (options.findValue("totals").isEmpty()) {
        refuseTotals(readDataRows(file, header), fields);
      }
      fileCount++;
    } catch (CharacterCodingException e) {
      throw StagewriteException.ofInvalidInput(
          "Cannot read %s as CSV: it is not UTF-8; save it as CSV UTF-8", location);
    } catch (SQLException e) {
      throw Engine.toException(e);
    } catch (StagewriteException | CsvParseException e) {
      String message =
          e.getMessage() + (e.getCause() == null ? "" : ": " + e.getCause().getMessage());
      throw new StagewriteException(
          ErrorCode.INVALID_INPUT,
          "Cannot read "
              + location
              + " as CSV: "
              + message.substring(0, Math.min(message.length(), MAXIMUM_MESSAGE_LENGTH)),
          e);
    }
  }

  private static Stream<CsvRow> readDataRows(CsvFile file, CsvRow header) {
    return file.readRows().filter(row -> row.lineNumber() > header.lineNumber());
  }

  /** Returns null for a cell that is NULL. */
  private @Nullable String getText(CsvRow row, int index) {
    String text = row.cells().get(index);
    return text.isEmpty() || nullTexts.contains(text) ? null : text;
  }

  /** The row index of pandas and R has no name. */
  private static String getName(CsvRow header, int index) {
    return header.cells().get(index).isEmpty() ? "column" + index : header.cells().get(index);
  }

  private Map<String, Field> detectFields(CsvFile file, CsvRow header) {
    List<Field> candidates =
        IntStream.range(0, header.getWidth())
            .mapToObj(
                index ->
                    new Field(
                        index,
                        new CsvFormatDetector(
                            options, options.findType(getName(header, index)).isPresent())))
            .toList();
    readDataRows(file, header)
        .forEach(
            row -> {
              row.checkAgainstHeader(header);
              for (Field field : candidates) {
                String text = getText(row, field.index());
                if (text != null) {
                  field.detector().addCell(text, row.delimiter());
                }
              }
            });
    Map<String, Field> fields = new LinkedHashMap<>();
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (Field field : candidates) {
      String name = getName(header, field.index());
      if (!names.add(name)) {
        throw StagewriteException.ofInvalidInput("its header has the column '%s' twice", name);
      }
      if (!header.cells().get(field.index()).isEmpty() || field.detector().hasCell()) {
        fields.put(name, field);
      }
    }
    return fields;
  }

  private void createTable(Set<String> names) {
    for (String option : options.listValues("type.")) {
      if (!names.contains(option.substring(0, option.lastIndexOf('=')))) {
        throw StagewriteException.ofInvalidInput(
            "the option type.%s names none of its columns %s", option, names);
      }
    }
    StringBuilder definitions = new StringBuilder("file_index INTEGER");
    for (String name : names) {
      definitions.append(", text%1$d VARCHAR, value%1$d VARCHAR".formatted(columns.size()));
      columns.put(name, new CsvColumn(name, options));
    }
    engine.execute("CREATE TABLE " + NAME + " (" + definitions + ")");
  }

  private void appendRows(Iterator<CsvRow> rows, Map<String, Field> fields) throws SQLException {
    try (DuckDBAppender appender = engine.getConnection().createAppender(NAME)) {
      while (rows.hasNext()) {
        CsvRow row = rows.next();
        appender.beginRow().append(fileCount);
        for (Map.Entry<String, CsvColumn> column : columns.entrySet()) {
          Field field = requireNonNull(fields.get(column.getKey()));
          String text = getText(row, field.index());
          String value = null;
          if (text != null) {
            boolean isQuoted = row.quotedIndexes().get(field.index());
            areAllCellsQuoted &= isQuoted;
            value =
                column
                    .getValue()
                    .addCell(
                        text,
                        field.detector().parseValue(text),
                        isQuoted && text.indexOf(row.delimiter()) < 0);
          }
          appender.append(text).append(value);
        }
        appender.endRow();
      }
      appender.flush();
    }
  }

  private void refuseUnitRow(CsvFile file, CsvRow header) {
    Iterator<CsvRow> rows = readDataRows(file, header).iterator();
    // With header=false, the header has line number 0.
    if (header.lineNumber() == 0 || !rows.hasNext()) {
      return;
    }
    CsvRow row = rows.next();
    int unitIndex =
        CsvUnitRow.findUnitIndex(
            row,
            rows,
            nullTexts,
            index ->
                options.findType(getName(header, index)).filter("VARCHAR"::equals).isPresent());
    if (unitIndex >= 0) {
      throw StagewriteException.ofInvalidInput(
          "the row %s in line %d may hold the units of its columns, which would be counted as data. Remove it, or pass %s if it is data",
          row.cells(),
          row.lineNumber(),
          options.formatArgument("type." + getName(header, unitIndex) + "=VARCHAR"));
    }
  }

  private void refuseTotals(Stream<CsvRow> rows, Map<String, Field> fields) {
    Map<Field, CsvTotalDetector> detectors = new LinkedHashMap<>();
    fields.forEach(
        (name, field) -> {
          if (field.detector().mayHaveNumbers()) {
            detectors.put(field, new CsvTotalDetector(name, options));
          }
        });
    rows.forEach(
        row -> {
          CsvTotalDetector.RowKind kind = CsvTotalDetector.classifyRow(row);
          List<CsvGroupStatistics.Statistic> namedStatistics =
              CsvGroupStatistics.Statistic.listNamedStatistics(row);
          detectors.forEach(
              (field, detector) -> {
                String text = getText(row, field.index());
                if (text != null) {
                  detector.addCell(row, field.detector().parseValue(text), kind, namedStatistics);
                }
              });
        });
    detectors.values().forEach(CsvTotalDetector::checkOuterRows);
  }

  /** Returns the select list over {@link #NAME} that gives each column its name and type. */
  public List<String> formatSelectList() {
    List<String> items = new ArrayList<>();
    columns.forEach(
        (name, column) -> {
          int index = items.size();
          String type =
              column.chooseType(
                  candidate ->
                      findText(
                              "min(text%1$d)",
                              "GROUP BY value%1$d::%2$s HAVING count(DISTINCT text%1$d) > 1",
                              index,
                              candidate)
                          != null,
                  areAllCellsQuoted);
          if (options.findValue("type." + name).isPresent()) {
            refuseOverflow(name, index, type);
          }
          types.add(type);
          items.add(
              (type.equals("VARCHAR") ? "text" + index : "value" + index + "::" + type)
                  + " AS "
                  + Sql.quoteIdentifier(name));
        });
    return items;
  }

  private void refuseOverflow(String name, int index, String type) {
    String text =
        findText(
            "text%1$d",
            "WHERE value%1$d IS NOT NULL AND TRY_CAST(value%1$d AS %2$s) IS NULL", index, type);
    if (text != null) {
      throw StagewriteException.ofInvalidInput(
          "Value '%s' in column '%s' of CSV input '%s' does not fit its type %s",
          text, name, options.inputName(), type);
    }
  }

  private @Nullable String findText(
      String itemFormat, String clauseFormat, int index, String type) {
    String sql =
        String.format(
            java.util.Locale.ROOT,
            "SELECT " + itemFormat + " FROM " + NAME + " " + clauseFormat + " LIMIT 1",
            index,
            type);
    return engine.query(sql, row -> row.getString(1)).stream()
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Returns the columns that are text only because they have no value. */
  public List<String> listEmptyColumns() {
    return columns.values().stream().filter(CsvColumn::isUntyped).map(CsvColumn::getName).toList();
  }

  /** Returns whether a column has this name, in any letter case. */
  public boolean hasColumn(String name) {
    return columns.keySet().stream().anyMatch(name::equalsIgnoreCase);
  }

  /**
   * Marks the column {@code directoryName} as ambiguous if a cell differs from {@code textSql}, the
   * text of its file's directory. Call it after {@link #formatSelectList}.
   */
  public void checkDirectoryValues(String directoryName, String textSql, List<Location> files) {
    List<String> names = List.copyOf(columns.keySet());
    int index =
        IntStream.range(0, names.size())
            .filter(candidate -> names.get(candidate).equalsIgnoreCase(directoryName))
            .findFirst()
            .orElseThrow();
    engine
        .query(
            String.format(
                java.util.Locale.ROOT,
                "SELECT file_index FROM %1$s WHERE (text%2$d IS NULL AND lower(%3$s) NOT IN %6$s AND NOT list_contains(%5$s::VARCHAR[], %3$s)) OR (text%2$d <> %3$s AND TRY_CAST(value%2$d AS %4$s) IS DISTINCT FROM TRY_CAST(%3$s AS %4$s)) LIMIT 1",
                NAME,
                index,
                textSql,
                types.get(index),
                nullTexts.stream().map(Sql::quoteLiteral).toList(),
                CsvConversions.NULL_DIRECTORY_TEXTS.stream().map(Sql::quoteLiteral).toList()),
            row -> row.getInt(1))
        .forEach(fileIndex -> conflictingFiles.put(names.get(index), files.get(fileIndex)));
  }

  /** Refuses any of {@code names} whose values can be read in two ways. */
  public void refuseAmbiguousColumns(Set<String> names) {
    for (String name : names) {
      if (conflictingFiles.containsKey(name)) {
        throw StagewriteException.ofInvalidInput(
            "Column '%s' of input '%s' has other values in %s than the directory of that name. Rename the directory, or correct the file",
            name, options.inputName(), conflictingFiles.get(name));
      }
    }
    names.stream().map(columns::get).filter(Objects::nonNull).forEach(CsvColumn::refuseAmbiguity);
  }

  /** Returns whether rows above the header of a file were taken for titles or comments. */
  public boolean hasSkippedRows() {
    return hasSkippedRows;
  }

  /**
   * Returns whether an option or the values show that the header is not a data row. The option says
   * nothing about a row below titles.
   */
  public boolean hasCertainHeader() {
    return (options.findValue("header").isPresent() && !hasSkippedRows)
        || CsvHeaderEvidence.isHeader(columns.values());
  }

  @Override
  public void close() {
    engine.execute("DROP TABLE IF EXISTS " + NAME);
  }
}
