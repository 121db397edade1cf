package dev.stagewrite.store.replication;

import dev.stagewrite.store.backend.Codec;
import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.backend.StoreException;
import dev.stagewrite.store.peer.CallOption;
import dev.stagewrite.store.peer.HedgedCaller;
import dev.stagewrite.store.peer.PeerOperation;
import dev.stagewrite.store.peer.TimeSource;
import dev.stagewrite.store.peer.Topology;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Delivers repeatable requests to whichever member leads a group, across elections. When a request
 * fails or is slow, the members get probes: empty reads, which only a leader with a majority
 * answers. The request is sent again only on a route that has just answered one, so a slow leader
 * receives it once and its followers never do (journal/store-overload.md). Confined to one context.
 */
final class LeaderCaller {
  private static final long PROBE_DELAY_MILLIS = 250;
  private static final long INITIAL_BACKOFF_MILLIS = 20;

  /** Bounds what the search adds to an election. A non-member multiplies it in a large store. */
  private static final long MAXIMUM_PROBE_BACKOFF_MILLIS = 120;

  private static final long MAXIMUM_REQUEST_BACKOFF_MILLIS = 500;

  /** For this long, no leader that has the request may answer a probe. */
  private static final long TIMEOUT_MILLIS = 6000;

  /** Applies while the group is known to be unavailable, so that clients fail over quickly. */
  private static final long OUTAGE_TIMEOUT_MILLIS = 1500;

  /** Ends a request whose leader answers probes, but whose disks have stopped. */
  private static final long COMMIT_TIMEOUT_MILLIS = 20_000;

  /** After this time without an answer, followers are asked to pass the request to their leader. */
  private static final long RELAY_DELAY_MILLIS = 1000;

  /** How long later calls use a relay at once, before one tries the direct link again. */
  private static final long RELAY_DURATION_MILLIS = 2000;

  private static final long DIRECT_RETRY_MILLIS = 100;
  private static final long OUTAGE_CHECK_INTERVAL_MILLIS = 50;

  private static final String NO_LEADER_PROBLEM = "has no reachable leader with a majority";

  /** Sends one message to a member, which may be this node. */
  interface MemberCaller {
    Future<Buffer> callMember(
        int member, PeerOperation operation, Buffer content, Set<CallOption> options);
  }

  private record Route(int member, boolean isRelayed) {}

  private final TimeSource time;
  private final RandomGenerator random;
  private final int groupIndex;
  private final int nodeIndex;
  private final List<Integer> members;
  private final MemberCaller caller;
  private final LeaderPoller poller;
  private final long maximumProbeBackoffMillis;
  private volatile boolean outage;
  private Route lastRoute;
  private long relayEndMillis;

  LeaderCaller(
      TimeSource time,
      RandomGenerator random,
      Topology topology,
      int groupIndex,
      MemberCaller caller) {
    this.time = time;
    this.random = random;
    this.groupIndex = groupIndex;
    this.caller = caller;
    nodeIndex = topology.nodeIndex();
    members = topology.getMembers(groupIndex);
    lastRoute = new Route(members.get(0), false);
    poller =
        new LeaderPoller(
            time, random, topology, groupIndex, member -> probeRoute(new Route(member, true)));
    maximumProbeBackoffMillis =
        MAXIMUM_PROBE_BACKOFF_MILLIS * (isMember() ? 1 : topology.getPollDelayFactor());
  }

  private boolean isMember() {
    return members.contains(nodeIndex);
  }

  <T> Future<T> callLeader(
      PeerOperation operation, Object request, Set<CallOption> options, Class<T> responseType) {
    return callLeader(operation, request, options, responseType, () -> {});
  }

  /** Runs {@code attemptListener} each time that {@code request} is sent to a member. */
  <T> Future<T> callLeader(
      PeerOperation operation,
      Object request,
      Set<CallOption> options,
      Class<T> responseType,
      Runnable attemptListener) {
    return new Call(operation, Codec.encodeBuffer(request), options, attemptListener)
        .startCall()
        .andThen(
            response -> {
              outage = response.failed() && !Failures.isDiskFull(response.cause());
              if (!outage) {
                poller.clearFailures();
              }
            })
        .map(response -> Codec.decodeBuffer(response, responseType));
  }

  /** Updates {@link #hasOutage} with at most one message. */
  Future<Void> pollLeader() {
    return poller
        .pollLeader()
        .andThen(
            result -> outage = result.failed() && (outage || poller.hasFailedFor(TIMEOUT_MILLIS)));
  }

  private Future<Buffer> probeRoute(Route route) {
    Buffer probe = Codec.encodeBuffer(new ReadRequest(nodeIndex, null, List.of(), null));
    return callRoute(route, PeerOperation.READ_KEYS, probe, Set.of());
  }

  /** Returns whether the last call found no leader. May be called on any thread. */
  boolean hasOutage() {
    return outage;
  }

  private Future<Buffer> callRoute(
      Route route, PeerOperation operation, Buffer content, Set<CallOption> options) {
    Set<CallOption> routeOptions = new HashSet<>(options);
    if (route.isRelayed()) {
      routeOptions.add(CallOption.RELAY);
    }
    return Future.succeededFuture()
        .compose(unused -> caller.callMember(route.member(), operation, content, routeOptions));
  }

  private long computeBackoffMillis(int earlierCount, long maximumMillis) {
    long boundMillis = Math.min(maximumMillis, INITIAL_BACKOFF_MILLIS << Math.min(earlierCount, 8));
    return random.nextLong(boundMillis / 2, boundMillis + 1);
  }

