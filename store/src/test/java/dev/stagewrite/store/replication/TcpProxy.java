package dev.stagewrite.store.replication;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Forwards a loopback port to another, and can hold all traffic as a partition or a paused peer
 * does.
 */
public final class TcpProxy implements AutoCloseable {
  private final ServerSocket listener;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final AtomicLong copiedBytes = new AtomicLong();
  private final AtomicLong idleAtNanos = new AtomicLong(System.nanoTime());
  private volatile long bytesPerSecond = Long.MAX_VALUE;
  private volatile boolean isBlocked;
  private volatile int maximumReadBytes = Integer.MAX_VALUE;
  private final AtomicReference<String> damagedText = new AtomicReference<>();

  private interface Task {
    void run() throws IOException, InterruptedException;
  }

  /** {@code port} is 0 for any free port. */
  public TcpProxy(int port, int targetPort) throws IOException {
    listener = new ServerSocket(port, 512, InetAddress.getLoopbackAddress());
    startThread(
        () -> {
          while (true) {
            Socket client = listener.accept();
            Socket target = new Socket();
            sockets.addAll(List.of(client, target));
            Runnable closeBoth = () -> closeSockets(List.of(client, target));
            startThread(
                () -> {
                  target.connect(
                      new InetSocketAddress(InetAddress.getLoopbackAddress(), targetPort));
                  startThread(() -> copyBytes(target, client), closeBoth);
                  copyBytes(client, target);
                },
                closeBoth);
          }
        },
        () -> closeSockets(sockets));
  }

  public int getPort() {
    return listener.getLocalPort();
  }

  /** Bytes that were held are delivered late, once the proxy is unblocked. */
  public void setBlocked(boolean blocked) {
    isBlocked = blocked;
  }

  /** Makes all connections share one rate, in both directions. */
  public void limitRate(long newBytesPerSecond) {
    bytesPerSecond = newBytesPerSecond;
  }

  /** Makes a connection that carries more than {@code sizeBytes} at once stall, and then fail. */
  void limitMessageSize(int sizeBytes) {
    maximumReadBytes = sizeBytes;
  }

  public long getCopiedBytes() {
    return copiedBytes.get();
  }

  private void waitForLink(int sizeBytes) throws InterruptedException {
    copiedBytes.addAndGet(sizeBytes);
    long transitNanos = TimeUnit.SECONDS.toNanos(sizeBytes) / bytesPerSecond;
    long nowNanos = System.nanoTime();
    TimeUnit.NANOSECONDS.sleep(
        idleAtNanos.updateAndGet(idleAt -> Math.max(idleAt, nowNanos) + transitNanos) - nowNanos);
  }

  /** Changes one bit of the next occurrence of {@code text}. */
  void damageText(String text) {
    damagedText.set(text);
  }

  boolean isDamagePending() {
    return damagedText.get() != null;
  }

  private void copyBytes(Socket source, Socket destination)
      throws IOException, InterruptedException {
    destination.setTcpNoDelay(true);
    byte[] buffer = new byte[64 << 10];
    for (int count; (count = source.getInputStream().read(buffer)) >= 0; ) {
      while (isBlocked && !listener.isClosed()) {
        Thread.sleep(10);
      }
      if (count > maximumReadBytes) {
        Thread.sleep(600);
        return;
      }
      waitForLink(count);
      String text = damagedText.get();
      int index =
          text == null
              ? -1
              : new String(buffer, 0, count, StandardCharsets.ISO_8859_1).indexOf(text);
      if (index >= 0 && damagedText.compareAndSet(text, null)) {
        buffer[index] ^= 1;
      }
      destination.getOutputStream().write(buffer, 0, count);
    }
  }

  private void closeSockets(Collection<Socket> closing) {
    for (Socket socket : closing) {
      sockets.remove(socket);
      try {
        socket.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static void startThread(Task task, Runnable cleanup) {
    Thread thread =
        new Thread(
            () -> {
              try {
                task.run();
              } catch (IOException | InterruptedException e) {
                // A closed socket ends the task.
              } finally {
                cleanup.run();
              }
            },
            "tcp-proxy");
    thread.setDaemon(true);
    thread.start();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
