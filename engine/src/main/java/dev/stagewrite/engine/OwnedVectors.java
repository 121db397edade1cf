package dev.stagewrite.engine;

import dev.stagewrite.engine.type.SqlType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Vectors of DuckDB's full size that belong to no chunk, and last until they are closed. */
public final class OwnedVectors implements AutoCloseable {
  /** DUCKDB_TYPE_UBIGINT of the C API. */
  private static final int UBIGINT_TYPE_ID = 9;

  private final List<ByteBuffer> vectors = new ArrayList<>();

  private OwnedVectors() {}

  /** Allocates one UBIGINT vector, without the query that takes a millisecond. */
  public static OwnedVectors ofHashes() {
    OwnedVectors owned = new OwnedVectors();
    owned.addVector(NativeFunction.CREATE_LOGICAL_TYPE.callForBuffer(UBIGINT_TYPE_ID));
    return owned;
  }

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
              addVector(NativeFunction.VECTOR_GET_COLUMN_TYPE.callForBuffer(nulls.apply(index)));
            }
          });
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Destroys {@code type}. */
  private void addVector(ByteBuffer type) {
    vectors.add(NativeFunction.CREATE_VECTOR.callForBuffer(type));
    NativeFunction.DESTROY_LOGICAL_TYPE.call(type);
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
