package dev.stagewrite.engine;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Bytes outside the heap, to which the strings of a table function's chunk can point until the
 * function fills its next chunk on that thread. DuckDB's own sources have the same contract.
 * Letting the vector allocate them would abort the process at the engine's memory limit, because
 * the JDBC driver does not catch that exception.
 */
public final class NativeMemory implements AutoCloseable {
  private static final MethodHandle REALLOCATE_MEMORY;
  private static final MethodHandle COPY_MEMORY;
  private static final MethodHandle GET_LONG;
  private static final long BYTE_ARRAY_OFFSET;

  static {
    try {
      Class<?> unsafeClass = Class.forName("sun.misc.Unsafe");
      Field instance = unsafeClass.getDeclaredField("theUnsafe");
      instance.setAccessible(true);
      Object unsafe = instance.get(null);
      MethodHandles.Lookup lookup = MethodHandles.lookup();
      REALLOCATE_MEMORY =
          lookup.bind(
              unsafe,
              "reallocateMemory",
              MethodType.methodType(long.class, long.class, long.class));
      COPY_MEMORY =
          lookup.bind(
              unsafe,
              "copyMemory",
              MethodType.methodType(
                  void.class, Object.class, long.class, Object.class, long.class, long.class));
      GET_LONG = lookup.bind(unsafe, "getLong", MethodType.methodType(long.class, long.class));
      BYTE_ARRAY_OFFSET = unsafeClass.getField("ARRAY_BYTE_BASE_OFFSET").getInt(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot access native memory", e);
    }
  }

  private long address;
  private long capacity;

  /** Returns the 8 bytes at {@code source}, which must all belong to a string. */
  public static long readWord(long source) {
    try {
      return (long) GET_LONG.invokeExact(source);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot read native memory", e);
    }
  }

  /** Copies {@code length} bytes of a string that DuckDB stores outside its vector. */
  public static void copyToArray(long source, byte[] target, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, target.length);
    copyMemory(null, source, target, BYTE_ARRAY_OFFSET + offset, length);
  }

  /**
   * Replaces the content by the first {@code length} of {@code bytes}, and returns their address.
   */
  public long storeBytes(byte[] bytes, int length) {
    Objects.checkFromIndexSize(0, length, bytes.length);
    if (length > capacity) {
      setCapacity(length + length / 2L);
    }
    copyMemory(bytes, BYTE_ARRAY_OFFSET, null, address, length);
    return address;
  }

  private static void copyMemory(
      byte @Nullable [] source,
      long sourceOffset,
      byte @Nullable [] target,
      long targetOffset,
      long length) {
    try {
      COPY_MEMORY.invokeExact((Object) source, sourceOffset, (Object) target, targetOffset, length);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot copy " + length + " bytes", e);
    }
  }

  private void setCapacity(long sizeBytes) {
    try {
      address = (long) REALLOCATE_MEMORY.invokeExact(address, sizeBytes);
      capacity = sizeBytes;
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot allocate " + sizeBytes + " bytes", e);
    }
  }

  @Override
  public void close() {
    setCapacity(0);
  }
}
