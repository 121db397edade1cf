package dev.stagewrite.store.raft;

import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.disk.DataDirectory;
import dev.stagewrite.store.peer.PeerOperation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.RaftServerAsynchronousProtocol;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.thirdparty.com.google.protobuf.Parser;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.function.CheckedSupplier;

/**
 * Passes the Raft messages of other members to Ratis, one at a time, because Ratis acknowledges a
 * repeated entry without waiting for its fsync.
 */
final class MessageReceiver implements AutoCloseable {
  /** A sender repeats a message after a timeout, even if the first one still waits for the disk. */
  private static final int MAXIMUM_PENDING_COUNT = 8;

  private final Semaphore pendingPermits = new Semaphore(MAXIMUM_PENDING_COUNT);
  private final RaftServer.Division division;
  private final RaftServer server;
  private final GroupStateMachine stateMachine;
  private final RecoveryGate gate;
  private final ElectionTimer timer;
  private final DataDirectory directory;
  private final ExecutorService executor = Executors.newSingleThreadExecutor();
  private CompletableFuture<?> lastReply = CompletableFuture.completedFuture(null);

  MessageReceiver(
      RaftServer.Division division,
      GroupStateMachine stateMachine,
      RecoveryGate gate,
      ElectionTimer timer,
      DataDirectory directory) {
    this.directory = directory;
    this.division = division;
    this.stateMachine = stateMachine;
    this.gate = gate;
    this.timer = timer;
    server = division.getRaftServer();
  }

  /** Returns the encoded reply. */
  synchronized CompletableFuture<byte[]> receiveMessage(PeerOperation operation, byte[] content) {
    if (!pendingPermits.tryAcquire()) {
      throw Failures.createUnavailable(
          MAXIMUM_PENDING_COUNT + " Raft messages are waiting for the disk");
    }
    CompletableFuture<byte[]> reply =
        lastReply
            .handle((previous, failure) -> content)
            .thenCompose(
                message -> {
                  timer.suspendTimer();
                  return startMessage(operation, message);
                })
            .whenComplete(
                (message, failure) -> {
                  timer.resumeTimer();
                  pendingPermits.release();
                })
            .thenApply(MessageLite::toByteArray);
    lastReply = reply;
    return reply;
  }

  private CompletableFuture<MessageLite> startMessage(PeerOperation operation, byte[] content) {
    if (operation != PeerOperation.APPEND_ENTRIES) {
      return CompletableFuture.supplyAsync(
          () -> callUnchecked(() -> processMessage(operation, content)), executor);
    }
    AppendEntriesRequestProto request = decodeRequest(content, AppendEntriesRequestProto.parser());
    DivisionInfo info = division.getInfo();
    // Ratis blocks only to change its role or to save a new term.
    boolean mayBlock = !info.isFollower() || info.getCurrentTerm() != request.getLeaderTerm();
    RaftServerAsynchronousProtocol protocol = (RaftServerAsynchronousProtocol) division;
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(
            unused -> callUnchecked(() -> protocol.appendEntriesAsync(request)),
            mayBlock ? executor : Runnable::run)
        .thenApply(this::checkReply);
  }

  private static <T> T decodeRequest(byte[] content, Parser<T> parser) {
    try {
      return parser.parseFrom(content);
    } catch (InvalidProtocolBufferException e) {
      throw Failures.createInvalidMessage(String.valueOf(e.getMessage()));
    }
  }

  private static <T> T callUnchecked(CheckedSupplier<T, IOException> call) {
    try {
      return call.get();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private MessageLite processMessage(PeerOperation operation, byte[] content) throws IOException {
    return switch (operation) {
      case REQUEST_VOTE -> requestVote(decodeRequest(content, RequestVoteRequestProto.parser()));
      case INSTALL_SNAPSHOT ->
          installSnapshot(decodeRequest(content, InstallSnapshotRequestProto.parser()));
      case START_ELECTION ->
          server.startLeaderElection(
              decodeRequest(content, StartLeaderElectionRequestProto.parser()));
      default -> throw new IllegalArgumentException(operation + " is not a Raft message");
    };
  }

  private MessageLite checkReply(AppendEntriesReplyProto reply) {
    if (reply.getResult() != AppendEntriesReplyProto.AppendResult.NOT_LEADER) {
      timer.resetTimer();
    }
    if (reply.getMatchIndex() > division.getRaftLog().getFlushIndex()) {
      throw new IllegalStateException("entry " + reply.getMatchIndex() + " is not durable");
    }
    return reply;
  }

  private RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    if (!gate.isSufficient(TermIndex.valueOf(request.getCandidateLastEntry()))) {
      throw new IOException("the candidate may lack entries that this replica has lost");
    }
    RequestVoteReplyProto reply = server.requestVote(request);
    if (!request.getPreVote() && reply.getServerReply().getSuccess()) {
      timer.resetTimer();
    }
    return reply;
  }

  private InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    SnapshotStorage snapshots = stateMachine.getStateMachineStorage();
    // Ratis refuses a chunk of an earlier term, so such a chunk must not affect the transfer.
    if (request.getLeaderTerm() >= division.getInfo().getCurrentTerm()) {
      snapshots.acceptChunk(
          request.getSnapshotChunk().getRequestId(), request.getSnapshotChunk().getRequestIndex());
      if (request.getSnapshotChunk().getDone()) {
        truncateConflictingTail(TermIndex.valueOf(request.getSnapshotChunk().getTermIndex()));
      }
    }
    try {
      InstallSnapshotReplyProto reply = server.installSnapshot(request);
      if (reply.getResult() == InstallSnapshotResult.SUCCESS) {
        if (request.getSnapshotChunk().getDone()) {
          snapshots.completeTransfer();
        }
        timer.resetTimer();
      }
      return reply;
    } catch (IOException | RuntimeException e) {
      // Ratis would leave the state machine paused, and every later transfer would fail.
      if (stateMachine.getLifeCycleState() == LifeCycle.State.PAUSED) {
        stateMachine.reportFailure(e);
      } else if (!directory.hasFreeBytes(Replica.REOPEN_FREE_BYTES)) {
        // The incomplete transfer would keep the node's other replicas closed.
        snapshots.deleteTransfers();
        stateMachine.reportFailure(
            Failures.createDiskFull("the leader's snapshot does not fit on the disk"));
      }
      throw e;
    }
  }

  /**
   * Makes a log that conflicts with {@code snapshotEntry} end before it, so that Ratis deletes all
   * of it. Ratis keeps a segment that extends beyond a snapshot, and as a leader would replicate
   * its uncommitted entries.
   */
  private void truncateConflictingTail(TermIndex snapshotEntry) throws IOException {
    CompletableFuture<Long> truncation;
    synchronized (division) {
      TermIndex stored = division.getRaftLog().getTermIndex(snapshotEntry.getIndex());
      if (stored == null || stored.equals(snapshotEntry)) {
        return;
      }
      if (!division.getInfo().isFollower()) {
        throw new IOException("only a follower can install the snapshot at " + snapshotEntry);
      }
      truncation = division.getRaftLog().truncate(snapshotEntry.getIndex());
    }
    truncation.join();
  }

  @Override
  public void close() {
    executor.shutdown();
  }
}
