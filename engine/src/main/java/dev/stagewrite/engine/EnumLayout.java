package dev.stagewrite.engine;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.LongStream;

/** An ENUM value in a DuckDB vector: the unsigned index of its label. */
public final class EnumLayout {
  private EnumLayout() {}

  /** Returns the labels, in UTF-8, of the C API's handle of an ENUM type. */
  public static List<byte[]> readLabels(ByteBuffer type) {
    return LongStream.range(0, NativeFunction.ENUM_DICTIONARY_SIZE.callForLong(type))
        .mapToObj(
            index ->
                (byte[]) requireNonNull(NativeFunction.ENUM_DICTIONARY_VALUE.call(type, index)))
        .toList();
  }

  /** Returns the size of a value of a type with {@code labelCount} labels. */
  public static int getWidthBytes(long labelCount) {
    return labelCount <= 0xff ? 1 : labelCount <= 0xffff ? 2 : 4;
  }
}
