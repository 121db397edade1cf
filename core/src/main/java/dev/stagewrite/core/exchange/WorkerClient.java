package dev.stagewrite.core.exchange;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.TlsContexts;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.RangeSink;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.hc.client5.http.classic.methods.HttpGet;
import org.apache.hc.client5.http.classic.methods.HttpPost;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.impl.IdleConnectionEvictor;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.DefaultHttpClientConnectionOperator;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManager;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.client5.http.ssl.TlsSocketStrategy;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.io.HttpClientResponseHandler;
import org.apache.hc.core5.http.io.SocketConfig;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.pool.PoolConcurrencyPolicy;
import org.apache.hc.core5.pool.PoolReusePolicy;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads ranges of the objects on other workers' disks. Thread-safe.
 *
 * <p>Taking an overloaded worker for a lost one adds recomputation to the load. So the requests in
 * flight are bounded, a worker whose port accepts connections gets more time, and the timeout
 * doubles whenever a worker answers after its data was declared lost.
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

  /** Multiplies the timeout of a silent worker whose port still accepts connections. */
  private static final int CONNECTED_TIMEOUT_FACTOR = 3;

  /**
   * The timeout grows by its initial value for each this many workers that a batch reads. The pairs
   * of workers grow with the square of that count, and one late answer among them causes a
   * recomputation. The coordinator announces a real loss earlier.
   */
  private static final int WORKERS_PER_TIMEOUT = 100;

  /** A probe repeats this much of each failed range, since a link may lose only large packets. */
  private static final long PROBE_LIMIT_BYTES = 64 << 10;

  private static final int CONNECTION_CHECK_MILLIS = 1500;
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);
  private static final Duration PROBE_DELAY = Duration.ofSeconds(2);
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
  private static final int MAXIMUM_REQUESTS =
      Math.max(ExchangeStorage.MAXIMUM_FETCH_CONCURRENCY, 16 * CORE_COUNT);
  static final int MAXIMUM_REQUESTS_PER_WORKER = 2 * CORE_COUNT;

  /** Extends the deadline of a request to an adopter, which shares its link with many others. */
  private static final long MINIMUM_ADOPTER_BYTES_PER_MILLISECOND = 1000;

  /** How long an adopter that has missed a deadline gets no request for adopted copies. */
  private static final Duration ADOPTER_EXCLUSION = Duration.ofMinutes(1);

  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerClient.class);

  /** A request with a deadline takes {@code adopterPermits}, so it waits for none without one. */
  private record Peer(Semaphore permits, Semaphore adopterPermits, AtomicLong answeredAtNanos) {}

  private final String token;
  private final LongSupplier nanoClock;
  private final CloseableHttpClient client;
  private final Duration initialTimeout;
  private final Semaphore permits = new Semaphore(MAXIMUM_REQUESTS);
  private final Executor probeExecutor =
      Executors.newCachedThreadPool(Parallelism.createThreadFactory("stagewrite-probe"));

  private record ExtendedTimeout(Duration timeout, long endNanos) {}

  private volatile @Nullable ExtendedTimeout extendedTimeout;
  private final AtomicInteger peakWorkerCount = new AtomicInteger();
  private volatile Set<String> lostInstanceIds = Set.of();
  private final Map<HttpUriRequestBase, WorkerAddress> runningRequests = new ConcurrentHashMap<>();

  private final Cache<WorkerAddress, Peer> peers =
      Caffeine.newBuilder().expireAfterAccess(BUSY_TIMEOUT).build();
  private final Cache<WorkerAddress, String> losses =
      Caffeine.newBuilder().expireAfterWrite(LOSS_MEMORY).build();
  private final Cache<WorkerAddress, Boolean> excludedAdopters;

  WorkerClient(String token, boolean usesTls, @Nullable Path trustedCertificates) {
    this(token, usesTls, trustedCertificates, LOSS_TIMEOUT, System::nanoTime);
  }

  WorkerClient(
      String token,
      boolean usesTls,
      @Nullable Path trustedCertificates,
      Duration initialTimeout,
      LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.token = token;
    this.initialTimeout = initialTimeout;
    excludedAdopters =
        Caffeine.newBuilder()
            .ticker(nanoClock::getAsLong)
            .expireAfterWrite(ADOPTER_EXCLUSION)
            .build();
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
    // Applies to the TLS handshake; each request has its own timeout.
    connections.setDefaultSocketConfig(
        SocketConfig.custom().setSoTimeout(Timeout.of(LOSS_TIMEOUT)).build());
    connections.setDefaultConnectionConfig(
        ConnectionConfig.custom()
            .setConnectTimeout(Timeout.of(LOSS_TIMEOUT))
            // The check blocks for 1 ms, and a request on a stale connection is repeated anyway.
            .setValidateAfterInactivity(TimeValue.NEG_ONE_MILLISECOND)
            .build());

    client = HttpClients.createMinimal(connections);
    // Connections to workers that have gone would otherwise stay open.
    new IdleConnectionEvictor(connections, TimeValue.ofSeconds(55)).start();
  }

  /**
   * Replaces the workers that the coordinator has declared lost, and aborts the requests to them.
   */
  void setLostWorkers(Set<String> instanceIds) {
    lostInstanceIds = Set.copyOf(instanceIds);
    runningRequests.forEach(
        (request, holder) -> {
          if (isDeclaredLost(holder)) {
            request.cancel();
          }
        });
  }

  /** Announces that a batch is about to read {@code workerCount} workers. */
  void expectWorkers(int workerCount) {
    peakWorkerCount.accumulateAndGet(workerCount, Math::max);
  }

  boolean isDeclaredLost(WorkerAddress holder) {
    return lostInstanceIds.contains(holder.instanceId());
  }

  /** Returns whether a request to {@code holder} would fail at once. */
  private boolean isLost(WorkerAddress holder) {
    return isDeclaredLost(holder) || losses.getIfPresent(holder) != null;
  }

  /** Returns whether a request for adopted copies would be sent to {@code adopter}. */
  boolean isUsableAdopter(WorkerAddress adopter) {
    return !isLost(adopter) && excludedAdopters.getIfPresent(adopter) == null;
  }

  /**
   * Delivers ranges of objects of {@code holder} with one request, and returns the cause of the
   * loss of each object that it could not read.
   *
   * @param reportUnreachable runs when this read is the first to find the worker unreachable
   */
  Map<Location, String> readRanges(
      WorkerAddress holder, List<RangeRead> reads, Runnable reportUnreachable) {
    Peer peer = getPeer(holder);
    return callWithPermits(
        peer.permits(),
        () -> repeatRequest(holder, peer.answeredAtNanos(), reads, reportUnreachable));
  }

  /** As {@link #readRanges}, for adopted copies: all fail unless they arrive before a deadline. */
  Map<Location, String> readAdoptedRanges(WorkerAddress adopter, List<RangeRead> reads) {
    return callAdopter(
            adopter,
            reads.stream().mapToLong(RangeRead::length).sum(),
            () -> createRangeRequest(reads),
            response -> readResponse(response, reads, getPeer(adopter).answeredAtNanos()))
        .orElseGet(() -> describeLoss(reads, "its adopter has not delivered it in time"));
  }

  /** Returns the status of each object of {@code request}; empty if its adopter is unusable. */
  Optional<List<AdoptionRequest.Status>> requestAdoption(AdoptionRequest request) {
    byte[] body = Json.encodeValue(request);
    return callAdopter(
        request.adopter(),
        body.length,
        () -> {
          HttpPost post = new HttpPost(AdoptionRequest.formatPath(body));
          post.setEntity(new ByteArrayEntity(body, ContentType.APPLICATION_JSON));
          return post;
        },
        response ->
            List.of(
                Json.MAPPER.readValue(
                    response.getEntity().getContent(), AdoptionRequest.Status[].class)));
  }

  /**
   * Repeats a request until it succeeds or its deadline excludes {@code adopter}. The deadline
   * covers the whole response, because the store has the same bytes. A missed one says nothing
   * about the worker's own objects.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The request reports its own cancellation.
  private <T> Optional<T> callAdopter(
      WorkerAddress adopter,
      long sizeBytes,
      Supplier<HttpUriRequestBase> createRequest,
      HttpClientResponseHandler<T> handler) {
    return callWithPermits(
        getPeer(adopter).adopterPermits(),
        () -> {
          Duration timeout =
              getScaledTimeout()
                  .dividedBy(2)
                  .plusMillis(sizeBytes / MINIMUM_ADOPTER_BYTES_PER_MILLISECOND);
          long deadlineNanos = nanoClock.getAsLong() + timeout.toNanos();
          while (isUsableAdopter(adopter)) {
            HttpUriRequestBase request = createRequest.get();
            CompletableFuture<Boolean> expiry =
                new CompletableFuture<Boolean>()
                    .completeOnTimeout(
                        true, deadlineNanos - nanoClock.getAsLong(), TimeUnit.NANOSECONDS);
            expiry.thenApply(hasExpired -> hasExpired && request.cancel());
            try {
              return Optional.of(executeRequest(adopter, request, timeout, handler));
            } catch (IOException e) {
              if (e instanceof ConnectException
                  || expiry.isDone()
                  || nanoClock.getAsLong() - deadlineNanos >= 0) {
                excludeAdopter(adopter, timeout, e);
              } else {
                Sleeper.SYSTEM.sleep(RETRY_DELAY);
              }
            } finally {
              expiry.complete(false);
            }
          }
          return Optional.empty();
        });
  }

  private void excludeAdopter(WorkerAddress adopter, Duration timeout, IOException cause) {
    if (excludedAdopters.asMap().putIfAbsent(adopter, true) == null) {
      LOGGER.warn(
          "The adopter {}:{} did not answer within {} ms, and is skipped for {} s: {}",
          adopter.host(),
          adopter.port(),
          timeout.toMillis(),
          ADOPTER_EXCLUSION.toSeconds(),
          cause.toString());
    }
  }

  private Peer getPeer(WorkerAddress address) {
    return requireNonNull(
        peers.get(
            address,
            unused ->
                new Peer(
                    new Semaphore(MAXIMUM_REQUESTS_PER_WORKER),
                    new Semaphore(MAXIMUM_REQUESTS_PER_WORKER),
                    new AtomicLong(nanoClock.getAsLong()))));
  }

  private <T> T callWithPermits(Semaphore peerPermits, Supplier<T> action) {
    return callWithPermit(peerPermits, () -> callWithPermit(permits, action));
  }

  private static Map<Location, String> describeLoss(List<RangeRead> reads, String cause) {
    return reads.stream().collect(Collectors.toMap(RangeRead::location, read -> cause));
  }

  private Duration getScaledTimeout() {
    return initialTimeout.multipliedBy(1L + peakWorkerCount.get() / WORKERS_PER_TIMEOUT);
  }

  /** Returns how long a worker may be silent before its objects are lost. */
  Duration getLossTimeout() {
    ExtendedTimeout extended = extendedTimeout;
    Duration scaled = getScaledTimeout();
    return extended != null && extended.endNanos() - nanoClock.getAsLong() > 0
        ? Collections.max(List.of(extended.timeout(), scaled))
        : scaled;
  }

  private synchronized void extendTimeout(Duration expiredTimeout) {
    Duration timeout = Collections.min(List.of(expiredTimeout.multipliedBy(2), BUSY_TIMEOUT));
    if (timeout.compareTo(getLossTimeout()) >= 0) {
      extendedTimeout = new ExtendedTimeout(timeout, nanoClock.getAsLong() + LOSS_MEMORY.toNanos());
    }
  }

  private static <T> T callWithPermit(Semaphore semaphore, Supplier<T> action) {
    try {
      semaphore.acquire();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StagewriteException(ErrorCode.FAILURE, "Reading exchange data was interrupted", e);
    }
    try {
      return action.get();
    } finally {
      semaphore.release();
    }
  }

  /** Repeats a request until it succeeds or the worker is lost. */
  private Map<Location, String> repeatRequest(
      WorkerAddress holder,
      AtomicLong answeredAt,
      List<RangeRead> reads,
      Runnable reportUnreachable) {
    long startNanos = nanoClock.getAsLong();
    while (true) {
      String cause =
          isDeclaredLost(holder) ? "its worker has left the cluster" : losses.getIfPresent(holder);
      if (cause != null) {
        return describeLoss(reads, cause);
      }
      Duration timeout = getLossTimeout();
      try {
        return requestRanges(holder, reads, timeout, answeredAt);
      } catch (IOException e) {
        long elapsedNanos = nanoClock.getAsLong() - startNanos;
        long silentNanos = Math.min(elapsedNanos, nanoClock.getAsLong() - answeredAt.get());
        if (isDeclaredLost(holder)) {
          continue;
        }
        // A closed port means that the worker has exited, and its files with it.
        boolean isLost =
            e instanceof ConnectException
                || elapsedNanos >= BUSY_TIMEOUT.toNanos()
                || silentNanos >= CONNECTED_TIMEOUT_FACTOR * timeout.toNanos()
                || (silentNanos >= timeout.toNanos() && !acceptsConnection(holder));
        if (isLost) {
          if (losses.asMap().put(holder, e.toString()) == null) {
            List<RangeRead> probe = reads.stream().map(WorkerClient::createProbeRead).toList();
            probeExecutor.execute(() -> probeWorker(holder, probe, timeout));
            reportUnreachable.run();
          }
          return describeLoss(reads, e.toString());
        }
        Sleeper.SYSTEM.sleep(RETRY_DELAY);
      }
    }
  }

  private static RangeRead createProbeRead(RangeRead failed) {
    return new RangeRead(
        failed.location(),
        failed.offset(),
        Math.min(failed.length(), PROBE_LIMIT_BYTES),
        (position, data) -> data.position(data.limit()));
  }

  /** The kernel accepts a connection even while the worker's process gets no CPU time. */
  private static boolean acceptsConnection(WorkerAddress holder) {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(holder.host(), holder.port()), CONNECTION_CHECK_MILLIS);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private void probeWorker(WorkerAddress holder, List<RangeRead> probe, Duration expiredTimeout) {
    while (losses.getIfPresent(holder) != null && !isDeclaredLost(holder)) {
      try {
        // A port that answers without the file belongs to a restarted worker, which was not late.
        boolean hasFile =
            requestRanges(holder, probe, BUSY_TIMEOUT, new AtomicLong()).size() < probe.size();
        losses.invalidate(holder);
        if (hasFile) {
          extendTimeout(expiredTimeout);
        }
        return;
      } catch (IOException e) {
        Sleeper.SYSTEM.sleep(PROBE_DELAY);
      }
    }
    losses.invalidate(holder);
  }

  private Map<Location, String> requestRanges(
      WorkerAddress holder, List<RangeRead> reads, Duration timeout, AtomicLong answeredAt)
      throws IOException {
    return executeRequest(
        holder,
        createRangeRequest(reads),
        timeout,
        response -> readResponse(response, reads, answeredAt));
  }

  private static HttpGet createRangeRequest(List<RangeRead> reads) {
    return new HttpGet(
        FileRange.formatRequestPath(
            reads.stream()
                .map(
                    read ->
                        new FileRange(
                            WorkerObject.findObject(read.location()).orElseThrow().path(),
                            read.offset(),
                            read.length()))
                .toList()));
  }

  private <T> T executeRequest(
      WorkerAddress holder,
      HttpUriRequestBase request,
      Duration timeout,
      HttpClientResponseHandler<T> handler)
      throws IOException {
    request.setConfig(RequestConfig.custom().setResponseTimeout(Timeout.of(timeout)).build());
    request.addHeader("Authorization", ExchangeSignature.signPath(token, request.getPath()));
    runningRequests.put(request, holder);
    try {
      return client.execute(
          new HttpHost(holder.usesTls() ? "https" : "http", holder.host(), holder.port()),
          request,
          response -> {
            if (response.getCode() != 200) {
              throw new IOException("the worker answered HTTP " + response.getCode());
            }
            return handler.handleResponse(response);
          });
    } catch (IllegalStateException e) {
      // HttpClient reports a cancellation in this way while it leases the connection.
      if (request.isCancelled()) {
        throw new IOException("the request was cancelled", e);
      }
      throw e;
    } finally {
      runningRequests.remove(request);
    }
  }

  private Map<Location, String> readResponse(
      ClassicHttpResponse response, List<RangeRead> reads, AtomicLong answeredAt)
      throws IOException {
    Header header = response.getFirstHeader(FileRange.MISSING_HEADER);
    List<String> missingIndexes =
        header == null ? List.of() : List.of(header.getValue().split(",", -1));
    Map<Location, String> lossCauses = new HashMap<>();
    InputStream body = response.getEntity().getContent();
    for (int index = 0; index < reads.size(); index++) {
      RangeRead read = reads.get(index);
      if (missingIndexes.contains(String.valueOf(index))) {
        lossCauses.put(read.location(), "its worker has no such file");
      } else {
        RangeSink sink =
            (position, data) -> {
              answeredAt.set(nanoClock.getAsLong());
              read.sink().write(position, data);
            };
        sink.copyStream(body, read.location(), read.offset(), read.length());
      }
    }
    return lossCauses;
  }
}
