package dev.stagewrite.cluster.http;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.coordinator.Coordinator;
import dev.stagewrite.core.ErrorCode;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.PemTrustOptions;
import io.vertx.ext.web.RoutingContext;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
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
  private static final long PROBE_INTERVAL_MILLIS = 500;

  /** The longest request timeout of a client. */
  private static final long SLOW_RESPONSE_TIMEOUT_MILLIS = 60_000;

  /** After forwarding has failed for this long, the standby takes over. */
  private static final long FAILURE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Failures that are further apart are not one outage. */
  private static final long FAILURE_GAP_NANOS = TimeUnit.SECONDS.toNanos(8);

  private final Coordinator coordinator;
  private final HttpClient client;

  /** Has its own connections, since slow requests can occupy all those of {@link #client}. */
  private final HttpClient probeClient;

  private @Nullable Outage outage;

  private record Outage(String activeName, long startNanos, long lastFailureNanos) {}

  private record Response(int statusCode, Buffer content) {}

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
    this.probeClient =
        vertx.createHttpClient(options, new PoolOptions().setHttp1MaxSize(CONNECTION_LIMIT));
  }

  boolean shouldForward(RoutingContext context) {
    return coordinator.getRole() == Coordinator.Role.STANDBY
        && context.request().getHeader(FORWARDED_HEADER) == null;
  }

  /**
   * Answers with the active coordinator's response, or with 503. It waits beyond {@code
   * responseTimeout} while that coordinator answers health probes: a takeover does not accelerate a
   * response that waits for a catalog or a store.
   */
  void forwardRequest(
      RoutingContext context, byte[] body, String activeName, Duration responseTimeout) {
    AtomicLong silenceStartNanos = new AtomicLong(System.nanoTime());
    long idleTimeoutMillis = Math.max(responseTimeout.toMillis(), SLOW_RESPONSE_TIMEOUT_MILLIS);
    Future<HttpClientRequest> pendingRequest =
        createOptions(context, activeName, idleTimeoutMillis)
            .map(
                options ->
                    options.setMethod(context.request().method()).setURI(context.request().uri()))
            .compose(client::request);
    Promise<Response> outcome = Promise.promise();
    pendingRequest
        .compose(request -> request.send(Buffer.buffer(body)))
        .compose(
            response ->
                response.body().map(content -> new Response(response.statusCode(), content)))
        .onSuccess(outcome::tryComplete)
        .onFailure(outcome::tryFail);
    long timerId =
        context
            .vertx()
            .setPeriodic(
                PROBE_INTERVAL_MILLIS,
                unused -> {
                  if (System.nanoTime() - silenceStartNanos.get() < responseTimeout.toNanos()) {
                    probeHealth(context, activeName)
                        .onSuccess(health -> silenceStartNanos.set(System.nanoTime()));
                  } else if (outcome.tryFail(
                      new TimeoutException(
                          "No response for " + responseTimeout.toMillis() + " ms"))) {
                    pendingRequest.onSuccess(HttpClientRequest::reset);
                  }
                });
    outcome
        .future()
        .onComplete(result -> context.vertx().cancelTimer(timerId))
        .onSuccess(
            response -> {
              endOutage();
              NodeServer.sendJsonContent(context, response.statusCode(), response.content());
            })
        .onFailure(
            failure -> {
              countFailure(activeName, silenceStartNanos.get(), failure);
              NodeServer.sendJson(
                  context,
                  503,
                  new Failure(
                      ErrorCode.FAILURE,
                      "This standby cannot reach the active coordinator "
                          + activeName
                          + ": "
                          + failure.getMessage()));
            });
  }

  private Future<Buffer> probeHealth(RoutingContext context, String activeName) {
    return createOptions(context, activeName, CONNECT_TIMEOUT_MILLIS)
        .compose(options -> probeClient.request(options.setURI("/_admin/health")))
        .compose(request -> request.send().compose(HttpClientResponse::body))
        .onSuccess(health -> endOutage());
  }

  /** Fails if {@code activeName} is not {@code host:port}. */
  private static Future<RequestOptions> createOptions(
      RoutingContext context, String activeName, long idleTimeoutMillis) {
    return Future.succeededFuture(activeName)
        .map(
            name ->
                new RequestOptions()
                    .setHost(name.substring(0, name.lastIndexOf(':')))
                    .setPort(Integer.parseInt(name.substring(name.lastIndexOf(':') + 1)))
                    .setConnectTimeout(CONNECT_TIMEOUT_MILLIS)
                    .setIdleTimeout(idleTimeoutMillis)
                    .putHeader("Authorization", context.request().getHeader("Authorization"))
                    .putHeader("Content-Type", "application/json")
                    .putHeader(FORWARDED_HEADER, "true"));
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
