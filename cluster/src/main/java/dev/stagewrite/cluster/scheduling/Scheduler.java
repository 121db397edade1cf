package dev.stagewrite.cluster.scheduling;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.ReplayCause;
import dev.stagewrite.cluster.messages.Assignment;
import dev.stagewrite.cluster.messages.CoordinatorMessage;
import dev.stagewrite.cluster.messages.MessageEndpoint;
import dev.stagewrite.cluster.messages.WorkerMessage;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.job.Fragment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks the workers and attempts of one coordinator term. Thread-safe; no method blocks, and no
 * thread waits for a worker.
 */
public final class Scheduler implements MessageEndpoint<WorkerMessage, CoordinatorMessage> {
  /** How often the owner calls {@link #runTick}. */
  public static final Duration TICK_INTERVAL = Duration.ofMillis(20);

  private static final Logger LOGGER = LoggerFactory.getLogger(Scheduler.class);
  private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Lets a client submit again a job that the previous coordinator had not yet registered. */
  private static final long ADOPTION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A pause of the coordinator counts as at most this much silence of its workers. */
  private static final long MAXIMUM_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final long epoch;
  private final LongSupplier nanoClock;
  private final EventCounters counters;
  private final Consumer<JobKey> zombieListener;
  private final Dispatcher dispatcher;
  private final Speculator speculator;
  private final Preemptor preemptor;
  private long lastTickNanos;
  private boolean isStopped;
  private boolean hasQueuedRecoveryWork;

  /**
   * Creates a scheduler that passes to {@code zombieListener} the job of each injected zombie that
   * has written.
   */
  public Scheduler(
      long epoch, LongSupplier nanoClock, EventCounters counters, Consumer<JobKey> zombieListener) {
    this.epoch = epoch;
    this.nanoClock = nanoClock;
    this.counters = counters;
    this.zombieListener = zombieListener;
    this.dispatcher = new Dispatcher(epoch, counters);
    this.speculator = new Speculator(dispatcher, counters);
    this.preemptor = new Preemptor(dispatcher, counters);
    this.lastTickNanos = nanoClock.getAsLong();
  }

  /** The worker registers once the caller has told it the epoch. */
  @Override
  public Receiver<WorkerMessage> acceptConnection(Consumer<CoordinatorMessage> sender) {
    return new Receiver<>() {
      private @Nullable WorkerSession worker;

      @Override
      public void receiveMessage(WorkerMessage message) {
        synchronized (Scheduler.this) {
          if (isStopped || message.epoch() != epoch) {
            return;
          }
          if (message.registration() != null) {
            closeConnection();
            worker = registerWorker(message.registration(), sender);
          }
          if (worker != null) {
            applyMessage(worker, message);
          }
        }
      }

      @Override
      public void closeConnection() {
        synchronized (Scheduler.this) {
          if (worker != null && !isStopped) {
            removeWorker(worker);
          }
          worker = null;
        }
      }
    };
  }

  /** Adds a job that has no open stage yet. */
  public synchronized void addJob(JobSchedule job) {
    if (!isStopped) {
      dispatcher.jobs.add(job);
    }
  }

  /** Adopts the attempts of these stages that workers already hold, and dispatches the others. */
  public synchronized void openStages(JobSchedule job, List<OpenedStage> stages) {
    if (dispatcher.jobs.contains(job)) {
      stages.forEach(job::openStage);
      dispatcher.workers.forEach(worker -> adoptDeliveries(worker, job));
      dispatchAll();
    }
  }

  /**
   * Cancels a predecessor's attempts that no job has adopted, because their job ended or restarted
   * meanwhile. {@code loadingJobs} may still adopt theirs.
   */
  public synchronized void cancelUnadoptedAttempts(Set<JobKey> loadingJobs) {
    long nowNanos = nanoClock.getAsLong();
    for (WorkerSession worker : dispatcher.workers) {
      for (Delivery delivery : List.copyOf(worker.deliveries.values())) {
        if (delivery.job == null
            && nowNanos - delivery.assignedAtNanos > ADOPTION_TIMEOUT_NANOS
            && (worker.isPending(delivery) || !delivery.assignment.isInjected())
            && !loadingJobs.contains(delivery.assignment.plan().job())) {
          dispatcher.cancelDelivery(delivery, nowNanos);
        }
      }
    }
    dispatcher.sendDirectives();
  }

