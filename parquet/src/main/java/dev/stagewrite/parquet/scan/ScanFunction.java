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
import java.util.BitSet;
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
  private final List<ChunkCursor> cursors = new ArrayList<>();
  private @Nullable Scan scan;
  private @Nullable DuckDBLogicalType enumType;

  /** DuckDB passes on only the text of an exception, and calls every one invalid input. */
  private @Nullable StagewriteException failure;

  private record Scan(Signature signature, long rowCount, Callable<ChunkCursor> cursorFactory) {}

  /** Registers the function in {@code engine}. */
  public ScanFunction(Engine engine) {
    this.engine = engine;
    try {
      new Callbacks().registerFunction(engine.getConnection(), NAME, ChunkCursor.class);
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
    runWithFile(scannedFile, rowFilters, null, statements);
  }

  /** As above, for only the rows whose index is in {@code keptRows}, unless that is null. */
  public void runWithFile(
      ScanFile scannedFile,
      Map<String, ValueSet> rowFilters,
      @Nullable BitSet keptRows,
      Runnable statements) {
    runWithScan(
        new Scan(
            scannedFile.getSignature(),
            scannedFile.getRowCount(),
            () -> {
              ScanCursor cursor = new ScanCursor(scannedFile, rowFilters, decompressor);
              if (keptRows != null) {
                cursor.setKeptRows(keptRows);
              }
              return cursor;
            }),
        statements);
  }

  /** Runs {@code statements}, in which the function returns the groups of {@code request}. */
  public void runWithGroups(AggregationRequest request, Runnable statements) {
    runWithScan(
        new Scan(
            request.getSignature(),
            request.scan().file().getRowCount(),
            () -> new AggregatingCursor(request, decompressor)),
        statements);
  }

  private void runWithScan(Scan currentScan, Runnable statements) {
    scan = currentScan;
    failure = null;
    List<String> labels = currentScan.signature().enumColumns().labels();
    try (DuckDBLogicalType type =
        labels.isEmpty() ? null : LogicalTypes.createType(engine, Sql.formatEnumType(labels))) {
      enumType = type;
      statements.run();
    } catch (StagewriteException e) {
      throw failure == null ? e : failure;
    } finally {
      scan = null;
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
    } catch (Exception | OutOfMemoryError | LinkageError e) {
      failure =
          e instanceof StagewriteException known
              ? known
              : new StagewriteException(ErrorCode.FAILURE, "Cannot scan the input: " + e, e);
      throw failure;
    }
  }

  private final class Callbacks implements StagewriteTableFunction<Signature, ChunkCursor> {
    @Override
    public Signature bind(DuckDBTableFunctionBindInfo info) throws SQLException {
      Scan boundScan = requireNonNull(scan);
      for (ScanColumn column : boundScan.signature().columns()) {
        if (boundScan.signature().enumColumns().names().contains(column.getName())) {
          info.addResultColumn(column.getName(), requireNonNull(enumType));
        } else {
          try (DuckDBLogicalType type = column.createLogicalType()) {
            info.addResultColumn(column.getName(), type);
          }
        }
      }
      info.setCardinality(boundScan.rowCount(), false);
      return boundScan.signature();
    }

    @Override
    public ChunkCursor init(DuckDBTableFunctionInitInfo info) {
      return recordFailure(
          () -> {
            Scan currentScan = requireNonNull(scan);
            if (!currentScan.signature().equals(info.getBindData())) {
              throw new IllegalStateException("The query was prepared for other columns");
            }
            ChunkCursor cursor = currentScan.cursorFactory().call();
            cursors.add(cursor);
            return cursor;
          });
    }

    @Override
    public int fillChunk(ChunkCursor cursor, ByteBuffer chunk) {
      return recordFailure(
          () ->
              cursor.readChunk(
                  index -> NativeFunction.DATA_CHUNK_GET_VECTOR.callForBuffer(chunk, (long) index),
                  /* areReused= */ false));
    }
  }
}
