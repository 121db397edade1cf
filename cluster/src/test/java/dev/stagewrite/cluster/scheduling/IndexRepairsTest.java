package dev.stagewrite.cluster.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.messages.WorkerMessage;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.exchange.IndexGroupId;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IndexRepairsTest extends SchedulerFixture {
  private static final IndexGroupId GROUP_ID = new IndexGroupId(0, 3);

  @Test
  void rebuildsGroupOnceForEarlyAndLateReportsOf600Workers() {
    IntStream.range(0, 600).forEach(index -> new FakeWorker(1));
    JobSchedule job = addJob(600);
    List<FakeWorker> earlyWorkers = workers.subList(0, 300);

    earlyWorkers.forEach(this::reportMissingIndex);
    advanceClock(40);
    assertThat(earlyWorkers).allMatch(worker -> worker.held.isEmpty());
    scheduler.finishIndexRebuild(job, GROUP_ID);
    workers.subList(300, 600).forEach(this::reportMissingIndex);
    advanceClock(40);

    assertThat(rebuiltIndexGroups).containsExactly(GROUP_ID);
    assertThat(jobFailures).isEmpty();
    assertThat(workers.stream().flatMap(worker -> worker.getIndexes().stream()).distinct())
        .hasSize(600);
  }

  @Test
  void stopsJobWhoseGroupStaysUnreadable() {
    FakeWorker worker = new FakeWorker(1);
    JobSchedule job = addJob(1);

    for (int count = 0; count < IndexRepairs.REBUILD_LIMIT; count++) {
      reportMissingIndex(worker);
      scheduler.finishIndexRebuild(job, GROUP_ID);
      advanceClock(20);
    }
    assertThat(jobFailures).isEmpty();
    reportMissingIndex(worker);

    assertThat(rebuiltIndexGroups).hasSize(IndexRepairs.REBUILD_LIMIT);
    assertThat(jobFailures).singleElement().asString().contains("3 rebuilds", "is missing");
  }

  private void reportMissingIndex(FakeWorker worker) {
    Failure failure =
        new Failure(ErrorCode.FRAGMENTS_MISSING, "It is missing", null, GROUP_ID, false);
    worker.sendEvents(
        List.of(),
        List.of(new WorkerMessage.Report(worker.held.remove(0).id(), null, failure, false)));
  }
}
