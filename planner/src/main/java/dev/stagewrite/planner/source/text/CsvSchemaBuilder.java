package dev.stagewrite.planner.source.text;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.engine.type.SqlTypes;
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
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Infers the schema of a CSV input. All files must have the same column names, in any order. */
final class CsvSchemaBuilder {
  /** Above the number of canonical spellings of any type; bounds the heap. */
  private static final int MAXIMUM_SPELLING_COUNT = 80;

  private static final Pattern DIGIT_PATTERN = Pattern.compile("[1-9]|(?<=[\\d.]|\\d-)0");

  private final TextOptions options;
  private final Map<String, CsvColumn> columns = new LinkedHashMap<>();

  /** The columns that have a name, a value or a declared type. The others are dropped. */
  private final Set<String> keptNames = new LinkedHashSet<>();

  /** For each declared column with values, whether none of them is a word. */
  private final Map<String, Boolean> isTypedByDeclaredName = new HashMap<>();

  /** The files whose sample shows more than their head, from which a worker would detect less. */
  private final List<FileFormats> largeFiles = new ArrayList<>();

  /** By column, the sampled values with every digit but a leading zero replaced by 1. */
  private final Map<String, Set<String>> spellingsByName = new HashMap<>();

  private boolean hasTitleRows;
  private boolean areAllCellsQuoted = true;

  private record FileSample(
      TextFile file, CsvLayout layout, Map<String, ValueSample> columns, boolean exceedsHead) {
    FileSample addPart(FileSample later) {
      columns.forEach((name, values) -> values.addSample(requireNonNull(later.columns.get(name))));
      return new FileSample(file, layout, columns, exceedsHead || later.exceedsHead);
    }
  }

  /** {@code formats} has, by column, the formats of numbers and of dates that its values allow. */
  private record FileFormats(
      Location location,
      CsvLayout layout,
      boolean hasDecimalCommas,
      Map<String, Set<ValueFormat>> formats) {}

  CsvSchemaBuilder(TextOptions options) {
    this.options = options;
  }

  TextSchema buildSchema(TextSampler sampler) {
    Iterator<Supplier<FileSample>> results =
        sampler.readParts(sampler.listParts(), file -> samplePart(sampler, file, false));
    for (List<InputFile> parts : sampler.listFiles()) {
      addFile(collectParts(sampler, parts, results));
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
    Map<List<String>, TextSchema.Trait> traits = new HashMap<>();
    for (Column column : typedColumns) {
      Set<String> spellings = spellingsByName.getOrDefault(column.name(), Set.of());
      if (spellings.size() < MAXIMUM_SPELLING_COUNT
          && ValueSummary.isCanonical(column.type(), spellings.stream(), sampler.isComplete())) {
        traits.put(List.of(SqlTypes.foldName(column.name())), TextSchema.Trait.CANONICAL_TEXT);
      }
    }
    return new TextSchema(
        typedColumns, ambiguities, dialects, textReasons, traits, evaluateHeader());
  }

  private void addSpelling(String name, String text) {
    Set<String> spellings = spellingsByName.computeIfAbsent(name, unused -> new HashSet<>());
    if (spellings.size() < MAXIMUM_SPELLING_COUNT) {
      spellings.add(DIGIT_PATTERN.matcher(text).replaceAll("1"));
    }
  }

  private static FileSample samplePart(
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
      return new FileSample(
          file, layout, samplesByName, rows.getRecord().getOffset() >= TextFile.HEAD_BYTES);
    }
  }

  /** Reads the parts of a file again if its first backslash escape lies beyond its head. */
  private static FileSample collectParts(
      TextSampler sampler, List<InputFile> parts, Iterator<Supplier<FileSample>> results) {
    FileSample sample = null;
    for (int index = 0; index < parts.size(); index++) {
      try {
        FileSample part = results.next().get();
        sample = sample == null ? part : sample.addPart(part);
      } catch (StagewriteException e) {
        if (!(e.getCause() instanceof CsvRecord.EscapedQuoteException)) {
          throw e;
        }
        // A file that is read with backslash escapes has no such failure.
        parts.subList(index + 1, parts.size()).forEach(unused -> results.next());
        return collectParts(
            sampler, parts, sampler.readParts(parts, file -> samplePart(sampler, file, true)));
      }
    }
    return requireNonNull(sample);
  }

  private void addFile(FileSample sample) {
    TextFile file = sample.file;
    boolean hasDecimalCommas =
        sample.layout.delimiter() == ','
            && sample.columns.values().stream().anyMatch(CsvCellConverter::hasDecimalCommas);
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
            addSpelling(name, example.getText());
            areAllCellsQuoted &= example.isQuoted();
          }
          options
              .findType(name)
              .ifPresentOrElse(
                  type ->
                      checkDeclaredColumn(
                          file, sample.layout, hasDecimalCommas, new Column(name, type), values),
                  () -> column.addFile(file, sample.layout, hasDecimalCommas, values));
        });
    if (sample.exceedsHead) {
      largeFiles.add(
          new FileFormats(
              file.getInputFile().location(),
              sample.layout,
              hasDecimalCommas,
              listFormats(sample)));
    }
  }

  /** The types are not known yet, and the samples of all files would not fit the heap. */
  private Map<String, Set<ValueFormat>> listFormats(FileSample sample) {
    Map<String, Set<ValueFormat>> formatsByName = new HashMap<>();
    sample.columns.forEach(
        (name, values) -> {
          Set<ValueFormat> formats = EnumSet.of(ValueFormat.BOOLEAN, ValueFormat.TIME);
          for (SqlType type : List.of(SqlType.BIGINT, SqlType.DATE)) {
            formats.addAll(
                CsvCellConverter.narrowFormats(
                    options, new Column(name, type), sample.layout.delimiter(), values));
          }
          formatsByName.put(name, formats);
        });
    return formatsByName;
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
      TextFile file,
      CsvLayout layout,
      boolean hasDecimalCommas,
      Column column,
      ValueSample values) {
    CsvCellConverter converter =
        new CsvCellConverter(
            options,
            column,
            layout.delimiter(),
            hasDecimalCommas,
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

  private TextFormat.Dialect describeDialect(FileFormats file, List<Column> typedColumns) {
    Map<String, List<String>> valueFormats = new TreeMap<>();
    for (Column column : typedColumns) {
      List<ValueFormat> formats =
          CsvCellConverter.narrowFormats(
                  options, column, file.layout.delimiter(), new ValueSample())
              .stream()
              .filter(
                  file.formats.getOrDefault(column.name(), EnumSet.allOf(ValueFormat.class))
                      ::contains)
              .toList();
      if (!formats.isEmpty()) {
        valueFormats.put(column.name(), formats.stream().map(ValueFormat::name).toList());
      }
    }
    return new TextFormat.Dialect(
        file.layout.escape() == CsvEscape.BACKSLASH,
        valueFormats,
        file.hasDecimalCommas ? true : null);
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
    if (!typedNames.isEmpty()
        && typedNames.stream().allMatch(ValueFormat::isWord)
        && (options.findValue("header").isPresent()
            || columns.values().stream().noneMatch(CsvColumn::mayHaveValueAsName))) {
      return options.findValue("header").isPresent()
          ? TextSchema.HeaderEvidence.CERTAIN
          : TextSchema.HeaderEvidence.WORDS_ABOVE_VALUES;
    }
    return hasTitleRows
        ? TextSchema.HeaderEvidence.NONE_BELOW_TITLES
        : TextSchema.HeaderEvidence.NONE;
  }
}
