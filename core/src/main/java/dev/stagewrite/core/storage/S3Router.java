package dev.stagewrite.core.storage;

import dev.stagewrite.core.storage.EndpointSelector.Candidate;
import dev.stagewrite.core.storage.PlacementHint.Role;
import dev.stagewrite.core.storage.TransferMonitor.Direction;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides which node of the bundled store gets an attempt, and when a transfer leaves it
 * (journal/store-load-balancing.md). Thread-safe.
 */
final class S3Router {
  private static final int MAXIMUM_MOVE_COUNT = 4;

  /** A transfer is slow if the median of the client's transfers is this many times faster. */
  private static final int SLOW_TRANSFER_FACTOR = 4;

  /** A repairing node may lack the body of a read. */
  private static final int REPAIRING_LOAD = 2;

  /** The bytes per second that a client expects of a read before it has finished one. */
  private static final double INITIAL_DOWNLOAD_RATE = 4e6;

  /** Ranks an endpoint after the other degraded ones, however much load those have. */
  private static final int LAST_ENDPOINT_LOAD = 1 << 30;

  /** Where the earlier attempts of one call have waited. */
  static final class History {
    /** The attempts that were abandoned for their speed. */
    int moveCount;

    /** The endpoint that has last refused the call or was too slow for it. */
    @Nullable S3Endpoint busyEndpoint;
  }

  final UploadBalancer balancer;
  private final int endpointCount;
  private final BiConsumer<S3Endpoint, Location> startProbe;
  private final EndpointSelector selector = new EndpointSelector(System::nanoTime);
  private final RecentRates uploadRates = new RecentRates();
  private final RecentRates downloadRates = new RecentRates();

  /** {@code startProbe} measures a latency in the background; {@code sendLoadProbe} blocks. */
  S3Router(
      int endpointCount,
      BiConsumer<S3Endpoint, Location> startProbe,
      BiConsumer<S3Endpoint, Location> sendLoadProbe) {
    this.endpointCount = endpointCount;
    this.startProbe = startProbe;
    balancer = new UploadBalancer(sendLoadProbe);
  }

  /**
   * The node that receives an upload forwards it to the other replicas, so it is the one replica
   * that the upload cannot leave behind. A large upload therefore first asks the replicas for their
   * load (journal/store-load-balancing.md).
   */
  S3Endpoint chooseCheckedEndpoint(List<S3Endpoint> endpoints, S3Call call, History history) {
    if (isBalancedUpload(call)) {
      balancer.refreshLoads(endpoints, List.of(call.location));
    }
    return chooseEndpoint(endpoints, call, history);
  }

  private boolean isBalancedUpload(S3Call call) {
    return isMovable(call) && call.writtenBytes >= UploadBalancer.MINIMUM_BYTES;
  }

  /** Returns whether {@code call} is a large transfer that another replica could serve. */
  private boolean isMovable(S3Call call) {
    return endpointCount > 1 && S3Transport.isLargeTransfer(call) && !call.isSingleCopy();
  }

  private S3Endpoint chooseEndpoint(List<S3Endpoint> endpoints, S3Call call, History history) {
    if (endpoints.size() == 1) {
      return endpoints.get(0);
    }
    // Multipart uploads and their parts are not stored under the key of the object.
    boolean hasPlacement = !call.key.isEmpty() && call.parameters.isEmpty();
    // Any replica transfers a body equally well, but a single copy is written and read at the
    // leader. Other requests batch best there.
    boolean mayTransferBody =
        (call.method.equals("GET") || call.writtenBytes > S3Transport.BUFFER_BYTES)
            && !call.isSingleCopy();
    int keyHash = PlacementHint.computeKeyHash(call.location);
    boolean isMovable = isMovable(call);
    boolean isBalancedUpload = isBalancedUpload(call);
    double uploadRate = isBalancedUpload ? UploadBalancer.findReportedRate(endpoints).orElse(0) : 0;
    List<Candidate> candidates = new ArrayList<>(endpoints.size());
    for (S3Endpoint endpoint : endpoints) {
      Role role = hasPlacement ? endpoint.getPlacement().getRole(keyHash) : Role.REPLICA;
      long latencyNanos = endpoint.getLatencyNanos();
      // A faster follower would send the same body over the slow leader's link once more.
      // The reported load is more recent than the latency.
      boolean ignoresSlowness =
          (isBalancedUpload
                  || (role == Role.LEADER && !mayTransferBody && S3Transport.hasLargeBody(call)))
              && latencyNanos < EndpointSelector.FAILURE_LATENCY_NANOS;
      boolean wasBusy = isMovable && endpoint.equals(history.busyEndpoint);
      // A healthy node repairs a body now and then too, but receives uploads at the usual rate.
      boolean isLagging =
          isMovable
              && endpoint.isRepairing()
              && call.payload != null
              && (!isBalancedUpload
                  || 2.0 * (double) endpoint.getLoad().bytesPerSecond() <= uploadRate);
      int load =
          endpoint.activeRequestCount.get()
              + (isMovable && endpoint.isRepairing() ? REPAIRING_LOAD : 0)
              + (isBalancedUpload ? (int) (endpoint.getLoad().outgoingBytes() >> 20) : 0);
      candidates.add(
          new Candidate(
              role == Role.LEADER && mayTransferBody ? Role.REPLICA : role,
              ignoresSlowness ? 0 : latencyNanos,
              wasBusy ? LAST_ENDPOINT_LOAD : load,
              wasBusy || isLagging || (isMovable && endpoint.isDegraded())));
    }
    return endpoints.get(
        selector.selectEndpoint(
            candidates, index -> startProbe.accept(endpoints.get(index), call.location)));
  }

