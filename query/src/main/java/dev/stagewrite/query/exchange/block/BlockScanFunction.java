package dev.stagewrite.query.exchange.block;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.query.engine.Engine;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import org.duckdb.DuckDBTableFunctionBindInfo;
import org.duckdb.DuckDBTableFunctionInitInfo;
import org.duckdb.StagewriteTableFunction;
import org.jspecify.annotations.Nullable;

/** A table function through which an engine reads one {@link BlockFile} after another. */
public final class BlockScanFunction {
  private final String name;
  private final Queue<BlockReader> readers = new ConcurrentLinkedQueue<>();
  private volatile @Nullable Binding binding;

  /** DuckDB passes on only the text of an exception, and calls every one invalid input. */
  private volatile @Nullable StagewriteException failure;

  private record Binding(RowType rowType, BlockFile file, int threadCount) {}

  /** Registers the function in {@code engine} under a name that {@code index} makes unique. */
  public BlockScanFunction(Engine engine, int index) {
    name = "stagewrite_exchange_" + index;
    try {
      new Callbacks().registerFunction(engine.getConnection(), name, BlockDecoder.class);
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
    binding = new Binding(rowType, file, threadCount);
    failure = null;
    try {
      statements.run();
    } catch (StagewriteException e) {
      throw Objects.requireNonNullElse(failure, e);
    } finally {
      binding = null;
      while (!readers.isEmpty()) {
        readers.remove().close();
      }
    }
  }

  private <T> T recordFailure(Callable<T> callback) {
    try {
      return callback.call();
    } catch (Exception | OutOfMemoryError e) {
      StagewriteException exception =
          new StagewriteException(ErrorCode.FAILURE, "Cannot scan the exchange: " + e, e);
      failure = exception;
      throw exception;
    }
  }

  private final class Callbacks implements StagewriteTableFunction<RowType, BlockDecoder> {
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
    public BlockDecoder init(DuckDBTableFunctionInitInfo info) {
      return recordFailure(
          () -> {
            Binding current = requireNonNull(binding);
            if (!current.rowType().equals(info.getBindData())) {
              throw new IllegalStateException("The query was prepared for other columns");
            }
            info.setMaxThreads(current.threadCount());
            BlockReader reader =
                new BlockReader(
                    current.rowType(),
                    current.file(),
                    LongStream.range(0, info.getColumnCount())
                        .mapToObj(index -> (int) info.getColumnIndex(index))
                        .toList());
            readers.add(reader);
            return reader.getDecoder(reader);
          });
    }

    @Override
    public BlockDecoder selectThreadState(BlockDecoder decoder, Object threadKey) {
      return decoder.getReader().getDecoder(threadKey);
    }

    @Override
    public int fillChunk(BlockDecoder decoder, ByteBuffer chunk) {
      return recordFailure(() -> decoder.fillChunk(chunk));
    }
  }
}
