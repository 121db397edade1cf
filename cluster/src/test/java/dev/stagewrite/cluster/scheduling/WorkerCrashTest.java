package dev.stagewrite.cluster.scheduling;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.InjectedFaults;
import dev.stagewrite.cluster.messages.Assignment;
import dev.stagewrite.cluster.messages.WorkerMessage;
import dev.stagewrite.core.ErrorCode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch that crashes its workers stops its job. Preempted workers stop none. */
class WorkerCrashTest extends SchedulerFixture {
  private static final int STEP_MILLIS = 200;

  private static final int LONG_STEP_COUNT = 50;

  private final List<FakeWorker> pool = new ArrayList<>();
  private final Map<String, JobSchedule> jobsById = new HashMap<>();
  private final Map<Long, Integer> stepCountsByAssignmentId = new HashMap<>();
  private Predicate<Assignment> isFatal = assignment -> false;
  private Predicate<FakeWorker> isHanging = worker -> false;
  private int slotCount = 1;
  private int crashStepCount = 3;
  private int batchStepCount = LONG_STEP_COUNT;
  private boolean hasStableNames = true;
  private int crashCount;

  private void startPool(int workerCount) {
    IntStream.range(0, workerCount).forEach(index -> pool.add(startWorker(index)));
  }

  private FakeWorker startWorker(int index) {
    return hasStableNames
        ? new FakeWorker("host-" + index, slotCount, VERSIONS)
        : new FakeWorker(slotCount);
  }

  private void killWorkers(int... indexes) {
    for (int index : indexes) {
      pool.get(index).connection.closeConnection();
      pool.get(index).isSilent = true;
      scheduler.runTick();
    }
    for (int index : indexes) {
      pool.set(index, startWorker(index));
    }
  }

  private void submitJob(String jobId, int batchCount, int priority) {
    jobsById.put(jobId, addJob(jobId, batchCount, priority, InjectedFaults.NONE));
  }

  private static boolean belongsTo(Assignment assignment, String jobIdPrefix) {
    return assignment.plan().job().jobId().startsWith(jobIdPrefix);
  }

  /** Runs the attempts in the slots of the pool, and calls {@code faults} after each step. */
  private void runSteps(int stepCount, IntConsumer faults) {
    for (int step = 1; step <= stepCount; step++) {
      advanceClock(STEP_MILLIS);
      IntStream.range(0, pool.size()).forEach(this::runAttempts);
      faults.accept(step);
      jobsById.forEach(
          (jobId, job) -> {
            if (jobFailures.stream().anyMatch(failure -> failure.message().contains(jobId))) {
              scheduler.removeJob(job, false);
            }
          });
    }
  }

  private void runAttempts(int workerIndex) {
    FakeWorker worker = pool.get(workerIndex);
    for (Assignment assignment : worker.held.stream().limit(slotCount).toList()) {
      int stepCount = stepCountsByAssignmentId.merge(assignment.id(), 1, Integer::sum);
      if (isHanging.test(worker)) {
        return;
      }
      if (isFatal.test(assignment)) {
        if (stepCount >= crashStepCount) {
          crashCount++;
          killWorkers(workerIndex);
          return;
        }
      } else if (stepCount >= batchStepCount && worker.held.remove(assignment)) {
        worker.held.add(0, assignment);
        worker.stageOldest((long) batchStepCount * STEP_MILLIS);
      }
    }
  }

  private void assertCompletion(int batchCount) {
    runSteps(20 * LONG_STEP_COUNT, step -> {});
    assertThat(jobFailures).isEmpty();
    assertThat(collectedIndexes).hasSize(batchCount);
  }

  private void assertFailureOfBatchZero() {
    assertThat(jobFailures)
        .singleElement()
        .extracting(Failure::message)
        .asString()
        .contains("'fatal'", "attempts of batch 0");
  }

  @ParameterizedTest
  @CsvSource({"1,true", "1,false", "2,true", "5,false"})
  void stopsOnlyTheJobWhoseBatchCrashesEveryWorker(int workerCount, boolean hasStableNames) {
    this.hasStableNames = hasStableNames;
    slotCount = 2;
    isFatal = assignment -> belongsTo(assignment, "fatal");
    submitJob("harmless", 1, 0);
    submitJob("fatal", 1, 0);
    startPool(workerCount);
    runSteps(400, step -> {});

    assertFailureOfBatchZero();
    assertThat(crashCount).isEqualTo(7);
    assertThat(collectedIndexes).containsExactly(0);
  }

