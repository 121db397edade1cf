package dev.stagewrite.store.raft;

import dev.stagewrite.store.backend.KeyValueStore.GroupHealth;
import dev.stagewrite.store.disk.DataDirectory;
import dev.stagewrite.store.disk.DurableFiles;
import dev.stagewrite.store.peer.Codec;
import dev.stagewrite.store.peer.Failures;
import dev.stagewrite.store.peer.Operation;
import dev.stagewrite.store.peer.Topology;
import dev.stagewrite.store.state.BodyListener;
import dev.stagewrite.store.state.GroupState;
import dev.stagewrite.store.state.Session;
import dev.stagewrite.store.state.WriteBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.FollowerInfoProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.ProtoUtils;

/** One run of a replica, from opening its log until it is closed or its storage fails. */
public final class RaftMember implements AutoCloseable {
  private static final long ADMINISTRATION_TIMEOUT_MILLIS = 3000;
  private final int groupIndex;
  private final RaftGroupId groupId;
  private final ClientId clientId = ClientId.randomId();
  private final DataDirectory dataDirectory;
  private final RecoveryGate gate;
  private final GroupStateMachine stateMachine;
  private final RaftServer server;
  private final RaftServer.Division division;
  // One request at a time: Ratis acknowledges a repeated entry without waiting for its fsync.
  private final ExecutorService followerExecutor = Executors.newSingleThreadExecutor();
  private final ExecutorService leaderExecutor = Executors.newSingleThreadExecutor();

  RaftMember(
      ReplicaEnvironment environment, int groupIndex, Path directory, BodyListener bodyListener)
      throws IOException {
    Topology topology = environment.topology();
    this.groupIndex = groupIndex;
    dataDirectory = environment.directory();
    groupId = RaftGroupId.valueOf(new UUID(1, groupIndex));
    gate = new RecoveryGate(topology.getOtherMembers(groupIndex).size());
    stateMachine = new GroupStateMachine(directory, bodyListener);
    Parameters parameters = new Parameters();
    parameters.put(
        new RaftTransport.Type().name(),
        new RaftTransport(environment, groupIndex, gate),
        RaftTransport.class);
    List<RaftPeer> peers =
        topology.getMembers(groupIndex).stream()
            .map(member -> RaftPeer.newBuilder().setId(RaftTransport.toPeerId(member)).build())
            .toList();
    Path logDirectory = DurableFiles.createDirectory(directory.resolve("log"));
    if (peers.size() == 1) {
      TornLogTail.removePadding(logDirectory);
    }
    server =
        RaftServer.newBuilder()
            .setServerId(RaftTransport.toPeerId(topology.nodeIndex()))
            .setGroup(RaftGroup.valueOf(groupId, peers))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setStateMachine(stateMachine)
            .setParameters(parameters)
            .setProperties(
                RaftConfiguration.createProperties(
                    logDirectory, environment.settings(), peers.size() == 1))
            .build();
    division = server.getDivision(groupId);
  }

  /** Loads the snapshot and the log, and throws unless together they hold every entry. */
  void startServer() throws IOException {
    server.start();
    long logStartIndex = division.getRaftLog().getStartIndex();
    long snapshotIndex = division.getRaftLog().getSnapshotIndex();
    if (logStartIndex > snapshotIndex + 1) {
      throw new IOException(
          "the log starts at index "
              + logStartIndex
              + " but the snapshot ends at index "
              + snapshotIndex);
    }
  }

