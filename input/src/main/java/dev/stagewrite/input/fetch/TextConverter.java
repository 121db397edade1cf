package dev.stagewrite.input.fetch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.input.TextFormat;
import dev.stagewrite.input.text.RowBuffer;
import dev.stagewrite.input.text.RowReader;
import dev.stagewrite.input.text.TextFile;
import dev.stagewrite.input.text.TextOptions;
import dev.stagewrite.input.text.csv.CsvRowReader;
import dev.stagewrite.input.text.json.JsonRowReader;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Converts text files to local Parquet files. It writes checked rows in chunks of bounded size, and
 * DuckDB parses each chunk.
 */
final class TextConverter {
  /** Bounds DuckDB's memory, which holds a row group, and the scratch space for text. */
  private static final int CHUNK_BYTES = 32 << 20;

  /** An empty field takes one byte of text, but up to 16 in DuckDB. */
  private static final int CHUNK_FIELD_COUNT = 4 << 20;

  /** Rows are written while they are still in the CPU's cache. */
  private static final int FLUSH_BYTES = 256 << 10;

  /** The number of files whose first request overlaps, which hides the latency of small ones. */
  private static final int PREFETCH_FILE_COUNT = 32;

  private final Engine engine;
  private final TextFormat format;
  private final TextOptions options;
  private final ParquetConsumer consumer;
  private final Path textPath;

  /** The stored columns whose values are checked and written. */
  private final List<Column> storedColumns;

  private final List<Column> resultColumns;
  private final @Nullable String errorColumn;
  private final RowBuffer rows = new RowBuffer();
  private final List<InputFile> chunkFiles = new ArrayList<>();
  private long chunkBytes;
  private long chunkRowCount;
  private int longestRowBytes;

  /** Receives each Parquet file in order. The file exists only during the call. */
  @FunctionalInterface
  interface ParquetConsumer {
    void acceptFile(Path path) throws IOException;
  }

  TextConverter(
      Engine engine, PinnedInput input, Set<String> columnNames, ParquetConsumer consumer) {
    this.engine = engine;
    this.consumer = consumer;
    format = requireNonNull(input.textFormat());
    options = new TextOptions(format.kind(), input.name(), format.options());
    textPath = engine.getDirectory().resolve("rows.csv");
    errorColumn = options.findErrorColumn().orElse(null);
    // Whether a row is an error row must not depend on the columns that a query stage reads.
    storedColumns =
        format.columns().stream()
            .filter(column -> columnNames.contains(column.name()) || errorColumn != null)
            .toList();
    resultColumns =
        input.columns().stream().filter(column -> columnNames.contains(column.name())).toList();
  }

