package dev.stagewrite.cluster.http;

import dev.stagewrite.cluster.messages.CoordinatorMessage;
import dev.stagewrite.cluster.worker.Worker;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.handler.codec.http.websocketx.WebSocketHandshakeException;
import io.netty.handler.ssl.NotSslRecordException;
import io.vertx.core.Vertx;
import io.vertx.core.http.UpgradeRejectedException;
import io.vertx.core.http.WebSocket;
import io.vertx.core.http.WebSocketClient;
import io.vertx.core.http.WebSocketClientOptions;
import io.vertx.core.http.WebSocketConnectOptions;
import io.vertx.core.net.PemTrustOptions;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a worker connected to every coordinator, and serves its health and metrics. */
public final class WorkerServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerServer.class);
  private static final long RECONNECT_DELAY_MILLIS = 250;
  private static final int CONNECT_TIMEOUT_MILLIS = 20_000;
  private static final long SILENCE_CHECK_MILLIS = 1000;

  /**
   * Long, because a successor announces itself on its own connection, and a slow network must not
   * cost this one.
   */
  private static final int SILENT_CHECK_LIMIT = 30;

  private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(2);
  private final Worker worker;
  private final ClusterAccess access;
  private final NodeServer server;
  private final WebSocketClient client;

  /** The latest connection error of each coordinator that is not connected. */
  private final Map<String, String> connectionErrors = new ConcurrentHashMap<>();

  private volatile boolean isClosed;

  /** Returns once the port is bound, and connects in the background. */
  public WorkerServer(Worker worker, ClusterAccess access, ServerSettings settings) {
    this.worker = worker;
    this.access = access;
    this.server =
        new NodeServer(
            settings,
            1,
            () -> {
              Worker.Status status = worker.getStatus();
              List<String> problems = worker.findEngineProblem().stream().toList();
              return new NodeServer.Health(
                  status.coordinatorCount() > 0 && !status.isDraining() && problems.isEmpty(),
                  Map.of(
                      "role",
                      "worker",
                      "worker",
                      status,
                      "connectionErrors",
                      connectionErrors,
                      "problems",
                      problems));
            });
    WebSocketClientOptions options =
        new WebSocketClientOptions()
            .setMaxMessageSize(WebSocketConnections.MESSAGE_LIMIT_BYTES)
            .setConnectTimeout(CONNECT_TIMEOUT_MILLIS)
            .setClosingTimeout(1);
    if (access.trustedCertificates() != null) {
      options.setTrustOptions(
          new PemTrustOptions().addCertPath(access.trustedCertificates().toString()));
    }
    this.client = server.getVertx().createWebSocketClient(options);
    registerMetrics(server.getRegistry());
    server.startListening();
    access
        .endpoints()
        .forEach(
            endpoint -> server.getVertx().runOnContext(unused -> connectCoordinator(endpoint)));
  }

  public int getPort() {
    return server.getPort();
  }

  /** Sends what is queued, then closes the connections and the port. */
  @Override
  public void close() {
    isClosed = true;
    client
        .shutdown(0, TimeUnit.SECONDS)
        .toCompletionStage()
        .toCompletableFuture()
        .completeOnTimeout(null, FLUSH_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
    server.close();
  }

  private void connectCoordinator(URI endpoint) {
    boolean isSecure = endpoint.getScheme().equals("https");
    WebSocketConnectOptions options =
        new WebSocketConnectOptions()
            .setHost(endpoint.getHost())
            .setPort(endpoint.getPort() >= 0 ? endpoint.getPort() : isSecure ? 443 : 80)
            .setSsl(isSecure)
            .setURI(WebSocketConnections.WORK_PATH)
            .setTimeout(CONNECT_TIMEOUT_MILLIS)
            .addHeader("Authorization", "Bearer " + access.token());
    client
        .connect(options)
        .onSuccess(socket -> serveConnection(endpoint, socket))
        .onFailure(failure -> reconnectLater(endpoint, describeFailure(endpoint, failure)));
  }

  private static String describeFailure(URI endpoint, Throwable failure) {
    if (failure instanceof UpgradeRejectedException rejected && rejected.getStatus() == 401) {
      return "the token was refused; check STAGEWRITE_TOKEN";
    }
    boolean wasClosed =
        failure instanceof WebSocketHandshakeException
            || failure.getCause() instanceof NotSslRecordException;
    return failure + (wasClosed ? ClusterAccess.suggestScheme(endpoint) : "");
  }

  private void serveConnection(URI endpoint, WebSocket socket) {
    LOGGER.info("Connected to coordinator={}", endpoint);
    connectionErrors.remove(endpoint.toString());
    Vertx vertx = server.getVertx();
    AtomicInteger silentCheckCount = new AtomicInteger();
    Runnable close =
        WebSocketConnections.attachEndpoint(
            socket, worker, CoordinatorMessage.class, () -> silentCheckCount.set(0));
    long timerId =
        vertx.setPeriodic(
            SILENCE_CHECK_MILLIS,
            unused -> {
              if (silentCheckCount.incrementAndGet() > SILENT_CHECK_LIMIT) {
                close.run();
              }
            });
    socket.closeHandler(
        unused -> {
          vertx.cancelTimer(timerId);
          close.run();
          reconnectLater(endpoint, "the connection was closed");
        });
  }

  private void reconnectLater(URI endpoint, String error) {
    if (isClosed) {
      return;
    }
    if (!error.equals(connectionErrors.put(endpoint.toString(), error))) {
      LOGGER.warn("Not connected to coordinator={}: {}", endpoint, error);
    }
    server
        .getVertx()
        .setTimer(
            ThreadLocalRandom.current()
                .nextLong(RECONNECT_DELAY_MILLIS, 2 * RECONNECT_DELAY_MILLIS),
            unused -> {
              if (!isClosed) {
                connectCoordinator(endpoint);
              }
            });
  }

  private void registerMetrics(MeterRegistry registry) {
    server.addGauge(
        "worker.coordinators",
        "Connected coordinators",
        () -> worker.getStatus().coordinatorCount());
    server.addGauge("worker.slots", "Configured slots", () -> worker.getStatus().slotCount());
    server.addGauge(
        "worker.busy_slots",
        "Slots that hold an attempt",
        () -> worker.getStatus().busySlotCount());
    server.addGauge(
        "worker.attempts", "Attempts in any phase", () -> worker.getStatus().attemptCount());
    server.addGauge(
        "worker.loaded_jobs",
        "Jobs whose plan and engines are loaded",
        () -> worker.getStatus().loadedJobCount());
    FunctionCounter.builder(
            "stagewrite.worker.staged_attempts",
            worker,
            source -> (double) source.getStatus().stagedAttemptCount())
        .description("Attempts that succeeded")
        .register(registry);
    FunctionCounter.builder(
            "stagewrite.worker.failed_attempts",
            worker,
            source -> (double) source.getStatus().failedAttemptCount())
        .description("Attempts that failed")
        .register(registry);
  }
}
