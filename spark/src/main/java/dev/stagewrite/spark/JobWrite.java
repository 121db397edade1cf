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
import dev.stagewrite.spark.task.TaskResult;
import dev.stagewrite.spark.task.TaskWriterFactory;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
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
 * <p>Spark keeps every task result until the commit, so a result holds only two integers. The
 * records are read from the store and encoded into manifests while the stage runs.
 */
final class JobWrite implements BatchWrite {
  private static final Logger LOGGER = LoggerFactory.getLogger(JobWrite.class);
  private static final int COLLECTOR_THREAD_COUNT = 64;
  private final JobRequest request;
  private final CacheGuard caches;
  private final String jobId;
  private final String writeId = UUID.randomUUID().toString();
  private final ExecutorService collectorPool =
      Executors.newFixedThreadPool(
          COLLECTOR_THREAD_COUNT, Parallelism.createThreadFactory("stagewrite-collector"));
  private volatile @Nullable RunningJob runningJob;

  /** {@code taskIds} holds the accepted attempt of each partition. */
  private record RunningJob(
      Job job, Committer committer, AtomicLongArray taskIds, ShuffleGraph shuffles) {}

  JobWrite(JobRequest request, CacheGuard caches) {
    this.caches = caches;
    this.request = request;
    this.jobId = request.options().jobId();
  }

  @Override
  public DataWriterFactory createBatchWriterFactory(PhysicalWriteInfo info) {
    JobOpener.OpenedJob openedJob = request.openJob(info.numPartitions());
    Job job = openedJob.job();
    if (job == null) {
      throw StagewriteException.of(
          ErrorCode.CONFLICT,
          "Job '%s' was committed as version %d by another driver while this query ran. This write published nothing",
          jobId,
          Committer.getOutcome(jobId, openedJob.state()).version());
    }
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
    try {
      CommitResult result = running.committer().commitJob(request.getBaseVersion());
      // Another driver may have committed the job meanwhile.
      request.checkCommittedQuery();
      request.initialHead().ifPresent(head -> OwnCommits.recordCommit(head, result.version()));
      // A dynamic overwrite on an earlier base has not seen the changes of other partitions.
      if (request.mode() == WriteMode.OVERWRITE
          || request.getReadVersion() + 1 == result.version()) {
        request
            .initialHead()
            .ifPresent(
                head ->
                    IndirectReads.recordSuccessor(head, request.readVersions(), result.version()));
      }
      LOGGER.info(
          "job={} version={} rowCount={} fileCount={} is committed",
          jobId,
          result.version(),
          result.rowCount(),
          result.fileCount());
    } catch (StagewriteException e) {
      // The protocol's advice, "job commit", cannot apply: only this driver knows the generations.
      if (e.getCode() == ErrorCode.CONFLICT) {
        throw new StagewriteException(
            ErrorCode.CONFLICT,
            String.format(
                Locale.ROOT,
                "Commit of job '%s' refused: table %s changed after baseVersion=%d, or another driver reopened the job. Nothing was published; %s",
                jobId,
                request.table().getLocation(),
                request.getBaseVersion(),
                formatRemedy()),
            e);
      }
      throw e;
    }
  }

  private String formatRemedy() {
    return request.options().baseVersion() != null
            || request.getBaseVersion() == request.getInitialVersion()
        ? "run the write again"
        : "its rows may derive from an earlier version, which this application read through collect(), an RDD, a checkpoint, file paths or time travel. Run REFRESH TABLE and read the table again, or set base-version="
            + request.getInitialVersion()
            + " to replace the later changes";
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
