package dev.stagewrite.store.chunk;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.unix.IntegerUnixChannelOption;

/**
 * Lets the kernel collect part of a large body before it wakes the event loop. Without it, a node
 * wakes for nearly every segment (journal/store-direct-io.md). NIO channels ignore the option.
 */
final class ReceiveWatermark {
  /** The level and the number are those of Linux on x86-64 and AArch64. */
  private static final ChannelOption<Integer> SO_RCVLOWAT =
      new IntegerUnixChannelOption("SO_RCVLOWAT", 1, 18);

  /** An older kernel may never report a socket whose receive window closes below the watermark. */
  private static final boolean IS_AT_LEAST_LINUX_5_10 =
      !System.getProperty("os.version").matches("([0-4]|5\\.\\d)\\..*");

  private static final int MAXIMUM_BYTES = 512 << 10;

  /** Covers the bytes that have left the socket, but wait for the rest of their TLS record. */
  private static final int MARGIN_BYTES = 64 << 10;

  private int currentBytes = 1;

  /** Is called after each read; the peer must still send at least {@code remainingBytes}. */
  void updateWatermark(Channel channel, long remainingBytes) {
    int bytes = (int) Math.max(1, Math.min(MAXIMUM_BYTES, remainingBytes - MARGIN_BYTES));
    if (IS_AT_LEAST_LINUX_5_10 && bytes != currentBytes && channel.isOpen()) {
      currentBytes = bytes;
      channel.config().setOption(SO_RCVLOWAT, bytes);
    }
  }
}
