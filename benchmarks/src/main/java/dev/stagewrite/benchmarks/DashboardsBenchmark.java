package dev.stagewrite.benchmarks;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.benchmarks.cluster.SyntheticCluster;
import dev.stagewrite.cli.local.ClusterSize;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.core.Json;
import dev.stagewrite.query.QueryRequest;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpResponseExpectation;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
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
 * jobs keep overwriting.
 */
@Command(
    name = "dashboards",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    footer = "%nExample: bin/benchmark dashboards --dashboards 1000")
public final class DashboardsBenchmark implements Callable<Integer> {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private final AtomicLong acknowledgedVersion = new AtomicLong();
  private final AtomicInteger errorCount = new AtomicInteger();
  private final AtomicInteger staleCount = new AtomicInteger();
  private final List<Double> latenciesMillis = Collections.synchronizedList(new ArrayList<>());

  @Option(names = "--dashboards", description = "Clients that each poll every 2 s.")
  private int dashboardCount = 1000;

  @Option(names = "--seconds", description = "The length of a run.")
  private int runSeconds = 15;

  @Option(names = "--runs", description = "Timed runs, after one warm-up run.")
  private int runCount = 3;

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
                3, 1, 1, Math.max(1, Runtime.getRuntime().availableProcessors() / 3)))) {
      cluster.generateInput(48, 200_000);
      QueryRequest request = publishVersion(cluster);
      RequestOptions options =
          new RequestOptions()
              .setAbsoluteURI(
                  cluster.getCluster().getNodes("coordinator").get(0).endpoint()
                      + "/v1/namespaces/default/tables/polled")
              .putHeader(
                  "Authorization",
                  "Bearer " + cluster.getCluster().getVariables().get("STAGEWRITE_READ_TOKEN"));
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
              () -> pollTable(clients.get(pollCount.getAndIncrement() % dashboardCount), options),
              0,
              POLL_INTERVAL_NANOS / dashboardCount,
              TimeUnit.NANOSECONDS);
      for (int runIndex = 0; runIndex <= runCount; runIndex++) {
        latenciesMillis.clear();
        long firstVersion = acknowledgedVersion.get();
        for (long startNanos = System.nanoTime();
            System.nanoTime() - startNanos < TimeUnit.SECONDS.toNanos(runSeconds); ) {
          request = publishVersion(cluster);
        }
        List<Double> samples = List.copyOf(latenciesMillis);
        System.out.printf(
            Locale.ROOT,
            "%s: requests=%d, commits=%d, errors=%d, stale=%d, p50=%.1f ms, max=%.1f ms, p99=%.1f ms%n",
            runIndex == 0 ? "warm-up" : "run " + runIndex,
            samples.size(),
            acknowledgedVersion.get() - firstVersion,
            errorCount.get(),
            staleCount.get(),
            SyntheticCluster.getQuantile(samples, 0.5),
            Collections.max(samples),
            SyntheticCluster.getQuantile(samples, 0.99));
      }
      polling.cancel(false);
      cluster.checkResult(request);
      return errorCount.get() + staleCount.get() == 0 ? 0 : 1;
    }
  }

  private QueryRequest publishVersion(SyntheticCluster cluster) {
    QueryRequest request =
        cluster.createRequest(
            "polled", "SELECT id, amount FROM events WHERE md5(id::VARCHAR) < '1'");
    acknowledgedVersion.set(
        requireNonNull(
                cluster.createClient().runJob(JobSubmission.of(request), progress -> {}).result())
            .version());
    return request;
  }

  private void pollTable(HttpClient client, RequestOptions options) {
    long expectedVersion = acknowledgedVersion.get();
    long startNanos = System.nanoTime();
    client
        .request(options)
        .compose(
            request ->
                request
                    .send()
                    .expecting(HttpResponseExpectation.SC_OK)
                    .compose(response -> response.body()))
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
