package dev.stagewrite.cluster.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.cluster.api.InjectedFaults;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** A batch that crashes its workers stops its job. Preempted workers stop none. */
class WorkerCrashTest extends SchedulerFixture {
  @Test
  void stopsOnlyTheJobWhoseBatchCrashesEveryWorker() {
    addJob("harmless", 1, 0, InjectedFaults.NONE);
    addJob("fatal", 1, 0, InjectedFaults.NONE);
    for (int crashCount = 0; crashCount < CrashTracker.CONSECUTIVE_LOSS_LIMIT; crashCount++) {
      assertThat(jobFailures).isEmpty();
      FakeWorker worker = new FakeWorker(2);
      if (worker.held.stream()
          .noneMatch(assignment -> assignment.plan().equals(createPlanKey("fatal")))) {
        worker.stageOldest(1);
      }
      worker.connection.closeConnection();
    }

    assertThat(jobFailures).hasSize(1);
    assertThat(jobFailures.get(0).message()).contains("'fatal'", "5 attempts of batch 0");
  }

  @Test
  void stopsCrashingBatchWhileOtherBatchesAreStaged() {
    addJob(1000);
    for (int crashCount = 0; crashCount < CrashTracker.TOTAL_LOSS_LIMIT; crashCount++) {
      assertThat(jobFailures).isEmpty();
      FakeWorker worker = new FakeWorker(2);
      do {
        if (worker.getIndexes().get(0) == 0) {
          Collections.swap(worker.held, 0, 1);
        }
        worker.stageOldest(1000);
      } while (worker.getIndexes().get(0) != 0);
      worker.connection.closeConnection();
    }

    assertThat(jobFailures).hasSize(1);
    assertThat(jobFailures.get(0).message()).contains("20 attempts of batch 0");
  }

  @Test
  void continuesWhileIdleWorkersAreLostToo() {
    addJob(1);
    for (int lossCount = 1; lossCount < CrashTracker.TOTAL_LOSS_LIMIT; lossCount++) {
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
    for (int count = 0; count < 2 * CrashTracker.TOTAL_LOSS_LIMIT; count++) {
      worker.connection.closeConnection();
      worker = new FakeWorker(1, worker.held.get(0));
    }

    assertThat(jobFailures).isEmpty();
  }
}
