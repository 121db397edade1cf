package dev.stagewrite.store.replication;

import dev.stagewrite.store.backend.Failures;
import io.vertx.core.Context;
import io.vertx.core.Future;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;

/**
 * Sends requests in batches, one batch at a time. An idle batcher sends at once; a batch is
 * whatever arrived during the previous one, urgent requests first.
 */
final class Batcher<Q, R> {
  private record Pending<Q, R>(
      Q request, int weight, BooleanSupplier isAbandoned, CompletableFuture<R> result) {}

  private final Context context;
  private final LongSupplier millisClock;
  private final ToIntFunction<Q> weigher;
  private final int weightLimit;
  private final BiPredicate<Q, Q> canShareBatch;
  private final Function<List<Q>, Future<List<R>>> sender;
  private final Queue<Pending<Q, R>> urgentQueue = new ConcurrentLinkedQueue<>();
  private final Queue<Pending<Q, R>> queue = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedWeight = new AtomicLong();
  private final AtomicBoolean active = new AtomicBoolean();
  private volatile long batchStartMillis;
  private volatile long lastBatchMillis;

  /** {@code sender} runs on {@code context} and returns one result for each request. */
  Batcher(
      Context context,
      LongSupplier millisClock,
      ToIntFunction<Q> weigher,
      int weightLimit,
      BiPredicate<Q, Q> canShareBatch,
      Function<List<Q>, Future<List<R>>> sender) {
    this.context = context;
    this.millisClock = millisClock;
    this.weigher = weigher;
    this.weightLimit = weightLimit;
    this.canShareBatch = canShareBatch;
    this.sender = sender;
  }

  /** May be called on any context, and completes on it. */
  Future<R> submitRequest(Q request) {
    return submitRequest(request, false, () -> false);
  }

  /** A request fails without being sent if {@code isAbandoned} holds when it is next. */
  Future<R> submitRequest(Q request, boolean isUrgent, BooleanSupplier isAbandoned) {
    CompletableFuture<R> result = new CompletableFuture<>();
    int weight = weigher.applyAsInt(request);
    queuedWeight.addAndGet(weight);
    (isUrgent ? urgentQueue : queue).add(new Pending<>(request, weight, isAbandoned, result));
    scheduleBatch();
    return Future.fromCompletionStage(result, context.owner().getOrCreateContext());
  }

  /** Returns how long the full batches that are waiting will take. May be called on any thread. */
  long estimateBacklogMillis() {
    long batchCount = queuedWeight.get() / weightLimit;
    return batchCount == 0
        ? 0
        : batchCount * Math.max(lastBatchMillis, millisClock.getAsLong() - batchStartMillis);
  }

  private void scheduleBatch() {
    if (!selectQueue().isEmpty() && active.compareAndSet(false, true)) {
      batchStartMillis = millisClock.getAsLong();
      context.runOnContext(unused -> sendBatch());
    }
  }

  private Queue<Pending<Q, R>> selectQueue() {
    return urgentQueue.isEmpty() ? queue : urgentQueue;
  }

  private Pending<Q, R> removeFirst(Queue<Pending<Q, R>> source) {
    Pending<Q, R> pending = source.remove();
    queuedWeight.addAndGet(-pending.weight());
    return pending;
  }

  private List<Pending<Q, R>> takeBatch() {
    List<Pending<Q, R>> batch = new ArrayList<>();
    for (int weight = 0; weight < weightLimit; ) {
      Queue<Pending<Q, R>> source = selectQueue();
      Pending<Q, R> next = source.peek();
      if (next == null
          || (!batch.isEmpty() && !canShareBatch.test(batch.get(0).request(), next.request()))) {
        break;
      }
      removeFirst(source);
      if (next.isAbandoned().getAsBoolean()) {
        next.result()
            .completeExceptionally(Failures.createUnavailable("the client has disconnected"));
      } else {
        weight += next.weight();
        batch.add(next);
      }
    }
    return batch;
  }

  private void sendBatch() {
    List<Pending<Q, R>> batch = takeBatch();
    if (batch.isEmpty()) {
      endBatch();
      return;
    }
    Future.succeededFuture(batch.stream().map(Pending::request).toList())
        .compose(sender)
        .onComplete(
            results -> {
              lastBatchMillis = millisClock.getAsLong() - batchStartMillis;
              for (int index = 0; index < batch.size(); index++) {
                if (results.succeeded()) {
                  batch.get(index).result().complete(results.result().get(index));
                } else {
                  batch
                      .get(index)
                      .result()
                      .completeExceptionally(Failures.convertFailure(results.cause()));
                }
              }
              // Otherwise each batch of a backlog would wait for its own timeout.
              while (results.failed()
                  && !Failures.isDiskFull(results.cause())
                  && !selectQueue().isEmpty()) {
                removeFirst(selectQueue())
                    .result()
                    .completeExceptionally(Failures.convertFailure(results.cause()));
              }
              endBatch();
            });
  }

  private void endBatch() {
    active.set(false);
    scheduleBatch();
  }
}