  /**
   * Stops running a job and cancels its attempts; the injected ones only unless {@code isStaged}.
   */
  public synchronized void removeJob(JobSchedule job, boolean isStaged) {
    if (!dispatcher.jobs.remove(job)) {
      return;
    }
    long nowNanos = nanoClock.getAsLong();
    for (WorkerSession worker : dispatcher.workers) {
      for (Delivery delivery : List.copyOf(worker.deliveries.values())) {
        if (job.equals(delivery.job) && !(isStaged && delivery.assignment.isInjected())) {
          dispatcher.cancelDelivery(delivery, nowNanos);
        }
      }
      worker.sendDirectives(epoch, List.of(job.plan));
    }
    dispatchAll();
  }

  /** Ends the collection of a record. After a {@code failure} the batch is delivered again. */
  public void finishCollection(JobSchedule job, int batchIndex, @Nullable Failure failure) {
    job.collectingCount.decrementAndGet();
    if (failure != null) {
      synchronized (this) {
        job.markMissing(batchIndex);
        countFailure(job, batchIndex, failure, null);
      }
    }
  }

  /** Detects silent workers, and assigns what no message has triggered. */
  public synchronized void runTick() {
    long nowNanos = nanoClock.getAsLong();
    long elapsedNanos = Math.min(MAXIMUM_TICK_NANOS, nowNanos - lastTickNanos);
    lastTickNanos = nowNanos;
    for (WorkerSession worker : dispatcher.workers) {
      worker.silenceNanos += elapsedNanos;
      if (worker.silenceNanos > SILENCE_TIMEOUT_NANOS && !worker.isUnresponsive) {
        LOGGER.warn(
            "worker={} is unresponsive; redelivering attemptCount={}",
            worker.name,
            worker.deliveries.size());
        abandonDeliveries(worker, FailureTracker.ISOLATION_SCORE - 1, 0);
        worker.isUnresponsive = true;
      }
    }
    if (!dispatcher.jobs.isEmpty()) {
      dispatcher.jobs.forEach(JobSchedule::adjustWindow);
      dispatchAll();
      preemptor.preemptForStarvedJobs(nowNanos, elapsedNanos);
      dispatcher.jobs.forEach(job -> speculator.duplicateStragglers(job, nowNanos));
      dispatcher.sendDirectives();
    }
  }

  /** Sends nothing from now on. The workers keep their attempts for the successor. */
  public synchronized void stopScheduling() {
    isStopped = true;
    dispatcher.jobs.clear();
    dispatcher.workers.clear();
  }

  /** Returns how many leading batches of each opened stage were assigned, by stage index. */
  public synchronized Map<Integer, Integer> getDispatchedCounts(JobSchedule job) {
    return job.getDispatchedCounts();
  }

  /** Returns the bytes that the unfinished batches of a job have written, each counted once. */
  public synchronized long sumUnfinishedOutputBytes(JobSchedule job) {
    return job.attemptsByIndex.entrySet().stream()
        .filter(batch -> job.isMissing(batch.getKey()))
        .mapToLong(
            batch ->
                batch.getValue().stream()
                    .mapToLong(attempt -> attempt.outputSizeBytes)
                    .max()
                    .orElse(0))
        .sum();
  }

  /** Returns the numbers of attempts beyond the first of each batch. */
  public synchronized Map<ReplayCause, Integer> getReplayCounts(JobSchedule job) {
    return job.getReplayCounts();
  }

  /** Returns the running batches and the stragglers of a job. */
  public synchronized ScheduleStatus getJobStatus(JobSchedule job, String missingBatches) {
    return new ScheduleStatus(
        job.attemptsByIndex.size(),
        missingBatches,
        Speculator.describeStragglers(job, nanoClock.getAsLong()));
  }

  /** Returns whether workers are registered, and none of them can run a job. */
  public synchronized boolean lacksCompatibleWorker(JobSchedule job) {
    return !dispatcher.workers.isEmpty()
        && dispatcher.workers.stream().noneMatch(job::isCompatible);
  }

  /** Returns the registered workers. */
  public synchronized List<WorkerStatus> getWorkers() {
    return dispatcher.workers.stream().map(WorkerSession::getStatus).toList();
  }

  private void dispatchAll() {
    dispatcher.jobs.forEach(job -> job.failures.updateHealth(dispatcher.workers));
    dispatcher.fillAllWorkers(nanoClock.getAsLong());
    dispatcher.sendDirectives();
  }

  private WorkerSession registerWorker(
      WorkerMessage.Registration registration, Consumer<CoordinatorMessage> sender) {
    long nowNanos = nanoClock.getAsLong();
    WorkerSession worker =
        new WorkerSession(
            registration.name(), registration.slotCount(), registration.versions(), sender);
    for (Assignment assignment : registration.uploading()) {
      Delivery delivery = new Delivery(assignment, worker, 1, nowNanos);
      delivery.hasStarted = true;
      worker.deliveries.put(assignment.id(), delivery);
    }
    for (Assignment assignment : registration.pending()) {
      worker.addPending(new Delivery(assignment, worker, 2, nowNanos), nowNanos);
    }
    dispatcher.addWorker(worker);
    dispatcher.jobs.forEach(job -> adoptDeliveries(worker, job));
    LOGGER.debug("worker={} registered with slotCount={}", worker.name, worker.slotCount);
    return worker;
  }

