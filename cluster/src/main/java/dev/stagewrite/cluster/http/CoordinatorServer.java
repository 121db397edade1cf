package dev.stagewrite.cluster.http;

import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.catalog.TableCatalog;
import dev.stagewrite.cluster.concurrent.ThreadPools;
import dev.stagewrite.cluster.coordinator.Coordinator;
import dev.stagewrite.cluster.coordinator.JobStatus;
import dev.stagewrite.cluster.messages.WorkerMessage;
import dev.stagewrite.cluster.scheduling.EventCounters;
import dev.stagewrite.cluster.scheduling.WorkerStatus;
import dev.stagewrite.core.Json;
import dev.stagewrite.query.QueryRequest;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.vertx.ext.web.RoutingContext;
import io.vertx.ext.web.handler.BodyHandler;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Serves a coordinator: the job API, the workers' connections, the REST catalog and the status
 * page.
 */
public final class CoordinatorServer implements AutoCloseable {
  private static final int BODY_LIMIT_BYTES = 64 << 20;
  private static final int MAXIMUM_EVENT_LOOP_COUNT = 4;
  private static final int CLIENT_THREAD_COUNT = 512;
  private final Coordinator coordinator;
  private final NodeServer server;
  private final Executor clientThreads =
      ThreadPools.createBoundedExecutor("stagewrite-client", CLIENT_THREAD_COUNT);

  /**
   * Returns once the port is bound. {@code catalog} holds the tables that the REST catalog serves.
   */
  public CoordinatorServer(Coordinator coordinator, TableCatalog catalog, ServerSettings settings) {
    this.coordinator = coordinator;
    this.server =
        new NodeServer(
            settings,
            Math.min(MAXIMUM_EVENT_LOOP_COUNT, Runtime.getRuntime().availableProcessors()),
            () -> checkHealth(coordinator));
    addOperation("submit", JobSubmission.class, coordinator::submitJob);
    addOperation("progress", JobKey.class, coordinator::awaitProgress);
    addOperation("explain", QueryRequest.class, coordinator::explainQuery);
    server.getRouter().get(WebSocketConnections.WORK_PATH).handler(this::acceptWorker);
    new CatalogRoutes(catalog, server.getRegistry()).addRoutes(server.getRouter());
    new StatusRoutes(coordinator, catalog).addRoutes(server.getRouter());
    registerMetrics(server.getRegistry());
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
    String activeName = coordinator.getActiveName();
    return new NodeServer.Health(
        activeName != null,
        activeName == null
            ? Map.of("role", "starting", "reason", "The lease has not been read from the store")
            : Map.of(
                "role", coordinator.isActive() ? "active" : "standby", "activeName", activeName));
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

  private <T> void addOperation(String name, Class<T> requestType, Function<T, Object> operation) {
    server
        .getRouter()
        .post("/api/v1/" + name)
        .handler(BodyHandler.create(false).setBodyLimit(BODY_LIMIT_BYTES))
        .handler(
            context -> {
              byte[] body =
                  context.body().isEmpty() ? new byte[0] : context.body().buffer().getBytes();
              clientThreads.execute(
                  () -> {
                    try {
                      NodeServer.sendJson(
                          context, 200, operation.apply(Json.decodeValue(body, requestType)));
                    } catch (RuntimeException e) {
                      NodeServer.sendFailure(context, e);
                    }
                  });
            });
  }

  private void registerMetrics(MeterRegistry registry) {
    for (EventCounters.Event event : EventCounters.Event.values()) {
      FunctionCounter.builder(
              "stagewrite.coordinator." + event.name().toLowerCase(Locale.ROOT),
              coordinator.getCounters(),
              counters -> (double) counters.getCount(event))
          .description(event.getDescription())
          .register(registry);
    }
    server.addGauge(
        "coordinator.active", "1 while it holds the lease", () -> coordinator.isActive() ? 1 : 0);
    server.addGauge(
        "coordinator.workers",
        "Registered workers",
        () -> coordinator.getStatus().workers().size());
    server.addGauge(
        "coordinator.slots",
        "Slots of the registered workers",
        () -> coordinator.getStatus().workers().stream().mapToInt(WorkerStatus::slotCount).sum());
    server.addGauge(
        "coordinator.running_jobs", "Jobs that have not ended", () -> listRunningJobs().size());
    server.addGauge(
        "coordinator.missing_batches",
        "Batches of running jobs that are not staged",
        () ->
            listRunningJobs().stream()
                .mapToLong(progress -> progress.batchCount() - progress.stagedBatchCount())
                .sum());
  }

  private List<JobProgress> listRunningJobs() {
    return coordinator.getStatus().jobs().stream()
        .map(JobStatus::progress)
        .filter(progress -> !progress.hasEnded())
        .toList();
  }
}
