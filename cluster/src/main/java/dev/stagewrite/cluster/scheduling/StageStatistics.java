package dev.stagewrite.cluster.scheduling;

import dev.stagewrite.cluster.api.BatchProfile;
import dev.stagewrite.cluster.api.StageProfile;
import dev.stagewrite.cluster.api.StageProgress;
import dev.stagewrite.cluster.messages.WorkerMessage;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.exchange.ExchangeOutput;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The sums and the slowest batches of one query stage. */
final class StageStatistics {
  private static final int SLOWEST_BATCH_COUNT = 5;
  private static final Comparator<BatchProfile> SLOWEST_FIRST =
      Comparator.comparingLong(BatchProfile::durationMillis).reversed();

  private final long startMillis;
  private final List<BatchProfile> slowestBatches = new ArrayList<>();
  private long endMillis;
  private int batchCount;
  private int retryCount;
  private long inputSizeBytes;
  private long rowCount;
  private long outputSizeBytes;
  private long spilledBytes;
  private long fetchNanos;
  private long waitNanos;
  private long computeNanos;
  private long uploadNanos;

  StageStatistics(long startMillis) {
    this.startMillis = startMillis;
    this.endMillis = startMillis;
  }

  void addRetry() {
    retryCount++;
  }

  void addBatch(BatchProfile batch, Delivery delivery, Fragment fragment, long nowNanos) {
    batchCount++;
    endMillis = batch.startMillis() + batch.durationMillis();
    inputSizeBytes += batch.inputSizeBytes();
    rowCount += ExchangeOutput.countRows(fragment);
    outputSizeBytes += fragment.sumSizeBytes();
    spilledBytes += batch.spilledBytes();
    WorkerMessage.Computed computed = delivery.computed;
    if (computed != null) {
      fetchNanos +=
          Math.max(
              0,
              delivery.computedAtNanos
                  - delivery.assignedAtNanos
                  - computed.computeNanos()
                  - computed.waitNanos());
      waitNanos += computed.waitNanos();
      computeNanos += computed.computeNanos();
      uploadNanos += nowNanos - delivery.computedAtNanos;
    }
    slowestBatches.add(batch);
    slowestBatches.sort(SLOWEST_FIRST);
    if (slowestBatches.size() > SLOWEST_BATCH_COUNT) {
      slowestBatches.remove(SLOWEST_BATCH_COUNT);
    }
  }

  StageProfile toProfile(StageProgress stage, List<BatchProfile> runningBatches, long nowMillis) {
    return new StageProfile(
        stage.stageIndex(),
        stage.description(),
        stage.dependencies(),
        stage.status(),
        stage.batchCount(),
        stage.stagedBatchCount(),
        batchCount,
        startMillis,
        (stage.status() == StageProgress.Status.RUNNING ? nowMillis : endMillis) - startMillis,
        inputSizeBytes,
        rowCount,
        outputSizeBytes,
        spilledBytes,
        retryCount,
        new StageProfile.BatchTimes(
            fetchNanos / 1_000_000,
            waitNanos / 1_000_000,
            computeNanos / 1_000_000,
            uploadNanos / 1_000_000),
        Stream.concat(
                slowestBatches.stream(),
                runningBatches.stream().filter(batch -> batch.stageIndex() == stage.stageIndex()))
            .sorted(SLOWEST_FIRST)
            .limit(SLOWEST_BATCH_COUNT)
            .toList());
  }
}
