package dev.stagewrite.planner.source;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.TableIdentity;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.input.text.DirectoryValue;
import dev.stagewrite.parquet.FieldNode;
import dev.stagewrite.parquet.WriterMetadata;
import dev.stagewrite.parquet.predicate.InputFilter;
import dev.stagewrite.parquet.predicate.RowPredicate;
import dev.stagewrite.parquet.predicate.ValueRange;
import dev.stagewrite.planner.source.FooterSummarizer.DescribedFile;
import dev.stagewrite.planner.source.FooterSummarizer.FileSchema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parquet files with ETags. Every footer is read, so that all batches get one schema. */
public final class ParquetSource implements InputSource {
  private static final ValueRange NO_VALUES = new ValueRange(null, null, false, false);

  private final String name;
  private final List<DescribedFile> files;
  private final MergedSchema schema;
  private final int excludedFileCount;
  private final Set<Location> locations;
  private final Set<Location> roots;
  private final Environment environment;

  /** By column name, the comparisons that run when a query first reads that column. */
  private final Map<String, DirectoryValueVerifier> pendingVerifiers = new HashMap<>();

  /** The columns that only directory names supply. */
  private final List<String> directoryNames = new ArrayList<>();

  private final Map<String, String> paddedValues = new HashMap<>();

  /** Reads the footers of {@code objects}, which are the files at {@code locations}. */
  public ParquetSource(
      Environment environment,
      String name,
      List<Location> locations,
      List<ObjectInfo> objects,
      ReadOptions options) {
    this(
        environment,
        name,
        locations,
        inferDirectoryColumns(
            environment, objects.stream().map(ObjectInfo::location).toList(), objects),
        objects,
        List.of(),
        options);
  }

  /** Takes the arguments of {@link FileSources.Opener}. */
  ParquetSource(
      Environment environment,
      String name,
      List<Location> locations,
      DirectoryColumns directories,
      List<ObjectInfo> objects,
      List<ObjectInfo> schemaObjects,
      ReadOptions options) {
    excludedFileCount = directories.countFiles() - objects.size();
    this.name = name;
    this.locations = Set.copyOf(locations);
    roots = InputGlob.listRoots(locations);
    this.environment = environment;
    FooterSummarizer summarizer = new FooterSummarizer(environment);
    List<DescribedFile> allFiles = summarizer.describeFiles(objects);
    files = new ArrayList<>(allFiles);

    if (allFiles.stream().anyMatch(file -> file.rowCount() > 0)) {
      files.removeIf(file -> file.rowCount() == 0);
    }
    List<MergedSchema.StoredColumn> storedColumns = listStoredColumns(allFiles);
    addCompatibleColumns(
        new FooterSummarizer(environment).describeReadableFiles(schemaObjects),
        directories,
        storedColumns);
    schema =
        new MergedSchema(
            name, storedColumns, options.keepsNanoseconds(), summarizer.getSubmicrosecondNames());
    for (Column column : schema.getColumns()) {
      String problem = summarizer.findEncodingProblem(column.name());
      if (problem != null) {
        schema.addProblem(column.name(), problem);
      }
    }
    addDirectoryColumns(directories, options);
  }

  /**
   * Infers the columns of {@code locations}. One that is not a readable file among {@code objects}
   * is taken to have rows.
   */
  static DirectoryColumns inferDirectoryColumns(
      Environment environment, List<Location> locations, List<ObjectInfo> objects) {
    Map<Location, ObjectInfo> objectsByLocation = new HashMap<>();
    objects.forEach(object -> objectsByLocation.put(object.location(), object));
    FooterSummarizer summarizer = new FooterSummarizer(environment);
    return DirectoryColumns.inferWithoutEmptyFiles(
        locations,
        location ->
            summarizer
                .describeReadableFiles(Stream.ofNullable(objectsByLocation.get(location)).toList())
                .stream()
                .anyMatch(file -> file.rowCount() == 0));
  }

