package dev.stagewrite.benchmarks;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.cli.common.Units;
import dev.stagewrite.cli.demo.Workload;
import dev.stagewrite.cli.job.ProgressBar;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.api.ReplayCause;
import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.maintenance.GarbageCollector;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.ManifestDescriptor;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.TableVerifier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Runs the invoice query on the deployed cluster that the environment variables name, with replays,
 * zombies, polling readers and a cleanup loop, and compares the result with a single-machine run.
 */
@Command(name = "deployed-cluster", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class DeployedClusterBenchmark implements Runnable {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);
  private static final Duration TIMELINE_INTERVAL = Duration.ofSeconds(2);
  private static final Duration ZOMBIE_TIMEOUT = Duration.ofSeconds(20);
  private final Environment environment = Environment.fromVariables(System.getenv());
  private final Set<String> readerAnswers = ConcurrentHashMap.newKeySet();
  private final LongAdder pollCount = new LongAdder();
  private final LongAdder cleanupCount = new LongAdder();
  private volatile boolean isStopping;

  @Option(names = "--input", description = "The prefix that generate-input wrote.")
  private String input = "s3://warehouse/input";

  @Option(names = "--sql-file", description = "A query to run in place of the invoice query.")
  private @Nullable Path sqlFile;

  @Option(names = "--with-input", description = "Adds or replaces an input: NAME=LOCATION.")
  private Map<String, String> otherInputs = Map.of();

  @Option(names = "--partition-by", description = "As in 'run'.")
  private List<String> partitionBy = List.of();

  @Option(names = "--table", description = "The table to overwrite.")
  private String tableLocation = "s3://warehouse/invoice_lines";

  @Option(names = "--files", description = "Reads only this many files; 0 lists the whole prefix.")
  private int fileCount;

  @Option(names = "--batch-size", description = "As in 'run' (default: automatic).")
  private @Nullable String batchSize;

  @Option(names = "--zombies", description = "Attempts that write after the commit.")
  private int zombieCount;

  @Option(names = "--readers", description = "Readers that poll every 2 s.")
  private int readerCount = 20;

  @Option(names = "--runs", description = "Jobs to run, one after another.")
  private int runCount = 1;

  @Option(
      names = "--skip-verify",
      description =
          "For inputs that do not fit on one machine: compare 'stagewrite verify' with expected-checksum afterwards.")
  private boolean skipsVerification;

  /** Runs the benchmark. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new DeployedClusterBenchmark()).execute(arguments));
  }

  @Override
  public void run() {
    Table table = Table.at(environment, Location.parse(tableLocation));
    Set<String> wholeAnswers = new HashSet<>(Set.of(readAnswer(table)));
    List<CompletableFuture<Void>> loops = new ArrayList<>();
    for (int index = 0; index < readerCount; index++) {
      loops.add(startLoop(() -> readerAnswers.add(readAnswer(table)), pollCount));
    }
    loops.add(startLoop(() -> new GarbageCollector(table).collectTable(false), cleanupCount));
    for (int runIndex = 0; runIndex < runCount; runIndex++) {
      CommitResult result = timeJob(table);
      wholeAnswers.add(formatAnswer(result.version(), result.rowCount(), result.fileCount()));
    }
    environment.sleeper().sleep(POLL_INTERVAL);
    isStopping = true;
    loops.forEach(CompletableFuture::join);
    if (!wholeAnswers.containsAll(readerAnswers)) {
      throw new IllegalStateException(
          "Readers saw " + readerAnswers + "; the whole versions are " + wholeAnswers);
    }
    System.out.printf(
        "%d polls without an error saw only whole versions %s; %d concurrent gc runs%n",
        pollCount.sum(), readerAnswers, cleanupCount.sum());
    if (!skipsVerification) {
      System.out.println(
          new TableVerifier(environment)
              .verifyTable(table.getLocation(), null, true)
              .requireValid());
    }
  }

  private String readQuery() {
    try {
      return sqlFile == null ? Workload.readInvoiceQuery() : Files.readString(sqlFile);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private CommitResult timeJob(Table table) {
    Location root = Location.parse(input);
    Map<String, List<Location>> inputs = new HashMap<>(Workload.getInputs(root));
    if (fileCount > 0) {
      inputs.put(
          "events",
          IntStream.range(0, fileCount)
              .mapToObj(index -> Workload.getEventsFile(root, index))
              .toList());
    }
    otherInputs.forEach((name, location) -> inputs.put(name, List.of(Location.parse(location))));
    QueryRequest query =
        QueryRequest.of(JobOpener.generateJobId(), table.getLocation(), readQuery(), inputs)
            .withPartitionBy(partitionBy)
            .withBatchSizeBytes(
                batchSize == null ? null : Units.parseSize("--batch-size", batchSize));
    CoordinatorClient client = CoordinatorClient.fromVariables(System.getenv()).orElseThrow();
    long startNanos = System.nanoTime();
    AtomicLong plannedAtNanos = new AtomicLong();
    Map<Long, Integer> stagedCountsByInterval = new ConcurrentSkipListMap<>();
    JobProgress progress;
    try (ProgressBar bar = ProgressBar.onStandardError()) {
      progress =
          client.runJob(
              new JobSubmission(query, 0.04, zombieCount),
              bar.andThen(
                  update -> {
                    stagedCountsByInterval.put(
                        (System.nanoTime() - startNanos) / TIMELINE_INTERVAL.toNanos(),
                        update.stagedBatchCount());
                    if (update.batchCount() > 0) {
                      plannedAtNanos.compareAndSet(0, System.nanoTime());
                    }
                  }));
    }
    System.out.printf(
        Locale.ROOT,
        "wall=%.1f s, of which planning=%.1f s, commit=%.0f ms, batches=%d, extra attempts=%d %s, rows=%d, output=%d MB%n",
        (System.nanoTime() - startNanos) / 1e9,
        (plannedAtNanos.get() - startNanos) / 1e9,
        progress.commitLatencyMillis(),
        progress.batchCount(),
        progress.replayCount(),
        progress.replayCountsByCause(),
        progress.rowCount(),
        progress.sizeBytes() / 1_000_000);
    System.out.println(
        "staged batches every "
            + TIMELINE_INTERVAL.toSeconds()
            + " s: "
            + stagedCountsByInterval.values());
    if (zombieCount > 0) {
      awaitZombieWrites(client, progress);
    }
    return requireNonNull(progress.result());
  }

  /** A zombie is lost with its worker, and a successor coordinator injects its own. */
  private void awaitZombieWrites(CoordinatorClient client, JobProgress ended) {
    int injectedCount = ended.replayCountsByCause().getOrDefault(ReplayCause.ZOMBIE, 0);
    long startNanos = System.nanoTime();
    int writeCount;
    do {
      environment.sleeper().sleep(POLL_INTERVAL);
      writeCount = client.awaitProgress(ended.key()).zombieWriteCount();
    } while (writeCount < injectedCount
        && System.nanoTime() - startNanos < ZOMBIE_TIMEOUT.toNanos());
    if (writeCount == 0) {
      throw new IllegalStateException(
          "No zombie wrote after the commit; zombieCount=" + zombieCount);
    }
    System.out.printf(
        "%d zombies wrote their files and records after the commit; the last coordinator injected %d%n",
        writeCount, injectedCount);
  }

  private CompletableFuture<Void> startLoop(Runnable step, LongAdder stepCount) {
    return CompletableFuture.runAsync(
        () -> {
          while (!isStopping) {
            step.run();
            stepCount.increment();
            environment.sleeper().sleep(POLL_INTERVAL);
          }
        },
        environment.parallelism().executor());
  }

  /** Reads the pointer, the metadata and the manifest list, and adds up the manifests. */
  private static String readAnswer(Table table) {
    return table
        .findHead()
        .map(
            head -> {
              List<ManifestDescriptor> manifests =
                  SnapshotFiles.readManifestList(
                      table.getStore(), head.metadata().currentSnapshot());
              return formatAnswer(
                  head.getCurrentVersion(),
                  manifests.stream().mapToLong(ManifestDescriptor::addedRowCount).sum(),
                  manifests.stream().mapToLong(ManifestDescriptor::addedFileCount).sum());
            })
        .orElse("no table");
  }

  private static String formatAnswer(long version, long rowCount, long dataFileCount) {
    return "version " + version + ": " + rowCount + " rows in " + dataFileCount + " files";
  }
}
