package dev.stagewrite.cluster.exchange;

import dev.stagewrite.core.exchange.ExchangeStorage;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.Stage;
import dev.stagewrite.core.job.StagedFile;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** Learns from a job's fragment records where the exchange data of each stage is. Thread-safe. */
public final class CopyTracker {
  private final Job job;
  private final Map<Integer, BitSet> replicatedBatches = new HashMap<>();

  public CopyTracker(Job job) {
    this.job = job;
  }

  public synchronized void addFragment(Fragment fragment) {
    int stageIndex = job.getPlan().getStageIndex(fragment.batchIndex());
    Stage stage = job.getPlan().stages().get(stageIndex);
    if (!stage.isPublished()
        && fragment.files().stream()
            .map(StagedFile::location)
            .noneMatch(ExchangeStorage::hasSingleCopy)) {
      replicatedBatches
          .computeIfAbsent(stageIndex, index -> new BitSet())
          .set(fragment.batchIndex() - stage.firstBatchIndex());
    }
  }

  /** Returns whether every batch of the stage is known to have replicated output. */
  public boolean isReplicated(int stageIndex) {
    int batchCount = job.findBatchCount(stageIndex).orElse(-1);
    synchronized (this) {
      return replicatedBatches.getOrDefault(stageIndex, new BitSet()).cardinality() == batchCount;
    }
  }
}