  /** Processes a Raft message from another member and returns the encoded reply. */
  public CompletableFuture<byte[]> receiveMessage(Operation operation, byte[] content) {
    requireFenced();
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return processMessage(operation, content).toByteArray();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        followerExecutor);
  }

  private MessageLite processMessage(Operation operation, byte[] content) throws IOException {
    switch (operation) {
      case APPEND_ENTRIES -> {
        AppendEntriesReplyProto reply =
            server.appendEntries(AppendEntriesRequestProto.parseFrom(content));
        if (reply.getMatchIndex() > division.getRaftLog().getFlushIndex()) {
          throw new IOException("entry " + reply.getMatchIndex() + " is not durable");
        }
        return reply;
      }
      case REQUEST_VOTE -> {
        RequestVoteRequestProto request = RequestVoteRequestProto.parseFrom(content);
        if (!gate.isSufficient(TermIndex.valueOf(request.getCandidateLastEntry()))) {
          throw new IOException("the candidate may lack entries that this replica has lost");
        }
        return server.requestVote(request);
      }
      case INSTALL_SNAPSHOT -> {
        InstallSnapshotRequestProto request = InstallSnapshotRequestProto.parseFrom(content);
        if (request.getSnapshotChunk().getRequestIndex() == 0) {
          stateMachine.getStateMachineStorage().deleteTransfers();
        }
        InstallSnapshotReplyProto reply = server.installSnapshot(request);
        if (request.getSnapshotChunk().getDone()
            && reply.getResult() == InstallSnapshotResult.SUCCESS) {
          stateMachine.getStateMachineStorage().completeTransfer();
        }
        return reply;
      }
      case START_ELECTION -> {
        return server.startLeaderElection(StartLeaderElectionRequestProto.parseFrom(content));
      }
      default -> throw new IllegalArgumentException(operation + " is not a Raft message");
    }
  }

  /**
   * Commits an encoded {@link WriteBatch} and returns the encoded {@link Session}. Fails unless
   * this replica leads.
   */
  public CompletableFuture<byte[]> commitBatch(byte[] content) {
    requireLeaderTerm();
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(server.getId())
            .setGroupId(groupId)
            .setCallId(CallId.getAndIncrement())
            .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(content)))
            .setType(RaftClientRequest.writeRequestType())
            .build();
    // The server would pass the request to a further thread and block until that one has run.
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(
            unused -> {
              try {
                return ((RaftClientAsynchronousProtocol) division)
                    .submitClientRequestAsync(request);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            },
            leaderExecutor)
        .thenApply(
            reply -> {
              if (!reply.isSuccess()) {
                throw Failures.convertFailure(reply.getException());
              }
              if (reply.getMessage().getContent().isEmpty()) {
                throw Failures.createUnavailable(
                    "the replica of group " + groupIndex + " failed before it applied the batch");
              }
              return reply.getMessage().getContent().toByteArray();
            });
  }

  /**
   * Returns the term in which this replica leads and has applied all entries of earlier terms, or
   * throws. Another member may have a later term.
   */
  public long requireLeaderTerm() {
    DivisionInfo info = division.getInfo();
    long term = info.getCurrentTerm();
    if (!info.isLeader() || !info.isLeaderReady() || info.getCurrentTerm() != term) {
      throw Failures.createUnavailable("not the leader of group " + groupIndex);
    }
    return term;
  }

  /**
   * Returns a term at least as high as any that this node has ever voted in; empty until that is
   * known.
   */
  public OptionalLong findTerm() {
    return gate.isFenced()
        ? OptionalLong.of(division.getInfo().getCurrentTerm())
        : OptionalLong.empty();
  }

  /** Like {@link #findTerm}, but throws instead of returning nothing. */
  public long requireFenced() {
    return findTerm()
        .orElseThrow(
            () ->
                Failures.createUnavailable(
                    "the replica of group "
                        + groupIndex
                        + " has restarted and waits for all other members"));
  }

  /** Returns the applied state, which may be stale. */
  public GroupState getState() {
    return stateMachine.getState();
  }

  public boolean isCaughtUp() {
    return gate.isCaughtUp();
  }

  /** Returns the encoded status. May block. */
  public byte[] encodeStatus() {
    return Codec.encodeBytes(getStatus());
  }

  ReplicaStatus getStatus() {
    SnapshotInfo snapshot = stateMachine.getLatestSnapshot();
    TermIndex last =
        Stream.of(
                TermIndex.INITIAL_VALUE,
                division.getRaftLog().getLastEntryTermIndex(),
                snapshot == null ? null : snapshot.getTermIndex())
            .filter(Objects::nonNull)
            .max(Comparator.naturalOrder())
            .orElseThrow();
    return new ReplicaStatus(
        Math.max(division.getInfo().getCurrentTerm(), last.getTerm()),
        last.getTerm(),
        last.getIndex(),
        gate.isFenced(),
        division.getInfo().getLeaderId() != null,
        getLeaderSilenceMillis(),
        dataDirectory.hasSpace());
  }

  private long getLeaderSilenceMillis() {
    DivisionInfo info = division.getInfo();
    if (!info.isFollower() || info.getLeaderId() == null) {
      return 0;
    }
    FollowerInfoProto follower = info.getRoleInfoProto().getFollowerInfo();
    return follower.getOutstandingOp() > 0 ? 0 : follower.getLeaderInfo().getLastRpcElapsedTimeMs();
  }

  GroupHealth getHealth() {
    DivisionInfo info = division.getInfo();
    long[] nextIndexes = info.getFollowerNextIndices();
    long commitIndex = division.getRaftLog().getLastCommittedIndex();
    long backlog =
        nextIndexes == null
            ? commitIndex - info.getLastAppliedIndex()
            : commitIndex + 1 - Arrays.stream(nextIndexes).min().orElse(commitIndex + 1);
    return new GroupHealth(
        groupIndex,
        gate.isCaughtUp() ? info.getCurrentRole().name() : Replica.RECOVERING,
        Math.max(0, backlog));
  }

  /**
   * Raises the term to {@code term} and spends the vote of that term, by voting for this replica.
   */
  void adoptTerm(long term) throws IOException {
    server.requestVote(
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(createHeader(server.getId()))
            .setCandidateTerm(term)
            .setCandidateLastEntry(TermIndex.valueOf(Long.MAX_VALUE, 0).toProto())
            .build());
  }

  /** Starts an election without waiting for the election timeout. */
  void startElection() throws IOException {
    ReplicaStatus status = getStatus();
    // Ratis takes this request only from the leader that the replica follows, if there is one.
    RaftPeerId requestor =
        Objects.requireNonNullElse(division.getInfo().getLeaderId(), server.getId());
    server.startLeaderElection(
        StartLeaderElectionRequestProto.newBuilder()
            .setServerRequest(createHeader(requestor))
            .setLeaderLastEntry(
                TermIndex.valueOf(status.lastEntryTerm(), Math.max(0, status.lastEntryIndex()))
                    .toProto())
            .build());
  }

  private RaftRpcRequestProto createHeader(RaftPeerId requestor) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(requestor.toByteString())
        .setReplyId(server.getId().toByteString())
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(groupId))
        .build();
  }

  /**
   * Returns whether this replica leads and both followers have made entries durable that it has
   * not.
   */
  boolean isSlowestLeader() {
    long[] matchIndexes = division.getInfo().getFollowerMatchIndices();
    return matchIndexes != null
        && Arrays.stream(matchIndexes).min().orElse(-1) > division.getRaftLog().getFlushIndex();
  }

  void transferLeadership(int nodeIndex) throws IOException {
    server.transferLeadership(
        new TransferLeadershipRequest(
            clientId,
            server.getId(),
            groupId,
            CallId.getAndIncrement(),
            RaftTransport.toPeerId(nodeIndex),
            ADMINISTRATION_TIMEOUT_MILLIS));
  }

  /**
   * Starts a snapshot, after which Ratis compacts the log, if {@code intervalBytes} were applied
   * since the last one.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // A failure is reported by checkStorage.
  void compactLog(long intervalBytes) throws IOException {
    if (stateMachine.claimSnapshot(intervalBytes)) {
      server.snapshotManagementAsync(
          SnapshotManagementRequest.newCreate(
              clientId,
              server.getId(),
              groupId,
              CallId.getAndIncrement(),
              ADMINISTRATION_TIMEOUT_MILLIS,
              1));
    }
  }

  /** Throws if the log or the database has failed. */
  void checkStorage() throws IOException {
    Throwable failure = stateMachine.getFailure();
    if (failure != null || !division.getInfo().isAlive()) {
      throw new IOException(
          "storage failed: " + (failure == null ? "Ratis has stopped" : failure), failure);
    }
  }

  boolean isLeader() {
    return division.getInfo().isLeader();
  }

  RecoveryGate getGate() {
    return gate;
  }

  TermIndex getLastApplied() {
    return stateMachine.getLastAppliedTermIndex();
  }

  @Override
  public void close() throws IOException {
    followerExecutor.shutdown();
    leaderExecutor.shutdown();
    division.close();
    server.close();
    stateMachine.close();
  }
}
