package dev.stagewrite.spark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.table.TableIdentity;
import dev.stagewrite.spark.task.TaskResult;
import dev.stagewrite.spark.task.TaskWriterFactory;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.spark.sql.connector.write.BatchWrite;
import org.apache.spark.sql.connector.write.DataWriterFactory;
import org.apache.spark.sql.connector.write.PhysicalWriteInfo;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The driver's side of one write. It is the only committer of its plan, and accepts for each
 * partition the generation of the task result that Spark accepted.
 *
 * <p>Spark keeps every task result until the commit, so a result holds only four integers. The
 * records are read from the store and encoded into manifests while the stage runs.
 */
final class JobWrite implements BatchWrite {
  private static final Logger LOGGER = LoggerFactory.getLogger(JobWrite.class);
  private static final int COLLECTOR_THREAD_COUNT = 64;
  private final JobRequest request;
  private final JobClaim claim;
  private final CacheGuard caches;
  private final Instant queryTime;
  private final boolean readsTable;
  private final Consumer<CommitResult> onCommit;
  private final String jobId;
  private final String writeId = UUID.randomUUID().toString();
  private final ExecutorService collectorPool =
      Executors.newFixedThreadPool(
          COLLECTOR_THREAD_COUNT, Parallelism.createThreadFactory("stagewrite-collector"));
  private volatile @Nullable RunningJob runningJob;

  /** {@code taskIds} holds the accepted attempt of each partition. */
  private record RunningJob(
      Job job, Committer committer, AtomicLongArray taskIds, ShuffleGraph shuffles) {}

  /**
   * Refuses a write whose scans or base are already out of date. Must run on the query's thread.
   */
  JobWrite(
      JobRequest request,
      JobClaim claim,
      CacheGuard caches,
      Instant queryTime,
      Consumer<CommitResult> onCommit) {
    this.request = request;
    this.claim = claim;
    this.caches = caches;
    this.queryTime = queryTime;
    this.onCommit = onCommit;
    this.jobId = request.options().jobId();
    List<Long> snapshotIds =
        RunningQuery.listSnapshotIds(new TableIdentity(request.table(), request.initialHead()));
    request.checkScans(snapshotIds);
    this.readsTable = request.options().baseVersion() != null || !snapshotIds.isEmpty();
    if (readsTable || request.mode() == WriteMode.OVERWRITE) {
      request.checkBaseVersion();
    }
    claim.claimJob(readsTable);
  }

  @Override
  public DataWriterFactory createBatchWriterFactory(PhysicalWriteInfo info) {
    JobOpener.OpenedJob openedJob = claim.openJob(info.numPartitions(), readsTable);
    Job job = requireNonNull(openedJob.job());
    AtomicLongArray taskIds = new AtomicLongArray(info.numPartitions());
    runningJob =
        new RunningJob(
            job,
            new Committer(job, index -> TaskResult.formatGeneration(writeId, taskIds.get(index))),
            taskIds,
            new ShuffleGraph(RunningQuery.getPhysicalPlan()));
    LOGGER.info(
        "job={} table={} mode={} batchCount={} is open",
        jobId,
        request.table().getLocation(),
        request.mode().getOptionValue(),
        info.numPartitions());
    WriteOptions options = request.options();
    return new TaskWriterFactory(
        options.store(),
        options.location().uri(),
        jobId,
        new String(Json.encodeValue(openedJob.state()), UTF_8),
        writeId,
        request.schema(),
        options.targetFileSizeBytes());
  }

  /**
   * Spark's coordinator would fail the stage when an authorized task dies; the create-only record
   * needs no authorization.
   */
  @Override
  public boolean useCommitCoordinator() {
    return false;
  }

  /** Runs on Spark's scheduler thread, so it sends no request itself. */
  @Override
  public void onDataWriterCommit(WriterCommitMessage message) {
    TaskResult result = (TaskResult) message;
    requireNonNull(runningJob).taskIds().set(result.getBatchIndex(), result.getTaskId());
    collectorPool.execute(() -> collectFragment(result));
  }

  private void collectFragment(TaskResult result) {
    RunningJob running = requireNonNull(runningJob);
    try {
      running
          .job()
          .findFragment(
              result.getBatchIndex(), TaskResult.formatGeneration(writeId, result.getTaskId()))
          .ifPresent(running.committer()::addFragment);
    } catch (RuntimeException e) {
      LOGGER.warn(
          "job={} batch={} was not collected; the commit reads it again: {}",
          jobId,
          result.getBatchIndex(),
          StagewriteException.describeFailure(e));
    }
  }

  @Override
  public void commit(WriterCommitMessage[] messages) {
    RunningJob running = requireNonNull(runningJob);
    caches.checkCaches();
    ShuffleGuard.checkShuffles(
        running.shuffles(),
        Stream.of(messages)
            .mapToLong(message -> ((TaskResult) message).getTaskId())
            .min()
            .orElseThrow());
    awaitCollection();
    ContentDigest digest = ContentDigest.ofTasks(messages, queryTime);
    running.committer().setContentDigest(digest.formatDigest());
    // A commit that fails with an unknown outcome may still publish the rows.
    caches.pinCaches();
    CommitResult result;
    try {
      result = running.committer().commitJob(request.baseVersion());
    } catch (StagewriteException e) {
      throw e.getCode() == ErrorCode.CONFLICT ? request.describeConflict(e) : e;
    }
    if (!ContentDigest.ofCommit(result).equals(Optional.of(digest))) {
      throw new JobEndedException(jobId);
    }
    LOGGER.info(
        "job={} version={} rowCount={} fileCount={} is committed",
        jobId,
        result.version(),
        result.rowCount(),
        result.fileCount());
    onCommit.accept(result);
  }

  private void awaitCollection() {
    collectorPool.shutdown();
    try {
      collectorPool.awaitTermination(Long.MAX_VALUE, TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StagewriteException(
          ErrorCode.FAILURE, "Interrupted before the commit of job '" + jobId + "'", e);
    }
  }

  /** Deletes nothing, and leaves the job open for another execution. */
  @Override
  public void abort(WriterCommitMessage[] messages) {
    collectorPool.shutdownNow();
  }

  @Override
  public String toString() {
    return "Stagewrite job " + jobId;
  }
}
