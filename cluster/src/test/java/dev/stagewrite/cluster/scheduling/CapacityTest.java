package dev.stagewrite.cluster.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** What the scheduler tells an autoscaler, and the client of a job that has no worker. */
class CapacityTest extends SchedulerFixture {
  @Test
  void desiresSlotsThatFinishTheBacklogInAMinute() {
    assertThat(scheduler.countDesiredSlots()).isZero();
    JobSchedule job = addJob(601);
    assertThat(scheduler.countDesiredSlots()).isEqualTo(601);

    new FakeWorker(1).stageOldest(15_000);
    assertThat(scheduler.countDesiredSlots()).isBetween(150L, 151L);

    scheduler.removeJob(job, false);
    assertThat(scheduler.countDesiredSlots()).isZero();
  }

  @Test
  void explainsTheWaitOfAJobWithoutAvailableWorker() {
    JobSchedule job = addJob(3);
    advanceClock(2000);
    assertThat(scheduler.explainWait(job)).isEmpty();
    advanceClock(2000);
    assertThat(scheduler.explainWait(job).orElseThrow()).contains("No worker is registered");

    FakeWorker worker = new FakeWorker(1);
    advanceClock(20);
    assertThat(scheduler.explainWait(job)).isEmpty();

    worker.isSilent = true;
    advanceClock(9000);
    assertThat(scheduler.explainWait(job).orElseThrow()).contains("unresponsive");
  }
}
