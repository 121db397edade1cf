package dev.stagewrite.query.source;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.RangeSink;
import dev.stagewrite.core.table.TableIdentity;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.ScratchDirectory;
import dev.stagewrite.query.engine.Sql;
import dev.stagewrite.query.input.InputFile;
import dev.stagewrite.query.input.PinnedInput;
import dev.stagewrite.query.predicate.InputFilter;
import dev.stagewrite.query.source.csv.CsvOptions;
import dev.stagewrite.query.source.csv.CsvTable;
import dev.stagewrite.query.type.SqlTypes;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/** Small CSV files, parsed once into one Parquet file that is stored with the plan. */
public final class CsvSource implements InputSource {
  private static final int SIZE_LIMIT_BYTES = 256_000_000;
  private static final Pattern NAME_PATTERN = Pattern.compile("(?is).*\\.(csv|tsv)(\\.gz)?");

  private final CsvOptions options;
  private final CsvTable table;
  private final PinnedInput input;
  private final Payload content;

  CsvSource(
      ObjectStore store,
      Engine engine,
      CsvOptions options,
      Set<Location> inputLocations,
      List<ObjectInfo> files,
      String attachmentName) {
    this.options = options;
    checkSize(files.stream().mapToLong(ObjectInfo::sizeBytes).sum());
    Path path = engine.getDirectory().resolve("csv-input");
    table = new CsvTable(engine, options);
    try (table) {
      long sizeBytes = 0;
      for (ObjectInfo file : files) {
        byte[] text = readFile(store, file, path);
        sizeBytes += text.length;
        checkSize(sizeBytes);
        table.addFile(file.location(), text);
      }
      String sql = formatSelect(files.stream().map(ObjectInfo::location).toList(), inputLocations);
      engine.execute(
          "COPY (%s) TO %s (FORMAT parquet, COMPRESSION zstd)"
              .formatted(sql, Sql.quoteLiteral(path)));
      content = Payload.of(Files.readAllBytes(path));
      InputFile file =
          new InputFile(
              files.get(0).location(),
              Files.size(path),
              null,
              Map.of(),
              null,
              null,
              List.of(0L),
              attachmentName);
      input = PinnedInput.ofParquet(options.inputName(), engine.describeQuery(sql), List.of(file));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      ScratchDirectory.deleteRecursively(path);
    }
  }

  private void checkSize(long sizeBytes) {
    if (sizeBytes > SIZE_LIMIT_BYTES) {
      throw StagewriteException.ofInvalidInput(
          "CSV input '%s' has at least %d bytes, above the limit of %d; convert it to Parquet",
          options.inputName(), sizeBytes, SIZE_LIMIT_BYTES);
    }
  }

  private static byte[] readFile(ObjectStore store, ObjectInfo file, Path path) throws IOException {
    try (FileChannel channel =
        FileChannel.open(
            path,
            StandardOpenOption.CREATE,
            StandardOpenOption.TRUNCATE_EXISTING,
            StandardOpenOption.WRITE)) {
      store.readRange(file.location(), file.etag(), 0, file.sizeBytes(), RangeSink.of(channel));
    }
    try (InputStream stored = Files.newInputStream(path);
        InputStream text =
            file.location().getName().matches("(?is).*\\.gz")
                ? new GZIPInputStream(stored)
                : stored) {
      return text.readNBytes(SIZE_LIMIT_BYTES + 1);
    } catch (ZipException | EOFException e) {
      throw StagewriteException.ofInvalidInput("Cannot decompress %s: %s", file.location(), e);
    }
  }

  private String formatSelect(List<Location> locations, Set<Location> inputLocations) {
    List<String> items = new ArrayList<>(table.formatSelectList());
    DirectoryColumns directories = new DirectoryColumns(locations, table::hasColumn);
    for (Column column : directories.getColumns()) {
      List<String> values =
          locations.stream()
              .map(
                  location ->
                      table.hasColumn(column.name())
                              && !HivePath.listPartitionNames(location, inputLocations)
                                  .contains(SqlTypes.foldName(column.name()))
                          ? null
                          : directories.getValues(location).get(column.name()))
              .map(value -> value == null ? "NULL" : Sql.quoteLiteral(value))
              .toList();
      if (table.hasColumn(column.name())) {
        table.checkDirectoryValues(column.name(), values + "[file_index + 1]::VARCHAR", locations);
      } else {
        items.add(
            "%s[file_index + 1]::%s AS %s"
                .formatted(values, column.type(), Sql.quoteIdentifier(column.name())));
      }
    }
    return "SELECT " + String.join(", ", items) + " FROM " + CsvTable.NAME;
  }

  static boolean isCsv(Location location) {
    return NAME_PATTERN.matcher(location.uri()).matches();
  }

  /**
   * Refuses the input if its first row may be data, which would be lost. See journal/csv-inputs.md.
   *
   * @param usesColumnNames whether the query refers to a column of this input by name
   * @param resultNames the column names of the query's result
   * @param tableNames the column names of the existing output table
   */
  public void checkHeader(
      BooleanSupplier usesColumnNames, Set<String> resultNames, Set<String> tableNames) {
    List<String> names = input.columns().stream().map(Column::name).toList();
    boolean namesResultColumns = resultNames.containsAll(names) && tableNames.containsAll(names);
    if (!table.hasCertainHeader() && !namesResultColumns && !usesColumnNames.getAsBoolean()) {
      throw StagewriteException.ofInvalidInput(
          "The first row %s of CSV input '%s' (%s) is ambiguous: it may be a header or data. %s %s (or false), or use one of its column names in the query",
          names,
          input.name(),
          input.files().get(0).location(),
          table.hasSkippedRows() ? "Remove the title rows above it and pass" : "Pass",
          options.formatArgument("header=true"));
    }
  }

  /**
   * Returns the result of {@code step}. If it refuses its input, the message also names the CSV
   * columns of {@code sources} that are text only because they have no value.
   */
  public static <T> T explainEmptyColumns(Collection<InputSource> sources, Supplier<T> step) {
    try {
      return step.get();
    } catch (StagewriteException e) {
      StringJoiner hints = new StringJoiner(" ");
      for (InputSource source : sources) {
        if (source instanceof CsvSource csv && !csv.table.listEmptyColumns().isEmpty()) {
          hints.add(
              "The columns %s of CSV input '%s' have no value, so they are VARCHAR. To give one another type, pass %s."
                  .formatted(
                      csv.table.listEmptyColumns(),
                      csv.options.inputName(),
                      csv.options.formatArgument("type.COLUMN=TYPE")));
        }
      }
      if (hints.length() == 0 || e.getCode() != ErrorCode.INVALID_INPUT) {
        throw e;
      }
      throw new StagewriteException(e.getCode(), e.getMessage() + "\n" + hints, e);
    }
  }

  Payload getContent() {
    return content;
  }

  @Override
  public List<Column> getColumns() {
    return input.columns();
  }

  @Override
  public long sumSizeBytes() {
    return input.sumSizeBytes();
  }

  @Override
  public List<String> getPartitionColumns() {
    return List.of();
  }

  @Override
  public boolean isTable(TableIdentity table) {
    return false;
  }

  @Override
  public List<PartialColumn> checkColumns(Set<String> columnNames) {
    table.refuseAmbiguousColumns(columnNames);
    return List.of();
  }

  @Override
  public PinnedInput pinInput(List<InputFilter> filters) {
    return input;
  }
}
