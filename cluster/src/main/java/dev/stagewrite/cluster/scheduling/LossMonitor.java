package dev.stagewrite.cluster.scheduling;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.core.exchange.LossUpdate;
import dev.stagewrite.core.exchange.Replacement;
import dev.stagewrite.core.exchange.WorkerAddress;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.exchange.StageCopies;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts the recomputation of a worker's exchange data as soon as the worker is gone, and tells all
 * workers of losses and replacements (journal/exchange-recovery.md).
 */
final class LossMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(LossMonitor.class);

  /**
   * The time that workers have to register in a new term. A later registration withdraws the loss.
   */
  private static final long REGISTRATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Extends that time for a large cluster, whose workers all connect at once: 12 s for 600. */
  private static final long REGISTRATION_NANOS_PER_HOLDER = TimeUnit.MILLISECONDS.toNanos(20);

  /** Bounds the time for which {@code expectedHolders} grows. */
  private static final long MAXIMUM_REGISTRATION_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Replacements within this interval share a message. */
  private static final long UPDATE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Every worker gets the whole list of adopters after each change, so both are bounded. */
  private static final int ADOPTER_LIMIT = 256;

  private static final long ADOPTER_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Dispatcher dispatcher;

  /** The workers whose absence is a loss even before the registration timeout. */
  private final Set<String> expectedHolders = new HashSet<>();

  private Set<String> lostHolders = Set.of();
  private Set<String> announcedIds = Set.of();
  private final Set<String> unreachableIds = new HashSet<>();

  /** Null while the workers keep the list of the previous term. */
  private @Nullable List<WorkerAddress> adopters;

  private long nextAdoptersNanos;
  private long termNanos;
  private long nextUpdateNanos;

  LossMonitor(Dispatcher dispatcher) {
    this.dispatcher = dispatcher;
  }

  void addWorker(WorkerSession worker) {
    Optional.ofNullable(worker.instanceId).ifPresent(this::expectHolder);
    worker.enqueueLossUpdate(
        new LossUpdate(
            announcedIds,
            dispatcher.jobs.stream()
                .flatMap(job -> job.recovery.copies.listReplacements().stream())
                .toList(),
            adopters));
  }

  /** Tells these workers, if they are alive, that a reader cannot reach them. */
  void addUnreachableReports(List<String> instanceIds) {
    unreachableIds.addAll(instanceIds);
  }

  private void forwardUnreachableReports() {
    if (!unreachableIds.isEmpty()) {
      dispatcher.workers.stream()
          .filter(worker -> unreachableIds.contains(worker.instanceId))
          .forEach(worker -> worker.hasUnreachableReport = true);
      unreachableIds.clear();
    }
  }

  /** A successor selects the same workers, so a failover moves no adopted copy. */
  private void announceAdopters() {
    if (termNanos < nextAdoptersNanos || isAwaitingRegistrations(listHolders())) {
      return;
    }
    nextAdoptersNanos = termNanos + ADOPTER_INTERVAL_NANOS;
    List<WorkerAddress> selected =
        dispatcher.workers.stream()
            .filter(WorkerSession::isAvailable)
            .flatMap(worker -> Stream.ofNullable(worker.adopter))
            .sorted(Comparator.comparing(WorkerAddress::instanceId))
            .limit(ADOPTER_LIMIT)
            .toList();
    if (!selected.equals(adopters)) {
      adopters = selected;
      LossUpdate update = new LossUpdate(null, List.of(), selected);
      dispatcher.workers.forEach(worker -> worker.enqueueLossUpdate(update));
    }
  }

  private void expectHolder(String instanceId) {
    if (termNanos < MAXIMUM_REGISTRATION_NANOS) {
      expectedHolders.add(instanceId);
    }
  }

  void addReportedLoss(
      JobSchedule job, Delivery consumer, Failure.ExchangeLoss loss, long nowNanos) {
    loss.batchIndexes()
        .forEach(index -> job.recovery.copies.findHolder(index).ifPresent(this::expectHolder));
    job.recovery.addReportedLoss(consumer, loss, nowNanos);
  }

  void addReplacement(JobSchedule job, Replacement replacement) {
    job.recovery.copies.addReplacement(replacement);
    LossUpdate update = new LossUpdate(null, List.of(replacement));
    dispatcher.workers.forEach(worker -> worker.enqueueLossUpdate(update));
  }

  /**
   * Keeps a worker's exit from losing the objects that it has uploaded. Their keys follow from
   * their names, so the other workers learn only that it has uploads.
   */
  void addStoredObjects(WorkerSession worker, List<Location> storedLocations) {
    if (worker.instanceId != null && !storedLocations.isEmpty()) {
      for (JobSchedule job : dispatcher.jobs) {
        job.recovery.copies.removeUploads(worker.instanceId, storedLocations);
      }
    }
  }

  /** Takes the copies that one stage of a resumed job had before this term. */
  void addStoredCopies(JobSchedule job, StageCopies stored, long nowNanos) {
    for (Replacement replacement : stored.replacements()) {
      if (!job.recovery.copies.hasReplacement(replacement.batchIndex())) {
        addReplacement(job, replacement);
        cancelRecovery(job, replacement.batchIndex(), nowNanos);
      }
    }
    stored.recordedLocations().forEach(job.recovery.copies::addRecordedCopy);
    job.recovery.loadingStageCount--;
    nextUpdateNanos = 0;
  }

  void runTick(long nowNanos, long elapsedNanos) {
    termNanos += elapsedNanos;
    Set<String> absentHolders = findAbsentHolders();
    if (!absentHolders.equals(lostHolders)) {
      if (!lostHolders.containsAll(absentHolders)) {
        LOGGER.info("The exchange data of workerCount={} is lost", absentHolders.size());
      }
      Set<String> returnedHolders = new HashSet<>(lostHolders);
      returnedHolders.removeAll(absentHolders);
      for (JobSchedule job : dispatcher.jobs) {
        job.recovery
            .copies
            .listBatches(returnedHolders)
            .forEach(index -> cancelRecovery(job, index, nowNanos));
      }
      lostHolders = Set.copyOf(absentHolders);
      announcedIds = addUploadMarks(lostHolders);
      dispatcher.workers.forEach(
          worker -> worker.enqueueLossUpdate(new LossUpdate(announcedIds, List.of())));
    } else if (termNanos < nextUpdateNanos) {
      return;
    }
    nextUpdateNanos = termNanos + UPDATE_INTERVAL_NANOS;
    for (JobSchedule job : dispatcher.jobs) {
      job.recovery.updateLosses(lostHolders).forEach(index -> cancelRecovery(job, index, nowNanos));
    }
    forwardUnreachableReports();
    announceAdopters();
    dispatcher.sendLossUpdates();
  }

  private Set<String> addUploadMarks(Set<String> holders) {
    return Stream.concat(
            holders.stream(),
            holders.stream()
                .filter(
                    holder ->
                        dispatcher.jobs.stream()
                            .anyMatch(job -> job.recovery.copies.hasUploads(holder)))
                .map(LossUpdate::markUploads))
        .collect(Collectors.toUnmodifiableSet());
  }

  private Set<String> listHolders() {
    Set<String> holders = new HashSet<>();
    dispatcher.jobs.forEach(job -> holders.addAll(job.recovery.copies.getHolders()));
    return holders;
  }

  private boolean isAwaitingRegistrations(Set<String> holders) {
    return termNanos
        < Math.min(
            MAXIMUM_REGISTRATION_NANOS,
            Math.max(REGISTRATION_TIMEOUT_NANOS, holders.size() * REGISTRATION_NANOS_PER_HOLDER));
  }

  private Set<String> findAbsentHolders() {
    Set<String> holders = listHolders();
    if (isAwaitingRegistrations(holders)) {
      holders.retainAll(expectedHolders);
    }
    if (!holders.isEmpty()) {
      dispatcher.workers.stream()
          .filter(worker -> !worker.isUnresponsive)
          .forEach(worker -> holders.remove(worker.instanceId));
    }
    return holders;
  }

  /** Ends the loss of a batch, if it is lost, without recomputing it. */
  void cancelRecovery(JobSchedule job, int batchIndex, long nowNanos) {
    if (job.recovery.isLost(batchIndex)) {
      job.recovery.endLoss(batchIndex, false, nowNanos);
      job.getAttempts(batchIndex).stream()
          .filter(attempt -> !attempt.assignment.isInjected())
          .forEach(attempt -> dispatcher.cancelDelivery(attempt, nowNanos));
    }
  }
}
