package dev.stagewrite.benchmarks.suite;

import dev.stagewrite.cluster.api.JobProfile;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.api.StageProfile;
import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.planner.request.QueryRequest;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Times a job from submit to visible version.
 *
 * @param processes the coordinator and the workers, if they run on this machine
 */
public record StagewriteEngine(
    Environment environment, CoordinatorClient client, List<ProcessHandle> processes)
    implements Engine {
  /** The system property that adds the times and sizes of the query stages to each run. */
  private static final String PROFILE_PROPERTY = "stagewrite.profile";

  private static final double REPLAY_RATE = 0.04;

  @Override
  public TimedWrite timeWrite(
      SuiteQuery query, Location inputRoot, Location table, Map<String, String> settings) {
    QueryRequest request =
        QueryRequest.of(query.name(), table, query.sql(), query.getInputs(inputRoot))
            .withPartitionBy(query.partitionBy());
    double startCpuSeconds = SuiteRunner.sumCpuSeconds(processes);
    long startNanos = System.nanoTime();
    JobProgress progress = client.runJob(new JobSubmission(request, REPLAY_RATE, 0), update -> {});
    return new TimedWrite(
        (System.nanoTime() - startNanos) / 1e9,
        SuiteRunner.sumCpuSeconds(processes) - startCpuSeconds,
        Table.at(environment, table).loadHead().metadata(),
        progress.batchCount()
            + " batches"
            + (Boolean.getBoolean(PROFILE_PROPERTY)
                ? formatProfile(client.getProfile(progress.key()))
                : ""));
  }

  private static String formatProfile(JobProfile profile) {
    StringBuilder text = new StringBuilder("; planning " + profile.planningMillis() + " ms");
    for (StageProfile stage : profile.stages()) {
      StageProfile.BatchTimes times = stage.batchTimes();
      text.append(
          String.format(
              Locale.ROOT,
              "%n  %d: at %d for %d ms, %d batches, %d to %d MB, %d rows, spill %d MB; fetch %d, compute %d, upload %d; %s",
              stage.stageIndex(),
              stage.startMillis(),
              stage.durationMillis(),
              stage.stagedBatchCount(),
              stage.inputSizeBytes() / 1_000_000,
              stage.outputSizeBytes() / 1_000_000,
              stage.rowCount(),
              stage.spilledBytes() / 1_000_000,
              times.fetchMillis(),
              times.computeMillis(),
              times.uploadMillis(),
              stage.description()));
    }
    return text.toString();
  }
}
