package dev.stagewrite.cluster.http;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.catalog.TableCatalog;
import dev.stagewrite.cluster.concurrent.ThreadPools;
import dev.stagewrite.cluster.coordinator.Coordinator;
import dev.stagewrite.cluster.messages.WorkerMessage;
import dev.stagewrite.core.ErrorCode;
import io.vertx.ext.web.RoutingContext;
import io.vertx.ext.web.handler.BodyHandler;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves a coordinator: the job API, the workers' connections, the REST catalog and the status
 * page.
 */
public final class CoordinatorServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CoordinatorServer.class);
  private static final int BODY_LIMIT_BYTES = 64 << 20;
  private static final int MAXIMUM_EVENT_LOOP_COUNT = 4;
  private static final int CLIENT_THREAD_COUNT = 512;
  private static final long ROLE_CHECK_MILLIS = 250;

  /** Below the client's first timeout, so that it sees this standby answer. */
  private static final Duration FORWARDED_POLL_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration FORWARDED_STORE_TIMEOUT = Duration.ofSeconds(60);

  private final Coordinator coordinator;
  private final NodeServer server;
  private final Set<String> refusedHosts = ConcurrentHashMap.newKeySet();
  private final RequestForwarder forwarder;
  private final Executor clientThreads =
      ThreadPools.createBoundedExecutor("stagewrite-client", CLIENT_THREAD_COUNT);

  /**
   * Returns once the port is bound. {@code catalog} holds the tables that the REST catalog serves.
   * A standby verifies the active coordinator with {@code trustedCertificates}.
   */
  public CoordinatorServer(
      Coordinator coordinator,
      TableCatalog catalog,
      TableOperations tables,
      ServerSettings settings,
      @Nullable Path trustedCertificates) {
    this.coordinator = coordinator;
    this.server =
        new NodeServer(
            settings,
            Math.min(MAXIMUM_EVENT_LOOP_COUNT, Runtime.getRuntime().availableProcessors()),
            () -> checkHealth(coordinator));
    this.forwarder =
        new RequestForwarder(
            coordinator, server.getVertx(), settings.certificate() != null, trustedCertificates);
    addOperation(
        "submit",
        FORWARDED_POLL_TIMEOUT,
        body -> coordinator.submitJob(RequestDecoder.decodeSubmission(body)));
    addOperation(
        "sql",
        FORWARDED_POLL_TIMEOUT,
        body -> coordinator.submitStatement(RequestDecoder.decodeSqlSubmission(body)));
    addOperation(
        "progress",
        FORWARDED_POLL_TIMEOUT,
        body -> coordinator.awaitSubmission(RequestDecoder.decodeSubmissionKey(body)));
    addOperation(
        "explain",
        CoordinatorClient.EXPLAIN_TIMEOUT,
        body -> coordinator.explainQuery(RequestDecoder.decodeQuery(body)));
    addOperation(
        "compare",
        CoordinatorClient.EXPLAIN_TIMEOUT,
        body -> coordinator.compareJob(RequestDecoder.decodeQuery(body)));
    addOperation(
        "jobs",
        CoordinatorClient.EXPLAIN_TIMEOUT,
        body -> {
          RequestDecoder.JobListRequest request = RequestDecoder.decodeJobListRequest(body);
          return Map.of("jobIds", catalog.listJobIds(request.table(), request.jobIdPrefix()));
        });
    addOperation(
        "abort",
        FORWARDED_STORE_TIMEOUT,
        body -> coordinator.abortJob(RequestDecoder.decodeKey(body)));
    addOperation(
        "profile",
        FORWARDED_STORE_TIMEOUT,
        body -> coordinator.getProfile(RequestDecoder.decodeKey(body)));
    addOperation(
        "history",
        FORWARDED_STORE_TIMEOUT,
        body -> Map.of("versions", catalog.readHistory(RequestDecoder.decodeTable(body)).join()));
    addOperation("expire", CoordinatorClient.EXPLAIN_TIMEOUT, tables::expireVersions);
    addOperation("gc", CoordinatorClient.EXPLAIN_TIMEOUT, tables::collectGarbage);
    addOperation("tag", FORWARDED_STORE_TIMEOUT, tables::changeTag);
    addOperation("rollback", FORWARDED_STORE_TIMEOUT, tables::rollBack);
    addOperation(
        "verify",
        CoordinatorClient.EXPLAIN_TIMEOUT,
        body ->
            tables.verifyTable(
                body,
                Map.of(
                    "STAGEWRITE_TOKEN",
                    settings.token(),
                    "STAGEWRITE_COORDINATORS",
                    (settings.certificate() == null ? "http://" : "https://")
                        + coordinator.getActiveName())));
    server.getRouter().get(WebSocketConnections.WORK_PATH).handler(this::acceptWorker);
    server.getRouter().routeWithRegex("/api/(?!v2/).*").handler(this::refuseOtherVersion);
    new CatalogRoutes(catalog, server.getRegistry()).addRoutes(server.getRouter());
    new StatusRoutes(coordinator, catalog, forwarder).addRoutes(server.getRouter());
    new CoordinatorMetrics(coordinator, server).registerMetrics();
    server.startListening();
  }

  public int getPort() {
    return server.getPort();
  }

  @Override
  public void close() {
    server.close();
  }

  private static NodeServer.Health checkHealth(Coordinator coordinator) {
    Coordinator.Role role = coordinator.getRole();
    return switch (role) {
      case STARTING ->
          new NodeServer.Health(
              false,
              Map.of(
                  "role", role.getLabel(), "reason", "The lease has not been read from the store"));
      case DISCONNECTED ->
          new NodeServer.Health(
              false,
              Map.of(
                  "role",
                  role.getLabel(),
                  "reason",
                  "The store has not answered within the lease's timeout"));
      case ACTIVE, STANDBY ->
          new NodeServer.Health(
              true,
              Map.of(
                  "role",
                  role.getLabel(),
                  "activeName",
                  requireNonNull(coordinator.getActiveName())));
    };
  }

  /** Also logs the cause, because a refused worker shows only the status code. */
  private void refuseOtherVersion(RoutingContext context) {
    String message =
        "This coordinator serves only /api/v2. Upgrade each worker and client to release 0.4.0 or later";
    String host = context.request().remoteAddress().hostAddress();
    if (refusedHosts.add(host)) {
      LOGGER.warn("Refused path={} of host={}. {}", context.normalizedPath(), host, message);
    }
    NodeServer.sendJson(context, 404, new Failure(ErrorCode.INVALID_INPUT, message));
  }

  private void acceptWorker(RoutingContext context) {
    context
        .request()
        .toWebSocket()
        .onSuccess(
            socket -> {
              Runnable close =
                  WebSocketConnections.attachEndpoint(
                      socket, coordinator, WorkerMessage.class, () -> {});
              socket.closeHandler(unused -> close.run());
            });
  }

  private void addOperation(
      String name, Duration forwardedTimeout, Function<byte[], Object> operation) {
    server
        .getRouter()
        .post("/api/v2/" + name)
        .handler(BodyHandler.create(false).setBodyLimit(BODY_LIMIT_BYTES))
        .handler(
            context -> {
              byte[] body =
                  context.body().isEmpty() ? new byte[0] : context.body().buffer().getBytes();
              String activeName = coordinator.getActiveName();
              Coordinator.Role role = coordinator.getRole();
              failOnRoleChange(context, role, activeName);
              if (forwarder.shouldForward(context)) {
                forwarder.forwardRequest(
                    context, body, requireNonNull(coordinator.getActiveName()), forwardedTimeout);
                return;
              }
              clientThreads.execute(
                  () -> {
                    try {
                      NodeServer.sendJson(
                          context, 200, SqlRedactor.redactResponse(context, operation.apply(body)));
                    } catch (RuntimeException e) {
                      NodeServer.sendFailure(context, e);
                    }
                  });
            });
  }

  /** Answers a pending request with 503 once another coordinator should get it. */
  private void failOnRoleChange(
      RoutingContext context, Coordinator.Role role, @Nullable String activeName) {
    long timerId =
        context
            .vertx()
            .setPeriodic(
                ROLE_CHECK_MILLIS,
                unused -> {
                  if (coordinator.getRole() != role
                      || !Objects.equals(coordinator.getActiveName(), activeName)) {
                    NodeServer.sendJson(
                        context,
                        503,
                        new Failure(
                            ErrorCode.FAILURE,
                            "The active coordinator has changed or has lost the store"));
                  }
                });
    context.addEndHandler(unused -> context.vertx().cancelTimer(timerId));
  }
}
