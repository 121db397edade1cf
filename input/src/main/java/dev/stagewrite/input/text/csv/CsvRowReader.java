package dev.stagewrite.input.text.csv;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.input.TextFormat;
import dev.stagewrite.input.text.CanonicalText;
import dev.stagewrite.input.text.DirectoryValue;
import dev.stagewrite.input.text.RecordBuffer;
import dev.stagewrite.input.text.RowOutput;
import dev.stagewrite.input.text.RowReader;
import dev.stagewrite.input.text.TextFile;
import dev.stagewrite.input.text.TextOptions;
import dev.stagewrite.input.text.ValueConversions;
import dev.stagewrite.input.text.ValueFormat;
import dev.stagewrite.input.text.ValueSample;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the rows of a CSV file in the types of a plan. */
public final class CsvRowReader implements RowReader {
  private final TextFile file;
  private final TextOptions options;
  private final TextFormat format;
  private final CsvLayout layout;
  private final Map<String, Integer> cellsByName = new HashMap<>();
  private final List<List<ValueFormat>> valueFormats;
  private final boolean hasDecimalCommas;
  private final Field[] fields;

  /** The cells below no name that are no column, because the sample has no value in them. */
  private final int[] droppedCells;

  private final CsvRows rows;
  private final CsvRecord record;

  /** {@code canonicalColumn} is null unless its type must print each value unchanged. */
  private record Field(
      int cell,
      CsvCellConverter converter,
      @Nullable DirectoryValue directory,
      @Nullable Column canonicalColumn) {}

  /** Reads {@code columns}, which are among those of {@code format}. */
  public CsvRowReader(TextFile file, TextFormat format, List<Column> columns) {
    this.file = file;
    this.format = format;
    options = file.getOptions();
    TextFormat.Dialect dialect = format.dialects().get(file.getInputFile().location().uri());
    layout = CsvLayout.detectLayout(file, dialect != null && dialect.hasBackslashEscapes());
    Set<String> plannedNames =
        format.columns().stream()
            .map(Column::name)
            .collect(Collectors.toCollection(LinkedHashSet::new));
    layout.checkColumns(file, plannedNames);
    List<String> names = layout.listColumnNames();
    names.forEach(name -> cellsByName.put(name, cellsByName.size()));
    droppedCells =
        IntStream.range(0, names.size())
            .filter(cell -> !plannedNames.contains(names.get(cell)))
            .toArray();
    List<ValueSample> head = dialect == null ? sampleHead(columns) : List.of();
    hasDecimalCommas =
        dialect == null
            ? layout.delimiter() == ','
                && head.stream().anyMatch(CsvCellConverter::hasDecimalCommas)
            : Boolean.TRUE.equals(dialect.hasDecimalCommas());
    valueFormats =
        dialect == null
            ? detectValueFormats(columns, head)
            : columns.stream()
                .map(
                    column ->
                        dialect.valueFormats().getOrDefault(column.name(), List.of()).stream()
                            .map(ValueFormat::valueOf)
                            .toList())
                .toList();
    fields = new Field[columns.size()];
    Arrays.setAll(fields, index -> createField(columns.get(index), valueFormats.get(index)));
    rows = new CsvRows(file, layout);
    record = rows.getRecord();
  }

  /**
   * Returns whether {@code file} has the same dialect in two formats of equal columns. One may
   * state the dialect that the other leaves to the file's head.
   */
  public static boolean hasSameDialect(TextFile file, TextFormat first, TextFormat second) {
    try (CsvRowReader firstReader = new CsvRowReader(file, first, first.columns());
        CsvRowReader secondReader = new CsvRowReader(file, second, second.columns())) {
      return firstReader.layout.equals(secondReader.layout)
          && firstReader.hasDecimalCommas == secondReader.hasDecimalCommas
          && firstReader.valueFormats.equals(secondReader.valueFormats);
    }
  }

  private int getCell(Column column) {
    return requireNonNull(cellsByName.get(column.name()));
  }

  private Field createField(Column column, List<ValueFormat> valueFormats) {
    return new Field(
        getCell(column),
        new CsvCellConverter(
            options,
            column,
            layout.delimiter(),
            hasDecimalCommas,
            valueFormats,
            format.timeZone(),
            format.textReasons().get(column.name())),
        DirectoryValue.findValue(file, column, format.timeZone()),
        format.canonicalPaths().contains(List.of(SqlTypes.foldName(column.name())))
            ? column
            : null);
  }

