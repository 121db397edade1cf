package dev.stagewrite.cluster.http;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.coordinator.Coordinator;
import dev.stagewrite.core.ErrorCode;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.PemTrustOptions;
import io.vertx.ext.web.RoutingContext;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes the requests that reach a standby to the active coordinator. Thread-safe. */
final class RequestForwarder {
  /** Marks a forwarded request, which is not forwarded again. */
  private static final String FORWARDED_HEADER = "Stagewrite-Forwarded";

  private static final Logger LOGGER = LoggerFactory.getLogger(RequestForwarder.class);
  private static final long CONNECT_TIMEOUT_MILLIS = 2000;
  private static final int CONNECTION_LIMIT = 512;

  /** After forwarding has failed for this long, the standby takes over. */
  private static final long FAILURE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Failures that are further apart are not one outage. */
  private static final long FAILURE_GAP_NANOS = TimeUnit.SECONDS.toNanos(8);

  private final Coordinator coordinator;
  private final HttpClient client;
  private @Nullable Outage outage;

  private record Outage(String activeName, long startNanos, long lastFailureNanos) {}

  /**
   * All coordinators use TLS or none does. {@code trustedCertificates} is as in {@link
   * ClusterAccess}.
   */
  RequestForwarder(
      Coordinator coordinator, Vertx vertx, boolean isSecure, @Nullable Path trustedCertificates) {
    HttpClientOptions options = new HttpClientOptions().setSsl(isSecure);
    if (trustedCertificates != null) {
      options.setTrustOptions(new PemTrustOptions().addCertPath(trustedCertificates.toString()));
    }
    this.coordinator = coordinator;
    this.client =
        vertx.createHttpClient(options, new PoolOptions().setHttp1MaxSize(CONNECTION_LIMIT));
  }

  boolean shouldForward(RoutingContext context) {
    return coordinator.getRole() == Coordinator.Role.STANDBY
        && context.request().getHeader(FORWARDED_HEADER) == null;
  }

  /** Answers with the active coordinator's response, or with 503. */
  void forwardRequest(
      RoutingContext context, byte[] body, String activeName, Duration responseTimeout) {
    long startNanos = System.nanoTime();
    Future.succeededFuture(activeName)
        .map(
            name ->
                new RequestOptions()
                    .setMethod(context.request().method())
                    .setHost(name.substring(0, name.lastIndexOf(':')))
                    .setPort(Integer.parseInt(name.substring(name.lastIndexOf(':') + 1)))
                    .setURI(context.request().uri())
                    .setConnectTimeout(CONNECT_TIMEOUT_MILLIS)
                    .setIdleTimeout(responseTimeout.toMillis())
                    .putHeader("Authorization", context.request().getHeader("Authorization"))
                    .putHeader("Content-Type", "application/json")
                    .putHeader(FORWARDED_HEADER, "true"))
        .compose(client::request)
        .compose(request -> request.send(Buffer.buffer(body)))
        .compose(
            response ->
                response
                    .body()
                    .onSuccess(
                        content -> {
                          endOutage();
                          NodeServer.sendJsonContent(context, response.statusCode(), content);
                        }))
        .onFailure(
            failure -> {
              countFailure(activeName, startNanos, failure);
              NodeServer.sendJson(
                  context,
                  503,
                  new Failure(
                      ErrorCode.FAILURE,
                      "This standby cannot reach the active coordinator "
                          + activeName
                          + ": "
                          + failure));
            });
  }

  private synchronized void endOutage() {
    outage = null;
  }

  private synchronized void countFailure(String activeName, long startNanos, Throwable failure) {
    long nowNanos = System.nanoTime();
    if (outage == null
        || !outage.activeName().equals(activeName)
        || nowNanos - outage.lastFailureNanos() > FAILURE_GAP_NANOS) {
      LOGGER.warn("Cannot forward requests to coordinator={}: {}", activeName, failure.toString());
      outage = new Outage(activeName, startNanos, nowNanos);
      return;
    }
    outage = new Outage(activeName, outage.startNanos(), nowNanos);
    if (nowNanos - outage.startNanos() >= FAILURE_TIMEOUT_NANOS) {
      coordinator.requestTakeover();
    }
  }
}
