package dev.stagewrite.query.input.zstd;

import java.nio.ByteBuffer;
import java.util.zip.DataFormatException;

/**
 * A block of a frame (RFC 8878, section 3.1.1.2). A raw or run-length block counts as one that has
 * only literals.
 *
 * @param maximumBytes the limit of the stored and of the decoded size
 * @param literalSection the block's content before the sequence count
 * @param literalCount the decoded size of {@code literalSection}
 * @param sequenceSection the block's content after the sequence count
 */
record Block(
    int header,
    int maximumBytes,
    ByteBuffer literalSection,
    int literalCount,
    int sequenceCount,
    ByteBuffer sequenceSection) {
  static final int MAXIMUM_BYTES = 128 << 10;

  private static final int HEADER_BYTES = 3;

  // Blocks and literal sections share these type numbers.
  private static final int RAW = 0;
  private static final int RUN_LENGTH = 1;
  private static final int COMPRESSED = 2;

  /** Reads the block at the position of {@code input}. */
  static Block readBlock(ByteBuffer input, int maximumBytes) throws DataFormatException {
    int header = (int) readNumber(input, HEADER_BYTES);
    int type = (header >> 1) & 3;
    int size = header >> 3;
    if (type > COMPRESSED || size > maximumBytes) {
      throw new DataFormatException("a block has type " + type + " and size " + size);
    }
    ByteBuffer content = readSlice(input, type == RUN_LENGTH ? 1 : size);
    if (type != COMPRESSED) {
      return new Block(header, maximumBytes, content, size, 0, content.slice(0, 0));
    }
    int literalCount = skipLiterals(content);
    ByteBuffer literalSection = content.slice(0, content.position());
    int sequenceCount = readSequenceCount(content);
    if (literalCount > maximumBytes || (sequenceCount == 0 && content.hasRemaining())) {
      throw new DataFormatException("a block's sections do not match its size of " + size);
    }
    return new Block(
        header, maximumBytes, literalSection, literalCount, sequenceCount, content.slice());
  }

  /** Moves past a literal section, and returns its decoded size. */
  private static int skipLiterals(ByteBuffer content) {
    int type = content.get(0) & 3;
    int sizeFormat = (content.get(0) >> 2) & 3;
    if (type == RAW || type == RUN_LENGTH) {
      long count =
          sizeFormat % 2 == 0
              ? readNumber(content, 1) >> 3
              : readNumber(content, 2 + sizeFormat / 2) >> 4;
      content.position(content.position() + (type == RAW ? (int) count : 1));
      return (int) count;
    }
    int sizeBits = 6 + 4 * Math.max(1, sizeFormat);
    long sizes = readNumber(content, (4 + 2 * sizeBits) / 8) >> 4;
    content.position(content.position() + (int) (sizes >> sizeBits));
    return (int) sizes & ((1 << sizeBits) - 1);
  }

  private static int readSequenceCount(ByteBuffer content) {
    int first = (int) readNumber(content, 1);
    if (first == 255) {
      return 0x7f00 + (int) readNumber(content, 2);
    }
    return first < 128 ? first : ((first - 128) << 8) + (int) readNumber(content, 1);
  }

  /** Reads an unsigned little-endian number of {@code length} bytes. */
  static long readNumber(ByteBuffer input, int length) {
    long value = 0;
    for (int index = 0; index < length; index++) {
      value |= (input.get() & 0xffL) << (8 * index);
    }
    return value;
  }

  private static ByteBuffer readSlice(ByteBuffer input, int length) {
    ByteBuffer slice = input.slice(input.position(), length);
    input.position(input.position() + length);
    return slice;
  }

  boolean isLast() {
    return (header & 1) != 0;
  }

  /** Appends a block that decodes to this block's literals. It is no larger than this block. */
  void writeLiteralBlock(ByteBuffer target) {
    boolean isCompressed = ((header >> 1) & 3) == COMPRESSED;
    int newHeader = isCompressed ? (header & 7) | ((literalSection.limit() + 1) << 3) : header;
    for (int index = 0; index < HEADER_BYTES; index++) {
      target.put((byte) (newHeader >> (8 * index)));
    }
    target.put(literalSection.duplicate());
    if (isCompressed) {
      target.put((byte) 0);
    }
  }
}
