package dev.stagewrite.store.raft;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;

/**
 * Compares how long the event loops that serve requests take to answer a probe on a group's other
 * members. Heartbeats have their own thread, so they also arrive from a leader that serves nothing.
 * A delay of this node is part of both latencies, so only a member with spare capacity reports a
 * slow leader (journal/bugs/slow-leader-keeps-group.md).
 */
final class LatencyMonitor {
  static final int POLLS_PER_WINDOW = Replica.toPollCount(2000);
  private static final int POLLS_PER_PROBE = Replica.toPollCount(500);

  /** A request passes an event loop several times, and its client times out after 1.5 s. */
  private static final long SLOW_LATENCY_MILLIS = 100;

  private static final int SLOWNESS_FACTOR = 8;
  private static final long FAILURE_LATENCY_MILLIS = 1000;
  private static final int MINIMUM_WINDOW_COUNT = 2;
  private static final int MAXIMUM_WINDOW_COUNT = 128;
  private static final int STABLE_WINDOW_COUNT = 30;
  private static final int NO_NODE = -1;

  private final LongSupplier millisClock;
  private final IntFunction<CompletableFuture<?>> sendProbe;
  private final Map<Integer, Member> members = new LinkedHashMap<>();
  private long pollCount;
  private int leaderIndex = NO_NODE;
  private int replacedLeaderIndex = NO_NODE;
  private int requiredWindowCount = MINIMUM_WINDOW_COUNT;
  private int slowWindowCount;
  private int normalWindowCount;

  LatencyMonitor(
      List<Integer> otherMembers,
      LongSupplier millisClock,
      IntFunction<CompletableFuture<?>> sendProbe) {
    this.millisClock = millisClock;
    this.sendProbe = sendProbe;
    otherMembers.forEach(nodeIndex -> members.put(nodeIndex, new Member(nodeIndex)));
  }

  /** Is called at every poll, with the leader that this replica is or follows. */
  void pollMembers(Optional<Integer> leader) {
    int currentLeaderIndex = leader.orElse(NO_NODE);
    if (currentLeaderIndex != leaderIndex) {
      recordLeaderChange();
      leaderIndex = currentLeaderIndex;
    }
    members.values().forEach(Member::sampleLatency);
    if (++pollCount % POLLS_PER_WINDOW == 0) {
      members.values().forEach(Member::endWindow);
      boolean isSlow = wasLeaderSlow();
      slowWindowCount = isSlow ? slowWindowCount + 1 : slowWindowCount / 2;
      normalWindowCount = isSlow || areAllMembersSlow() ? 0 : normalWindowCount + 1;
      if (normalWindowCount == STABLE_WINDOW_COUNT) {
        requiredWindowCount = MINIMUM_WINDOW_COUNT;
        replacedLeaderIndex = NO_NODE;
      }
    }
  }

  /** If one leader after another is slow, the load follows leadership, and no election helps. */
  private void recordLeaderChange() {
    if (isLeaderSlow()) {
      if (replacedLeaderIndex != leaderIndex) {
        requiredWindowCount = Math.min(MAXIMUM_WINDOW_COUNT, 2 * requiredWindowCount);
      }
      replacedLeaderIndex = leaderIndex;
    }
    slowWindowCount = 0;
  }

  private boolean wasLeaderSlow() {
    Member leader = members.get(leaderIndex);
    return leader != null
        && leader.isSlow()
        && members.values().stream()
            .anyMatch(other -> SLOWNESS_FACTOR * other.meanMillis <= leader.meanMillis);
  }

  /** Returns whether another member leads, and has long been far slower than the third member. */
  boolean isLeaderSlow() {
    return slowWindowCount >= requiredWindowCount;
  }

  /** Returns whether this node is slow, or else both others are. */
  boolean areAllMembersSlow() {
    return !members.isEmpty() && members.values().stream().allMatch(Member::isSlow);
  }

  /** Returns the first of the other members that is not slow, or else the least slow one. */
  int selectResponsiveMember() {
    return members.values().stream()
        .min(Comparator.comparingLong(member -> member.isSlow() ? member.meanMillis : 0))
        .orElseThrow()
        .nodeIndex;
  }

  /** Returns the mean latencies of the last window, by node index. */
  @Override
  public String toString() {
    return members.toString();
  }

  /** Has at most one probe in progress. */
  private final class Member {
    private final int nodeIndex;
    private CompletableFuture<Long> latencyMillis = CompletableFuture.completedFuture(0L);
    private long previousMillis;
    private long sentAtMillis;
    private long sumMillis;
    private long meanMillis;

    Member(int nodeIndex) {
      this.nodeIndex = nodeIndex;
    }

    void sampleLatency() {
      if (!latencyMillis.isDone()) {
        sumMillis += Math.max(previousMillis, millisClock.getAsLong() - sentAtMillis);
        return;
      }
      previousMillis = latencyMillis.join();
      sumMillis += previousMillis;
      if (pollCount % POLLS_PER_PROBE == 0) {
        sentAtMillis = millisClock.getAsLong();
        latencyMillis =
            sendProbe
                .apply(nodeIndex)
                .handle(
                    (response, failure) ->
                        Math.max(
                            millisClock.getAsLong() - sentAtMillis,
                            failure == null ? 0 : FAILURE_LATENCY_MILLIS));
      }
    }

    void endWindow() {
      meanMillis = sumMillis / POLLS_PER_WINDOW;
      sumMillis = 0;
    }

    boolean isSlow() {
      return meanMillis >= SLOW_LATENCY_MILLIS;
    }

    @Override
    public String toString() {
      return meanMillis + " ms";
    }
  }
}
