package dev.stagewrite.store.replication;

import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.peer.HedgedCaller;
import dev.stagewrite.store.peer.TimeSource;
import io.vertx.core.Context;
import io.vertx.core.Future;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;

/**
 * Confirms a leader's term for its reads. The Raft port admits few connections, so each follower
 * has one request in progress. A read shares only a request that is sent after it began, because an
 * earlier answer could predate an election (model/read.pml).
 */
final class TermConfirmer {
  private static final long HEDGE_DELAY_MILLIS = 20;
  private static final long TIMEOUT_MILLIS = 2000;
  private final HedgedCaller caller;

  /** Each maps a leader's term to whether the follower has no later one. */
  private final Map<Integer, Batcher<Long, Boolean>> batchersByFollower = new HashMap<>();

  /** {@code requestTerm} runs on {@code context}. */
  TermConfirmer(
      TimeSource time,
      Context context,
      List<Integer> followers,
      IntFunction<Future<Long>> requestTerm) {
    caller = new HedgedCaller(time, followers, HEDGE_DELAY_MILLIS);
    for (int follower : followers) {
      batchersByFollower.put(
          follower,
          new Batcher<>(
              context,
              time::getMillis,
              term -> 0,
              1,
              (first, next) -> true,
              terms ->
                  requestTerm
                      .apply(follower)
                      .map(
                          followerTerm ->
                              terms.stream().map(term -> followerTerm <= term).toList())));
    }
  }

  /** Succeeds, on the calling context, once a follower has no term above {@code term}. */
  Future<Void> confirmTerm(long term) {
    return caller.callOnce(
        TIMEOUT_MILLIS,
        (follower, progressListener) ->
            Objects.requireNonNull(batchersByFollower.get(follower))
                .submitRequest(term)
                .compose(
                    isCurrent ->
                        isCurrent
                            ? Future.succeededFuture()
                            : Future.failedFuture(
                                Failures.createUnavailable("term " + term + " has ended"))));
  }
}
