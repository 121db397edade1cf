package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.BatchProfile;
import dev.stagewrite.cluster.api.StageProfile;
import dev.stagewrite.cluster.scheduling.JobStatistics;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.RecordFormat;
import dev.stagewrite.core.storage.WriteCondition;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the measurements of a running job, so that its profile survives a failover. Each stage has
 * its own record, which a restart of that stage leaves behind. A record that cannot be written or
 * read costs only measurements. Thread-safe.
 */
final class StatisticsCheckpoints {
  /** A failover loses the measurements of about this long. Shorter jobs write nothing. */
  static final Duration INTERVAL = Duration.ofSeconds(5);

  private static final Logger LOGGER = LoggerFactory.getLogger(StatisticsCheckpoints.class);
  private static final RecordFormat<Checkpoint> FORMAT =
      RecordFormat.of("stage statistics", Checkpoint.class);

  private final Job job;
  private final Map<Integer, Long> savedEventCounts = new ConcurrentHashMap<>();

  record Checkpoint(StageProfile stage, List<BatchProfile> timeline) {}

  StatisticsCheckpoints(Job job) {
    this.job = job;
  }

  JobStatistics.Snapshot readSnapshot() {
    List<Checkpoint> checkpoints =
        job
            .getTable()
            .getEnvironment()
            .parallelism()
            .map(
                IntStream.range(0, job.getPlan().stages().size()).boxed().toList(),
                this::findCheckpoint)
            .stream()
            .flatMap(Optional::stream)
            .toList();
    checkpoints.forEach(
        found -> savedEventCounts.put(found.stage().stageIndex(), countEvents(found.stage())));
    return new JobStatistics.Snapshot(
        checkpoints.stream().map(Checkpoint::stage).toList(),
        checkpoints.stream().flatMap(found -> found.timeline().stream()).toList());
  }

  private Optional<Checkpoint> findCheckpoint(int stageIndex) {
    try {
      return FORMAT.findRecord(job.getTable().getStore(), getKey(stageIndex));
    } catch (StagewriteException e) {
      LOGGER.debug("Cannot read {}: {}", getKey(stageIndex), e.getMessage());
      return Optional.empty();
    }
  }

  /** Writes the stages that have changed, unless the job has ended and its cleanup may have run. */
  void writeSnapshot(JobStatistics.Snapshot snapshot) {
    List<StageProfile> changed =
        snapshot.stages().stream()
            .filter(
                stage ->
                    countEvents(stage) != savedEventCounts.getOrDefault(stage.stageIndex(), 0L))
            .toList();
    try {
      if (!changed.isEmpty()
          && job.getStateMachine()
              .findState()
              .filter(found -> found.state().status() == JobState.Status.OPEN)
              .isPresent()) {
        changed.forEach(stage -> writeCheckpoint(stage, snapshot.timeline()));
      }
    } catch (StagewriteException e) {
      LOGGER.debug("Cannot store the statistics of job={}: {}", job.getId(), e.getMessage());
    }
  }

  private void writeCheckpoint(StageProfile stage, List<BatchProfile> timeline) {
    Checkpoint checkpoint =
        new Checkpoint(
            stage,
            timeline.stream().filter(batch -> batch.stageIndex() == stage.stageIndex()).toList());
    job.getTable()
        .getStore()
        .putObject(
            getKey(stage.stageIndex()),
            Payload.of(FORMAT.encodeRecord(checkpoint)),
            WriteCondition.NONE);
    savedEventCounts.put(stage.stageIndex(), countEvents(stage));
  }

  private static long countEvents(StageProfile stage) {
    return (long) stage.measuredBatchCount() + stage.retryCount() + stage.repeatedMillis();
  }

  private Location getKey(int stageIndex) {
    return job.getStageLayout(stageIndex).getExchangeIndex("statistics");
  }
}
