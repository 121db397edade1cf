package dev.stagewrite.store.s3;

import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.peer.TimeSource;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs only as many transfers at once as the node's link and disk serve at a useful rate. More
 * would add no throughput, and would starve each other until they time out. The window grows by one
 * with each fast transfer that filled it, and shrinks by one with each slow transfer. Other
 * transfers wait briefly, and are then refused. A slow client looks like a slow node, so a free
 * slot goes to the client with the fewest transfers, and then to the oldest call
 * (journal/store-overload.md). Thread-safe.
 */
final class TransferWindow {
  /** Marks a client that reads and writes at full speed, and slows down after a refusal. */
  private static final String PACED_HEADER = "x-stagewrite-paced";

  /** Tells apart the clients that share an address. */
  private static final String CLIENT_HEADER = "x-stagewrite-client";

  /** How long the client's call has waited before this attempt. */
  private static final String WAITED_HEADER = "x-stagewrite-waited-ms";

  private static final int MINIMUM_SIZE = 8;

  /** Below the time for which a client waits for {@code 100 Continue}. */
  private static final long QUEUE_TIMEOUT_MILLIS = 1000;

  /** Slow clients can fill the window of an idle node. A fast transfer beyond it reopens it. */
  private enum SlotKind {
    REGULAR,
    /** Beyond the window, for a client that has no other transfer. */
    RESERVED,
    /** Beyond the window, after a wait, because one client's transfers can differ in speed. */
    TRIAL
  }

  private static final int MAXIMUM_RESERVED_COUNT = 8;
  private static final int MAXIMUM_TRIAL_COUNT = 2;

  private record Waiter(
      String clientId, long callStartMillis, Executor executor, Promise<SlotKind> slot) {}

  // A transfer is slow if it takes longer than the latency, plus its size at the rate.
  private static final long ALLOWED_LATENCY_MILLIS = 2000;
  private static final long MINIMUM_BYTES_PER_MILLI = 2000;

  private final TimeSource time;
  private final String kind;
  private final Queue<Waiter> queue = new ArrayDeque<>();
  private final Map<String, Integer> activeCountsByClient = new HashMap<>();
  private int size = MINIMUM_SIZE;
  private int activeCount;
  private int reservedCount;
  private int trialCount;

  /** {@code kind} names the transfers, in the plural. */
  TransferWindow(TimeSource time, String kind) {
    this.time = time;
    this.kind = kind;
  }

  /** Other clients may hold a stream open for minutes, and give up after a few refusals. */
  <T> Future<T> admitRequest(S3Request request, long sizeBytes, Supplier<Future<T>> transfer) {
    if (request.getHeader(PACED_HEADER) == null) {
      return transfer.get();
    }
    Context context = Vertx.currentContext();
    String waitedText = request.getHeader(WAITED_HEADER);
    return admitTransfer(
        request.getHttp().remoteAddress().hostAddress() + "/" + request.getHeader(CLIENT_HEADER),
        waitedText == null ? 0 : S3Request.parseNumber(WAITED_HEADER, waitedText),
        sizeBytes,
        task -> context.runOnContext(unused -> task.run()),
        () ->
            request.getResponse().closed()
                ? Future.failedFuture(Failures.createUnavailable("the client has disconnected"))
                : transfer.get());
  }

  /** A transfer that has waited starts on {@code executor}, which must run the caller's timers. */
  <T> Future<T> admitTransfer(
      String clientId,
      long waitedMillis,
      long sizeBytes,
      Executor executor,
      Supplier<Future<T>> transfer) {
    Waiter waiter =
        new Waiter(clientId, time.getMillis() - waitedMillis, executor, Promise.promise());
    SlotKind freeSlot = acquireOrEnqueue(waiter);
    if (freeSlot != null) {
      return runTransfer(clientId, sizeBytes, freeSlot, transfer);
    }
    long timerId = time.setTimer(QUEUE_TIMEOUT_MILLIS, () -> endWait(waiter));
    return waiter
        .slot()
        .future()
        .compose(
            slot -> {
              time.cancelTimer(timerId);
              return runTransfer(clientId, sizeBytes, slot, transfer);
            });
  }

  private synchronized @Nullable SlotKind acquireOrEnqueue(Waiter waiter) {
    SlotKind slot = acquireFreeSlot(waiter.clientId());
    if (slot == null) {
      queue.add(waiter);
    }
    return slot;
  }

  private @Nullable SlotKind acquireFreeSlot(String clientId) {
    if (activeCount >= size
        && (reservedCount == MAXIMUM_RESERVED_COUNT || getActiveCount(clientId) > 0)) {
      return null;
    }
    SlotKind slot = activeCount < size ? SlotKind.REGULAR : SlotKind.RESERVED;
    updateCounts(clientId, slot, 1);
    return slot;
  }

  private int getActiveCount(String clientId) {
    return activeCountsByClient.getOrDefault(clientId, 0);
  }

  private void updateCounts(String clientId, SlotKind slot, int delta) {
    activeCount += delta;
    reservedCount += slot == SlotKind.RESERVED ? delta : 0;
    trialCount += slot == SlotKind.TRIAL ? delta : 0;
    activeCountsByClient.merge(clientId, delta, Integer::sum);
    activeCountsByClient.remove(clientId, 0);
  }

  private void endWait(Waiter waiter) {
    boolean isAdmitted;
    int limit;
    synchronized (this) {
      if (!queue.remove(waiter)) {
        return;
      }
      limit = size;
      isAdmitted = trialCount < MAXIMUM_TRIAL_COUNT;
      if (isAdmitted) {
        updateCounts(waiter.clientId(), SlotKind.TRIAL, 1);
      }
    }
    if (isAdmitted) {
      waiter.slot().complete(SlotKind.TRIAL);
    } else {
      waiter
          .slot()
          .fail(
              Failures.createOverloaded(
                  "the node is at its limit of "
                      + limit
                      + " concurrent "
                      + kind
                      + " at their current speed"));
    }
  }

  private <T> Future<T> runTransfer(
      String clientId, long sizeBytes, SlotKind slot, Supplier<Future<T>> transfer) {
    long deadlineMillis =
        time.getMillis() + ALLOWED_LATENCY_MILLIS + sizeBytes / MINIMUM_BYTES_PER_MILLI;
    return Future.succeededFuture()
        .compose(unused -> transfer.get())
        .andThen(
            result ->
                endTransfer(clientId, slot, time.getMillis() > deadlineMillis, result.succeeded()));
  }

  private synchronized void endTransfer(
      String clientId, SlotKind slot, boolean isSlow, boolean hasSucceeded) {
    if (isSlow) {
      size = Math.max(MINIMUM_SIZE, Math.min(size, activeCount) - 1);
    } else if (hasSucceeded) {
      size = Math.max(size, activeCount + 1);
    }
    updateCounts(clientId, slot, -1);
    startWaiters();
  }

  private void startWaiters() {
    while (!queue.isEmpty()) {
      Waiter waiter =
          Collections.min(
              queue,
              Comparator.<Waiter>comparingInt(each -> getActiveCount(each.clientId()))
                  .thenComparingLong(Waiter::callStartMillis));
      SlotKind slot = acquireFreeSlot(waiter.clientId());
      if (slot == null) {
        return;
      }
      queue.remove(waiter);
      waiter.executor().execute(() -> waiter.slot().complete(slot));
    }
  }
}
