package dev.stagewrite.planner.source;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.TableIdentity;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.TimeZones;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.input.TextFormat;
import dev.stagewrite.input.text.TextFile;
import dev.stagewrite.input.text.TextOptions;
import dev.stagewrite.parquet.predicate.InputFilter;
import dev.stagewrite.parquet.predicate.RowPredicate;
import dev.stagewrite.parquet.predicate.ValueRange;
import dev.stagewrite.planner.source.text.TextSchema;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** CSV or JSON files. The plan fixes their types, and the workers read and check every row. */
public final class TextSource implements InputSource {
  private static final Pattern TEXT_MISMATCH_PATTERN =
      Pattern.compile("Cannot (compare|mix) values of type .*VARCHAR");

  private final TextOptions options;
  private final int excludedFileCount;
  private final TextSchema schema;
  private final TextFormat format;
  private final List<Column> columns;

  /** The directory columns that the files do not store. */
  private final List<String> directoryNames = new ArrayList<>();

  private final Map<String, String> paddedValues;
  private final List<InputFile> files;

  /**
   * Samples {@code objects}.
   *
   * @param timeZone that of {@code TIMESTAMPTZ} values without an offset
   */
  TextSource(
      Environment environment,
      TextOptions options,
      List<Location> locations,
      DirectoryColumns directories,
      List<ObjectInfo> objects,
      String timeZone) {
    this.options = options;
    excludedFileCount = directories.countFiles() - objects.size();
    List<InputFile> plainFiles = objects.stream().map(file -> toInputFile(file, options)).toList();
    schema = TextSchema.inferSchema(environment, options, plainFiles);
    // No query reads an ambiguous column, so none of its values makes a row malformed.
    List<Column> checkedColumns =
        schema.columns().stream()
            .map(
                column ->
                    schema.ambiguities().containsKey(column.name())
                        ? new Column(column.name(), SqlType.VARCHAR)
                        : column)
            .toList();
    format =
        new TextFormat(
            options.kind(),
            options.options(),
            checkedColumns,
            TimeZones.parseTimeZone(timeZone).getId(),
            schema.dialects(),
            schema.textReasons(),
            List.of());
    Map<String, Column> columnsByKey = new LinkedHashMap<>();
    schema.columns().forEach(column -> columnsByKey.put(SqlTypes.foldName(column.name()), column));
    for (Column column : directories.getColumns()) {
      if (columnsByKey.putIfAbsent(SqlTypes.foldName(column.name()), column) == null) {
        directoryNames.add(column.name());
      }
    }
    for (String name :
        Stream.concat(options.findFilenameColumn().stream(), options.findErrorColumn().stream())
            .toList()) {
      if (columnsByKey.put(SqlTypes.foldName(name), new Column(name, SqlType.VARCHAR)) != null) {
        throw StagewriteException.ofInvalidInput(
            "Input '%s' already has a column '%s'; give its filename-column or error-column another name",
            options.inputName(), name);
      }
    }
    columns = List.copyOf(columnsByKey.values());
    paddedValues = directories.findPaddedValues(directoryNames);
    Set<Location> roots = InputGlob.listRoots(locations);
    files =
        plainFiles.stream()
            .map(file -> addDirectoryValues(file, directories, columnsByKey, roots))
            .toList();
  }

  private TextSource(
      TextSource source, List<Column> columns, TextSchema schema, TextFormat format) {
    this.columns = columns;
    options = source.options;
    excludedFileCount = source.excludedFileCount;
    this.schema = schema;
    this.format = format;
    files = source.files;
    paddedValues = source.paddedValues;
    directoryNames.addAll(source.directoryNames);
  }

  /**
   * Returns this input with the types of {@code typedColumns} for its columns without a value. The
   * workers still refuse any value in them.
   */
  public TextSource withEmptyColumnTypes(List<Column> typedColumns) {
    Map<String, SqlType> typesByName =
        typedColumns.stream().collect(Collectors.toMap(Column::name, Column::type));
    return new TextSource(
        this,
        columns.stream()
            .map(
                column ->
                    new Column(
                        column.name(),
                        fillEmptyTypes(column.type(), typesByName.get(column.name()))))
            .toList(),
        schema,
        format);
  }

