package dev.stagewrite.cluster.scheduling;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.cluster.api.InjectedFaults;
import dev.stagewrite.cluster.api.ReplayCause;
import dev.stagewrite.cluster.messages.WorkerMessage;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A slow store makes no worker count as slow, and gets no duplicates. */
class StalledUploadTest extends SchedulerFixture {
  @Test
  void workerWhoseUploadIsOvertakenDoesNotCountAsSlow() {
    FakeWorker uploader = new FakeWorker(1);
    FakeWorker fast = new FakeWorker(1);
    JobSchedule job = addJob(2);
    advanceClock(1000);
    uploader.computeOldest(1000);
    fast.stageOldest(1000);
    advanceClock(2400);
    fast.stageOldest(1000);

    assertThat(scheduler.getWorkers()).map(WorkerStatus::state).containsOnly("active");
    assertThat(scheduler.getReplayCounts(job)).isEqualTo(Map.of(ReplayCause.STRAGGLER, 1));
  }

  @Test
  void manyOverdueUploadsAreDuplicatedOnlyOnceTheySeemToHang() {
    IntStream.range(0, 20).forEach(unused -> new FakeWorker(1));
    JobSchedule job = addJob(20);
    advanceClock(1000);
    workers.subList(0, 6).forEach(worker -> worker.computeOldest(1000));
    workers.subList(6, 20).forEach(worker -> worker.stageOldest(1000));
    advanceClock(6000);
    assertThat(scheduler.getReplayCounts(job)).isEmpty();
    advanceClock(3000);
    assertThat(scheduler.getReplayCounts(job)).containsOnlyKeys(ReplayCause.STRAGGLER);
  }

  /** Starts a job of one batch on the first of three workers. */
  private JobSchedule startOnlyBatch(InjectedFaults faults) {
    new FakeWorker(1);
    JobSchedule job = addJob("job", 1, 0, faults);
    advanceClock(1000);
    new FakeWorker(1);
    new FakeWorker(1);
    return job;
  }

  private void assertDuplicatedAfter(JobSchedule job, long expectedMillis) {
    advanceClock(expectedMillis - 500);
    assertThat(scheduler.getReplayCounts(job)).isEmpty();
    advanceClock(1000);
    assertThat(scheduler.getReplayCounts(job)).isEqualTo(Map.of(ReplayCause.STRAGGLER, 1));
  }

  @Test
  void duplicatesOnlyBatchWhoseUploadHangs() {
    JobSchedule job = startOnlyBatch(InjectedFaults.NONE);
    workers.get(0).computeOldest(1000);

    assertDuplicatedAfter(job, 10_000);
    workers.get(1).stageOldest(1000);
    assertThat(collectedIndexes).containsExactly(0);
    assertThat(workers.get(0).held).isEmpty();
  }

  @Test
  void uploadOfOnlyBatchGetsAsMuchTimeAsItsComputation() {
    JobSchedule job = startOnlyBatch(InjectedFaults.NONE);
    advanceClock(39_000);
    workers.get(0).computeOldest(40_000);

    assertDuplicatedAfter(job, 40_000);
  }

  @Test
  void uploadOfOnlyBatchGetsTimeForItsOutputSize() {
    JobSchedule job = startOnlyBatch(InjectedFaults.NONE);
    FakeWorker uploader = workers.get(0);
    List<WorkerMessage.OutputSize> outputSizes =
        List.of(new WorkerMessage.OutputSize(uploader.held.get(0).id(), 100_000_000));
    uploader.connection.receiveMessage(
        new WorkerMessage(EPOCH, null, List.of(), List.of(), List.of(), outputSizes, false));
    uploader.computeOldest(1000);

    assertDuplicatedAfter(job, 60_000);
  }

  @Test
  void injectedDelayIsNoUploadTime() {
    JobSchedule job = startOnlyBatch(new InjectedFaults(0, 0, 1, 30_000));
    workers.get(0).computeOldest(1000);

    assertDuplicatedAfter(job, 40_000);
  }

  @Test
  void onlyBatchGetsOneEarlyDuplicateIfEveryUploadHangs() {
    JobSchedule job = startOnlyBatch(InjectedFaults.NONE);
    workers.get(0).computeOldest(1000);
    assertDuplicatedAfter(job, 10_000);
    workers.get(1).computeOldest(1000);

    advanceClock(300_000);
    assertThat(workers.get(2).held).isEmpty();
  }

  @Test
  void slowUploadsOfSeveralJobsGetNoEarlyDuplicate() {
    IntStream.range(0, 4).forEach(unused -> new FakeWorker(1));
    List<JobSchedule> jobs = List.of(addJob(1), addJob("other", 1, 0, InjectedFaults.NONE));
    advanceClock(1000);
    for (FakeWorker worker : workers.stream().filter(each -> !each.held.isEmpty()).toList()) {
      worker.computeOldest(1000);
      advanceClock(2000);
    }

    advanceClock(80_000);
    assertThat(jobs).allSatisfy(job -> assertThat(scheduler.getReplayCounts(job)).isEmpty());
  }

  /** Expected to fail: a fetch that hangs sends the same events as one that is slow. */
  @Test
  void knownIssueOnlyBatchWaitsForWorkerThatReceivesNoLargePacket() {
    JobSchedule job = startOnlyBatch(InjectedFaults.NONE);
    advanceClock(60_000);

    assertThatThrownBy(() -> assertThat(scheduler.getReplayCounts(job)).isNotEmpty())
        .isInstanceOf(AssertionError.class);
  }
}
