package dev.stagewrite.cluster.scheduling;

import dev.stagewrite.cluster.api.BatchProfile;
import dev.stagewrite.cluster.api.ReplayCause;
import dev.stagewrite.cluster.api.StageProfile;
import dev.stagewrite.cluster.api.StageProgress;
import dev.stagewrite.core.job.Fragment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The measurements of one job, in space that does not grow with its batch count. */
public final class JobStatistics {
  private static final int TIMELINE_LIMIT = 2048;

  private final Map<Integer, StageStatistics> stages = new HashMap<>();
  private List<BatchProfile> timeline = new ArrayList<>();
  private long startNanos;
  private long batchCount;

  /** The timeline has one of this many batches. */
  private long sampleInterval = 1;

  /** The measurements at one time. */
  public record Snapshot(List<StageProfile> stages, List<BatchProfile> timeline) {
    /** Returns the end of the last measurement, counted from the start of the first stage. */
    public long getEndMillis() {
      return stages.stream()
          .mapToLong(stage -> stage.startMillis() + stage.durationMillis())
          .max()
          .orElse(0);
    }
  }

  /** What the measured batches of a stage have read and written. */
  public record StageSizes(int batchCount, long inputBytes, long outputBytes) {}

  JobStatistics() {}

  void addStage(int stageIndex, long nowNanos) {
    if (stages.isEmpty()) {
      startNanos = nowNanos;
    }
    stages.putIfAbsent(stageIndex, new StageStatistics(toMillis(nowNanos)));
  }

  /** The clock continues at the snapshot's end, so the time in between belongs to no stage. */
  void restoreSnapshot(Snapshot snapshot, long nowNanos) {
    startNanos = nowNanos - snapshot.getEndMillis() * 1_000_000;
    snapshot.stages().forEach(stage -> stages.put(stage.stageIndex(), new StageStatistics(stage)));
    timeline = new ArrayList<>(snapshot.timeline());
    timeline.sort(Comparator.comparingLong(BatchProfile::startMillis));
    batchCount = snapshot.stages().stream().mapToLong(StageProfile::measuredBatchCount).sum();
    sampleInterval = Math.max(1, Math.round((double) batchCount / Math.max(1, timeline.size())));
  }

  StageSizes getSizes(int stageIndex) {
    return getStage(stageIndex).getSizes();
  }

  void addLostAttempt(Delivery attempt) {
    getStage(attempt.getStage().stageIndex).addLostAttempt();
  }

  void addRepeatedWork(Delivery attempt, long nowNanos) {
    getStage(attempt.getStage().stageIndex).addRepeatedNanos(nowNanos - attempt.startedAtNanos);
  }

  void addRetry(int stageIndex, ReplayCause cause) {
    getStage(stageIndex).addRetry(cause);
  }

  void addBatch(Delivery delivery, Fragment fragment, long nowNanos) {
    BatchProfile batch = describeAttempt(delivery, BatchProfile.Phase.STAGED, nowNanos);
    getStage(batch.stageIndex()).addBatch(batch, delivery, fragment, nowNanos);
    if (batchCount++ % sampleInterval == 0) {
      timeline.add(batch);
    }
    if (timeline.size() > TIMELINE_LIMIT) {
      timeline =
          new ArrayList<>(
              IntStream.range(0, timeline.size())
                  .filter(index -> index % 2 == 0)
                  .mapToObj(timeline::get)
                  .toList());
      sampleInterval *= 2;
    }
  }

  Snapshot createSnapshot(
      List<StageProgress> progress, Stream<Delivery> runningAttempts, long nowNanos) {
    List<BatchProfile> running =
        runningAttempts
            .map(
                attempt ->
                    describeAttempt(
                        attempt,
                        attempt.computed == null
                            ? BatchProfile.Phase.COMPUTING
                            : BatchProfile.Phase.UPLOADING,
                        nowNanos))
            .toList();
    return new Snapshot(
        progress.stream()
            .map(
                stage -> getStage(stage.stageIndex()).toProfile(stage, running, toMillis(nowNanos)))
            .toList(),
        List.copyOf(timeline));
  }

  private StageStatistics getStage(int stageIndex) {
    return Objects.requireNonNullElseGet(stages.get(stageIndex), () -> new StageStatistics(0));
  }

  private BatchProfile describeAttempt(Delivery attempt, BatchProfile.Phase phase, long nowNanos) {
    long startMillis = Math.max(0, toMillis(attempt.startedAtNanos));
    return new BatchProfile(
        attempt.assignment.batchIndex(),
        attempt.getStage().stageIndex,
        attempt.worker.name,
        phase,
        startMillis,
        toMillis(nowNanos) - startMillis,
        Objects.requireNonNullElse(attempt.inputSizeBytes, 0L),
        attempt.computed == null ? 0 : attempt.computed.spilledBytes(),
        null);
  }

  private long toMillis(long nanos) {
    return (nanos - startNanos) / 1_000_000;
  }
}
