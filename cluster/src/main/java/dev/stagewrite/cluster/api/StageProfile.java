package dev.stagewrite.cluster.api;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.stagewrite.core.ByteSizes;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The measurements of one query stage. {@link StageProgress} describes the first components.
 *
 * @param measuredBatchCount the batches in the sums, which exclude those of the last seconds before
 *     a failover; {@code rowCount} and {@code outputSizeBytes} of a published stage include them
 * @param startMillis when the stage opened, counted from the start of the job's first stage
 * @param retryCount the attempts beyond the first of each batch
 * @param retryCountsByCause the terms of {@code retryCount}; empty in profiles before release 0.4.0
 * @param lostAttemptCount the attempts that were running when their worker was lost
 * @param repeatedMillis the time of all attempts but the one that first staged each batch
 * @param batchCountsByReader the measured batches by what decoded their scan; empty without a scan
 * @param slowestBatches the longest attempts, running ones included, slowest first
 */
public record StageProfile(
    int stageIndex,
    String description,
    List<Integer> dependencies,
    StageProgress.Status status,
    @Nullable Integer batchCount,
    int stagedBatchCount,
    int measuredBatchCount,
    long startMillis,
    long durationMillis,
    long inputSizeBytes,
    long rowCount,
    long outputSizeBytes,
    long spilledBytes,
    int retryCount,
    @JsonSetter(nulls = Nulls.AS_EMPTY) Map<ReplayCause, Integer> retryCountsByCause,
    @JsonSetter(nulls = Nulls.AS_EMPTY) int lostAttemptCount,
    @JsonSetter(nulls = Nulls.AS_EMPTY) long repeatedMillis,
    @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, Integer> batchCountsByReader,
    BatchTimes batchTimes,
    List<BatchProfile> slowestBatches) {
  /**
   * Where the measured batches spent their time, in total.
   *
   * @param fetchMillis from the assignment until the input was local
   * @param waitMillis waiting for a slot or for upload capacity
   * @param uploadMillis writing the files and the record
   */
  public record BatchTimes(
      long fetchMillis, long waitMillis, long computeMillis, long uploadMillis) {}

  /** Returns the components that {@link StageProgress} has. */
  public StageProgress toProgress() {
    return new StageProgress(
        stageIndex,
        description,
        dependencies,
        status,
        batchCount,
        stagedBatchCount,
        inputSizeBytes,
        inputSizeBytes);
  }

  /** Returns a copy with other output totals, and {@code change} applied to the slowest batches. */
  public StageProfile withDetails(
      long rowCount, long outputSizeBytes, UnaryOperator<BatchProfile> change) {
    return new StageProfile(
        stageIndex,
        description,
        dependencies,
        status,
        batchCount,
        stagedBatchCount,
        measuredBatchCount,
        startMillis,
        durationMillis,
        inputSizeBytes,
        rowCount,
        outputSizeBytes,
        spilledBytes,
        retryCount,
        retryCountsByCause,
        lostAttemptCount,
        repeatedMillis,
        batchCountsByReader,
        batchTimes,
        slowestBatches.stream().map(change).toList());
  }

  /** Returns what limits the stage, as the end of a sentence. */
  String describeLimit(boolean hasJobEnded) {
    BatchProfile slowest = slowestBatches.isEmpty() ? null : slowestBatches.get(0);
    if (slowest == null) {
      return hasJobEnded || status == StageProgress.Status.FINISHED
          ? "none of its batches was measured"
          : "none of its batches has a slot";
    }
    boolean isStaged = slowest.phase() == BatchProfile.Phase.STAGED;
    int otherCount = measuredBatchCount - (isStaged ? 1 : 0);
    long otherMillis =
        batchTimes.computeMillis
            + batchTimes.uploadMillis
            - (isStaged ? slowest.durationMillis() : 0);
    String spill =
        spilledBytes == 0 ? "" : ". It spilled " + ByteSizes.formatSize(spilledBytes) + " to disk";
    boolean isSkewed =
        otherCount > 0
            && 2 * slowest.durationMillis() > durationMillis
            && slowest.durationMillis() * otherCount > 3 * (otherMillis + batchTimes.fetchMillis);
    if (isSkewed || measuredBatchCount == 0) {
      return String.format(
          Locale.ROOT,
          "batch %d, with %s of input, %s %.1f s on worker %s%s",
          slowest.batchIndex(),
          ByteSizes.formatSize(slowest.inputSizeBytes()),
          isStaged
              ? "took"
              : (hasJobEnded ? "was " : "has been ")
                  + slowest.phase().name().toLowerCase(Locale.ROOT)
                  + " for",
          slowest.durationMillis() / 1e3,
          slowest.workerName(),
          spill);
    }
    Map.Entry<String, Long> longest =
        Stream.of(
                Map.entry("computing", batchTimes.computeMillis),
                Map.entry("fetching input", batchTimes.fetchMillis),
                Map.entry("uploading", batchTimes.uploadMillis))
            .max(Map.Entry.comparingByValue())
            .orElseThrow();
    return String.format(
        Locale.ROOT,
        "%s %d%% of the time %s%s",
        measuredBatchCount == 1 ? "its one batch spent" : "its batches spent",
        Math.round(
            100.0
                * longest.getValue()
                / Math.max(
                    1,
                    batchTimes.fetchMillis
                        + batchTimes.waitMillis
                        + batchTimes.computeMillis
                        + batchTimes.uploadMillis)),
        longest.getKey(),
        spill);
  }
}
