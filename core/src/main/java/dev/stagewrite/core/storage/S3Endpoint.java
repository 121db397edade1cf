package dev.stagewrite.core.storage;

import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.TlsContexts;
import java.net.URI;
import java.time.Clock;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.TlsConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.DefaultHttpClientConnectionOperator;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManager;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.client5.http.ssl.TlsSocketStrategy;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.HttpResponse;
import org.apache.hc.core5.http.io.SocketConfig;
import org.apache.hc.core5.pool.PoolConcurrencyPolicy;
import org.apache.hc.core5.pool.PoolReusePolicy;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;
import org.jspecify.annotations.Nullable;

/** One address of a bucket, with its connections, clock offset, load and placement hint. */
final class S3Endpoint {
  private static final int MAXIMUM_CONNECTION_COUNT = 4096;
  private static final Executor PROBE_EXECUTOR =
      Executors.newCachedThreadPool(Parallelism.createThreadFactory("s3-probe"));
  final URI bucketUri;
  final HttpHost host;
  final S3Signer signer;
  final CloseableHttpClient client;
  final AtomicInteger activeRequestCount = new AtomicInteger();
  private final PoolingHttpClientConnectionManager connections;

  private final AtomicLong latencyNanos = new AtomicLong();
  private volatile long answeredAtNanos = System.nanoTime();
  private volatile PlacementHint placement = PlacementHint.ABSENT;
  private volatile @Nullable NodeLoad load;
  private CompletableFuture<Void> lastProbe = CompletableFuture.completedFuture(null);

  S3Endpoint(URI bucketUri, S3Settings settings, Clock clock) {
    signer = new S3Signer(settings, clock);
    this.bucketUri = bucketUri;
    host = new HttpHost(bucketUri.getScheme(), bucketUri.getHost(), bucketUri.getPort());
    // The connection manager's builder would load the JVM's trust store even for plain HTTP.
    TlsSocketStrategy tls =
        bucketUri.getScheme().equals("https")
            ? new DefaultClientTlsStrategy(
                TlsContexts.createContext(settings.findTrustedCertificates(bucketUri)))
            : null;
    connections =
        new PoolingHttpClientConnectionManager(
            new DefaultHttpClientConnectionOperator(null, null, scheme -> tls),
            PoolConcurrencyPolicy.LAX,
            PoolReusePolicy.LIFO,
            null,
            null);
    Timeout connectTimeout = Timeout.of(settings.stallTimeout().multipliedBy(2));
    connections.setDefaultMaxPerRoute(MAXIMUM_CONNECTION_COUNT);
    connections.setDefaultSocketConfig(
        SocketConfig.custom().setSoTimeout(Timeout.DISABLED).build());
    connections.setDefaultConnectionConfig(
        ConnectionConfig.custom()
            .setConnectTimeout(connectTimeout)
            .setValidateAfterInactivity(TimeValue.ofSeconds(5))
            .build());
    connections.setDefaultTlsConfig(TlsConfig.custom().setHandshakeTimeout(connectTimeout).build());
    client = HttpClients.createMinimal(connections);
  }

  /** Returns an estimate that rises over several slow requests, and falls with one fast request. */
  long getLatencyNanos() {
    return latencyNanos.get();
  }

  void recordLatency(long sampleNanos) {
    latencyNanos.updateAndGet(
        estimate -> Math.min(sampleNanos, estimate + (sampleNanos - estimate) / 4));
  }

  /** Records a response that is no server error. */
  void recordAnswer() {
    answeredAtNanos = System.nanoTime();
  }

  long getAnsweredAtNanos() {
    return answeredAtNanos;
  }

  void recordFailure() {
    latencyNanos.set(EndpointSelector.FAILURE_LATENCY_NANOS);
  }

  PlacementHint getPlacement() {
    return placement;
  }

  /** Returns the load that the endpoint has reported since {@code sinceNanos}. */
  Optional<NodeLoad> findLoad(long sinceNanos) {
    return Optional.ofNullable(load).filter(last -> last.receivedAtNanos() - sinceNanos >= 0);
  }

  void recordHints(HttpResponse response) {
    Header loadHeader = response.getFirstHeader(NodeLoad.HEADER_NAME);
    if (loadHeader != null) {
      load = NodeLoad.parseHeader(loadHeader.getValue(), System.nanoTime());
    }
    Header header = response.getFirstHeader(PlacementHint.HEADER_NAME);
    if (header != null && !placement.header().equals(header.getValue())) {
      placement = PlacementHint.parseHeader(header.getValue());
    }
  }

  /** After one broken connection the idle ones are suspect, and each would cost a retry. */
  void closeIdleConnections() {
    connections.closeIdle(TimeValue.ZERO_MILLISECONDS);
  }

  /** Runs {@code probe} in the background, unless one is running, and returns the running one. */
  synchronized CompletableFuture<Void> startProbe(Runnable probe) {
    if (lastProbe.isDone()) {
      lastProbe =
          CompletableFuture.runAsync(
              () -> {
                try {
                  probe.run();
                } catch (RuntimeException e) {
                  recordFailure();
                }
              },
              PROBE_EXECUTOR);
    }
    return lastProbe;
  }

  void closeConnections() {
    connections.close();
  }
}
