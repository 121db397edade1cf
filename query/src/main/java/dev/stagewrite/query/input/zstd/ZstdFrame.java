package dev.stagewrite.query.input.zstd;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.zip.DataFormatException;

/**
 * A zstd frame that is decoded in two steps: the zstd library decompresses the result of {@link
 * #writeLiteralFrame}, and {@link #decodeContent} executes the sequences.
 */
public final class ZstdFrame {
  /** The index in the output array at which the content starts. */
  public static final int CONTENT_START = SequenceDecoder.CONTENT_START;

  private static final long MAGIC_NUMBER = 0xfd2fb528L;
  private static final int SINGLE_SEGMENT_FLAG = 0x20;

  /** The reserved bit, the checksum flag and the size of a dictionary id. */
  private static final int UNSUPPORTED_FLAGS = 0x0f;

  /** The magic number, no flags, and a window of 128 KiB. No frame has a shorter header. */
  private static final byte[] LITERAL_FRAME_HEADER = {
    0x28, (byte) 0xb5, 0x2f, (byte) 0xfd, 0, 0x38
  };

  private final List<Block> blocks = new ArrayList<>();
  private final int contentBytes;
  private long literalCount;
  private long sequenceCount;
  private long sequenceBytes;
  private int maximumInputBytes;

  private ZstdFrame(int contentBytes) {
    this.contentBytes = contentBytes;
  }

  /**
   * Reads the headers in {@code source}, which must stay unchanged while the result is in use. The
   * result is empty unless {@code source} is one well-formed frame without a checksum or a
   * dictionary, whose window is at most 2 MiB.
   */
  public static Optional<ZstdFrame> parseFrame(ByteBuffer source, int contentBytes) {
    ByteBuffer input = source.slice();
    ZstdFrame frame = new ZstdFrame(contentBytes);
    try {
      int maximumBlockBytes =
          (int) Math.min(readWindowBytes(input, contentBytes), Block.MAXIMUM_BYTES);
      Block block;
      do {
        block = Block.readBlock(input, maximumBlockBytes);
        frame.addBlock(block);
      } while (!block.isLast());
    } catch (DataFormatException
        | BufferUnderflowException
        | IndexOutOfBoundsException
        | IllegalArgumentException e) {
      return Optional.empty();
    }
    return input.hasRemaining() || frame.literalCount > contentBytes
        ? Optional.empty()
        : Optional.of(frame);
  }

  /** Reads the frame header, which must be supported and agree with {@code contentBytes}. */
  private static long readWindowBytes(ByteBuffer input, int contentBytes)
      throws DataFormatException {
    long magicNumber = Block.readNumber(input, 4);
    int descriptor = (int) Block.readNumber(input, 1);
    if (magicNumber != MAGIC_NUMBER || (descriptor & UNSUPPORTED_FLAGS) != 0) {
      throw new DataFormatException(
          "a frame has magic number " + magicNumber + " and descriptor " + descriptor);
    }
    boolean isSingleSegment = (descriptor & SINGLE_SEGMENT_FLAG) != 0;
    long windowBytes = contentBytes;
    if (!isSingleSegment) {
      long window = Block.readNumber(input, 1);
      windowBytes = (8 + (window & 7)) << (7 + (window >> 3));
    }
    int sizeFlag = descriptor >> 6;
    long statedBytes =
        sizeFlag == 0 && !isSingleSegment
            ? contentBytes
            : Block.readNumber(input, 1 << sizeFlag) + (sizeFlag == 1 ? 256 : 0);
    if (statedBytes != contentBytes
        || windowBytes > Integer.MAX_VALUE
        || Math.min(windowBytes, contentBytes) > 1 << OffsetHistory.VALUE_BITS) {
      throw new DataFormatException(
          "a frame has size " + statedBytes + " and window " + windowBytes);
    }
    return windowBytes;
  }

  private void addBlock(Block block) {
    blocks.add(block);
    literalCount += block.literalCount();
    sequenceCount += block.sequenceCount();
    sequenceBytes += block.sequenceSection().limit();
    maximumInputBytes =
        Math.max(maximumInputBytes, block.literalCount() + block.sequenceSection().limit());
  }

  public int getLiteralCount() {
    return (int) literalCount;
  }

  /** Returns the minimum length of the array for {@link #decodeContent}. */
  public long getOutputLength() {
    return SequenceDecoder.computeArrayLength(contentBytes, maximumInputBytes);
  }

  /**
   * Returns whether {@link #decodeContent} is expected to be faster than the library. The sequences
   * must be short. They must also be many, or take under 4 bits each, which means that they repeat
   * one offset.
   */
  public boolean isFasterThanLibrary() {
    return contentBytes <= 11 * sequenceCount
        && literalCount <= 3 * sequenceCount
        && sequenceCount >= (2 * sequenceBytes < sequenceCount ? 4_000 : 100_000);
  }

  /**
   * Appends a frame that decompresses to this frame's literals. It is no larger than this frame.
   */
  public void writeLiteralFrame(ByteBuffer target) {
    target.put(LITERAL_FRAME_HEADER);
    blocks.forEach(block -> block.writeLiteralBlock(target));
  }

  /**
   * Writes the content to {@code output} from {@link #CONTENT_START}, and uses the rest as scratch
   * space. Returns false if the frame is malformed or has an offset of 2 MiB minus 3 bytes or more.
   */
  public boolean decodeContent(ByteBuffer literals, byte[] output) {
    Objects.checkFromIndexSize(0, getOutputLength(), output.length);
    SequenceDecoder decoder = new SequenceDecoder(output, contentBytes);
    try {
      for (Block block : blocks) {
        decoder.decodeBlock(block, literals);
      }
    } catch (DataFormatException e) {
      return false;
    }
    return decoder.isContentComplete();
  }
}
