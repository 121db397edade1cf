package dev.stagewrite.store;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Consecutive free loopback ports for the nodes of a local cluster. It binds the UDP ports of the
 * same numbers, so that no other reservation on this machine takes a port whose node is down.
 */
public final class PortReservation implements AutoCloseable {
  // Below the ephemeral ranges of Linux and macOS, so no outgoing connection takes the port of a
  // stopped node.
  private static final int FIRST_PORT = 10_000;
  private static final int PORT_LIMIT = 32_000;
  private static final int ATTEMPT_LIMIT = 100;

  private final List<DatagramSocket> sockets = new ArrayList<>();

  /** Reserves {@code count} ports. */
  public PortReservation(int count) throws IOException {
    for (int attempt = 0; attempt < ATTEMPT_LIMIT && count < PORT_LIMIT - FIRST_PORT; attempt++) {
      if (reservePorts(
          ThreadLocalRandom.current().nextInt(FIRST_PORT, PORT_LIMIT - count), count)) {
        return;
      }
    }
    throw new IOException(
        "No %d consecutive free ports between %d and %d".formatted(count, FIRST_PORT, PORT_LIMIT));
  }

  public int getFirstPort() {
    return sockets.get(0).getLocalPort();
  }

  private boolean reservePorts(int firstPort, int count) throws IOException {
    InetAddress address = InetAddress.getLoopbackAddress();
    try {
      for (int port = firstPort; port < firstPort + count; port++) {
        sockets.add(new DatagramSocket(port, address));
        new ServerSocket(port, 1, address).close();
      }
      return true;
    } catch (BindException e) {
      close();
      return false;
    }
  }

  @Override
  public void close() {
    sockets.forEach(DatagramSocket::close);
    sockets.clear();
  }
}
