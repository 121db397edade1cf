package dev.stagewrite.cluster.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.cluster.messages.WorkerMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When the scheduler asks for more slots, or uses idle ones. */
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
  void firstStragglerThresholdGrowsWithTheBatch() {
    FakeWorker worker = new FakeWorker(1);
    addJob(1);
    worker.connection.receiveMessage(
        new WorkerMessage(
            EPOCH,
            null,
            List.of(new WorkerMessage.InputSize(worker.held.get(0).id(), 500_000_000)),
            List.of(),
            List.of(),
            List.of(),
            false));
    FakeWorker idle = new FakeWorker(1);

    advanceClock(240_000);
    assertThat(idle.held).isEmpty();
    advanceClock(20_000);
    assertThat(idle.getIndexes()).containsExactly(0);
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
