package dev.stagewrite.core.storage;

import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.TlsContexts;
import java.net.URI;
import java.time.Clock;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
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

  /** For this long, large transfers avoid a node whose last one was slow. */
  private static final long SLOWNESS_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final int MAXIMUM_SLOW_TRANSFER_COUNT = 3;

  private static final Duration LOAD_LIFETIME = Duration.ofSeconds(2);

  private static final ExecutorService PROBE_EXECUTOR =
      Executors.newCachedThreadPool(
          task -> {
            Thread thread = new Thread(task, "s3-probe");
            thread.setDaemon(true);
            return thread;
          });

  final URI bucketUri;
  final HttpHost host;
  final S3Signer signer;
  final CloseableHttpClient client;
  final AtomicInteger activeRequestCount = new AtomicInteger();
  final RequestPacer pacer = new RequestPacer(System::nanoTime, Sleeper.SYSTEM, new Random());
  private final PoolingHttpClientConnectionManager connections;

  /** An upload waits this long for a report, and a node that is later counts as unresponsive. */
  private final long loadTimeoutNanos;

  private final AtomicBoolean isProbing = new AtomicBoolean();
  private final AtomicLong latencyNanos = new AtomicLong();
  private volatile long answeredAtNanos = System.nanoTime();
  private volatile PlacementHint placement = PlacementHint.ABSENT;
  private volatile long reportedAtNanos = System.nanoTime() - REPORT_LIFETIME_NANOS;
  private volatile boolean wasRepairing;
  private volatile long slowUntilNanos = System.nanoTime();
  private volatile int slowTransferCount;
  private volatile LoadReport load = LoadReport.ABSENT;
  private volatile long loadReportedAtNanos = reportedAtNanos;
  private volatile CompletableFuture<?> loadProbe = CompletableFuture.completedFuture(true);

  /** Completes with {@link #loadProbe}, or at its timeout. */
  private volatile CompletableFuture<?> loadWait = loadProbe;

  S3Endpoint(URI bucketUri, S3Settings settings, Clock clock) {
    signer = new S3Signer(settings, clock);
    this.bucketUri = bucketUri;
    loadTimeoutNanos = settings.stallTimeout().toNanos() / 3;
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

  /** Takes {@code prediction} as the hint, unless the endpoint has one. */
  synchronized void assumePlacement(PlacementHint prediction) {
    if (placement.equals(PlacementHint.ABSENT)) {
      placement = prediction;
    }
  }

  /** Returns whether the node has failed, or does not report its load in time. */
  boolean isUnresponsive() {
    return (loadWait.isDone() && !loadProbe.isDone())
        || latencyNanos.get() >= EndpointSelector.FAILURE_LATENCY_NANOS;
  }

  /** Returns whether the node has just said that it copies bodies from its peers. */
  boolean isRepairing() {
    return wasRepairing && System.nanoTime() - reportedAtNanos < REPORT_LIFETIME_NANOS;
  }

  /** Returns whether there is a recent sign that the node would transfer a body slowly. */
  boolean isDegraded() {
    return System.nanoTime() - slowUntilNanos < 0 || isUnresponsive();
  }

  /** Each consecutive slow transfer makes the node count as degraded for longer. */
  synchronized void recordTransfer(boolean isSlow) {
    int count = isSlow ? Math.min(MAXIMUM_SLOW_TRANSFER_COUNT, slowTransferCount + 1) : 0;
    slowTransferCount = count;
    slowUntilNanos = System.nanoTime() + count * SLOWNESS_LIFETIME_NANOS;
  }

  /** Returns the last report, or {@link LoadReport#ABSENT} if it is outdated. */
  LoadReport getLoad() {
    return hasLoadReport(LOAD_LIFETIME) ? load : LoadReport.ABSENT;
  }

  private boolean hasLoadReport(Duration lifetime) {
    return System.nanoTime() - loadReportedAtNanos < lifetime.toNanos();
  }

  /**
   * Runs {@code probe} in the background, unless one is running or the last report is younger than
   * {@code lifetime}, or the endpoint has failed.
   */
  synchronized void requestLoad(Duration lifetime, Runnable probe) {
    if (loadProbe.isDone()
        && !hasLoadReport(lifetime)
        && latencyNanos.get() < EndpointSelector.FAILURE_LATENCY_NANOS) {
      CompletableFuture<Boolean> result =
          CompletableFuture.supplyAsync(() -> runProbe(probe), PROBE_EXECUTOR);
      loadWait = result.copy().completeOnTimeout(false, loadTimeoutNanos, TimeUnit.NANOSECONDS);
      loadProbe = result;
    }
  }

  /** Waits until a requested report has arrived, or is a third of the stall timeout late. */
  void waitForLoad() {
    loadWait.join();
  }

  /** Returns whether the endpoint has answered. */
  private boolean runProbe(Runnable probe) {
    try {
      probe.run();
      return true;
    } catch (StagewriteException e) {
      recordFailure();
      return false;
    }
  }

  void recordPlacement(HttpResponse response) {
    wasRepairing = response.containsHeader(REPAIRING_HEADER);
    reportedAtNanos = System.nanoTime();
    Header header = response.getFirstHeader(PlacementHint.HEADER_NAME);
    if (header != null && !placement.header().equals(header.getValue())) {
      synchronized (this) {
        placement = PlacementHint.parseHeader(header.getValue());
      }
    }
    Header loadHeader = response.getFirstHeader(LoadReport.HEADER_NAME);
    if (loadHeader != null) {
      load = LoadReport.parseHeader(loadHeader.getValue());
      loadReportedAtNanos = System.nanoTime();
    }
  }

  /** After one broken connection the idle ones are suspect, and each would cost a retry. */
  void closeIdleConnections() {
    connections.closeIdle(TimeValue.ZERO_MILLISECONDS);
  }

  /** Runs {@code probe} in the background, unless one is running. */
  void startProbe(Runnable probe) {
    if (isProbing.compareAndSet(false, true)) {
      PROBE_EXECUTOR.execute(
          () -> {
            try {
              runProbe(probe);
            } finally {
              isProbing.set(false);
            }
          });
    }
  }

  void closeConnections() {
    connections.close();
  }
}
