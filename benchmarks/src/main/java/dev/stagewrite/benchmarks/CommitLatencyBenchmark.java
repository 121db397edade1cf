package dev.stagewrite.benchmarks;

import dev.stagewrite.benchmarks.protocol.IcebergPeer;
import dev.stagewrite.benchmarks.protocol.SimulatedStore;
import dev.stagewrite.benchmarks.protocol.SyntheticJob;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.ObjectStores;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Measures the time from the last fragment to the visible version, beside Iceberg's commits. Every
 * run is a new JVM.
 */
@Command(name = "commit-latency", mixinStandardHelpOptions = true)
public final class CommitLatencyBenchmark implements Callable<Integer> {
  private static final int FEEDER_COUNT = 2000;

  private enum Side {
    STAGEWRITE,
    OVERWRITE,
    REPLACE
  }

  @Option(names = "--batches")
  private int batchCount = 250_000;

  @Option(names = "--slots", description = "Batches in flight, which finish out of order.")
  private int slotCount = 600;

  @Option(
      names = "--drain-millis",
      description = "The time over which the last batch of each slot finishes; 0 is one burst.")
  private long drainMillis = 2000;

  @Option(names = "--partitioned")
  private boolean isPartitioned;

  @Option(names = "--partitions", description = "The partition count with --partitioned.")
  private int partitionCount = SyntheticJob.PARTITION_COUNT;

  @Option(
      names = "--deployed",
      description =
          "Stagewrite uses the store that the environment variables name. Its file checks all read one object.")
  private boolean isDeployed;

  @Option(names = "--heap", description = "The heap of Stagewrite's JVM; Iceberg's has 16g.")
  private String heapSize = "1g";

  @Option(names = "--runs")
  private int runCount = 3;

  @Option(
      names = "--sides",
      split = ",",
      description = "stagewrite, and Iceberg's overwrite and replace.")
  private List<Side> sides = List.of(Side.values());

  @Option(names = "--child", hidden = true)
  private @Nullable Side childSide;

  @CommandLine.Spec private CommandLine.Model.CommandSpec command;