  /**
   * A program that had no rows may have guessed its types, so its file supplies only a column that
   * nothing else does.
   */
  private List<MergedSchema.StoredColumn> listStoredColumns(List<DescribedFile> allFiles) {
    Set<FileSchema> readSchemas = Collections.newSetFromMap(new IdentityHashMap<>());
    files.forEach(file -> readSchemas.add(file.schema()));
    Set<String> suppliedNames = new HashSet<>(Set.of(WriterMetadata.UNNAMED_INDEX_NAME));
    readSchemas.forEach(read -> suppliedNames.addAll(read.fieldIndexes().keySet()));
    if (files.size() < allFiles.size()) {
      files.forEach(
          file ->
              HivePath.parseValues(file.file().location())
                  .keySet()
                  .forEach(column -> suppliedNames.add(SqlTypes.foldName(column))));
    }
    Set<FileSchema> mergedSchemas = Collections.newSetFromMap(new IdentityHashMap<>());
    List<MergedSchema.StoredColumn> storedColumns = new ArrayList<>();
    for (DescribedFile file : allFiles) {
      if (mergedSchemas.add(file.schema())) {
        for (FieldNode field : file.schema().fields()) {
          if (readSchemas.contains(file.schema())
              || suppliedNames.add(SqlTypes.foldName(field.name()))) {
            storedColumns.add(
                new MergedSchema.StoredColumn(
                    field, file.file().location(), () -> mergeRanges(file.schema(), field)));
          }
        }
      }
    }
    return storedColumns;
  }

  /** Returns the range of {@code field} in all files that have {@code fileSchema}. */
  private ValueRange mergeRanges(FileSchema fileSchema, FieldNode field) {
    int index = fileSchema.fields().indexOf(field);
    return files.stream()
        .filter(file -> file.schema().equals(fileSchema))
        .map(file -> file.bounds().getRange(index))
        .reduce(NO_VALUES, ValueRange::mergeWith);
  }

  /** Adds those columns of {@code otherFiles} that conflict with none of {@code storedColumns}. */
  private static void addCompatibleColumns(
      List<DescribedFile> otherFiles,
      DirectoryColumns directories,
      List<MergedSchema.StoredColumn> storedColumns) {
    Map<String, SqlType> types = new HashMap<>();
    Predicate<FieldNode> tryMerge =
        field -> {
          String key = SqlTypes.foldName(field.name());
          Optional<SqlType> merged =
              SqlTypes.mergeTypes(
                  types.getOrDefault(key, SqlType.NULL), field.getType(SqlType.TIMESTAMP));
          merged.ifPresent(type -> types.put(key, type));
          return merged.isPresent();
        };
    Set<FieldNode> knownFields =
        storedColumns.stream()
            .map(MergedSchema.StoredColumn::node)
            .filter(tryMerge)
            .collect(Collectors.toCollection(HashSet::new));
    for (DescribedFile file : otherFiles) {
      for (FieldNode field : file.schema().fields()) {
        if (knownFields.add(field)
            && field.findProblem().isEmpty()
            && directories.getColumns().stream()
                .noneMatch(column -> SqlTypes.isSameName(column.name(), field.name()))
            && tryMerge.test(field)) {
          storedColumns.add(
              new MergedSchema.StoredColumn(field, file.file().location(), () -> NO_VALUES));
        }
      }
    }
  }

