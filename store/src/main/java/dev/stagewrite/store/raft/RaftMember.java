package dev.stagewrite.store.raft;

import dev.stagewrite.store.backend.Codec;
import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.backend.KeyValueStore.GroupHealth;
import dev.stagewrite.store.disk.DamagedFileException;
import dev.stagewrite.store.disk.DataDirectory;
import dev.stagewrite.store.disk.DurableFiles;
import dev.stagewrite.store.peer.PeerOperation;
import dev.stagewrite.store.peer.Topology;
import dev.stagewrite.store.state.BodyListener;
import dev.stagewrite.store.state.Database;
import dev.stagewrite.store.state.GroupState;
import dev.stagewrite.store.state.MutationBatch;
import dev.stagewrite.store.state.SessionRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of a replica, from opening its log until it is closed or its storage fails. */
public final class RaftMember implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftMember.class);
  private static final long SNAPSHOT_TIMEOUT_MILLIS = 3000;
  // Writes wait during a transfer.
  private static final long TRANSFER_TIMEOUT_MILLIS = 700;
  private static final long TRANSFER_LAG_LIMIT_ENTRIES = 256;
  private final int groupIndex;
  private final RaftGroupId groupId;
  private final ClientId clientId = ClientId.randomId();
  private final DataDirectory dataDirectory;
  private final RecoveryGate gate;
  private final GroupStateMachine stateMachine;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final Path logDirectory;
  private final SegmentDirectorySync segmentSync;
  private final ElectionTimer timer = new ElectionTimer();
  private final MessageReceiver receiver;
  private final boolean isSingleNode;
  private final AppliedIndexFile appliedIndexFile;
  private final LogBackup backup;
  private final EmptiedMark emptiedMark;

  /** The index of the last entry that the log or the snapshot had before Ratis opened them. */
  private final long storedIndex;

  private volatile boolean leaderUnreachable;
  private @Nullable Thread cacheEviction;

  RaftMember(
      ReplicaEnvironment environment, int groupIndex, Path directory, BodyListener bodyListener)
      throws IOException {
    Topology topology = environment.topology();
    this.groupIndex = groupIndex;
    dataDirectory = environment.directory();
    groupId = RaftGroupId.valueOf(new UUID(1, groupIndex));
    gate = new RecoveryGate(topology.getOtherMembers(groupIndex).size());
    logDirectory = DurableFiles.createDirectory(directory.resolve("log"));
    Path currentDirectory =
        logDirectory
            .resolve(groupId.getUuid().toString())
            .resolve(RaftStorageDirectory.CURRENT_DIR_NAME);
    backup = new LogBackup(directory, currentDirectory);
    backup.restoreLog();
    DurableFiles.createDirectory(currentDirectory);
    segmentSync = new SegmentDirectorySync(currentDirectory);
    stateMachine = new GroupStateMachine(directory, bodyListener, segmentSync);
    Parameters parameters = new Parameters();
    parameters.put(
        new RaftTransport.Type().name(),
        new RaftTransport(environment, groupIndex, gate, timer),
        RaftTransport.class);
    List<RaftPeer> peers =
        topology.getMembers(groupIndex).stream()
            .map(member -> RaftPeer.newBuilder().setId(RaftTransport.toPeerId(member)).build())
            .toList();
    isSingleNode = peers.size() == 1;
    appliedIndexFile = new AppliedIndexFile(directory);
    try {
      long snapshotIndex = stateMachine.getStateMachineStorage().recoverLatestIndex();
      storedIndex = TornLogTail.recoverSegments(currentDirectory, snapshotIndex, appliedIndexFile);
      emptiedMark = new EmptiedMark(directory, storedIndex < 0);
      prepareLog(currentDirectory);
      DurableFiles.syncPath(dataDirectory.getGroupDirectory(groupIndex));
      server =
          RaftServer.newBuilder()
              .setServerId(RaftTransport.toPeerId(topology.nodeIndex()))
              .setGroup(RaftGroup.valueOf(groupId, peers))
              .setOption(RaftStorage.StartupOption.RECOVER)
              .setStateMachine(stateMachine)
              .setParameters(parameters)
              .setProperties(
                  RaftConfiguration.createProperties(
                      logDirectory, environment.settings(), isSingleNode))
              .build();
      division = server.getDivision(groupId);
    } catch (IOException | RuntimeException e) {
      appliedIndexFile.close();
      throw e;
    }
    receiver = new MessageReceiver(division, stateMachine, gate, timer, dataDirectory);
    if (isSingleNode) {
      stateMachine.setApplyListener(appliedIndexFile::recordIndex);
    }
  }

  private void prepareLog(Path currentDirectory) throws IOException {
    VoteFile.resetIfUnreadable(currentDirectory);
    // Ratis stores the membership without a checksum, and prefers it to the fixed one.
    Files.deleteIfExists(currentDirectory.resolve("raft-meta.conf"));
    Files.deleteIfExists(currentDirectory.resolve("raft-meta.bootstrap"));
    // Ratis takes every entry that it loads for durable, but a killed process may not have synced.
    UnsyncedSegments.rewriteSegments(currentDirectory);
    DurableFiles.syncTree(logDirectory);
    backup.createBackup();
  }

  /** Loads the snapshot and the log, and throws unless together they hold every entry. */
  void startServer() throws IOException {
    try {
      server.start();
    } catch (IOException | RuntimeException e) {
      RatisInternals.stopCacheEviction(division);
      throw e;
    }
    cacheEviction = RatisInternals.detachCacheEviction(division);
    long snapshotIndex = division.getRaftLog().getSnapshotIndex();
    TermIndex lastEntry = division.getRaftLog().getLastEntryTermIndex();
    long loadedIndex = Math.max(snapshotIndex, lastEntry == null ? -1 : lastEntry.getIndex());
    // An entry that Ratis has appended since, as the leader of a single node, must not count.
    if (loadedIndex < storedIndex || (isSingleNode && !division.getInfo().isFollower())) {
      throw new IOException(
          "Ratis has loaded the log up to index %d as %s; expected index %d"
              .formatted(loadedIndex, division.getInfo().getCurrentRole(), storedIndex));
    }
    DurableFiles.syncPath(division.getRaftStorage().getStorageDir().getRoot().toPath());
    DurableFiles.syncPath(logDirectory);
    backup.deleteBackup();
    if (lastEntry != null && lastEntry.getIndex() < snapshotIndex) {
      throw new DamagedFileException(
          "the log ends at index %d, but the snapshot ends at index %d"
              .formatted(lastEntry.getIndex(), snapshotIndex));
    }
    SnapshotInfo snapshot = stateMachine.getLatestSnapshot();
    TermIndex coveredEntry = division.getRaftLog().getTermIndex(snapshotIndex);
    if (snapshot != null && coveredEntry != null && !coveredEntry.equals(snapshot.getTermIndex())) {
      throw new DamagedFileException(
          "the log has the entry %s, but the snapshot ends at %s"
              .formatted(coveredEntry, snapshot.getTermIndex()));
    }
  }

  /** Processes a Raft message from another member and returns the encoded reply. */
  public CompletableFuture<byte[]> receiveMessage(PeerOperation operation, byte[] content) {
    requireFenced();
    return receiver.receiveMessage(operation, content);
  }

  /**
   * Commits an encoded {@link MutationBatch} and returns the encoded {@link SessionRecord}. Fails
   * unless this replica leads.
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
    try {
      return ((RaftClientAsynchronousProtocol) division)
          .submitClientRequestAsync(request)
          .thenApply(this::getSession);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private byte[] getSession(RaftClientReply reply) {
    if (!reply.isSuccess()) {
      throw Failures.convertFailure(reply.getException());
    }
    if (reply.getMessage().getContent().isEmpty()) {
      throw Failures.createUnavailable(
          "the replica of group " + groupIndex + " failed before it applied the batch");
    }
    return reply.getMessage().getContent().toByteArray();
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

  /**
   * Returns whether the state has every write that was acknowledged before this member's start. A
   * single node has no peer to catch up with, and passes its gate before it has replayed its log.
   */
  public boolean hasRecoveredState() {
    return isCaughtUp() && (!isSingleNode || isLeaderReady());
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

  /** Returns the encoded {@link RecoveryStatus}. May block. */
  public byte[] encodeRecoveryStatus() {
    // Read first, so that the log is at least as recent as the flags claim.
    boolean isEmptied = emptiedMark.isSet();
    boolean isCaughtUp = gate.isCaughtUp();
    ReplicaStatus status = getStatus();
    TermIndex applied = getLastApplied();
    return Codec.encodeBytes(
        new RecoveryStatus(
            isEmptied,
            isCaughtUp,
            status.lastEntryTerm(),
            status.lastEntryIndex(),
            applied.getTerm(),
            applied.getIndex()));
  }

  /** Passes the applied entry to the gate, and removes the emptied mark once that is sufficient. */
  void recordApplied() throws IOException {
    TermIndex applied = getLastApplied();
    if (gate.isSufficient(applied)) {
      emptiedMark.clearMark();
    }
    gate.recordApplied(applied);
  }

  /** Lets the next open tell a torn append from the loss of entries that are applied by now. */
  void saveAppliedIndex() {
    try {
      if (!isSingleNode) {
        appliedIndexFile.writeIndex(getLastApplied().getIndex());
      }
    } catch (IOException e) {
      LOGGER.debug("group={} cannot save its applied index: {}", groupIndex, e.toString());
    }
  }

  private long getLeaderSilenceMillis() {
    if (isLeader()) {
      timer.resetTimer();
    }
    return Math.max(
        timer.getElapsedMillis(), leaderUnreachable ? ElectionTrigger.ELECTION_TIMEOUT_MILLIS : 0);
  }

  /** An unreachable leader is reported as silent, even if its messages arrive. */
  void setLeaderUnreachable(boolean unreachable) {
    leaderUnreachable = unreachable;
  }

  /** Returns the node index of the leader that this replica is or follows. */
  Optional<Integer> findLeader() {
    return Optional.ofNullable(division.getInfo().getLeaderId()).map(RaftTransport::toNodeIndex);
  }

  /** Returns the other member that leads, if its heartbeats arrive. */
  public Optional<Integer> findActiveLeader() {
    return findLeader()
        .filter(
            leader ->
                !isLeader()
                    && timer.getElapsedMillis() < ElectionTrigger.ELECTION_TIMEOUT_MILLIS / 2);
  }

  GroupHealth getHealth(long lagEntryCount) {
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
        Math.max(lagEntryCount, backlog));
  }

  /**
   * Raises the term to {@code term} and spends the vote of that term, by voting for this replica.
   */
  void adoptTerm(long term) throws IOException {
    server.requestVote(
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(
                RaftRpcRequestProto.newBuilder()
                    .setRequestorId(server.getId().toByteString())
                    .setReplyId(server.getId().toByteString())
                    .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(groupId)))
            .setCandidateTerm(term)
            .setCandidateLastEntry(TermIndex.valueOf(Long.MAX_VALUE, 0).toProto())
            .build());
    timer.resetTimer();
  }

  /** Starts an election without waiting for the election timeout of Ratis. */
  void startElection() throws IOException {
    timer.suspendTimer();
    try {
      long startNanos = System.nanoTime();
      RatisInternals.startElection(division);
      timer.recordVoteSync(System.nanoTime() - startNanos);
      timer.resetTimer();
    } finally {
      timer.resumeTimer();
    }
  }

  SyncComparison.Progress getLeaderProgress() {
    long[] matchIndexes = division.getInfo().getFollowerMatchIndices();
    return matchIndexes == null || matchIndexes.length == 0
        ? SyncComparison.Progress.NONE
        : new SyncComparison.Progress(
            division.getRaftLog().getNextIndex() - 1,
            division.getRaftLog().getFlushIndex(),
            Arrays.stream(matchIndexes).min().orElseThrow());
  }

  /**
   * Serves an encoded {@link LeadershipRequest}. Blocks until the transfer has ended, and throws if
   * the sender lags so far that writes would stall.
   */
  public void serveLeadershipRequest(byte[] content) throws IOException {
    LeadershipRequest request = Codec.decodeRequest(content, LeadershipRequest.class);
    requireLeaderTerm();
    long lagEntries = division.getRaftLog().getLastCommittedIndex() - request.lastEntryIndex();
    if (lagEntries > TRANSFER_LAG_LIMIT_ENTRIES) {
      throw Failures.createUnavailable(
          "node " + request.nodeIndex() + " lacks " + lagEntries + " committed entries");
    }
    transferLeadership(request.nodeIndex());
  }

  void transferLeadership(int nodeIndex) throws IOException {
    server.transferLeadership(
        new TransferLeadershipRequest(
            clientId,
            server.getId(),
            groupId,
            CallId.getAndIncrement(),
            RaftTransport.toPeerId(nodeIndex),
            TRANSFER_TIMEOUT_MILLIS));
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
              SNAPSHOT_TIMEOUT_MILLIS,
              1));
    }
  }

  /**
   * Serves a {@link ReplicaDiscarder}, whose request is a limit in bytes. Returns whether an empty
   * replica would receive at most that much, and otherwise starts a snapshot if that would fit.
   * Blocks, but does not delay writes.
   */
  public byte[] prepareSnapshot(byte[] content) throws IOException {
    long limitBytes = Codec.decodeRequest(content, Long.class);
    Database database = getState().database();
    database.compactFiles(Math.min(limitBytes, SpaceReclaimer.getCompactionLimit(dataDirectory)));
    if (database.getTableFileBytes() > limitBytes) {
      return Codec.encodeBytes(false);
    }
    SnapshotInfo snapshot = stateMachine.getLatestSnapshot();
    boolean fits =
        snapshot != null
            && stateMachine.getStateMachineStorage().measureSnapshot(snapshot)
                    + getContentBytesSinceSnapshot()
                <= limitBytes;
    if (!fits) {
      compactLog(0);
    }
    return Codec.encodeBytes(fits);
  }

  long getContentBytesSinceSnapshot() {
    return stateMachine.getContentBytesSinceSnapshot();
  }

  long getAppliedContentBytes() {
    return stateMachine.getAppliedContentBytes();
  }

  void setCompactionLimit(long limitBytes) {
    stateMachine.setCompactionLimit(limitBytes);
  }

  long getSnapshotIndex() {
    SnapshotInfo snapshot = stateMachine.getLatestSnapshot();
    return snapshot == null ? -1 : snapshot.getIndex();
  }

  /** Deletes the closed log segments up to {@code lastIndex} that the snapshot covers. */
  void purgeLog(long lastIndex) throws IOException {
    long purgedIndex = Math.min(lastIndex, getSnapshotIndex() - 1);
    if (purgedIndex > division.getRaftLog().getStartIndex()) {
      RatisInternals.purgeLog(division, purgedIndex);
    }
  }

  /** Reads the snapshot and the database. Damage fails the replica, which is then replaced. */
  public void scrubStorage() throws IOException {
    verifySnapshot();
    getState().database().verifyChecksums();
  }

  /** Reads every block of the snapshot, from which a database that was just opened is copied. */
  void verifySnapshot() throws IOException {
    SnapshotInfo snapshot = stateMachine.getLatestSnapshot();
    if (snapshot != null) {
      stateMachine.verifySnapshot(snapshot);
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

  boolean isLeaderReady() {
    return division.getInfo().isLeaderReady();
  }

  boolean isCandidate() {
    return division.getInfo().isCandidate();
  }

  RecoveryGate getGate() {
    return gate;
  }

  TermIndex getLastApplied() {
    return stateMachine.getLastAppliedTermIndex();
  }

  @Override
  public void close() throws IOException {
    try (appliedIndexFile;
        segmentSync;
        stateMachine;
        server) {
      receiver.close();
      RatisInternals.closeDivision(division);
    } finally {
      if (cacheEviction != null) {
        cacheEviction.interrupt();
      }
    }
  }
}
