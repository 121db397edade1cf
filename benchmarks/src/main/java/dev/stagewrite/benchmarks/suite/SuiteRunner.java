package dev.stagewrite.benchmarks.suite;

import dev.stagewrite.benchmarks.reference.SparkPeer;
import dev.stagewrite.cluster.api.JobProfile;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.api.StageProfile;
import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.query.QueryRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Times and checks single runs. Each writes a new table below {@code outputRoot}.
 *
 * @param coreCount the cores of each engine
 */
public record SuiteRunner(
    Environment environment,
    Location inputRoot,
    Location outputRoot,
    int coreCount,
    SuiteReport report) {
  /** The system property that adds the times and sizes of the query stages to each run. */
  private static final String PROFILE_PROPERTY = "stagewrite.profile";

  private static final double REPLAY_RATE = 0.04;

  /** Times a job from submit to visible version. {@code processes} are the local nodes. */
  public void timeStagewrite(
      SuiteQuery query,
      ResultChecker checker,
      boolean isWarmUp,
      CoordinatorClient client,
      List<ProcessHandle> processes)
      throws IOException {
    Location table = outputRoot.resolve(environment.generateUuid());
    QueryRequest request =
        QueryRequest.of(query.name(), table, query.sql(), query.getInputs(inputRoot))
            .withPartitionBy(query.partitionBy());
    double startCpuSeconds = sumCpuSeconds(processes);
    long startNanos = System.nanoTime();
    JobProgress progress = client.runJob(new JobSubmission(request, REPLAY_RATE, 0), update -> {});
    double wallSeconds = (System.nanoTime() - startNanos) / 1e9;
    double cpuSeconds = sumCpuSeconds(processes) - startCpuSeconds;
    ResultChecker.Output output =
        checker.checkAndDeleteFiles(Table.at(environment, table).loadHead().metadata());
    recordRun(
        query,
        SuiteReport.STAGEWRITE,
        isWarmUp,
        new SuiteReport.Run(wallSeconds, cpuSeconds, output),
        progress.batchCount()
            + " batches"
            + (Boolean.getBoolean(PROFILE_PROPERTY)
                ? formatProfile(client.getProfile(progress.key()))
                : ""));
  }

  /** Times a peer from listing the inputs to its commit, once for each candidate configuration. */
  public void timePeer(
      SuiteQuery query, ResultChecker checker, boolean isWarmUp, String name, SparkPeer peer)
      throws IOException {
    for (Map.Entry<String, Map<String, String>> variant : listPeerSettings(query).entrySet()) {
      Location table = outputRoot.resolve(environment.generateUuid());
      List<ProcessHandle> processes = List.of(peer.getProcess());
      double startCpuSeconds = sumCpuSeconds(processes);
      SparkPeer.Result result =
          peer.runWrite(
              query.sparkSql(),
              query.getInputs(inputRoot),
              query.partitionBy(),
              table,
              /* isHeapSampled= */ false,
              variant.getValue());
      double cpuSeconds = sumCpuSeconds(processes) - startCpuSeconds;
      ResultChecker.Output output =
          checker.checkAndDeleteFiles(result.readMetadata(environment, table));
      recordRun(
          query,
          name + variant.getKey(),
          isWarmUp,
          new SuiteReport.Run(result.wallSeconds(), cpuSeconds, output),
          result.hasNativeWriter() ? "native writer" : "JVM writer");
    }
  }

  /** Comet's own window operator is slower than Spark's, but allows its native writer. */
  private Map<String, Map<String, String>> listPeerSettings(SuiteQuery query) {
    boolean hasRank = query.sparkSql().contains("row_number()");
    boolean hasLargeShuffle =
        hasRank || query.suite().equals("unordered") || query.sparkSql().contains("FULL OUTER");
    Map<String, String> settings = new HashMap<>();
    settings.put(
        "spark.sql.shuffle.partitions", Integer.toString((hasLargeShuffle ? 8 : 2) * coreCount));
    settings.put(
        "spark.sql.iceberg.distribution-mode", query.partitionBy().isEmpty() ? "none" : "hash");
    settings.put("spark.sql.optimizer.windowGroupLimitThreshold", "-1");
    Map<String, Map<String, String>> variants =
        new LinkedHashMap<>(Map.of("", Map.copyOf(settings)));
    if (hasRank) {
      settings.put("spark.comet.exec.window.enabled", "false");
      settings.put("spark.comet.batchSize", "32768");
      variants.put("/jvm-window", settings);
    }
    return variants;
  }

  private void recordRun(
      SuiteQuery query, String engine, boolean isWarmUp, SuiteReport.Run run, String details) {
    System.out.println(
        query.name()
            + " "
            + engine
            + (isWarmUp ? " warm-up: " : ": ")
            + run.formatFigures()
            + ", "
            + details);
    if (!isWarmUp) {
      report.addRun(query, engine, run);
    }
  }

  static double sumCpuSeconds(List<ProcessHandle> processes) {
    return processes.stream()
            .flatMap(process -> Stream.concat(Stream.of(process), process.descendants()))
            .flatMap(process -> process.info().totalCpuDuration().stream())
            .mapToLong(Duration::toMillis)
            .sum()
        / 1000.0;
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
