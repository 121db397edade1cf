package dev.stagewrite.store.raft;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.store.backend.Codec;
import dev.stagewrite.store.state.BodyListener;
import dev.stagewrite.store.state.Database;
import dev.stagewrite.store.state.GroupState;
import dev.stagewrite.store.state.MutationBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/** Connects a {@link GroupState} to Ratis. */
final class GroupStateMachine extends BaseStateMachine {
  /** Replaying an entry costs about as much as this many bytes of its content. */
  private static final int ENTRY_OVERHEAD_BYTES = 2048;

  private final Path databaseDirectory;
  private final SnapshotStorage snapshots;
  private final BodyListener bodyListener;
  private final AtomicLong bytesSinceSnapshot = new AtomicLong();
  private final AtomicLong contentBytesSinceSnapshot = new AtomicLong();
  private final AtomicLong appliedContentBytes = new AtomicLong();
  private final AtomicInteger retentionCount = new AtomicInteger();
  private final AtomicLong compactionLimitBytes = new AtomicLong();
  private final SegmentDirectorySync segmentSync;
  private volatile LongConsumer applyListener = index -> {};
  private volatile @Nullable GroupState state;
  private volatile @Nullable Throwable failure;

  GroupStateMachine(Path directory, BodyListener bodyListener, SegmentDirectorySync segmentSync) {
    this.segmentSync = segmentSync;
    databaseDirectory = directory.resolve("database");
    snapshots = new SnapshotStorage(directory);
    this.bodyListener = bodyListener;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage storage)
      throws IOException {
    super.initialize(server, groupId, storage);
    snapshots.init(storage);
    reinitialize();
  }

  @Override
  public void pause() {
    try {
      snapshots.syncTransfers();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    getLifeCycle().transition(LifeCycle.State.PAUSING);
    getLifeCycle().transition(LifeCycle.State.PAUSED);
  }

  @Override
  public void reinitialize() throws IOException {
    close();
    getLifeCycle()
        .startAndTransition(
            () -> {
              state =
                  new GroupState(
                      new Database(
                          databaseDirectory,
                          snapshots.loadVerifiedSnapshot(),
                          this::reportFailure));
              SnapshotInfo snapshot = snapshots.getLatestSnapshot();
              if (snapshot != null) {
                setLastAppliedTermIndex(snapshot.getTermIndex());
              }
            },
            IOException.class);
    bodyListener.handleStateLoaded();
  }

  /** Returns an empty message for an entry that was not applied. The replica then reopens. */
  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    if (failure == null) {
      try {
        return CompletableFuture.completedFuture(applyEntry(transaction.getLogEntry()));
      } catch (RuntimeException e) {
        reportFailure(e);
      }
    }
    // The state now lacks an entry, so it must serve no read and no snapshot.
    close();
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  private Message applyEntry(LogEntryProto entry) {
    applyListener.accept(entry.getIndex());
    byte[] content = entry.getStateMachineLogEntry().getLogData().toByteArray();
    byte[] response =
        getState()
            .applyBatch(
                Codec.decodeBytes(content, MutationBatch.class), entry.getIndex(), bodyListener);
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    bytesSinceSnapshot.addAndGet((long) content.length + ENTRY_OVERHEAD_BYTES);
    contentBytesSinceSnapshot.addAndGet(content.length);
    appliedContentBytes.addAndGet(content.length);
    return Message.valueOf(UnsafeByteOperations.unsafeWrap(response));
  }

  @Override
  public long takeSnapshot() throws IOException {
    TermIndex applied = getLastAppliedTermIndex();
    try {
      long limitBytes = compactionLimitBytes.get();
      if (limitBytes > 0) {
        getState().database().compactFiles(limitBytes);
      }
      snapshots.writeSnapshot(getState().database(), applied);
    } catch (IOException | RuntimeException e) {
      reportFailure(e);
      // Any other exception would close the division.
      throw new IOException("cannot write the snapshot at " + applied + ": " + e.getMessage(), e);
    }
    return applied.getIndex();
  }

  /**
   * Throws if {@code snapshot} is unreadable, and fails the replica unless it was just replaced.
   */
  void verifySnapshot(SnapshotInfo snapshot) throws IOException {
    try {
      snapshots.verifySnapshot(snapshot);
    } catch (IOException e) {
      SnapshotInfo latest = snapshots.getLatestSnapshot();
      if (latest != null
          && latest.getIndex() == snapshot.getIndex()
          && getLifeCycleState() == LifeCycle.State.RUNNING) {
        reportFailure(e);
      }
      throw e;
    }
  }

  @Override
  public SnapshotStorage getStateMachineStorage() {
    return snapshots;
  }

  /** Ratis calls this before each fsync of its log. */
  @Override
  public CompletableFuture<Void> flush(long logIndex) {
    try {
      segmentSync.syncNewSegment();
      return CompletableFuture.completedFuture(null);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
    reportFailure(cause);
  }

  /**
   * Returns true once for every {@code intervalBytes} applied, except while a {@link LogRetention}
   * is active.
   */
  boolean claimSnapshot(long intervalBytes) {
    boolean due = retentionCount.get() == 0 && bytesSinceSnapshot.get() >= intervalBytes;
    if (due) {
      bytesSinceSnapshot.set(0);
      contentBytesSinceSnapshot.set(0);
    }
    return due;
  }

  /** Returns the size of the entries since the last snapshot, without their cost of replay. */
  long getContentBytesSinceSnapshot() {
    return contentBytesSinceSnapshot.get();
  }

  /** Returns the size of all entries that this instance has applied. */
  long getAppliedContentBytes() {
    return appliedContentBytes.get();
  }

  /** Makes each snapshot compact the database, if that writes at most {@code limitBytes}. */
  void setCompactionLimit(long limitBytes) {
    compactionLimitBytes.set(limitBytes);
  }

  /** Sets the receiver of each batch's log index, which is called before the batch is applied. */
  void setApplyListener(LongConsumer listener) {
    applyListener = listener;
  }

  AtomicInteger getRetentionCount() {
    return retentionCount;
  }

  GroupState getState() {
    return requireNonNull(state);
  }

  void reportFailure(Throwable cause) {
    failure = cause;
  }

  /** Returns the storage failure that requires a restart of the replica, if any. */
  @Nullable Throwable getFailure() {
    return failure;
  }

  @Override
  public void close() {
    GroupState current = state;
    if (current != null) {
      current.database().close();
    }
  }
}
