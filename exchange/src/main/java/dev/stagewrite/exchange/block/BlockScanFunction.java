package dev.stagewrite.exchange.block;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.NativeFunction;
import dev.stagewrite.engine.ResultStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.duckdb.DuckDBTableFunctionBindInfo;
import org.duckdb.DuckDBTableFunctionInitInfo;
import org.duckdb.StagewriteTableFunction;
import org.jspecify.annotations.Nullable;

/** A table function through which an engine reads one {@link BlockFile} after another. */
public final class BlockScanFunction {
  private final Engine engine;
  private final String name;
  private final Queue<BlockReader> readers = new ConcurrentLinkedQueue<>();
  private volatile @Nullable Binding binding;

  /** Set while the rows have a list. */
  private volatile @Nullable AllocationProbe probe;

  /** DuckDB passes on only the text of an exception, and calls every one invalid input. */
  private volatile @Nullable StagewriteException failure;

  private record Binding(
      RowType rowType,
      BlockFile file,
      int threadCount,
      @Nullable SortedRows sortedRows,
      @Nullable HeapRows heapRows) {}

  /** Registers the function in {@code engine} under a name that {@code index} makes unique. */
  public BlockScanFunction(Engine engine, int index) {
    this.engine = engine;
    name = "stagewrite_exchange_" + index;
    try {
      new Callbacks().registerFunction(engine.getConnection(), name, ChunkFiller.class);
    } catch (SQLException e) {
      throw Engine.toException(e);
    }
  }

  /** Returns a query of the rows of the current file. */
  public String formatSelect() {
    return "FROM " + name + "()";
  }

  /**
   * Runs {@code statements}, in which the function returns the rows of {@code file}. They keep
   * their order only if {@code threadCount} is 1.
   */
  public void runWithFile(RowType rowType, BlockFile file, int threadCount, Runnable statements) {
    runWithBinding(new Binding(rowType, file, threadCount, null, null), statements);
  }

  /**
   * Runs {@code statements}, in which the function returns {@code rows}, loaded from {@code file}.
   */
  public void runWithSortedRows(
      RowType rowType, BlockFile file, SortedRows rows, Runnable statements) {
    runWithBinding(new Binding(rowType, file, 1, rows, null), statements);
  }

  /**
   * Runs {@code statements}, in which the function returns about as many rows as {@code file} has.
   */
  public void runWithHeapRows(RowType rowType, BlockFile file, HeapRows rows, Runnable statements) {
    runWithBinding(new Binding(rowType, file, 1, null, rows), statements);
  }

  /** Passes the value of {@code expressionSql} for each row of {@code file}, in order. */
  public void evaluateExpression(
      RowType rowType, BlockFile file, String expressionSql, ResultStream.ChunkConsumer consumer) {
    runWithFile(
        rowType,
        file,
        1,
        () -> {
          try (ResultStream values =
              new ResultStream(engine, "SELECT " + expressionSql + " " + formatSelect())) {
            values.readChunks(consumer);
          }
        });
  }

  /** Passes the rows that the function currently returns to {@code consumer}, without a query. */
  public void readChunks(ResultStream.ChunkConsumer consumer) {
    Binding current = requireNonNull(binding);
    List<Integer> projection =
        IntStream.range(0, current.rowType().getLayouts().size()).boxed().toList();
    ChunkFiller filler = recordFailure(() -> startScan(current, projection, null));
    while (!engine.isCancelled()) {
      // New vectors have neither the NULLs nor the list elements of the previous chunk.
      List<ByteBuffer> vectors = current.rowType().createVectors();
      try {
        int rowCount = recordFailure(() -> filler.fillChunk(vectors::get));
        if (rowCount == 0) {
          return;
        }
        consumer.acceptChunk(vectors::get, rowCount);
      } finally {
        vectors.forEach(NativeFunction.DESTROY_VECTOR::call);
      }
    }
    throw StagewriteException.of(ErrorCode.FAILURE, "The scan of the exchange was cancelled");
  }

  private ChunkFiller startScan(
      Binding current, List<Integer> projection, @Nullable AllocationProbe scanProbe)
      throws IOException {
    if (current.heapRows() != null) {
      return current.heapRows().startScan(current.rowType(), projection, scanProbe);
    }
    if (current.sortedRows() != null) {
      return current.sortedRows().startScan(current.rowType(), projection, scanProbe);
    }
    BlockReader reader = new BlockReader(current.rowType(), current.file(), projection, scanProbe);
    readers.add(reader);
    return reader.getDecoder(reader);
  }

  private void runWithBinding(Binding next, Runnable statements) {
    binding = next;
    failure = null;
    try (AllocationProbe nextProbe =
        next.rowType().getLayouts().stream().anyMatch(VectorLayout::containsList)
            ? new AllocationProbe(engine)
            : null) {
      probe = nextProbe;
      statements.run();
    } catch (StagewriteException e) {
      throw Objects.requireNonNullElse(failure, e);
    } finally {
      binding = null;
      probe = null;
      while (!readers.isEmpty()) {
        readers.remove().close();
      }
    }
  }

  private <T> T recordFailure(Callable<T> callback) {
    try {
      return callback.call();
    } catch (Exception | OutOfMemoryError | LinkageError e) {
      // The caller recognizes the probe's "Out of Memory Error" by the start of its message.
      StagewriteException exception =
          e instanceof StagewriteException engineFailure && e.getCause() instanceof SQLException
              ? engineFailure
              : new StagewriteException(ErrorCode.FAILURE, "Cannot scan the exchange: " + e, e);
      failure = exception;
      throw exception;
    }
  }

  private final class Callbacks implements StagewriteTableFunction<RowType, ChunkFiller> {
    @Override
    public boolean supportsProjection() {
      return true;
    }

    @Override
    public RowType bind(DuckDBTableFunctionBindInfo info) {
      Binding current = requireNonNull(binding);
      current.rowType().declareColumns(info);
      info.setCardinality(current.file().countRows(), false);
      return current.rowType();
    }

    @Override
    public ChunkFiller init(DuckDBTableFunctionInitInfo info) {
      return recordFailure(
          () -> {
            Binding current = requireNonNull(binding);
            if (!current.rowType().equals(info.getBindData())) {
              throw new IllegalStateException("The query was prepared for other columns");
            }
            info.setMaxThreads(current.threadCount());
            List<Integer> projection =
                LongStream.range(0, info.getColumnCount())
                    .mapToObj(index -> (int) info.getColumnIndex(index))
                    .toList();
            return startScan(current, projection, probe);
          });
    }

    @Override
    public ChunkFiller selectThreadState(ChunkFiller filler, Object threadKey) {
      return filler.selectThreadFiller(threadKey);
    }

    @Override
    public int fillChunk(ChunkFiller filler, ByteBuffer chunk) {
      return recordFailure(
          () ->
              filler.fillChunk(
                  index ->
                      NativeFunction.DATA_CHUNK_GET_VECTOR.callForBuffer(chunk, (long) index)));
    }
  }
}