  private final class Call {
    private final Promise<Buffer> result = Promise.promise();
    private final Map<Integer, StoreException> failures = new HashMap<>();
    private final Set<Route> requestRoutes = new HashSet<>();
    private final Set<Route> probeRoutes = new HashSet<>();
    private final PeerOperation operation;
    private final Buffer content;
    private final Set<CallOption> options;
    private final Runnable attemptListener;
    private final long startMillis = time.getMillis();
    private long deadlineMillis = startMillis + (outage ? OUTAGE_TIMEOUT_MILLIS : TIMEOUT_MILLIS);
    private long relayAtMillis = startMillis + RELAY_DELAY_MILLIS;

    /** The request is not sent again before this time. */
    private long repeatAtMillis = startMillis;

    /** The route that has the request, and has answered its probe of the last round. */
    private @Nullable Route activeRoute;

    private int failureCount;
    private int searchCount;
    private long timerId;

    Call(
        PeerOperation operation,
        Buffer content,
        Set<CallOption> options,
        Runnable attemptListener) {
      this.operation = operation;
      this.content = content;
      this.options = options;
      this.attemptListener = attemptListener;
    }

    Future<Buffer> startCall() {
      waitForLeader();
      return result.future().andThen(unused -> time.cancelTimer(timerId));
    }

    /** During an outage only members search, because all other nodes would overload them. */
    private void waitForLeader() {
      if (!outage || isMember()) {
        startRequest();
      } else if (time.getMillis() >= deadlineMillis) {
        failures.putAll(poller.getFailures());
        failCall(NO_LEADER_PROBLEM);
      } else {
        timerId = time.setTimer(OUTAGE_CHECK_INTERVAL_MILLIS, this::waitForLeader);
        pollLeader().onSuccess(unused -> deadlineMillis = time.getMillis() + TIMEOUT_MILLIS);
      }
    }

    private void startRequest() {
      if (lastRoute.isRelayed() && time.getMillis() >= relayEndMillis) {
        relayAtMillis = time.getMillis() + DIRECT_RETRY_MILLIS;
        sendProbes();
      } else {
        timerId = time.setTimer(PROBE_DELAY_MILLIS, this::sendProbes);
        sendRequest(lastRoute);
      }
    }

    private void sendRequest(Route route) {
      requestRoutes.add(route);
      attemptListener.run();
      callRoute(route, operation, content, options)
          .onSuccess(result::tryComplete)
          .onFailure(failure -> handleFailure(route, Failures.convertFailure(failure)));
    }

    private void handleFailure(Route route, StoreException failure) {
      requestRoutes.remove(route);
      failures.put(route.member(), failure);
      if (Failures.isDiskFull(failure)) {
        result.tryFail(failure);
      } else if (requestRoutes.isEmpty() && !result.future().isComplete()) {
        // The first failure is usually a change of leader, which needs no delay.
        long delayMillis =
            failureCount++ == 0
                ? 0
                : computeBackoffMillis(failureCount - 1, MAXIMUM_REQUEST_BACKOFF_MILLIS);
        repeatAtMillis = time.getMillis() + delayMillis;
        activeRoute = null;
        time.cancelTimer(timerId);
        timerId = time.setTimer(delayMillis, this::sendProbes);
      }
    }

    private void sendProbes() {
      long nowMillis = time.getMillis();
      if (nowMillis >= deadlineMillis) {
        failCall(NO_LEADER_PROBLEM);
        return;
      }
      if (nowMillis - startMillis >= COMMIT_TIMEOUT_MILLIS) {
        failCall("did not complete a request in " + COMMIT_TIMEOUT_MILLIS + " ms");
        return;
      }
      Route route = activeRoute;
      activeRoute = null;
      if (route != null) {
        timerId = time.setTimer(PROBE_DELAY_MILLIS, this::sendProbes);
        sendProbe(route);
      } else {
        timerId =
            time.setTimer(
                computeBackoffMillis(++searchCount, maximumProbeBackoffMillis), this::sendProbes);
        members.forEach(member -> sendProbe(new Route(member, false)));
      }
    }

    private void sendProbe(Route route) {
      if (result.future().isComplete() || !probeRoutes.add(route)) {
        return;
      }
      probeRoute(route)
          .andThen(unused -> probeRoutes.remove(route))
          .onSuccess(unused -> handleLeader(route))
          .onFailure(failure -> handleProbeFailure(route, Failures.convertFailure(failure)));
    }

    private void handleProbeFailure(Route route, StoreException failure) {
      failures.put(route.member(), failure);
      if (!route.isRelayed()
          && route.member() != nodeIndex
          && (time.getMillis() >= relayAtMillis
              || requestRoutes.contains(new Route(route.member(), true)))) {
        sendProbe(new Route(route.member(), true));
      }
    }

    /** {@code route} has answered a probe. */
    private void handleLeader(Route route) {
      if (result.future().isComplete()) {
        return;
      }
      long nowMillis = time.getMillis();
      boolean hasRequest = requestRoutes.contains(route);
      if (!route.isRelayed()) {
        lastRoute = route;
        relayAtMillis = nowMillis + RELAY_DELAY_MILLIS;
      } else if (nowMillis >= relayAtMillis) {
        lastRoute = route;
        relayEndMillis = nowMillis + RELAY_DURATION_MILLIS;
      } else if (!hasRequest) {
        return;
      }
      if (hasRequest) {
        outage = false;
        deadlineMillis = nowMillis + TIMEOUT_MILLIS;
      } else if (nowMillis < repeatAtMillis) {
        return;
      }
      activeRoute = route;
      repeatAtMillis = nowMillis + RELAY_DELAY_MILLIS;
      if (!hasRequest) {
        sendRequest(route);
      }
    }

    private void failCall(String problem) {
      result.tryFail(
          Failures.createUnavailable(
              "group %d %s (%s)"
                  .formatted(
                      groupIndex, problem, HedgedCaller.describeFailures(members, failures))));
    }
  }
}
