package dev.stagewrite.core.commit;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Publishes a job as one table version. Thread-safe. Any number of committers of one job may run,
 * in any processes and at any time: the job is published at most once.
 *
 * <p>Pass each fragment to {@link #addFragment} as it is staged, and the commit takes the same few
 * round trips whatever the batch count. Otherwise {@link #commitJob()} reads the records itself.
 */
public final class Committer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Committer.class);
  private static final int REPORTED_INTERVAL_LIMIT = 20;
  private final Job job;
  private final Table table;
  private final JobStateMachine stateMachine;
  private final FragmentCollector collector;
  private final IntFunction<@Nullable String> generationOfIndex;

  /** Creates a committer of a job whose producer is deterministic. */
  public Committer(Job job) {
    this(job, index -> null);
  }

  /**
   * Creates the only committer of a job whose producer is not deterministic, with the generation
   * accepted for each batch.
   */
  public Committer(Job job, IntFunction<@Nullable String> generationOfIndex) {
    this.job = job;
    this.table = job.getTable();
    this.stateMachine = job.getStateMachine();
    this.collector = new FragmentCollector(job);
    this.generationOfIndex = generationOfIndex;
  }

  /**
   * Checks and adds a record that was written to or read from the store. A repeated batch is
   * ignored.
   */
  public void addFragment(Fragment fragment) {
    collector.addFragment(fragment);
  }

  /** Reads what is already staged: range records first, then the other records by key. */
  public void recoverProgress() {
    if (!collector.isComplete()) {
      collector.recoverRanges();
      collector.recoverFragments(generationOfIndex);
    }
  }

  /** Returns the batches for which this committer has no record. It sends no request. */
  public BitSet getMissingIndexes() {
    return collector.getMissingIndexes();
  }

  /** Returns whether this committer has every record. It sends no request. */
  public boolean isComplete() {
    return collector.isComplete();
  }

  /** Commits on the base version of the plan, as {@link #commitJob(long)} does. */
  public CommitResult commitJob() {
    return commitJob(job.getPlan().baseVersion());
  }

  /**
   * Publishes the job, or returns the version that it already has. Idempotent.
   *
   * @throws StagewriteException FRAGMENTS_MISSING or CONFLICT, after which the job is OPEN;
   *     JOB_ABORTED; or OUTCOME_UNKNOWN, which another call resolves. Nothing is ever deleted.
   */
  public CommitResult commitJob(long baseVersion) {
    while (true) {
      JobStateMachine.Observation observation = callWithUnknownOutcome(stateMachine::resolveState);
      if (observation.state().hasEnded()) {
        return getOutcome(job.getId(), observation.state());
      }
      VersionBuilder.Candidate candidate;
      try {
        candidate = writeCandidate(baseVersion);
      } catch (StagewriteException e) {
        // A refusal stands only if no other committer acted meanwhile: its commit looks like a
        // conflict, and the cleanup after it looks like missing records.
        if (callWithUnknownOutcome(stateMachine::readState).etag().equals(observation.etag())) {
          throw e;
        }
        continue;
      }
      if (callWithUnknownOutcome(() -> publishCandidate(observation, candidate))) {
        return candidate.result();
      }
    }
  }

  /** Returns the result of an ended job, or throws {@link ErrorCode#JOB_ABORTED}. */
  public static CommitResult getOutcome(String jobId, JobState endedState) {
    CommitResult result = endedState.result();
    if (result == null) {
      throw StagewriteException.of(
          ErrorCode.JOB_ABORTED, "Job '%s' was aborted: %s", jobId, endedState.abortReason());
    }
    return result;
  }

  private VersionBuilder.Candidate writeCandidate(long baseVersion) {
    recoverProgress();
    if (!collector.isComplete()) {
      BitSet missingIndexes = collector.getMissingIndexes();
      throw StagewriteException.of(
          ErrorCode.FRAGMENTS_MISSING,
          "Commit of job '%s' refused: %d of %d batches are not staged: %s",
          job.getId(),
          missingIndexes.cardinality(),
          job.getPlan().batchCount(),
          formatIndexes(missingIndexes));
    }
    TableHead head = table.findHead().orElse(null);
    ConflictChecker.checkConflicts(job, baseVersion, head);
    VersionBuilder.Candidate candidate =
        VersionBuilder.buildVersion(job, collector.getFinishedRanges(), head);
    table
        .getEnvironment()
        .parallelism()
        .forEach(
            List.copyOf(candidate.files().entrySet()),
            file -> table.writeFile(file.getKey(), file.getValue()));
    return candidate;
  }

  /** Returns false if the outcome must be read from the state. */
  private boolean publishCandidate(
      JobStateMachine.Observation openState, VersionBuilder.Candidate candidate) {
    JobStateMachine.Observation intentState =
        stateMachine
            .writeState(openState, openState.state().toCommitting(candidate.update()))
            .orElse(null);
    if (intentState == null || !table.applyUpdate(candidate.update())) {
      return false;
    }
    try {
      stateMachine.writeState(intentState, intentState.state().toCommitted(candidate.result()));
    } catch (StagewriteException e) {
      LOGGER.warn(
          "job={} is published; the next reader of its state records that: {}",
          job.getId(),
          e.getMessage());
    }
    return true;
  }

  private <T> T callWithUnknownOutcome(Supplier<T> step) {
    try {
      return step.get();
    } catch (StagewriteException e) {
      throw new StagewriteException(
          ErrorCode.OUTCOME_UNKNOWN,
          String.format(
              "The outcome of job '%s' is unknown: %s. Running the query under another job id could duplicate rows. To resolve it, run: stagewrite job commit --table %s --job-id %s",
              job.getId(), e.getMessage(), table.getLocation(), job.getId()),
          e);
    }
  }

  /** Formats indexes as intervals, such as {@code 0-3, 7}. */
  public static String formatIndexes(BitSet indexes) {
    List<String> intervals = new ArrayList<>();
    for (int first = indexes.nextSetBit(0);
        first >= 0;
        first = indexes.nextSetBit(indexes.nextClearBit(first))) {
      if (intervals.size() == REPORTED_INTERVAL_LIMIT) {
        intervals.add("...");
        break;
      }
      int last = indexes.nextClearBit(first) - 1;
      intervals.add(first == last ? String.valueOf(first) : first + "-" + last);
    }
    return String.join(", ", intervals);
  }
}
