package dev.stagewrite.input.fetch;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.text.PlainValues;
import dev.stagewrite.input.text.RowOutput;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** Parses the values of CSV rows straight into the pages of a Parquet file. */
final class ColumnChunkWriter implements ChunkWriter, RowOutput {
  /**
   * About 100,000 rows of a typical feed, as in a row group of DuckDB. It bounds a reader's heap.
   */
  private static final int MINIMUM_CHUNK_BYTES = 8 << 20;

  /** Keeps the footer of a wide file small beside its values. */
  private static final int MINIMUM_COLUMN_BYTES = 16 << 10;

  private static final byte[] MAGIC = "PAR1".getBytes(UTF_8);

  private final ChunkColumns layout;
  private final List<Column> fileColumns;
  private final PlainColumn[] columns;
  private final List<PlainColumn> writtenColumns;
  private final long limitBytes;
  private final List<byte @Nullable []> fileValues = new ArrayList<>();
  private int columnIndex;
  private int rowCount;
  private long sizeBytes;

  ColumnChunkWriter(ChunkColumns layout) {
    this.layout = layout;
    fileColumns = layout.listFileColumns();
    List<Column> all = Stream.concat(layout.fields().stream(), fileColumns.stream()).toList();
    columns = all.stream().map(PlainColumn::new).toArray(PlainColumn[]::new);
    Set<String> resultNames =
        layout.results().stream().map(Column::name).collect(Collectors.toSet());
    // A column that the Parquet file lacks is NULL.
    writtenColumns =
        IntStream.range(0, columns.length)
            .filter(
                index ->
                    resultNames.contains(all.get(index).name())
                        && !all.get(index).type().equals(SqlType.NULL))
            .mapToObj(index -> columns[index])
            .toList();
    limitBytes = Math.max(MINIMUM_CHUNK_BYTES, (long) MINIMUM_COLUMN_BYTES * columns.length);
  }

  /** Returns false if a column's type, or the value of a directory, needs DuckDB's casts. */
  static boolean supportsColumns(ChunkColumns layout, List<InputFile> files) {
    return layout.fields().stream().allMatch(field -> PlainColumn.supportsType(field.type()))
        && layout.listFileColumns().stream()
            .allMatch(
                column ->
                    files.stream()
                        .allMatch(
                            file -> isParseable(column.type(), layout.getFileValue(file, column))));
  }

  private static boolean isParseable(SqlType type, @Nullable String text) {
    if (text == null || type.equals(SqlType.VARCHAR)) {
      return PlainColumn.supportsType(type);
    }
    byte[] bytes = text.getBytes(UTF_8);
    return bytes.length > 0 && PlainValues.isPlain(type, bytes, 0, bytes.length, '.');
  }

  @Override
  public void beginFile(InputFile file) {
    fileValues.clear();
    for (Column column : fileColumns) {
      String text = layout.getFileValue(file, column);
      fileValues.add(text == null ? null : text.getBytes(UTF_8));
    }
  }

  @Override
  public RowOutput beginRow() {
    columnIndex = 0;
    return this;
  }

  @Override
  public void appendNull() {
    columns[columnIndex++].appendNull(rowCount);
    sizeBytes++;
  }

  @Override
  public void appendValue(byte[] source, int start, int end) {
    sizeBytes += columns[columnIndex++].appendValue(source, start, end);
  }

  @Override
  public void appendText(byte[] source, int start, int end) {
    appendValue(source, start, end);
  }

  @Override
  public void discardFields() {
    while (columnIndex > 0) {
      columns[--columnIndex].discardValue(rowCount);
    }
  }

  @Override
  public boolean endRow() {
    for (byte[] value : fileValues) {
      if (value == null) {
        appendNull();
      } else {
        appendValue(value, 0, value.length);
      }
    }
    if (columnIndex != columns.length) {
      throw new IllegalStateException(
          "A row has " + columnIndex + " fields; expected " + columns.length);
    }
    return sizeBytes + ++rowCount >= limitBytes;
  }

  @Override
  public void writeChunk(Path path) throws IOException {
    List<SchemaElement> elements = new ArrayList<>();
    RowGroup rowGroup = new RowGroup().setNum_rows(rowCount);
    try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(path))) {
      output.write(MAGIC);
      for (PlainColumn column :
          writtenColumns.isEmpty() ? List.of(createPlaceholder()) : writtenColumns) {
        ColumnMetaData metadata =
            column.writeChunk(rowCount, output, MAGIC.length + rowGroup.getTotal_byte_size());
        elements.add(column.getElement());
        rowGroup.addToColumns(new ColumnChunk(0).setMeta_data(metadata));
        rowGroup.setTotal_byte_size(
            rowGroup.getTotal_byte_size() + metadata.getTotal_compressed_size());
      }
      elements.add(0, new SchemaElement("rows").setNum_children(elements.size()));
      ByteArrayOutputStream footer = new ByteArrayOutputStream();
      Util.writeFileMetaData(new FileMetaData(1, elements, rowCount, List.of(rowGroup)), footer);
      footer.writeTo(output);
      output.write(
          ByteBuffer.allocate(Integer.BYTES)
              .order(ByteOrder.LITTLE_ENDIAN)
              .putInt(footer.size())
              .array());
      output.write(MAGIC);
    }
    Stream.of(columns).forEach(PlainColumn::clearValues);
    rowCount = 0;
    sizeBytes = 0;
  }

  /** A Parquet file needs a column to have rows. */
  private PlainColumn createPlaceholder() {
    PlainColumn placeholder =
        new PlainColumn(new Column("stagewrite_placeholder", SqlType.BOOLEAN));
    IntStream.range(0, rowCount).forEach(placeholder::appendNull);
    return placeholder;
  }
}