  /**
   * Returns the values in the head of the file by cell, so that the formats do not depend on the
   * byte range. Any column with quoted cells can show decimal commas.
   */
  private List<ValueSample> sampleHead(List<Column> columns) {
    boolean[] isTyped = new boolean[cellsByName.size()];
    columns.forEach(column -> isTyped[getCell(column)] = !column.type().equals(SqlType.VARCHAR));
    List<ValueSample> samples = Stream.generate(ValueSample::new).limit(isTyped.length).toList();
    boolean samplesAllCells = layout.delimiter() == ',' && file.readHead().contains("\"");
    try (CsvRows head = new CsvRows(file, layout, 0, Long.MAX_VALUE)) {
      while (head.readRow() && head.getRecord().getOffset() < TextFile.HEAD_BYTES) {
        for (int cell = 0; head.getProblem() == null && cell < isTyped.length; cell++) {
          if (samplesAllCells || isTyped[cell]) {
            head.sampleCell(cell, samples.get(cell));
          }
        }
      }
    }
    return samples;
  }

  private List<List<ValueFormat>> detectValueFormats(List<Column> columns, List<ValueSample> head) {
    columns.forEach(column -> refuseTimeRanges(column, head.get(getCell(column))));
    return columns.stream()
        .map(
            column ->
                CsvCellConverter.narrowFormats(
                    options, column, layout.delimiter(), head.get(getCell(column))))
        .toList();
  }

  /**
   * Refuses an inferred TIMESTAMPTZ column if every value in {@code sample} may be a time range.
   */
  private void refuseTimeRanges(Column column, ValueSample sample) {
    if (!column.type().equals(SqlType.TIMESTAMPTZ) || options.findType(column.name()).isPresent()) {
      return;
    }
    ValueSample.Example timeRange = null;
    for (ValueSample.Example example : sample.listExamples()) {
      Matcher match = CsvCellConverter.TIME_RANGE_PATTERN.matcher(example.getText());
      if (!match.matches()) {
        return;
      }
      if (timeRange == null && match.group("space").isEmpty()) {
        timeRange = example;
      }
    }
    if (timeRange != null) {
      throw file.createFailure(
          timeRange.getRowOffset(),
          "column '%s' is ambiguous: '%s' may be a time range or a time with a UTC offset. Pass %s (or VARCHAR)"
              .formatted(
                  column.name(),
                  timeRange.getText(),
                  options.formatTypeArgument(column.name(), "TIMESTAMPTZ")));
    }
  }

  @Override
  public boolean readRow() {
    if (!rows.readRow()) {
      return false;
    }
    if (record.getOffset() == layout.dataOffset() && rows.getProblem() == null) {
      refuseUnitRow();
    }
    return true;
  }

  /** Also examines the columns that the query does not read, since it would count the row. */
  private void refuseUnitRow() {
    for (Column column : format.columns()) {
      int cell = getCell(column);
      String text = record.getCell(cell);
      if (!rows.isNull(cell)
          && !column.type().equals(SqlType.NULL)
          && !(options.findErrorColumn().isPresent() && options.findType(column.name()).isPresent())
          && ValueConversions.convertValue(text, null, column.type(), format.timeZone()) == null
          && layout.mayBeUnit(text, record.getOffset())) {
        throw file.createFailure(
            record.getOffset(), CsvLayout.describeUnit(options, column.name(), text));
      }
    }
  }

  @Override
  public @Nullable String appendValues(RowOutput output) {
    if (rows.getProblem() != null) {
      return rows.getProblem() + record.describeEscapeOption();
    }
    for (int cell : droppedCells) {
      if (!rows.isNull(cell)) {
        return "the value '%s' is in a column without a name. To read that column, pass %s"
            .formatted(
                RecordBuffer.abbreviateText(record.getCell(cell)),
                options.formatTypeArgument(layout.listColumnNames().get(cell), SqlType.VARCHAR));
      }
    }
    for (Field field : fields) {
      boolean isNull =
          field.converter.keepsText() ? rows.isNullText(field.cell) : rows.isNull(field.cell);
      if (isNull) {
        output.appendNull();
      } else if (!field.converter.appendCell(record, field.cell, output)) {
        String text = record.getCell(field.cell);
        String ambiguity =
            options.findErrorColumn().isPresent() ? field.converter.findAmbiguity(text) : null;
        if (ambiguity != null) {
          throw file.createFailure(record.getOffset(), ambiguity);
        }
        return field.converter.describeProblem(text);
      } else if (field.canonicalColumn != null) {
        checkCanonicalText(field.canonicalColumn, record.getCell(field.cell));
      }
      if (field.directory != null) {
        field.directory.checkValue(
            isNull ? null : field.converter.convertText(record.getCell(field.cell)),
            record.getOffset());
      }
    }
    return null;
  }

  private void checkCanonicalText(Column column, String text) {
    if (CanonicalText.isRespelled(column.type(), text)) {
      throw file.createFailure(
          record.getOffset(), CanonicalText.describeAmbiguity(options, column, text));
    }
  }

  @Override
  public String getRowText() {
    return record.getText();
  }

  @Override
  public long getRowOffset() {
    return record.getOffset();
  }

  @Override
  public void close() {
    rows.close();
  }
}
