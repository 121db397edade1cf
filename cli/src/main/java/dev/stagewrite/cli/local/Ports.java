package dev.stagewrite.cli.local;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Chooses free loopback ports. */
public final class Ports {
  // Below the ephemeral ranges of Linux and macOS, so no outgoing connection takes the port of a
  // stopped node.
  private static final int FIRST_PORT = 10_000;
  private static final int PORT_LIMIT = 32_000;
  private static final int ATTEMPT_LIMIT = 100;

  private Ports() {}

  /** Returns the first of {@code count} consecutive ports that are free now. */
  public static int findFreeRange(int count) {
    for (int attempt = 0; attempt < ATTEMPT_LIMIT && count < PORT_LIMIT - FIRST_PORT; attempt++) {
      int first = ThreadLocalRandom.current().nextInt(FIRST_PORT, PORT_LIMIT - count);
      if (IntStream.range(first, first + count).allMatch(Ports::isFree)) {
        return first;
      }
    }
    throw StagewriteException.of(
        ErrorCode.FAILURE,
        "No %d consecutive free ports between %d and %d",
        count,
        FIRST_PORT,
        PORT_LIMIT);
  }

  private static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException e) {
      return false;
    }
  }
}
