package dev.stagewrite.cluster.http;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.SubmissionKey;
import dev.stagewrite.cluster.catalog.TableCatalog;
import dev.stagewrite.cluster.concurrent.ThreadPools;
import dev.stagewrite.cluster.coordinator.Coordinator;
import dev.stagewrite.cluster.coordinator.UserSession;
import dev.stagewrite.cluster.messages.WorkerMessage;
import dev.stagewrite.core.ErrorCode;
import io.vertx.core.http.HttpMethod;
import io.vertx.ext.web.RoutingContext;
import io.vertx.ext.web.handler.BodyHandler;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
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
      UserDirectory users,
      @Nullable Path trustedCertificates) {
    this.coordinator = coordinator;
    coordinator.setRightsCheck(users::grantsRights);
    this.server =
        new NodeServer(
            settings,
            users,
            Math.min(MAXIMUM_EVENT_LOOP_COUNT, Runtime.getRuntime().availableProcessors()),
            () -> checkHealth(coordinator));
    this.forwarder =
        new RequestForwarder(
            coordinator, server.getVertx(), settings.certificate() != null, trustedCertificates);
    addJobOperations(catalog);
    addTableOperations(catalog, tables, settings.certificate() == null ? "http://" : "https://");
    server
        .addGetRoute(RouteRight.ADMINISTER, WebSocketConnections.WORK_PATH)
        .handler(this::acceptWorker);
    server
        .addRoute(RouteRight.EXECUTE, route -> route.pathRegex("/api/(?!v2/).*"))
        .handler(this::refuseOtherVersion);
    new CatalogRoutes(catalog, server.getRegistry()).addRoutes(server);
    new StatusRoutes(coordinator, catalog, forwarder).addRoutes(server);
    server.addGauge(
        "coordinator.users_file_valid",
        "0 while the users file is invalid, and its last valid content applies",
        () -> users.isCurrent() ? 1 : 0);
    new CoordinatorMetrics(coordinator, server).registerMetrics();
    server.startListening();
  }

  private void addJobOperations(TableCatalog catalog) {
    addOperation(
        "submit",
        RouteRight.EXECUTE,
        FORWARDED_POLL_TIMEOUT,
        (caller, body) -> openSession(caller).submitJob(RequestDecoder.decodeSubmission(body)));
    addContextOperation(
        "sql",
        RouteRight.EXECUTE,
        FORWARDED_POLL_TIMEOUT,
        (context, body) ->
            openSession(Authenticator.getCaller(context))
                .submitStatement(
                    RequestDecoder.decodeSqlSubmission(body)
                        .withSubmissionId(context.queryParams().get("submissionId"))));
    addOperation(
        "aborted-jobs",
        RouteRight.EXECUTE,
        CoordinatorClient.EXPLAIN_TIMEOUT,
        (caller, body) ->
            new CoordinatorClient.JobList(
                openSession(caller)
                    .listAbortedJobIds(RequestDecoder.decodeSqlSubmission(body).script())));
    addOperation(
        "progress",
        RouteRight.OBSERVE,
        FORWARDED_POLL_TIMEOUT,
        (caller, body) ->
            openSession(caller)
                .awaitSubmission(RequestDecoder.decodeTableRequest(body, SubmissionKey.class)));
    addOperation(
        "explain",
        RouteRight.EXECUTE,
        CoordinatorClient.EXPLAIN_TIMEOUT,
        (caller, body) -> openSession(caller).explainQuery(RequestDecoder.decodeQuery(body)));
    addOperation(
        "compare",
        RouteRight.EXECUTE,
        CoordinatorClient.EXPLAIN_TIMEOUT,
        (caller, body) -> openSession(caller).compareJob(RequestDecoder.decodeQuery(body)));
    addOperation(
        "jobs",
        RouteRight.EXECUTE,
        CoordinatorClient.EXPLAIN_TIMEOUT,
        (caller, body) -> {
          RequestDecoder.JobListRequest request =
              RequestDecoder.decodeTableRequest(body, RequestDecoder.JobListRequest.class);
          return Map.of(
              "jobIds",
              catalog
                  .withRights(caller.rights())
                  .listJobIds(request.table(), request.jobIdPrefix()));
        });
    addOperation(
        "abort",
        RouteRight.EXECUTE,
        FORWARDED_STORE_TIMEOUT,
        (caller, body) ->
            openSession(caller).abortJob(RequestDecoder.decodeTableRequest(body, JobKey.class)));
    addOperation(
        "profile",
        RouteRight.OBSERVE,
        FORWARDED_STORE_TIMEOUT,
        (caller, body) ->
            openSession(caller).getProfile(RequestDecoder.decodeTableRequest(body, JobKey.class)));
  }

  private void addTableOperations(TableCatalog catalog, TableOperations tables, String scheme) {
    addOperation(
        "history",
        RouteRight.OBSERVE,
        FORWARDED_STORE_TIMEOUT,
        (caller, body) ->
            Map.of(
                "versions",
                catalog
                    .withRights(caller.rights())
                    .readHistory(RequestDecoder.decodeTable(body))
                    .join()));
    addOperation(
        "expire",
        RouteRight.EXECUTE,
        CoordinatorClient.EXPLAIN_TIMEOUT,
        (caller, body) -> tables.expireVersions(body, caller.rights()));
    addOperation(
        "gc",
        RouteRight.EXECUTE,
        CoordinatorClient.EXPLAIN_TIMEOUT,
        (caller, body) -> tables.collectGarbage(body, caller.rights()));
    addOperation(
        "tag",
        RouteRight.EXECUTE,
        FORWARDED_STORE_TIMEOUT,
        (caller, body) -> tables.changeTag(body, caller.rights()));
    addOperation(
        "rollback",
        RouteRight.EXECUTE,
        FORWARDED_STORE_TIMEOUT,
        (caller, body) -> tables.rollBack(body, caller.rights()));
    addOperation(
        "verify",
        RouteRight.EXECUTE,
        CoordinatorClient.EXPLAIN_TIMEOUT,
        (caller, body) ->
            tables.verifyTable(
                body,
                caller.rights(),
                Map.of(
                    "STAGEWRITE_TOKEN",
                    caller.token(),
                    "STAGEWRITE_COORDINATORS",
                    scheme + coordinator.getActiveName())));
  }

  private UserSession openSession(Caller caller) {
    return coordinator.openSession(caller.rights());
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
      String name,
      RouteRight right,
      Duration forwardedTimeout,
      BiFunction<Caller, byte[], Object> operation) {
    addContextOperation(
        name,
        right,
        forwardedTimeout,
        (context, body) -> operation.apply(Authenticator.getCaller(context), body));
  }

  private void addContextOperation(
      String name,
      RouteRight right,
      Duration forwardedTimeout,
      BiFunction<RoutingContext, byte[], Object> operation) {
    server
        .addRoute(right, route -> route.method(HttpMethod.POST).path("/api/v2/" + name))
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
                          context,
                          200,
                          SqlRedactor.redactResponse(context, operation.apply(context, body)));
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
