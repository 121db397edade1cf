package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Updates the status page's ended jobs from their tables. The jobs of a table that does not answer
 * within the timeout keep their known outcomes. Thread-safe.
 */
final class StatusRefresher {
  /** Half of the time after which the page abandons its request. */
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  private static final ThreadFactory THREAD_FACTORY = Parallelism.createThreadFactory("status");

  private final Environment environment;
  private final Map<Location, Long> readStartNanosByTable = new ConcurrentHashMap<>();

  /** The last outcome that was read for each job, by the progress with which it ended. */
  private final Map<JobProgress, Optional<JobProgress>> lastOutcomes = new ConcurrentHashMap<>();

  StatusRefresher(Environment environment) {
    this.environment = environment;
  }

  /**
   * Updates the outcomes of ended jobs, and omits the committed jobs that the store no longer has.
   */
  List<JobStatus> refreshStatuses(List<JobStatus> statuses) {
    List<List<JobProgress>> jobsByTable =
        List.copyOf(
            statuses.stream()
                .map(JobStatus::progress)
                .filter(JobProgress::hasEnded)
                .collect(Collectors.groupingBy(progress -> progress.key().table()))
                .values());
    Map<JobKey, Optional<JobProgress>> refreshed = new ConcurrentHashMap<>();
    CompletableFuture.runAsync(
            () ->
                environment
                    .parallelism()
                    .forEach(jobsByTable, jobs -> refreshed.putAll(refreshTable(jobs))),
            task -> THREAD_FACTORY.newThread(task).start())
        .completeOnTimeout(null, TIMEOUT_NANOS, TimeUnit.NANOSECONDS)
        .join();
    lastOutcomes.keySet().retainAll(statuses.stream().map(JobStatus::progress).toList());
    return statuses.stream()
        .flatMap(
            status ->
                refreshed
                    .getOrDefault(
                        status.progress().key(),
                        lastOutcomes.getOrDefault(
                            status.progress(), Optional.of(status.progress())))
                    .map(
                        progress ->
                            new JobStatus(
                                progress,
                                status.schedule(),
                                status.submittedAtMillis(),
                                status.elapsedMillis()))
                    .stream())
        .toList();
  }

  /** Skips a table with an overdue read, so that blocked threads do not accumulate. */
  private Map<JobKey, Optional<JobProgress>> refreshTable(List<JobProgress> jobs) {
    Location table = jobs.get(0).key().table();
    long startNanos = System.nanoTime();
    if (startNanos - readStartNanosByTable.computeIfAbsent(table, key -> startNanos)
        > TIMEOUT_NANOS) {
      return Map.of();
    }
    try {
      Map<JobKey, Optional<JobProgress>> outcomes =
          new OutcomeReader(environment).refreshTable(jobs);
      jobs.forEach(
          job -> lastOutcomes.compute(job, (key, last) -> outcomes.getOrDefault(job.key(), last)));
      return outcomes;
    } finally {
      readStartNanosByTable.remove(table, startNanos);
    }
  }
}
