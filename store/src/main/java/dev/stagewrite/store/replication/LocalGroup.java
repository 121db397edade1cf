package dev.stagewrite.store.replication;

import dev.stagewrite.store.backend.Codec;
import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.backend.KeyValueStore.GroupHealth;
import dev.stagewrite.store.backend.Listing;
import dev.stagewrite.store.backend.StoreException;
import dev.stagewrite.store.body.BodyEnvironment;
import dev.stagewrite.store.body.BodyFiles;
import dev.stagewrite.store.body.BodyMaintenance;
import dev.stagewrite.store.body.BodyRange;
import dev.stagewrite.store.body.GroupBodies;
import dev.stagewrite.store.peer.CallOption;
import dev.stagewrite.store.peer.PeerClient;
import dev.stagewrite.store.peer.PeerOperation;
import dev.stagewrite.store.peer.PeerServer;
import dev.stagewrite.store.peer.TimeSource;
import dev.stagewrite.store.raft.RaftMember;
import dev.stagewrite.store.raft.Replica;
import dev.stagewrite.store.raft.ReplicaEnvironment;
import dev.stagewrite.store.state.BodyId;
import dev.stagewrite.store.state.MutationBatch;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A group of which this node is a member. Serves the calls of this node and of its peers. */
final class LocalGroup implements AutoCloseable {
  private static final long RELAY_TIMEOUT_MILLIS = 1000;
  private final BodyEnvironment environment;
  private final int groupIndex;
  private final GroupBodies bodies;
  private final BodyMaintenance maintenance;
  private final Replica replica;
  private final @Nullable TermConfirmer termConfirmer;

  LocalGroup(
      ReplicaEnvironment replicaEnvironment,
      BodyEnvironment environment,
      int groupIndex,
      Context context,
      PeerClient client,
      PeerClient raftPortClient)
      throws IOException {
    this.environment = environment;
    this.groupIndex = groupIndex;
    BodyFiles files = new BodyFiles(environment.directory().getGroupDirectory(groupIndex));
    bodies = new GroupBodies(environment, groupIndex, files);
    maintenance =
        new BodyMaintenance(
            environment, groupIndex, context, replicaEnvironment.settings(), files, bodies);
    replica =
        new Replica(
            replicaEnvironment,
            groupIndex,
            maintenance,
            member -> probeDataPort(context, client, member));
    List<Integer> followers = environment.topology().getOtherMembers(groupIndex);
    termConfirmer =
        followers.isEmpty()
            ? null
            : new TermConfirmer(
                TimeSource.of(environment.vertx()),
                context,
                followers,
                follower -> requestTerm(raftPortClient, follower));
  }

  private Future<Long> requestTerm(PeerClient client, int member) {
    return client
        .callPeer(member, PeerOperation.GET_TERM, groupIndex, Buffer.buffer())
        .map(response -> response.getLong(0));
  }

  private CompletableFuture<Long> probeDataPort(Context context, PeerClient client, int member) {
    CompletableFuture<Long> result = new CompletableFuture<>();
    context.runOnContext(
        unused ->
            requestTerm(client, member)
                .onSuccess(result::complete)
                .onFailure(result::completeExceptionally));
    return result;
  }

  void startGroup() {
    replica.startReplica();
    maintenance.startMaintenance(
        () -> replica.findMember().filter(RaftMember::hasRecoveredState).map(RaftMember::getState),
        state -> replica.requireMember().scrubStorage());
  }

  Future<Void> serveRequest(PeerOperation operation, String argument, HttpServerRequest request) {
    return switch (operation) {
      case WRITE_BODY ->
          bodies
              .receiveFile(parseBodyId(argument), request)
              .compose(unused -> request.response().end());
      case READ_BODY ->
          PeerServer.readMessage(request)
              .compose(
                  content ->
                      bodies.sendLocalRange(
                          Codec.decodeRequest(content.getBytes(), BodyRange.class), request));
      default ->
          PeerServer.serveMessage(
              request,
              content -> serveCall(operation, content, CallOption.parseHeaders(request.headers())));
    };
  }

  private static BodyId parseBodyId(String name) {
    return BodyId.parseName(name)
        .orElseThrow(() -> Failures.createInvalidMessage("'" + name + "' is not a body id"));
  }

