package dev.stagewrite.exchange.block;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** The concatenated bytes of the extents of a {@link BlockFile}. */
final class ExtentStream extends InputStream {
  private final FileChannel channel;
  private final long[] offsets;
  private final long[] lengths;
  private int nextIndex;
  private long position;
  private long end;

  ExtentStream(Path path, long[] offsets, long[] lengths) throws IOException {
    this.channel = FileChannel.open(path);
    this.offsets = offsets;
    this.lengths = lengths;
  }

  @Override
  public int read() throws IOException {
    byte[] next = new byte[1];
    return read(next, 0, 1) < 0 ? -1 : next[0] & 0xff;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    while (position == end) {
      if (nextIndex == offsets.length) {
        return -1;
      }
      position = offsets[nextIndex];
      end = position + lengths[nextIndex++];
    }
    int count =
        channel.read(
            ByteBuffer.wrap(target, offset, (int) Math.min(length, end - position)), position);
    position += Math.max(0, count);
    return count;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
