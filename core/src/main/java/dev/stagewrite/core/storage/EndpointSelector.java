package dev.stagewrite.core.storage;

import dev.stagewrite.core.storage.PlacementHint.Role;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;

/**
 * Chooses the endpoint of a request: one that holds the key, is not much slower than the median,
 * and has the least load, in that order of priority. Equal endpoints take turns. Slow and failed
 * endpoints get background probes, so no caller waits for their recovery. Thread-safe.
 *
 * <p>The reference is the median, because under load nearly every endpoint is much slower than the
 * best one. Probes have one rate limit for all endpoints, so their number does not grow with the
 * store.
 */
final class EndpointSelector {
  /** The latency of an endpoint whose last request failed. */
  static final long FAILURE_LATENCY_NANOS = TimeUnit.MINUTES.toNanos(1);

  // An endpoint is avoided while its latency exceeds SLOWNESS_FACTOR * median +
  // SLOWNESS_MARGIN_NANOS.
  private static final int SLOWNESS_FACTOR = 4;
  private static final long SLOWNESS_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(125);
  private final LongSupplier nanoClock;
  private final AtomicInteger nextIndex = new AtomicInteger(ThreadLocalRandom.current().nextInt());
  private final AtomicInteger nextProbeIndex =
      new AtomicInteger(ThreadLocalRandom.current().nextInt());
  private final AtomicLong nextProbeNanos;

  /**
   * The state of one endpoint, and its role for the key of the request.
   *
   * @param load the active requests, and for a large upload the node's backlog in MiB
   * @param isDegraded whether it would transfer a body slowly, whatever its latency
   */
  record Candidate(Role role, long latencyNanos, int load, boolean isDegraded) {
    Candidate(Role role, long latencyNanos, int load) {
      this(role, latencyNanos, load, false);
    }
  }

  /** The classes of endpoints, from the most preferred to the least. */
  private enum Rank {
    LEADER,
    REPLICA,
    // A forwarder would have to wait for one of the slow replicas too.
    SLOW_REPLICA,
    DEGRADED_REPLICA,
    FORWARDER,
    SLOW_FORWARDER,
    FAILED
  }

  EndpointSelector(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.nextProbeNanos = new AtomicLong(nanoClock.getAsLong());
  }

  /**
   * Returns the index of the endpoint to call, and passes at most one avoided index to {@code
   * startProbe}.
   */
  int selectEndpoint(List<Candidate> candidates, IntConsumer startProbe) {
    long limitNanos = computeLatencyLimit(candidates);
    int[] avoidedIndexes = new int[candidates.size()];
    int avoidedCount = 0;
    int[] bestIndexes = new int[candidates.size()];
    int bestCount = 0;
    long bestCost = Long.MAX_VALUE;
    for (int index = 0; index < candidates.size(); index++) {
      Candidate candidate = candidates.get(index);
      boolean isSlow = candidate.latencyNanos() > limitNanos;
      if (isSlow) {
        avoidedIndexes[avoidedCount++] = index;
      }
      long cost = computeCost(candidate, isSlow);
      if (cost < bestCost) {
        bestCost = cost;
        bestCount = 0;
      }
      if (cost == bestCost) {
        bestIndexes[bestCount++] = index;
      }
    }
    if (avoidedCount > 0 && acquireProbePermit()) {
      startProbe.accept(takeNext(avoidedIndexes, avoidedCount, nextProbeIndex));
    }
    return takeNext(bestIndexes, bestCount, nextIndex);
  }

  private static long computeLatencyLimit(List<Candidate> candidates) {
    long[] latencies = new long[candidates.size()];
    int count = 0;
    for (Candidate candidate : candidates) {
      if (candidate.latencyNanos() < FAILURE_LATENCY_NANOS) {
        latencies[count++] = candidate.latencyNanos();
      }
    }
    Arrays.sort(latencies, 0, count);
    return count == 0
        ? Long.MAX_VALUE
        : Math.min(
            FAILURE_LATENCY_NANOS - 1,
            SLOWNESS_FACTOR * latencies[(count - 1) / 2] + SLOWNESS_MARGIN_NANOS);
  }

  /** Returns a number that orders endpoints by rank, and then by their load. */
  @SuppressWarnings("EnumOrdinal")
  private static long computeCost(Candidate candidate, boolean isSlow) {
    Rank rank =
        candidate.latencyNanos() >= FAILURE_LATENCY_NANOS
            ? Rank.FAILED
            : switch (candidate.role()) {
              case LEADER -> isSlow ? Rank.SLOW_REPLICA : Rank.LEADER;
              case REPLICA ->
                  candidate.isDegraded()
                      ? Rank.DEGRADED_REPLICA
                      : isSlow ? Rank.SLOW_REPLICA : Rank.REPLICA;
              case FORWARDER -> isSlow ? Rank.SLOW_FORWARDER : Rank.FORWARDER;
            };
    return ((long) rank.ordinal() << Integer.SIZE) + candidate.load();
  }

  private boolean acquireProbePermit() {
    long dueNanos = nextProbeNanos.get();
    long nowNanos = nanoClock.getAsLong();
    return nowNanos - dueNanos >= 0
        && nextProbeNanos.compareAndSet(dueNanos, nowNanos + PROBE_INTERVAL_NANOS);
  }

  private static int takeNext(int[] indexes, int count, AtomicInteger counter) {
    return indexes[Math.floorMod(counter.getAndIncrement(), count)];
  }
}
