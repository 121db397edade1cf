package dev.stagewrite.store.replication;

import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.backend.KeyValueStore.Entry;
import dev.stagewrite.store.backend.KeyValueStore.Outcome;
import dev.stagewrite.store.backend.Listing;
import dev.stagewrite.store.backend.StoreException;
import dev.stagewrite.store.peer.CallOption;
import dev.stagewrite.store.peer.PeerClient;
import dev.stagewrite.store.peer.PeerOperation;
import dev.stagewrite.store.peer.TimeSource;
import dev.stagewrite.store.peer.Topology;
import dev.stagewrite.store.state.BodyId;
import dev.stagewrite.store.state.Mutation;
import dev.stagewrite.store.state.SessionRecord;
import dev.stagewrite.store.state.StoredValue;
import io.vertx.core.Context;
import io.vertx.core.Future;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * This node's access to the keys of one group. Methods may be called on any context, and complete
 * on it.
 */
final class GroupClient {
  private static final int WRITE_BATCH_BYTE_LIMIT = 1 << 20;

  /** Ratis refuses an entry above 4 MiB, so one mutation must stay well below the remainder. */
  private static final int MUTATION_BYTE_LIMIT = 2 << 20;

  private static final int FIELD_OVERHEAD_BYTES = 192;
  private static final long PROBE_INTERVAL_MILLIS = 1000;
  private static final long PROBE_RETRY_MILLIS = 50;

  private record Write(List<Mutation> mutations, boolean usesReserve) {
    boolean storesNothing() {
      return mutations.stream().allMatch(mutation -> mutation.entry() == null);
    }
  }

  private static final Write EMPTY_WRITE = new Write(List.of(), true);

  private final Context context;
  private final int nodeIndex;
  private final int groupIndex;
  private final @Nullable LocalGroup localGroup;
  private final LeaderCaller leader;
  private final WriterSession session;
  private final Batcher<String, StoredValue> reads;

  /** An empty request only causes a batch to be sent. */
  private final Batcher<Write, List<Outcome>> writes;

  private final int intervalsPerIdleProbe;
  private long probeIntervalIndex;

  /** While set, deletes, writes that may use the reserve and other writes share no batch. */
  private volatile boolean isDiskFull;

  GroupClient(
      Context context,
      Topology topology,
      int groupIndex,
      PeerClient client,
      @Nullable LocalGroup localGroup) {
    this.context = context;
    this.localGroup = localGroup;
    nodeIndex = topology.nodeIndex();
    intervalsPerIdleProbe = topology.getPollDelayFactor();
    probeIntervalIndex = groupIndex;
    this.groupIndex = groupIndex;
    TimeSource time = TimeSource.of(context.owner());
    leader =
        new LeaderCaller(
            time,
            new Random(),
            topology,
            groupIndex,
            (member, operation, content, options) ->
                member == topology.nodeIndex()
                    ? Objects.requireNonNull(localGroup).serveCall(operation, content, options)
                    : client.callPeer(member, operation, groupIndex, content, options));
    session =
        new WriterSession(
            nodeIndex,
            (batch, options, attemptListener) ->
                leader.callLeader(
                    PeerOperation.WRITE_KEYS,
                    batch,
                    options,
                    SessionRecord.class,
                    attemptListener));
    reads =
        new Batcher<>(
            context,
            time::getMillis,
            key -> 1,
            ReadRequest.MAXIMUM_KEY_COUNT,
            (first, next) -> true,
            keys -> sendRead(keys, null));
    writes =
        new Batcher<>(
            context,
            time::getMillis,
            write -> write.mutations().stream().mapToInt(GroupClient::estimateSize).sum(),
            WRITE_BATCH_BYTE_LIMIT,
            (first, next) ->
                !isDiskFull
                    || (first.usesReserve() == next.usesReserve()
                        && first.storesNothing() == next.storesNothing()),
            this::sendWrites);
  }

  /** Opens the session, and from then on keeps its watermark and {@link #isAvailable} current. */
  void startProbing() {
    context.runOnContext(
        unused ->
            sendProbe()
                .onComplete(
                    result ->
                        context
                            .owner()
                            .setTimer(
                                result.succeeded() ? PROBE_INTERVAL_MILLIS : PROBE_RETRY_MILLIS,
                                timer -> startProbing())));
  }

  /** Only members search for a leader in the background; all other nodes would overload them. */
  private Future<?> sendProbe() {
    if (localGroup != null) {
      return session.needsUpdate() ? writes.submitRequest(EMPTY_WRITE) : sendRead(List.of(), null);
    }
    if (session.needsUpdate()) {
      return leader.pollLeader().compose(unused -> writes.submitRequest(EMPTY_WRITE));
    }
    return leader.hasOutage() || probeIntervalIndex % intervalsPerIdleProbe == 0
        ? leader.pollLeader().onSuccess(unused -> probeIntervalIndex++)
        : Future.succeededFuture(probeIntervalIndex++);
  }

