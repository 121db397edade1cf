package dev.stagewrite.planner.source.text;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.TextFormat;
import dev.stagewrite.input.text.TextFile;
import dev.stagewrite.input.text.TextOptions;
import dev.stagewrite.input.text.ValueFormat;
import dev.stagewrite.input.text.ValueSample;
import dev.stagewrite.input.text.csv.CsvCellConverter;
import dev.stagewrite.input.text.csv.CsvEscape;
import dev.stagewrite.input.text.csv.CsvLayout;
import dev.stagewrite.input.text.csv.CsvRecord;
import dev.stagewrite.input.text.csv.CsvRows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/** Infers the schema of a CSV input. All files must have the same column names, in any order. */
final class CsvSchemaBuilder {
  private final TextOptions options;
  private final Map<String, CsvColumn> columns = new LinkedHashMap<>();

  /** The columns that have a name, a value or a declared type. The others are dropped. */
  private final Set<String> keptNames = new LinkedHashSet<>();

  /** For each declared column with values, whether none of them is a word. */
  private final Map<String, Boolean> isTypedByDeclaredName = new HashMap<>();

  /** The files whose sample shows more than their head, from which a worker would detect less. */
  private final List<FileSample> largeFiles = new ArrayList<>();

  private boolean hasTitleRows;
  private boolean areAllCellsQuoted = true;

  private record FileSample(
      Location location, CsvLayout layout, Map<String, ValueSample> columns) {}

  private record PartSample(TextFile file, FileSample sample, boolean exceedsHead) {}

  CsvSchemaBuilder(TextOptions options) {
    this.options = options;
  }

  TextSchema buildSchema(TextSampler sampler) {
    for (List<InputFile> parts : sampler.listWindows()) {
      List<Supplier<PartSample>> results =
          sampler.readParts(parts, file -> samplePart(sampler, file, false));
      int start = 0;
      for (int end = 1; end <= parts.size(); end++) {
        if (end == parts.size() || !parts.get(end).location().equals(parts.get(start).location())) {
          addFile(collectParts(sampler, parts.subList(start, end), results.subList(start, end)));
          start = end;
        }
      }
    }
    List<Column> typedColumns = new ArrayList<>();
    Map<String, String> ambiguities = new HashMap<>();
    Map<String, TextFormat.TextReason> textReasons = new TreeMap<>();
    columns.keySet().retainAll(keptNames);
    columns.forEach(
        (name, column) -> {
          typedColumns.add(
              new Column(
                  name,
                  options
                      .findType(name)
                      .orElseGet(
                          () -> column.chooseType(sampler.isComplete(), areAllCellsQuoted))));
          column.findAmbiguity().ifPresent(message -> ambiguities.put(name, message));
          column.findTextReason().ifPresent(reason -> textReasons.put(name, reason));
        });
    Map<String, TextFormat.Dialect> dialects = new TreeMap<>();
    largeFiles.forEach(
        file -> dialects.put(file.location.uri(), describeDialect(file, typedColumns)));
    return new TextSchema(typedColumns, ambiguities, dialects, textReasons, evaluateHeader());
  }

  private static PartSample samplePart(
      TextSampler sampler, TextFile file, boolean hasBackslashEscapes) {
    CsvLayout layout = CsvLayout.detectLayout(file, hasBackslashEscapes);
    Map<String, ValueSample> samplesByName = new LinkedHashMap<>();
    layout.listColumnNames().forEach(name -> samplesByName.put(name, new ValueSample()));
    ValueSample[] samples = samplesByName.values().toArray(ValueSample[]::new);
    boolean keepsErrorRows = file.getOptions().findErrorColumn().isPresent();
    LongPredicate isSampled = sampler.createRowFilter(file.getInputFile());
    try (CsvRows rows = new CsvRows(file, layout)) {
      while (rows.readRow() && isSampled.test(rows.getRecord().getOffset())) {
        String problem = rows.getProblem();
        if (problem == null) {
          for (int cell = 0; cell < samples.length; cell++) {
            rows.sampleCell(cell, samples[cell]);
          }
        } else if (!keepsErrorRows) {
          throw rows.getRecord().createFailure(problem);
        }
      }
      return new PartSample(
          file,
          new FileSample(file.getInputFile().location(), layout, samplesByName),
          rows.getRecord().getOffset() >= TextFile.HEAD_BYTES);
    }
  }

