package dev.stagewrite.cluster.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.messages.Assignment;
import dev.stagewrite.cluster.messages.WorkerMessage;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.exchange.Replacement;
import dev.stagewrite.core.job.FileMetrics;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.StagedFile;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.exchange.StageCopies;
import dev.stagewrite.plan.MergeRanges;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Loses workers that hold exchange data. Stage {@code n} reads stage {@code n - 1}, and starts at
 * batch {@code 100 * n}.
 */
class LossRecoveryTest extends SchedulerFixture {
  private FakeWorker lost;
  private FakeWorker first;
  private FakeWorker second;

  @BeforeEach
  void startWorkers() {
    isPublishing = false;
    lost = new FakeWorker(1);
    first = new FakeWorker(1);
    second = new FakeWorker(1);
  }

  @Test
  void recomputesAheadOfConsumersOnAllWorkersAndResumesConsumerOnItsWorker() {
    JobSchedule job = addJob(6);
    List<Integer> lostIndexes = finishStage();
    openStage(job, 1, 100, 50);
    disconnectWorker();

    assertThat(first.lostInstanceIds).containsExactly(lost.instanceId);
    assertThat(List.of(getRecovery(first), getRecovery(second)))
        .allMatch(Assignment::isUrgent)
        .map(Assignment::batchIndex)
        .containsExactlyInAnyOrderElementsOf(lostIndexes);

    List<Assignment> consumers =
        first.held.stream().filter(held -> held.batchIndex() >= 100).toList();
    consumers.forEach(consumer -> reportLoss(first, consumer, lostIndexes, true));
    reportSuccess(first, getRecovery(first));
    assertThat(first.getIndexes())
        .doesNotContainAnyElementsOf(consumers.stream().map(Assignment::batchIndex).toList());
    reportSuccess(second, getRecovery(second));

    assertThat(first.getIndexes())
        .containsAll(consumers.stream().map(Assignment::batchIndex).toList());
    assertThat(first.replacements)
        .map(Replacement::batchIndex)
        .containsExactlyInAnyOrderElementsOf(lostIndexes);
    assertThat(new FakeWorker(1).replacements).hasSameElementsAs(first.replacements);
    assertThat(collectedIndexes).hasSize(6);
  }

  @ParameterizedTest
  @CsvSource({"1000000, 8", "100000000, 4", "500000000, 3"})
  void workerKeepsSeveralInputsThatWaitForLostData(long inputSizeBytes, int expectedCount) {
    JobSchedule job = addJob(3);
    List<Integer> lostIndexes = finishStage();
    disconnectWorker();
    workers.remove(first);
    first.connection.closeConnection();
    openStage(job, 1, 100, 50);

    int blockedCount = 0;
    for (; second.held.size() > streamRecoveries(second).count(); blockedCount++) {
      Assignment attempt =
          second.held.stream().filter(held -> held.batchIndex() >= 100).findFirst().orElseThrow();
      second.connection.receiveMessage(
          new WorkerMessage(
              EPOCH,
              null,
              List.of(new WorkerMessage.InputSize(attempt.id(), inputSizeBytes)),
              List.of(),
              List.of(),
              List.of(),
              false));
      reportLoss(second, attempt, lostIndexes, true);
    }

    assertThat(blockedCount).isEqualTo(expectedCount);
  }

  @Test
  void duplicatesNoConsumerThatWaitsForLostData() {
    JobSchedule job = addJob(3);
    List<Integer> lostIndexes = finishStage();
    disconnectWorker();
    IntStream.range(0, 6).forEach(unused -> new FakeWorker(8));
    openStage(job, 1, 100, 1);
    List<Assignment> hungAttempts =
        workers.stream().flatMap(worker -> worker.held.stream()).toList();

    int duplicateCount = 0;
    for (int seconds = 0; seconds < 200; seconds++) {
      advanceClock(1000);
      for (FakeWorker worker : workers) {
        for (Assignment attempt : List.copyOf(worker.held)) {
          if (attempt.batchIndex() == 100 && !hungAttempts.contains(attempt)) {
            reportLoss(worker, attempt, lostIndexes, true);
            duplicateCount++;
          }
        }
      }
    }

    assertThat(duplicateCount).isEqualTo(1);
  }

  @Test
  void recomputesOnlyTheProducersOfUnfinishedMergeBatches() {
    JobSchedule job = addJob(6);
    List<Integer> lostIndexes = finishStage();
    openStage(job, 1, 100, 50);
    Assignment merged = first.held.get(0);
    reportSuccess(first, merged);
    mergeBatchesByProducer.put(
        lostIndexes.get(0),
        new MergeRanges.Readers(1, merged.batchIndex(), merged.batchIndex() + 1));
    mergeBatchesByProducer.put(
        lostIndexes.get(1), new MergeRanges.Readers(1, merged.batchIndex() + 1, 150));
    disconnectWorker();

    assertThat(listRecoveries()).containsExactly(lostIndexes.get(1));
  }

  @Test
  void recomputesWhileTheProducerStageRuns() {
    addJob(50);
    Assignment staged = lost.held.get(0);
    reportSuccess(lost, staged);
    disconnectWorker();
    assertThat(listRecoveries()).containsExactly(staged.batchIndex());
  }