  /** A column that any file stores keeps its type, to which the directory's text is cast. */
  private void addDirectoryColumns(DirectoryColumns inferred, ReadOptions options) {
    Set<String> storedNames =
        getColumns().stream()
            .map(column -> SqlTypes.foldName(column.name()))
            .collect(Collectors.toSet());
    Predicate<String> isStored = column -> storedNames.contains(SqlTypes.foldName(column));
    DirectoryColumns directories = inferred.withTextColumns(isStored.or(options.isTextDirectory()));
    Map<String, Column> inputColumns = new HashMap<>();
    for (Column column : directories.getColumns()) {
      inputColumns.put(column.name(), schema.addColumn(column));
      if (!isStored.test(column.name())) {
        directoryNames.add(column.name());
      }
    }
    paddedValues.putAll(directories.findPaddedValues(directoryNames));
    files.replaceAll(
        file -> {
          Map<String, @Nullable String> values = new TreeMap<>();
          directories
              .getValues(file.file().location())
              .forEach(
                  (directoryName, text) -> {
                    Column column = requireNonNull(inputColumns.get(directoryName));
                    if (isStored.test(directoryName)) {
                      checkDirectoryValue(file, column, text);
                    }
                    if (!file.schema()
                        .fieldIndexes()
                        .containsKey(SqlTypes.foldName(directoryName))) {
                      values.put(column.name(), isNull(column, text) ? null : text);
                    }
                  });
          return values.isEmpty()
              ? file
              : new DescribedFile(
                  file.file().withPartitionValues(values),
                  file.schema(),
                  file.bounds(),
                  file.rowCount());
        });
  }

  private static boolean isNull(Column column, @Nullable String text) {
    return text == null
        || (!column.type().equals(SqlType.VARCHAR) && DirectoryColumns.isNullText(text));
  }

  /** Checks the {@code text} of a directory of {@code file} that is named like a stored column. */
  private void checkDirectoryValue(DescribedFile file, Column column, @Nullable String text) {
    Integer index = file.schema().fieldIndexes().get(SqlTypes.foldName(column.name()));
    if (index == null) {
      if (text != null
          && !isNull(column, text)
          && DirectoryValue.mayLoseInformation(text, column.type())) {
        schema.addProblem(
            column.name(),
            "has type %s in other files, which cannot hold the value '%s' in the path of %s"
                .formatted(column.type(), text, file.file().location()));
      }
    } else if (file.rowCount() > 0
        && HivePath.listPartitionNames(file.file().location(), roots)
            .contains(SqlTypes.foldName(column.name()))) {
      ValueRange range = file.bounds().getRange(index);
      SqlType type = file.schema().fields().get(index).getType(SqlType.TIMESTAMP);
      String value = isNull(column, text) ? null : text;
      if (DirectoryConflicts.hasOtherValue(range, type, value)) {
        addDirectoryConflict(column, file.file().location());
      } else if (!DirectoryConflicts.hasOnlyValue(range, type, value)) {
        pendingVerifiers
            .computeIfAbsent(
                column.name(), unused -> new DirectoryValueVerifier(environment, name, column))
            .addFile(file.file(), value);
      }
    }
  }

  private void addDirectoryConflict(Column column, Location file) {
    schema.addProblem(
        column.name(),
        "has other values in %s than the directory of that name. Rename the directory, or correct the file"
            .formatted(file));
  }

  private synchronized void checkReadable(Column column) {
    schema.checkReadable(column.name());
    DirectoryValueVerifier verifier = pendingVerifiers.get(column.name());
    if (verifier != null) {
      verifier.findConflictingFile().ifPresent(file -> addDirectoryConflict(column, file));
      pendingVerifiers.remove(column.name());
      schema.checkReadable(column.name());
    }
  }

  @Override
  public List<Column> getColumns() {
    return schema.getColumns();
  }