  private static SqlType fillEmptyTypes(SqlType type, @Nullable SqlType known) {
    if (known == null || type.equals(SqlType.NULL)) {
      return known == null ? type : known;
    }
    return type.withChildren(
        type.getChildren().stream()
            .map(
                child ->
                    new SqlType.Field(
                        child.name(),
                        fillEmptyTypes(
                            child.type(), known.findChildType(child.name()).orElse(null))))
            .toList());
  }

  /** Returns the stored columns that have no declared type. */
  public List<Column> listInferredColumns() {
    return schema.columns().stream()
        .filter(column -> options.findType(column.name()).isEmpty())
        .toList();
  }

  /** Returns whether the sample at {@code path}, of folded names, has {@code trait}. */
  public boolean hasTrait(List<String> path, TextSchema.Trait trait) {
    return schema.traits().get(path) == trait;
  }

  public boolean isJson() {
    return options.kind() == TextFormat.Kind.JSON;
  }

  /** Returns whether a JSON value can be read as {@code type}. */
  public static boolean canReadJsonAs(SqlType type) {
    return TextOptions.isSupportedType(type.toString(), /* isCsv= */ false);
  }

  /**
   * Returns this input, whose files are read with {@code typesByName} in place of inferred types.
   */
  public TextSource withStoredTypes(Map<String, SqlType> typesByName) {
    UnaryOperator<List<Column>> replaceTypes =
        list ->
            list.stream()
                .map(
                    column ->
                        new Column(
                            column.name(), typesByName.getOrDefault(column.name(), column.type())))
                .toList();
    Map<String, String> ambiguities = new HashMap<>(schema.ambiguities());
    if (!isJson()) {
      // Every cell has only one reading as text.
      ambiguities.keySet().removeAll(typesByName.keySet());
    }
    return new TextSource(
        this,
        columns.stream()
            .map(
                column ->
                    new Column(
                        column.name(),
                        fillEmptyTypes(
                            typesByName.getOrDefault(column.name(), column.type()), column.type())))
            .toList(),
        new TextSchema(
            replaceTypes.apply(schema.columns()),
            ambiguities,
            schema.dialects(),
            schema.textReasons(),
            schema.traits(),
            schema.header()),
        new TextFormat(
            format.kind(),
            format.options(),
            replaceTypes.apply(format.columns()),
            format.timeZone(),
            format.dialects(),
            format.textReasons(),
            format.canonicalPaths()));
  }

  /** Returns this CSV input, whose text column {@code name} is NULL for a quoted blank. */
  public TextSource withParsedColumn(String name) {
    Map<String, TextFormat.TextReason> textReasons = new TreeMap<>(format.textReasons());
    textReasons.putIfAbsent(name, TextFormat.TextReason.PARSED);
    return new TextSource(
        this,
        columns,
        schema,
        new TextFormat(
            format.kind(),
            format.options(),
            format.columns(),
            format.timeZone(),
            format.dialects(),
            textReasons,
            format.canonicalPaths()));
  }

  /** Returns this input, whose workers refuse a value at {@code path} that its type respells. */
  public TextSource withCanonicalPath(List<String> path) {
    return new TextSource(
        this,
        columns,
        schema,
        new TextFormat(
            format.kind(),
            format.options(),
            format.columns(),
            format.timeZone(),
            format.dialects(),
            format.textReasons(),
            Stream.concat(format.canonicalPaths().stream(), Stream.of(path))
                .distinct()
                .sorted(Comparator.comparing(List::toString))
                .toList()));
  }

  /**
   * Returns the refusal of a statement that needs both {@code column}'s type and {@code textType}.
   */
  public StagewriteException createTypeConflict(Column column, SqlType textType) {
    return StagewriteException.ofInvalidInput(
        "Column '%s' of %s input '%s' is ambiguous: the statement assigns it to text or JSON, or compares it with text, but also uses its inferred type %s, which can change that text. Pass %s for the file's own characters%s, or %s for the converted values",
        column.name(),
        options.kind(),
        options.inputName(),
        column.type(),
        options.formatTypeArgument(column.name(), formatDeclaredType(textType)),
        column.type().getChildren().isEmpty() ? "" : " (read a field of such text with ->>)",
        options.formatTypeArgument(column.name(), formatDeclaredType(column.type())));
  }

