package dev.stagewrite.store.peer;

import dev.stagewrite.store.admission.ConnectionLimiter;
import dev.stagewrite.store.admission.DescriptorBudget;
import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.backend.StoreException;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollChannelOption;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.ClientResolverConfig;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientConfig;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.impl.ConnectionBase;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/** Calls one port of the other nodes. */
public final class PeerClient {
  private static final int CONNECT_TIMEOUT_MILLIS = 3000;

  /** For this long, a call may neither send nor receive a byte. */
  private static final int CALL_TIMEOUT_MILLIS = 10_000;

  /**
   * The kernel ends a Raft connection whose bytes stay unacknowledged for this long. Only it can
   * tell a link that drops them from a slow link or disk.
   */
  private static final int RAFT_ACKNOWLEDGEMENT_TIMEOUT_MILLIS = 3000;

  /** A message is written in such parts, each of which counts as progress. */
  private static final int PART_BYTES = 128 << 10;

  private static final int MAXIMUM_CONNECTIONS_PER_PEER = 1024;

  /** Keeps socket buffers in the CPU cache. Unlike SO_SNDBUF, it does not limit bytes in flight. */
  private static final long UNSENT_LIMIT_BYTES = 256 << 10;

  /** Of all clients, because they share the descriptors of the process. */
  private static final AtomicInteger CONNECTION_COUNT = new AtomicInteger();

  /**
   * A peer can restart on another address. Vert.x would keep the old one for 5 minutes, whatever
   * the TTL of its DNS record. A lookup with the same result keeps the open connections.
   */
  private static final Duration ADDRESS_CACHE_DURATION = Duration.ofSeconds(5);

  private final HttpClient client;
  private final Topology topology;
  private final PeerPort port;
  private final TimeSource time;
  private final PeerAuthenticator authenticator;

  public PeerClient(
      Vertx vertx, Topology topology, PeerAuthenticator authenticator, PeerPort port) {
    this.topology = topology;
    this.port = port;
    time = TimeSource.of(vertx);
    this.authenticator = authenticator;
    PeerSecurity security = authenticator.getSecurity();
    HttpClientOptions options =
        new HttpClientOptions()
            .setConnectTimeout(CONNECT_TIMEOUT_MILLIS)
            .setMaxChunkSize(PeerServer.MAXIMUM_CHUNK_BYTES);
    if (security.certificate() != null) {
      options.setSsl(true).setTrustOptions(security.trust());
    }
    client =
        vertx
            .httpClientBuilder()
            .with(options)
            .with(
                new HttpClientConfig(options)
                    .setResolverConfig(
                        new ClientResolverConfig().setMaxKeepAlive(ADDRESS_CACHE_DURATION)))
            .with(new PoolOptions().setHttp1MaxSize(MAXIMUM_CONNECTIONS_PER_PEER))
            .withConnectHandler(connection -> configureConnection(connection, port))
            .build();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Adding a listener returns its own future.
  private static void configureConnection(HttpConnection connection, PeerPort port) {
    PeerServer.configureConnection(connection);
    Channel channel = ((ConnectionBase) connection).channel();
    channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, UNSENT_LIMIT_BYTES);
    if (port == PeerPort.RAFT) {
      channel
          .config()
          .setOption(EpollChannelOption.TCP_USER_TIMEOUT, RAFT_ACKNOWLEDGEMENT_TIMEOUT_MILLIS);
    }
    CONNECTION_COUNT.incrementAndGet();
    channel.closeFuture().addListener(unused -> CONNECTION_COUNT.decrementAndGet());
  }

  /** Sends {@code content} and returns the response body. */
  public Future<Buffer> callPeer(
      int nodeIndex, PeerOperation operation, int groupIndex, Buffer content) {
    return callPeer(nodeIndex, operation, groupIndex, content, Set.of());
  }

  /** Sends {@code content} with {@code options} and returns the response body. */
  public Future<Buffer> callPeer(
      int nodeIndex,
      PeerOperation operation,
      int groupIndex,
      Buffer content,
      Set<CallOption> options) {
    return openRequest(nodeIndex, operation, groupIndex, "")
        .compose(request -> sendMessage(request, content, options, () -> {}));
  }

