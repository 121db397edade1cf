package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.api.WorkService;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The in-memory progress of one job. Thread-safe. */
final class RunningJob {
  private static final int FAILURE_LIMIT = 4;
  private final JobKey key;
  private final Committer committer;
  private final int batchCount;
  private final BitSet missingIndexes;
  private final Deque<WorkService.Assignment> queue = new ArrayDeque<>();
  private final Map<Integer, Integer> failureCounts = new HashMap<>();
  private long rowCount;
  private long sizeBytes;
  private int replayCount;
  private double commitLatencyMillis;
  private @Nullable CommitResult result;
  private @Nullable Failure failure;

  RunningJob(JobKey key, Job job, JobSubmission submission, boolean isResumed) {
    this.key = key;
    this.committer = new Committer(job);
    this.batchCount = job.getPlan().batchCount();
    if (isResumed) {
      committer.recoverProgress();
    }
    this.missingIndexes = committer.getMissingIndexes();
    missingIndexes.stream()
        .limit(submission.zombieCount())
        .forEach(index -> enqueueBatch(index, true));
    int replayedCount = 0;
    for (int index : missingIndexes.stream().toArray()) {
      enqueueBatch(index, false);
      if (replayedCount < (index + 1) * submission.replayFraction()) {
        replayedCount++;
        enqueueBatch(index, false);
      }
    }
    replayCount = queue.size() - missingIndexes.cardinality();
  }

  synchronized boolean hasEnded() {
    return result != null || failure != null;
  }

  synchronized WorkService.@Nullable Assignment pollAssignment() {
    return hasEnded() ? null : queue.poll();
  }

  /** Delivers a batch again, or fails the job if the batch has failed too often. */
  synchronized void retryBatch(int batchIndex, Failure cause) {
    if (!missingIndexes.get(batchIndex)) {
      return;
    }
    if (failureCounts.merge(batchIndex, 1, Integer::sum) >= FAILURE_LIMIT) {
      endJob(null, cause);
    } else {
      replayCount++;
      enqueueBatch(batchIndex, false);
    }
  }

  /** Records a staged batch, and commits if it was the last. */
  void addFragment(Fragment fragment) {
    long startNanos = System.nanoTime();
    committer.addFragment(fragment);
    synchronized (this) {
      if (!missingIndexes.get(fragment.batchIndex())) {
        return;
      }
      missingIndexes.clear(fragment.batchIndex());
      rowCount += fragment.sumRowCounts();
      sizeBytes += fragment.sumSizeBytes();
      if (!missingIndexes.isEmpty()) {
        return;
      }
    }
    commitIfComplete(startNanos);
  }

  void commitIfComplete(long startNanos) {
    if (!committer.isComplete()) {
      return;
    }
    try {
      CommitResult commitResult = committer.commitJob();
      synchronized (this) {
        commitLatencyMillis = (System.nanoTime() - startNanos) / 1e6;
        endJob(commitResult, null);
      }
    } catch (RuntimeException e) {
      endJob(null, Failure.of(e));
    }
  }

  @SuppressWarnings("WaitNotInLoop") // An early return only makes the client ask again.
  synchronized JobProgress awaitProgress(Duration timeout) throws InterruptedException {
    if (!hasEnded()) {
      wait(timeout.toMillis());
    }
    return getProgress();
  }

  synchronized JobProgress getProgress() {
    return new JobProgress(
        key,
        batchCount,
        batchCount - missingIndexes.cardinality(),
        rowCount,
        sizeBytes,
        replayCount,
        commitLatencyMillis,
        result,
        failure);
  }

  private synchronized void endJob(@Nullable CommitResult commitResult, @Nullable Failure cause) {
    result = commitResult;
    failure = cause;
    queue.clear();
    notifyAll();
  }

  private void enqueueBatch(int batchIndex, boolean isZombie) {
    queue.add(new WorkService.Assignment(UUID.randomUUID().toString(), key, batchIndex, isZombie));
  }
}
