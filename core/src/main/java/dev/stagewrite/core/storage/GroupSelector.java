package dev.stagewrite.core.storage;

import dev.stagewrite.core.storage.PlacementHint.Role;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Chooses the group of the bundled store that gets a new object. Equal shares would leave a backlog
 * on the slower nodes, so a large object goes to the least busy of a few groups
 * (journal/store-load.md).
 */
final class GroupSelector {
  /** A smaller upload ends about as soon as the probes would. */
  private static final long MINIMUM_PROBED_BYTES = 4_000_000;

  private static final int CANDIDATE_COUNT = 4;
  private static final long PROBE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
  private static final long MAXIMUM_LOAD_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The write count that stands for a node that did not answer. */
  private static final long SILENT_WRITE_COUNT = 1000;

  private GroupSelector() {}

  /**
   * Returns the group for the object with {@code ordinal}.
   *
   * @param prober sends an endpoint a request, and completes after its response
   */
  static int selectGroup(
      PlacementHint placement,
      List<S3Endpoint> endpoints,
      long ordinal,
      long sizeBytes,
      Function<S3Endpoint, CompletableFuture<Void>> prober) {
    if (sizeBytes < MINIMUM_PROBED_BYTES
        || placement.groupCount() <= PlacementHint.REPLICA_COUNT
        || endpoints.size() < placement.groupCount()) {
      return placement.getBalancedGroup(ordinal);
    }
    List<Integer> groups =
        IntStream.concat(
                IntStream.of(placement.getBalancedGroup(ordinal)),
                ThreadLocalRandom.current().ints(0, placement.groupCount()))
            .distinct()
            .limit(CANDIDATE_COUNT)
            .boxed()
            .toList();
    long sinceNanos = System.nanoTime() - MAXIMUM_LOAD_AGE_NANOS;
    CompletableFuture.allOf(
            endpoints.stream()
                .filter(
                    endpoint -> groups.stream().anyMatch(group -> mayHoldGroup(endpoint, group)))
                .filter(
                    endpoint ->
                        endpoint.findLoad(sinceNanos).isEmpty()
                            && endpoint.getLatencyNanos() < EndpointSelector.FAILURE_LATENCY_NANOS)
                .map(prober)
                .toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, PROBE_TIMEOUT_NANOS, TimeUnit.NANOSECONDS)
        .join();
    return groups.get(
        selectCandidate(
            groups.stream()
                .map(
                    group ->
                        endpoints.stream()
                            .filter(endpoint -> mayHoldGroup(endpoint, group))
                            .map(endpoint -> endpoint.findLoad(sinceNanos))
                            .toList())
                .toList()));
  }

  private static boolean mayHoldGroup(S3Endpoint endpoint, int groupIndex) {
    return endpoint.getPlacement().getRole(groupIndex) != Role.FORWARDER;
  }

  /**
   * Returns the index of the first of the least busy candidates, each given as the loads of its
   * nodes. So that fast nodes do not fill up first, it must have half the free space of the
   * emptiest one.
   */
  static int selectCandidate(List<List<Optional<NodeLoad>>> candidates) {
    long requiredBytes =
        candidates.stream().mapToLong(GroupSelector::getFreeBytes).max().orElseThrow() / 2;
    return IntStream.range(0, candidates.size())
        .filter(index -> getFreeBytes(candidates.get(index)) >= requiredBytes)
        .boxed()
        .min(Comparator.comparingLong(index -> computeCost(candidates.get(index))))
        .orElseThrow();
  }

  private static long getFreeBytes(List<Optional<NodeLoad>> loads) {
    return loads.stream().flatMap(Optional::stream).mapToLong(NodeLoad::freeBytes).min().orElse(0);
  }

  /** Sums squares, because the busiest node limits an upload. */
  private static long computeCost(List<Optional<NodeLoad>> loads) {
    return loads.stream()
        .mapToLong(load -> load.isPresent() ? load.get().writeCount() : SILENT_WRITE_COUNT)
        .map(count -> count * count)
        .sum();
  }
}
