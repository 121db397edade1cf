package dev.stagewrite.store.replication;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.store.backend.Codec;
import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.peer.CallOption;
import dev.stagewrite.store.peer.HedgedCaller;
import dev.stagewrite.store.peer.PeerClient;
import dev.stagewrite.store.peer.PeerOperation;
import dev.stagewrite.store.peer.Topology;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Delivers repeatable requests to whichever member leads a group, across elections. Confined to one
 * context.
 */
final class LeaderCaller {
  private static final long HEDGE_DELAY_MILLIS = 250;
  private static final long TIMEOUT_MILLIS = 6000;

  /** Applies while the group is known to be unavailable, so that clients fail over quickly. */
  private static final long OUTAGE_TIMEOUT_MILLIS = 1500;

  /** After this time without an answer, followers are asked to pass the request to their leader. */
  private static final long RELAY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** How long later calls use a relay at once, before one tries the direct link again. */
  private static final long RELAY_DURATION_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long DIRECT_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private record Reply(Buffer content, boolean mayBeRelayed) {}

  private final int groupIndex;
  private final int nodeIndex;
  private final PeerClient client;
  private final @Nullable LocalGroup localGroup;
  private final HedgedCaller caller;
  private volatile boolean outage;
  private boolean usesRelay;
  private long relayStartedAtNanos;

  LeaderCaller(
      Vertx vertx,
      Topology topology,
      int groupIndex,
      PeerClient client,
      @Nullable LocalGroup localGroup) {
    this.groupIndex = groupIndex;
    this.client = client;
    this.localGroup = localGroup;
    nodeIndex = topology.nodeIndex();
    caller = new HedgedCaller(vertx, topology.getMembers(groupIndex), HEDGE_DELAY_MILLIS);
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
    Buffer content = Codec.encodeBuffer(request);
    long startNanos = System.nanoTime();
    boolean isRelayRecent = usesRelay && startNanos - relayStartedAtNanos < RELAY_DURATION_NANOS;
    long relayDelayNanos = usesRelay ? DIRECT_RETRY_NANOS : RELAY_DELAY_NANOS;
    return caller
        .callRepeatedly(
            outage ? OUTAGE_TIMEOUT_MILLIS : TIMEOUT_MILLIS,
            member -> {
              attemptListener.run();
              boolean allowsRelay =
                  member != nodeIndex
                      && (isRelayRecent || System.nanoTime() - startNanos >= relayDelayNanos);
              Set<CallOption> memberOptions = new HashSet<>(options);
              if (allowsRelay) {
                memberOptions.add(CallOption.RELAY);
              }
              return (member == nodeIndex
                      ? requireNonNull(localGroup).serveCall(operation, content, memberOptions)
                      : client.callPeer(member, operation, groupIndex, content, memberOptions))
                  .map(reply -> new Reply(reply, allowsRelay));
            })
        .map(
            reply -> {
              usesRelay = reply.mayBeRelayed();
              if (!isRelayRecent) {
                relayStartedAtNanos = System.nanoTime();
              }
              return reply.content();
            })
        .transform(
            response -> {
              outage = response.failed() && !Failures.isDiskFull(response.cause());
              if (outage) {
                return Future.failedFuture(
                    Failures.createUnavailable(
                        "group "
                            + groupIndex
                            + " has no reachable leader with a majority ("
                            + response.cause().getMessage()
                            + ")"));
              }
              return response.failed()
                  ? Future.failedFuture(response.cause())
                  : Future.succeededFuture(Codec.decodeBuffer(response.result(), responseType));
            });
  }

  /** Returns whether the last call found no leader. May be called on any thread. */
  boolean hasOutage() {
    return outage;
  }
}
