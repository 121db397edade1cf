package dev.stagewrite.cluster.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.cluster.api.InjectedFaults;
import dev.stagewrite.core.ErrorCode;
import org.junit.jupiter.api.Test;

class StoreFailureTest extends SchedulerFixture {
  @Test
  void workerWithoutStoreDoesNotGetTheFirstBatchOfLaterJobs() {
    FakeWorker cutOff = new FakeWorker(1);
    FakeWorker healthy = new FakeWorker(1);
    JobSchedule first = addJob(1);
    cutOff.failOldest(ErrorCode.STORE_UNAVAILABLE);
    advanceClock(100);
    healthy.stageOldest(100);
    scheduler.removeJob(first, true);

    addJob("second", 1, 0, InjectedFaults.NONE);

    assertThat(cutOff.held).isEmpty();
    assertThat(healthy.getIndexes()).containsExactly(0);
  }
}