  /** Returns the refusal of the column {@code name}, for which only the user can choose a type. */
  public StagewriteException createAmbiguity(String name, String reason) {
    return StagewriteException.ofInvalidInput(
        "Column '%s' of %s input '%s' is ambiguous: %s. Declare its type with %s",
        name,
        options.kind(),
        options.inputName(),
        reason,
        options.formatTypeArgument(name, "TYPE"));
  }

  private static String formatDeclaredType(SqlType type) {
    return type.toString()
        .replace(SqlType.NULL.toString(), "VARCHAR")
        .replace(SqlType.TIMESTAMPTZ.toString(), "TIMESTAMPTZ");
  }

  /** {@code InputSplitter} never divides a file that has one row group. */
  private static InputFile toInputFile(ObjectInfo file, TextOptions options) {
    List<Long> offsets = TextFile.isDivisible(file.location(), options) ? List.of() : List.of(0L);
    return new InputFile(
        file.location(), file.sizeBytes(), file.etag(), Map.of(), null, null, offsets, null);
  }

  /** A stored column gets the value too, so that a worker can compare each row with it. */
  private InputFile addDirectoryValues(
      InputFile file,
      DirectoryColumns directories,
      Map<String, Column> columnsByKey,
      Set<Location> roots) {
    Map<String, @Nullable String> values = new TreeMap<>();
    directories
        .getValues(file.location())
        .forEach(
            (name, value) -> {
              String key = SqlTypes.foldName(name);
              if (directoryNames.contains(name)
                  || HivePath.listPartitionNames(file.location(), roots).contains(key)) {
                values.put(requireNonNull(columnsByKey.get(key)).name(), value);
              }
            });
    return file.withPartitionValues(values);
  }

  /**
   * Refuses the input if its first row may be data that would vanish unseen. See
   * journal/csv-inputs.md.
   *
   * @param usesColumnNames tells whether the query refers by name to one of some columns of this
   *     input
   * @param resultNames the column names of the query's result
   * @param tableNames the column names of the existing output table
   */
  public void checkHeader(
      Predicate<Set<String>> usesColumnNames, Set<String> resultNames, Set<String> tableNames) {
    List<String> names = schema.columns().stream().map(Column::name).toList();
    TextSchema.HeaderEvidence evidence = schema.header();
    // A row of data would replace the table's column names, and keep their count.
    boolean renamesColumns =
        resultNames.size() == tableNames.size()
            && names.stream()
                .noneMatch(
                    name ->
                        tableNames.stream().anyMatch(other -> SqlTypes.isSameName(name, other)));
    if (evidence == TextSchema.HeaderEvidence.CERTAIN
        || (resultNames.containsAll(names)
            && ((evidence == TextSchema.HeaderEvidence.WORDS_ABOVE_VALUES && !renamesColumns)
                || tableNames.containsAll(names)))
        || usesColumnNames.test(Set.copyOf(names))) {
      return;
    }
    throw StagewriteException.ofInvalidInput(
        "The first row %s of CSV input '%s' (%s) is ambiguous: it may be a header or data. %s %s (or false), or use one of its column names in the query",
        names,
        options.inputName(),
        files.get(0).location(),
        evidence == TextSchema.HeaderEvidence.NONE_BELOW_TITLES
            ? "Remove the title rows above it and pass"
            : "Pass",
        options.formatArgument("header=true"));
  }

  private static Stream<TextSource> selectSourcesWithEmptyColumns(Collection<InputSource> sources) {
    return sources.stream()
        .filter(TextSource.class::isInstance)
        .map(TextSource.class::cast)
        .filter(source -> !source.listEmptyColumns().isEmpty());
  }

  /** Returns whether a column or field has neither a value nor a type. */
  public boolean hasUntypedColumn() {
    return columns.stream().anyMatch(column -> column.type().containsType(SqlType.NULL::equals));
  }

