package org.duckdb;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.sql.SQLException;

/**
 * A table function that fills native chunks itself. The driver's chunk writer would first zero each
 * vector and give it a validity mask, which slows every later operator (journal/parquet-scan.md).
 * Bypassing it takes a subclass of a package-private class, hence this package.
 *
 * @param <B> the result of binding
 * @param <S> the state of one execution
 */
public interface StagewriteTableFunction<B, S> extends DuckDBTableFunction<B, S, Object> {
  /** Fills the vectors of {@code chunk}, and returns the row count, which is 0 at the end. */
  int fillChunk(S state, ByteBuffer chunk);

  /** Returns whether chunks may have only the columns that the initialization names. */
  default boolean supportsProjection() {
    return false;
  }

  /** Returns the state of one of an execution's threads, which {@code threadKey} identifies. */
  default S selectThreadState(S state, Object threadKey) {
    return state;
  }

  @Override
  default Object localInit(DuckDBTableFunctionInitInfo info) {
    return new Object();
  }

  @Override
  default long apply(DuckDBTableFunctionCallInfo info, DuckDBDataChunkWriter output) {
    throw new UnsupportedOperationException("The function must be added with registerFunction");
  }

  /** Adds the function, without parameters, to a connection that no other thread uses. */
  default void registerFunction(DuckDBConnection connection, String name, Class<S> stateType)
      throws SQLException {
    DuckDBTableFunctionWrapper wrapper =
        new DuckDBTableFunctionWrapper(this) {
          @Override
          public void executeFunction(ByteBuffer info, ByteBuffer chunk) {
            try {
              S state =
                  selectThreadState(
                      stateType.cast(DuckDBBindings.duckdb_function_get_init_data(info)),
                      DuckDBBindings.duckdb_function_get_local_init_data(info));
              DuckDBBindings.duckdb_data_chunk_set_size(chunk, fillChunk(state, chunk));
            } catch (Throwable e) {
              DuckDBBindings.duckdb_function_set_error(info, e.toString().getBytes(UTF_8));
            }
          }
        };
    connection.checkOpen();
    ByteBuffer function = DuckDBBindings.duckdb_create_table_function();
    try {
      DuckDBBindings.duckdb_table_function_set_name(function, name.getBytes(UTF_8));
      DuckDBBindings.duckdb_table_function_set_extra_info(function, wrapper);
      DuckDBBindings.duckdb_table_function_set_bind(function);
      DuckDBBindings.duckdb_table_function_set_init(function);
      DuckDBBindings.duckdb_table_function_supports_projection_pushdown(
          function, supportsProjection());
      DuckDBBindings.duckdb_table_function_set_local_init(function);
      DuckDBBindings.duckdb_table_function_set_function(function);
      if (DuckDBBindings.duckdb_register_table_function(connection.connRef, function) != 0) {
        throw new SQLException("Cannot register the table function " + name);
      }
    } finally {
      DuckDBBindings.duckdb_destroy_table_function(function);
    }
  }
}