  /**
   * Serves an operation whose request and response fit in memory. Completes on the calling context,
   * or throws.
   */
  Future<Buffer> serveCall(PeerOperation operation, Buffer content, Set<CallOption> options) {
    Optional<Integer> relayTarget =
        options.contains(CallOption.RELAY)
            ? replica.requireMember().findActiveLeader()
            : Optional.empty();
    if (relayTarget.isPresent()) {
      Set<CallOption> remainingOptions = EnumSet.copyOf(options);
      remainingOptions.remove(CallOption.RELAY);
      Future<Buffer> reply =
          environment
              .client()
              .callPeer(relayTarget.get(), operation, groupIndex, content, remainingOptions);
      // A failed probe makes the sender look for a new leader. A slow write must not be repeated.
      return operation == PeerOperation.READ_KEYS
          ? reply.timeout(RELAY_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
          : reply;
    }
    Context context = Vertx.currentContext();
    return switch (operation) {
      case GET_TERM ->
          Future.succeededFuture(
              Buffer.buffer(Long.BYTES).appendLong(replica.requireMember().requireFenced()));
      case GET_STATUS ->
          context.executeBlocking(replica.requireMember()::encodeStatus, false).map(Buffer::buffer);
      case GET_RECOVERY_STATUS ->
          context
              .executeBlocking(replica.requireMember()::encodeRecoveryStatus, false)
              .map(Buffer::buffer);
      case PREPARE_SNAPSHOT ->
          context.executeBlocking(
              () -> Buffer.buffer(replica.requireMember().prepareSnapshot(content.getBytes())),
              false);
      case REQUEST_LEADERSHIP ->
          context.executeBlocking(
              () -> {
                replica.requireMember().serveLeadershipRequest(content.getBytes());
                return Buffer.buffer();
              },
              false);
      case GET_TRAILER_CHECKSUM ->
          bodies.readTrailerChecksum(Codec.decodeRequest(content.getBytes(), BodyId.class));
      case READ_KEYS -> readKeys(Codec.decodeRequest(content.getBytes(), ReadRequest.class));
      case WRITE_KEYS ->
          Future.fromCompletionStage(
                  writeKeys(content.getBytes(), options.contains(CallOption.USE_RESERVE)), context)
              .map(Buffer::buffer);
      default ->
          Future.fromCompletionStage(
                  replica.requireMember().receiveMessage(operation, content.getBytes()), context)
              .map(Buffer::buffer);
    };
  }

  private CompletableFuture<byte[]> writeKeys(byte[] content, boolean usesReserve) {
    RaftMember member = replica.requireMember();
    member.requireLeaderTerm();
    // A committed entry that cannot be applied would stop every replica for ever.
    MutationBatch batch = Codec.decodeRequest(content, MutationBatch.class);
    batch.requireValid();
    // Deletes may use all of the reserve.
    if (batch.mutations().stream().anyMatch(mutation -> mutation.entry() != null)) {
      if (!usesReserve) {
        replica.requireFollowerSpace();
      }
      try {
        environment.directory().requireSpace(0, usesReserve);
      } catch (StoreException e) {
        throw replica.canTransferLeadership()
            ? Failures.createUnavailable(String.valueOf(e.getMessage()))
            : e;
      }
    }
    return member.commitBatch(content);
  }

  /**
   * Reads linearizably, without a clock. If a second member had no later term after the read began,
   * no later leader had committed anything by then, and this leader has applied every acknowledged
   * write. The read index of Ratis is not used: it skips this check while the commit index is
   * unchanged.
   */
  private Future<Buffer> readKeys(ReadRequest request) {
    RaftMember member = replica.requireMember();
    long term = member.requireLeaderTerm();
    Listing listing = request.listing();
    return confirmTerm(request, term)
        .compose(
            unused ->
                listing == null
                    ? Future.succeededFuture(member.getState().readValues(request.keys()))
                    : environment
                        .readExecutor()
                        .executeBlocking(() -> member.getState().listValues(listing), false))
        .map(
            values -> {
              // As a follower, this replica could expose a write that the new leader has yet to
              // apply.
              if (member.requireLeaderTerm() != term) {
                throw Failures.createUnavailable("term " + term + " has ended");
              }
              return Codec.encodeBuffer(new ReadRequest.Response(values));
            });
  }

  private Future<Void> confirmTerm(ReadRequest request, long term) {
    Long senderTerm = request.senderTerm();
    if (termConfirmer == null
        || (request.senderIndex() != environment.topology().nodeIndex()
            && senderTerm != null
            && senderTerm <= term)) {
      return Future.succeededFuture();
    }
    return termConfirmer.confirmTerm(term);
  }

  /** Returns this replica's term, or null while it is recovering. */
  @Nullable Long findTerm() {
    OptionalLong term = replica.findMember().map(RaftMember::findTerm).orElse(OptionalLong.empty());
    return term.isPresent() ? term.getAsLong() : null;
  }

  GroupBodies getBodies() {
    return bodies;
  }

  GroupHealth getHealth() {
    return replica.getHealth();
  }

  /** Returns why this node's replica is not ready. */
  Optional<String> findProblem() {
    return replica
        .findProblem()
        .or(maintenance::findProblem)
        .map(problem -> "group " + groupIndex + ": " + problem);
  }

  long countMissingBodies() {
    return maintenance.countMissingBodies();
  }

  @Override
  public void close() {
    maintenance.close();
    replica.close();
  }
}
