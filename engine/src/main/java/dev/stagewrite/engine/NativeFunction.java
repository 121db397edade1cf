package dev.stagewrite.engine;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.duckdb.DuckDBBindings;
import org.duckdb.DuckDBChunkedResult;
import org.jspecify.annotations.Nullable;

/**
 * The functions of DuckDB's C API that read and fill vectors. The JDBC driver binds them, but its
 * public classes have no bulk access, no nested types and no report of a failure in mid-stream.
 */
public enum NativeFunction {
  FETCH_CHUNK,
  RESULT_ERROR,
  DESTROY_DATA_CHUNK,
  DATA_CHUNK_GET_SIZE,
  DATA_CHUNK_GET_VECTOR,
  VECTOR_GET_DATA,
  VECTOR_GET_VALIDITY,
  VECTOR_SIZE,
  CREATE_LOGICAL_TYPE,
  CREATE_ARRAY_TYPE,
  CREATE_VECTOR,
  DESTROY_VECTOR,
  VECTOR_ENSURE_VALIDITY_WRITABLE,

  VECTOR_GET_COLUMN_TYPE,
  DESTROY_LOGICAL_TYPE,
  LIST_VECTOR_GET_CHILD,
  LIST_VECTOR_GET_SIZE,
  LIST_VECTOR_RESERVE,
  LIST_VECTOR_SET_SIZE,
  GET_TYPE_ID,
  DECIMAL_INTERNAL_TYPE,
  ENUM_INTERNAL_TYPE,
  STRUCT_TYPE_CHILD_COUNT,
  ARRAY_TYPE_ARRAY_SIZE,
  ARRAY_VECTOR_GET_CHILD,
  STRUCT_VECTOR_GET_CHILD,
  ENUM_DICTIONARY_SIZE,
  ENUM_DICTIONARY_VALUE;

  private static final Map<String, Method> METHODS = new HashMap<>();
  private static final Field RESULT_POINTER;

  static {
    for (Method method : DuckDBBindings.class.getDeclaredMethods()) {
      method.setAccessible(true);
      METHODS.put(method.getName(), method);
    }
    try {
      RESULT_POINTER = DuckDBChunkedResult.class.getDeclaredField("resultRef");
      RESULT_POINTER.setAccessible(true);

    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot access DuckDB's vectors", e);
    }
  }

  private final String functionName = "duckdb_" + name().toLowerCase(Locale.ROOT);

  /** Calls the function, and returns null for a null pointer or a void function. */
  public @Nullable Object call(Object... arguments) {
    try {
      return requireNonNull(METHODS.get(functionName), functionName).invoke(null, arguments);
    } catch (ReflectiveOperationException e) {
      throw new StagewriteException(
          ErrorCode.FAILURE, functionName + " failed: " + e.getCause(), e);
    }
  }

  /** Calls a function that returns a number. */
  public long callForLong(Object... arguments) {
    return (Long) requireNonNull(call(arguments), functionName);
  }

  /** Calls a function that returns a pointer other than null. */
  public ByteBuffer callForBuffer(Object... arguments) {
    return ((ByteBuffer) requireNonNull(call(arguments), functionName))
        .order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Returns the C API's handle of a result. */
  public static ByteBuffer getResultPointer(DuckDBChunkedResult result) {
    try {
      return (ByteBuffer) RESULT_POINTER.get(result);
    } catch (IllegalAccessException e) {
      throw new LinkageError("Cannot access DuckDB's result", e);
    }
  }
}