  private void adoptDeliveries(WorkerSession worker, JobSchedule job) {
    for (Delivery delivery : worker.deliveries.values()) {
      if (delivery.job == null
          && delivery.assignment.plan().equals(job.plan)
          && job.isMissing(delivery.assignment.batchIndex())) {
        delivery.job = job;
        delivery.isAdopted = true;
        job.share.pendingCount += worker.isPending(delivery) ? 1 : 0;
        job.share.computingCount += worker.isComputing(delivery) ? 1 : 0;
        if (!worker.isUnresponsive) {
          job.addAttempt(delivery);
        }
      }
    }
  }

  private void removeWorker(WorkerSession worker) {
    if (!worker.isDraining && !worker.isUnresponsive) {
      if (!worker.deliveries.isEmpty()) {
        LOGGER.warn(
            "worker={} disconnected; redelivering attemptCount={}",
            worker.name,
            worker.deliveries.size());
      }
      abandonDeliveries(worker, FailureTracker.ISOLATION_SCORE, 1);
    }
    long nowNanos = nanoClock.getAsLong();
    List.copyOf(worker.deliveries.values())
        .forEach(delivery -> dispatcher.removeDelivery(delivery, nowNanos));
    dispatcher.removeWorker(worker);
    dispatcher.jobs.forEach(job -> job.failures.forgetWorker(worker));
  }

  /**
   * Queues the batches of a lost worker, and raises their crash scores. A late report is still
   * accepted.
   */
  private void abandonDeliveries(WorkerSession worker, int computingScore, int otherScore) {
    counters.incrementCount(EventCounters.Event.LOST_WORKERS);
    for (Delivery delivery : worker.deliveries.values()) {
      JobSchedule job = delivery.job;
      if (job != null && job.isMissing(delivery.assignment.batchIndex())) {
        job.failures.addCrashScore(
            delivery.assignment.batchIndex(),
            worker.isComputing(delivery) ? computingScore : otherScore);
      }
      if (job != null) {
        job.removeAttempt(delivery);
      }
    }
  }

  private void applyMessage(WorkerSession worker, WorkerMessage message) {
    long nowNanos = nanoClock.getAsLong();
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
    applyOutputSizes(worker, message.outputSizes(), nowNanos);
    if (hasQueuedRecoveryWork) {
      // Many batches may have been queued, which must not all go to this worker.
      hasQueuedRecoveryWork = false;
      dispatchAll();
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
        delivery.outputSizeBytes = outputSize.sizeBytes();
        slotHolders.add(delivery);
      }
    }
    worker.confirmSlotHolders(slotHolders, nowNanos);
  }

  /** Restores the attempts of a worker that was silent, and cancels those that lost meanwhile. */
  private void restoreDeliveries(WorkerSession worker, long nowNanos) {
    worker.isUnresponsive = false;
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
        acceptFragment(job, delivery, report.fragment(), report.wasAlreadyStaged(), nowNanos);
      } else if (failure != null && failure.loss() != null) {
        if (!job.isRestarting) {
          job.addLoss(delivery, failure.loss());
          hasQueuedRecoveryWork = true;
        }
      } else if (failure != null) {
        delivery.worker.failureCount++;
        job.failures.addWorkerFailure(delivery.worker, nowNanos);
        job.failures.updateHealth(dispatcher.workers);
        countFailure(job, batchIndex, failure, delivery.worker);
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
    job.failures.addBatchSuccess(batchIndex, dispatcher.workers);
    if (job.recoveries.isLost(batchIndex)) {
      job.addRecovery(batchIndex, nowNanos);
      hasQueuedRecoveryWork = true;
    } else {
      job.collectingCount.incrementAndGet();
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
        other.worker.faultCount +=
            delivery.isSpeculative
                    && other.hasStarted
                    && other.startedAtNanos - delivery.assignedAtNanos < 0
                ? 1
                : 0;
        dispatcher.cancelDelivery(other, nowNanos);
      }
    }
  }

  private void countFailure(
      JobSchedule job, int batchIndex, Failure failure, @Nullable WorkerSession worker) {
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
        && (worker == null || job.failures.addFailedAttempt(batchIndex, worker, dispatcher.workers))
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
