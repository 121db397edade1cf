package dev.stagewrite.store.admission;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.vertx.core.Future;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.net.impl.ConnectionBase;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the connections of one listening port. At the limit, new connections wait in the kernel's
 * backlog, where they take no descriptor. Above two thirds of it, responses end their connections
 * and idle connections are closed, so that the backlog keeps moving. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Netty's futures here cannot fail.
public final class ConnectionLimiter {
  /** Stagewrite's client checks a connection before it reuses it after this time. */
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long IDLE_CHECK_INTERVAL_MILLIS = 500;

  /** Written on the connection's event loop. */
  private static final class Activity {
    volatile boolean hasRequest;
    volatile long idleSinceNanos;
    int requestCount;
  }

  private final int maximumCount;
  private final LongSupplier nanoClock;
  private final Map<Channel, Activity> connections = new ConcurrentHashMap<>();
  private volatile @Nullable Channel listener;

  public ConnectionLimiter(int maximumCount) {
    this(maximumCount, System::nanoTime);
  }

  ConnectionLimiter(int maximumCount, LongSupplier nanoClock) {
    this.maximumCount = maximumCount;
    this.nanoClock = nanoClock;
  }

  /** Counts a connection of the port. Vert.x exposes the listening socket only through one. */
  public void addConnection(HttpConnection connection) {
    Channel channel = getChannel(connection);
    if (listener == null) {
      monitorListener(channel.parent());
    }
    addChannel(channel);
  }

  /** Counts later connections when they are accepted, before a busy event loop sees them. */
  private synchronized void monitorListener(Channel channel) {
    if (listener != null) {
      return;
    }
    listener = channel;
    channel
        .pipeline()
        .addFirst(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object accepted) {
                context.fireChannelRead(accepted);
                addChannel((Channel) accepted);
              }
            });
    io.netty.util.concurrent.Future<?> checks =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                this::closeIdleConnections, 0, IDLE_CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    channel.closeFuture().addListener(unused -> checks.cancel(false));
  }

  private void addChannel(Channel channel) {
    Activity activity = new Activity();
    activity.idleSinceNanos = nanoClock.getAsLong();
    if (connections.putIfAbsent(channel, activity) == null) {
      channel
          .closeFuture()
          .addListener(
              unused -> {
                connections.remove(channel);
                updateListener();
              });
      updateListener();
    }
  }

  private void updateListener() {
    Channel channel = listener;
    if (channel == null || !channel.isOpen()) {
      return;
    }
    if (channel.eventLoop().inEventLoop()) {
      channel.config().setAutoRead(connections.size() < maximumCount);
    } else {
      channel.eventLoop().execute(this::updateListener);
    }
  }

  /** Keeps the connection of {@code request} open until {@code completion}. */
  public void trackRequest(HttpServerRequest request, Future<?> completion) {
    Activity activity = connections.get(getChannel(request.connection()));
    if (activity != null) {
      activity.requestCount++;
      activity.hasRequest = true;
      completion.onComplete(
          unused -> {
            activity.idleSinceNanos = nanoClock.getAsLong();
            activity.hasRequest = --activity.requestCount > 0;
          });
    }
  }

  /** Tells the client to close its connection, if the port has too many. */
  public void limitKeepAlive(HttpServerResponse response) {
    if (isNearLimit()) {
      response.putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
    }
  }

  public int getConnectionCount() {
    return connections.size();
  }

  private boolean isNearLimit() {
    return 3L * connections.size() > 2L * maximumCount;
  }

  private void closeIdleConnections() {
    if (isNearLimit()) {
      connections.forEach(
          (channel, activity) -> {
            if (isExpired(activity) && channel.isRegistered()) {
              channel.eventLoop().execute(() -> closeIfExpired(channel, activity));
            }
          });
    }
  }

  private void closeIfExpired(Channel channel, Activity activity) {
    if (isExpired(activity)) {
      abortChannel(channel);
    }
  }

  private boolean isExpired(Activity activity) {
    return !activity.hasRequest
        && nanoClock.getAsLong() - activity.idleSinceNanos >= IDLE_TIMEOUT_NANOS;
  }

  /**
   * Closes a connection and discards its unsent bytes. Vert.x would first wait until they are sent,
   * which a paused peer prevents for as long as it is paused.
   */
  public static void abortConnection(HttpConnection connection) {
    abortChannel(getChannel(connection));
  }

  private static void abortChannel(Channel channel) {
    ChannelHandlerContext context = channel.pipeline().firstContext();
    if (context != null) {
      context.close();
    }
  }

  static Channel getChannel(HttpConnection connection) {
    return ((ConnectionBase) connection).channel();
  }
}
