package dev.stagewrite.benchmarks;

import dev.stagewrite.benchmarks.protocol.SimulatedStore;
import dev.stagewrite.benchmarks.protocol.SyntheticJob;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.maintenance.GarbageCollector;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import java.time.Duration;
import java.util.function.Consumer;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Measures takeover, commit from records alone, and cleanup. Staging runs without latency; every
 * measured step has it.
 */
@Command(name = "recovery", mixinStandardHelpOptions = true)
public final class RecoveryBenchmark implements Runnable {
  @Option(names = "--batches")
  private int batchCount = 250_000;

  @Option(names = "--replays")
  private int replayCount = 10_000;

  @Option(names = "--runs")
  private int runCount = 3;

  /** Runs the benchmark. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new RecoveryBenchmark()).execute(arguments));
  }

  @Override
  public void run() {
    for (int run = 0; run < runCount; run++) {
      SimulatedStore store = new SimulatedStore(false);
      store.setLatency(Duration.ZERO);
      Table table = Table.at(Environment.of(store), SyntheticJob.LOCATION);
      measureSuccessors(store, table);
      measureCommitFromRecords(store, table);
    }
  }

  private void measureSuccessors(SimulatedStore store, Table table) {
    Job job = SyntheticJob.openJob(new JobOpener(table), "with-ranges", batchCount, false);
    Committer predecessor = new Committer(job);
    int stagedCount = batchCount / 2 + job.getPlan().rangeSize() / 2;
    stageBatches(job, 0, stagedCount, predecessor::addFragment);
    measureStep(
        store,
        "successor recovers a half-finished job",
        () -> {
          Committer successor = new Committer(Job.load(table, job.getId()));
          successor.recoverStartedRanges();
          SyntheticJob.checkCount(
              "recovered batches", successor.getStagedTotals().batchCount(), stagedCount);
        });
    stageBatches(job, stagedCount, batchCount, predecessor::addFragment);
    stageBatches(job, 0, replayCount, predecessor::addFragment);
    measureStep(
        store,
        "successor commits a fully staged job",
        () -> new Committer(Job.load(table, job.getId())).commitJob());
    measureStep(
        store, "gc of the job", () -> new GarbageCollector(table).collectJob(job.getId(), false));
    SyntheticJob.checkCount(
        "data files", store.getLocations(table.getLayout().getDataPrefix()).size(), batchCount);
    SyntheticJob.checkCount(
        "records",
        store.getLocations(table.getLayout().getJobPrefix(job.getId()).resolve("fragments")).size(),
        0);
    SyntheticJob.checkTable(table, batchCount);
  }

  private void measureCommitFromRecords(SimulatedStore store, Table table) {
    Job job = SyntheticJob.openJob(new JobOpener(table), "without-ranges", batchCount, false);
    stageBatches(job, 0, batchCount, fragment -> {});
    stageBatches(job, 0, replayCount, fragment -> {});
    measureStep(
        store,
        "commit with no range records",
        () -> new Committer(Job.load(table, job.getId())).commitJob());
    SyntheticJob.checkTable(table, batchCount);
  }

  private static void stageBatches(
      Job job, int firstIndex, int endIndex, Consumer<Fragment> consumer) {
    job.getTable()
        .getEnvironment()
        .parallelism()
        .limitTo(8)
        .forEachIndex(
            endIndex - firstIndex,
            offset -> consumer.accept(SyntheticJob.stageBatch(job, firstIndex + offset)));
  }

  private static void measureStep(SimulatedStore store, String name, Runnable step) {
    store.setLatency(SimulatedStore.LATENCY);
    long startCount = store.getRequestCount();
    long startNanos = System.nanoTime();
    step.run();
    System.out.printf(
        "%s: %.2f s, %d requests%n",
        name, (System.nanoTime() - startNanos) / 1e9, store.getRequestCount() - startCount);
    store.setLatency(Duration.ZERO);
  }
}
