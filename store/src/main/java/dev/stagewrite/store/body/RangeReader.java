package dev.stagewrite.store.body;

import static dev.stagewrite.store.body.BlockChecksums.BLOCK_BYTES;

import com.sun.nio.file.ExtendedOpenOption;
import dev.stagewrite.store.chunk.ChunkPool;
import dev.stagewrite.store.disk.DamagedFileException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Reads a range of a body file in order, and verifies each block. Methods block. */
final class RangeReader implements AutoCloseable {
  private final BodyRange range;
  private final FileChannel channel;

  /** Reads the blocks, whereas {@link #channel} reads their checksums. */
  private final FileChannel blockChannel;

  private final long blocksEndOffset;
  private long offset;

  RangeReader(Path path, BodyRange range, boolean usesDirectIo) throws IOException {
    this.range = range;
    offset = range.offset() - range.offset() % BLOCK_BYTES;
    blocksEndOffset =
        Math.min(range.body().sizeBytes(), roundUp(range.offset() + range.length(), BLOCK_BYTES));
    channel = FileChannel.open(path);
    try {
      blockChannel = usesDirectIo ? FileChannel.open(path, ExtendedOpenOption.DIRECT) : channel;
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  FileChannel getChannel() {
    return channel;
  }

  /** Returns the part of the range that {@link #readNext} has yet to return. */
  BodyRange getRemainder() {
    long endOffset = range.offset() + range.length();
    long startOffset = Math.min(endOffset, Math.max(offset, range.offset()));
    return new BodyRange(range.body(), startOffset, endOffset - startOffset);
  }

  /**
   * Makes the next verified bytes the remaining content of {@code buffer}, whose capacity is a
   * multiple of {@link BlockChecksums#BLOCK_BYTES}, and returns it.
   */
  ByteBuffer readNext(ByteBuffer buffer) throws IOException {
    int length = (int) Math.min(buffer.capacity(), blocksEndOffset - offset);
    // Direct I/O accepts only aligned lengths, and reads less at the end of the file.
    buffer.clear().limit((int) roundUp(length, ChunkPool.ALIGNMENT_BYTES));
    readFully(blockChannel, buffer, offset, length);
    BlockChecksums checksums = new BlockChecksums(range.body());
    checksums.addData(buffer);
    ByteBuffer actual = checksums.finishTrailer();
    ByteBuffer expected = ByteBuffer.allocate(actual.remaining());
    long blockIndex = offset / BLOCK_BYTES;
    readFully(
        channel, expected, range.body().sizeBytes() + blockIndex * Integer.BYTES, expected.limit());
    int mismatch = expected.mismatch(actual);
    if (mismatch >= 0) {
      throw new DamagedFileException(
          "checksum mismatch in block " + (blockIndex + mismatch / Integer.BYTES));
    }
    buffer
        .limit((int) Math.min(length, range.offset() + range.length() - offset))
        .position((int) Math.max(0, range.offset() - offset));
    offset += length;
    return buffer;
  }

  private static void readFully(FileChannel channel, ByteBuffer buffer, long offset, int length)
      throws IOException {
    while (buffer.position() < length) {
      if (channel.read(buffer, offset + buffer.position()) < 0) {
        throw new DamagedFileException("the file is truncated");
      }
    }
    buffer.position(0).limit(length);
  }

  private static long roundUp(long value, int unit) {
    return (value + unit - 1) / unit * unit;
  }

  @Override
  public void close() {
    try (channel) {
      blockChannel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
