package dev.stagewrite.core.storage;

import java.io.IOException;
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
}
