package dev.stagewrite.core.simulation;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.FileMetrics;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;

/** The processes that work on one job. Each opens the job for itself, so openers race too. */
record JobActors(World world, String jobId, WriteMode mode) {
  private static final Schema COLUMNS =
      new Schema(Types.NestedField.optional(1, "region", Types.IntegerType.get()));
  private static final int PARTITION_COUNT = 3;
  // Every file has the same bytes, so any deduplication by content loses batches.
  private static final byte[] CONTENT = {42};

  /**
   * Runs batches in random order, without looking at what is staged or whether the job still runs.
   */
  void runWorker(Table table) {
    Job job = openJob(table).job();
    if (job != null) {
      int start = world.random().nextInt(4);
      int batchCount = job.getPlan().batchCount();
      for (int offset = 0; offset < batchCount; offset++) {
        stageBatch(job, (start + offset) % batchCount);
      }
    }
  }

  /** Runs all batches and passes their records to its committer, as a coordinator does. */
  void runCoordinator(Table table) {
    Job job = openJob(table).job();
    if (job != null) {
      Committer committer = new Committer(job);
      if (world.random().nextBoolean()) {
        committer.prepareCommit();
      }
      if (world.random().nextBoolean()) {
        committer.recoverStartedRanges();
      }
      committer.getMissingIndexes().stream()
          .forEach(index -> stageBatch(job, index).ifPresent(committer::addFragment));
      commitJob(job, committer);
    }
  }

  /** Commits from the store alone. */
  void runCommitter(Table table) {
    JobOpener.OpenedJob opened = openJob(table);
    if (opened.job() == null) {
      checkOutcome(() -> Committer.getOutcome(jobId, opened.state()));
    } else {
      commitJob(opened.job(), new Committer(opened.job()));
    }
  }

  void runAborter(Table table) {
    if (openJob(table).job() != null) {
      JobState state = new JobStateMachine(table, jobId).abortJob("simulated");
      checkOutcome(() -> Committer.getOutcome(jobId, state));
    }
  }

  /** Without faults or rivals, an unfinished job must be able to commit. */
  void finishJob(Table table) {
    openJob(table);
    if (!new JobStateMachine(table, jobId).resolveState().state().hasEnded()) {
      Job job = Job.load(table, jobId);
      IntStream.range(0, job.getPlan().batchCount()).forEach(index -> stageBatch(job, index));
      checkOutcome(() -> commitOnCurrentVersion(job, new Committer(job)));
    }
  }

  private JobOpener.OpenedJob openJob(Table table) {
    // Racing openers pin different inputs, so their batch counts differ.
    int batchCount = world.random().nextInt(4);
    Duration deadline =
        world.random().nextInt(8) == 0
            ? Duration.ofMillis(world.random().nextInt(1000))
            : Duration.ofDays(7);
    return new JobOpener(table, 1 + world.random().nextInt(2), deadline)
        .openJob(
            jobId,
            Map.of(),
            head ->
                JobDefinition.of(
                    mode,
                    SchemaAssigner.assignDefinition(COLUMNS, List.of("region"), mode, head),
                    batchCount));
  }

  private Optional<Fragment> stageBatch(Job job, int batchIndex) {
    Attempt attempt = job.startAttempt(batchIndex);
    int fileCount = new int[] {0, 1, 1, 2}[world.random().nextInt(4)];
    for (int index = 0; index < fileCount; index++) {
      int partition = world.random().nextInt(PARTITION_COUNT);
      FileMetrics metrics =
          new FileMetrics(
              1,
              List.of(Conversions.toByteBuffer(Types.IntegerType.get(), partition)),
              List.of(),
              List.of());
      world
          .model()
          .addWrittenFile(
              attempt.writeFile(Payload.of(CONTENT), metrics).location(),
              attempt.getId(),
              partition);
    }
    return attempt.stageFragment();
  }

  private void commitJob(Job job, Committer committer) {
    for (int round = 0; round < 3; round++) {
      try {
        checkOutcome(
            round > 0 && world.random().nextBoolean()
                ? () -> commitOnCurrentVersion(job, committer)
                : committer::commitJob);
        return;
      } catch (StagewriteException e) {
        if (!Set.of(ErrorCode.FRAGMENTS_MISSING, ErrorCode.CONFLICT, ErrorCode.OUTCOME_UNKNOWN)
            .contains(e.getCode())) {
          throw e;
        }
        world.scheduler().pause(world.random().nextInt(300));
      }
    }
  }

  private CommitResult commitOnCurrentVersion(Job job, Committer committer) {
    long version = job.getTable().findHead().map(TableHead::getCurrentVersion).orElse(0L);
    world.model().allowBaseVersion(jobId, version);
    return committer.commitJob(version);
  }

  private void checkOutcome(Supplier<CommitResult> operation) {
    Long reportedVersion = null;
    try {
      reportedVersion = operation.get().version();
    } catch (StagewriteException e) {
      if (e.getCode() != ErrorCode.JOB_ABORTED) {
        throw e;
      }
    }
    Long publishedVersion = world.model().getPublishedVersions().get(jobId);
    TableModel.checkInvariant(
        Objects.equals(reportedVersion, publishedVersion),
        "P3: job %s was reported as version %s, but its published version is %s",
        jobId,
        reportedVersion,
        publishedVersion);
  }
}
