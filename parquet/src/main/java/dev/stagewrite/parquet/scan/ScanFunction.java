package dev.stagewrite.parquet.scan;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.LogicalTypes;
import dev.stagewrite.engine.NativeFunction;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.parquet.predicate.ValueSet;
import dev.stagewrite.parquet.scan.ScanFile.Signature;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.duckdb.DuckDBLogicalType;
import org.duckdb.DuckDBTableFunctionBindInfo;
import org.duckdb.DuckDBTableFunctionInitInfo;
import org.duckdb.StagewriteTableFunction;
import org.jspecify.annotations.Nullable;

/** The table function through which a single-threaded engine reads one file after another. */
public final class ScanFunction implements AutoCloseable {
  private static final String NAME = "stagewrite_scan";

  /** The SQL that returns the rows of the current file. */
  public static final String CALL_SQL = NAME + "()";

  private final Engine engine;
  private final PageDecompressor decompressor = new PageDecompressor();
  private final List<ScanCursor> cursors = new ArrayList<>();
  private @Nullable ScanFile file;
  private @Nullable DuckDBLogicalType enumType;
  private Map<String, ValueSet> filters = Map.of();

  /** DuckDB passes on only the text of an exception, and calls every one invalid input. */
  private @Nullable StagewriteException failure;

  /** Registers the function in {@code engine}. */
  public ScanFunction(Engine engine) {
    this.engine = engine;
    try {
      new Callbacks().registerFunction(engine.getConnection(), NAME, ScanCursor.class);
    } catch (SQLException e) {
      throw Engine.toException(e);
    }
  }

  /**
   * Runs {@code statements}, in which the function returns the rows of {@code scannedFile} in their
   * order, without some or all of those that fail one of {@code rowFilters}.
   */
  public void runWithFile(
      ScanFile scannedFile, Map<String, ValueSet> rowFilters, Runnable statements) {
    file = scannedFile;
    filters = rowFilters;
    failure = null;
    List<String> labels = scannedFile.getEnumColumns().labels();
    try (DuckDBLogicalType type =
        labels.isEmpty() ? null : LogicalTypes.createType(engine, Sql.formatEnumType(labels))) {
      enumType = type;
      statements.run();
    } catch (StagewriteException e) {
      throw failure == null ? e : failure;
    } finally {
      file = null;
      enumType = null;
      closeCursors();
    }
  }

  private void closeCursors() {
    try {
      while (!cursors.isEmpty()) {
        cursors.remove(0).close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    decompressor.close();
  }

  private <T> T recordFailure(Callable<T> callback) {
    try {
      return callback.call();
    } catch (Exception | OutOfMemoryError e) {
      failure =
          e instanceof StagewriteException known
              ? known
              : new StagewriteException(ErrorCode.FAILURE, "Cannot scan the input: " + e, e);
      throw failure;
    }
  }

  private final class Callbacks implements StagewriteTableFunction<Signature, ScanCursor> {
    @Override
    public Signature bind(DuckDBTableFunctionBindInfo info) throws SQLException {
      ScanFile boundFile = requireNonNull(file);
      for (ScanColumn column : boundFile.getColumns()) {
        if (boundFile.getEnumColumns().names().contains(column.getName())) {
          info.addResultColumn(column.getName(), requireNonNull(enumType));
        } else {
          try (DuckDBLogicalType type = column.createLogicalType()) {
            info.addResultColumn(column.getName(), type);
          }
        }
      }
      info.setCardinality(boundFile.getRowCount(), false);
      return boundFile.getSignature();
    }

    @Override
    public ScanCursor init(DuckDBTableFunctionInitInfo info) {
      return recordFailure(
          () -> {
            ScanFile scannedFile = requireNonNull(file);
            if (!scannedFile.getSignature().equals(info.getBindData())) {
              throw new IllegalStateException("The query was prepared for other columns");
            }
            ScanCursor cursor = new ScanCursor(scannedFile, filters, decompressor);
            cursors.add(cursor);
            return cursor;
          });
    }

    @Override
    public int fillChunk(ScanCursor cursor, ByteBuffer chunk) {
      return recordFailure(
          () ->
              cursor.readChunk(
                  index -> NativeFunction.DATA_CHUNK_GET_VECTOR.callForBuffer(chunk, (long) index),
                  /* areReused= */ false));
    }
  }
}
