package dev.stagewrite.cluster.scheduling;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.InjectedFaults;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.messages.Assignment;
import dev.stagewrite.cluster.messages.MessageEndpoint;
import dev.stagewrite.cluster.messages.PlanKey;
import dev.stagewrite.cluster.messages.WorkerMessage;
import dev.stagewrite.cluster.messages.WorkerVersions;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.exchange.IndexGroupId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;

/** Workers of one slot that share the bandwidth of a store, and a scheduler, on a manual clock. */
final class SimulatedWorkers {
  private static final long EPOCH = 1;
  private static final long STEP_NANOS = Scheduler.TICK_INTERVAL.toNanos();
  private static final double STEP_SECONDS = (double) STEP_NANOS / 1e9;
  private static final double COMPUTE_BYTES_PER_SECOND = 80e6;
  private static final double LINK_BYTES_PER_SECOND = 400e6;
  private static final double FETCHED_FRACTION = 0.45;
  private static final double UPLOADED_FRACTION = 0.22;
  private final EventCounters counters = new EventCounters();
  private final List<SimulatedWorker> workers = new ArrayList<>();
  private final Random random;
  private final double storeBytesPerSecond;
  private final double transferDeviation;
  private long nowNanos;
  private final Scheduler scheduler = new Scheduler(EPOCH, () -> nowNanos, counters, key -> {});
  private List<Long> batchSizes = List.of();
  private int stagedBatchCount;

  record Result(double wallSeconds, long speculativeAttemptCount) {}

  private enum Phase {
    ASSIGNED,
    FETCH,
    COMPUTE,
    UPLOAD,
    ENDED
  }

  /** {@code transferDeviation} is the standard deviation of the logarithm of a transfer's time. */
  SimulatedWorkers(
      long seed,
      List<Double> workerSlowdowns,
      double storeBytesPerSecond,
      double transferDeviation) {
    this.random = new Random(seed);
    this.storeBytesPerSecond = storeBytesPerSecond;
    this.transferDeviation = transferDeviation;
    workerSlowdowns.forEach(slowdown -> workers.add(new SimulatedWorker(slowdown)));
  }

  Result runJob(List<Long> inputSizes) {
    batchSizes = inputSizes;
    BitSet missingIndexes = new BitSet();
    missingIndexes.set(0, batchSizes.size());
    JobSchedule job =
        new JobSchedule(
            new PlanKey(new JobKey(Location.parse("s3://warehouse/table"), "job"), "plan"),
            0,
            InjectedFaults.NONE,
            new JobListener() {
              @Override
              public List<Integer> listReaders(int stageIndex) {
                return List.of();
              }

              @Override
              public void collectFragment(Fragment fragment) {
                stagedBatchCount++;
              }

              @Override
              public boolean canRunOn(WorkerVersions versions) {
                return true;
              }

              @Override
              public void rebuildIndexGroup(IndexGroupId id) {
                throw new AssertionError("No index was missing");
              }

              @Override
              public void restartStage(int lostBatchIndex, int consumerBatchIndex) {
                throw new AssertionError("No data was lost");
              }

              @Override
              public void failJob(Failure failure) {
                throw failure.toException();
              }
            });
    scheduler.addJob(job);
    scheduler.openStages(
        job, List.of(new OpenedStage(0, 0, true, missingIndexes, null, BatchInputs.NONE)));
    while (stagedBatchCount < batchSizes.size()) {
      nowNanos += STEP_NANOS;
      long transferCount =
          workers.stream()
              .flatMap(worker -> worker.attempts.stream())
              .filter(attempt -> attempt.phase != Phase.COMPUTE)
              .count();
      double stepBytes =
          STEP_SECONDS
              * Math.min(LINK_BYTES_PER_SECOND, storeBytesPerSecond / (double) transferCount);
      workers.forEach(worker -> worker.runStep(stepBytes));
      scheduler.runTick();
    }
    return new Result(
        (double) nowNanos / 1e9, counters.getCount(EventCounters.Event.SPECULATIVE_ATTEMPTS));
  }

