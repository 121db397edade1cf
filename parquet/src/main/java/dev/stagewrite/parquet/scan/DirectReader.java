package dev.stagewrite.parquet.scan;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.ChunkSource;
import dev.stagewrite.engine.ColumnSource;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.OwnedVectors;
import dev.stagewrite.engine.ResultStream;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.parquet.predicate.ValueSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Delivers columns of a file as vectors, without a query. DuckDB would copy every value once more,
 * and hash the row numbers that select rows (journal/direct-scan.md).
 */
public final class DirectReader implements ChunkSource {
  private final Engine engine;
  private final ScanFile file;
  private final List<String> fileNames;
  private final List<SqlType.Field> columns = new ArrayList<>();
  private final List<Integer> fileIndexes = new ArrayList<>();
  private final @Nullable BitSet keptRows;
  private final Map<String, ValueSet> filters;

  /**
   * Creates a reader, which returns text with small dictionaries as an ENUM. No other statement of
   * {@code engine} may run while it reads.
   *
   * @param sourceNames for the name of each result column, in order, the column of {@code file}
   * @param keptRows the indexes of the rows to deliver; null for all
   * @param filters by column, the values outside which a row may be dropped, such as the keys of a
   *     join
   */
  public DirectReader(
      Engine engine,
      ScanFile file,
      Map<String, String> sourceNames,
      @Nullable BitSet keptRows,
      Map<String, ValueSet> filters) {
    this.filters = filters;
    this.engine = engine;
    this.file = file.selectColumns(Set.copyOf(sourceNames.values()));
    if (EnumColumns.hasEnoughRows(file)) {
      this.file.setEnumColumns(
          EnumColumns.chooseColumns(this.file, Set.copyOf(sourceNames.values()), Set.of()));
    }
    this.keptRows = keptRows;
    fileNames = this.file.getColumns().stream().map(ScanColumn::getName).toList();
    sourceNames.forEach(
        (name, sourceName) -> {
          fileIndexes.add(fileNames.indexOf(sourceName));
          columns.add(new SqlType.Field(name, getType(sourceName)));
        });
  }

  private SqlType getType(String name) {
    return file.getEnumColumns().names().contains(name)
        ? SqlType.parse(Sql.formatEnumType(file.getEnumColumns().labels()))
        : file.getType(name);
  }

  @Override
  public List<SqlType.Field> getColumns() {
    return columns;
  }

  @Override
  public @Nullable ColumnSource openColumns() {
    if (!file.getColumns().stream()
        .allMatch(column -> new ColumnFilter(column, filters).isEmpty())) {
      return null;
    }
    BitSet rows = keptRows;
    if (rows == null) {
      rows = new BitSet();
      rows.set(0, Math.toIntExact(file.getRowCount()));
    }
    try {
      return new ColumnScan(engine, file, fileIndexes, rows);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void readChunks(ResultStream.ChunkConsumer consumer) {
    try (OwnedVectors vectors =
            new OwnedVectors(engine, fileNames.stream().map(this::getType).toList());
        PageDecompressor decompressor = new PageDecompressor();
        ScanCursor cursor = new ScanCursor(file, filters, decompressor)) {
      if (keptRows != null) {
        cursor.setKeptRows(keptRows);
      }
      while (!engine.isCancelled()) {
        int rowCount = cursor.readChunk(vectors::getVector, /* areReused= */ true);
        if (rowCount == 0) {
          return;
        }
        consumer.acceptChunk(index -> vectors.getVector(fileIndexes.get(index)), rowCount);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    throw StagewriteException.of(ErrorCode.FAILURE, "The scan of the input was cancelled");
  }
}
