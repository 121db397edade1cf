package dev.stagewrite.cluster.http;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.coordinator.Coordinator;
import dev.stagewrite.cluster.coordinator.JobStatus;
import dev.stagewrite.cluster.scheduling.EventCounters;
import dev.stagewrite.cluster.scheduling.WorkerStatus;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Exports a coordinator's metrics. */
record CoordinatorMetrics(Coordinator coordinator, NodeServer server) {
  private static final Duration[] DURATION_BUCKETS =
      LongStream.of(
              30, 100, 300, 1000, 3000, 10_000, 30_000, 100_000, 300_000, 1_000_000, 3_000_000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  void registerMetrics() {
    MeterRegistry registry = server.getRegistry();
    Map<EventCounters.Timing, Timer> timers =
        Stream.of(EventCounters.Timing.values())
            .collect(
                Collectors.toMap(
                    timing -> timing,
                    timing ->
                        Timer.builder(
                                "stagewrite.coordinator."
                                    + timing.name().toLowerCase(Locale.ROOT)
                                    + ".duration")
                            .serviceLevelObjectives(DURATION_BUCKETS)
                            .register(registry)));
    coordinator
        .getCounters()
        .setDurationListener(
            (timing, duration) -> requireNonNull(timers.get(timing)).record(duration));
    MultiGauge lastCommits =
        MultiGauge.builder("stagewrite.table.last_commit_timestamp")
            .baseUnit("seconds")
            .description("When this cluster last committed a job to the table")
            .register(registry);
    server.addScrapeListener(
        () ->
            lastCommits.register(
                coordinator.getLastCommitMillisByTable().entrySet().stream()
                    .map(
                        table ->
                            MultiGauge.Row.of(
                                Tags.of("table", table.getKey()), table.getValue() / 1000))
                    .toList(),
                true));

    for (EventCounters.Event event : EventCounters.Event.values()) {
      FunctionCounter.builder(
              "stagewrite.coordinator." + event.name().toLowerCase(Locale.ROOT),
              coordinator.getCounters(),
              counters -> (double) counters.getCount(event))
          .description(event.getDescription())
          .register(registry);
    }
    server.addGauge(
        "coordinator.active", "1 while it holds the lease", () -> coordinator.isActive() ? 1 : 0);
    server.addGauge(
        "coordinator.workers",
        "Registered workers",
        () -> coordinator.getStatus().workers().size());
    server.addGauge(
        "coordinator.slots",
        "Slots of the registered workers",
        () -> coordinator.getStatus().workers().stream().mapToInt(WorkerStatus::slotCount).sum());
    server.addGauge(
        "coordinator.desired_slots",
        "Slots that the running jobs could use",
        coordinator::countDesiredSlots);
    server.addGauge(
        "coordinator.running_jobs", "Jobs that have not ended", () -> listRunningJobs().size());
    server.addGauge(
        "coordinator.missing_batches",
        "Batches of running jobs that are not staged",
        () ->
            listRunningJobs().stream()
                .mapToLong(progress -> progress.batchCount() - progress.stagedBatchCount())
                .sum());
  }

  private List<JobProgress> listRunningJobs() {
    return coordinator.getStatus().jobs().stream()
        .map(JobStatus::progress)
        .filter(progress -> !progress.hasEnded())
        .toList();
  }
}
