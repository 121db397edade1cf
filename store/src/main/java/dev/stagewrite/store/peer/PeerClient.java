package dev.stagewrite.store.peer;

import dev.stagewrite.store.backend.Failures;
import io.netty.channel.epoll.EpollChannelOption;
import io.vertx.core.Future;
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
import java.util.List;
import java.util.stream.IntStream;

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
  private final List<String> authorizations;

  public PeerClient(Vertx vertx, Topology topology, PeerSecurity security, PeerPort port) {
    this.topology = topology;
    this.port = port;
    authorizations =
        IntStream.range(0, topology.getNodeCount())
            .mapToObj(node -> security.computeAuthorization(topology.getNodeCount(), node))
            .toList();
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
    return openRequest(nodeIndex, operation, groupIndex, "")
        .compose(
            request ->
                request
                    .idleTimeout(CALL_TIMEOUT_MILLIS)
                    .send(content)
                    .compose(PeerClient::readResponse));
  }

  /** Opens a request whose body and timeout are the caller's responsibility. */
  public Future<HttpClientRequest> openRequest(
      int nodeIndex, PeerOperation operation, int groupIndex, String argument) {
    return client.request(
        new RequestOptions()
            .setMethod(HttpMethod.POST)
            .setHost(topology.peers().get(nodeIndex).host())
            .setPort(port.getNumber(topology, nodeIndex))
            .setURI("/" + operation + "/" + groupIndex + "/" + argument)
            .setConnectTimeout(CONNECT_TIMEOUT_MILLIS)
            .putHeader(HttpHeaders.AUTHORIZATION, authorizations.get(nodeIndex)));
  }

  /** Returns the body of a 200 response, and fails for any other status. */
  public static Future<Buffer> readResponse(HttpClientResponse response) {
    return response
        .body()
        .compose(
            body ->
                response.statusCode() == 200
                    ? Future.succeededFuture(body)
                    : Future.failedFuture(
                        Failures.parseResponse(response.statusCode(), body.toString())));
  }
}
