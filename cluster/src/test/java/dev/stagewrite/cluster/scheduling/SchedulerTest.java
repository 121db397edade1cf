package dev.stagewrite.cluster.scheduling;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.InjectedFaults;
import dev.stagewrite.cluster.api.JobProfile;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.ReplayCause;
import dev.stagewrite.cluster.api.StageProgress;
import dev.stagewrite.cluster.messages.Assignment;
import dev.stagewrite.cluster.messages.WorkerMessage;
import dev.stagewrite.cluster.messages.WorkerVersions;
import dev.stagewrite.core.ErrorCode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SchedulerTest extends SchedulerFixture {
  @Test
  void fillsIdleSlotsBeforeAnyWorkerPrefetches() {
    List<FakeWorker> fakeWorkers = List.of(new FakeWorker(1), new FakeWorker(1), new FakeWorker(1));
    addJob(4);
    assertThat(fakeWorkers)
        .extracting(FakeWorker::getIndexes)
        .containsExactly(List.of(0, 3), List.of(1), List.of(2));
  }

  @Test
  void smallFirstBatchDoesNotDeepenThePrefetchOfLargeOnes() {
    FakeWorker worker = new FakeWorker(1);
    addJob(100);
    long firstId = worker.held.get(0).id();
    advanceClock(1000);
    worker.connection.receiveMessage(
        new WorkerMessage(
            EPOCH,
            null,
            List.of(
                new WorkerMessage.InputSize(firstId, 40_000_000),
                new WorkerMessage.InputSize(worker.held.get(1).id(), 160_000_000)),
            List.of(new WorkerMessage.Computed(firstId, 40_000_000, 100_000_000, 0, 0)),
            List.of(),
            List.of(),
            false));
    assertThat(worker.getIndexes()).containsExactly(0, 1, 2);
  }

  @Test
  void movesPrefetchedBatchToIdleSlot() {
    FakeWorker busy = new FakeWorker(1);
    addJob(2);
    FakeWorker joined = new FakeWorker(1);
    advanceClock(20);
    assertThat(busy.getIndexes()).containsExactly(0);
    assertThat(joined.getIndexes()).containsExactly(1);
  }

  @Test
  void spreadsOpenedStageOverLeastLoadedWorkersWithoutWaitingForTick() {
    IntStream.range(0, 4).forEach(unused -> new FakeWorker(8));
    JobSchedule job = addJob(2);

    openStage(job, 1, 50_000_000, 2);

    assertThat(workers)
        .extracting(FakeWorker::getIndexes)
        .containsExactly(List.of(0), List.of(1), List.of(50_000_000), List.of(50_000_001));
  }

  @Test
  void assignsNothingToWorkerWithOtherVersions() {
    FakeWorker outdated = new FakeWorker(4, new WorkerVersions(Map.of(), Set.of()));
    JobSchedule job = addJob(2);
    assertThat(scheduler.explainWait(job).orElseThrow()).contains("engine version");

    FakeWorker current = new FakeWorker(1);
    advanceClock(100_000);

    assertThat(outdated.held).isEmpty();
    assertThat(current.getIndexes()).containsExactly(0, 1);
  }

  @Test
  void reachesHealthyWorkerPastHungOnesAndAvoidsThemInTheNextJob() {
    List<FakeWorker> hungWorkers = List.of(new FakeWorker(8), new FakeWorker(8), new FakeWorker(8));
    FakeWorker healthy = new FakeWorker(8);
    JobSchedule job = addJob(16);

    for (int step = 0; step < 100; step++) {
      while (!healthy.held.isEmpty()) {
        healthy.stageOldest(10);
      }
      advanceClock(100);
      workers.forEach(worker -> assertThat(worker.getIndexes()).doesNotHaveDuplicates());
    }
    scheduler.removeJob(job, true);
    addJob("next", 16, 0, InjectedFaults.NONE);

    assertThat(collectedIndexes).hasSize(16);
    assertThat(hungWorkers).allSatisfy(worker -> assertThat(worker.held).hasSize(1));
  }

  @Test
  void profilesLargeJobInBoundedSpaceAndNamesItsUnfinishedBatch() {
    new FakeWorker(1);
    FakeWorker worker = new FakeWorker(1);
    JobSchedule job = addJob(10_000);
    for (int step = 0; step < 2; step++) {
      while (!worker.held.isEmpty()) {
        worker.stageOldest(1);
      }
      advanceClock(20);
    }
    advanceClock(2000);

    JobStatistics.Snapshot snapshot =
        scheduler.getStatistics(
            job,
            List.of(
                new StageProgress(
                    0, "scan", List.of(), StageProgress.Status.RUNNING, 10_000, 9999)));

    assertThat(snapshot.timeline()).hasSize(1250);
    assertThat(snapshot.stages().get(0).inputSizeBytes()).isEqualTo(9999 * 160_000_000L);
    assertThat(
            JobProfile.of(
                    JobProgress.ofEmpty(job.plan.job(), JobProgress.Phase.RUNNING, null),
                    null,
                    "",
                    0,
                    3000,
                    960,
                    0,
                    snapshot.stages(),
                    snapshot.timeline())
                .bottleneck())
        .isEqualTo(
            "Stage 0 took 2.0 of 3.0 s: batch 0, with 0 B of input, has been computing for 2.0 s on worker worker-0");
  }

  @Test
  void duplicatesHungUploadOfJobThatHoldsNoSlot() {
    FakeWorker hung = new FakeWorker(1);
    FakeWorker healthy = new FakeWorker(1);
    addJob(2);
    advanceClock(1000);
    hung.sendEvents(
        List.of(
            new WorkerMessage.Computed(hung.held.get(0).id(), 160_000_000, 1_000_000_000, 0, 0)),
        List.of());
    healthy.stageOldest(1000);

    advanceClock(2000);

    assertThat(healthy.getIndexes()).containsExactly(0);
  }

  @Test
  void duplicatesHungBatchOnWorkerThatFailedOnce() {
    FakeWorker healthy = new FakeWorker(1);
    FakeWorker hung = new FakeWorker(1);
    addJob(1);
    healthy.failOldest(ErrorCode.STORE_UNAVAILABLE);
    advanceClock(100_000);

    assertThat(hung.getIndexes()).containsExactly(0);
    assertThat(healthy.getIndexes()).containsExactly(0);
  }

  @Test
  void duplicatesOnBrokenWorkersDoNotFailLongBatch() {
    FakeWorker healthy = new FakeWorker(1);
    List<FakeWorker> brokenWorkers =
        IntStream.range(0, 8).mapToObj(unused -> new FakeWorker(1)).toList();
    addJob(9);
    for (int step = 0; step < 300; step++) {
      for (FakeWorker broken : brokenWorkers) {
        while (!broken.held.isEmpty()) {
          broken.failOldest(ErrorCode.FAILURE);
        }
      }
      advanceClock(1000);
    }

    assertThat(healthy.getIndexes()).contains(0);
    assertThat(jobFailures).isEmpty();
  }

  /**
   * Runs batch 0 without end on one worker, while others that have staged a batch fail its
   * duplicates.
   */
  private void failDuplicatesOfEndlessAttempt(int failingWorkerCount, boolean holdsSlot) {
    FakeWorker holder = new FakeWorker(1);
    List<FakeWorker> others =
        Stream.generate(() -> new FakeWorker(1)).limit(failingWorkerCount).toList();
    addJob(failingWorkerCount + 1);
    others.forEach(worker -> worker.stageOldest(100));
    if (holdsSlot) {
      List<WorkerMessage.OutputSize> sizes =
          List.of(new WorkerMessage.OutputSize(holder.held.get(0).id(), 0));
      holder.connection.receiveMessage(
          new WorkerMessage(EPOCH, null, List.of(), List.of(), List.of(), sizes, false));
    }
    for (int step = 0; step < 4000 && jobFailures.isEmpty(); step++) {
      others.stream()
          .filter(worker -> !worker.held.isEmpty())
          .forEach(worker -> worker.failOldest(ErrorCode.FAILURE));
      advanceClock(1000);
    }
  }

  @Test
  void failingBatchStopsItsJobBesideHungFetch() {
    failDuplicatesOfEndlessAttempt(2, /* holdsSlot= */ false);

    assertThat(jobFailures)
        .first()
        .extracting(Failure::message)
        .asString()
        .contains("4 failures of batch 0");
    assertThat(clock.get()).isBetween(900_000_000_000L, 940_000_000_000L);
  }

  @Test
  void singleFailingWorkerStopsJobOnlyAfterLongFetchTimeout() {
    failDuplicatesOfEndlessAttempt(1, /* holdsSlot= */ false);

    assertThat(jobFailures).isNotEmpty();
    assertThat(clock.get()).isBetween(900_000_000_000L, 960_000_000_000L);
  }

  /** Expected to fail: a worker kills the process of an attempt that ignores its cancellation. */
  @Test
  void knownIssueReplacementCancelsAttemptBesideOldestOnes() {
    List<FakeWorker> workers = Stream.generate(() -> new FakeWorker(4)).limit(4).toList();
    addJob(4);
    assertThat(workers).allSatisfy(worker -> assertThat(worker.held).hasSize(1));
    for (int step = 0; step < 3000; step++) {
      advanceClock(1000);
    }

    assertThatThrownBy(
            () -> assertThat(workers).allSatisfy(worker -> assertThat(worker.held).hasSize(4)))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void failingBatchStopsItsJobBesideHungComputation() {
    failDuplicatesOfEndlessAttempt(2, /* holdsSlot= */ true);

    assertThat(jobFailures)
        .first()
        .extracting(Failure::message)
        .asString()
        .contains("4 failures of batch 0");
    assertThat(clock.get()).isBetween(3_600_000_000_000L, 3_640_000_000_000L);
  }

  @Test
  void duplicatesAgainIfDuplicateWaitsBehindHungAttempt() {
    FakeWorker healthy = new FakeWorker(1);
    List<FakeWorker> hungWorkers = List.of(new FakeWorker(1), new FakeWorker(1));
    addJob(2);
    healthy.failOldest(ErrorCode.STORE_UNAVAILABLE);
    advanceClock(1000);
    assertThat(hungWorkers).allSatisfy(worker -> assertThat(worker.held).hasSize(1));
    for (int step = 0; step < 600; step++) {
      advanceClock(1000);
      if (!healthy.held.isEmpty()) {
        healthy.stageOldest(100);
      }
    }

    assertThat(collectedIndexes).containsExactlyInAnyOrder(0, 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 8})
  void slowFailingBatchStopsItsJobAlthoughItsDuplicatesOverlap(int workerCount) {
    IntStream.range(0, workerCount).forEach(unused -> new FakeWorker(1));
    addJob(20);
    Map<Long, Integer> runSecondsById = new HashMap<>();

    for (int second = 0;
        second < FailureTracker.FAILURE_LIMIT * 31 + 20 && jobFailures.isEmpty();
        second++) {
      for (FakeWorker worker : workers) {
        if (worker.getIndexes().indexOf(0) != 0 && !worker.held.isEmpty()) {
          worker.stageOldest(1000);
        } else if (!worker.held.isEmpty()
            && runSecondsById.merge(worker.held.get(0).id(), 1, Integer::sum) == 30) {
          worker.failOldest(ErrorCode.FAILURE);
        }
      }
      advanceClock(1000);
    }

    assertThat(jobFailures)
        .first()
        .extracting(Failure::message)
        .asString()
        .contains("4 failures of batch 0");
  }

  @Test
  void failsJobAtFirstDataError() {
    FakeWorker worker = new FakeWorker(1);
    addJob(1);

    worker.failOldest(ErrorCode.DATA_ERROR);

    assertThat(jobFailures).extracting(Failure::code).containsExactly(ErrorCode.DATA_ERROR);
  }

  @Test
  void sharesWorkersEquallyBetweenTwentyJobs() {
    FakeWorker worker = new FakeWorker(4);
    IntStream.range(0, 20).forEach(index -> addJob("job-" + index, 1000, 0, InjectedFaults.NONE));
    Map<String, Integer> counts = new HashMap<>();
    for (int step = 0; step < 2000; step++) {
      counts.merge(worker.stageOldest(1000).plan().job().jobId(), 1, Integer::sum);
    }
    assertThat(counts)
        .hasSize(20)
        .allSatisfy((jobId, count) -> assertThat(count).isBetween(92, 108));
  }

  @Test
  void speculatesOnStragglerAndCancelsTheLoser() {
    FakeWorker slow = new FakeWorker(1);
    FakeWorker fast = new FakeWorker(1);
    JobSchedule job = addJob(2);
    advanceClock(1000);
    fast.stageOldest(1000);
    advanceClock(1000);
    assertThat(fast.held).isEmpty();
    advanceClock(400);
    assertThat(fast.getIndexes()).containsExactly(0);
    assertThat(scheduler.getJobStatus(job, "").stragglers())
        .extracting(ScheduleStatus.Straggler::workerName)
        .containsExactly("worker-0");
    fast.stageOldest(1000);
    assertThat(slow.held).isEmpty();
    assertThat(collectedIndexes).containsExactly(1, 0);
    assertThat(scheduler.getReplayCounts(job)).isEqualTo(Map.of(ReplayCause.STRAGGLER, 1));
  }

  @Test
  void workerThatIsOvertakenCountsAsSlowAlthoughItFinishesNothing() {
    new FakeWorker(1);
    FakeWorker fast = new FakeWorker(1);
    JobSchedule job = addJob(2);
    advanceClock(1000);
    fast.stageOldest(1000);
    advanceClock(2400);
    fast.stageOldest(1000);

    assertThat(scheduler.getWorkers()).map(WorkerStatus::state).containsExactly("slow", "active");
    assertThat(scheduler.getReplayCounts(job)).isEqualTo(Map.of(ReplayCause.STRAGGLER, 1));
  }

  @Test
  void limitsConcurrentSpeculationButReachesEveryStraggler() {
    IntStream.range(0, 20).forEach(unused -> new FakeWorker(1));
    JobSchedule job = addJob(20);
    advanceClock(1000);
    workers.subList(6, 20).forEach(worker -> worker.stageOldest(1000));
    advanceClock(2000);
    assertThat(scheduler.getReplayCounts(job)).containsEntry(ReplayCause.STRAGGLER, 2);
    advanceClock(4000);
    assertThat(workers.subList(6, 20)).flatMap(FakeWorker::getIndexes).contains(0, 1, 2, 3, 4, 5);
  }

  @Test
  void doesNotSpeculateWhileTheCommitterIsBehind() {
    new FakeWorker(1);
    FakeWorker fast = new FakeWorker(1);
    isCommitterStalled = true;
    JobSchedule job = addJob(JobSchedule.COLLECTION_LIMIT + 8);
    while (!fast.held.isEmpty()) {
      fast.stageOldest(1);
      scheduler.runTick();
    }
    advanceClock(2000);
    assertThat(collectedIndexes)
        .hasSizeBetween(JobSchedule.COLLECTION_LIMIT, JobSchedule.COLLECTION_LIMIT + 4);
    assertThat(scheduler.getReplayCounts(job)).isEmpty();
  }

  @Test
  void resumesDispatchGraduallyAfterTheCommitterWasBehind() {
    isCommitterStalled = true;
    FakeWorker worker = new FakeWorker(2000);
    JobSchedule job = addJob(20_000);
    while (!worker.held.isEmpty()) {
      worker.stageOldest(1000);
    }
    advanceClock(20);
    collectedIndexes.forEach(index -> scheduler.finishCollection(job, index, null));
    advanceClock(20);
    assertThat(worker.held.size()).isBetween(2000, 2500);
    advanceClock(2000);
    assertThat(worker.held.size()).isEqualTo(4000);
  }

  @Test
  void doesNotCompareReducersWithMapBatches() {
    FakeWorker worker = new FakeWorker(4);
    JobSchedule job = addJob(1);
    worker.stageOldest(10);
    openStage(job, 1, 1, 1);
    advanceClock(2000);
    assertThat(worker.getIndexes()).containsExactly(1);
    assertThat(scheduler.getReplayCounts(job)).isEmpty();
  }

  @Test
  void redeliversBatchesOfSilentWorkerAndAcceptsItsLateReport() {
    FakeWorker silent = new FakeWorker(1);
    FakeWorker other = new FakeWorker(1);
    addJob(1);
    silent.isSilent = true;
    advanceClock(5200);
    assertThat(other.held).singleElement().matches(Assignment::mayBeStaged);
    silent.stageOldest(10);
    assertThat(collectedIndexes).containsExactly(0);
    assertThat(other.held).isEmpty();
  }

  @Test
  void doesNotCountItsOwnPauseAsSilenceOfWorkers() {
    new FakeWorker(1);
    clock.addAndGet(TimeUnit.MINUTES.toNanos(1));
    scheduler.runTick();
    assertThat(scheduler.getWorkers()).extracting(WorkerStatus::state).containsExactly("active");
  }

  @Test
  void neverFailsJobForWorkerDeaths() {
    addJob(1);
    for (int deathCount = 0; deathCount < 10; deathCount++) {
      FakeWorker worker = new FakeWorker(1);
      assertThat(worker.getIndexes()).containsExactly(0);
      worker.connection.closeConnection();
    }
    assertThat(jobFailures).isEmpty();
  }

  @Test
  void failsJobWhenOneBatchKeepsFailingButNotForStoreOutage() {
    FakeWorker worker = new FakeWorker(1);
    addJob(1);
    for (int count = 0; count < 20; count++) {
      worker.failOldest(ErrorCode.STORE_UNAVAILABLE);
      assertThat(worker.held).as("attempts during the backoff").isEmpty();
      advanceClock(10_300);
    }
    assertThat(jobFailures).isEmpty();
    IntStream.range(0, 4).forEach(unused -> worker.failOldest(ErrorCode.INVALID_INPUT));
    assertThat(jobFailures)
        .singleElement()
        .extracting(Failure::message)
        .asString()
        .contains("batch 0", "worker-0", "the cause");
  }

  @Test
  void brokenWorkersDoNotFailTheJob() {
    FakeWorker healthy = new FakeWorker(1);
    List<FakeWorker> brokenWorkers =
        IntStream.range(0, 8).mapToObj(unused -> new FakeWorker(1)).toList();
    addJob(50);
    for (int step = 0; step < 200 && collectedIndexes.size() < 50; step++) {
      for (FakeWorker broken : brokenWorkers) {
        while (!broken.held.isEmpty()) {
          broken.failOldest(ErrorCode.FAILURE);
        }
      }
      advanceClock(100);
      if (!healthy.held.isEmpty()) {
        healthy.stageOldest(100);
      }
    }
    assertThat(jobFailures).isEmpty();
    assertThat(collectedIndexes).hasSize(50).doesNotHaveDuplicates();
  }

  @Test
  void workerThatFailsOnlyOneBatchDoesNotFailTheJob() {
    FakeWorker nearlyFull = new FakeWorker(1);
    FakeWorker busy = new FakeWorker(1);
    addJob(50);
    for (int step = 0; step < 30; step++) {
      failFirstBatchOrStage(nearlyFull);
    }
    assertThat(scheduler.getWorkers().get(0).failureCount()).isOne();
    for (int step = 0; step < 100; step++) {
      failFirstBatchOrStage(nearlyFull);
      if (!busy.held.isEmpty()) {
        busy.stageOldest(1000);
      }
      advanceClock(20);
    }
    assertThat(jobFailures).isEmpty();
    assertThat(collectedIndexes).hasSize(50).doesNotHaveDuplicates();
  }

  @Test
  void failsJobEarlyWhenOneBatchFailsOnEveryWorker() {
    IntStream.range(0, 3).forEach(unused -> new FakeWorker(1));
    addJob(1000);
    for (int step = 0; step < 30 && jobFailures.isEmpty(); step++) {
      workers.forEach(SchedulerTest::failFirstBatchOrStage);
    }
    assertThat(jobFailures).first().extracting(Failure::message).asString().contains("batch 0");
  }

  private static void failFirstBatchOrStage(FakeWorker worker) {
    if (worker.getIndexes().indexOf(0) == 0) {
      worker.failOldest(ErrorCode.FAILURE);
    } else if (!worker.held.isEmpty()) {
      worker.stageOldest(1000);
    }
  }

  @Test
  void adoptsAttemptsThatPredecessorAssigned() {
    FakeWorker worker =
        new FakeWorker(
            4,
            new Assignment(
                1, createPlanKey("job"), 1, Assignment.Kind.REGULAR, false, 0, null, false, null));
    addJob(3);
    assertThat(worker.getIndexes()).containsExactly(1, 0, 2);
    worker.stageOldest(10);
    assertThat(collectedIndexes).containsExactly(1);
  }

  @Test
  void keepsBothAttemptsOfInjectedReplayAndCollectsOne() {
    FakeWorker worker = new FakeWorker(2);
    addJob("job", 1, 0, new InjectedFaults(1, 0, 0, 0));
    worker.stageOldest(10);
    assertThat(worker.getIndexes()).containsExactly(0);
    worker.stageOldest(10);
    assertThat(collectedIndexes).containsExactly(0);
  }

  @Test
  void redeliversBatchWhoseRecordTheCommitterCouldNotTake() {
    FakeWorker worker = new FakeWorker(1);
    JobSchedule job = addJob(1);
    worker.stageOldest(10);
    scheduler.finishCollection(job, 0, new Failure(ErrorCode.STORE_UNAVAILABLE, "timeout"));
    advanceClock(20);
    assertThat(worker.held).singleElement().matches(Assignment::mayBeStaged);
  }

  @Test
  void collectsEveryBatchOnceUnderRandomWorkerFaults() {
    Random random = new Random(1);
    openStage(addJob("job", 500, 0, new InjectedFaults(0.04, 0, 0, 0)), 1, 10_000, 2500);
    IntStream.range(0, 8).forEach(unused -> new FakeWorker(2));
    for (int step = 0; step < 100_000 && collectedIndexes.size() < 3000; step++) {
      FakeWorker worker = workers.get(random.nextInt(workers.size()));
      int action = random.nextInt(100);
      if (action == 0) {
        worker.connection.closeConnection();
        workers.remove(worker);
        new FakeWorker(1 + random.nextInt(3));
      } else if (action == 1) {
        worker.isSilent = !worker.isSilent;
      } else if (action < 12) {
        advanceClock(random.nextInt(1000));
      } else if (!worker.held.isEmpty() && !worker.isSilent) {
        if (action < 15) {
          worker.failOldest(ErrorCode.STORE_UNAVAILABLE);
        } else {
          worker.stageOldest(1 + random.nextInt(100));
        }
      }
    }
    assertThat(collectedIndexes).hasSize(3000).doesNotHaveDuplicates();
  }
}
