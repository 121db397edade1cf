package dev.stagewrite.benchmarks;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.benchmarks.protocol.SyntheticJob;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.maintenance.GarbageCollector;
import dev.stagewrite.core.storage.LocalObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.Table;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Writes one local table by many appends and another with the same files by one job, for
 * benchmarks/plan_tables.py.
 */
@Command(name = "appends", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class AppendsBenchmark implements Runnable {
  @Option(names = "--appends")
  private int appendCount = 2000;

  @Option(
      names = "--directory",
      required = true,
      description = "Receives the tables 'appended' and 'single'.")
  private Path directory;

  /** Runs the benchmark. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new AppendsBenchmark()).execute(arguments));
  }

  @Override
  public void run() {
    Environment environment = Environment.of(new LocalObjectStore());
    appendFiles(Table.at(environment, Location.of(directory.resolve("single"))), 0, appendCount);
    Table table = Table.at(environment, Location.of(directory.resolve("appended")));
    for (int index = 0; index < appendCount; index++) {
      appendFiles(table, index, 1);
    }
    System.out.printf(
        "%d appends: %d manifests in the current version, %.0f MB of metadata%n",
        appendCount,
        SnapshotFiles.readManifestList(table.getStore(), table.loadHead().getSnapshot(null)).size(),
        table
                .getStore()
                .listPage(
                    table.getLayout().getMetadataPrefix(), ObjectStore.Depth.DESCENDANTS, null)
                .objects()
                .stream()
                .mapToLong(ObjectInfo::sizeBytes)
                .sum()
            / 1e6);
  }

  /** Commits one job, and cleans it up as a coordinator does. */
  private static void appendFiles(Table table, int firstFileIndex, int fileCount) {
    Job job =
        requireNonNull(
            new JobOpener(table)
                .openJob(
                    "append-" + firstFileIndex,
                    Map.of(),
                    head ->
                        JobDefinition.of(
                            WriteMode.APPEND,
                            SchemaAssigner.assignDefinition(
                                SyntheticJob.SCHEMA, List.of(), WriteMode.APPEND, head),
                            fileCount))
                .job());
    Committer committer = new Committer(job);
    for (int index = 0; index < fileCount; index++) {
      Attempt attempt = job.startAttempt(index);
      attempt.writeFile(
          Payload.of(new byte[SyntheticJob.FILE_SIZE_BYTES]),
          SyntheticJob.createMetrics(firstFileIndex + index, false));
      committer.addFragment(attempt.stageFragment().orElseThrow());
    }
    committer.commitJob();
    new GarbageCollector(table).collectJob(job.getId(), false);
  }
}
