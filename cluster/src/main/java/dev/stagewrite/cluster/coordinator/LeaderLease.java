package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.concurrent.TaskRunner;
import dev.stagewrite.cluster.messages.CoordinatorMessage;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.StoredObject;
import dev.stagewrite.core.storage.WriteCondition;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Elects the active coordinator through conditional writes of one object. A standby takes over
 * after enough consecutive reads have shown no renewal while the store also answered writes, so
 * neither clocks nor a slow store can expire the lease. It also takes over from a holder that is
 * cut off from the workers. The lease decides only who does the work: two holders are harmless.
 * Thread-safe.
 */
final class LeaderLease {
  static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderLease.class);
  private static final long MINIMUM_TIMEOUT_MILLIS = 2500;

  /** Subtracted from the timeout once the holder's connections to most workers have closed. */
  private static final long TIMEOUT_REDUCTION_MILLIS = 1750;

  private static final long MAXIMUM_TIMEOUT_MILLIS = 30_000;
  private static final int POLLS_PER_RENEWAL = 2;

  /** Three more copies of a renewal start within the shortest timeout. */
  private static final Duration HEDGE_DELAY = Duration.ofMillis(500);

  static final int RENEWAL_REQUEST_LIMIT = 4;

  /** The unchanged reads after which a renewal is overdue by a whole interval. */
  private static final int OVERDUE_READ_COUNT = 2 * POLLS_PER_RENEWAL;

  /** No store gives an object this ETag. */
  private static final WriteCondition FAILING_CONDITION = WriteCondition.ifUnchanged("\"0\"");

  private static final int LATENCY_SAMPLE_COUNT = 5;
  private static final int TIMEOUT_LATENCY_FACTOR = 6;

  /** Keeps the lease from alternating between the sides of a partition that both have clients. */
  private static final Duration REQUESTED_TAKEOVER_INTERVAL = Duration.ofMinutes(1);

  private final ObjectStore store;
  private final TaskRunner tasks;
  private final Location location;
  private final String name;
  private final String id;
  private final Listener listener;
  private final Deque<Long> writeLatenciesMillis = new ArrayDeque<>();
  private volatile @Nullable ClusterRecord lastRecord;
  private volatile long lastResponseNanos;
  private volatile long requestedTakeoverEpoch = CoordinatorMessage.STANDBY_EPOCH;
  private volatile long requestedTakeoverNanos;
  private @Nullable String lastEtag;
  private @Nullable String corruptEtag;
  private long heldEpoch = CoordinatorMessage.STANDBY_EPOCH;

  /** Outlasts a lost or restored record, since workers change only to a higher epoch. */
  private long maximumEpoch;

  /** Only once, or two clusters that share a worker would restart each other's terms forever. */
  private boolean hasRaisedEpoch;

  private final AtomicLong startedRenewalCount = new AtomicLong();
  private long storedRenewalNumber;
  private long pollCount;
  private long unchangedCount;

  /**
   * The consecutive reads at which this standby reached over twice as many workers as the holder.
   */
  private long isolatedHolderCount;

  private boolean hasReadRecord;
  private boolean isReleased;

  /** The coordinator that the lease belongs to. */
  interface Listener {
    void startTerm(long epoch, JobRegistry registry);

    void endTerm();

    JobRegistry getRegistry();

    /** Counts the workers from which a message has recently arrived. */
    int countWorkers();

    /** Counts those of them that are connected to no active coordinator. */
    int countOrphanedWorkers();

    /**
     * Returns the highest epoch in which a worker follows another coordinator. After the record was
     * lost or restored, that can be a former holder that no longer reaches the store.
     */
    long getForeignEpoch();

    /** Receives the holder's registry on each read of a standby. Must not block. */
    void observeJobs(List<JobEntry> jobs);
  }

  LeaderLease(CoordinatorSettings settings, String id, TaskRunner tasks, Listener listener) {
    this.tasks = tasks;
    this.requestedTakeoverNanos = tasks.getNanos() - REQUESTED_TAKEOVER_INTERVAL.toNanos();
    this.store = settings.stateStore();
    this.location = settings.statePrefix().resolve("lease");
    this.name = settings.name();
    this.id = id;
    this.listener = listener;
  }

  /** Returns the name of the last known holder; null until the store has answered. */
  @Nullable String getHolderName() {
    ClusterRecord record = lastRecord;
    return record == null ? null : record.holderName();
  }

  /** Returns the last registry that was read or written. */
  JobRegistry getRegistry() {
    ClusterRecord record = lastRecord;
    return record == null ? JobRegistry.EMPTY : record.registry();
  }

  /**
   * Returns whether the store has shown the lease within its timeout. Otherwise another coordinator
   * may have taken it over unnoticed.
   */
  boolean isStoreReachable() {
    ClusterRecord record = lastRecord;
    return record != null
        && (tasks.getNanos() - lastResponseNanos) / 1_000_000
            < record.timeoutMillis() + POLLS_PER_RENEWAL * POLL_INTERVAL.toMillis();
  }

  /**
   * Makes this standby take over, because its clients cannot reach the holder through it. It must
   * reach as many workers as the holder.
   */
  void requestTakeover() {
    ClusterRecord record = lastRecord;
    if (record != null
        && listener.countWorkers() >= Objects.requireNonNullElse(record.workerCount(), 0)
        && tasks.getNanos() - requestedTakeoverNanos >= REQUESTED_TAKEOVER_INTERVAL.toNanos()) {
      requestedTakeoverNanos = tasks.getNanos();
      requestedTakeoverEpoch = record.epoch();
    }
  }

  /** Renews the lease or watches it. Call it with {@link #POLL_INTERVAL} between calls. */
  synchronized void pollLease() {
    if (isReleased) {
      return;
    }
    if (isHeld()) {
      long foreignEpoch = listener.getForeignEpoch();
      if (!hasRaisedEpoch && foreignEpoch >= heldEpoch) {
        // The write fails if the other coordinator has taken over this record.
        hasRaisedEpoch = writeRecord(foreignEpoch + 1, id, listener.getRegistry());
      } else if (++pollCount % POLLS_PER_RENEWAL == 0) {
        renewLease();
      }
      return;
    }
    boolean isFirstRead = !hasReadRecord;
    ClusterRecord record = readRecord();
    // At startup, a holder of the same name is the previous process on this address.
    if (!isHeld()
        && (record == null
            || record.holderId() == null
            || (isFirstRead && record.holderName().equals(name))
            || record.epoch() == requestedTakeoverEpoch
            || hasHolderFailed(record))) {
      writeRecord(maximumEpoch + 1, id, record == null ? JobRegistry.EMPTY : record.registry());
    } else if (!isHeld() && record != null) {
      listener.observeJobs(record.registry().jobs());
      if (unchangedCount >= OVERDUE_READ_COUNT) {
        // A store that delays the holder's writes delays this one too, and so the next read.
        store.putObject(location, encodeRecord(record), FAILING_CONDITION);
      }
    }
  }

  /**
   * Counts one read, and returns whether the holder has stopped renewing or has lost its workers.
   */
  private boolean hasHolderFailed(ClusterRecord record) {
    int workerCount = listener.countWorkers();
    Integer holderWorkerCount = record.workerCount();
    // The factor keeps the lease from alternating between the sides of a partition.
    boolean isIsolated = holderWorkerCount != null && workerCount > 2 * holderWorkerCount;
    isolatedHolderCount = isIsolated ? isolatedHolderCount + 1 : 0;
    long reductionMillis =
        2 * listener.countOrphanedWorkers() > workerCount ? TIMEOUT_REDUCTION_MILLIS : 0;
    return isolatedHolderCount * POLL_INTERVAL.toMillis() >= record.timeoutMillis()
        || unchangedCount * POLL_INTERVAL.toMillis() >= record.timeoutMillis() - reductionMillis;
  }

  /**
   * Stores a registry that is read after this call has begun, if the lease is held, and returns
   * whether it is still held. The callers that wait during one write share the next.
   */
  boolean renewLease() {
    long earlierRenewalCount = startedRenewalCount.get();
    synchronized (this) {
      while (isHeld() && storedRenewalNumber <= earlierRenewalCount) {
        long renewalNumber = startedRenewalCount.incrementAndGet();
        if (writeRecord(heldEpoch, id, listener.getRegistry())) {
          storedRenewalNumber = renewalNumber;
        }
      }
      return isHeld();
    }
  }

  /** Releases the lease permanently, so that a standby takes over at once. */
  synchronized void releaseLease() {
    isReleased = true;
    if (isHeld()) {
      writeRecord(heldEpoch, null, listener.getRegistry().withoutStalledTerms());
    }
  }

  private boolean isHeld() {
    return heldEpoch != CoordinatorMessage.STANDBY_EPOCH;
  }

  private @Nullable ClusterRecord readRecord() {
    StoredObject object = store.getObject(location).orElse(null);
    ClusterRecord record = object == null ? null : decodeRecord(object);
    hasReadRecord = true;
    observeRecord(record, object == null ? null : object.etag());
    return record;
  }

  /** Returns null for a record that two reads have shown to be corrupt, which counts as lost. */
  private @Nullable ClusterRecord decodeRecord(StoredObject object) {
    try {
      return ClusterRecord.FORMAT.decodeRecord(object.content(), location);
    } catch (StagewriteException e) {
      if (e.getCode() != ErrorCode.CORRUPT_DATA) {
        throw e;
      }
      if (!object.etag().equals(corruptEtag)) {
        corruptEtag = object.etag();
        throw e;
      }
      LOGGER.warn("coordinator={} replaces the lease: {}", name, e.getMessage());
      return null;
    }
  }

  private boolean writeRecord(long epoch, @Nullable String holderId, JobRegistry registry) {
    ClusterRecord previous = lastRecord;
    ClusterRecord record =
        new ClusterRecord(
            epoch,
            previous == null ? 1 : previous.revision() + 1,
            holderId,
            name,
            computeTimeoutMillis(),
            listener.countWorkers(),
            registry);
    long startNanos = tasks.getNanos();
    Payload payload = encodeRecord(record);
    WriteCondition condition = WriteCondition.ifUnchanged(lastEtag);
    // At most one copy can meet the condition, because no ETag repeats. A takeover is not hedged,
    // so that the holder is likely to win a race on a slow store.
    Optional<String> etag =
        tasks.callHedged(
            () -> store.putObject(location, payload, condition),
            HEDGE_DELAY,
            isHeld() ? RENEWAL_REQUEST_LIMIT : 1);
    writeLatenciesMillis.add((tasks.getNanos() - startNanos) / 1_000_000);
    if (writeLatenciesMillis.size() > LATENCY_SAMPLE_COUNT) {
      writeLatenciesMillis.remove();
    }
    if (etag.isEmpty()) {
      // The condition also fails for a resend of a write that succeeded.
      return record.equals(readRecord());
    }
    observeRecord(record, etag.get());
    return true;
  }

  /**
   * Grows with the median write latency, so that a slow network does not cause one takeover after
   * another.
   */
  private long computeTimeoutMillis() {
    long medianMillis =
        writeLatenciesMillis.stream()
            .sorted()
            .skip(LATENCY_SAMPLE_COUNT / 2)
            .findFirst()
            .orElse(0L);
    return Math.min(
        MAXIMUM_TIMEOUT_MILLIS, MINIMUM_TIMEOUT_MILLIS + TIMEOUT_LATENCY_FACTOR * medianMillis);
  }

  private static Payload encodeRecord(ClusterRecord record) {
    return Payload.of(ClusterRecord.FORMAT.encodeRecord(record)).withReserveAccess();
  }

  private void observeRecord(@Nullable ClusterRecord record, @Nullable String etag) {
    unchangedCount = Objects.equals(etag, lastEtag) ? unchangedCount + 1 : 0;
    lastEtag = etag;
    lastResponseNanos = tasks.getNanos();
    lastRecord = record;
    maximumEpoch = Math.max(maximumEpoch, record == null ? 0 : record.epoch());
    boolean isOwn = record != null && id.equals(record.holderId());
    if (isHeld() && !(record != null && isOwn && record.epoch() == heldEpoch)) {
      LOGGER.info("coordinator={} is no longer active after epoch={}", name, heldEpoch);
      heldEpoch = CoordinatorMessage.STANDBY_EPOCH;
      listener.endTerm();
    }
    if (!isHeld() && record != null && isOwn) {
      LOGGER.info(
          "coordinator={} is active in epoch={} with jobCount={}",
          name,
          record.epoch(),
          record.registry().jobs().size());
      heldEpoch = record.epoch();
      isolatedHolderCount = 0;
      listener.startTerm(record.epoch(), record.registry());
    }
  }
}
