package dev.stagewrite.store.peer;

import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.backend.StoreException;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Gets one successful response from a set of nodes, for requests that are safe to repeat. It asks
 * the node that answered last, and one further node after each failure or silence. A response that
 * is arriving causes no further request, however slow it is. A silent attempt stays valid, so
 * hedging never turns a slow call into a failed one.
 */
public final class HedgedCaller {
  /** On a congested link, retransmissions interrupt a response for longer than the hedge delay. */
  private static final int STARTED_RESPONSE_DELAY_FACTOR = 6;

  /** One request to one node. */
  public interface Attempt<T> {
    /** Runs {@code progressListener} whenever a part of the response arrives. */
    Future<T> callNode(int node, Runnable progressListener);
  }

  private final TimeSource time;
  private final List<Integer> nodes;
  private final long hedgeDelayMillis;
  private volatile int preferredIndex;

  /** {@code nodes} must not be empty. */
  public HedgedCaller(TimeSource time, List<Integer> nodes, long hedgeDelayMillis) {
    this.time = time;
    this.nodes = nodes;
    this.hedgeDelayMillis = hedgeDelayMillis;
  }

  /**
   * Asks each node at most once, and fails after {@code timeoutMillis} without progress. Must be
   * called on a context, on which {@code attempt} completes.
   */
  public <T> Future<T> callOnce(long timeoutMillis, Attempt<T> attempt) {
    return new Call<>(timeoutMillis, attempt).startCall();
  }

  private final class Call<T> {
    private final Promise<T> result = Promise.promise();
    private final Map<Integer, StoreException> failures = new TreeMap<>();
    private final long timeoutMillis;
    private final Attempt<T> attempt;
    private final int firstIndex = preferredIndex;
    private int askedCount;
    private long progressedAtMillis = time.getMillis();
    private long hedgeAtMillis;
    private long timerId;

    Call(long timeoutMillis, Attempt<T> attempt) {
      this.timeoutMillis = timeoutMillis;
      this.attempt = attempt;
    }

    Future<T> startCall() {
      timerId = time.setTimer(hedgeDelayMillis, this::checkProgress);
      askNextNode();
      return result.future().andThen(unused -> time.cancelTimer(timerId));
    }

    private void checkProgress() {
      long nowMillis = time.getMillis();
      if (nowMillis - progressedAtMillis >= timeoutMillis) {
        failCall();
        return;
      }
      timerId = time.setTimer(hedgeDelayMillis, this::checkProgress);
      if (nowMillis >= hedgeAtMillis) {
        askNextNode();
      }
    }

    private void askNextNode() {
      if (result.future().isComplete() || askedCount == nodes.size()) {
        return;
      }
      int index = (firstIndex + askedCount++) % nodes.size();
      Future.succeededFuture(nodes.get(index))
          .compose(node -> attempt.callNode(node, this::recordProgress))
          .onSuccess(
              value -> {
                if (result.tryComplete(value)) {
                  preferredIndex = index;
                }
              })
          .onFailure(failure -> handleFailure(nodes.get(index), Failures.convertFailure(failure)));
    }

    private void recordProgress() {
      progressedAtMillis = time.getMillis();
      hedgeAtMillis = progressedAtMillis + STARTED_RESPONSE_DELAY_FACTOR * hedgeDelayMillis;
    }

    private void handleFailure(int node, StoreException failure) {
      failures.put(node, failure);
      if (failures.size() == nodes.size()) {
        failCall();
      } else if (failures.size() == askedCount) {
        hedgeAtMillis = time.getMillis() + hedgeDelayMillis;
        askNextNode();
      }
    }

    private void failCall() {
      String message = describeFailures(nodes, failures);
      boolean isUnreadable =
          failures.size() == nodes.size()
              && failures.values().stream().allMatch(Failures::isUnreadable);
      if (!isUnreadable) {
        result.tryFail(Failures.combineFailures(message, failures.values()));
      } else if (failures.values().stream().allMatch(Failures::isLost)) {
        result.tryFail(Failures.createLost(message));
      } else {
        result.tryFail(Failures.createUnreadable(message));
      }
    }
  }

  /** Returns what each of {@code nodes} has answered. */
  public static String describeFailures(
      List<Integer> nodes, Map<Integer, StoreException> failures) {
    return nodes.stream()
        .map(
            node ->
                "node "
                    + node
                    + ": "
                    + (failures.containsKey(node)
                        ? failures.get(node).getMessage()
                        : "no response"))
        .collect(Collectors.joining("; "));
  }
}
