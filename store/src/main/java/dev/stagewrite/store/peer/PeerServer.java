package dev.stagewrite.store.peer;

import dev.stagewrite.store.admission.ConnectionLimiter;
import dev.stagewrite.store.admission.DescriptorBudget;
import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.backend.StoreException;
import dev.stagewrite.store.chunk.ChunkReceiver;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.impl.ConnectionBase;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Authenticates the requests of other nodes and passes them to a handler. */
public final class PeerServer {
  static final int MAXIMUM_CHUNK_BYTES = 512 * 1024;
  private static final int IDLE_TIMEOUT_SECONDS = 120;

  /** Only the four nodes that share a group with this one connect to its Raft port. */
  private static final int MAXIMUM_RAFT_CONNECTION_COUNT = 128;

  /** Four times the largest batch of log entries that Ratis sends. */
  private static final int MAXIMUM_MESSAGE_BYTES = 16 << 20;

  private static final Pattern PATH_PATTERN =
      Pattern.compile(
          Stream.of(PeerOperation.values())
              .map(PeerOperation::name)
              .collect(Collectors.joining("|", "/(", ")/([0-9]{1,9})/([0-9-]*)")));

  /** Serves authenticated requests. */
  public interface RequestHandler {
    /** Ends the response, or returns a failure for the server to send. */
    Future<Void> handleRequest(
        PeerOperation operation, int groupIndex, String argument, HttpServerRequest request);
  }

  private final Topology topology;
  private final PeerSecurity security;
  private final String host;
  private final RequestHandler handler;
  private final PeerAuthenticator authenticator;
  private final Map<PeerPort, ConnectionLimiter> limiters =
      Map.of(
          PeerPort.RAFT,
          new ConnectionLimiter(MAXIMUM_RAFT_CONNECTION_COUNT),
          PeerPort.DATA,
          new ConnectionLimiter(DescriptorBudget.INCOMING_PEER_CONNECTIONS.getLimit()));

  public PeerServer(
      Topology topology, PeerAuthenticator authenticator, String host, RequestHandler handler) {
    this.topology = topology;
    this.authenticator = authenticator;
    this.host = host;
    this.handler = handler;
    security = authenticator.getSecurity();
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
    ConnectionLimiter limiter = Objects.requireNonNull(limiters.get(port));
    return vertx
        .createHttpServer(options)
        .connectionHandler(connection -> configureServerConnection(connection, limiter))
        .requestHandler(request -> serveRequest(request, limiter))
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

  /** Counts a server's connection, and prepares it for large request bodies. */
  public static void configureServerConnection(
      HttpConnection connection, ConnectionLimiter limiter) {
    limiter.addConnection(connection);
    configureConnection(connection);
    ChunkReceiver.addTo(connection);
  }

  /** Prepares a connection for large messages. */
  static void configureConnection(HttpConnection connection) {
    // Netty reads at most 64 KiB per system call by default.
    ((ConnectionBase) connection)
        .channel()
        .config()
        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(1024, 4096, MAXIMUM_CHUNK_BYTES));
    // The request in progress receives the same failure.
    connection.exceptionHandler(failure -> {});
  }

  private void serveRequest(HttpServerRequest request, ConnectionLimiter limiter) {
    String authorization =
        Objects.requireNonNullElse(request.getHeader(HttpHeaders.AUTHORIZATION), "");
    if (!authenticator.hasValidToken(authorization)) {
      refuseRequest(
          request,
          403,
          "peer authentication failed: all nodes need the same STAGEWRITE_PEER_SECRET (by default AWS_SECRET_ACCESS_KEY), the same order of --peers and the same protocol version");
      return;
    }
    Matcher path = PATH_PATTERN.matcher(String.valueOf(request.path()));
    if (!path.matches()) {
      refuseRequest(
          request, 404, request.path() + " is not a peer operation; expected /OPERATION/GROUP/");
      return;
    }
    PeerOperation operation = PeerOperation.valueOf(path.group(1));
    try {
      if (operation.needsIdentity()) {
        authenticator.requireSameStore(authorization);
      }
    } catch (StoreException e) {
      refuseRequest(request, e.getStatus(), String.valueOf(e.getMessage()));
      return;
    }
    if (operation == PeerOperation.WRITE_BODY || checkMessageSize(request)) {
      request.response().headersEndHandler(unused -> limiter.limitKeepAlive(request.response()));
      limiter.trackRequest(
          request,
          Future.succeededFuture(Integer.parseInt(path.group(2)))
              .compose(
                  groupIndex ->
                      handler.handleRequest(operation, groupIndex, path.group(3), request))
              .onFailure(failure -> sendFailure(request, Failures.convertFailure(failure))));
    }
  }

  /** Returns the verified content of {@code request}. */
  public static Future<Buffer> readMessage(HttpServerRequest request) {
    return request.body().map(content -> MessageChecksum.verifyContent(request.headers(), content));
  }

  /** Passes the verified content of {@code request} to {@code call}, and sends its result. */
  public static Future<Void> serveMessage(
      HttpServerRequest request, Function<Buffer, Future<Buffer>> call) {
    return readMessage(request)
        .compose(call)
        .compose(
            reply -> {
              MessageChecksum.addHeader(
                  request.response().headers(), MessageChecksum.computeChecksum(reply));
              return request.response().end(reply);
            });
  }

  /** Returns whether the message may be read into memory, and refuses it otherwise. */
  private static boolean checkMessageSize(HttpServerRequest request) {
    if (request.headers().contains(HttpHeaders.TRANSFER_ENCODING)) {
      refuseRequest(request, 411, "a message needs a Content-Length");
      return false;
    }
    String length = request.getHeader(HttpHeaders.CONTENT_LENGTH);
    if (length != null && Long.parseLong(length) > MAXIMUM_MESSAGE_BYTES) {
      refuseRequest(
          request,
          413,
          "the message has " + length + " bytes; the limit is " + MAXIMUM_MESSAGE_BYTES);
      return false;
    }
    return true;
  }

  /** Closes the connection, so that the request's body is not read. */
  private static void refuseRequest(HttpServerRequest request, int status, String message) {
    request
        .response()
        .setStatusCode(status)
        .end(message)
        .onComplete(unused -> request.connection().close());
  }

  private static void sendFailure(HttpServerRequest request, StoreException failure) {
    if (request.response().headWritten()) {
      request.connection().close();
    } else if (!request.response().closed()) {
      request.response().setStatusCode(Failures.getPeerStatus(failure)).end(failure.getMessage());
    }
  }
}
