package dev.stagewrite.parquet.scan;

import java.io.IOException;
import org.apache.parquet.format.Type;

/** Decodes the non-null values of one page, block by block. */
@FunctionalInterface
interface ValueDecoder {
  /** Replaces the content of {@code target} by the next {@code count} values. */
  void readValues(Values target, int count) throws IOException;

  /** Returns whether the scan supports the encoding of a data page. */
  static boolean canDecode(ScanColumn column, Page page) {
    Type type = column.element().getType();
    return switch (page.getEncoding()) {
      case PLAIN -> true;
      case PLAIN_DICTIONARY, RLE_DICTIONARY -> page.dictionary() != null && type != Type.BOOLEAN;
      case RLE -> type == Type.BOOLEAN;
      case DELTA_BINARY_PACKED -> type == Type.INT32 || type == Type.INT64;
      case DELTA_LENGTH_BYTE_ARRAY -> type == Type.BYTE_ARRAY;
      case BYTE_STREAM_SPLIT -> type == Type.FLOAT || type == Type.DOUBLE;
      default -> false;
    };
  }

  /** Returns the decoder of a page that has no dictionary ids; {@code input} is at its values. */
  static ValueDecoder of(ScanColumn column, Page page, PageInput input) throws IOException {
    return switch (page.getEncoding()) {
      case RLE -> {
        input.consumeBytes(Integer.BYTES);
        yield ofBooleans(new HybridDecoder(input, 1));
      }
      case DELTA_BINARY_PACKED -> ofDeltas(column, new DeltaDecoder(input));
      case DELTA_LENGTH_BYTE_ARRAY -> ofDeltaLengths(input, page.getRowCount());
      case BYTE_STREAM_SPLIT -> ofByteStreams(input, column.getStoredBytes());
      default ->
          column.element().getType() == Type.BOOLEAN
              ? ofBooleans(HybridDecoder.ofPackedBits(input))
              : new PlainDecoder(column, input);
    };
  }

  private static ValueDecoder ofBooleans(HybridDecoder decoder) {
    return (target, count) -> {
      int[] bits = new int[count];
      decoder.readValues(bits, count);
      long[] words = target.resetValues(count);
      for (int index = 0; index < count; index++) {
        words[index] = bits[index];
      }
    };
  }

  private static ValueDecoder ofDeltas(ScanColumn column, DeltaDecoder decoder) {
    boolean isInt32 = column.element().getType() == Type.INT32;
    return (target, count) -> {
      long[] words = target.resetValues(count);
      decoder.readValues(words, count);
      for (int index = 0; isInt32 && index < count; index++) {
        words[index] = (int) words[index];
      }
      if (column.isInMilliseconds()) {
        PlainDecoder.convertMilliseconds(words, count);
      }
    };
  }

  private static ValueDecoder ofDeltaLengths(PageInput input, int rowCount) throws IOException {
    DeltaDecoder decoder = new DeltaDecoder(input);
    checkValueCount(decoder.getValueCount(), rowCount);
    long[] lengths = new long[(int) decoder.getValueCount()];
    decoder.readValues(lengths, lengths.length);
    return new ValueDecoder() {
      private int nextIndex;

      @Override
      public void readValues(Values target, int count) throws IOException {
        checkValueCount((long) nextIndex + count, lengths.length);
        long[] words = target.resetValues(count);
        for (int index = 0; index < count; index++) {
          int length = (int) lengths[nextIndex + index];
          int offset = input.consumeBytes(length);
          Values.setString(words, index, input.getBytes(), offset, length);
        }
        nextIndex += count;
        target.setStringBytes(input.getBytes());
      }
    };
  }

  private static ValueDecoder ofByteStreams(PageInput input, int streamCount) throws IOException {
    int sizeBytes = input.countRemainingBytes();
    if (sizeBytes % streamCount != 0) {
      throw new IOException(
          "a page splits " + sizeBytes + " bytes into " + streamCount + " streams");
    }
    int streamLength = sizeBytes / streamCount;
    int firstOffset = input.consumeBytes(sizeBytes);
    return new ValueDecoder() {
      private int nextIndex;

      @Override
      public void readValues(Values target, int count) throws IOException {
        checkValueCount((long) nextIndex + count, streamLength);
        long[] words = target.resetValues(count);
        byte[] bytes = input.getBytes();
        // The high half of a FLOAT's word keeps old bits, which no reader uses.
        for (int stream = streamCount - 1; stream >= 0; stream--) {
          int offset = firstOffset + stream * streamLength + nextIndex;
          for (int index = 0; index < count; index++) {
            words[index] = (words[index] << 8) | (bytes[offset + index] & 0xff);
          }
        }
        nextIndex += count;
      }
    };
  }

  private static void checkValueCount(long count, int maximumCount) throws IOException {
    if (count > maximumCount) {
      throw new IOException("a page states " + count + " values; expected at most " + maximumCount);
    }
  }
}