  @Override
  public List<PartialColumn> checkColumns(Set<String> columnNames) {
    IdentityHashMap<FileSchema, Integer> countsBySchema = new IdentityHashMap<>();
    Map<String, Integer> countsByPath = new HashMap<>();
    for (DescribedFile file : files) {
      if (file.rowCount() > 0) {
        countsBySchema.merge(file.schema(), 1, Integer::sum);
        file.file()
            .partitionValues()
            .keySet()
            .forEach(column -> countsByPath.merge(SqlTypes.foldName(column), 1, Integer::sum));
      }
    }
    Set<String> foldedNames =
        columnNames.stream().map(SqlTypes::foldName).collect(Collectors.toSet());
    countsBySchema.forEach(
        (fileSchema, count) ->
            fileSchema
                .fieldIndexes()
                .forEach(
                    (column, index) -> {
                      if (foldedNames.contains(column)) {
                        countPaths(
                            column,
                            fileSchema.fields().get(index).getType(SqlType.TIMESTAMP),
                            count,
                            countsByPath);
                      }
                    }));
    int totalCount = countsBySchema.values().stream().mapToInt(count -> count).sum();
    List<PartialColumn> partialColumns = new ArrayList<>();
    for (Column column : getColumns()) {
      if (columnNames.contains(column.name())) {
        checkReadable(column);
        findPartialPaths(column.name(), column.type(), totalCount, countsByPath)
            .forEach(
                (path, count) ->
                    partialColumns.add(new PartialColumn(name, path, count, totalCount)));
      }
    }
    return partialColumns;
  }

  private static void countPaths(
      String path, SqlType type, int count, Map<String, Integer> countsByPath) {
    countsByPath.merge(SqlTypes.foldName(path), count, Integer::sum);
    type.getChildren()
        .forEach(child -> countPaths(path + "." + child.name(), child.type(), count, countsByPath));
  }

  /** Returns the file count of each field that fewer files have than its parent. */
  private static Map<String, Integer> findPartialPaths(
      String path, SqlType type, int parentCount, Map<String, Integer> countsByPath) {
    Map<String, Integer> counts = new LinkedHashMap<>();
    int count = countsByPath.getOrDefault(SqlTypes.foldName(path), 0);
    if (count < parentCount) {
      counts.put(path, count);
    }
    type.getChildren()
        .forEach(
            child ->
                counts.putAll(
                    findPartialPaths(
                        path + "." + child.name(), child.type(), count, countsByPath)));
    return counts;
  }

  @Override
  public long sumSizeBytes() {
    return files.stream().mapToLong(file -> file.file().sizeBytes()).sum();
  }

  @Override
  public List<String> getPartitionColumns() {
    return directoryNames.stream()
        .filter(
            column ->
                files.stream().allMatch(file -> file.file().partitionValues().containsKey(column)))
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
    return locations.stream().anyMatch(table::containsLocation);
  }

  @Override
  public PinnedInput pinInput(List<InputFilter> filters) {
    return pinInput(filters, getColumns());
  }

  List<Column> listNanosecondColumns() {
    return schema.listNanosecondColumns();
  }

  /** Pins the input with {@code columns}, which differ from its own at most in their time units. */
  PinnedInput pinInput(List<InputFilter> filters, List<Column> columns) {
    RowPredicate predicate = RowPredicate.parseFilters(filters, columns);
    return new PinnedInput(
        name,
        columns,
        files.stream()
            .filter(
                file -> file.rowCount() > 0 && predicate.mayMatch(column -> getRange(file, column)))
            .map(DescribedFile::file)
            .toList(),
        filters,
        null);
  }

  @Override
  public Function<Location, ValueRange> readIntegerRanges(String columnName) {
    Map<Location, ValueRange> ranges = new HashMap<>();
    for (DescribedFile file : files) {
      Integer index = file.schema().fieldIndexes().get(SqlTypes.foldName(columnName));
      if (index != null) {
        ranges.put(file.file().location(), file.bounds().getRange(index));
      }
    }
    return file -> ranges.getOrDefault(file, ValueRange.UNKNOWN);
  }

  private ValueRange getRange(DescribedFile file, Column column) {
    Integer index = file.schema().fieldIndexes().get(SqlTypes.foldName(column.name()));
    if (index != null) {
      return file.bounds().getRange(index);
    }
    String text = file.file().partitionValues().get(column.name());
    // The reader generates an unnamed range index if another file stores that column.
    return (text == null && !column.name().equals(WriterMetadata.UNNAMED_INDEX_NAME))
            || directoryNames.contains(column.name())
        ? ValueRange.ofConstant(column.type(), text)
        : ValueRange.UNKNOWN;
  }
}
