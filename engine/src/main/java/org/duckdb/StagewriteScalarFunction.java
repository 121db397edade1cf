package org.duckdb;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * A scalar function of a string and any further arguments, which reads and fills native vectors
 * itself. That takes a subclass of a package-private class, hence this package.
 */
@FunctionalInterface
public interface StagewriteScalarFunction {
  /** DUCKDB_TYPE_ANY of the C API, which accepts every argument without a cast. */
  int ANY_TYPE_ID = 34;

  /** Computes at least one row. The message of an ArithmeticException becomes the query's error. */
  void computeChunk(List<StagewriteVector> arguments, int rowCount, StagewriteVector output);

  private void executeCall(ByteBuffer info, ByteBuffer chunk, ByteBuffer output) {
    try {
      int rowCount = (int) DuckDBBindings.duckdb_data_chunk_get_size(chunk);
      if (rowCount == 0) {
        return;
      }
      List<StagewriteVector> arguments = new ArrayList<>();
      long columnCount = DuckDBBindings.duckdb_data_chunk_get_column_count(chunk);
      for (long index = 0; index < columnCount; index++) {
        arguments.add(
            new StagewriteVector(
                DuckDBBindings.duckdb_data_chunk_get_vector(chunk, index), rowCount));
      }
      computeChunk(arguments, rowCount, new StagewriteVector(output, rowCount));
    } catch (Throwable e) {
      String message = e instanceof ArithmeticException ? "" + e.getMessage() : e.toString();
      DuckDBBindings.duckdb_scalar_function_set_error(info, message.getBytes(UTF_8));
    }
  }

  /** Adds the function to the database of a connection that no other thread uses. */
  default void registerFunction(
      DuckDBConnection connection, String name, DuckDBColumnType returnType) throws SQLException {
    connection.checkOpen();
    ByteBuffer function = DuckDBBindings.duckdb_create_scalar_function();
    try (DuckDBLogicalType text = DuckDBLogicalType.of(DuckDBColumnType.VARCHAR);
        DuckDBLogicalType result = DuckDBLogicalType.of(returnType)) {
      DuckDBBindings.duckdb_scalar_function_set_name(function, name.getBytes(UTF_8));
      DuckDBBindings.duckdb_scalar_function_add_parameter(function, text.logicalTypeRef());
      ByteBuffer anyType = DuckDBBindings.duckdb_create_logical_type(ANY_TYPE_ID);
      DuckDBBindings.duckdb_scalar_function_set_varargs(function, anyType);
      DuckDBBindings.duckdb_destroy_logical_type(anyType);
      DuckDBBindings.duckdb_scalar_function_set_return_type(function, result.logicalTypeRef());
      DuckDBBindings.duckdb_scalar_function_set_special_handling(function);
      DuckDBBindings.duckdb_scalar_function_set_extra_info(
          function,
          new DuckDBScalarFunctionWrapper((arguments, output) -> {}) {
            @Override
            public void execute(ByteBuffer info, ByteBuffer chunk, ByteBuffer output) {
              executeCall(info, chunk, output);
            }
          });
      DuckDBBindings.duckdb_scalar_function_set_function(function);
      if (DuckDBBindings.duckdb_register_scalar_function(connection.connRef, function) != 0) {
        throw new SQLException("Cannot register the scalar function " + name);
      }
    } finally {
      DuckDBBindings.duckdb_destroy_scalar_function(function);
    }
  }
}