  /** Reads the parts of a file again if its first backslash escape lies beyond its head. */
  private static List<PartSample> collectParts(
      TextSampler sampler, List<InputFile> parts, List<Supplier<PartSample>> results) {
    try {
      return results.stream().map(Supplier::get).toList();
    } catch (StagewriteException e) {
      if (!(e.getCause() instanceof CsvRecord.EscapedQuoteException)) {
        throw e;
      }
      return sampler.readParts(parts, file -> samplePart(sampler, file, true)).stream()
          .map(Supplier::get)
          .toList();
    }
  }

  private void addFile(List<PartSample> parts) {
    TextFile file = parts.get(0).file;
    FileSample sample = parts.get(0).sample;
    for (PartSample part : parts.subList(1, parts.size())) {
      sample.columns.forEach(
          (name, values) -> values.addSample(requireNonNull(part.sample.columns.get(name))));
    }
    if (columns.isEmpty()) {
      addFirstHeader(file, sample.layout);
    }
    sample.layout.checkColumns(file, keptNames);
    hasTitleRows |= sample.layout.hasTitleRows();
    sample.columns.forEach(
        (name, values) -> {
          CsvColumn column = columns.computeIfAbsent(name, unused -> new CsvColumn(name, options));
          for (ValueSample.Example example : values.listExamples()) {
            keptNames.add(name);
            areAllCellsQuoted &= example.isQuoted();
          }
          options
              .findType(name)
              .ifPresentOrElse(
                  type -> checkDeclaredColumn(file, sample.layout, new Column(name, type), values),
                  () -> column.addFile(file, sample.layout, values));
        });
    if (parts.stream().anyMatch(PartSample::exceedsHead)) {
      largeFiles.add(sample);
    }
  }

  private void addFirstHeader(TextFile file, CsvLayout layout) {
    layout.header().stream().filter(name -> !name.isEmpty()).forEach(keptNames::add);
    for (String name : options.listDeclaredColumns()) {
      if (!layout.listColumnNames().contains(name)) {
        throw file.createFailure(
            "the option type.%s names none of its columns %s"
                .formatted(name, layout.listColumnNames()));
      }
      keptNames.add(name);
    }
  }

  /** Refuses at submit what would fail a batch. */
  private void checkDeclaredColumn(
      TextFile file, CsvLayout layout, Column column, ValueSample values) {
    CsvCellConverter converter =
        new CsvCellConverter(
            options,
            column,
            layout.delimiter(),
            CsvCellConverter.narrowFormats(options, column, layout.delimiter(), values),
            "UTC",
            null);
    for (ValueSample.Example example : values.listExamples()) {
      String text = example.getText();
      if (converter.convertText(text) == null && options.findErrorColumn().isEmpty()) {
        throw file.createFailure(example.getRowOffset(), converter.describeProblem(text));
      }
      isTypedByDeclaredName.merge(
          column.name(),
          !column.type().equals(SqlType.VARCHAR) || !ValueFormat.isWord(text),
          Boolean::logicalAnd);
    }
  }

  private TextFormat.Dialect describeDialect(FileSample file, List<Column> typedColumns) {
    Map<String, List<String>> valueFormats = new TreeMap<>();
    for (Column column : typedColumns) {
      List<ValueFormat> formats =
          CsvCellConverter.narrowFormats(
              options,
              column,
              file.layout.delimiter(),
              file.columns.getOrDefault(column.name(), new ValueSample()));
      if (!formats.isEmpty()) {
        valueFormats.put(column.name(), formats.stream().map(ValueFormat::name).toList());
      }
    }
    return new TextFormat.Dialect(file.layout.escape() == CsvEscape.BACKSLASH, valueFormats);
  }

  private TextSchema.HeaderEvidence evaluateHeader() {
    if (options.findValue("header").isPresent() && !hasTitleRows) {
      return TextSchema.HeaderEvidence.CERTAIN;
    }
    List<String> typedNames =
        columns.entrySet().stream()
            .filter(
                entry ->
                    isTypedByDeclaredName.getOrDefault(
                        entry.getKey(), entry.getValue().hasOnlyTypedValues()))
            .map(Map.Entry::getKey)
            .toList();
    if (!typedNames.isEmpty() && typedNames.stream().allMatch(ValueFormat::isWord)) {
      return options.findValue("header").isPresent()
          ? TextSchema.HeaderEvidence.CERTAIN
          : TextSchema.HeaderEvidence.WORDS_ABOVE_VALUES;
    }
    return hasTitleRows
        ? TextSchema.HeaderEvidence.NONE_BELOW_TITLES
        : TextSchema.HeaderEvidence.NONE;
  }
}
