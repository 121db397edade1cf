package dev.stagewrite.store.peer;

import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.backend.StoreException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.epoll.EpollChannelOption;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.impl.ConnectionBase;
import java.util.Set;

/** Calls one port of the other nodes. */
public final class PeerClient {
  private static final int CONNECT_TIMEOUT_MILLIS = 3000;
  private static final int CALL_TIMEOUT_MILLIS = 10_000;
  private static final int MAXIMUM_CONNECTIONS_PER_PEER = 1024;

  /** Keeps socket buffers in the CPU cache. Unlike SO_SNDBUF, it does not limit bytes in flight. */
  private static final long UNSENT_LIMIT_BYTES = 256 << 10;

  private final HttpClient client;
  private final Topology topology;
  private final PeerPort port;
  private final Vertx vertx;
  private final PeerAuthenticator authenticator;

  public PeerClient(
      Vertx vertx, Topology topology, PeerAuthenticator authenticator, PeerPort port) {
    this.topology = topology;
    this.port = port;
    this.vertx = vertx;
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
            .with(new PoolOptions().setHttp1MaxSize(MAXIMUM_CONNECTIONS_PER_PEER))
            .withConnectHandler(PeerClient::configureConnection)
            .build();
  }

  private static void configureConnection(HttpConnection connection) {
    PeerServer.configureConnection(connection);
    ((ConnectionBase) connection)
        .channel()
        .config()
        .setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, UNSENT_LIMIT_BYTES);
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
        .compose(
            request -> {
              options.forEach(option -> request.putHeader(option.headerName, "true"));
              MessageChecksum.addHeader(
                  request.headers(), MessageChecksum.computeChecksum(content));
              return limitDuration(request, request.send(content))
                  .compose(response -> limitDuration(request, readResponse(response)));
            });
  }

  private <T> Future<T> limitDuration(HttpClientRequest request, Future<T> step) {
    Promise<T> result = Promise.promise();
    long timerId =
        vertx.setTimer(
            CALL_TIMEOUT_MILLIS,
            unused -> {
              if (result.tryFail(
                  Failures.createUnavailable("no response for " + CALL_TIMEOUT_MILLIS + " ms"))) {
                abortRequest(request);
              }
            });
    step.andThen(unused -> vertx.cancelTimer(timerId))
        .onComplete(result::tryComplete, result::tryFail);
    return result.future();
  }

  /**
   * Closes the connection of an unfinished request and discards its unsent bytes. Vert.x would
   * first wait until they are sent, which a paused peer prevents for as long as it is paused.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The futures of the request report the close.
  public static void abortRequest(HttpClientRequest request) {
    ChannelHandlerContext context =
        ((ConnectionBase) request.connection()).channel().pipeline().firstContext();
    if (context != null) {
      context.close();
    }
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
