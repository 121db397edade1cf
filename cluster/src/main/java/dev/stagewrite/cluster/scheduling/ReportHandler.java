package dev.stagewrite.cluster.scheduling;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.messages.Assignment;
import dev.stagewrite.cluster.messages.WorkerMessage;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.job.Fragment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the events in workers' messages to the deliveries and their jobs. */
final class ReportHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReportHandler.class);

  private final Dispatcher dispatcher;
  private final LossMonitor lossMonitor;
  private final EventCounters counters;
  private final Consumer<JobKey> zombieListener;
  private boolean hasQueuedRecoveryWork;

  ReportHandler(
      Dispatcher dispatcher,
      LossMonitor lossMonitor,
      EventCounters counters,
      Consumer<JobKey> zombieListener) {
    this.dispatcher = dispatcher;
    this.lossMonitor = lossMonitor;
    this.counters = counters;
    this.zombieListener = zombieListener;
  }

  void applyMessage(WorkerSession worker, WorkerMessage message, long nowNanos) {
    worker.silenceNanos = 0;
    worker.isDraining = message.isDraining();
    if (worker.isUnresponsive) {
      restoreDeliveries(worker, nowNanos);
    }
    for (WorkerMessage.InputSize inputSize : message.inputSizes()) {
      Delivery delivery = worker.deliveries.get(inputSize.assignmentId());
      if (delivery != null) {
        delivery.inputSizeBytes = inputSize.sizeBytes();
        if (delivery.job != null) {
          delivery.getStage().timings.addInputSize(delivery);
        }
      }
    }

    for (WorkerMessage.Computed computed : message.computed()) {
      Delivery delivery = worker.deliveries.get(computed.assignmentId());
      if (delivery != null) {
        worker.releaseSlot(delivery, nowNanos);
        delivery.inputSizeBytes = computed.inputSizeBytes();
        delivery.computed = computed;
        delivery.computedAtNanos = nowNanos;
        if (delivery.job != null && !delivery.isAdopted) {
          worker.addSlowdown(delivery.getStage().timings.addComputed(delivery, computed, nowNanos));
        }
      }
    }
    for (WorkerMessage.Report report : message.reports()) {
      Delivery delivery = worker.deliveries.get(report.assignmentId());
      if (delivery != null) {
        applyReport(delivery, report, nowNanos);
      }
    }
    lossMonitor.addStoredObjects(worker, message.storedObjects());
    lossMonitor.addUnreachableReports(message.unreachableIds());
    applyOutputSizes(worker, message.outputSizes(), nowNanos);
    if (hasQueuedRecoveryWork) {
      // Many batches may have been queued, which must not all go to this worker.
      hasQueuedRecoveryWork = false;
      dispatcher.fillAllWorkers(nowNanos);
    }
    dispatcher.fillWorker(worker, nowNanos);
    dispatcher.sendDirectives();
  }

  private static void applyOutputSizes(
      WorkerSession worker, List<WorkerMessage.OutputSize> outputSizes, long nowNanos) {
    List<Delivery> slotHolders = new ArrayList<>();
    for (WorkerMessage.OutputSize outputSize : outputSizes) {
      Delivery delivery = worker.deliveries.get(outputSize.assignmentId());
      if (delivery != null) {
        delivery.updateOutputSize(outputSize.sizeBytes(), nowNanos);
        slotHolders.add(delivery);
      }
    }
    worker.confirmSlotHolders(slotHolders, nowNanos);
  }

  /** Restores the attempts of a worker that was silent, and cancels those that lost meanwhile. */
  private void restoreDeliveries(WorkerSession worker, long nowNanos) {
    worker.setUnresponsive(false);
    for (Delivery delivery : List.copyOf(worker.deliveries.values())) {
      JobSchedule job = delivery.job;
      if (job != null
          && (job.isMissing(delivery.assignment.batchIndex())
              || delivery.assignment.isInjected())) {
        job.addAttempt(delivery);
      } else if (job != null) {
        dispatcher.cancelDelivery(delivery, nowNanos);
      }
    }
  }

  private void applyReport(Delivery delivery, WorkerMessage.Report report, long nowNanos) {
    JobSchedule job = delivery.job;
    int batchIndex = delivery.assignment.batchIndex();
    Failure failure = report.failure();
    if (delivery.assignment.kind() == Assignment.Kind.ZOMBIE) {
      // A draining worker returns its zombies before they write.
      if (failure == null && !delivery.worker.isDraining) {
        zombieListener.accept(delivery.assignment.plan().job());
      }
    } else if (job != null && dispatcher.jobs.contains(job) && job.isMissing(batchIndex)) {
      if (report.fragment() != null) {
        // A late replay reports the record of a lost batch without replacing its data.
        if (!job.recovery.isLost(batchIndex)
            || delivery.assignment.kind() == Assignment.Kind.RECOVERY) {
          acceptFragment(job, delivery, report.fragment(), report.wasAlreadyStaged(), nowNanos);
          Optional.ofNullable(report.replacement())
              .ifPresent(replacement -> lossMonitor.addReplacement(job, replacement));
        }
      } else if (failure != null && failure.loss() != null) {
        if (!job.isRestarting) {
          lossMonitor.addReportedLoss(job, delivery, failure.loss(), nowNanos);
          hasQueuedRecoveryWork = true;
        }
      } else if (failure != null && failure.missingIndex() != null) {
        job.indexRepairs.addReport(delivery, failure.missingIndex(), failure.message());
      } else if (failure != null) {
        boolean isStoreFailure = failure.code() == ErrorCode.STORE_UNAVAILABLE;
        job.failures.addFailedAttempt(batchIndex, delivery.worker, isStoreFailure);
        delivery.worker.failureCount++;
        job.failures.addWorkerFailure(delivery.worker, isStoreFailure, nowNanos);
        job.failures.updateHealth(dispatcher.workers);
        countFailure(job, batchIndex, failure, delivery.worker, delivery.isOldestAttempt(nowNanos));
      }
    }
    dispatcher.removeDelivery(delivery, nowNanos);
  }

  private void acceptFragment(
      JobSchedule job,
      Delivery delivery,
      Fragment fragment,
      boolean wasAlreadyStaged,
      long nowNanos) {
    int batchIndex = delivery.assignment.batchIndex();
    delivery.getStage().markStaged(batchIndex, wasAlreadyStaged);
    job.crashes.addSuccess(batchIndex);
    job.replacedWorkerNames.remove(batchIndex);
    job.failures.addBatchSuccess(batchIndex);
    if (job.recovery.isLost(batchIndex)) {
      job.recovery.endLoss(batchIndex, true, nowNanos);
      job.recovery.copies.removeCopy(batchIndex);
      hasQueuedRecoveryWork = true;
    } else {
      if (!delivery.getStage().isPublished) {
        fragment
            .files()
            .forEach(file -> job.recovery.copies.addRecordedCopy(batchIndex, file.location()));
      }
      job.collectingCount.incrementAndGet();
      delivery.isMeasured = true;
      if (!wasAlreadyStaged) {
        job.countNewRecord();
        job.statistics.addBatch(delivery, fragment, nowNanos);
        counters.addDuration(
            EventCounters.Timing.BATCH, Duration.ofNanos(nowNanos - delivery.startedAtNanos));
      }
      job.listener.collectFragment(fragment);
    }
    delivery.worker.stagedBatchCount++;
    if (!wasAlreadyStaged) {
      job.failures.addWorkerSuccess(delivery.worker);
      if (!delivery.isAdopted) {
        delivery.getStage().timings.addStaged(delivery, nowNanos);
      }
    }
    for (Delivery other : job.getAttempts(batchIndex)) {
      if (!other.equals(delivery) && !other.assignment.isInjected()) {
        if (delivery.isSpeculative
            && other.hasStarted
            && other.computed == null
            && other.startedAtNanos - delivery.assignedAtNanos < 0) {
          other.worker.faultCount++;
          other.worker.raiseSlowdown(
              other.getStage().timings.measureMinimumSlowdown(other, nowNanos));
        }
        dispatcher.cancelDelivery(other, nowNanos);
      }
    }
  }

  /** Only the failure of a batch's oldest attempt counts towards its failure limit. */
  void countFailure(
      JobSchedule job,
      int batchIndex,
      Failure failure,
      @Nullable WorkerSession worker,
      boolean isOldestAttempt) {
    String source = worker == null ? "the coordinator" : "worker " + worker.name;
    counters.incrementCount(EventCounters.Event.FAILED_ATTEMPTS);
    LOGGER.warn(
        "table={} job={} batch={} failed on {}: {}",
        job.plan.job().table(),
        job.plan.job().jobId(),
        batchIndex,
        source,
        failure.toSingleLine());
    if (failure.code() == ErrorCode.DATA_ERROR) {
      job.listener.failJob(
          new Failure(
              failure.code(),
              String.format(
                  Locale.ROOT,
                  "Job '%s' stopped, because batch %d failed on %s: %s",
                  job.plan.job().jobId(),
                  batchIndex,
                  source,
                  failure.message())));
    } else if (failure.code() != ErrorCode.STORE_UNAVAILABLE
        && isOldestAttempt
        && job.failures.addBatchFailure(batchIndex)) {
      job.listener.failJob(
          new Failure(
              failure.code(),
              String.format(
                  Locale.ROOT,
                  "Job '%s' stopped after %d failures of batch %d, the last on %s: %s",
                  job.plan.job().jobId(),
                  FailureTracker.FAILURE_LIMIT,
                  batchIndex,
                  source,
                  failure.message())));
    }
  }
}
