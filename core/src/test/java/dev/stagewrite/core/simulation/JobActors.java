package dev.stagewrite.core.simulation;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.job.Rewrite;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.iceberg.Schema;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;

/** The processes that work on one job. Each opens the job for itself, so openers race too. */
record JobActors(World world, String jobId, WriteMode mode, boolean hasExchanges) {
  private static final Schema COLUMNS =
      new Schema(Types.NestedField.optional(1, "region", Types.IntegerType.get()));

  /**
   * Runs batches in random order, without looking at what is staged or whether the job still runs.
   */
  void runWorker(Table table) {
    Job job = openJob(table).job();
    if (job != null) {
      new StageActors(world, job).runStages(index -> true, fragment -> {});
    }
  }

  /** Runs all batches and passes their records to its committer, as a coordinator does. */
  void runCoordinator(Table table) {
    for (int round = 0; round < 3; round++) {
      Job job = openJob(table).job();
      if (job == null) {
        return;
      }
      Committer committer = new Committer(job);
      if (world.random().nextBoolean()) {
        committer.prepareCommit();
      }
      if (world.random().nextBoolean()) {
        committer.recoverStartedRanges();
      }
      StageActors stages = new StageActors(world, job);
      if (stages.runStages(
          index -> committer.getMissingIndexes().get(index),
          fragment -> {
            committer.addFragment(fragment);
            stages.releaseStages(committer);
          })) {
        commitJob(job, committer);
        return;
      }
    }
  }

  /** Replaces the plan, as {@code run --restart} does. */
  void runRestarter(Table table) {
    restartJob(table);
    runCoordinator(table);
  }

  private void restartJob(Table table) {
    world.model().getStageModel().allowRestart(jobId);
    createOpener(table).restartJob(jobId, Map.of(), this::defineJob);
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
      if (mode.isRewrite()) {
        restartJob(table);
      }
      Job job = stageJob(table);
      checkOutcome(() -> commitOnCurrentVersion(job, new Committer(job)));
    }
  }

  private Job stageJob(Table table) {
    while (true) {
      Job job = Job.load(table, jobId);
      if (new StageActors(world, job)
          .runStages(index -> job.findFragment(index, null).isEmpty(), fragment -> {})) {
        return job;
      }
    }
  }

  private JobOpener.OpenedJob openJob(Table table) {
    return createOpener(table).openDerivedJob(jobId, Map.of(), this::defineJob);
  }

  private JobOpener createOpener(Table table) {
    Duration deadline =
        world.random().nextInt(8) == 0
            ? Duration.ofMillis(world.random().nextInt(1000))
            : Duration.ofDays(7);
    return new JobOpener(table, 1 + world.random().nextInt(2), deadline);
  }

  /** Racing openers pin different inputs, so their stages and batch counts differ. */
  private JobDefinition defineJob(Optional<TableHead> head) {
    JobDefinition definition =
        new JobDefinition(
            mode,
            SchemaAssigner.assignDefinition(COLUMNS, List.of("region"), mode, head),
            false,
            true,
            StageActors.drawStages(
                world.random(), hasExchanges ? 3 + world.random().nextInt(2) : 1),
            Json.MAPPER.createObjectNode(),
            Map.of(),
            Map.of());
    return mode.isRewrite()
        ? JobDefinition.of(mode, definition.definition(), 1)
            .withRewrite(
                mode == WriteMode.UPSERT
                    ? Rewrite.ofKeys(List.of(1))
                    : Rewrite.ofFilter(
                        Expressions.equal("region", TableModel.REWRITTEN_PARTITION), COLUMNS))
        : definition;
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
        // A job that rewrites files refuses an explicit base version.
        if (mode.isRewrite() && e.getCode() == ErrorCode.INVALID_INPUT) {
          return;
        }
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
