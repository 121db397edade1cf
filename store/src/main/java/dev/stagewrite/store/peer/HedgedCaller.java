package dev.stagewrite.store.peer;

import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.backend.StoreException;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/**
 * Gets one successful response from a set of nodes, for requests that are safe to repeat. It asks
 * the node that answered last, and asks the others too when that one fails or is slow. A slow
 * attempt stays valid, so hedging never turns a slow call into a failed one.
 */
public final class HedgedCaller {
  private static final long RETRY_DELAY_MILLIS = 40;
  private final Vertx vertx;
  private final List<Integer> nodes;
  private final long hedgeDelayMillis;
  private volatile int preferredNode;

  /** {@code nodes} must not be empty. */
  public HedgedCaller(Vertx vertx, List<Integer> nodes, long hedgeDelayMillis) {
    this.vertx = vertx;
    this.nodes = nodes;
    this.hedgeDelayMillis = hedgeDelayMillis;
    preferredNode = nodes.get(0);
  }

  /**
   * Asks each node at most once. Must be called on a context, on which {@code attempt} completes.
   */
  public <T> Future<T> callOnce(long timeoutMillis, IntFunction<Future<T>> attempt) {
    return new Call<>(attempt, false).startCall(timeoutMillis);
  }

  /** Like {@link #callOnce}, but repeats failed attempts until the timeout or a full disk. */
  public <T> Future<T> callRepeatedly(long timeoutMillis, IntFunction<Future<T>> attempt) {
    return new Call<>(attempt, true).startCall(timeoutMillis);
  }

  private final class Call<T> {
    private final Promise<T> result = Promise.promise();
    private final Map<Integer, StoreException> failures = new TreeMap<>();
    private final IntFunction<Future<T>> attempt;
    private final boolean repeats;
    private final int firstNode = preferredNode;
    private boolean hedged;
    private long timerId;

    Call(IntFunction<Future<T>> attempt, boolean repeats) {
      this.attempt = attempt;
      this.repeats = repeats;
    }

    Future<T> startCall(long timeoutMillis) {
      timerId =
          vertx.setTimer(
              hedgeDelayMillis,
              unused -> {
                timerId = vertx.setTimer(timeoutMillis - hedgeDelayMillis, expired -> failCall());
                askOtherNodes();
              });
      askNode(firstNode);
      return result.future().andThen(unused -> vertx.cancelTimer(timerId));
    }

    private void askOtherNodes() {
      if (!hedged) {
        hedged = true;
        nodes.stream().filter(node -> node != firstNode).forEach(this::askNode);
      }
    }

    private void askNode(int node) {
      if (result.future().isComplete()) {
        return;
      }
      Future.succeededFuture(node)
          .compose(attempt::apply)
          .onSuccess(
              value -> {
                if (result.tryComplete(value)) {
                  preferredNode = node;
                }
              })
          .onFailure(failure -> handleFailure(node, Failures.convertFailure(failure)));
    }

    private void handleFailure(int node, StoreException failure) {
      failures.put(node, failure);
      if (Failures.isDiskFull(failure)) {
        result.tryFail(failure);
      } else if (repeats) {
        vertx.setTimer(RETRY_DELAY_MILLIS, unused -> askNode(node));
      } else if (failures.size() == nodes.size()) {
        failCall();
      }
      askOtherNodes();
    }

    private void failCall() {
      String message =
          nodes.stream()
              .map(
                  node ->
                      "node "
                          + node
                          + ": "
                          + (failures.containsKey(node)
                              ? failures.get(node).getMessage()
                              : "no response"))
              .collect(Collectors.joining("; "));
      boolean isLost =
          failures.size() == nodes.size() && failures.values().stream().allMatch(Failures::isLost);
      result.tryFail(
          isLost
              ? Failures.createLost(message)
              : Failures.combineFailures(message, failures.values()));
    }
  }
}
