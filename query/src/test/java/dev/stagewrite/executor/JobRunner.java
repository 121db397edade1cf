package dev.stagewrite.executor;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.planner.adaptive.StageResolver;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/** Runs any query job to its commit in this process. */
public final class JobRunner {
  private JobRunner() {}

  /** Opens a job of {@code definition}, and returns it. */
  public static Job openJob(Table table, JobDefinition definition) {
    return requireNonNull(new JobOpener(table).openJob("job", Map.of(), head -> definition).job());
  }

  /**
   * Runs and commits a job. The batches of each stage run in random order, and about a quarter of
   * all batches run again after the last stage.
   */
  public static CommitResult runJob(Job job, Path scratchRoot, long seed) {
    Random random = new Random(seed);
    List<Integer> replayedIndexes = new ArrayList<>();
    try (BatchRunner runner = new BatchRunner(job, scratchRoot)) {
      for (int stageIndex = 0; stageIndex < job.getPlan().stages().size(); stageIndex++) {
        List<Integer> indexes = new ArrayList<>(resolveBatches(job, stageIndex));
        Collections.shuffle(indexes, random);
        runBatches(runner, indexes);
        indexes.stream().filter(index -> random.nextInt(4) == 0).forEach(replayedIndexes::add);
      }
      runBatches(runner, replayedIndexes);
    }
    return new Committer(job).commitJob();
  }

  /** Decides a stage whose dependencies are staged, and returns its batch indexes. */
  public static List<Integer> resolveBatches(Job job, int stageIndex) {
    int firstIndex = job.getPlan().stages().get(stageIndex).firstBatchIndex();
    return IntStream.range(firstIndex, firstIndex + new StageResolver(job).resolveStage(stageIndex))
        .boxed()
        .toList();
  }

  /** Runs and stages each of {@code indexes}. */
  public static void runBatches(BatchRunner runner, List<Integer> indexes) {
    indexes.forEach(index -> assertThat(runner.runBatch(index, () -> {})).isPresent());
  }
}
