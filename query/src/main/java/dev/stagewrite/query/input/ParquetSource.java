package dev.stagewrite.query.input;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.ScratchDirectory;
import dev.stagewrite.query.engine.Sql;
import dev.stagewrite.query.input.parquet.ParquetAssembler;
import dev.stagewrite.query.input.parquet.ParquetField;
import dev.stagewrite.query.input.parquet.ParquetFooter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/** Parquet files with ETags. Every footer is read, so that all batches get one schema. */
final class ParquetSource implements InputSource {
  /** Footer reads are small and wait for the store, so more of them run at once. */
  private static final int CONCURRENCY_FACTOR = 16;

  /** Each read beyond the usual concurrency needs a new thread and connection. */
  private static final int FILES_PER_EXTRA_READ = 32;

  private static final int FIRST_TAIL_BYTES = 64 << 10;

  /** The bytes that a footer read requests: somewhat more than the recent footers had. */
  private final AtomicInteger tailBytes = new AtomicInteger(FIRST_TAIL_BYTES);

  private final String name;
  private final List<DescribedFile> files;
  private final Map<String, Column> columns = new LinkedHashMap<>();
  private final Set<String> storedNames;
  private final List<Location> locations;

  /** One distinct schema, with the index of each column by folded name. */
  private record FileSchema(List<SchemaElement> elements, Map<String, Integer> fieldIndexes) {}

  private record DescribedFile(
      InputFile file, FileSchema schema, FileBounds bounds, long rowCount) {}

  ParquetSource(
      Environment environment,
      Engine engine,
      String name,
      List<Location> locations,
      List<ObjectInfo> objects) {
    this.name = name;
    this.locations = locations;
    ConcurrentMap<List<SchemaElement>, FileSchema> schemas = new ConcurrentHashMap<>();
    int usualLimit = environment.parallelism().limit();
    files =
        environment
            .parallelism()
            .withLimit(
                Math.min(
                    CONCURRENCY_FACTOR * usualLimit,
                    usualLimit + objects.size() / FILES_PER_EXTRA_READ))
            .map(objects, file -> describeFile(environment.store(), file, schemas));
    Set<FileSchema> mergedSchemas = Collections.newSetFromMap(new IdentityHashMap<>());
    Map<String, Location> origins = new HashMap<>();
    for (DescribedFile file : files) {
      if (mergedSchemas.add(file.schema())) {
        synchronized (engine) {
          mergeColumns(describeSchema(engine, file), file.file().location(), origins);
        }
      }
    }
    storedNames = Set.copyOf(columns.keySet());
    files.replaceAll(this::addPathValues);
  }

  private DescribedFile describeFile(
      ObjectStore store, ObjectInfo file, ConcurrentMap<List<SchemaElement>, FileSchema> schemas) {
    try (FooterBudget.Reservation reservation = FooterBudget.SHARED.createReservation()) {
      ParquetFooter footer =
          ParquetFooter.read(
              store,
              file.location(),
              file.etag(),
              file.sizeBytes(),
              tailBytes.get(),
              reservation::reserveBytes);
      tailBytes.updateAndGet(bytes -> Math.max(bytes - bytes / 64, footer.getSizeBytes() / 8 * 9));
      return summarizeFooter(file, footer, schemas);
    }
  }

  private static DescribedFile summarizeFooter(
      ObjectInfo file,
      ParquetFooter footer,
      ConcurrentMap<List<SchemaElement>, FileSchema> schemas) {
    FileMetaData metadata = footer.getMetadata();
    FileSchema schema =
        schemas.computeIfAbsent(
            metadata.getSchema(),
            elements -> {
              Map<String, Integer> indexes = new HashMap<>();
              for (ParquetField field : footer.getFields()) {
                if (indexes.put(SqlTypes.foldName(field.getRoot().getName()), indexes.size())
                    != null) {
                  throw StagewriteException.ofInvalidInput(
                      "%s has two columns named '%s', ignoring case",
                      file.location(), field.getRoot().getName());
                }
              }
              return new FileSchema(elements, indexes);
            });
    List<Long> offsets =
        metadata.getRow_groups().stream()
            .filter(rowGroup -> rowGroup.getNum_rows() > 0)
            .map(ParquetFooter::getOffset)
            .toList();
    return new DescribedFile(
        new InputFile(
            file.location(), file.sizeBytes(), file.etag(), Map.of(), null, null, offsets, null),
        schema,
        new FileBounds(footer),
        metadata.getNum_rows());
  }

