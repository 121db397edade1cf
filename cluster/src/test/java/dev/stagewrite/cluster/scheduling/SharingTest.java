package dev.stagewrite.cluster.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.cluster.api.InjectedFaults;
import dev.stagewrite.cluster.messages.Assignment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharingTest extends SchedulerFixture {
  private List<String> listJobIds(FakeWorker worker) {
    return worker.held.stream().map(assignment -> assignment.plan().job().jobId()).toList();
  }

  @Test
  void queuesNoLargeBatchInFrontOfSmallOnes() {
    FakeWorker worker = new FakeWorker(4);
    addJob("large", 100, 0, InjectedFaults.NONE);
    addJob("small", 1000, 0, InjectedFaults.NONE);

    worker.stageOldest(3000);
    advanceClock(20);
    for (int step = 0; step < 100; step++) {
      worker.held.sort(
          Comparator.comparing(assignment -> assignment.plan().job().jobId().equals("large")));
      worker.stageOldest(20);
      advanceClock(20);
    }

    assertThat(listJobIds(worker))
        .filteredOn("large"::equals)
        .as("only those that hold a slot")
        .hasSizeLessThanOrEqualTo(4);
  }

  @Test
  void dividesTimeEquallyBetweenMoreJobsThanSlots() {
    FakeWorker worker = new FakeWorker(1);
    for (int index = 0; index < 20; index++) {
      addJob((index % 2 == 0 ? "short" : "long") + index, 10_000, 0, InjectedFaults.NONE);
    }
    long shortMillis = 0;
    long totalMillis = 0;

    while (totalMillis < 60_000) {
      assertThat(worker.held).hasSizeLessThanOrEqualTo(3);
      boolean isShort = listJobIds(worker).get(0).startsWith("short");
      long batchMillis = isShort ? 20 : 400;
      advanceClock(batchMillis);
      worker.stageOldest(batchMillis);
      shortMillis += isShort ? batchMillis : 0;
      totalMillis += batchMillis;
    }

    assertThat((double) shortMillis / (double) totalMillis).isBetween(0.4, 0.6);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void attemptOnASilentWorkerTakesNothingFromItsJobsShare(boolean workerReturns) {
    FakeWorker silent = new FakeWorker(1);
    JobSchedule job = addJob("invoices", 2, 0, InjectedFaults.NONE);
    FakeWorker other = new FakeWorker(1);
    addJob("endless", 10_000, 0, InjectedFaults.NONE);
    silent.isSilent = true;
    advanceClock(5200);

    List<String> stagedJobIds = new ArrayList<>();
    for (int step = 0; step < 20; step++) {
      stagedJobIds.add(other.stageOldest(20).plan().job().jobId());
      advanceClock(20);
    }
    assertThat(stagedJobIds).filteredOn("invoices"::equals).hasSize(2);

    if (workerReturns) {
      silent.sendEvents(List.of(), List.of());
    } else {
      silent.connection.closeConnection();
    }
    assertThat(job.share.pendingCount).isZero();
    assertThat(job.share.computingCount).isZero();
  }

  @Test
  void preemptsDownToTheFairShareAfterTenSeconds() {
    FakeWorker worker = new FakeWorker(4);
    addJob("endless", 100, 0, InjectedFaults.NONE);
    addJob("invoices", 100, 0, InjectedFaults.NONE);

    advanceClock(9000);
    assertThat(listJobIds(worker)).filteredOn("endless"::equals).hasSize(4);
    advanceClock(2000);
    List<Assignment> survivors = List.copyOf(worker.held);
    advanceClock(60_000);

    assertThat(listJobIds(worker)).containsExactly("endless", "endless", "invoices", "invoices");
    assertThat(worker.held).isEqualTo(survivors);
  }

  @Test
  void preemptsLowerPriorityAtOnceAndReturnsItsSlotsAfterwards() {
    FakeWorker worker = new FakeWorker(4);
    addJob("endless", 100, 0, InjectedFaults.NONE);
    JobSchedule job = addJob("invoices", 4, 1, InjectedFaults.NONE);

    advanceClock(20);
    assertThat(listJobIds(worker)).hasSize(4).containsOnly("invoices");
    IntStream.range(0, 4).forEach(unused -> worker.stageOldest(10));
    advanceClock(1000);
    assertThat(worker.held).as("at a barrier").isEmpty();
    scheduler.removeJob(job, true);

    assertThat(listJobIds(worker)).hasSize(8).containsOnly("endless");
  }

  @Test
  void letsALongBatchFinishBesideAStreamOfShortJobs() {
    FakeWorker worker = new FakeWorker(1);
    addJob("nightly", 1, 0, InjectedFaults.NONE);

    int shortJobCount = 0;
    int runningSeconds = 0;
    JobSchedule shortJob = addJob("short-0", 1, 0, InjectedFaults.NONE);
    for (int second = 0; second < 1800 && runningSeconds < 300; second++) {
      Assignment running = worker.held.get(0);
      advanceClock(1000);
      runningSeconds = running.equals(worker.held.get(0)) ? runningSeconds + 1 : 0;
      if (listJobIds(worker).get(0).startsWith("short")) {
        worker.stageOldest(1000);
        scheduler.removeJob(shortJob, true);
        shortJob = addJob("short-" + ++shortJobCount, 1, 0, InjectedFaults.NONE);
      }
    }

    assertThat(runningSeconds).isEqualTo(300);
    assertThat(shortJobCount).isPositive();
  }

  @Test
  void letsTwoJobsOfLongBatchesFinishOnOneSlot() {
    FakeWorker worker = new FakeWorker(1);
    addJob("first", 1, 0, InjectedFaults.NONE);
    addJob("second", 1, 0, InjectedFaults.NONE);

    int runningSeconds = 0;
    for (int second = 0; second < 1800 && collectedIndexes.size() < 2; second++) {
      Optional<Assignment> running = worker.held.stream().findFirst();
      advanceClock(1000);
      runningSeconds =
          running.isPresent() && running.equals(worker.held.stream().findFirst())
              ? runningSeconds + 1
              : 0;
      if (runningSeconds == 300) {
        worker.stageOldest(300_000);
        runningSeconds = 0;
      }
    }

    assertThat(collectedIndexes).hasSize(2);
  }
}
