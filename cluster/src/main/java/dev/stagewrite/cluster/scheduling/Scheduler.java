package dev.stagewrite.cluster.scheduling;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.ReplayCause;
import dev.stagewrite.cluster.api.StageProgress;
import dev.stagewrite.cluster.messages.Assignment;
import dev.stagewrite.cluster.messages.CoordinatorMessage;
import dev.stagewrite.cluster.messages.MessageEndpoint;
import dev.stagewrite.cluster.messages.StageRetention;
import dev.stagewrite.cluster.messages.WorkerMessage;
import dev.stagewrite.cluster.messages.WorkerVersions;
import dev.stagewrite.core.exchange.ExchangeDirectory;
import dev.stagewrite.exchange.IndexGroupId;
import dev.stagewrite.exchange.StageCopies;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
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

  /** Longer than workers take to register after a failover. */
  private static final long WORKERLESS_WARNING_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final long epoch;
  private final LongSupplier nanoClock;
  private final EventCounters counters;
  private final ReportHandler reportHandler;
  private final Dispatcher dispatcher;
  private final LossMonitor lossMonitor;

  private final Speculator speculator;
  private final Preemptor preemptor;
  private final Map<WorkerVersions, WorkerVersions> internedVersions = new HashMap<>();
  private long lastTickNanos;
  private boolean isStopped;

  /** How long jobs have been waiting without an available worker. */
  private long workerlessNanos;

  /**
   * Creates a scheduler that passes to {@code zombieListener} the job of each injected zombie that
   * has written.
   */
  public Scheduler(
      long epoch, LongSupplier nanoClock, EventCounters counters, Consumer<JobKey> zombieListener) {
    this.epoch = epoch;
    this.nanoClock = nanoClock;
    this.counters = counters;

    this.dispatcher = new Dispatcher(epoch, counters);
    this.lossMonitor = new LossMonitor(dispatcher);

    this.reportHandler = new ReportHandler(dispatcher, lossMonitor, counters, zombieListener);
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
            reportHandler.applyMessage(worker, message, nanoClock.getAsLong());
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

  /** Sets the records that accompany a job's next assignments. */
  public synchronized void setRecords(JobSchedule job, Assignment.JobRecords records) {
    job.records.replaceRecords(records);
  }

  /** Adopts the attempts of these stages that workers already hold, and dispatches the others. */
  public synchronized void openStages(JobSchedule job, List<OpenedStage> stages) {
    if (dispatcher.jobs.contains(job)) {
      stages.forEach(stage -> job.openStage(stage, nanoClock.getAsLong()));
      dispatcher.workers.forEach(worker -> adoptDeliveries(worker, job));
      dispatchAll();
    }
  }

  /**
   * Tells each worker, with its next assignment at the latest, to keep the files of these stages.
   */
  public synchronized void retainStages(JobSchedule job, List<ExchangeDirectory.Owner> stages) {
    if (dispatcher.jobs.contains(job)) {
      job.retainedStages.addAll(stages);
      List<StageRetention> retentions = toRetentions(stages, /* isReleased= */ false);
      dispatcher.workers.forEach(worker -> worker.enqueueRetentions(retentions));
    }
  }

  /** Tells the workers to delete their files of these stages, also after the job was removed. */
  public synchronized void releaseStages(JobSchedule job, List<ExchangeDirectory.Owner> stages) {
    if (!stages.isEmpty()) {
      stages.forEach(job.retainedStages::remove);
      List<StageRetention> retentions = toRetentions(stages, /* isReleased= */ true);
      dispatcher.workers.forEach(worker -> worker.enqueueRetentions(retentions));
      dispatcher.sendRetentions();
    }
  }

  /** As {@link #releaseStages}, for all stages of a job that was committed or aborted. */
  public synchronized void releaseAllStages(JobSchedule job) {
    releaseStages(job, List.copyOf(job.retainedStages));
  }

  private static List<StageRetention> toRetentions(
      Collection<ExchangeDirectory.Owner> stages, boolean isReleased) {
    return stages.stream().map(stage -> new StageRetention(stage, isReleased)).toList();
  }

  /**
   * Suspends the recomputations of a resumed job until the returned action has received the copies
   * of one of its opened stages.
   */
  public synchronized Consumer<StageCopies> expectCopies(JobSchedule job) {
    job.recovery.loadingStageCount++;
    return copies -> {
      synchronized (this) {
        lossMonitor.addStoredCopies(job, copies, nanoClock.getAsLong());
      }
    };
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
        lossMonitor.cancelRecovery(job, batchIndex, nanoClock.getAsLong());
        job.markMissing(batchIndex);
        reportHandler.countFailure(job, batchIndex, failure, null, true);
      }
    }
  }

  /** Resumes the dispatch of a job after {@link JobListener#rebuildIndexGroup}. */
  public synchronized void finishIndexRebuild(JobSchedule job, IndexGroupId id) {
    job.indexRepairs.finishRebuild(id, nanoClock.getAsLong());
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
        abandonDeliveries(worker);
        worker.setUnresponsive(true);
      }
    }
    workerlessNanos =
        dispatcher.jobs.isEmpty()
                || dispatcher.workers.stream().anyMatch(WorkerSession::isAvailable)
            ? 0
            : workerlessNanos + elapsedNanos;
    lossMonitor.runTick(nowNanos, elapsedNanos);
    if (!dispatcher.jobs.isEmpty()) {
      dispatcher.jobs.forEach(JobSchedule::adjustWindow);
      dispatcher.jobs.forEach(job -> job.share.updateCredit(elapsedNanos));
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
    return job.sumUnfinishedOutputBytes();
  }

  /** Returns the measurements of a job whose stages have the given progress. */
  public synchronized JobStatistics.Snapshot getStatistics(
      JobSchedule job, List<StageProgress> stages) {
    return job.createSnapshot(stages, nanoClock.getAsLong());
  }

  /** Continues the measurements of an earlier schedule. Call it before any stage is opened. */
  public synchronized void restoreStatistics(JobSchedule job, JobStatistics.Snapshot snapshot) {
    job.statistics.restoreSnapshot(snapshot, nanoClock.getAsLong());
  }

  /** Returns the sizes that the measured batches of each stage have read and written. */
  public synchronized List<JobStatistics.StageSizes> getSizes(JobSchedule job, int stageCount) {
    return IntStream.range(0, stageCount).mapToObj(job.statistics::getSizes).toList();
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

  /** Returns why no worker can run a job, if that is so. */
  public synchronized Optional<String> explainWait(JobSchedule job) {
    if (!dispatcher.workers.isEmpty() && dispatcher.workers.stream().noneMatch(job::isCompatible)) {
      return Optional.of(
          "No registered worker supports this job's record formats and engine version. It waits for a worker of the release that planned it");
    }
    if (workerlessNanos < WORKERLESS_WARNING_NANOS) {
      return Optional.empty();
    }
    return Optional.of(
        dispatcher.workers.isEmpty()
            ? "No worker is registered, so this job waits. Start one with 'stagewrite worker' and this cluster's STAGEWRITE_COORDINATORS"
            : "Every registered worker is draining or unresponsive, so this job waits for another");
  }

  /** Returns the slots that the jobs could use, whatever the registered workers have. */
  public synchronized long countDesiredSlots() {
    return dispatcher.jobs.stream().mapToLong(JobSchedule::countDesiredSlots).sum();
  }

  /** Returns the registered workers. */
  public synchronized List<WorkerStatus> getWorkers() {
    return dispatcher.workers.stream().map(WorkerSession::getStatus).toList();
  }

  private void dispatchAll() {
    dispatcher.jobs.forEach(job -> job.failures.updateHealth(dispatcher.workers));
    long nowNanos = nanoClock.getAsLong();
    dispatcher.jobs.forEach(job -> job.crashes.advanceExperiment(dispatcher.workers, nowNanos));
    dispatcher.fillAllWorkers(nowNanos);
    dispatcher.sendDirectives();
  }

  private WorkerSession registerWorker(
      WorkerMessage.Registration registration, Consumer<CoordinatorMessage> sender) {
    long nowNanos = nanoClock.getAsLong();
    WorkerSession worker =
        new WorkerSession(
            registration.name(),
            registration.slotCount(),
            internedVersions.computeIfAbsent(registration.versions(), versions -> versions),
            registration.instanceId(),
            sender,
            nowNanos);
    worker.adopter = registration.adopter();
    for (Assignment assignment : registration.uploading()) {
      Delivery delivery = new Delivery(assignment, worker, 1, nowNanos);
      delivery.hasStarted = true;
      worker.deliveries.put(assignment.id(), delivery);
    }
    for (Assignment assignment : registration.pending()) {
      worker.addPending(new Delivery(assignment, worker, 2, nowNanos), nowNanos);
    }
    dispatcher.addWorker(worker);
    lossMonitor.addWorker(worker);
    dispatcher.jobs.forEach(
        job -> worker.enqueueRetentions(toRetentions(job.retainedStages, /* isReleased= */ false)));
    dispatcher.jobs.forEach(job -> adoptDeliveries(worker, job));
    dispatcher.jobs.forEach(job -> job.crashes.advanceExperiment(dispatcher.workers, nowNanos));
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
        job.crashes.removeLoss(delivery);
        worker.countInShare(delivery, 1);
        if (!worker.isUnresponsive) {
          job.addAttempt(delivery);
        }
      }
    }
  }

  private void removeWorker(WorkerSession worker) {
    countCrash(worker);
    if (!worker.isDraining && !worker.isUnresponsive) {
      if (!worker.deliveries.isEmpty()) {
        LOGGER.warn(
            "worker={} disconnected; redelivering attemptCount={}",
            worker.name,
            worker.deliveries.size());
      }
      abandonDeliveries(worker);
    }
    long nowNanos = nanoClock.getAsLong();
    List.copyOf(worker.deliveries.values())
        .forEach(delivery -> dispatcher.removeDelivery(delivery, nowNanos));
    dispatcher.removeWorker(worker);
    dispatcher.jobs.forEach(job -> job.failures.forgetWorker(worker));
  }

  /** Call it while {@code worker} still has its deliveries. */
  private void countCrash(WorkerSession worker) {
    List<Delivery> lostAttempts =
        worker.deliveries.values().stream()
            .filter(delivery -> !worker.isDraining && delivery.hasStarted && delivery.isNeeded())
            .toList();

    long nowNanos = nanoClock.getAsLong();
    lostAttempts.forEach(
        delivery -> requireNonNull(delivery.job).crashes.addLoss(delivery, nowNanos));
    boolean ranSuspectJob =
        lostAttempts.stream()
            .anyMatch(delivery -> requireNonNull(delivery.job).crashes.isIsolating());
    dispatcher.jobs.forEach(job -> job.crashes.removeWorker(worker, ranSuspectJob));
  }

  /** Queues the batches of a lost worker. A late report is still accepted. */
  private void abandonDeliveries(WorkerSession worker) {
    counters.incrementCount(EventCounters.Event.LOST_WORKERS);
    for (Delivery delivery : worker.deliveries.values()) {
      JobSchedule job = delivery.job;

      if (job != null) {
        if (delivery.hasStarted && delivery.isNeeded()) {
          job.statistics.addLostAttempt(delivery);
        }
        job.removeAttempt(delivery);
      }
    }
  }
}
