package dev.stagewrite.query.input;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.RangeSink;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.ScratchDirectory;
import dev.stagewrite.query.engine.Sql;
import dev.stagewrite.query.input.csv.CsvParser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Small CSV files, parsed once into one Parquet file that is stored with the plan. */
public final class CsvSource implements InputSource {
  static final long SIZE_LIMIT_BYTES = 256_000_000;
  private static final Pattern NAME_PATTERN = Pattern.compile("(?is).*\\.(csv|tsv)");

  private final PinnedInput input;
  private final Payload content;
  private final boolean hasDistinctHeader;

  CsvSource(
      ObjectStore store,
      Engine engine,
      String name,
      List<ObjectInfo> files,
      String attachmentName) {
    long sizeBytes = files.stream().mapToLong(ObjectInfo::sizeBytes).sum();
    if (sizeBytes > SIZE_LIMIT_BYTES) {
      throw StagewriteException.ofInvalidInput(
          "CSV input '%s' has %d bytes, above the limit of %d; convert it to Parquet",
          name, sizeBytes, SIZE_LIMIT_BYTES);
    }
    Path path = engine.getDirectory().resolve("converted.parquet");
    Path copyPath = engine.getDirectory().resolve("fetched.csv");
    try (CsvParser parser = new CsvParser(engine)) {
      for (ObjectInfo file : files) {
        try (FileChannel channel =
            FileChannel.open(
                copyPath,
                StandardOpenOption.CREATE,
                StandardOpenOption.TRUNCATE_EXISTING,
                StandardOpenOption.WRITE)) {
          store.readRange(file.location(), file.etag(), 0, file.sizeBytes(), RangeSink.of(channel));
        }
        parser.addFile(file.location(), copyPath);
      }
      hasDistinctHeader = parser.hasDistinctHeader();
      String sql = parser.formatTypedSelect(name);
      engine.execute(
          "COPY ("
              + sql
              + ") TO "
              + Sql.quoteLiteral(path)
              + " (FORMAT parquet, COMPRESSION zstd)");
      content = Payload.of(Files.readAllBytes(path));
      input =
          PinnedInput.ofParquet(
              name,
              engine.describeQuery(sql),
              List.of(
                  new InputFile(
                      files.get(0).location(),
                      Files.size(path),
                      null,
                      Map.of(),
                      null,
                      null,
                      List.of(0L),
                      attachmentName)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      ScratchDirectory.deleteRecursively(path);
      ScratchDirectory.deleteRecursively(copyPath);
    }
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
    if (!hasDistinctHeader && !namesResultColumns && !usesColumnNames.getAsBoolean()) {
      throw StagewriteException.ofInvalidInput(
          "The first row %s of CSV input '%s' (%s) is ambiguous: it may be a header or data. If it is data, add a header row. If it is the header, use one of its column names in the query, as in (SELECT %s FROM %s)",
          names,
          input.name(),
          input.files().get(0).location(),
          names.stream().map(Sql::quoteIdentifier).collect(Collectors.joining(", ")),
          Sql.quoteIdentifier(input.name()));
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
  public boolean isTable(Location table) {
    return false;
  }

  @Override
  public PinnedInput pinInput(List<InputFilter> filters) {
    return input;
  }
}
