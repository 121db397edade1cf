package dev.stagewrite.exchange.block;

import dev.stagewrite.engine.Engine;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;

/**
 * Makes an engine free memory, or report that it cannot, before a list vector grows. At the memory
 * limit, {@code duckdb_list_vector_reserve} throws a C++ exception that ends the process.
 * Thread-safe.
 */
final class AllocationProbe implements AutoCloseable {
  /** A probe takes about 0.7 ms, which would dominate the decoding of a smaller vector. */
  private static final long MINIMUM_SIZE_BYTES = 1 << 20;

  /** The size of one array element in all rows of a vector of HUGEINT arrays. */
  private static final long UNIT_BYTES = 16L * BlockWriter.MAXIMUM_BLOCK_ROW_COUNT;

  private static final long MAXIMUM_ARRAY_LENGTH = 100_000;

  /** The engine's own connection is running the query that calls the scan. */
  private final Connection connection;

  /** No statement of {@code engine} may be running. */
  AllocationProbe(Engine engine) {
    try {
      connection = engine.getConnection().duplicate();
    } catch (SQLException e) {
      throw Engine.toException(e);
    }
  }

  /** Allocates and frees {@code sizeBytes} without writing them, or throws DuckDB's error. */
  void checkAllocation(long sizeBytes) {
    if (sizeBytes < MINIMUM_SIZE_BYTES) {
      return;
    }
    long arrayLength = Math.min(MAXIMUM_ARRAY_LENGTH, sizeBytes / UNIT_BYTES + 1);
    try (Statement statement = connection.createStatement()) {
      statement.execute("SELECT NULL::HUGEINT[" + arrayLength + "] FROM range(0)");
    } catch (SQLException e) {
      throw Engine.toException(e);
    }
  }

  @Override
  public void close() {
    try {
      connection.close();
    } catch (SQLException e) {
      throw Engine.toException(e);
    }
  }
}
