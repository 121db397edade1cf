package dev.stagewrite.engine;

import java.lang.reflect.Constructor;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import org.duckdb.DuckDBChunkedResult;
import org.duckdb.DuckDBLogicalType;
import org.duckdb.DuckDBPreparedStatement;

/** Creates the types for which the JDBC driver has no factory. */
public final class LogicalTypes {
  private LogicalTypes() {}

  /** Returns the type that {@code sqlType} names. No other statement of the engine may be open. */
  public static DuckDBLogicalType createType(Engine engine, String sqlType) {
    try (DuckDBPreparedStatement statement =
            engine.getConnection().prepare("SELECT CAST(NULL AS " + sqlType + ")");
        DuckDBChunkedResult result = statement.query()) {

      if (!(NativeFunction.FETCH_CHUNK.call(NativeFunction.getResultPointer(result))
          instanceof ByteBuffer chunk)) {
        throw new SQLException("The query for a type was interrupted");
      }
      try {
        return copyType(NativeFunction.DATA_CHUNK_GET_VECTOR.callForBuffer(chunk, 0L));
      } finally {
        NativeFunction.DESTROY_DATA_CHUNK.call(chunk);
      }
    } catch (SQLException e) {
      throw Engine.toException(e);
    }
  }

  /** Returns a copy of the type of {@code vector}. */
  public static DuckDBLogicalType copyType(ByteBuffer vector) {
    return wrapType(NativeFunction.VECTOR_GET_COLUMN_TYPE.callForBuffer(vector));
  }

  private static DuckDBLogicalType wrapType(ByteBuffer pointer) {
    try {
      Constructor<DuckDBLogicalType> constructor =
          DuckDBLogicalType.class.getDeclaredConstructor(ByteBuffer.class);
      constructor.setAccessible(true);
      return constructor.newInstance(pointer);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot create a DuckDBLogicalType", e);
    }
  }
}
