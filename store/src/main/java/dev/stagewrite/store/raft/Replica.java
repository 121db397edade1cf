package dev.stagewrite.store.raft;

import dev.stagewrite.store.backend.Codec;
import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.backend.KeyValueStore.GroupHealth;
import dev.stagewrite.store.disk.DamagedFileException;
import dev.stagewrite.store.disk.DurableFiles;
import dev.stagewrite.store.peer.PeerOperation;
import dev.stagewrite.store.state.BodyListener;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node's replica of one group running: recovers it, compacts its log, reopens it after a
 * storage failure and replaces it if the {@link ReplacementRule} allows that.
 */
public final class Replica implements AutoCloseable {
  static final String RECOVERING = "RECOVERING";
  static final long REOPEN_FREE_BYTES = 16 << 20;
  private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);
  private static final long POLL_INTERVAL_MILLIS = 50;
  private static final long REOPEN_DELAY_MILLIS = 1000;
  private static final long MAXIMUM_REOPEN_DELAY_MILLIS = 5000;
  private static final long DAMAGED_REOPEN_DELAY_MILLIS = 60_000;
  private static final long SNAPSHOT_REOPEN_DELAY_MILLIS = 10_000;
  private static final int POLLS_PER_SAVE = toPollCount(1000);
  private static final int POLLS_PER_REPORT = toPollCount(10_000);

  private final ReplicaEnvironment environment;
  private final int groupIndex;
  private final List<Integer> otherMembers;
  private final BodyListener bodyListener;
  private final IntFunction<CompletableFuture<?>> sendDataProbe;
  private final Path directory;
  private final CountDownLatch closing = new CountDownLatch(1);
  private final LeaderBalancer balancer;
  private final LeaderDiskMonitor diskMonitor;
  private final ReplicaDiscarder discarder;
  private final LagMonitor lagMonitor = new LagMonitor();
  private final Thread thread;
  private volatile @Nullable RaftMember member;
  private volatile String unreachableMembers = "{}";
  private volatile String closedReason = "it is starting";
  private volatile String replacementProblem = "";
  private ReplacementRule replacementRule = new ReplacementRule();
  private boolean lacksSnapshotSpace;

  /** {@code sendDataProbe} calls a member's data port from an event loop that serves requests. */
  public Replica(
      ReplicaEnvironment environment,
      int groupIndex,
      BodyListener bodyListener,
      IntFunction<CompletableFuture<?>> sendDataProbe) {
    this.sendDataProbe = sendDataProbe;
    this.environment = environment;
    this.groupIndex = groupIndex;
    this.bodyListener = bodyListener;
    otherMembers = environment.topology().getOtherMembers(groupIndex);
    directory = environment.directory().getGroupDirectory(groupIndex).resolve("replica");
    balancer = new LeaderBalancer(environment.topology(), groupIndex);
    diskMonitor = new LeaderDiskMonitor(environment, groupIndex, balancer);
    discarder = new ReplicaDiscarder(environment, groupIndex, directory);
    thread = new Thread(this::runUntilClosed, "replica-" + groupIndex);
  }

  /** Delays are counted in polls, so that a pause of this process does not count. */
  static int toPollCount(long millis) {
    return (int) (millis / POLL_INTERVAL_MILLIS);
  }

  public void startReplica() {
    thread.start();
  }

  public Optional<RaftMember> findMember() {
    return Optional.ofNullable(member);
  }

  /** Returns the running member, or throws a 503 failure. */
  public RaftMember requireMember() {
    return findMember()
        .orElseThrow(
            () ->
                Failures.createUnavailable(
                    "the replica of group " + groupIndex + " is not open: " + closedReason));
  }

  /** Returns whether this replica, if it leads with a full disk, may yet pass leadership on. */
  public boolean canTransferLeadership() {
    return diskMonitor.canTransferLeadership();
  }

  /** Throws a 507 failure if every other member that responds has a full disk. */
  public void requireFollowerSpace() {
    diskMonitor.requireFollowerSpace();
  }

  /** Returns why this replica has not caught up. */
  public Optional<String> findProblem() {
    RaftMember current = member;
    if (current == null) {
      return Optional.of("the replica is not open: " + closedReason + replacementProblem);
    }
    return current.isCaughtUp()
        ? lagMonitor.findProblem()
        : Optional.of("the replica is recovering; unreachable members: " + unreachableMembers);
  }

  public GroupHealth getHealth() {
    return findMember()
        .map(current -> current.getHealth(lagMonitor.getLagEntryCount()))
        .orElse(new GroupHealth(groupIndex, RECOVERING, 0));
  }

  private void runUntilClosed() {
    discarder.deleteRemains();
    boolean failedBefore = false;
    do {
      runMember(failedBefore);
      failedBefore = true;
    } while (waitUntilReopen());
  }

  /** Runs a member until it fails or this replica is closed. */
  private void runMember(boolean verifiesChecksums) {
    boolean opened = false;
    try (RaftMember current = new RaftMember(environment, groupIndex, directory, bodyListener)) {
      current.startServer();
      if (verifiesChecksums) {
        current.verifySnapshot();
      }
      opened = true;
      resetReplacement();
      member = current;
      try {
        StatusPoller poller = new StatusPoller(environment, groupIndex);
        ElectionTrigger trigger = new ElectionTrigger(environment.topology(), groupIndex);
        recoverMember(current, poller, trigger);
        superviseMember(current, poller, trigger);
      } finally {
        member = null;
      }
    } catch (IOException | RuntimeException e) {
      closedReason = String.valueOf(e.getMessage());
      LOGGER.error("group={} the replica in {} failed: {}", groupIndex, directory, e.toString());
      List<Throwable> causes =
          Stream.<Throwable>iterate(e, Objects::nonNull, Throwable::getCause).toList();
      for (Throwable cause : causes) {
        // Ratis wraps an error of its own threads, such as a lack of direct memory.
        if (cause instanceof VirtualMachineError error) {
          throw error;
        }
      }
      lacksSnapshotSpace = causes.stream().anyMatch(Failures::isDiskFull);
      if (!opened) {
        replacementRule.recordFailure(
            causes.stream().anyMatch(DamagedFileException.class::isInstance));
      }
    }
  }

  private void resetReplacement() {
    replacementRule = new ReplacementRule();
    replacementProblem = "";
  }

  /**
   * Waits for free space and a delay, and meanwhile replaces the replica if it may. Returns false
   * once this replica is closed.
   */
  private boolean waitUntilReopen() {
    long delayMillis =
        replacementRule.isDamaged()
            ? DAMAGED_REOPEN_DELAY_MILLIS
            : Math.min(
                MAXIMUM_REOPEN_DELAY_MILLIS,
                REOPEN_DELAY_MILLIS * Math.max(1, replacementRule.getFailureCount()));
    if (lacksSnapshotSpace) {
      delayMillis = Math.max(delayMillis, SNAPSHOT_REOPEN_DELAY_MILLIS);
    }
    discarder.resetEvidence();
    for (;
        delayMillis > 0 || !environment.directory().hasFreeBytes(REOPEN_FREE_BYTES);
        delayMillis -= REOPEN_DELAY_MILLIS) {
      if (!environment.directory().hasSpace() && !replacementRule.isDamaged()) {
        // A full disk explains the errors, and has no space for a copy.
        resetReplacement();
      }
      if (replacementRule.isReplacementDue()
          && !otherMembers.isEmpty()
          && replaceCorruptReplica()) {
        resetReplacement();
        return waitWhileOpen(REOPEN_DELAY_MILLIS);
      }
      if ((lacksSnapshotSpace || !environment.directory().hasFreeBytes(REOPEN_FREE_BYTES))
          && !replacementRule.isDamaged()
          && discarder.discardIfSnapshotFits()) {
        delayMillis = 0;
      }
      if (!waitWhileOpen(REOPEN_DELAY_MILLIS)) {
        return false;
      }
    }
    return true;
  }

  /** Passes the stages of the {@link RecoveryGate}, and returns when the group has a leader. */
  private void recoverMember(RaftMember current, StatusPoller poller, ElectionTrigger trigger)
      throws IOException {
    RecoveryGate gate = current.getGate();
    boolean mayStartElection =
        environment.topology().getMembers(groupIndex).get(0) == environment.topology().nodeIndex();
    int pollCount = 0;
    do {
      current.checkStorage();
      Map<Integer, ReplicaStatus> statuses = poller.pollStatuses(true);
      statuses.forEach(gate::recordStatus);
      unreachableMembers = poller.getFailures().toString();
      OptionalLong fenceTerm = gate.findFenceTerm();
      ReplicaStatus own = current.getStatus();
      if (!gate.isFenced() && fenceTerm.isPresent()) {
        current.adoptTerm(Math.max(own.term(), fenceTerm.getAsLong()));
        gate.markFenced();
      }
      lagMonitor.recordProgress(current.getLastApplied().getIndex(), statuses.values());
      current.recordApplied();
      if (gate.isCaughtUp() && own.leaderKnown()) {
        LOGGER.info(
            "group={} caught up at index {}", groupIndex, current.getLastApplied().getIndex());
        return;
      }
      // The preferred leader goes first, which shortens the start and spreads the leaders.
      if (mayStartElection
          && !own.leaderKnown()
          && gate.isSufficient(own.toLastEntry())
          && (otherMembers.isEmpty() || statuses.values().stream().anyMatch(ReplicaStatus::fenced))
          && statuses.values().stream().noneMatch(ReplicaStatus::leaderKnown)) {
        mayStartElection = false;
        current.startElection();
      }
      trigger.checkLeader(current, statuses);
      if (++pollCount % POLLS_PER_REPORT == 0) {
        LOGGER.warn(
            "group={} is recovering; unreachable members: {}", groupIndex, poller.getFailures());
      }
    } while (waitWhileOpen(POLL_INTERVAL_MILLIS));
  }

  private void superviseMember(RaftMember current, StatusPoller poller, ElectionTrigger trigger)
      throws IOException {
    SpaceReclaimer reclaimer =
        new SpaceReclaimer(
            environment.directory(),
            otherMembers.size(),
            environment.settings().retainedEntryCount());
    LatencyMonitor latencies =
        new LatencyMonitor(
            otherMembers, () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()), sendDataProbe);
    for (long pollCount = 0; waitWhileOpen(POLL_INTERVAL_MILLIS); pollCount++) {
      current.checkStorage();
      if (pollCount % POLLS_PER_SAVE == 0) {
        current.saveAppliedIndex();
      }
      ReplicaStatus own = current.getStatus();
      Map<Integer, ReplicaStatus> statuses =
          poller.pollStatuses(own.leaderSilenceMillis() >= ElectionTrigger.ELECTION_TIMEOUT_MILLIS);
      checkLatencies(current, latencies, trigger);
      trigger.checkLeader(current, statuses);
      lagMonitor.recordProgress(current.getLastApplied().getIndex(), statuses.values());
      reclaimer.reclaimSpace(current, statuses.values());
      long intervalBytes = environment.settings().snapshotIntervalBytes();
      if (!reclaimer.shouldRetainLog(current, statuses)
          || reclaimer.isLogTooLong(current, intervalBytes)) {
        current.compactLog(intervalBytes);
      }
      // To a slow node all members seem slow, and it must not take its group back.
      if (balancer.shouldRequestLeadership(
          current.isLeader(),
          bodyListener.isRepairing(),
          own,
          latencies.areAllMembersSlow() ? Map.of() : statuses)) {
        current.findLeader().ifPresent(leaderIndex -> requestLeadership(leaderIndex, own));
      }
      diskMonitor.checkDisk(current, statuses, latencies);
    }
  }

  private void checkLatencies(
      RaftMember current, LatencyMonitor latencies, ElectionTrigger trigger) {
    boolean wasLeaderSlow = latencies.isLeaderSlow();
    latencies.pollMembers(current.findLeader());
    trigger.setLeaderSlow(latencies.isLeaderSlow());
    if (latencies.isLeaderSlow() && !wasLeaderSlow) {
      LOGGER.warn("group={} has a slow leader; latencies by node: {}", groupIndex, latencies);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The balancer repeats a request that fails.
  private void requestLeadership(int leaderIndex, ReplicaStatus own) {
    LOGGER.info("group={} requests leadership from node {}", groupIndex, leaderIndex);
    environment.sendRequest(
        leaderIndex,
        PeerOperation.REQUEST_LEADERSHIP,
        groupIndex,
        Codec.encodeBytes(
            new LeadershipRequest(environment.topology().nodeIndex(), own.lastEntryIndex())));
  }

  /**
   * Sets the replica aside, so that it restarts empty, if its disk has space and the {@link
   * ReplacementRule} allows it. Returns whether it did.
   */
  private boolean replaceCorruptReplica() {
    String problem;
    try {
      environment.directory().requireSpace(0);
      if (replacementRule.allowsReplacement(
          new StatusPoller(environment, groupIndex).readRecoveryStatuses())) {
        Path target = directory.resolveSibling("corrupt-replica");
        DurableFiles.deleteTree(target);
        DurableFiles.movePath(directory, target);
        LOGGER.warn(
            "group={} moved the unreadable replica to {} and copies the group from its peers",
            groupIndex,
            target);
        return true;
      }
      problem = "the other members are not known to hold its entries";
    } catch (IOException | RuntimeException e) {
      problem = String.valueOf(e.getMessage());
    }
    if (!replacementProblem.endsWith(problem)) {
      LOGGER.error("group={} cannot replace the unreadable replica yet: {}", groupIndex, problem);
    }
    replacementProblem = "; it cannot be replaced yet: " + problem;
    return false;
  }

  private boolean waitWhileOpen(long millis) {
    try {
      return !closing.await(millis, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  @Override
  public void close() {
    closing.countDown();
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