  boolean isAvailable() {
    return session.isOpen() && !leader.hasOutage();
  }

  Future<Optional<Entry>> getEntry(String key) {
    return reads.submitRequest(key).map(StoredValue::decodeEntry);
  }

  Future<List<Entry>> listEntries(Listing listing) {
    CompletableFuture<List<StoredValue>> result = new CompletableFuture<>();
    context.runOnContext(
        unused ->
            sendRead(List.of(), listing)
                .onSuccess(result::complete)
                .onFailure(result::completeExceptionally));
    return Future.fromCompletionStage(result, context.owner().getOrCreateContext())
        .map(values -> values.stream().map(value -> value.decodeEntry().orElseThrow()).toList());
  }

  /** Throws if the writes that are waiting need over {@code limitMillis}. */
  void requireWriteCapacity(long limitMillis) {
    long backlogMillis = writes.estimateBacklogMillis();
    if (backlogMillis > limitMillis) {
      throw Failures.createOverloaded(
          "the writes that wait for group %d need %d ms; the limit is %d ms"
              .formatted(groupIndex, backlogMillis, limitMillis));
    }
  }

  Future<Outcome> applyMutation(Mutation mutation, boolean usesReserve) {
    return applyMutation(mutation, usesReserve, () -> false);
  }

  /** A mutation that requires an ETag, such as the renewal of a lease, precedes those that wait. */
  Future<Outcome> applyMutation(
      Mutation mutation, boolean usesReserve, BooleanSupplier isAbandoned) {
    if (estimateSize(mutation) > MUTATION_BYTE_LIMIT) {
      return Future.failedFuture(
          new StoreException(
              400,
              "MetadataTooLarge",
              "the key and attributes exceed " + MUTATION_BYTE_LIMIT + " bytes"));
    }
    // The refusal of a batch that it shared with other writes is not final for this write.
    boolean mayShareBatch = mutation.entry() == null || (usesReserve && !isDiskFull);
    return writes
        .submitRequest(
            new Write(List.of(mutation), usesReserve),
            mutation.condition().requiredEtag() != null,
            isAbandoned)
        .map(outcomes -> outcomes.get(0))
        .recover(
            failure ->
                Future.failedFuture(
                    mayShareBatch && Failures.isDiskFull(failure)
                        ? Failures.createUnavailable(String.valueOf(failure.getMessage()))
                        : failure));
  }

  Future<BodyId> allocateBody(long sizeBytes) {
    Future<?> opened = isAvailable() ? Future.succeededFuture() : writes.submitRequest(EMPTY_WRITE);
    return opened.map(unused -> session.allocateBody(sizeBytes));
  }

  void releaseBody(BodyId body) {
    session.releaseBody(body);
  }

  private Future<List<StoredValue>> sendRead(List<String> keys, @Nullable Listing listing) {
    Long term = localGroup == null ? null : localGroup.findTerm();
    return leader
        .callLeader(
            PeerOperation.READ_KEYS,
            new ReadRequest(nodeIndex, term, keys, listing),
            Set.of(),
            ReadRequest.Response.class)
        .map(ReadRequest.Response::values);
  }

  private Future<List<List<Outcome>>> sendWrites(List<Write> requests) {
    boolean usesReserve = requests.stream().allMatch(Write::usesReserve);
    return session
        .commitMutations(
            requests.stream().flatMap(write -> write.mutations().stream()).toList(),
            usesReserve ? Set.of(CallOption.USE_RESERVE) : Set.of())
        .andThen(
            result -> {
              if (result.failed() ? Failures.isDiskFull(result.cause()) : !usesReserve) {
                isDiskFull = result.failed();
              }
            })
        .map(
            outcomes -> {
              Iterator<Outcome> iterator = outcomes.iterator();
              return requests.stream()
                  .map(
                      request ->
                          request.mutations().stream().map(mutation -> iterator.next()).toList())
                  .toList();
            });
  }

  /** Returns an upper bound of the encoded size; a char takes at most 3 bytes. */
  private static int estimateSize(Mutation mutation) {
    int charCount =
        2 * mutation.key().length()
            + Objects.requireNonNullElse(mutation.condition().requiredEtag(), "").length();
    Entry entry = mutation.entry();
    if (entry == null) {
      return FIELD_OVERHEAD_BYTES + 3 * charCount;
    }
    for (Map.Entry<String, String> attribute : entry.attributes().entrySet()) {
      charCount += attribute.getKey().length() + attribute.getValue().length() + 4;
    }
    return FIELD_OVERHEAD_BYTES + 3 * (charCount + entry.etag().length()) + entry.locator().length;
  }
}
