package dev.stagewrite.core.storage;

import dev.stagewrite.core.storage.PlacementHint.Role;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalDouble;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Asks the nodes of the bundled store for their load before and during a large upload. A worker
 * makes too few uploads to learn that from its own (journal/store-load-balancing.md). Thread-safe.
 */
final class UploadBalancer {
  /** A few HEAD requests cost little beside an upload of this size. */
  static final long MINIMUM_BYTES = 8 << 20;

  private static final int CANDIDATE_COUNT = 3;

  /** An unresponsive node counts as if it had a backlog of this many further uploads. */
  private static final int UNRESPONSIVE_UPLOAD_COUNT = 16;

  /** A node is slow if the median node receives an upload this many times faster. */
  private static final int SLOW_RATE_FACTOR = 3;

  /** An older report would send the uploads of many clients to the same idle nodes. */
  private static final Duration BACKLOG_LIFETIME = Duration.ofMillis(200);

  private static final long RATE_PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final BiConsumer<S3Endpoint, Location> sendProbe;
  private final AtomicLong nextRateProbeNanos = new AtomicLong(System.nanoTime());

  /** {@code sendProbe} requests an endpoint's {@link LoadReport}, and waits for the response. */
  UploadBalancer(BiConsumer<S3Endpoint, Location> sendProbe) {
    this.sendProbe = sendProbe;
  }

  /** As {@link ObjectStore#selectLocation}. */
  Location selectLocation(
      List<S3Endpoint> endpoints,
      Location preferred,
      Supplier<Location> alternatives,
      long sizeBytes) {
    if (sizeBytes < MINIMUM_BYTES || endpoints.size() <= PlacementHint.REPLICA_COUNT) {
      return preferred;
    }
    List<Location> candidates =
        Stream.concat(
                Stream.of(preferred), Stream.generate(alternatives).limit(CANDIDATE_COUNT - 1))
            .toList();
    refreshLoads(endpoints, candidates);
    return candidates.stream()
        .min(Comparator.comparingLong(location -> computeCost(endpoints, location, sizeBytes)))
        .orElseThrow();
  }

  /** Every replica receives the object, and the one with the least to forward sends it on. */
  private static long computeCost(List<S3Endpoint> endpoints, Location location, long sizeBytes) {
    List<S3Endpoint> receivers = streamReceivers(endpoints, location).toList();
    // An upload continues without one slow replica, but not without the holder of its single copy.
    boolean isBlocked = receivers.stream().allMatch(endpoint -> isSlow(endpoints, endpoint));
    return receivers.stream()
            .mapToLong(
                endpoint ->
                    endpoint.getLoad().incomingBytes()
                        + (isBlocked || endpoint.isUnresponsive()
                            ? UNRESPONSIVE_UPLOAD_COUNT * sizeBytes
                            : 0))
            .sum()
        + receivers.stream()
            .mapToLong(endpoint -> endpoint.getLoad().outgoingBytes())
            .min()
            .orElse(0);
  }

  private static boolean isSlow(List<S3Endpoint> endpoints, S3Endpoint endpoint) {
    double rate = (double) endpoint.getLoad().bytesPerSecond();
    return endpoint.isDegraded()
        || (rate > 0 && SLOW_RATE_FACTOR * rate < findReportedRate(endpoints).orElse(0));
  }

  /** Waits briefly for current reports of the nodes that would receive {@code locations}. */
  void refreshLoads(List<S3Endpoint> endpoints, List<Location> locations) {
    List<S3Endpoint> receivers =
        locations.stream().flatMap(location -> streamReceivers(endpoints, location)).toList();
    receivers.forEach(endpoint -> requestLoad(endpoint, locations.get(0)));
    receivers.forEach(S3Endpoint::waitForLoad);
  }

  private void requestLoad(S3Endpoint endpoint, Location location) {
    endpoint.requestLoad(BACKLOG_LIFETIME, () -> sendProbe.accept(endpoint, location));
  }

  /** Endpoints without a hint replace unknown replicas, so that the probes collect their hints. */
  private static Stream<S3Endpoint> streamReceivers(List<S3Endpoint> endpoints, Location location) {
    int keyHash = PlacementHint.computeKeyHash(location);
    return endpoints.stream()
        .filter(endpoint -> endpoint.getPlacement().getRole(keyHash) != Role.FORWARDER)
        .sorted(
            Comparator.comparing((S3Endpoint endpoint) -> endpoint.getPlacement().groupCount() == 0)
                .thenComparing(endpoint -> endpoint.getPlacement().getRole(keyHash)))
        .limit(
            location.uri().endsWith(ObjectStore.SINGLE_COPY_SUFFIX)
                ? 1
                : PlacementHint.REPLICA_COUNT);
  }

  /**
   * Returns the median rate of one upload on the nodes that have just reported it, and asks a
   * further node in the background.
   */
  OptionalDouble findUploadRate(List<S3Endpoint> endpoints, Location location) {
    long dueNanos = nextRateProbeNanos.get();
    long nowNanos = System.nanoTime();
    if (nowNanos - dueNanos >= 0
        && nextRateProbeNanos.compareAndSet(dueNanos, nowNanos + RATE_PROBE_INTERVAL_NANOS)) {
      requestLoad(endpoints.get(ThreadLocalRandom.current().nextInt(endpoints.size())), location);
    }
    return findReportedRate(endpoints);
  }

  /** As {@link #findUploadRate}, without a request. */
  static OptionalDouble findReportedRate(List<S3Endpoint> endpoints) {
    return RecentRates.findMedian(
        endpoints.stream().mapToDouble(endpoint -> (double) endpoint.getLoad().bytesPerSecond()));
  }
}
