package dev.stagewrite.systemtests.s3;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.storage.S3Settings;
import dev.stagewrite.store.backend.KeyValueStore;
import dev.stagewrite.store.disk.StorageSettings;
import dev.stagewrite.store.peer.PeerSecurity;
import dev.stagewrite.store.peer.Topology;
import dev.stagewrite.store.replication.ReplicatedStore;
import dev.stagewrite.store.s3.S3Server;
import dev.stagewrite.store.s3.S3ServerOptions;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A single-node store in this process, with any number of S3 ports that inject faults
 * independently.
 */
final class InProcessStore implements AutoCloseable {
  static final Map<String, String> CREDENTIALS =
      Map.of(
          "AWS_ACCESS_KEY_ID",
          "test-access-key",
          "AWS_SECRET_ACCESS_KEY",
          "test-secret-key",
          "STAGEWRITE_TOKEN",
          "token");
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Vertx vertx = Vertx.vertx();
  private final KeyValueStore backend;

  /** One S3 port and its metrics. */
  record Port(URI endpoint, PrometheusMeterRegistry registry) {
    void setFaults(String json) throws IOException, InterruptedException {
      HttpRequest request =
          HttpRequest.newBuilder(endpoint.resolve("/_admin/faults"))
              .header("Authorization", "Bearer token")
              .PUT(HttpRequest.BodyPublishers.ofString(json))
              .build();
      assertThat(HTTP.send(request, HttpResponse.BodyHandlers.discarding()).statusCode())
          .isEqualTo(200);
    }

    long countRequests(String operation) {
      return (long)
          registry.find("stagewrite.s3.requests").tag("operation", operation).counters().stream()
              .mapToDouble(counter -> counter.count())
              .sum();
    }
  }

  InProcessStore(Path directory) throws Exception {
    this(directory, StorageSettings.DEFAULT);
  }

  InProcessStore(Path directory, StorageSettings settings) throws Exception {
    backend =
        new ReplicatedStore(
            vertx,
            directory,
            "127.0.0.1",
            Topology.SINGLE_NODE,
            new PeerSecurity("secret", null, null),
            settings);
    while (!backend.getHealth().ready()) {
      Thread.sleep(10);
    }
  }

  Port openPort(Map<String, String> variables) {
    Map<String, String> merged = addCredentials(variables);
    S3ServerOptions options = S3ServerOptions.fromVariables("127.0.0.1", 0, true, merged);
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    int port = S3Server.start(vertx, backend, options, registry).await().getPort();
    return new Port(
        URI.create((options.tls() == null ? "http" : "https") + "://127.0.0.1:" + port), registry);
  }

  static Map<String, String> addCredentials(Map<String, String> variables) {
    Map<String, String> merged = new HashMap<>(CREDENTIALS);
    merged.putAll(variables);
    return merged;
  }

  static S3Settings createSettings(Map<String, String> variables, URI... endpoints) {
    Map<String, String> merged = addCredentials(variables);
    merged.put(
        "STAGEWRITE_S3_ENDPOINTS",
        Stream.of(endpoints).map(URI::toString).collect(Collectors.joining(",")));
    return S3Settings.fromVariables(merged);
  }

  @Override
  public void close() {
    backend.close();
    vertx.close().await();
  }
}