  @Test
  void stopsCrashingBatchWhileOtherBatchesAreStaged() {
    slotCount = 2;
    batchStepCount = 1;
    isFatal = assignment -> assignment.batchIndex() == 0;
    submitJob("fatal", 1000, 0);
    startPool(2);
    runSteps(400, step -> {});

    assertFailureOfBatchZero();
    assertThat(crashCount).isEqualTo(7);
    assertThat(collectedIndexes).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void stopsEveryJobWhoseBatchesAllCrashWorkers(int workerCount) {
    slotCount = 2;
    isFatal = assignment -> true;
    List.of("fatal-a", "fatal-b", "fatal-c").forEach(jobId -> submitJob(jobId, 100, 0));
    startPool(workerCount);
    runSteps(1000, step -> {});

    assertThat(jobFailures).hasSize(3);
  }

  @Test
  void stopsCrashingBatchBesideCrashLoopingWorker() {
    isFatal = assignment -> true;
    submitJob("fatal", 1, 0);
    startPool(4);
    runSteps(400, step -> killWorkers(3));

    assertFailureOfBatchZero();
  }

  @Test
  void leavesSlotsToOtherJobsDuringBackoff() {
    batchStepCount = 1;
    isFatal = assignment -> belongsTo(assignment, "fatal");
    submitJob("fatal", 100, 1);
    submitJob("harmless", 2, 0);
    startPool(1);
    for (int step = 0; step < 400 && jobFailures.isEmpty(); step++) {
      runSteps(1, unused -> {});
    }

    assertThat(jobFailures).hasSize(1);
    assertThat(collectedIndexes).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"1,1", "2,1", "3,1", "3,12"})
  void survivesPreemptionsOfWholePool(int workerCount, int batchCount) {
    slotCount = 2;
    submitJob("healthy", batchCount, 0);
    startPool(workerCount);
    Random random = new Random(1);
    for (int count = 0; count < 100; count++) {
      runSteps(workerCount == 1 ? 5 : 1 + random.nextInt(20), step -> {});
      List<Integer> order = new ArrayList<>(IntStream.range(0, workerCount).boxed().toList());
      Collections.shuffle(order, random);
      killWorkers(order.stream().mapToInt(Integer::intValue).toArray());
    }

    assertCompletion(batchCount);
  }

  @ParameterizedTest
  @CsvSource({"2,1", "3,1", "3,12"})
  void survivesKillsOfOneWorkerAfterAnother(int workerCount, int jobCount) {
    IntStream.range(0, jobCount).forEach(index -> submitJob("healthy-" + index, 1, 0));
    startPool(workerCount);
    for (int count = 0; count < 100; count++) {
      runSteps(5, step -> {});
      killWorkers(count % workerCount);
    }

    assertCompletion(jobCount);
  }

