package dev.stagewrite.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.engine.type.SqlType;
import java.nio.ByteBuffer;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.duckdb.DuckDBPreparedStatement;

/**
 * A prepared query whose result is read as DuckDB's native chunks, without materializing it. It can
 * run again until it fails.
 */
public final class ResultStream implements ChunkSource, AutoCloseable {
  private final DuckDBPreparedStatement statement;

  /** Receives the chunks of a result. */
  @FunctionalInterface
  public interface ChunkConsumer {
    /** Reads a chunk. The vector of each column index is valid only during the call. */
    void acceptChunk(IntFunction<ByteBuffer> vectors, int rowCount);
  }

  /** Prepares {@code sql}. */
  public ResultStream(Engine engine, String sql) {
    try {
      statement = engine.getConnection().prepare(sql);
    } catch (SQLException e) {
      throw Engine.toException(e);
    }
  }

  @Override
  public List<SqlType.Field> getColumns() {
    try {
      ResultSetMetaData metadata = statement.getMetaData();
      List<SqlType.Field> columns = new ArrayList<>();
      for (int index = 1; index <= metadata.getColumnCount(); index++) {
        // The driver omits the labels of an ENUM, which the encoder reads from its vectors.
        String typeName = metadata.getColumnTypeName(index);
        columns.add(
            new SqlType.Field(
                metadata.getColumnName(index),
                SqlType.parse(typeName.equals("ENUM") ? "ENUM('')" : typeName)));
      }
      return columns;
    } catch (SQLException e) {
      throw Engine.toException(e);
    }
  }

  @Override
  public void readChunks(ChunkConsumer consumer) {
    try (org.duckdb.DuckDBChunkedResult result = statement.query()) {
      ByteBuffer pointer = NativeFunction.getResultPointer(result);
      while (NativeFunction.FETCH_CHUNK.call(pointer) instanceof ByteBuffer chunk) {
        try {
          consumer.acceptChunk(
              index -> NativeFunction.DATA_CHUNK_GET_VECTOR.callForBuffer(chunk, (long) index),
              (int) NativeFunction.DATA_CHUNK_GET_SIZE.callForLong(chunk));
        } finally {
          NativeFunction.DESTROY_DATA_CHUNK.call(chunk);
        }
      }
      if (NativeFunction.RESULT_ERROR.call(pointer) instanceof byte[] message) {
        throw Engine.toException(new SQLException(new String(message, UTF_8)));
      }
    } catch (SQLException e) {
      throw Engine.toException(e);
    }
  }

  @Override
  public void close() {
    try {
      statement.close();
    } catch (SQLException e) {
      throw Engine.toException(e);
    }
  }
}
