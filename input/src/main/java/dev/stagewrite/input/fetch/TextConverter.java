package dev.stagewrite.input.fetch;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.input.TextFormat;
import dev.stagewrite.input.text.RowOutput;
import dev.stagewrite.input.text.RowReader;
import dev.stagewrite.input.text.TextFile;
import dev.stagewrite.input.text.TextOptions;
import dev.stagewrite.input.text.csv.CsvRowReader;
import dev.stagewrite.input.text.json.JsonRowReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts text files to local Parquet files of bounded size. */
final class TextConverter {
  /** A few milliseconds of work. */
  private static final int CANCELLATION_CHECK_ROW_COUNT = 4096;

  /** The number of files whose first request overlaps, which hides the latency of small ones. */
  private static final int PREFETCH_FILE_COUNT = 32;

  private final Engine engine;
  private final TextFormat format;
  private final TextOptions options;
  private final ParquetConsumer consumer;

  /** The stored columns whose values are checked and written. */
  private final List<Column> storedColumns;

  private final ChunkColumns layout;
  private final @Nullable String errorColumn;
  private long chunkRowCount;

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

    errorColumn = options.findErrorColumn().orElse(null);
    // Whether a row is an error row must not depend on the columns that a query stage reads.
    storedColumns =
        format.columns().stream()
            .filter(column -> columnNames.contains(column.name()) || errorColumn != null)
            .toList();
    layout =
        new ChunkColumns(
            Stream.concat(
                    storedColumns.stream(),
                    Stream.ofNullable(errorColumn).map(name -> new Column(name, SqlType.VARCHAR)))
                .toList(),
            input.columns().stream().filter(column -> columnNames.contains(column.name())).toList(),
            options);
  }

  void convertFiles(Environment environment, List<InputFile> files, Runnable checkCancellation) {
    // The spellings of JSON are not all those that ValueParser reads.
    ChunkWriter writer =
        format.kind() == TextFormat.Kind.CSV && ColumnChunkWriter.supportsColumns(layout, files)
            ? new ColumnChunkWriter(layout)
            : new EngineChunkWriter(engine, layout);
    try {
      for (int start = 0; start < files.size(); start += PREFETCH_FILE_COUNT) {
        for (TextFile file :
            environment
                .parallelism()
                .map(
                    files.subList(start, Math.min(start + PREFETCH_FILE_COUNT, files.size())),
                    pinned -> new TextFile(environment.store(), pinned, options))) {
          try (RowReader reader = openReader(file)) {
            copyRows(file, reader, writer, checkCancellation);
          }
        }
      }
      convertChunk(writer);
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

  private void copyRows(
      TextFile file, RowReader reader, ChunkWriter writer, Runnable checkCancellation)
      throws IOException {
    checkCancellation.run();
    writer.beginFile(file.getInputFile());
    while (reader.readRow()) {
      RowOutput output = writer.beginRow();
      String problem = reader.appendValues(output);
      if (problem != null) {
        appendErrorRow(file, reader, output, problem);
      } else if (errorColumn != null) {
        output.appendNull();
      }
      if (chunkRowCount++ % CANCELLATION_CHECK_ROW_COUNT == 0) {
        checkCancellation.run();
      }
      if (writer.endRow()) {
        convertChunk(writer);
        writer.beginFile(file.getInputFile());
      }
    }
  }

  private void appendErrorRow(TextFile file, RowReader reader, RowOutput output, String problem) {
    if (errorColumn == null) {
      throw file.createFailure(reader.getRowOffset(), problem);
    }
    output.discardFields();
    storedColumns.forEach(column -> output.appendNull());
    output.appendText(reader.getRowText());
  }

  private void convertChunk(ChunkWriter writer) throws IOException {
    if (chunkRowCount > 0) {
      Path path = engine.getDirectory().resolve("rows.parquet");
      writer.writeChunk(path);
      consumer.acceptFile(path);
      Files.delete(path);
      chunkRowCount = 0;
    }
  }
}
