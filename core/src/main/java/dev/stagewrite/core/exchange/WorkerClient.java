package dev.stagewrite.core.exchange;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.TlsContexts;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.RangeSink;
import java.io.IOException;
import java.net.ConnectException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.hc.client5.http.classic.methods.HttpGet;
import org.apache.hc.client5.http.config.ConnectionConfig;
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

/** Reads ranges of the objects on other workers' disks. Thread-safe. */
final class WorkerClient {

  /** Rule 16: a single copy that is unreachable for this long is lost. */
  private static final Duration LOSS_TIMEOUT = Duration.ofSeconds(5);

  /** How long a request is repeated at a worker that answers other requests. */
  private static final Duration BUSY_TIMEOUT = Duration.ofMinutes(1);

  /** How long the other objects of an unreachable worker count as lost without a request. */
  private static final Duration LOSS_MEMORY = Duration.ofSeconds(10);

  private static final Duration RETRY_DELAY = Duration.ofMillis(50);
  private static final int MAXIMUM_CONNECTIONS_PER_WORKER = 1024;

  private final String token;
  private final CloseableHttpClient client;
  private final Cache<WorkerAddress, AtomicLong> answeredAtNanos =
      Caffeine.newBuilder().expireAfterAccess(BUSY_TIMEOUT).build();
  private final Cache<WorkerAddress, String> losses =
      Caffeine.newBuilder().expireAfterWrite(LOSS_MEMORY).build();

  WorkerClient(String token, boolean usesTls, @Nullable Path trustedCertificates) {
    this.token = token;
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
    connections.setDefaultMaxPerRoute(MAXIMUM_CONNECTIONS_PER_WORKER);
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
    long startNanos = System.nanoTime();
    AtomicLong answeredAt =
        requireNonNull(answeredAtNanos.get(holder, unused -> new AtomicLong(startNanos)));
    String cause = losses.getIfPresent(holder);
    while (cause == null) {
      try {
        requestRange(
            holder,
            location,
            offset,
            length,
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
            || silentNanos >= LOSS_TIMEOUT.toNanos()
            || elapsedNanos >= BUSY_TIMEOUT.toNanos()) {
          cause = e.toString();
          if (losses.asMap().put(holder, cause) == null) {
            reportUnreachable.run();
          }
        } else {
          Sleeper.SYSTEM.sleep(RETRY_DELAY);
        }
      }
    }
    throw createLostException(location, cause);
  }

  private void requestRange(
      WorkerAddress holder, Location location, long offset, long length, RangeSink sink)
      throws IOException {
    String path = ExchangeDirectory.formatFilePath(location);
    HttpGet request = new HttpGet(path);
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
