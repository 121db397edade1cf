package dev.stagewrite.core.commit;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobPlan;
import dev.stagewrite.core.job.StageLayout;
import dev.stagewrite.core.storage.Location;
import java.util.ArrayList;
import java.util.List;

/** Consecutive batches that share the range record at {@code recordLocation}. */
record BatchRange(int firstBatchIndex, int endBatchIndex, Location recordLocation) {
  /** Returns the ranges of a stage that has {@code batchCount} batches. */
  static List<BatchRange> listRanges(Job job, int stageIndex, int batchCount) {
    JobPlan plan = job.getPlan();
    StageLayout layout = job.getStageLayout(stageIndex);
    int firstIndex = plan.stages().get(stageIndex).firstBatchIndex();
    int endIndex = firstIndex + batchCount;
    if (layout.generation() == 0) {
      // The ranges of format version 1 span both stages.
      endIndex = stageIndex == 0 ? plan.batchCount() : firstIndex;
    }
    List<BatchRange> ranges = new ArrayList<>();
    for (long start = firstIndex; start < endIndex; start += plan.rangeSize()) {
      ranges.add(
          new BatchRange(
              (int) start,
              (int) Math.min(endIndex, start + plan.rangeSize()),
              layout.getRangeRecord(ranges.size())));
    }
    return ranges;
  }

  int countBatches() {
    return endBatchIndex - firstBatchIndex;
  }
}
