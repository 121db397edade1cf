package dev.stagewrite.store.raft;

import dev.stagewrite.store.peer.PeerClient;
import dev.stagewrite.store.peer.PeerOperation;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongPredicate;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;

/**
 * Sends one replica's Raft messages through a {@link PeerClient}, subject to its {@link
 * RecoveryGate}.
 */
final class RaftTransport implements RaftServerRpc, ServerFactory {
  /** Instantiated by Ratis by name; returns the transport from the server's parameters. */
  public static final class Type implements RpcType {
    @Override
    public String name() {
      return Type.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
      return parameters.getNonNull(name(), RaftTransport.class);
    }
  }

  private static final long CANCELLATION_POLL_MILLIS = 10;
  // Below the timeout of Ratis, after which an isolated candidate would keep raising its term.
  private static final long VOTE_TIMEOUT_MILLIS =
      RaftConfiguration.MINIMUM_ELECTION_TIMEOUT_MILLIS - 200;
  // For a pre-vote, which needs no fsync, and for an election that a member has rejected.
  private static final long SHORT_VOTE_TIMEOUT_MILLIS = 300;
  private final ReplicaEnvironment environment;
  private final int groupIndex;
  private final RecoveryGate gate;
  private final ElectionTimer timer;
  private volatile @Nullable RaftServer server;
  private volatile long rejectedTerm = -1;

  RaftTransport(
      ReplicaEnvironment environment, int groupIndex, RecoveryGate gate, ElectionTimer timer) {
    this.timer = timer;
    this.environment = environment;
    this.groupIndex = groupIndex;
    this.gate = gate;
  }

  /** Peer ids hold no address, so a node may move to another host. */
  static RaftPeerId toPeerId(int nodeIndex) {
    return RaftPeerId.valueOf("node" + nodeIndex);
  }

  static int toNodeIndex(RaftPeerId peerId) {
    return Integer.parseInt(peerId.toString().substring("node".length()));
  }

  CompletableFuture<byte[]> sendRequest(int nodeIndex, PeerOperation operation, byte[] content) {
    return environment.sendRequest(nodeIndex, operation, groupIndex, content);
  }

  private byte[] callPeer(RaftRpcRequestProto header, PeerOperation operation, MessageLite request)
      throws IOException {
    return callPeer(header, operation, request, elapsedMillis -> true);
  }

  /** Waits for the response while {@code shouldWait} accepts the elapsed milliseconds. */
  private byte[] callPeer(
      RaftRpcRequestProto header,
      PeerOperation operation,
      MessageLite request,
      LongPredicate shouldWait)
      throws IOException {
    long startNanos = System.nanoTime();
    CompletableFuture<byte[]> response =
        sendRequest(
            toNodeIndex(RaftPeerId.valueOf(header.getReplyId())), operation, request.toByteArray());
    try {
      while (true) {
        try {
          return response.get(CANCELLATION_POLL_MILLIS, TimeUnit.MILLISECONDS);
        } catch (TimeoutException e) {
          long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
          if (!shouldWait.test(elapsedMillis)) {
            throw new IOException(operation + " had no response for " + elapsedMillis + " ms", e);
          }
        }
      }
    } catch (ExecutionException e) {
      throw new IOException(e.getMessage(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException(operation + " was interrupted");
    }
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    if (!gate.isSufficient(TermIndex.valueOf(request.getCandidateLastEntry()))) {
      throw new IOException("a replica that has not caught up cannot be a candidate");
    }
    if (request.getPreVote()) {
      return callVoter(request);
    }
    timer.suspendTimer();
    try {
      RequestVoteReplyProto reply = callVoter(request);
      if (!reply.getServerReply().getSuccess()) {
        rejectedTerm = request.getCandidateTerm();
      } else {
        timer.resetTimer();
      }
      return reply;
    } finally {
      timer.resumeTimer();
    }
  }

  /**
   * Stops waiting when the candidacy ends: Ratis answers a better candidate or a new leader only
   * after its own election has ended, and a paused voter would delay that until the timeout.
   */
  private RequestVoteReplyProto callVoter(RequestVoteRequestProto request) throws IOException {
    RaftRpcRequestProto header = request.getServerRequest();
    DivisionInfo info =
        Objects.requireNonNull(server)
            .getDivision(ProtoUtils.toRaftGroupId(header.getRaftGroupId()))
            .getInfo();
    byte[] reply =
        callPeer(
            header,
            PeerOperation.REQUEST_VOTE,
            request,
            elapsedMillis -> info.isCandidate() && elapsedMillis < getTimeoutMillis(request));
    // Ratis would ignore the vote of a replica with an empty log, which that replica's gate has
    // made safe.
    return RequestVoteReplyProto.parseFrom(reply).toBuilder().clearLastEntry().build();
  }

  private long getTimeoutMillis(RequestVoteRequestProto request) {
    if (request.getPreVote()) {
      return SHORT_VOTE_TIMEOUT_MILLIS;
    }
    return request.getCandidateTerm() == rejectedTerm
        ? computeRejectedTimeoutMillis(timer.getVoteSyncMillis())
        : VOTE_TIMEOUT_MILLIS;
  }

  /**
   * Between two candidates the third member decides, after it has synced a term and a vote. If its
   * disk is as slow as this one, a fixed timeout would end every election before that.
   */
  static long computeRejectedTimeoutMillis(long voteSyncMillis) {
    return Math.min(VOTE_TIMEOUT_MILLIS, SHORT_VOTE_TIMEOUT_MILLIS + 3 * voteSyncMillis);
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    return AppendEntriesReplyProto.parseFrom(
        callPeer(request.getServerRequest(), PeerOperation.APPEND_ENTRIES, request));
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    return InstallSnapshotReplyProto.parseFrom(
        callPeer(request.getServerRequest(), PeerOperation.INSTALL_SNAPSHOT, request));
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    return StartLeaderElectionReplyProto.parseFrom(
        callPeer(request.getServerRequest(), PeerOperation.START_ELECTION, request));
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
    return new FollowerAppender(division, leader, follower, this);
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer owner) {
    server = owner;
    return this;
  }

  @Override
  public RpcType getRpcType() {
    return new Type();
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return InetSocketAddress.createUnresolved(
        toPeerId(environment.topology().nodeIndex()).toString(), 0);
  }

  // The node owns the connections and the listening ports.
  @Override
  public void start() {}

  @Override
  public void close() {}

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  @Override
  public void handleException(RaftPeerId peerId, Exception exception, boolean reconnect) {}
}
