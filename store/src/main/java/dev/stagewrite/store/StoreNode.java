package dev.stagewrite.store;

import dev.stagewrite.store.backend.KeyValueStore;
import dev.stagewrite.store.chunk.EventLoops;
import dev.stagewrite.store.disk.StorageSettings;
import dev.stagewrite.store.peer.PeerSecurity;
import dev.stagewrite.store.peer.Topology;
import dev.stagewrite.store.replication.ReplicatedStore;
import dev.stagewrite.store.s3.S3Server;
import dev.stagewrite.store.s3.S3ServerOptions;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.vertx.core.Vertx;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.net.PemTrustOptions;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;

/** One running node of the store: the S3 API on top of the replicated key-value store. */
public final class StoreNode implements AutoCloseable {
  /**
   * One for every four processors, from 2 to 8. A busier loop serves more sockets for each wake-up
   * (journal/store-direct-io.md).
   */
  private static final int EVENT_LOOP_COUNT =
      Math.max(2, Math.min(8, Runtime.getRuntime().availableProcessors() / 4));

  private final Vertx vertx;
  private final ReplicatedStore store;
  private final int port;

  /** Starts a node that refuses fault injection. */
  public StoreNode(
      Path directory, String host, int port, Topology topology, Map<String, String> variables)
      throws IOException {
    this(directory, host, port, topology, false, variables);
  }

  /**
   * Opens the data directory and returns once the ports are bound. The node may still be
   * recovering; see {@link #getHealth}.
   *
   * @param variables the environment variables with the credentials and the TLS files
   */
  public StoreNode(
      Path directory,
      String host,
      int port,
      Topology topology,
      boolean allowsFaultInjection,
      Map<String, String> variables)
      throws IOException {
    S3ServerOptions options =
        S3ServerOptions.fromVariables(host, port, allowsFaultInjection, variables);
    vertx = EventLoops.createVertx(EVENT_LOOP_COUNT);
    ReplicatedStore opened = null;
    try {
      opened =
          new ReplicatedStore(
              vertx,
              directory,
              host,
              topology,
              createPeerSecurity(options, variables),
              StorageSettings.DEFAULT);
      store = opened;
      this.port =
          S3Server.start(vertx, store, options, createRegistry(store, topology, options))
              .await()
              .getPort();
    } catch (Exception e) {
      if (opened != null) {
        opened.close();
      }
      vertx.close().await();
      throw new IOException(
          "cannot start the store on " + host + ":" + port + ": " + e.getMessage(), e);
    }
  }

  private static PeerSecurity createPeerSecurity(
      S3ServerOptions options, Map<String, String> variables) {
    S3ServerOptions.TlsFiles tls = options.tls();
    String authority = variables.getOrDefault("STAGEWRITE_TLS_CA", "");
    return new PeerSecurity(
        findVariable(variables, "STAGEWRITE_PEER_SECRET")
            .orElse(options.writerKeys().get(0).secretKey()),
        findVariable(variables, "STAGEWRITE_SECONDARY_PEER_SECRET")
            .or(
                () ->
                    findVariable(variables, "STAGEWRITE_SECONDARY_SECRET_ACCESS_KEY")
                        .filter(key -> findVariable(variables, "STAGEWRITE_PEER_SECRET").isEmpty()))
            .orElse(null),
        tls == null
            ? null
            : new PemKeyCertOptions().setCertPath(tls.certificatePath()).setKeyPath(tls.keyPath()),
        authority.isEmpty() ? null : new PemTrustOptions().addCertPath(authority));
  }

  private static Optional<String> findVariable(Map<String, String> variables, String name) {
    return Optional.ofNullable(variables.get(name)).filter(value -> !value.isEmpty());
  }

  private static PrometheusMeterRegistry createRegistry(
      ReplicatedStore store, Topology topology, S3ServerOptions options)
      throws IOException, CertificateException {
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    Gauge.builder("stagewrite.store.ready", () -> store.getHealth().ready() ? 1 : 0)
        .description("1 while the health check passes")
        .register(registry);
    Gauge.builder("stagewrite.store.missing.bodies", () -> store.getHealth().missingBodyCount())
        .description("Bodies whose local copy is missing or not yet checked")
        .register(registry);
    Gauge.builder("stagewrite.store.free.bytes", store::getFreeBytes)
        .description("Free space of the data directory, including the reserve")
        .register(registry);
    S3ServerOptions.TlsFiles tls = options.tls();
    if (tls != null) {
      long expirySeconds = readCertificateExpiry(Path.of(tls.certificatePath())).getEpochSecond();
      Gauge.builder("stagewrite.tls.certificate.expiry.timestamp.seconds", () -> expirySeconds)
          .description("The Unix time at which the first certificate of this node's chain expires")
          .register(registry);
    }
    for (int groupIndex : topology.getLocalGroups()) {
      createGroupGauge(
              "stagewrite.store.leader",
              store,
              groupIndex,
              group -> group.role().equals("LEADER") ? 1 : 0)
          .description("1 while this node leads the group")
          .register(registry);
      createGroupGauge(
              "stagewrite.store.backlog.entries",
              store,
              groupIndex,
              KeyValueStore.GroupHealth::backlogEntryCount)
          .description("Log entries that are not yet replicated or applied")
          .register(registry);
    }
    return registry;
  }

  private static Instant readCertificateExpiry(Path file) throws IOException, CertificateException {
    try (InputStream input = Files.newInputStream(file)) {
      return CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
          .map(certificate -> ((X509Certificate) certificate).getNotAfter().toInstant())
          .min(Comparator.naturalOrder())
          .orElseThrow(() -> new CertificateException(file + " holds no certificate"));
    }
  }

  private static Gauge.Builder<?> createGroupGauge(
      String name,
      KeyValueStore store,
      int groupIndex,
      ToLongFunction<KeyValueStore.GroupHealth> value) {
    return Gauge.builder(
            name,
            () ->
                store.getHealth().groups().stream()
                    .filter(group -> group.groupIndex() == groupIndex)
                    .mapToLong(value)
                    .sum())
        .tag("group", Integer.toString(groupIndex));
  }

  /** Returns the bound S3 port. */
  public int getPort() {
    return port;
  }

  public KeyValueStore.Health getHealth() {
    return store.getHealth();
  }

  @Override
  public void close() {
    store.close();
    vertx.close().await();
  }
}
