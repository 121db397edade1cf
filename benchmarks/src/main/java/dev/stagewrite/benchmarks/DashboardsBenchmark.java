package dev.stagewrite.benchmarks;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.benchmarks.cluster.SyntheticCluster;
import dev.stagewrite.cli.local.ClusterSize;
import dev.stagewrite.cli.local.Node;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.Sleeper;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpResponseExpectation;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Measures the catalog's latency while dashboards, each on its own connection, load a table that
 * jobs keep overwriting: on a coordinator that has served no dashboard, once it is warm, across a
 * failover to the standby, and on a restarted coordinator from the moment that it is ready.
 */
@Command(
    name = "dashboards",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    footer = "%nExample: bin/benchmark dashboards --dashboards 1000")
public final class DashboardsBenchmark implements Callable<Integer> {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final Duration GENERATOR_WARM_UP = Duration.ofSeconds(4);
  private static final String TABLE_NAME = "polled";
  private static final String SQL = "SELECT id, amount FROM events WHERE md5(id::VARCHAR) < '1'";
  private final AtomicLong acknowledgedVersion = new AtomicLong();
  private final AtomicInteger errorCount = new AtomicInteger();
  private final AtomicInteger staleCount = new AtomicInteger();
  private final BlockingQueue<Double> latenciesMillis = new LinkedBlockingQueue<>();

  @Option(names = "--dashboards", description = "Clients that each poll every 2 s.")
  private int dashboardCount = 1000;

  @Option(names = "--seconds", description = "The length of a run.")
  private int runSeconds = 15;

  @Option(names = "--runs", description = "Runs between the cold run and the failover.")
  private int runCount = 3;

  /** Where the dashboards send their requests, as a load balancer would decide. */
  private volatile RequestOptions target = new RequestOptions();

  /** Runs the benchmark. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new DashboardsBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, SQLException {
    Vertx vertx = Vertx.vertx(new VertxOptions().setEventLoopPoolSize(2));
    ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    try (SyntheticCluster cluster =
        new SyntheticCluster(
            new ClusterSize(
                3, 2, 1, Math.max(1, Runtime.getRuntime().availableProcessors() / 3)))) {
      cluster.generateInput(48, 200_000);
      publishVersion(cluster);
      HttpServer stub = startStub(vertx);
      setTarget(cluster, "http://127.0.0.1:" + stub.actualPort());
      List<HttpClient> clients =
          Stream.<HttpClient>generate(
                  () ->
                      vertx.createHttpClient(
                          new HttpClientOptions(), new PoolOptions().setHttp1MaxSize(1)))
              .limit(dashboardCount)
              .toList();
      AtomicInteger pollCount = new AtomicInteger();
      // At a fixed rate, so that a slow response does not reduce the load.
      java.util.concurrent.Future<?> polling =
          timer.scheduleAtFixedRate(
              () -> pollTable(clients.get(pollCount.getAndIncrement() % dashboardCount)),
              0,
              POLL_INTERVAL_NANOS / dashboardCount,
              TimeUnit.NANOSECONDS);
      Sleeper.SYSTEM.sleep(GENERATOR_WARM_UP);
      // Tenures the clients, which each young collection of the generator would otherwise copy.
      System.gc();
      List<Node> coordinators = new ArrayList<>(cluster.getCluster().getNodes("coordinator"));
      Node active = cluster.findActiveCoordinator().orElseThrow();
      coordinators.remove(active);
      Sleeper.SYSTEM.sleep(Duration.ofNanos(POLL_INTERVAL_NANOS));
      printLatencies("load generator's own start, against a stub", 0);
      setTarget(cluster, active.endpoint());
      measureRun(cluster, "cold");
      for (int runIndex = 1; runIndex <= runCount; runIndex++) {
        measureRun(cluster, "run " + runIndex);
      }
      ProcessHandle activeProcess = active.findProcess().orElseThrow();
      setTarget(cluster, coordinators.get(0).endpoint());
      activeProcess.destroyForcibly();
      measureRun(cluster, "failover");
      cluster.getCluster().startMissingNodes();
      setTarget(cluster, active.endpoint());
      measureRun(cluster, "restart");
      polling.cancel(false);
      cluster.checkResult(cluster.createRequest(TABLE_NAME, SQL));
      return errorCount.get() + staleCount.get() == 0 ? 0 : 1;
    }
  }

  /**
   * Starts a server on which the load generator's JVM warms up while the coordinators stay cold.
   */
  private HttpServer startStub(Vertx vertx) {
    String response = "{\"metadata\":{\"last-sequence-number\":" + acknowledgedVersion.get() + "}}";
    return vertx
        .createHttpServer()
        .requestHandler(request -> request.response().end(response))
        .listen(0, "127.0.0.1")
        .await();
  }

  private void setTarget(SyntheticCluster cluster, String endpoint) {
    target =
        new RequestOptions()
            .setAbsoluteURI(endpoint + "/v1/namespaces/default/tables/" + TABLE_NAME)
            .putHeader(
                "Authorization",
                "Bearer " + cluster.getCluster().getVariables().get("STAGEWRITE_READ_TOKEN"));
  }

  private void measureRun(SyntheticCluster cluster, String name) {
    long firstVersion = acknowledgedVersion.get();
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < TimeUnit.SECONDS.toNanos(runSeconds)) {
      publishVersion(cluster);
    }
    printLatencies(name, acknowledgedVersion.get() - firstVersion);
  }

  /** Prints the latencies since the previous call. */
  private void printLatencies(String name, long commitCount) {
    List<Double> samples = new ArrayList<>();
    latenciesMillis.drainTo(samples);
    System.out.printf(
        Locale.ROOT,
        "%s: requests=%d, commits=%d, errors=%d, stale=%d, p50=%.1f ms, max=%.1f ms, p99=%.1f ms%n",
        name,
        samples.size(),
        commitCount,
        errorCount.get(),
        staleCount.get(),
        SyntheticCluster.getQuantile(samples, 0.5),
        Collections.max(samples),
        SyntheticCluster.getQuantile(samples, 0.99));
  }

  private void publishVersion(SyntheticCluster cluster) {
    JobSubmission submission = JobSubmission.of(cluster.createRequest(TABLE_NAME, SQL));
    acknowledgedVersion.set(
        requireNonNull(cluster.createClient().runJob(submission, progress -> {}).result())
            .version());
  }

  /** A request that was in flight to the killed coordinator is repeated on the standby. */
  private Future<Buffer> loadTable(HttpClient client) {
    RequestOptions options = target;
    return client
        .request(options)
        .compose(
            request ->
                request
                    .send()
                    .expecting(HttpResponseExpectation.SC_OK)
                    .compose(response -> response.body()))
        .recover(
            failure -> options.equals(target) ? Future.failedFuture(failure) : loadTable(client));
  }

  private void pollTable(HttpClient client) {
    long expectedVersion = acknowledgedVersion.get();
    long startNanos = System.nanoTime();
    loadTable(client)
        .map(
            body -> {
              latenciesMillis.add((System.nanoTime() - startNanos) / 1e6);
              long version =
                  Json.decodeValue(body.getBytes(), JsonNode.class)
                      .at("/metadata/last-sequence-number")
                      .asLong();
              return staleCount.addAndGet(version < expectedVersion ? 1 : 0);
            })
        .onFailure(failure -> errorCount.incrementAndGet());
  }
}
