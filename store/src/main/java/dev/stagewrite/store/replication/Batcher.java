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
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/**
 * Sends requests in batches, one batch at a time. An idle batcher sends at once; a batch is
 * whatever arrived during the previous one.
 */
final class Batcher<Q, R> {
  private record Pending<Q, R>(Q request, CompletableFuture<R> result) {}

  private final Context context;
  private final ToIntFunction<Q> weigher;
  private final int weightLimit;
  private final BiPredicate<Q, Q> canShareBatch;
  private final Function<List<Q>, Future<List<R>>> sender;
  private final Queue<Pending<Q, R>> queue = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean active = new AtomicBoolean();

  /** {@code sender} runs on {@code context} and returns one result for each request. */
  Batcher(
      Context context,
      ToIntFunction<Q> weigher,
      int weightLimit,
      BiPredicate<Q, Q> canShareBatch,
      Function<List<Q>, Future<List<R>>> sender) {
    this.context = context;
    this.weigher = weigher;
    this.weightLimit = weightLimit;
    this.canShareBatch = canShareBatch;
    this.sender = sender;
  }

  /** May be called on any context, and completes on it. */
  Future<R> submitRequest(Q request) {
    CompletableFuture<R> result = new CompletableFuture<>();
    queue.add(new Pending<>(request, result));
    scheduleBatch();
    return Future.fromCompletionStage(result, context.owner().getOrCreateContext());
  }

  private void scheduleBatch() {
    if (!queue.isEmpty() && active.compareAndSet(false, true)) {
      context.runOnContext(unused -> sendBatch());
    }
  }

  private void sendBatch() {
    List<Pending<Q, R>> batch = new ArrayList<>();
    for (int weight = 0; weight < weightLimit && !queue.isEmpty(); ) {
      if (!batch.isEmpty()
          && !canShareBatch.test(batch.get(0).request(), queue.element().request())) {
        break;
      }
      Pending<Q, R> pending = queue.remove();
      weight += weigher.applyAsInt(pending.request());
      batch.add(pending);
    }
    Future.succeededFuture(batch.stream().map(Pending::request).toList())
        .compose(sender)
        .onComplete(
            results -> {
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
              if (results.failed() && !Failures.isDiskFull(results.cause())) {
                // Otherwise each batch of a backlog would wait for its own timeout.
                for (Pending<Q, R> waiting = queue.poll();
                    waiting != null;
                    waiting = queue.poll()) {
                  waiting.result().completeExceptionally(Failures.convertFailure(results.cause()));
                }
              }
              active.set(false);
              scheduleBatch();
            });
  }
}