  private static List<Column> describeSchema(Engine engine, DescribedFile file) {
    if (file.schema().fieldIndexes().isEmpty()) {
      return List.of();
    }
    Path path = engine.getDirectory().resolve("schema.parquet");
    byte[] content;
    try {
      content = ParquetAssembler.createEmptyFile(file.schema().elements());
    } catch (IOException e) {
      // Thrift reads a union of an unknown kind, but cannot write it.
      throw ParquetFooter.createCorruptException(
          file.file().location(), new IOException("its schema has an unknown logical type", e));
    }
    try {
      Files.write(path, content);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    try {
      List<Column> columns =
          engine.describeQuery(
              "FROM read_parquet(" + Sql.quoteLiteral(path) + ", hive_partitioning = false)");
      // A column that DuckDB renamed would match no field of any file, and be read as NULL.
      if (!columns.stream()
          .map(column -> SqlTypes.foldName(column.name()))
          .collect(Collectors.toSet())
          .equals(file.schema().fieldIndexes().keySet())) {
        throw StagewriteException.ofInvalidInput(
            "its schema has the columns %s, but DuckDB reads %s",
            file.schema().fieldIndexes().keySet(), columns.stream().map(Column::name).toList());
      }
      return columns;
    } catch (StagewriteException e) {
      throw ParquetFooter.createCorruptException(file.file().location(), e);
    } finally {
      ScratchDirectory.deleteRecursively(path);
    }
  }

  private void mergeColumns(
      List<Column> fileColumns, Location location, Map<String, Location> origins) {
    for (Column column : fileColumns) {
      String key = SqlTypes.foldName(column.name());
      Column known = columns.getOrDefault(key, column);
      String type =
          SqlTypes.mergeTypes(known.type(), column.type())
              .orElseThrow(
                  () ->
                      StagewriteException.ofInvalidInput(
                          "Column '%s' of input '%s' has type %s in %s and type %s in %s, and no type holds both without loss",
                          column.name(),
                          name,
                          known.type(),
                          origins.get(key),
                          column.type(),
                          location));
      Column merged = new Column(known.name(), type);
      if (!merged.equals(columns.put(key, merged))) {
        origins.put(key, location);
      }
    }
  }

  /**
   * Adds the values of Hive-style directories as text, for the columns that the file does not
   * store.
   */
  private DescribedFile addPathValues(DescribedFile described) {
    InputFile file = described.file();
    Map<String, @Nullable String> values = new TreeMap<>();
    HivePath.parseValues(file.location())
        .forEach(
            (key, value) -> {
              String foldedKey = SqlTypes.foldName(key);
              if (!described.schema().fieldIndexes().containsKey(foldedKey)) {
                values.put(
                    columns.computeIfAbsent(foldedKey, unused -> new Column(key, "VARCHAR")).name(),
                    value);
              }
            });
    return values.isEmpty()
        ? described
        : new DescribedFile(
            new InputFile(
                file.location(),
                file.sizeBytes(),
                file.etag(),
                values,
                null,
                null,
                file.rowGroupOffsets(),
                null),
            described.schema(),
            described.bounds(),
            described.rowCount());
  }

  @Override
  public List<Column> getColumns() {
    return List.copyOf(columns.values());
  }

  @Override
  public long sumSizeBytes() {
    return files.stream().mapToLong(file -> file.file().sizeBytes()).sum();
  }

  @Override
  public List<String> getPartitionColumns() {
    return columns.values().stream()
        .map(Column::name)
        .filter(
            column ->
                !storedNames.contains(SqlTypes.foldName(column))
                    && files.stream()
                        .allMatch(file -> file.file().partitionValues().containsKey(column)))
        .toList();
  }

  @Override
  public boolean isTable(Location table) {
    return locations.stream().anyMatch(location -> table.relativize(location).isPresent());
  }

  @Override
  public PinnedInput pinInput(List<InputFilter> filters) {
    List<RangeFilter> rangeFilters = RangeFilter.parseFilters(filters, getColumns());
    return new PinnedInput(
        name,
        getColumns(),
        files.stream()
            .filter(
                file ->
                    file.rowCount() > 0
                        && rangeFilters.stream()
                            .allMatch(
                                filter -> filter.mayMatch(getRange(file, filter.column().name()))))
            .map(DescribedFile::file)
            .toList(),
        filters,
        null);
  }

  private static ValueRange getRange(DescribedFile file, String column) {
    Integer index = file.schema().fieldIndexes().get(SqlTypes.foldName(column));
    return index != null
        ? file.bounds().getRange(index)
        : ValueRange.ofText(file.file().partitionValues().get(column));
  }
}
