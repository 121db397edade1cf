package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.EngineSettings;
import dev.stagewrite.engine.MemoryBudget;
import dev.stagewrite.engine.MemoryPool;
import dev.stagewrite.executor.Batch;
import dev.stagewrite.executor.BatchRunner;
import dev.stagewrite.executor.EngineCache;
import dev.stagewrite.executor.JobRunner;
import dev.stagewrite.executor.ScanReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Shows which reader each batch of a job uses. */
final class ScanReaders {
  private ScanReaders() {}

  /** Runs and commits {@code job}, and returns the readers of each stage. */
  static List<List<ScanReader>> runJob(Job job, Path directory) {
    return runJob(job, new BatchRunner(job, directory));
  }

  /** As above, but a batch has only about {@code heapBytes} for its operators and its output. */
  static List<List<ScanReader>> runJob(Job job, Path directory, long heapBytes) {
    MemoryPool pool = new MemoryPool((int) (MemoryBudget.ENCODER_HEAP_BYTES / heapBytes));
    return runJob(
        job,
        new BatchRunner(
            job, EngineSettings.of(directory, 1), new EngineCache(0, Engine::new), pool));
  }

  private static List<List<ScanReader>> runJob(Job job, BatchRunner runner) {
    List<List<ScanReader>> readers = new ArrayList<>();
    try (runner) {
      for (int stageIndex = 0; stageIndex < job.getPlan().stages().size(); stageIndex++) {
        readers.add(new ArrayList<>());
        for (int batchIndex : JobRunner.resolveBatches(job, stageIndex)) {
          try (Batch batch = runner.createBatch(batchIndex)) {
            batch.fetchInput();
            batch.computeResult();
            readers.get(stageIndex).add(batch.getScanReader());
            assertThat(batch.stageResult(() -> {})).isPresent();
          }
        }
      }
    }
    new Committer(job).commitJob();
    return readers;
  }
}
