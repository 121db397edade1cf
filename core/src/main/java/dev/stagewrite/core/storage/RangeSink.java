package dev.stagewrite.core.storage;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** Receives the bytes of a ranged read. A retry delivers the same positions again. */
@FunctionalInterface
public interface RangeSink {
  /**
   * Consumes {@code data}, which starts at {@code position} of the object and is valid only during
   * the call.
   */
  void write(long position, ByteBuffer data) throws IOException;

  /** Returns a sink that writes each byte at the same position of a file. */
  static RangeSink of(FileChannel channel) {
    return (position, data) -> {
      for (long next = position; data.hasRemaining(); ) {
        next += channel.write(data, next);
      }
    };
  }

  /**
   * Consumes a range of {@code location} from {@code input}. Throws an {@link IOException} only for
   * a failure of {@code input}.
   */
  default void copyStream(InputStream input, Location location, long offset, long length)
      throws IOException {
    byte[] buffer = new byte[(int) Math.min(length, 128 << 10)];
    for (long position = offset; position < offset + length; position += buffer.length) {
      int count = (int) Math.min(buffer.length, offset + length - position);
      if (input.readNBytes(buffer, 0, count) < count) {
        throw new EOFException("The range is truncated");
      }
      try {
        write(position, ByteBuffer.wrap(buffer, 0, count));
      } catch (IOException e) {
        throw new StagewriteException(
            ErrorCode.FAILURE, "Cannot store the bytes read from " + location + ": " + e, e);
      }
    }
  }
}
