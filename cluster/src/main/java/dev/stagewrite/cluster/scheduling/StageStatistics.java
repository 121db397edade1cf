package dev.stagewrite.cluster.scheduling;

import dev.stagewrite.cluster.api.BatchProfile;
import dev.stagewrite.cluster.api.ReplayCause;
import dev.stagewrite.cluster.api.StageProfile;
import dev.stagewrite.cluster.api.StageProgress;
import dev.stagewrite.cluster.messages.WorkerMessage;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.exchange.ExchangeOutput;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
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
  private final Map<ReplayCause, Integer> retryCounts = new EnumMap<>(ReplayCause.class);
  private final Map<String, Integer> batchCountsByReader = new TreeMap<>();
  private int lostAttemptCount;
  private long repeatedNanos;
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

  /** Continues from {@code profile}, without its running attempts. */
  StageStatistics(StageProfile profile) {
    startMillis = profile.startMillis();
    endMillis = startMillis + profile.durationMillis();
    profile.slowestBatches().stream()
        .filter(batch -> batch.phase() == BatchProfile.Phase.STAGED)
        .forEach(slowestBatches::add);
    batchCount = profile.measuredBatchCount();
    retryCounts.putAll(profile.retryCountsByCause());
    lostAttemptCount = profile.lostAttemptCount();
    batchCountsByReader.putAll(profile.batchCountsByReader());
    repeatedNanos = profile.repeatedMillis() * 1_000_000;
    inputSizeBytes = profile.inputSizeBytes();
    rowCount = profile.rowCount();
    outputSizeBytes = profile.outputSizeBytes();
    spilledBytes = profile.spilledBytes();
    fetchNanos = profile.batchTimes().fetchMillis() * 1_000_000;
    waitNanos = profile.batchTimes().waitMillis() * 1_000_000;
    computeNanos = profile.batchTimes().computeMillis() * 1_000_000;
    uploadNanos = profile.batchTimes().uploadMillis() * 1_000_000;
  }

  void addRetry(ReplayCause cause) {
    retryCounts.merge(cause, 1, Integer::sum);
  }

  void addLostAttempt() {
    lostAttemptCount++;
  }

  void addRepeatedNanos(long nanos) {
    repeatedNanos += nanos;
  }

  JobStatistics.StageSizes getSizes() {
    return new JobStatistics.StageSizes(batchCount, inputSizeBytes, outputSizeBytes);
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
      Optional.ofNullable(computed.scanReader())
          .ifPresent(reader -> batchCountsByReader.merge(reader, 1, Integer::sum));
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
        retryCounts.values().stream().mapToInt(Integer::intValue).sum(),
        new EnumMap<>(retryCounts),
        lostAttemptCount,
        repeatedNanos / 1_000_000,
        new TreeMap<>(batchCountsByReader),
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
