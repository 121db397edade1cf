package dev.stagewrite.core.exchange;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.TlsContexts;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.RangeSink;
import java.io.IOException;
import java.net.ConnectException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.hc.client5.http.classic.methods.HttpGet;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.impl.IdleConnectionEvictor;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.DefaultHttpClientConnectionOperator;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManager;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.client5.http.ssl.TlsSocketStrategy;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.io.SocketConfig;
import org.apache.hc.core5.pool.PoolConcurrencyPolicy;
import org.apache.hc.core5.pool.PoolReusePolicy;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;
import org.jspecify.annotations.Nullable;

/**
 * Reads ranges of the objects on other workers' disks. Thread-safe.
 *
 * <p>Taking an overloaded worker for a lost one adds recomputation to the load. So the requests in
 * flight are bounded, and the timeout doubles whenever a worker answers after its data was declared
 * lost.
 */
final class WorkerClient {

  /** Rule 16: a single copy that is unreachable for this long is lost. */
  private static final Duration LOSS_TIMEOUT = Duration.ofSeconds(5);

  /** How long a request is repeated at a worker that answers other requests. */
  private static final Duration BUSY_TIMEOUT = Duration.ofMinutes(1);

  /**
   * How long the other objects of an unreachable worker count as lost, unless it answers a probe.
   */
  private static final Duration LOSS_MEMORY = Duration.ofMinutes(10);

  private static final Duration RETRY_DELAY = Duration.ofMillis(50);
  private static final Duration PROBE_DELAY = Duration.ofSeconds(2);
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
  private static final int MAXIMUM_REQUESTS = 16 * CORE_COUNT;
  static final int MAXIMUM_REQUESTS_PER_WORKER = 2 * CORE_COUNT;

  private record Peer(Semaphore permits, AtomicLong answeredAtNanos) {}

  private final String token;
  private final CloseableHttpClient client;
  private final Duration initialTimeout;
  private final Semaphore permits = new Semaphore(MAXIMUM_REQUESTS);
  private final Executor probeExecutor =
      Executors.newCachedThreadPool(Parallelism.createThreadFactory("stagewrite-probe"));

  /** The timeout that each worker's late answer asks for. */
  private final Cache<WorkerAddress, Duration> extendedTimeouts =
      Caffeine.newBuilder().expireAfterWrite(LOSS_MEMORY).build();

  private final Cache<WorkerAddress, Peer> peers =
      Caffeine.newBuilder().expireAfterAccess(BUSY_TIMEOUT).build();
  private final Cache<WorkerAddress, String> losses =
      Caffeine.newBuilder().expireAfterWrite(LOSS_MEMORY).build();

  WorkerClient(String token, boolean usesTls, @Nullable Path trustedCertificates) {
    this(token, usesTls, trustedCertificates, LOSS_TIMEOUT);
  }

  WorkerClient(
      String token, boolean usesTls, @Nullable Path trustedCertificates, Duration initialTimeout) {
    this.token = token;
    this.initialTimeout = initialTimeout;
    TlsSocketStrategy tls =
        usesTls
            ? new DefaultClientTlsStrategy(TlsContexts.createContext(trustedCertificates))
            : null;
    PoolingHttpClientConnectionManager connections =
        new PoolingHttpClientConnectionManager(
            new DefaultHttpClientConnectionOperator(
                null, null, scheme -> scheme.equals("https") ? tls : null),
            PoolConcurrencyPolicy.LAX,
            PoolReusePolicy.LIFO,
            null,
            null);
    connections.setDefaultMaxPerRoute(MAXIMUM_REQUESTS);
    connections.setDefaultSocketConfig(
        SocketConfig.custom().setSoTimeout(Timeout.of(LOSS_TIMEOUT)).build());
    connections.setDefaultConnectionConfig(
        ConnectionConfig.custom()
            .setConnectTimeout(Timeout.of(LOSS_TIMEOUT))
            .setSocketTimeout(Timeout.of(LOSS_TIMEOUT))
            .build());
    client = HttpClients.createMinimal(connections);
    // Connections to workers that have gone would otherwise stay open.
    new IdleConnectionEvictor(connections, TimeValue.ofSeconds(30)).start();
  }

