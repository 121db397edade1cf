package dev.stagewrite.store.replication;

import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.backend.StoreException;
import dev.stagewrite.store.peer.TimeSource;
import dev.stagewrite.store.peer.Topology;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Checks whether a group has a leader, with one message to one member. All nodes of a store may do
 * so at once, so the delay after a failure grows with their count. Confined to one context.
 */
final class LeaderPoller {
  private static final long TIMEOUT_MILLIS = 2000;
  private static final long RETRY_MILLIS = 50;

  private final TimeSource time;
  private final RandomGenerator random;
  private final List<Integer> members;
  private final long retryMillis;
  private final IntFunction<Future<?>> sendProbe;
  private final Map<Integer, StoreException> failures = new HashMap<>();
  private @Nullable Future<Void> lastPoll;
  private int memberIndex;
  private long retryAtMillis;
  private long firstFailureMillis;

  /** {@code sendProbe} asks a member to pass a probe to its leader. */
  LeaderPoller(
      TimeSource time,
      RandomGenerator random,
      Topology topology,
      int groupIndex,
      IntFunction<Future<?>> sendProbe) {
    this.time = time;
    this.random = random;
    this.sendProbe = sendProbe;
    members = topology.getMembers(groupIndex);
    retryMillis = RETRY_MILLIS * topology.getPollDelayFactor();
  }

  /** Returns the previous poll while it runs, and during the delay after its failure. */
  Future<Void> pollLeader() {
    if (lastPoll == null || (lastPoll.isComplete() && time.getMillis() >= retryAtMillis)) {
      lastPoll = pollMember(members.get(memberIndex));
    }
    return lastPoll;
  }

  private Future<Void> pollMember(int member) {
    Promise<Void> response = Promise.promise();
    long timerId =
        time.setTimer(
            TIMEOUT_MILLIS, () -> response.tryFail(Failures.createUnavailable("no response")));
    sendProbe
        .apply(member)
        .onSuccess(unused -> response.tryComplete())
        .onFailure(response::tryFail);
    return response
        .future()
        .andThen(
            result -> {
              time.cancelTimer(timerId);
              if (result.succeeded()) {
                clearFailures();
              } else {
                recordFailure(member, Failures.convertFailure(result.cause()));
              }
            });
  }

  private void recordFailure(int member, StoreException failure) {
    if (failures.isEmpty()) {
      firstFailureMillis = time.getMillis();
    }
    failures.put(member, failure);
    memberIndex = (memberIndex + 1) % members.size();
    retryAtMillis = time.getMillis() + random.nextLong(retryMillis, 2 * retryMillis);
  }

  /** Is called when the leader has answered. */
  void clearFailures() {
    failures.clear();
  }

  /** Returns whether all members have failed, and no poll has succeeded for {@code millis}. */
  boolean hasFailedFor(long millis) {
    return failures.size() == members.size() && time.getMillis() - firstFailureMillis >= millis;
  }

  /** Returns the last failure of each member since the leader has answered. */
  Map<Integer, StoreException> getFailures() {
    return Map.copyOf(failures);
  }
}
