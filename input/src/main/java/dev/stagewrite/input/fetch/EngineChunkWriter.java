package dev.stagewrite.input.fetch;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.text.RowBuffer;
import dev.stagewrite.input.text.RowOutput;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/** Writes checked rows as text, which DuckDB casts to any type, also a nested one. */
final class EngineChunkWriter implements ChunkWriter {
  /** Bounds DuckDB's memory, which holds a row group, and the scratch space for text. */
  private static final int CHUNK_BYTES = 32 << 20;

  /** An empty field takes one byte of text, but up to 16 in DuckDB. */
  private static final int CHUNK_FIELD_COUNT = 4 << 20;

  /** Rows are written while they are still in the CPU's cache. */
  private static final int FLUSH_BYTES = 256 << 10;

  private final Engine engine;
  private final ChunkColumns layout;
  private final Path textPath;
  private final RowBuffer rows = new RowBuffer();
  private final List<InputFile> chunkFiles = new ArrayList<>();
  private long chunkBytes;
  private long chunkRowCount;
  private int longestRowBytes;

  private byte[] fileNumber = new byte[0];
  private int rowStart;

  EngineChunkWriter(Engine engine, ChunkColumns layout) {
    this.engine = engine;
    this.layout = layout;
    textPath = engine.getDirectory().resolve("rows.csv");
  }

  @Override
  public void beginFile(InputFile file) {
    chunkFiles.add(file);
    fileNumber = Integer.toString(chunkFiles.size()).getBytes(UTF_8);
  }

  @Override
  public RowOutput beginRow() {
    rowStart = rows.getSizeBytes();
    rows.beginRow(fileNumber);
    return rows;
  }

  @Override
  public boolean endRow() throws IOException {
    rows.endRow();
    chunkRowCount++;
    longestRowBytes = Math.max(longestRowBytes, rows.getSizeBytes() - rowStart);
    if (rows.getSizeBytes() < FLUSH_BYTES) {
      return false;
    }
    flushRows();
    return chunkBytes >= CHUNK_BYTES
        || chunkRowCount * layout.results().size() >= CHUNK_FIELD_COUNT;
  }

  private void flushRows() throws IOException {
    chunkBytes += rows.getSizeBytes();
    try (OutputStream output =
        Files.newOutputStream(textPath, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      rows.drainTo(output);
    }
  }

  @Override
  public void writeChunk(Path parquetPath) throws IOException {
    flushRows();
    long rowCount =
        engine.executeUpdate(
            "COPY (%s) TO %s (FORMAT parquet, COMPRESSION uncompressed, WRITE_BLOOM_FILTER false)"
                .formatted(formatSelect(), Sql.quoteLiteral(parquetPath)));
    if (rowCount != chunkRowCount) {
      throw new IllegalStateException(
          "DuckDB parsed %d rows of input '%s'; expected %d"
              .formatted(rowCount, layout.options().inputName(), chunkRowCount));
    }
    Files.delete(textPath);

    chunkFiles.clear();
    chunkBytes = 0;
    chunkRowCount = 0;
    longestRowBytes = 0;
  }

  private String formatSelect() {
    StringJoiner fieldTypes = new StringJoiner(", ").add("file_number: 'INTEGER'");
    Map<String, String> valuesByName = new HashMap<>();
    for (Column field : layout.fields()) {
      String name = "field" + valuesByName.size();
      SqlType type = toStoredType(field.type());
      boolean isNested = !type.getChildren().isEmpty();
      valuesByName.put(field.name(), isNested ? name + "::JSON::" + type : name);
      fieldTypes.add(name + ": " + Sql.quoteLiteral(isNested ? SqlType.VARCHAR : type));
    }
    // A column that the Parquet file lacks is NULL.
    StringJoiner items =
        new StringJoiner(", ").setEmptyValue("file_number AS stagewrite_placeholder");
    for (Column column : layout.results()) {
      if (!layout.fields().contains(new Column(column.name(), SqlType.NULL))) {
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
        : type.mapChildren(EngineChunkWriter::toStoredType);
  }

  /** Returns the expression of a column that has one value in each file. */
  private String formatFileValue(Column column) {
    return chunkFiles.stream()
        .map(file -> layout.getFileValue(file, column))
        .map(text -> text == null ? "NULL" : Sql.quoteLiteral(text))
        .collect(Collectors.joining(", ", "([", "]::" + column.type() + "[])[file_number]"));
  }
}
