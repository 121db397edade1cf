package dev.stagewrite.cli.demo;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.cli.job.ProgressBar;
import dev.stagewrite.cli.local.LocalCluster;
import dev.stagewrite.cli.local.Node;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobService;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.maintenance.GarbageCollector;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.RetryPolicy;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.TableVerifier;
import dev.stagewrite.query.inspect.VerificationReport;
import dev.stagewrite.store.s3.FaultSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Publishes two versions of the invoice table on a running cluster, under injected faults, and
 * checks them.
 */
final class Demo {
  private static final int FILE_COUNT = 50;
  private static final double REPLAY_FRACTION = 0.04;
  private static final FaultSettings STALE_LISTINGS = FaultSettings.ofStaleListings(1, 1000, 7);
  private static final Duration ZOMBIE_TIMEOUT = Duration.ofMinutes(2);
  private static final Location INPUT = Location.parse("s3://warehouse/input");
  private final LocalCluster cluster;
  private final Environment environment;
  private final JobService coordinator;
  private final Table table;

  /** What the demo measured for one version. */
  record VersionReport(
      long version,
      int batchCount,
      long rowCount,
      int replayCount,
      int zombieWriteCount,
      long wallMillis,
      long commitMillis) {}

  /** What the demo measured. It exists only if every check passed. */
  record Report(
      List<VersionReport> versions,
      int readerPollCount,
      int distinctReaderAnswerCount,
      long objectsDeletedByGc,
      VerificationReport verification) {}

  Demo(LocalCluster cluster) {
    this.cluster = cluster;
    this.environment = Environment.fromVariables(cluster.getVariables());
    this.coordinator = CoordinatorClient.fromVariables(cluster.getVariables()).orElseThrow();
    this.table = Table.at(environment, Location.parse("s3://warehouse/invoice_lines"));
  }

  Report runDemo(int rowsPerFile) throws IOException {
    for (Node node : cluster.getNodes("store")) {
      cluster.getAdminClient().setFaults(node, STALE_LISTINGS);
    }
    List<VersionReport> versions = new ArrayList<>();
    PollingReader reader = new PollingReader(table);
    try (reader) {
      for (int fileCount : List.of(FILE_COUNT / 2, FILE_COUNT)) {
        printStep(
            "Generating shipment events: " + fileCount + " files of " + rowsPerFile + " rows");
        Workload.generateInputs(environment, INPUT, fileCount, rowsPerFile);
        printStep(
            "Publishing version "
                + (versions.size() + 1)
                + " with 4% replays, a zombie and stale listings, while a reader polls");
        versions.add(publishVersion("demo-" + (versions.size() + 1)));
      }
    }
    Set<String> wholeAnswers =
        versions.stream()
            .map(version -> reader.readAnswer(version.version()))
            .collect(Collectors.toSet());
    if (!wholeAnswers.containsAll(reader.getAnswers())) {
      throw StagewriteException.of(
          ErrorCode.VERIFICATION_MISMATCH,
          "The reader saw %s, but the whole versions give %s",
          reader.getAnswers(),
          wholeAnswers);
    }
    printStep("Collecting what the zombies wrote");
    long deletedObjectCount = new GarbageCollector(table).collectTable(false).deletedObjectCount();
    printStep("Comparing both versions with a single-machine run");
    List<VerificationReport> verifications =
        environment
            .parallelism()
            .map(
                versions,
                version ->
                    new TableVerifier(environment)
                        .verifyTable(table.getLocation(), version.version(), true)
                        .requireValid());
    return new Report(
        versions,
        reader.getPollCount(),
        reader.getAnswers().size(),
        deletedObjectCount,
        verifications.get(1));
  }

  private VersionReport publishVersion(String jobId) {
    QueryRequest query =
        QueryRequest.of(
                jobId, table.getLocation(), Workload.readInvoiceQuery(), Workload.getInputs(INPUT))
            .withBatchSizeBytes(0L);
    long startNanos = System.nanoTime();
    JobProgress progress;
    try (ProgressBar bar = ProgressBar.onStandardError()) {
      progress = coordinator.runJob(new JobSubmission(query, REPLAY_FRACTION, 1), bar);
    }
    long wallMillis = (System.nanoTime() - startNanos) / 1_000_000;
    int zombieWriteCount =
        RetryPolicy.ofTimeout(ZOMBIE_TIMEOUT)
            .retryOn(
                ErrorCode.FAILURE,
                () -> {
                  int count = coordinator.awaitProgress(progress.key()).zombieWriteCount();
                  if (count == 0) {
                    throw StagewriteException.of(
                        ErrorCode.FAILURE, "The zombie of job '%s' did not write", jobId);
                  }
                  return count;
                });
    CommitResult result = requireNonNull(progress.result());
    return new VersionReport(
        result.version(),
        result.batchCount(),
        result.rowCount(),
        progress.replayCount(),
        zombieWriteCount,
        wallMillis,
        Math.round(progress.commitLatencyMillis()));
  }

  static void printStep(String description) {
    System.err.println("==> " + description);
  }
}
