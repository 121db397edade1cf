package dev.stagewrite.store.s3;

import dev.stagewrite.store.backend.KeyValueStore;
import dev.stagewrite.store.peer.PeerServer;
import dev.stagewrite.store.peer.TimeSource;
import io.micrometer.core.instrument.Counter;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.vertx.core.Deployable;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.PemKeyCertOptions;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/** Serves the S3 API and the {@code /_admin} paths on one port, until Vert.x is closed. */
public final class S3Server {
  private static final int MAXIMUM_EVENT_LOOP_COUNT = 8;
  private static final int IDLE_TIMEOUT_SECONDS = 300;
  private static final Duration EXPIRY_INTERVAL = Duration.ofHours(1);
  private static final AtomicInteger SERVER_COUNT = new AtomicInteger();
  private final ClientLimits limits;
  private volatile int port;

  private S3Server(ClientLimits limits) {
    this.limits = limits;
  }

  /** Starts the server, and completes once the port is bound. */
  public static Future<S3Server> start(
      Vertx vertx, KeyValueStore store, S3ServerOptions options, PrometheusMeterRegistry registry) {
    S3Server server =
        new S3Server(ClientLimits.ofStore(store.getPlacement().groupCount(), TimeSource.of(vertx)));
    server.limits.registerGauges(registry);
    int serverNumber = SERVER_COUNT.incrementAndGet();
    FaultInjector faults = new FaultInjector(store);
    AdminHandler admin = new AdminHandler(options, store, registry, faults);
    Counter connectionFailures =
        Counter.builder("stagewrite.s3.connection.failures")
            .description("Connections that failed before their first request")
            .register(registry);
    Supplier<Deployable> listener =
        () ->
            context -> {
              S3Handler handler = new S3Handler(store, options, faults, registry, server.limits);
              return vertx
                  .createHttpServer(createHttpOptions(options))
                  .exceptionHandler(unused -> connectionFailures.increment())
                  .connectionHandler(
                      connection ->
                          PeerServer.configureServerConnection(
                              connection, server.limits.connections()))
                  .requestHandler(
                      request ->
                          (AdminHandler.isAdminRequest(request) ? admin : handler).handle(request))
                  // All event loops that listen on the same negative port share one free port.
                  .listen(options.port() == 0 ? -serverNumber : options.port(), options.host())
                  .onSuccess(bound -> server.port = bound.actualPort());
            };
    Uploads uploads = new Uploads(store);
    vertx.setPeriodic(
        EXPIRY_INTERVAL.toMillis(),
        unused ->
            uploads
                .expireUploads(System.currentTimeMillis())
                .onFailure(
                    cause ->
                        LoggerFactory.getLogger(S3Server.class)
                            .warn("Cannot expire abandoned uploads: {}", cause.toString())));
    int eventLoopCount =
        Math.min(MAXIMUM_EVENT_LOOP_COUNT, Runtime.getRuntime().availableProcessors());
    return vertx
        .deployVerticle(listener, new DeploymentOptions().setInstances(eventLoopCount))
        .map(server);
  }

  private static HttpServerOptions createHttpOptions(S3ServerOptions options) {
    HttpServerOptions httpOptions =
        new HttpServerOptions()
            .setHttp2ClearTextEnabled(false)
            .setIdleTimeout(IDLE_TIMEOUT_SECONDS)
            .setMaxInitialLineLength(Limits.REQUEST_LINE_BYTES)
            .setMaxHeaderSize(Limits.HEADER_BYTES)
            .setMaxChunkSize(1 << 20);
    S3ServerOptions.TlsFiles tls = options.tls();
    return tls == null
        ? httpOptions
        : httpOptions
            .setSsl(true)
            .setUseAlpn(false)
            .setKeyCertOptions(
                new PemKeyCertOptions()
                    .setCertPath(tls.certificatePath())
                    .setKeyPath(tls.keyPath()));
  }

  /** Returns the bound port. */
  public int getPort() {
    return port;
  }
}