  void convertFiles(Environment environment, List<InputFile> files, Runnable checkCancellation) {
    try {
      for (int start = 0; start < files.size(); start += PREFETCH_FILE_COUNT) {
        for (TextFile file :
            environment
                .parallelism()
                .map(
                    files.subList(start, Math.min(start + PREFETCH_FILE_COUNT, files.size())),
                    pinned -> new TextFile(environment.store(), pinned, options))) {
          try (RowReader reader = openReader(file)) {
            copyRows(file, reader, checkCancellation);
          }
        }
      }
      convertChunk();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private RowReader openReader(TextFile file) {
    return switch (format.kind()) {
      case CSV -> new CsvRowReader(file, format, storedColumns);
      case JSON -> new JsonRowReader(file, format, storedColumns);
    };
  }

  private void copyRows(TextFile file, RowReader reader, Runnable checkCancellation)
      throws IOException {
    checkCancellation.run();
    byte[] fileNumber = addChunkFile(file);
    while (reader.readRow()) {
      int rowStart = rows.getSizeBytes();
      rows.beginRow(fileNumber);
      String problem = reader.appendValues(rows);
      if (problem != null) {
        appendErrorRow(file, reader, problem);
      } else if (errorColumn != null) {
        rows.appendNull();
      }
      rows.endRow();
      chunkRowCount++;
      longestRowBytes = Math.max(longestRowBytes, rows.getSizeBytes() - rowStart);
      if (rows.getSizeBytes() >= FLUSH_BYTES) {
        checkCancellation.run();
        flushRows();
        if (chunkBytes >= CHUNK_BYTES
            || chunkRowCount * resultColumns.size() >= CHUNK_FIELD_COUNT) {
          convertChunk();
          fileNumber = addChunkFile(file);
        }
      }
    }
  }

  private byte[] addChunkFile(TextFile file) {
    chunkFiles.add(file.getInputFile());
    return Integer.toString(chunkFiles.size()).getBytes(UTF_8);
  }

  private void appendErrorRow(TextFile file, RowReader reader, String problem) {
    if (errorColumn == null) {
      throw file.createFailure(reader.getRowOffset(), problem);
    }
    rows.discardFields();
    storedColumns.forEach(column -> rows.appendNull());
    rows.appendText(reader.getRowText());
  }

  private void flushRows() throws IOException {
    chunkBytes += rows.getSizeBytes();
    try (OutputStream output =
        Files.newOutputStream(textPath, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      rows.drainTo(output);
    }
  }

  private void convertChunk() throws IOException {
    if (chunkRowCount == 0) {
      return;
    }
    flushRows();
    Path parquetPath = engine.getDirectory().resolve("rows.parquet");
    long rowCount =
        engine.executeUpdate(
            "COPY (%s) TO %s (FORMAT parquet, COMPRESSION uncompressed, WRITE_BLOOM_FILTER false)"
                .formatted(formatSelect(), Sql.quoteLiteral(parquetPath)));
    if (rowCount != chunkRowCount) {
      throw new IllegalStateException(
          "DuckDB parsed %d rows of input '%s'; expected %d"
              .formatted(rowCount, options.inputName(), chunkRowCount));
    }
    Files.delete(textPath);
    consumer.acceptFile(parquetPath);
    Files.delete(parquetPath);
    chunkFiles.clear();
    chunkBytes = 0;
    chunkRowCount = 0;
    longestRowBytes = 0;
  }

  private String formatSelect() {
    List<Column> fields = new ArrayList<>(storedColumns);
    if (errorColumn != null) {
      fields.add(new Column(errorColumn, SqlType.VARCHAR));
    }
    StringJoiner fieldTypes = new StringJoiner(", ").add("file_number: 'INTEGER'");
    Map<String, String> valuesByName = new HashMap<>();
    for (Column field : fields) {
      String name = "field" + valuesByName.size();
      SqlType type = toStoredType(field.type());
      boolean isNested = !type.getChildren().isEmpty();
      valuesByName.put(field.name(), isNested ? name + "::JSON::" + type : name);
      fieldTypes.add(name + ": " + Sql.quoteLiteral(isNested ? SqlType.VARCHAR : type));
    }
    // A column that the Parquet file lacks is NULL.
    StringJoiner items =
        new StringJoiner(", ").setEmptyValue("file_number AS stagewrite_placeholder");
    for (Column column : resultColumns) {
      if (!storedColumns.contains(new Column(column.name(), SqlType.NULL))) {
        String value = valuesByName.get(column.name());
        items.add(
            (value == null ? formatFileValue(column) : value)
                + " AS "
                + Sql.quoteIdentifier(column.name()));
      }
    }
    // One buffer holds the chunk, so that no row crosses a boundary inside DuckDB's reader.
    return "SELECT %s FROM read_csv(%s, %s, max_line_size = %d, buffer_size = %d, columns = {%s})"
        .formatted(
            items,
            Sql.quoteLiteral(textPath),
            RowBuffer.READ_OPTIONS,
            longestRowBytes + 1,
            chunkBytes + 2,
            fieldTypes);
  }

  /** JSON stays text, whose numbers no cast rewrites. */
  private static SqlType toStoredType(SqlType type) {
    return type.equals(SqlType.NULL) || type.getKind() == SqlType.Kind.JSON
        ? SqlType.VARCHAR
        : type.mapChildren(TextConverter::toStoredType);
  }

  /** Returns the expression of a column that has one value in each file. */
  private String formatFileValue(Column column) {
    boolean isFilename = options.findFilenameColumn().filter(column.name()::equals).isPresent();
    return chunkFiles.stream()
        .map(file -> isFilename ? file.location().uri() : file.partitionValues().get(column.name()))
        .map(text -> text == null ? "NULL" : Sql.quoteLiteral(text))
        .collect(Collectors.joining(", ", "([", "]::" + column.type() + "[])[file_number]"));
  }
}
