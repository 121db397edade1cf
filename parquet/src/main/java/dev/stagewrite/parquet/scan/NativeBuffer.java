package dev.stagewrite.parquet.scan;

import dev.stagewrite.engine.NativeFunction;
import java.nio.ByteBuffer;

/**
 * Memory from DuckDB's allocator, held as a vector of byte arrays. Unlike a direct buffer, it can
 * be freed at once and does not count towards the JVM's limit, which the HTTP client needs.
 */
record NativeBuffer(ByteBuffer vector, ByteBuffer bytes) {
  private static final int UTINYINT_TYPE_ID = 6;

  static NativeBuffer allocateBuffer(int minimumBytes) {
    long rowCount = NativeFunction.VECTOR_SIZE.callForLong();
    long arrayLength = minimumBytes / rowCount + 1;
    ByteBuffer elementType = NativeFunction.CREATE_LOGICAL_TYPE.callForBuffer(UTINYINT_TYPE_ID);
    ByteBuffer arrayType = NativeFunction.CREATE_ARRAY_TYPE.callForBuffer(elementType, arrayLength);
    try {
      ByteBuffer vector = NativeFunction.CREATE_VECTOR.callForBuffer(arrayType);
      ByteBuffer elements = NativeFunction.ARRAY_VECTOR_GET_CHILD.callForBuffer(vector);
      return new NativeBuffer(
          vector, NativeFunction.VECTOR_GET_DATA.callForBuffer(elements, rowCount * arrayLength));
    } finally {
      NativeFunction.DESTROY_LOGICAL_TYPE.call(arrayType);
      NativeFunction.DESTROY_LOGICAL_TYPE.call(elementType);
    }
  }

  /** Frees the memory. {@link #bytes} must not be used afterwards. */
  void freeMemory() {
    bytes.limit(0);
    NativeFunction.DESTROY_VECTOR.call(vector);
  }
}
