package dev.stagewrite.parquet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;

/** Reads local files for decoders, in which an {@link IOException} means malformed content. */
public final class ChannelReads {
  private ChannelReads() {}

  /**
   * Like {@link FileChannel#read(ByteBuffer, long)}.
   *
   * @throws UncheckedIOException if the read fails, which says nothing about the content
   */
  public static int readBytes(FileChannel channel, ByteBuffer target, long offset)
      throws ClosedChannelException {
    try {
      return channel.read(target, offset);
    } catch (ClosedChannelException e) {
      throw e;
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read a local file at offset " + offset + ": " + e, e);
    }
  }
}
