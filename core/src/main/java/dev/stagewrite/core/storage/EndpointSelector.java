package dev.stagewrite.core.storage;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Takes the endpoints that are not much slower than the median in turn. The others get only
 * background probes, so no caller waits for them. Thread-safe.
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

  EndpointSelector(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.nextProbeNanos = new AtomicLong(nanoClock.getAsLong());
  }

  /**
   * Returns the index of the endpoint to call, and passes at most one avoided index to {@code
   * startProbe}.
   */
  int selectEndpoint(long[] latencyNanos, IntConsumer startProbe) {
    long[] answered =
        Arrays.stream(latencyNanos)
            .filter(latency -> latency < FAILURE_LATENCY_NANOS)
            .sorted()
            .toArray();
    long limitNanos =
        answered.length == 0
            ? Long.MAX_VALUE
            : Math.min(
                FAILURE_LATENCY_NANOS - 1,
                SLOWNESS_FACTOR * answered[(answered.length - 1) / 2] + SLOWNESS_MARGIN_NANOS);
    Map<Boolean, List<Integer>> indexesByIsAvoided =
        IntStream.range(0, latencyNanos.length)
            .boxed()
            .collect(Collectors.partitioningBy(index -> latencyNanos[index] > limitNanos));
    List<Integer> avoidedIndexes = requireNonNull(indexesByIsAvoided.get(true));
    long dueNanos = nextProbeNanos.get();
    long nowNanos = nanoClock.getAsLong();
    if (!avoidedIndexes.isEmpty()
        && nowNanos - dueNanos >= 0
        && nextProbeNanos.compareAndSet(dueNanos, nowNanos + PROBE_INTERVAL_NANOS)) {
      startProbe.accept(takeNext(avoidedIndexes, nextProbeIndex));
    }
    return takeNext(requireNonNull(indexesByIsAvoided.get(false)), nextIndex);
  }

  private static int takeNext(List<Integer> indexes, AtomicInteger counter) {
    return indexes.get(Math.floorMod(counter.getAndIncrement(), indexes.size()));
  }
}
