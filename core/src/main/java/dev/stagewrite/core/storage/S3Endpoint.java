package dev.stagewrite.core.storage;

import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.TlsContexts;
import java.net.URI;
import java.time.Clock;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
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

/** One address of a bucket, with its connections, clock offset, load and placement hint. */
final class S3Endpoint {
  static final String REPAIRING_HEADER = "x-stagewrite-repairing";
  static final String OVERLOADED_HEADER = "x-stagewrite-overloaded";

  private static final int MAXIMUM_CONNECTION_COUNT = 4096;

  /** For this long, a response tells whether its node is repairing. */
  private static final long REPORT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(5);

  final URI bucketUri;
  final HttpHost host;
  final S3Signer signer;
  final CloseableHttpClient client;
  final AtomicInteger activeRequestCount = new AtomicInteger();
  final RequestPacer pacer = new RequestPacer(System::nanoTime, Sleeper.SYSTEM, new Random());
  private final PoolingHttpClientConnectionManager connections;
  private final AtomicBoolean isProbing = new AtomicBoolean();
  private final AtomicLong latencyNanos = new AtomicLong();
  private volatile long answeredAtNanos = System.nanoTime();
  private volatile PlacementHint placement = PlacementHint.ABSENT;
  private volatile long reportedAtNanos = System.nanoTime() - REPORT_LIFETIME_NANOS;
  private volatile boolean wasRepairing;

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

  /** Records a response that shows that the node works. */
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

  boolean hasRecentReport() {
    return System.nanoTime() - reportedAtNanos < REPORT_LIFETIME_NANOS;
  }

  /** Returns whether the node has just said that it copies bodies from its peers. */
  boolean isRepairing() {
    return wasRepairing && hasRecentReport();
  }

  void recordPlacement(HttpResponse response) {
    wasRepairing = response.containsHeader(REPAIRING_HEADER);
    reportedAtNanos = System.nanoTime();
    Header header = response.getFirstHeader(PlacementHint.HEADER_NAME);
    if (header != null && !placement.header().equals(header.getValue())) {
      placement = PlacementHint.parseHeader(header.getValue());
    }
  }

  /** After one broken connection the idle ones are suspect, and each would cost a retry. */
  void closeIdleConnections() {
    connections.closeIdle(TimeValue.ZERO_MILLISECONDS);
  }

  /** Runs {@code probe} in the background, unless one is running. */
  void startProbe(Runnable probe) {
    if (isProbing.compareAndSet(false, true)) {
      Thread thread =
          new Thread(
              () -> {
                try {
                  probe.run();
                } catch (StagewriteException e) {
                  recordFailure();
                } finally {
                  isProbing.set(false);
                }
              },
              "s3-probe");
      thread.setDaemon(true);
      thread.start();
    }
  }

  void closeConnections() {
    connections.close();
  }
}