  private List<String> listEmptyColumns() {
    return schema.columns().stream()
        .filter(column -> column.type().containsType(SqlType.NULL::equals))
        .map(Column::name)
        .toList();
  }

  /**
   * Returns the result of {@code step}. If it refuses its input, the message also names the columns
   * of {@code sources} that have no type because they have no value, and the option for a column
   * that DuckDB does not combine with text.
   */
  public static <T> T explainEmptyColumns(Collection<InputSource> sources, Supplier<T> step) {
    try {
      return step.get();
    } catch (StagewriteException e) {
      String hints =
          sources.stream()
              .filter(TextSource.class::isInstance)
              .flatMap(source -> ((TextSource) source).listHints(e).stream())
              .collect(Collectors.joining(" "));
      if (hints.isEmpty() || e.getCode() != ErrorCode.INVALID_INPUT) {
        throw e;
      }
      throw new StagewriteException(e.getCode(), e.getMessage() + "\n" + hints, e);
    }
  }

  /** Returns whether {@code failure} is DuckDB's refusal to combine text with another type. */
  public static boolean isTextMismatch(StagewriteException failure) {
    return TEXT_MISMATCH_PATTERN.matcher(String.valueOf(failure.getMessage())).find();
  }

  private List<String> listHints(StagewriteException failure) {
    List<String> hints = new ArrayList<>();
    if (!listEmptyColumns().isEmpty()) {
      hints.add(
          "The columns %s of input '%s' have no value, so they have no type. To give one a type, pass %s."
              .formatted(
                  listEmptyColumns(),
                  options.inputName(),
                  options.formatTypeArgument("COLUMN", "TYPE")));
    }
    if (isTextMismatch(failure)) {
      hints.add(
          "To read a column of input '%s' as text, pass %s."
              .formatted(options.inputName(), options.formatTypeArgument("COLUMN", "VARCHAR")));
    }
    return hints;
  }

  /**
   * Makes the untyped columns that the table lacks text, if one of {@code sources} has a column
   * without a value. Such a column is usually a comment, and would otherwise become an integer.
   */
  public static Schema assignTextTypes(
      Collection<InputSource> sources, Schema result, Set<String> tableNames) {
    if (selectSourcesWithEmptyColumns(sources).findAny().isEmpty()) {
      return result;
    }
    return new Schema(
        result.columns().stream()
            .map(
                field ->
                    field.type().equals(Types.UnknownType.get())
                            && tableNames.stream().noneMatch(field.name()::equalsIgnoreCase)
                        ? Types.NestedField.from(field).ofType(Types.StringType.get()).build()
                        : field)
            .toList());
  }

  @Override
  public List<Column> getColumns() {
    return columns;
  }

  @Override
  public long sumSizeBytes() {
    return files.stream().mapToLong(InputFile::sizeBytes).sum();
  }

  @Override
  public List<String> getPartitionColumns() {
    return directoryNames.stream()
        .filter(name -> files.stream().allMatch(file -> file.partitionValues().containsKey(name)))
        .toList();
  }

  @Override
  public Map<String, String> getPaddedValues() {
    return paddedValues;
  }

  @Override
  public int countExcludedFiles() {
    return excludedFileCount;
  }

  @Override
  public boolean isTable(TableIdentity table) {
    return false;
  }

  @Override
  public List<PartialColumn> checkColumns(Set<String> columnNames) {
    for (Column column : columns) {
      if (columnNames.contains(column.name()) && schema.ambiguities().containsKey(column.name())) {
        throw StagewriteException.ofInvalidInput("%s", schema.ambiguities().get(column.name()));
      }
    }
    return List.of();
  }

  @Override
  public PinnedInput pinInput(List<InputFilter> filters) {
    RowPredicate predicate = RowPredicate.parseFilters(filters, columns);
    List<InputFile> matchingFiles =
        files.stream()
            .filter(
                file ->
                    predicate.mayMatch(
                        column ->
                            directoryNames.contains(column.name())
                                ? ValueRange.ofConstant(
                                    column.type(), file.partitionValues().get(column.name()))
                                : ValueRange.UNKNOWN))
            .toList();
    return new PinnedInput(
        options.inputName(), columns, matchingFiles, filters, null, null, null, format);
  }
}
