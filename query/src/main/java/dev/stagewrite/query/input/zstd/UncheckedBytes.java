package dev.stagewrite.query.input.zstd;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.util.Objects;

/**
 * Unaligned little-endian access to a byte array without bounds checks, which would make {@link
 * SequenceDecoder} slower than the library. The caller must prove that each index is in range. If
 * assertions are enabled, as in tests, an index out of range raises an {@link AssertionError}.
 */
final class UncheckedBytes {
  private static final long BASE_OFFSET;
  private static final MethodHandle GET_BYTE;
  private static final MethodHandle GET_INT;
  private static final MethodHandle GET_LONG;
  private static final MethodHandle PUT_LONG;

  static {
    try {
      Field instance = Class.forName("sun.misc.Unsafe").getDeclaredField("theUnsafe");
      instance.setAccessible(true);
      Object unsafe = instance.get(null);
      BASE_OFFSET = unsafe.getClass().getField("ARRAY_BYTE_BASE_OFFSET").getInt(null);
      MethodType access = methodType(void.class, Object.class, long.class);
      GET_BYTE = findAccessor(unsafe, "getByte", access.changeReturnType(byte.class), 1);
      GET_INT = findAccessor(unsafe, "getInt", access.changeReturnType(int.class), 4);
      GET_LONG = findAccessor(unsafe, "getLong", access.changeReturnType(long.class), 8);
      PUT_LONG = findAccessor(unsafe, "putLong", access.appendParameterTypes(long.class), 8);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot access sun.misc.Unsafe", e);
    }
  }

  private UncheckedBytes() {}

  private static MethodHandle findAccessor(Object unsafe, String name, MethodType type, int length)
      throws ReflectiveOperationException {
    MethodHandle accessor =
        MethodHandles.lookup()
            .bind(unsafe, name, type)
            .asType(type.changeParameterType(0, byte[].class));
    if (!UncheckedBytes.class.desiredAssertionStatus()) {
      return accessor;
    }
    MethodHandle check =
        MethodHandles.lookup()
            .findStatic(
                UncheckedBytes.class,
                "checkRange",
                methodType(void.class, byte[].class, long.class, int.class));
    return MethodHandles.foldArguments(accessor, MethodHandles.insertArguments(check, 2, length));
  }

  static void checkRange(byte[] bytes, long offset, int length) {
    Objects.checkFromIndexSize(offset - BASE_OFFSET, length, bytes.length);
  }

  static byte getByte(byte[] bytes, long index) {
    try {
      return (byte) GET_BYTE.invokeExact(bytes, index + BASE_OFFSET);
    } catch (Throwable e) {
      throw new AssertionError(e);
    }
  }

  static int getInt(byte[] bytes, long index) {
    try {
      return (int) GET_INT.invokeExact(bytes, index + BASE_OFFSET);
    } catch (Throwable e) {
      throw new AssertionError(e);
    }
  }

  static long getLong(byte[] bytes, long index) {
    try {
      return (long) GET_LONG.invokeExact(bytes, index + BASE_OFFSET);
    } catch (Throwable e) {
      throw new AssertionError(e);
    }
  }

  static void putLong(byte[] bytes, long index, long value) {
    try {
      PUT_LONG.invokeExact(bytes, index + BASE_OFFSET, value);
    } catch (Throwable e) {
      throw new AssertionError(e);
    }
  }

  static void copyLong(byte[] bytes, long sourceIndex, long targetIndex) {
    putLong(bytes, targetIndex, getLong(bytes, sourceIndex));
  }

  /** Returns {@code count} bits, at most 31, from {@code bitIndex} upwards. */
  static int getBits(byte[] bytes, long bitIndex, int count) {
    return (int) (getLong(bytes, bitIndex >>> 3) >>> (bitIndex & 7)) & ((1 << count) - 1);
  }
}
