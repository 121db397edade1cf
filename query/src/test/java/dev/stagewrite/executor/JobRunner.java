package dev.stagewrite.executor;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.engine.DeepQueries;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.planner.adaptive.StageResolver;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.BiConsumer;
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
   * all batches run again after the last stage. Unreadable exchange data fails the job, because
   * recomputing it would hide the defect.
   */
  public static CommitResult runJob(Job job, Path scratchRoot, long seed) {
    String sql = QueryPlan.of(job).sql();
    return runJob(
        job,
        scratchRoot,
        seed,
        (runner, indexes) ->
            indexes.forEach(
                index ->
                    assertThat(DeepQueries.runTask(sql, () -> runAttempt(runner, index)))
                        .isPresent()));
  }

  /** As {@link #runJob}, but it recomputes lost exchange data. */
  public static CommitResult runJobWithRecovery(Job job, Path scratchRoot, long seed) {
    return runJob(job, scratchRoot, seed, JobRunner::runBatches);
  }

  private static Optional<Fragment> runAttempt(BatchRunner runner, int batchIndex) {
    try (Batch batch = runner.createBatch(batchIndex)) {
      batch.fetchInput();
      batch.computeResult();
      return batch.stageResult(() -> {});
    }
  }

  private static CommitResult runJob(
      Job job, Path scratchRoot, long seed, BiConsumer<BatchRunner, List<Integer>> batchExecutor) {
    Random random = new Random(seed);
    List<Integer> replayedIndexes = new ArrayList<>();
    try (BatchRunner runner = new BatchRunner(job, scratchRoot)) {
      for (int stageIndex = 0; stageIndex < job.getPlan().stages().size(); stageIndex++) {
        List<Integer> indexes = new ArrayList<>(resolveBatches(job, stageIndex));
        Collections.shuffle(indexes, random);
        batchExecutor.accept(runner, indexes);
        indexes.stream().filter(index -> random.nextInt(4) == 0).forEach(replayedIndexes::add);
      }
      batchExecutor.accept(runner, replayedIndexes);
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

  /** Runs and stages each of {@code indexes}, and recomputes the lost exchange data they read. */
  public static void runBatches(BatchRunner runner, List<Integer> indexes) {
    indexes.forEach(index -> assertThat(runner.runBatch(index, () -> {})).isPresent());
  }
}