  @Test
  void recomputesLostInputsOfLostBatchesUntilNoStageNeedsThem() {
    JobSchedule job = addJob(3);
    List<Integer> lostIndexes = new ArrayList<>(finishStage());
    openStage(job, 1, 100, 3);
    lostIndexes.addAll(finishStage());
    disconnectWorker();
    assertThat(listRecoveries()).hasSize(2).hasSameElementsAs(lostIndexes);

    openStage(job, 2, 200, 0);
    advanceClock(1000);
    assertThat(listRecoveries()).isEmpty();
  }

  @Test
  void withdrawsTheLossOfAWorkerThatAnswersAgain() {
    addJob(3);
    List<Integer> lostIndexes = finishStage();
    lost.isSilent = true;
    advanceClock(5100);
    assertThat(listRecoveries()).isEqualTo(lostIndexes);

    lost.isSilent = false;
    advanceClock(20);
    assertThat(listRecoveries()).isEmpty();
    assertThat(first.lostInstanceIds).isEmpty();
  }

  @Test
  void successorRecomputesOnlyUnreplacedObjectsOfWorkersThatDoNotRegister() {
    Replacement replacement = new Replacement(1, getLocation(first.instanceId), true);
    scheduler
        .expectCopies(addJob(0))
        .accept(
            new StageCopies(
                Map.of(
                    0, getLocation("ff"), 1, getLocation("ff"), 2, getLocation(second.instanceId)),
                List.of(replacement)));
    advanceClock(1000);
    assertThat(listRecoveries()).isEmpty();
    assertThat(second.replacements).containsExactly(replacement);
    advanceClock(1100);
    assertThat(listRecoveries()).containsExactly(0);
  }

  @Test
  void successorWaitsLongerForTheWorkersOfALargeCluster() {
    Map<Integer, Location> locations =
        IntStream.range(0, 600)
            .boxed()
            .collect(
                Collectors.toMap(
                    index -> index, index -> getLocation(Integer.toHexString(0xff000 + index))));
    scheduler.expectCopies(addJob(0)).accept(new StageCopies(locations, List.of()));

    advanceClock(11_000);
    assertThat(listRecoveries()).isEmpty();

    advanceClock(1100);
    assertThat(listRecoveries()).isNotEmpty();
  }

  @Test
  void restartsAnIrreproducibleStageOnlyForAConsumerWithoutRecord() {
    JobSchedule job = addJob(3);
    List<Integer> lostIndexes = finishStage();
    disconnectWorker();
    reportLoss(first, getRecovery(first), lostIndexes, false);
    advanceClock(1000);
    assertThat(restarts).isEmpty();
    assertThat(listRecoveries()).isEmpty();

    openStage(job, 1, 100, 1);
    reportLoss(first, first.held.get(0), lostIndexes, true);
    reportLoss(first, getRecovery(first), lostIndexes, false);
    assertThat(restarts).containsExactly(List.of(lostIndexes.get(0), 100));
  }

  /** Stages all batches in rounds, and returns those of {@code lost}. */
  private List<Integer> finishStage() {
    List<Integer> lostIndexes = new ArrayList<>();
    while (!lost.held.isEmpty()) {
      lostIndexes.add(lost.held.get(0).batchIndex());
      workers.forEach(worker -> reportSuccess(worker, worker.held.get(0)));
    }
    return lostIndexes;
  }

  private void disconnectWorker() {
    workers.remove(lost);
    lost.connection.closeConnection();
    advanceClock(20);
  }

  private static Stream<Assignment> streamRecoveries(FakeWorker worker) {
    return worker.held.stream().filter(held -> held.kind() == Assignment.Kind.RECOVERY);
  }

  private static Assignment getRecovery(FakeWorker worker) {
    return streamRecoveries(worker).findFirst().orElseThrow();
  }

  private List<Integer> listRecoveries() {
    return workers.stream()
        .flatMap(LossRecoveryTest::streamRecoveries)
        .map(Assignment::batchIndex)
        .distinct()
        .toList();
  }

  private static Location getLocation(String instanceId) {
    return new Location("s3://warehouse/table/stage/00/object@http,worker,1," + instanceId);
  }

  private static void reportSuccess(FakeWorker worker, Assignment assignment) {
    Location location = getLocation(worker.instanceId);
    int index = assignment.batchIndex();
    worker.held.remove(assignment);
    worker.sendEvents(
        List.of(),
        List.of(
            new WorkerMessage.Report(
                assignment.id(),
                new Fragment(
                    index,
                    1,
                    null,
                    "attempt",
                    List.of(new StagedFile(location, 1, 0, FileMetrics.ofRowCount(1))),
                    null),
                null,
                false,
                assignment.kind() == Assignment.Kind.RECOVERY
                    ? new Replacement(index, location, true)
                    : null)));
  }

  private static void reportLoss(
      FakeWorker worker, Assignment assignment, List<Integer> lostIndexes, boolean isRecoverable) {
    Failure failure =
        new Failure(
            ErrorCode.FRAGMENTS_MISSING,
            "lost",
            new Failure.ExchangeLoss(lostIndexes, isRecoverable));
    worker.held.remove(assignment);
    worker.sendEvents(
        List.of(), List.of(new WorkerMessage.Report(assignment.id(), null, failure, false)));
  }
}