  /**
   * Delivers a range, or throws {@link ErrorCode#OBJECT_CHANGED} if the object is lost.
   *
   * @param reportUnreachable runs when this read is the first to find the worker unreachable
   */
  void readRange(
      WorkerAddress holder,
      Location location,
      long offset,
      long length,
      RangeSink sink,
      Runnable reportUnreachable) {
    Peer peer =
        requireNonNull(
            peers.get(
                holder,
                unused ->
                    new Peer(
                        new Semaphore(MAXIMUM_REQUESTS_PER_WORKER),
                        new AtomicLong(System.nanoTime()))));
    runWithPermit(
        peer.permits(),
        () ->
            runWithPermit(
                permits,
                () ->
                    repeatRequest(
                        holder,
                        peer.answeredAtNanos(),
                        location,
                        offset,
                        length,
                        sink,
                        reportUnreachable)));
  }

  /** Returns how long a worker may be silent before its objects are lost. */
  Duration getLossTimeout() {
    return extendedTimeouts.asMap().values().stream()
        .max(Comparator.naturalOrder())
        .orElse(initialTimeout);
  }

  private static void runWithPermit(Semaphore semaphore, Runnable action) {
    try {
      semaphore.acquire();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StagewriteException(ErrorCode.FAILURE, "Reading exchange data was interrupted", e);
    }
    try {
      action.run();
    } finally {
      semaphore.release();
    }
  }

  private void repeatRequest(
      WorkerAddress holder,
      AtomicLong answeredAt,
      Location location,
      long offset,
      long length,
      RangeSink sink,
      Runnable reportUnreachable) {
    long startNanos = System.nanoTime();
    String cause = losses.getIfPresent(holder);
    while (cause == null) {
      Duration timeout = getLossTimeout();
      try {
        requestRange(
            holder,
            location,
            offset,
            length,
            timeout,
            (position, data) -> {
              answeredAt.set(System.nanoTime());
              sink.write(position, data);
            });
        return;
      } catch (IOException e) {
        long elapsedNanos = System.nanoTime() - startNanos;
        long silentNanos = Math.min(elapsedNanos, System.nanoTime() - answeredAt.get());
        // A closed port means that the worker has exited, and its files with it.
        if (e instanceof ConnectException
            || silentNanos >= timeout.toNanos()
            || elapsedNanos >= BUSY_TIMEOUT.toNanos()) {
          cause = e.toString();
          if (losses.asMap().put(holder, cause) == null) {
            probeExecutor.execute(() -> probeWorker(holder, location, timeout));
            reportUnreachable.run();
          }
        } else {
          Sleeper.SYSTEM.sleep(RETRY_DELAY);
        }
      }
    }
    throw createLostException(location, cause);
  }

  private void probeWorker(WorkerAddress holder, Location location, Duration expiredTimeout) {
    while (losses.getIfPresent(holder) != null) {
      try {
        requestRange(
            holder, location, 0, 1, BUSY_TIMEOUT, (position, data) -> data.position(data.limit()));
        losses.invalidate(holder);
        extendedTimeouts.put(
            holder, Collections.min(List.of(expiredTimeout.multipliedBy(2), BUSY_TIMEOUT)));
        return;
      } catch (StagewriteException e) {
        // The port answers without this file, so reads of the others will not wait either.
        losses.invalidate(holder);
        return;
      } catch (IOException e) {
        Sleeper.SYSTEM.sleep(PROBE_DELAY);
      }
    }
  }

  private void requestRange(
      WorkerAddress holder,
      Location location,
      long offset,
      long length,
      Duration timeout,
      RangeSink sink)
      throws IOException {
    String path = ExchangeDirectory.formatFilePath(location);
    HttpGet request = new HttpGet(path);
    request.setConfig(RequestConfig.custom().setResponseTimeout(Timeout.of(timeout)).build());
    request.addHeader("Authorization", ExchangeSignature.signPath(token, path));
    request.addHeader("Range", "bytes=" + offset + "-" + (offset + length - 1));
    client.execute(
        new HttpHost(holder.usesTls() ? "https" : "http", holder.host(), holder.port()),
        request,
        response -> {
          if (response.getCode() == 404) {
            throw createLostException(location, "its worker has no such file");
          }
          if (response.getCode() != 206) {
            throw new IOException("the worker answered HTTP " + response.getCode());
          }
          sink.copyStream(response.getEntity().getContent(), location, offset, length);
          return true;
        });
  }

  static StagewriteException createLostException(Location location, String cause) {
    return StagewriteException.of(
        ErrorCode.OBJECT_CHANGED, "Exchange object %s is lost: %s", location, cause);
  }
}
