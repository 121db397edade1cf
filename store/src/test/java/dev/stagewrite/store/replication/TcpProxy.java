package dev.stagewrite.store.replication;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Forwards a loopback port. While blocked it holds all bytes, like a partition or a paused process.
 */
final class TcpProxy implements AutoCloseable {
  private final ServerSocket listener;
  private final int targetPort;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private boolean blocked;

  TcpProxy(int port, int targetPort) throws IOException {
    this.targetPort = targetPort;
    listener = new ServerSocket(port, 512, InetAddress.getLoopbackAddress());
    executor.submit(this::acceptConnections);
  }

  synchronized void setBlocked(boolean value) {
    blocked = value;
    notifyAll();
  }

  private synchronized void waitWhileBlocked() throws InterruptedException {
    while (blocked) {
      wait();
    }
  }

  private Void acceptConnections() throws IOException {
    while (true) {
      Socket client = listener.accept();
      executor.submit(() -> forwardConnection(client));
    }
  }

  private Void forwardConnection(Socket client) throws IOException, InterruptedException {
    try (client;
        Socket server = new Socket()) {
      sockets.addAll(List.of(client, server));
      waitWhileBlocked();
      server.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), targetPort));
      executor.submit(() -> copyBytes(server, client));
      return copyBytes(client, server);
    }
  }

  private Void copyBytes(Socket source, Socket target) throws IOException, InterruptedException {
    try (source;
        target) {
      target.setTcpNoDelay(true);
      byte[] buffer = new byte[65536];
      for (int length; (length = source.getInputStream().read(buffer)) >= 0; ) {
        waitWhileBlocked();
        target.getOutputStream().write(buffer, 0, length);
      }
      return null;
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    executor.shutdownNow();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