  void recordTransfer(
      S3Endpoint endpoint, S3Call call, History history, @Nullable TransferMonitor monitor) {
    if (monitor != null && monitor.hasSample()) {
      RecentRates rates = call.payload == null ? downloadRates : uploadRates;
      double rate = monitor.getBytesPerSecond();
      endpoint.recordTransfer(
          monitor.isAbandoned() || SLOW_TRANSFER_FACTOR * rate < rates.findMedian().orElse(0));
      // The many reads that leave one slow node must not set the standard for the others.
      if (!monitor.isAbandoned() || call.payload != null || history.moveCount > 0) {
        rates.addSample(rate);
      }
    }
  }

  /** Returns null if the attempt must not be abandoned for its speed. */
  @Nullable TransferMonitor createMonitor(
      List<S3Endpoint> endpoints, S3Endpoint endpoint, S3Call call, History history) {
    if (!(isMovable(call) || call.allowsAbandonment()) || history.moveCount == MAXIMUM_MOVE_COUNT) {
      return null;
    }
    if (call.payload == null) {
      return new TransferMonitor(
          System::nanoTime,
          Direction.DOWNLOAD,
          call.readBytes,
          history.moveCount,
          () ->
              hasAlternative(endpoints, endpoint, call)
                  ? findDownloadRate(history.moveCount)
                  : OptionalDouble.empty());
    }
    return call.writtenBytes >= UploadBalancer.MINIMUM_BYTES
        ? new TransferMonitor(
            System::nanoTime,
            Direction.UPLOAD,
            call.writtenBytes,
            history.moveCount,
            () ->
                call.allowsAbandonment() || hasAlternative(endpoints, endpoint, call)
                    ? findUploadRate(endpoints, call.location)
                    : OptionalDouble.empty())
        : null;
  }

  /** If the other replicas have failed or are overloaded, a repetition would only waste bytes. */
  private static boolean hasAlternative(
      List<S3Endpoint> endpoints, S3Endpoint current, S3Call call) {
    int keyHash = PlacementHint.computeKeyHash(call.location);
    return endpoints.stream()
        .anyMatch(
            other ->
                !other.equals(current)
                    && other.getPlacement().getRole(keyHash) != Role.FORWARDER
                    && !other.isUnresponsive()
                    && !other.pacer.isActive());
  }

  private OptionalDouble findDownloadRate(int moveCount) {
    OptionalDouble median = downloadRates.findMedian();
    return moveCount == 0 ? OptionalDouble.of(median.orElse(INITIAL_DOWNLOAD_RATE)) : median;
  }

  /** This client's own link can be what limits its uploads. */
  private OptionalDouble findUploadRate(List<S3Endpoint> endpoints, Location location) {
    return balancer.findUploadRate(endpoints, location).stream()
        .map(rate -> Math.min(rate, uploadRates.findMedian().orElse(rate)))
        .findAny();
  }

  /**
   * If {@code source} has its node's index in {@code endpoints}, the others probably do too. A
   * wrong prediction costs a forwarded request, as each unknown endpoint does.
   */
  static void predictPlacements(List<S3Endpoint> endpoints, S3Endpoint source) {
    int nodeCount = endpoints.size();
    PlacementHint hint = source.getPlacement();
    if (hint.groupCount() == nodeCount
        && hint.heldGroups()
            .equals(PlacementHint.predictHint(endpoints.indexOf(source), nodeCount).heldGroups())) {
      for (int index = 0; index < nodeCount; index++) {
        endpoints.get(index).assumePlacement(PlacementHint.predictHint(index, nodeCount));
      }
    }
  }
}
