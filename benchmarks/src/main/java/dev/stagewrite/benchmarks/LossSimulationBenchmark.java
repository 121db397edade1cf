package dev.stagewrite.benchmarks;

import dev.stagewrite.benchmarks.cluster.ModelledCluster;
import dev.stagewrite.benchmarks.cluster.ModelledStage;
import dev.stagewrite.benchmarks.cluster.ModelledWorker;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Measures what lost and slow workers add to a large job. The scheduler is the real one; the
 * workers and the time are simulated, and the store is never a limit.
 */
@Command(
    name = "loss-simulation",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    footer = "%nExample: bin/benchmark loss-simulation --merged-terabytes 40 --slots 8 --runs 1")
public final class LossSimulationBenchmark implements Callable<Integer> {
  private static final double NOTICE_SECONDS = 30;
  private static final double REPLACEMENT_SECONDS = 15;

  /** What happens during a run. Each lost worker is replaced by an empty one. */
  private enum Fault {
    /** One worker is ten times slower. */
    SLOW_WORKER,
    /** A quarter of the workers leave one by one during the job, every other one with notice. */
    PREEMPTION,
    /** A third of the workers are killed when a quarter of the last stage is staged. */
    THIRD_KILLED,
    /** Half of the workers get notice at that point. */
    HALF_DRAINED
  }

  @Option(names = "--faults", split = ",", description = "Any of: ${COMPLETION-CANDIDATES}.")
  private List<Fault> faults = List.of(Fault.values());

  @Option(names = "--workers", description = "Simulated workers.")
  private int workerCount = 600;

  @Option(names = "--slots", description = "Slots of each worker.")
  private int slotCount = 1;

  @Option(
      names = "--merged-terabytes",
      description = "Run one merged exchange of this size, in place of surcharges.sql on 1 TB.")
  private int mergedTerabytes;

  @Option(names = "--runs", description = "Runs with each fault, each with another seed.")
  private int runCount = 3;

  /** Runs the benchmark. */
  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new LossSimulationBenchmark())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() {
    for (int seed = 0; seed < runCount; seed++) {
      double baseSeconds = runJob(null, seed, 0);
      for (Fault fault : faults) {
        runJob(fault, seed, baseSeconds);
      }
    }
    return 0;
  }

  private double runJob(@Nullable Fault fault, int seed, double baseSeconds) {
    List<ModelledStage> stages =
        mergedTerabytes > 0
            ? ModelledStage.listMergedStages(mergedTerabytes)
            : ModelledStage.listTerabyteStages();
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    ModelledCluster cluster = new ModelledCluster(stages, workerCount, slotCount, seed);
    if (fault == Fault.SLOW_WORKER) {
      cluster.drawWorker().setSlowdown(10);
    } else if (fault == Fault.PREEMPTION) {
      for (int index = 0; index < workerCount / 4; index++) {
        boolean hasNotice = index % 2 == 0;
        cluster.scheduleOnce(
            (index + 0.5) * baseSeconds * 4 / workerCount, () -> replaceWorker(cluster, hasNotice));
      }
    }
    StringBuilder stageEnds = new StringBuilder();
    int lastIndex = stages.size() - 1;
    for (int index = 0; index < lastIndex; index++) {
      stageEnds.append(Math.round(cluster.runUntilStaged(index, 1))).append(' ');
    }
    cluster.runUntilStaged(lastIndex, 0.25);
    int lostCount =
        fault == Fault.THIRD_KILLED
            ? workerCount / 3
            : fault == Fault.HALF_DRAINED ? workerCount / 2 : 0;
    for (int index = 0; index < lostCount; index++) {
      replaceWorker(cluster, fault == Fault.HALF_DRAINED);
    }
    System.gc();
    long heapBytes = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    double seconds = cluster.runUntilStaged(lastIndex, 1);
    System.out.printf(
        Locale.ROOT,
        "%-12s %.0f s (%+.1f%%); stages end at %s; %s; with the workers' model %.0f CPU s and %d MB%n",
        fault == null ? "NONE" : fault,
        seconds,
        fault == null ? 0 : 100 * (seconds / baseSeconds - 1),
        stageEnds.toString().trim(),
        cluster.describeOverhead(),
        (double) (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos) / 1e9,
        heapBytes / 1_000_000);
    return seconds;
  }

  private static void replaceWorker(ModelledCluster cluster, boolean hasNotice) {
    ModelledWorker worker = cluster.drawWorker();
    if (hasNotice) {
      worker.drainWorker(NOTICE_SECONDS);
    } else {
      worker.killWorker();
    }
    cluster.scheduleOnce(REPLACEMENT_SECONDS, cluster::startWorker);
  }
}