  private final class SimulatedAttempt {
    final Assignment assignment;
    final long sizeBytes;
    Phase phase = Phase.ASSIGNED;
    double remainingBytes;
    long computeNanos;
    long waitNanos;

    SimulatedAttempt(Assignment assignment) {
      this.assignment = assignment;
      this.sizeBytes = batchSizes.get(assignment.batchIndex());
    }

    void startNextPhase() {
      double noise = Math.exp(transferDeviation * random.nextGaussian());
      switch (phase) {
        case ASSIGNED -> startPhase(Phase.FETCH, FETCHED_FRACTION * noise);
        case FETCH -> startPhase(Phase.COMPUTE, 1);
        case COMPUTE -> startPhase(Phase.UPLOAD, UPLOADED_FRACTION * noise);
        default -> startPhase(Phase.ENDED, 0);
      }
    }

    private void startPhase(Phase nextPhase, double sizeFraction) {
      phase = nextPhase;
      remainingBytes = (double) sizeBytes * sizeFraction;
    }
  }

  private final class SimulatedWorker {
    final List<SimulatedAttempt> attempts = new ArrayList<>();
    private final MessageEndpoint.Receiver<WorkerMessage> connection;
    private final double slowdown;
    private SimulatedAttempt slotHolder;

    SimulatedWorker(double slowdown) {
      this.slowdown = slowdown;
      connection =
          scheduler.acceptConnection(
              message -> {
                message.assignments().forEach(next -> attempts.add(new SimulatedAttempt(next)));
                attempts.removeIf(held -> message.cancelledIds().contains(held.assignment.id()));
              });
      connection.receiveMessage(
          new WorkerMessage(
              EPOCH,
              new WorkerMessage.Registration(
                  "worker-" + workers.size(), 1, List.of(), List.of(), SchedulerFixture.VERSIONS),
              List.of(),
              List.of(),
              List.of(),
              List.of(),
              false));
    }

    void runStep(double transferredBytes) {
      List<WorkerMessage.InputSize> inputSizes = new ArrayList<>();
      List<WorkerMessage.Computed> computed = new ArrayList<>();
      List<WorkerMessage.Report> reports = new ArrayList<>();
      for (SimulatedAttempt attempt : attempts) {
        advanceAttempt(attempt, transferredBytes);
        if (attempt.remainingBytes > 0) {
          continue;
        }
        attempt.startNextPhase();
        long id = attempt.assignment.id();
        if (attempt.phase == Phase.FETCH) {
          inputSizes.add(new WorkerMessage.InputSize(id, attempt.sizeBytes));
        } else if (attempt.phase == Phase.UPLOAD) {
          slotHolder = null;
          computed.add(
              new WorkerMessage.Computed(
                  id, attempt.sizeBytes, attempt.computeNanos, attempt.waitNanos, 0));
        } else if (attempt.phase == Phase.ENDED) {
          Fragment fragment =
              new Fragment(attempt.assignment.batchIndex(), 1, null, "attempt", List.of(), null);
          reports.add(new WorkerMessage.Report(id, fragment, null, false));
        }
      }
      attempts.removeIf(attempt -> attempt.phase == Phase.ENDED);
      connection.receiveMessage(
          new WorkerMessage(EPOCH, null, inputSizes, computed, reports, List.of(), false));
    }

    private void advanceAttempt(SimulatedAttempt attempt, double transferredBytes) {
      if (attempt.phase != Phase.COMPUTE) {
        attempt.remainingBytes -= transferredBytes;
      } else if (attempt.equals(slotHolder) || !attempts.contains(slotHolder)) {
        slotHolder = attempt;
        attempt.remainingBytes -= STEP_SECONDS * COMPUTE_BYTES_PER_SECOND / slowdown;
        attempt.computeNanos += STEP_NANOS;
      } else {
        attempt.waitNanos += STEP_NANOS;
      }
    }
  }
}