  @ParameterizedTest
  @CsvSource({"1,true", "2,true", "2,false"})
  void survivesRandomKills(int workerCount, boolean hasStableNames) {
    this.hasStableNames = hasStableNames;
    batchStepCount = 4 * LONG_STEP_COUNT;
    submitJob("healthy", 1, 0);
    startPool(workerCount);
    Random random = new Random(1);
    runSteps(
        1000,
        step -> {
          if (random.nextInt(4) == 0) {
            killWorkers(random.nextInt(workerCount));
          }
        });

    assertCompletion(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void finishesBesideWorkerThatCrashesWithEveryBatch(boolean hasStableNames) {
    this.hasStableNames = hasStableNames;
    submitJob("healthy", 4, 0);
    startPool(2);
    runSteps(
        6 * LONG_STEP_COUNT,
        step -> {
          if (!pool.get(1).held.isEmpty()) {
            killWorkers(1);
          }
        });

    assertThat(jobFailures).isEmpty();
    assertThat(collectedIndexes).hasSize(4);
  }

  @Test
  void finishesOnWorkersThatDrainBeforeTheBackoffEnds() {
    submitJob("healthy", 1, 0);
    startPool(1);
    for (int count = 0; count < 4; count++) {
      runSteps(LONG_STEP_COUNT - 1, step -> {});
      killWorkers(0);
    }
    for (int count = 0; count < 2; count++) {
      runSteps(LONG_STEP_COUNT + 1, step -> {});
      pool.get(0)
          .connection
          .receiveMessage(
              new WorkerMessage(EPOCH, null, List.of(), List.of(), List.of(), List.of(), true));
      killWorkers(0);
    }

    assertThat(collectedIndexes).containsExactly(0);
  }

  /** Kills a worker {@code killCount} times, each one step after it has got a batch. */
  private void killWorkerWithBatch(int workerIndex, int killCount) {
    for (int count = 0; count < killCount; count++) {
      for (int step = 0; step < 4000 && pool.get(workerIndex).held.isEmpty(); step++) {
        runSteps(1, unused -> {});
      }
      assertThat(pool.get(workerIndex).held).as("attempts after %d kills", count).isNotEmpty();
      runSteps(1, step -> {});
      killWorkers(workerIndex);
    }
  }

  @ParameterizedTest
  @CsvSource({"2,true", "4,true", "4,false", "8,true", "8,false"})
  void finishesOnRestartedWorkerBesideHangingWorker(int killCount, boolean hasStableNames) {
    this.hasStableNames = hasStableNames;
    submitJob("healthy", 1, 0);
    startPool(2);
    isHanging = pool.get(0)::equals;
    killWorkerWithBatch(1, killCount);

    assertCompletion(1);
  }

  @Test
  void runsOtherBatchesWhileTheProbeHangs() {
    batchStepCount = 5;
    hasStableNames = false;
    submitJob("healthy", 40, 0);
    startPool(1);
    killWorkerWithBatch(0, 4);
    isHanging = pool.get(0)::equals;
    pool.add(startWorker(1));

    assertCompletion(40);
  }

  @ParameterizedTest
  @CsvSource({"2,true", "4,false"})
  void runsOnRestartedWorkerBesideBusyWorker(int killCount, boolean hasStableNames) {
    this.hasStableNames = hasStableNames;
    submitJob("long", 1, 1);
    startPool(2);
    isHanging = worker -> worker.held.stream().anyMatch(held -> belongsTo(held, "long"));
    submitJob("healthy", 1, 0);
    killWorkerWithBatch(1, killCount);
    runSteps(5 * LONG_STEP_COUNT, step -> {});

    assertThat(collectedIndexes).containsExactly(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void finishesLongBatchWhoseDuplicatesCrashOneWorker(boolean hasStableNames) {
    this.hasStableNames = hasStableNames;
    batchStepCount = 40 * LONG_STEP_COUNT;
    submitJob("healthy", 1, 0);
    startPool(2);
    runSteps(
        batchStepCount,
        step -> {
          if (!pool.get(1).held.isEmpty()) {
            killWorkers(1);
          }
        });

    assertCompletion(1);
  }

  @Test
  void finishesBesideHangingWorkerAndAnotherJobsFatalBatch() {
    hasStableNames = false;
    slotCount = 2;
    batchStepCount = 5 * LONG_STEP_COUNT;
    submitJob("healthy", 1, 0);
    startPool(1);
    runSteps(batchStepCount - 1, step -> {});
    killWorkers(0);
    isFatal = assignment -> belongsTo(assignment, "fatal");
    submitJob("fatal", 1, 0);
    killWorkerWithBatch(0, 4);
    isHanging = pool.get(0)::equals;
    pool.add(startWorker(1));
    pool.add(startWorker(2));
    runSteps(120 * LONG_STEP_COUNT, step -> {});

    assertThat(collectedIndexes).containsExactly(0);
  }

  @Test
  void stopsCrashingBatchOnWorkerThatRestartsSlowly() {
    submitJob("fatal", 1, 0);
    startPool(1);
    for (int count = 0; count < 7; count++) {
      for (int step = 0; step < 100 && pool.get(0).held.isEmpty(); step++) {
        advanceClock(STEP_MILLIS);
      }
      advanceClock(STEP_MILLIS);
      pool.get(0).connection.closeConnection();
      advanceClock(120_000);
      pool.set(0, startWorker(0));
    }

    assertFailureOfBatchZero();
  }

  /** Expected to fail: the coordinator sees the same events as with a fatal batch. */
  @Test
  void knownIssueKillsThatFollowTheBatchStopItsJob() {
    submitJob("healthy", 1, 0);
    startPool(1);
    runSteps(
        400,
        step -> {
          if (!pool.get(0).held.isEmpty()) {
            killWorkers(0);
          }
        });

    assertThatThrownBy(() -> assertThat(jobFailures).isEmpty()).isInstanceOf(AssertionError.class);
  }

  @Test
  void stopsCrashingBatchWhileOtherWorkersAreReplaced() {
    hasStableNames = false;
    isFatal = assignment -> true;
    submitJob("fatal", 1, 0);
    startPool(4);

    runSteps(400, step -> killWorkers(3));

    assertFailureOfBatchZero();
  }

  @Test
  void stopsSlowCrashingBatchWhoseDuplicatesOverlap() {
    batchStepCount = 1;
    crashStepCount = 100;
    isFatal = assignment -> assignment.batchIndex() == 0;
    submitJob("fatal", 20, 0);
    startPool(4);

    runSteps(3000, step -> {});

    assertFailureOfBatchZero();
    assertThat(crashCount).isLessThanOrEqualTo(9);
  }

  /** One of 40 workers is replaced every 2 s, and a third of them once. */
  @ParameterizedTest
  @CsvSource({"1,true", "2,true", "3,true", "1,false", "2,false", "3,false"})
  void tellsCrashingBatchFromSteadyPreemption(long seed, boolean hasFatalBatch) {
    hasStableNames = false;
    crashStepCount = LONG_STEP_COUNT;
    isFatal = assignment -> hasFatalBatch && assignment.batchIndex() == 0;
    submitJob("fatal", 400, 0);
    startPool(40);
    Random random = new Random(seed);

    runSteps(
        2000,
        step -> {
          if (step == 175) {
            killWorkers(IntStream.range(0, 13).toArray());
          } else if (step % 10 == 0) {
            killWorkers(random.nextInt(40));
          }
        });

    if (hasFatalBatch) {
      assertFailureOfBatchZero();
    } else {
      assertCompletion(400);
    }
  }

  /** The job continues, because a long batch beside workers that crash causes the same events. */
  @Test
  void spacesOutFatalDuplicatesOfHangingAttempt() {
    isFatal = assignment -> true;
    submitJob("fatal", 1, 0);
    startPool(2);
    isHanging = pool.get(0)::equals;

    runSteps(60 * LONG_STEP_COUNT, step -> {});

    assertThat(crashCount).isBetween(7, 10);
    assertThat(jobFailures).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"4,3,1", "5,4,1", "4,3,200", "4,2,100"})
  void finishesOnTheOnlyWorkerThatDoesNotHang(
      int workerCount, int healthyIndex, int durationFactor) {
    batchStepCount = durationFactor * LONG_STEP_COUNT;
    submitJob("healthy", 1, 0);
    startPool(workerCount);
    isHanging = worker -> !worker.equals(pool.get(healthyIndex));
    runSteps(100 * LONG_STEP_COUNT, step -> {});
    assertThat(pool.subList(0, 3)).allSatisfy(worker -> assertThat(worker.held).hasSize(1));
    runSteps(
        (workerCount == 4 && durationFactor == 1 ? 50 : 700) * LONG_STEP_COUNT,
        step -> assertAttemptLimit());

    assertCompletion(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void keepsTheTwoOldestAttemptsOfLongBatch(int healthyIndex) {
    batchStepCount = 300 * LONG_STEP_COUNT;
    submitJob("healthy", 1, 0);
    startPool(6);
    isHanging = worker -> !worker.equals(pool.get(healthyIndex));
    runSteps(batchStepCount, step -> assertAttemptLimit());

    assertCompletion(1);
    assertThat(stepCountsByAssignmentId).hasSizeLessThanOrEqualTo(5);
  }

  @Test
  void replacesHungAttemptOnWorkerThatFailedOnce() {
    submitJob("healthy", 1, 0);
    startPool(5);
    pool.get(0).failOldest(ErrorCode.STORE_UNAVAILABLE);
    isHanging = worker -> !worker.equals(pool.get(0));
    runSteps(300 * LONG_STEP_COUNT, step -> {});

    assertCompletion(1);
  }

  private void assertAttemptLimit() {
    assertThat(pool.stream().mapToInt(worker -> worker.held.size()).sum()).isLessThanOrEqualTo(3);
  }

  @Test
  void continuesWhileIdleWorkersAreLostToo() {
    addJob(1);
    for (int lossCount = 1; lossCount < 100; lossCount++) {
      FakeWorker busy = new FakeWorker(1);
      new FakeWorker(1).connection.closeConnection();
      busy.connection.closeConnection();
    }
    new FakeWorker(1).stageOldest(1);

    assertThat(jobFailures).isEmpty();
    assertThat(collectedIndexes).containsExactly(0);
  }

  @Test
  void reconnectionIsNoCrash() {
    addJob(1);
    FakeWorker worker = new FakeWorker(1);
    for (int count = 0; count < 40; count++) {
      advanceClock(STEP_MILLIS);
      worker.connection.closeConnection();
      worker = new FakeWorker(1, worker.held.get(0));
    }

    assertThat(jobFailures).isEmpty();
  }
}
