package dev.stagewrite.store.admission;

import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.chunk.ChunkPool;
import io.netty.channel.epoll.EpollSocketChannel;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerRequest;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Bounds the requests of one kind that a node serves at once, and refuses the others. A request
 * counts until its work has ended, even if its client has disconnected. Thread-safe.
 */
public final class RequestLimiter {
  /** A transfer that has moved no byte for this time may be closed at the limit. */
  public static final long STALL_TIMEOUT_MILLIS = 5000;

  private static final long STALL_CHECK_INTERVAL_MILLIS = 1000;
  private static final long SATURATION_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** More downloads add no throughput, and delay heartbeats and small requests. */
  private static final int DOWNLOADS_PER_PROCESSOR = 128;

  /** Enough to keep a node busy whose processors are the bottleneck. */
  private static final int CONGESTED_LIMIT = 16 * Runtime.getRuntime().availableProcessors();

  private static final int MINIMUM_LISTING_COUNT = 4;
  private final String kind;
  private final int maximumCount;
  private final Semaphore permits;
  private volatile long refusedAtNanos = System.nanoTime() - SATURATION_NANOS;

  private volatile long congestedUntilNanos = System.nanoTime();

  /** {@code kind} names the requests, in the plural. */
  public RequestLimiter(String kind, int maximumCount) {
    this.kind = kind;
    this.maximumCount = maximumCount;
    permits = new Semaphore(maximumCount);
  }

  /** In a replicated store, each upload of a client causes two uploads to peers. */
  public static RequestLimiter limitClientUploads(boolean isReplicated) {
    return isReplicated
        ? limitUploads(1, DescriptorBudget.CLIENT_UPLOADS.getLimit())
        : limitUploads(
            3,
            DescriptorBudget.CLIENT_UPLOADS.getLimit() + DescriptorBudget.PEER_UPLOADS.getLimit());
  }

  public static RequestLimiter limitPeerUploads() {
    return limitUploads(2, DescriptorBudget.PEER_UPLOADS.getLimit());
  }

  /**
   * Each upload holds up to two small chunks of direct memory, whose default limit is that of the
   * heap. These uploads take at most {@code quarterCount} quarters of it.
   */
  private static RequestLimiter limitUploads(int quarterCount, int maximumCount) {
    long memoryBytes = Runtime.getRuntime().maxMemory() / 4 * quarterCount;
    return new RequestLimiter(
        "uploads", (int) Math.min(maximumCount, memoryBytes / 2 / ChunkPool.SMALL_CHUNK_BYTES));
  }

  public static RequestLimiter limitDownloads(DescriptorBudget budget) {
    return new RequestLimiter(
        "downloads",
        Math.min(
            budget.getLimit(),
            DOWNLOADS_PER_PROCESSOR * Runtime.getRuntime().availableProcessors()));
  }

  public static RequestLimiter limitListings(int groupCount) {
    return new RequestLimiter(
        "listings",
        Math.max(MINIMUM_LISTING_COUNT, DescriptorBudget.LISTING_CALLS.getLimit() / groupCount));
  }

  /** Counts {@code request} until it completes. At the limit, fails and does not start it. */
  public <T> Future<T> admitRequest(Supplier<Future<T>> request) {
    boolean isCongested =
        getActiveCount() >= CONGESTED_LIMIT && System.nanoTime() - congestedUntilNanos < 0;
    if (isCongested || !permits.tryAcquire()) {
      refusedAtNanos = System.nanoTime();
      int limit = isCongested ? CONGESTED_LIMIT : maximumCount;
      return Future.failedFuture(
          Failures.createOverloaded(
              "the node is at its limit of " + limit + " concurrent " + kind));
    }
    return Future.succeededFuture()
        .compose(unused -> request.get())
        .andThen(
            result -> {
              permits.release();
              if (result.failed() && Failures.isOverloaded(result.cause())) {
                refusedAtNanos = System.nanoTime();
              }
            });
  }

  /** Lowers the limit until the given value of {@link System#nanoTime}. */
  public void reportCongestion(long untilNanos) {
    congestedUntilNanos = untilNanos;
  }

  /** Like {@link #admitRequest}. At the limit, a client that has stopped reading is closed. */
  public <T> Future<T> admitDownload(HttpServerRequest request, Supplier<Future<T>> download) {
    Future<T> result = admitRequest(download);
    scheduleStallChecks(
        result,
        () -> {
          if (request.response().headWritten()
              && ConnectionLimiter.getChannel(request.connection())
                  instanceof EpollSocketChannel socket
              && socket.isActive()
              && socket.tcpInfo().lastDataSent() >= STALL_TIMEOUT_MILLIS) {
            ConnectionLimiter.abortConnection(request.connection());
          }
        });
    return result;
  }

  /**
   * Runs {@code check} periodically on this context while saturated, until {@code transfer}
   * completes.
   */
  public void scheduleStallChecks(Future<?> transfer, Runnable check) {
    if (transfer.isComplete()) {
      return;
    }
    Vertx vertx = Vertx.currentContext().owner();
    long timerId =
        vertx.setPeriodic(
            STALL_CHECK_INTERVAL_MILLIS,
            unused -> {
              if (isSaturated()) {
                check.run();
              }
            });
    transfer.onComplete(unused -> vertx.cancelTimer(timerId));
  }

  public String getKind() {
    return kind;
  }

  public int getActiveCount() {
    return maximumCount - permits.availablePermits();
  }

  /** Returns whether no permit is free, or this node or a replica has just refused a request. */
  private boolean isSaturated() {
    return permits.availablePermits() == 0 || System.nanoTime() - refusedAtNanos < SATURATION_NANOS;
  }
}
