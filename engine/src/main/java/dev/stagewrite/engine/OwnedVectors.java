package dev.stagewrite.engine;

import dev.stagewrite.engine.type.SqlType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Vectors of DuckDB's full size that belong to no chunk, and last until they are closed. */
public final class OwnedVectors implements AutoCloseable {
  private final List<ByteBuffer> vectors = new ArrayList<>();

  /** Allocates a vector of each of {@code types}. No statement of {@code engine} may be running. */
  public OwnedVectors(Engine engine, List<SqlType> types) {
    String sql =
        types.stream()
            .map(type -> "CAST(NULL AS " + type + ")")
            .collect(Collectors.joining(", ", "SELECT ", ""));
    try (ResultStream result = new ResultStream(engine, sql)) {
      result.readChunks(
          (nulls, rowCount) -> {
            for (int index = 0; index < types.size(); index++) {
              ByteBuffer type =
                  NativeFunction.VECTOR_GET_COLUMN_TYPE.callForBuffer(nulls.apply(index));
              vectors.add(NativeFunction.CREATE_VECTOR.callForBuffer(type));
              NativeFunction.DESTROY_LOGICAL_TYPE.call(type);
            }
          });
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Returns the handle of a vector. */
  public ByteBuffer getVector(int index) {
    return vectors.get(index);
  }

  @Override
  public void close() {
    vectors.forEach(NativeFunction.DESTROY_VECTOR::call);
    vectors.clear();
  }
}