  /** Runs the benchmark. */
  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new CommitLatencyBenchmark())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (childSide != null) {
      double latencyMillis =
          childSide == Side.STAGEWRITE
              ? measureStagewrite()
              : measureIceberg(childSide == Side.REPLACE);
      System.out.printf(
          "%s batches=%d slots=%d latency=%.1f ms%n",
          childSide, batchCount, slotCount, latencyMillis);
      return 0;
    }
    for (int run = 0; run < runCount; run++) {
      for (Side side : sides) {
        List<String> arguments =
            new ArrayList<>(
                List.of(
                    Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                    "-Xmx" + (side == Side.STAGEWRITE ? heapSize : "16g"),
                    "-XX:MaxDirectMemorySize=8g",
                    "-cp",
                    System.getProperty("java.class.path"),
                    getClass().getName(),
                    "--child=" + side));
        arguments.addAll(command.commandLine().getParseResult().originalArgs());
        SyntheticJob.checkCount(
            "exit code", new ProcessBuilder(arguments).inheritIO().start().waitFor(), 0);
      }
    }
    return 0;
  }

  private static Table createDeployedTable() {
    ObjectStore store = ObjectStores.fromVariables(System.getenv());
    Location location = Location.parse(SyntheticJob.LOCATION + "-" + UUID.randomUUID());
    Location dataFile = location.resolve("data-file");
    store.putObject(
        dataFile, Payload.of(new byte[SyntheticJob.FILE_SIZE_BYTES]), WriteCondition.NONE);
    return Table.at(
        Environment.of(
            new InterceptingObjectStore() {
              @Override
              protected <T> T intercept(
                  Operation operation, Location target, Function<ObjectStore, T> request) {
                return request.apply(store);
              }

              @Override
              public Optional<ObjectInfo> headObject(Location target) {
                return store.headObject(dataFile);
              }
            }),
        location);
  }

  private double measureStagewrite() {
    Table table =
        isDeployed
            ? createDeployedTable()
            : Table.at(Environment.of(new SimulatedStore(true)), SyntheticJob.LOCATION);
    Job job = SyntheticJob.openJob(new JobOpener(table), "measured", batchCount, isPartitioned);
    Committer committer = new Committer(job);
    int[] order = computeCompletionOrder();
    int drainCount = Math.min(slotCount, batchCount);
    Parallelism feeders = Parallelism.ofThreads(FEEDER_COUNT);
    AtomicLong lastFragmentNanos = new AtomicLong(Long.MIN_VALUE);
    AtomicBoolean isCommitStarted = new AtomicBoolean();
    AtomicLong visibleNanos = new AtomicLong();
    IntConsumer addFragment =
        position -> {
          Fragment fragment = SyntheticJob.createFragment(job, order[position], partitionCount);
          lastFragmentNanos.accumulateAndGet(System.nanoTime(), Math::max);
          committer.addFragment(fragment);
          if (committer.isComplete() && !isCommitStarted.getAndSet(true)) {
            committer.commitJob(0, result -> visibleNanos.set(System.nanoTime()));
          }
        };
    feeders.forEachIndex(batchCount - drainCount, addFragment);
    long drainStartNanos = System.nanoTime();
    feeders.forEachIndex(
        drainCount,
        offset -> {
          Sleeper.SYSTEM.sleep(
              Duration.ofMillis(drainMillis)
                  .multipliedBy(offset)
                  .dividedBy(drainCount)
                  .minusNanos(System.nanoTime() - drainStartNanos));
          addFragment.accept(batchCount - drainCount + offset);
        });

    SyntheticJob.checkTable(table, batchCount);
    return (visibleNanos.get() - lastFragmentNanos.get()) / 1e6;
  }

  /**
   * Batches start in index order and take log-normal times; one in 1,000 takes 50 times as long,
   * which keeps many ranges unfinished.
   */
  private int[] computeCompletionOrder() {
    record Running(int index, double endTime) {}
    Random random = new Random(1);
    Queue<Running> running = new PriorityQueue<>(Comparator.comparingDouble(Running::endTime));
    int[] order = new int[batchCount];
    double time = 0;
    int nextIndex = 0;
    for (int position = 0; position < batchCount; position++) {
      while (running.size() < slotCount && nextIndex < batchCount) {
        running.add(
            new Running(
                nextIndex++,
                time + Math.exp(random.nextGaussian() / 2) * (random.nextInt(1000) == 0 ? 50 : 1)));
      }
      Running finished = running.remove();
      time = finished.endTime();
      order[position] = finished.index();
    }
    return order;
  }

  /** Times the commit alone, on a small table, after two commits that warm the JVM. */
  private double measureIceberg(boolean isReplace) {
    Job job =
        SyntheticJob.openJob(
            new JobOpener(
                Table.at(Environment.of(new SimulatedStore(true)), SyntheticJob.LOCATION)),
            "measured",
            1,
            false);
    IcebergPeer peer = new IcebergPeer();
    Consumer<List<DataFile>> commit = isReplace ? peer::replaceTable : peer::overwriteTable;
    long elapsedNanos = 0;
    for (int fileCount : new int[] {20_000, 1, batchCount}) {
      List<DataFile> files =
          IntStream.range(0, fileCount)
              .parallel()
              .mapToObj(
                  index ->
                      SyntheticJob.createFragment(job, index)
                          .files()
                          .get(0)
                          .toDataFile(job.getSpec()))
              .toList();
      long startNanos = System.nanoTime();
      commit.accept(files);
      elapsedNanos = System.nanoTime() - startNanos;
    }
    SyntheticJob.checkCount(
        "published files",
        Long.parseLong(peer.current().currentSnapshot().summary().get("total-data-files")),
        batchCount);
    return elapsedNanos / 1e6;
  }
}
