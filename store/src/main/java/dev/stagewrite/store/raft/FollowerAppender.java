package dev.stagewrite.store.raft;

import dev.stagewrite.store.peer.PeerOperation;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the leader's log to one follower. Unlike the default appender of Ratis, it goes back below
 * the follower's acknowledged index when the follower has lost entries, never misses a wake-up, and
 * does not mistake a follower's slow fsync for a lost quorum. See journal/store-raft.md.
 */
final class FollowerAppender extends LogAppenderBase {
  private static final Logger LOGGER = LoggerFactory.getLogger(FollowerAppender.class);
  private static final long RETRY_DELAY_MILLIS = 50;
  private static final long HEARTBEAT_INTERVAL_MILLIS = 250;
  private static final long LIVENESS_INTERVAL_MILLIS = 200;
  private static final long DEFERRAL_POLL_MILLIS = 5;
  private static final int DEFERRAL_POLL_LIMIT = 6;
  private final Semaphore wakeUps = new Semaphore(0);
  private final RaftTransport transport;
  private final int followerIndex;
  private final LogRetention retention;
  private boolean reachable = true;
  private boolean hasLastCallFailed;
  private CompletableFuture<?> concurrentHeartbeat = CompletableFuture.completedFuture(null);

  FollowerAppender(
      RaftServer.Division division,
      LeaderState leader,
      FollowerInfo follower,
      RaftTransport transport) {
    super(division, leader, follower);
    this.transport = transport;
    followerIndex = RaftTransport.toNodeIndex(follower.getId());
    retention = new LogRetention(getStateMachine().getRetentionCount(), System::nanoTime);
  }

  @Override
  public long getCallId() {
    return CallId.get();
  }

  @Override
  public Comparator<Long> getCallIdComparator() {
    return CallId.getComparator();
  }

  @Override
  public void notifyLogAppender() {
    wakeUps.release();
  }

  /** An empty follower may have no space for a log whose values have since been deleted. */
  @Override
  public @Nullable SnapshotInfo shouldInstallSnapshot() {
    return getFollower().getNextIndex() == RaftLog.LEAST_VALID_LOG_INDEX
        ? getStateMachine().getLatestSnapshot()
        : super.shouldInstallSnapshot();
  }

  @Override
  public void run() throws InterruptedException {
    try {
      replicateLog();
    } finally {
      retention.releaseLog();
    }
  }

  private void replicateLog() throws InterruptedException {
    while (isRunning()) {
      try {
        if (!reachable) {
          transport.sendRequest(followerIndex, PeerOperation.GET_TERM, new byte[0]).get();
          reachable = true;
          LOGGER.info("{}: the follower is available", getFollower().getName());
        }
        wakeUps.drainPermits();
        SnapshotInfo snapshot = shouldInstallSnapshot();
        if (snapshot != null) {
          sendSnapshot(snapshot);
        } else if (hasAppendEntries() || getMillisUntilHeartbeat() <= 0) {
          if (sendEntries()) {
            deferRedundantEntries();
          }
        } else {
          wakeUps.tryAcquire(getMillisUntilHeartbeat(), TimeUnit.MILLISECONDS);
        }
      } catch (IOException | ExecutionException | RuntimeException e) {
        if (e instanceof RaftLogIOException && isRunning() && shouldInstallSnapshot() == null) {
          getStateMachine().reportFailure(e);
        }
        if (reachable && isRunning()) {
          LOGGER.warn("{}: cannot replicate: {}", getFollower().getName(), e.getMessage());
        }
        reachable = false;
        retention.recordFailure();
        Thread.sleep(RETRY_DELAY_MILLIS);
      }
    }
  }

  /**
   * A commit needs only the faster follower, so the other one gets its entries in larger requests,
   * with fewer fsyncs. Returns as soon as the faster follower makes no progress for one poll.
   */
  private void deferRedundantEntries() throws InterruptedException {
    long previousIndex = getHighestMatchIndex();
    for (int pollCount = 0; pollCount < DEFERRAL_POLL_LIMIT; pollCount++) {
      Thread.sleep(DEFERRAL_POLL_MILLIS);
      long highestIndex = getHighestMatchIndex();
      if (highestIndex <= previousIndex) {
        return;
      }
      previousIndex = highestIndex;
    }
  }

  private long getHighestMatchIndex() {
    long[] indexes = getServer().getInfo().getFollowerMatchIndices();
    return indexes == null ? RaftLog.INVALID_LOG_INDEX : Arrays.stream(indexes).max().orElseThrow();
  }

  private long getMillisUntilHeartbeat() {
    return HEARTBEAT_INTERVAL_MILLIS - getFollower().getLastRpcResponseTime().elapsedTimeMs();
  }

