package dev.stagewrite.store.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.store.backend.StoreException;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.impl.ConnectionBase;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.Objects;

/** Authenticates the requests of other nodes and passes them to a handler. */
public final class PeerServer {
  static final int MAXIMUM_CHUNK_BYTES = 512 * 1024;
  private static final int IDLE_TIMEOUT_SECONDS = 120;

  /** Serves authenticated requests. */
  public interface RequestHandler {
    /** Ends the response, or returns a failure for the server to send. */
    Future<Void> handleRequest(
        Operation operation, int groupIndex, String argument, HttpServerRequest request);
  }

  private final Topology topology;
  private final PeerSecurity security;
  private final String host;
  private final RequestHandler handler;
  private final byte[] expectedAuthorization;

  public PeerServer(Topology topology, PeerSecurity security, String host, RequestHandler handler) {
    this.topology = topology;
    this.security = security;
    this.host = host;
    this.handler = handler;
    expectedAuthorization =
        security
            .computeAuthorization(topology.getNodeCount(), topology.nodeIndex())
            .getBytes(UTF_8);
  }

  /** Serves {@code port} on the calling context. A single node binds nothing. */
  public Future<Void> bindPort(Vertx vertx, PeerPort port) {
    if (topology.getNodeCount() == 1) {
      return Future.succeededFuture();
    }
    HttpServerOptions options =
        new HttpServerOptions()
            .setHttp2ClearTextEnabled(false)
            .setMaxChunkSize(MAXIMUM_CHUNK_BYTES)
            .setIdleTimeout(IDLE_TIMEOUT_SECONDS);
    if (security.certificate() != null) {
      options.setSsl(true).setKeyCertOptions(security.certificate());
    }
    int number = port.getNumber(topology, topology.nodeIndex());
    return vertx
        .createHttpServer(options)
        .connectionHandler(PeerServer::configureConnection)
        .requestHandler(this::serveRequest)
        .listen(number, host)
        .recover(
            failure ->
                Future.failedFuture(
                    new IOException(
                        "cannot bind peer port "
                            + host
                            + ":"
                            + number
                            + ": "
                            + failure.getMessage(),
                        failure)))
        .mapEmpty();
  }

  /** Prepares a connection for large bodies. */
  public static void configureConnection(HttpConnection connection) {
    // Netty reads at most 64 KiB per system call by default.
    ((ConnectionBase) connection)
        .channel()
        .config()
        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(1024, 4096, MAXIMUM_CHUNK_BYTES));
    // The request in progress receives the same failure.
    connection.exceptionHandler(failure -> {});
  }

  private void serveRequest(HttpServerRequest request) {
    String authorization =
        Objects.requireNonNullElse(request.getHeader(HttpHeaders.AUTHORIZATION), "");
    if (!MessageDigest.isEqual(expectedAuthorization, authorization.getBytes(UTF_8))) {
      request
          .response()
          .setStatusCode(403)
          .end(
              "peer authentication failed: all nodes need the same AWS_SECRET_ACCESS_KEY, the same order of --peers and the same protocol version")
          .onComplete(unused -> request.connection().close());
      return;
    }
    Future.succeededFuture(request.path().split("/", 4))
        .compose(
            parts ->
                handler.handleRequest(
                    Operation.valueOf(parts[1]), Integer.parseInt(parts[2]), parts[3], request))
        .onFailure(failure -> sendFailure(request, Failures.convertFailure(failure)));
  }

  private static void sendFailure(HttpServerRequest request, StoreException failure) {
    if (request.response().headWritten()) {
      request.connection().close();
    } else if (!request.response().closed()) {
      request.response().setStatusCode(failure.getStatus()).end(failure.getMessage());
    }
  }
}
