package dev.stagewrite.benchmarks;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.FileMetrics;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.executor.BatchRunner;
import dev.stagewrite.planner.QueryPlanner;
import dev.stagewrite.planner.request.QueryRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;

/**
 * Measures the fixed costs of a query job on a local directory: planning a small job, one tiny
 * batch, and planning over 250,000 files.
 */
public final class PlanningBenchmark {
  private static final String SQL = "SELECT id, amount * 2 AS charge FROM events WHERE id % 3 > 0";
  private static final int FILES_PER_BATCH = 1000;
  private final Environment environment = Environment.fromVariables(Map.of());
  private final Path directory;

  private PlanningBenchmark(Path directory) {
    this.directory = directory;
  }

  /** Takes the parent of its temporary directory as an optional argument. */
  public static void main(String[] arguments) throws IOException {
    Path directory =
        Files.createTempDirectory(
            arguments.length > 0 ? Path.of(arguments[0]) : ScratchDirectory.getDefaultRoot(),
            "stagewrite-planning-");
    try {
      PlanningBenchmark benchmark = new PlanningBenchmark(directory);
      benchmark.measureSmallJob();
      benchmark.measureLargeInput();
    } finally {
      ScratchDirectory.deleteRecursively(directory);
    }
  }

  private void measureSmallJob() {
    Job source =
        openJob(
            QueryRequest.of(
                "source",
                locateTable("small"),
                "SELECT id, id * 0.5 AS amount FROM range(1000) t(id)",
                Map.of()));
    try (BatchRunner runner = new BatchRunner(source, directory)) {
      runner.runBatch(0, () -> {});
    }
    new Committer(source).commitJob();
    printMedian(
        "plan and open a 1,000-row job", 41, index -> openJob(createRequest("small", index)));
    try (BatchRunner runner = new BatchRunner(openJob(createRequest("small", 0)), directory)) {
      printMedian(
          "fetch, compute and stage a 1,000-row batch",
          3001,
          index -> runner.runBatch(0, () -> {}));
    }
  }

  private void measureLargeInput() {
    Schema schema =
        new Schema(
            Types.NestedField.optional(1, "id", Types.LongType.get()),
            Types.NestedField.optional(2, "amount", Types.LongType.get()));
    Job source =
        requireNonNull(
            new JobOpener(Table.at(environment, locateTable("large")))
                .openJob(
                    "source",
                    Map.of(),
                    head ->
                        JobDefinition.of(
                            WriteMode.OVERWRITE,
                            SchemaAssigner.assignDefinition(
                                schema, List.of(), WriteMode.OVERWRITE, head),
                            250))
                .job());
    // Planning reads only the manifests, so the files need no content.
    environment
        .parallelism()
        .withLimit(8)
        .forEachIndex(
            250,
            batchIndex -> {
              Attempt attempt = source.startAttempt(batchIndex);
              IntStream.range(0, FILES_PER_BATCH)
                  .forEach(
                      index ->
                          attempt.writeFile(Payload.of(new byte[1]), FileMetrics.ofRowCount(1)));
              attempt.stageFragment();
            });
    new Committer(source).commitJob();
    printMedian(
        "plan and open 250,000 batches over an Iceberg input",
        5,
        index -> openJob(createRequest("large", index).withBatchSizeBytes(0L)));
    System.out.println(
        "planned batches: "
            + openJob(createRequest("large", 0).withBatchSizeBytes(0L)).getPlan().batchCount());
  }

  private QueryRequest createRequest(String inputName, int index) {
    return QueryRequest.of(
        inputName + index,
        locateTable("output"),
        SQL,
        Map.of("events", List.of(locateTable(inputName))));
  }

  private Location locateTable(String name) {
    return Location.parse(directory.resolve(name).toString());
  }

  private Job openJob(QueryRequest request) {
    return requireNonNull(new QueryPlanner(environment).openJob(request).job());
  }

  private static void printMedian(String label, int runCount, IntConsumer action) {
    double[] millis =
        IntStream.range(0, runCount)
            .mapToDouble(
                index -> {
                  long startNanos = System.nanoTime();
                  action.accept(index);
                  return (System.nanoTime() - startNanos) / 1e6;
                })
            .sorted()
            .toArray();
    System.out.printf(
        Locale.ROOT,
        "%s: median %.1f ms (%.1f to %.1f, %d runs)%n",
        label,
        millis[runCount / 2],
        millis[0],
        millis[runCount - 1],
        runCount);
  }
}