  /**
   * Like {@link #callPeer}, but aborts the call if {@code cancellation} completes first, and runs
   * {@code progressListener} whenever a part of a successful response arrives.
   */
  public Future<Buffer> callPeerUntil(
      Future<?> cancellation,
      Runnable progressListener,
      int nodeIndex,
      PeerOperation operation,
      int groupIndex,
      Buffer content) {
    return openRequest(nodeIndex, operation, groupIndex, "")
        .compose(
            request -> {
              Future<Buffer> reply = sendMessage(request, content, Set.of(), progressListener);
              cancellation.onComplete(
                  unused -> {
                    if (!reply.isComplete()) {
                      abortRequest(request);
                    }
                  });
              return reply;
            });
  }

  private Future<Buffer> sendMessage(
      HttpClientRequest request,
      Buffer content,
      Set<CallOption> options,
      Runnable progressListener) {
    options.forEach(option -> request.putHeader(option.headerName, "true"));
    MessageChecksum.addHeader(request.headers(), MessageChecksum.computeChecksum(content));
    Promise<Buffer> result = Promise.promise();
    ProgressTimer timer =
        new ProgressTimer(
            time,
            CALL_TIMEOUT_MILLIS,
            () -> {
              if (result.tryFail(
                  Failures.createUnavailable("no response for " + CALL_TIMEOUT_MILLIS + " ms"))) {
                abortRequest(request);
              }
            });
    request
        .response()
        .compose(
            response -> {
              if (response.statusCode() == 200) {
                response.handler(
                    part -> {
                      timer.recordProgress();
                      progressListener.run();
                    });
              }
              return readResponse(response);
            })
        .andThen(unused -> timer.cancelTimer())
        .onComplete(result::tryComplete, result::tryFail);
    request
        .putHeader(HttpHeaders.CONTENT_LENGTH, Integer.toString(content.length()))
        .exceptionHandler(reportedByResponse -> {});
    int offset = 0;
    for (; content.length() - offset > PART_BYTES; offset += PART_BYTES) {
      request
          .write(content.slice(offset, offset + PART_BYTES))
          .onSuccess(unused -> timer.recordProgress());
    }
    request.end(content.slice(offset, content.length()));
    return result.future();
  }

  /** Closes the connection of an unfinished request and discards its unsent bytes. */
  public static void abortRequest(HttpClientRequest request) {
    ConnectionLimiter.abortConnection(request.connection());
  }

  /** Opens a request whose body and timeout are the caller's responsibility. */
  public Future<HttpClientRequest> openRequest(
      int nodeIndex, PeerOperation operation, int groupIndex, String argument) {
    RequestOptions options =
        new RequestOptions()
            .setMethod(HttpMethod.POST)
            .setHost(topology.peers().get(nodeIndex).host())
            .setPort(port.getNumber(topology, nodeIndex))
            .setURI("/" + operation + "/" + groupIndex + "/" + argument)
            .setConnectTimeout(CONNECT_TIMEOUT_MILLIS);
    try {
      options.putHeader(
          HttpHeaders.AUTHORIZATION, authenticator.createAuthorization(nodeIndex, operation));
    } catch (StoreException e) {
      return Future.failedFuture(e);
    }
    if (port == PeerPort.DATA
        && CONNECTION_COUNT.get() > DescriptorBudget.IDLE_OUTGOING_CONNECTIONS.getLimit()) {
      options.putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
    }
    return client.request(options);
  }

  /** Returns the body of a 200 response, and fails for any other status. */
  public static Future<Buffer> readResponse(HttpClientResponse response) {
    return response
        .body()
        .compose(
            body ->
                response.statusCode() == 200
                    ? Future.succeededFuture(
                        MessageChecksum.verifyContent(response.headers(), body))
                    : Future.failedFuture(
                        Failures.parseResponse(response.statusCode(), body.toString())));
  }
}
