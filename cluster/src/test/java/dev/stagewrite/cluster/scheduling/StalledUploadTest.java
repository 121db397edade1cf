package dev.stagewrite.cluster.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.cluster.api.ReplayCause;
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
}
