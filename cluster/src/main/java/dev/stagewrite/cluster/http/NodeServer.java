package dev.stagewrite.cluster.http;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.coordinator.JobLimitException;
import dev.stagewrite.cluster.coordinator.NotActiveException;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.UserAccessException;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.ext.web.Route;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** The HTTP server of a coordinator or a worker: authentication, TLS, health and metrics. */
final class NodeServer implements AutoCloseable {
  private static final int ACCEPT_BACKLOG = 4096;
  private final ServerSettings settings;
  private final int eventLoopCount;
  private final Vertx vertx;
  private final Router router;
  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final List<Runnable> scrapeListeners = new ArrayList<>();
  private volatile int port;

  /** Whether a node can do its work, with a value that serializes to a JSON object. */
  record Health(boolean isReady, Object details) {}

  NodeServer(ServerSettings settings, int eventLoopCount, Supplier<Health> health) {
    this(settings, UserDirectory.EMPTY, eventLoopCount, health);
  }

  NodeServer(
      ServerSettings settings, UserDirectory users, int eventLoopCount, Supplier<Health> health) {
    this.settings = settings;
    this.eventLoopCount = eventLoopCount;
    this.vertx =
        Vertx.vertx(
            new VertxOptions()
                .setEventLoopPoolSize(eventLoopCount)
                .setUseDaemonThread(true)
                .setFileSystemOptions(
                    new FileSystemOptions()
                        .setClassPathResolvingEnabled(false)
                        .setFileCachingEnabled(false)));
    this.router = Router.router(vertx);
    new JvmMemoryMetrics().bindTo(registry);
    new JvmThreadMetrics().bindTo(registry);
    new ProcessorMetrics().bindTo(registry);
    if (settings.certificate() != null) {
      long expirySeconds = readCertificateExpiry(settings.certificate()).getEpochSecond();
      addGauge(
          "tls.certificate.expiry.timestamp.seconds",
          "When the first certificate of this node's chain expires",
          () -> expirySeconds);
    }
    router.route().handler(new Authenticator(new Credentials(settings, users)));
    // A probe of Kubernetes or a load balancer has no credential.
    addGetRoute(RouteRight.PUBLIC, "/healthz")
        .handler(
            context -> context.response().setStatusCode(health.get().isReady() ? 200 : 503).end());
    addGetRoute(RouteRight.OBSERVE, "/_admin/health")
        .handler(
            context -> {
              Health current = health.get();
              sendJson(context, current.isReady() ? 200 : 503, current.details());
            });
    addGetRoute(RouteRight.MONITOR, "/_admin/metrics")
        .blockingHandler(
            context ->
                context
                    .response()
                    .putHeader("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
                    .end(scrapeMetrics()),
            false);
  }

  private static Instant readCertificateExpiry(Path chain) {
    try (InputStream input = Files.newInputStream(chain)) {
      return CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
          .map(certificate -> ((X509Certificate) certificate).getNotAfter().toInstant())
          .min(Comparator.naturalOrder())
          .orElseThrow(() -> new CertificateException("it has no certificate"));
    } catch (IOException | CertificateException e) {
      throw new StagewriteException(
          ErrorCode.INVALID_INPUT,
          "Cannot read STAGEWRITE_TLS_CERTIFICATE=" + chain + ": " + e.getMessage(),
          e);
    }
  }

  static void sendJson(RoutingContext context, int statusCode, Object value) {
    sendJsonContent(context, statusCode, Buffer.buffer(Json.encodeValue(value)));
  }

  /** Does nothing if the request has been answered. */
  static void sendJsonContent(RoutingContext context, int statusCode, Buffer content) {
    synchronized (context) {
      if (!context.response().ended()) {
        context
            .response()
            .setStatusCode(statusCode)
            .putHeader("Content-Type", "application/json")
            .end(content);
      }
    }
  }

  /**
   * Answers with a {@link Failure}. Status 503 tells a client to try again, here or on another
   * coordinator.
   */
  static void sendFailure(RoutingContext context, Throwable thrown) {
    Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
    Failure failure =
        cause instanceof NotActiveException
            ? new Failure(ErrorCode.FAILURE, String.valueOf(cause.getMessage()))
            : Failure.of(thrown);
    boolean isRetryable =
        cause instanceof NotActiveException || failure.code() == ErrorCode.STORE_UNAVAILABLE;
    int refusalStatus =
        thrown instanceof UserAccessException || thrown.getCause() instanceof UserAccessException
            ? 403
            : 400;
    int failureStatus = cause instanceof JobLimitException ? 429 : 500;
    sendJson(
        context,
        isRetryable
            ? 503
            : failure.code() == ErrorCode.INVALID_INPUT ? refusalStatus : failureStatus,
        failure);
  }

  Vertx getVertx() {
    return vertx;
  }

  /**
   * Adds the route that {@code selector} creates. It is the only way to one, so each has a right.
   */
  Route addRoute(RouteRight right, UnaryOperator<Route> selector) {
    return selector.apply(router.route()).handler(Authenticator.createGuard(right));
  }

  Route addGetRoute(RouteRight right, String path) {
    return addRoute(right, route -> route.method(HttpMethod.GET).path(path));
  }

  MeterRegistry getRegistry() {
    return registry;
  }

  void addGauge(String name, String description, Supplier<Number> value) {
    Gauge.builder("stagewrite." + name, value).description(description).register(registry);
  }

  /** Runs {@code listener} before each export of the metrics. */
  synchronized void addScrapeListener(Runnable listener) {
    scrapeListeners.add(listener);
  }

  private synchronized String scrapeMetrics() {
    scrapeListeners.forEach(Runnable::run);
    return registry.scrape();
  }

  int getPort() {
    return port;
  }

  /** Returns once the port is bound. */
  void startListening() {
    // Without a credential, a caller does not learn which paths exist.
    addRoute(RouteRight.EXECUTE, route -> route.path("/api/*")).handler(RoutingContext::next);
    addRoute(RouteRight.OBSERVE, route -> route).handler(RoutingContext::next);
    HttpServerOptions options =
        new HttpServerOptions()
            .setAcceptBacklog(ACCEPT_BACKLOG)
            .setMaxWebSocketMessageSize(WebSocketConnections.MESSAGE_LIMIT_BYTES)
            .setPerMessageWebSocketCompressionSupported(false)
            .setPerFrameWebSocketCompressionSupported(false);
    try {
      port = HttpListener.bindPort(vertx, settings, options, eventLoopCount, router);
    } catch (StagewriteException e) {
      close();
      throw e;
    }
  }

  @Override
  public void close() {
    vertx.close().await();
    registry.close();
  }
}