  /**
   * Returns whether this follower is the redundant one: it has received all entries that were
   * waiting, but the other follower had acknowledged them first.
   */
  private boolean sendEntries() throws IOException, ExecutionException, InterruptedException {
    long lastIndex = getRaftLog().getNextIndex() - 1;
    AppendEntriesRequestProto request = buildRequest();
    getFollower().updateLastRpcSendTime(request.getEntriesCount() == 0);
    AppendEntriesReplyProto reply =
        AppendEntriesReplyProto.parseFrom(
            callFollower(PeerOperation.APPEND_ENTRIES, request.toByteArray()));
    switch (reply.getResult()) {
      case SUCCESS -> {
        if (request.getEntriesCount() > 0) {
          boolean redundant = getHighestMatchIndex() >= reply.getMatchIndex();
          getFollower().updateMatchIndex(reply.getMatchIndex());
          getFollower().setNextIndex(reply.getMatchIndex() + 1);
          getLeaderState().onFollowerSuccessAppendEntries(getFollower());
          retention.recordProgress(reply.getMatchIndex(), getRaftLog().getNextIndex() - 1);
          return redundant && reply.getMatchIndex() >= lastIndex;
        }
      }
      case INCONSISTENCY ->
          getFollower().setNextIndex(Math.min(reply.getNextIndex(), getRaftLog().getNextIndex()));
      default -> rejectLeadership(reply.getTerm());
    }
    return false;
  }

  private AppendEntriesRequestProto buildRequest() throws IOException {
    AppendEntriesRequestProto request = newAppendEntriesRequest(CallId.getAndIncrement(), false);
    if (request == null) {
      request = newAppendEntriesRequest(CallId.getAndIncrement(), true);
    }
    // Without a previous entry, Ratis lets the follower commit one entry more than was sent.
    return request.hasPreviousLog()
        ? request
        : request.toBuilder().setLeaderCommit(RaftLog.INVALID_LOG_INDEX).build();
  }

  private void sendSnapshot(SnapshotInfo snapshot)
      throws IOException, ExecutionException, InterruptedException {
    LOGGER.info(
        "{}: sending the snapshot at index {}", getFollower().getName(), snapshot.getIndex());
    retention.retainLog();
    getStateMachine().verifySnapshot(snapshot);
    for (InstallSnapshotRequestProto request :
        newInstallSnapshotRequests(UUID.randomUUID().toString(), snapshot)) {
      if (request.getSnapshotChunk().getDone()) {
        retention.recordLastChunk(snapshot.getIndex());
      }
      getFollower().updateLastRpcSendTime(false);
      InstallSnapshotReplyProto reply =
          InstallSnapshotReplyProto.parseFrom(
              callFollower(PeerOperation.INSTALL_SNAPSHOT, request.toByteArray()));
      if (reply.getResult() == InstallSnapshotResult.ALREADY_INSTALLED) {
        break;
      }
      if (reply.getResult() != InstallSnapshotResult.SUCCESS) {
        rejectLeadership(reply.getTerm());
      }
    }
    getFollower().setSnapshotIndex(snapshot.getIndex());
    getFollower().setAttemptedToInstallSnapshot();
    retention.recordLastChunk(snapshot.getIndex());
    retention.recordProgress(snapshot.getIndex(), getRaftLog().getNextIndex() - 1);
  }

  private GroupStateMachine getStateMachine() {
    return (GroupStateMachine) getServer().getStateMachine();
  }

  private void rejectLeadership(long followerTerm) throws IOException {
    // The inherited onFollowerTerm takes the division's lock, which a leader that steps down holds
    // while it waits up to 5 s for this thread.
    getLeaderState().onFollowerTerm(getFollower(), followerTerm);
    throw new IOException("the follower refused the request at term " + followerTerm);
  }

  /**
   * Calls the follower. It counts as alive until the call fails, because it may be waiting for its
   * disk; reads do not depend on this. After a failed call, no heartbeat accompanies the next one,
   * so followers that receive only small messages elect another leader.
   */
  private byte[] callFollower(PeerOperation operation, byte[] content)
      throws ExecutionException, InterruptedException {
    CompletableFuture<byte[]> response = transport.sendRequest(followerIndex, operation, content);
    while (true) {
      try {
        byte[] reply = response.get(LIVENESS_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        getFollower().updateLastRpcResponseTime();
        hasLastCallFailed = false;
        return reply;
      } catch (ExecutionException e) {
        hasLastCallFailed = true;
        throw e;
      } catch (TimeoutException e) {
        getFollower().updateLastRpcResponseTime();
        sendConcurrentHeartbeat();
      }
    }
  }

  /**
   * On a busy link, a large message is in transit for longer than the election timeout. This
   * heartbeat uses another connection. It has no previous entry and no commit index, so its order
   * relative to that message changes nothing in the follower's log.
   */
  private void sendConcurrentHeartbeat() {
    if (!hasLastCallFailed && concurrentHeartbeat.isDone() && isRunning()) {
      AppendEntriesRequestProto request =
          getLeaderState()
              .newAppendEntriesRequestProto(
                  getFollower(), List.of(), null, CallId.getAndIncrement())
              .toBuilder()
              .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
              .build();
      concurrentHeartbeat =
          transport.sendRequest(followerIndex, PeerOperation.APPEND_ENTRIES, request.toByteArray());
    }
  }
}
