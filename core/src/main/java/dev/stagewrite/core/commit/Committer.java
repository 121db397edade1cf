package dev.stagewrite.core.commit;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Intervals;
import dev.stagewrite.core.table.MountChecker;
import dev.stagewrite.core.table.PointerUpdate;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.core.table.TableLayout;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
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

  /** With this few batches missing, the prepared base is kept fresh. */
  private static final int REFRESH_MISSING_COUNT = 1000;

  private static final long REFRESH_INTERVAL_MILLIS = 1000;

  /** A new time can cost two requests, which an attempt that is merely slow should not pay. */
  private static final long STALL_LIMIT_MILLIS = 5000;

  private static final long MINIMUM_BACKOFF_MILLIS = 10;
  private static final long MAXIMUM_BACKOFF_MILLIS = 8000;

  private final Job job;
  private final Table table;
  private final TableChange change;
  private final JobStateMachine stateMachine;
  private final FragmentCollector collector;
  private final ProgressRecovery recovery;
  private final CommitChecks commitChecks;
  private final CandidateWriter writer;
  private final IntFunction<@Nullable String> generationOfIndex;
  private final AtomicReference<@Nullable CommitBase> preparedBase = new AtomicReference<>();
  private final AtomicLong nextRefreshMillis = new AtomicLong(Long.MIN_VALUE);

  private volatile String commitPhases = "";
  private volatile boolean isCancelled;
  private volatile Runnable precondition = () -> {};

  /** A version whose files are written, and what it was built from. */
  private record Proposed(
      List<RangeRecord> ranges, CommitBase base, VersionBuilder.Candidate candidate) {}

  /** The state with an intent, and the update that has published its version. */
  private record AppliedIntent(JobStateMachine.Observation state, PointerUpdate update) {}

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
    this.change = TableChange.of(job);
    this.stateMachine = job.getStateMachine();
    this.collector = new FragmentCollector(job);
    this.recovery = new ProgressRecovery(job, collector, generationOfIndex);
    this.generationOfIndex = generationOfIndex;
    this.commitChecks = new CommitChecks(job);
    this.writer = new CandidateWriter(job, collector, commitChecks);
  }

  /**
   * Adds a record that was written to or read from the store, and checks its files. A repeated
   * batch is ignored. The last batch's check, and any that failed, are left to the commit.
   */
  public void addFragment(Fragment fragment) {
    registerFragment(fragment);
    checkFiles(fragment);
  }

  /**
   * The first half of {@link #addFragment}, which sends no request. The records of a range are
   * encoded one at a time, so many concurrent callers only contend for a lock.
   */
  public void registerFragment(Fragment fragment) {
    job.checkFragment(fragment, generationOfIndex);
    writer.startCheckAge(fragment);
    collector.registerFragment(fragment);
  }

  /** The second half of {@link #addFragment}. Without it, the commit sends the same requests. */
  public void checkFiles(Fragment fragment) {
    collector.checkFiles(fragment);
    long refreshMillis = nextRefreshMillis.get();
    long nowMillis = table.getEnvironment().clock().millis();
    boolean isDue =
        refreshMillis == Long.MIN_VALUE
            || (collector.getMissingCount() <= REFRESH_MISSING_COUNT && nowMillis >= refreshMillis);
    if (isDue
        && !isComplete()
        && nextRefreshMillis.compareAndSet(refreshMillis, nowMillis + REFRESH_INTERVAL_MILLIS)) {
      table.getEnvironment().parallelism().executor().execute(this::prepareCommit);
    }
  }

  /**
   * Reads ahead what the commit builds on, and encodes a trial commit so that the classes are
   * loaded. It writes nothing and ignores failures. {@link #addFragment} calls it in the
   * background; a job of few batches gains from an earlier call.
   */
  public void prepareCommit() {
    nextRefreshMillis.set(table.getEnvironment().clock().millis() + REFRESH_INTERVAL_MILLIS);
    try {
      JobStateMachine.Observation observation = stateMachine.readState();
      if (observation.state().status() == JobState.Status.OPEN
          && job.isCurrent(observation.state())) {
        CommitBase base = readBase(observation, table.findHead().orElse(null));
        preparedBase.set(base);
        writer.warmUpEncoding(base);
      }
    } catch (StagewriteException e) {
      LOGGER.debug("job={} was not prepared: {}", job.getId(), e.getMessage());
    }
  }

  /** Makes the commit start from fresh reads, for a caller who knows of a later commit. */
  public void discardPreparedBase() {
    preparedBase.set(null);
  }

  /** Reads all that is staged: range records first, then the other records by key. */
  public void recoverProgress() {
    recovery.recoverProgress();
  }

  /**
   * Reads the range records, and the fragment records of each range in which a sample of batches
   * has any. It avoids one request for each batch that never ran, and may therefore leave a staged
   * batch in {@link #getMissingIndexes}.
   */
  public void recoverStartedRanges() {
    recovery.recoverStartedRanges();
  }

  /** Returns the totals of the records that this committer has. It sends no request. */
  public StagedTotals getStagedTotals() {
    return collector.getTotals();
  }

  /** Returns the part of {@link #getStagedTotals} that a published stage has. */
  public StagedTotals getPublishedTotals(int stageIndex) {
    // The ranges of format version 1 span both stages, of which one is published.
    return job.getGeneration(stageIndex) == 0
        ? collector.getTotals()
        : collector.sumTotals(index -> job.getPlan().getStageIndex(index) == stageIndex);
  }

  /**
   * Returns the files that a commit would add to the table.
   *
   * @throws StagewriteException FRAGMENTS_MISSING unless every batch is staged
   */
  public List<PublishableFile> listStagedFiles() {
    List<RangeRecord> ranges = recovery.recoverAllRanges();
    writer.sendPendingRequests();
    return table
        .getEnvironment()
        .parallelism()
        .map(
            ranges.stream().flatMap(range -> range.manifests().stream()).toList(),
            manifest -> StagedFileChecker.readFiles(job, manifest))
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  /**
   * Returns the batches for which this committer has no record, in the stages whose batch count its
   * {@link Job} knows. It sends no request.
   */
  public BitSet getMissingIndexes() {
    return collector.getMissingIndexes();
  }

  /** Returns whether this committer has every record. It sends no request. */
  public boolean isComplete() {
    return collector.getMissingCount() == 0;
  }

  /** Returns whether this committer has every record of one stage. It sends no request. */
  public boolean isStageComplete(int stageIndex) {
    return collector.isStageComplete(stageIndex);
  }

  /**
   * Lets {@code newChecker} run {@code checks} and the table's stored checks before each commit.
   * Without one, a commit to a table with stored checks is refused.
   */
  public void setChecker(VersionChecker newChecker, List<String> checks) {
    commitChecks.setChecker(newChecker, checks);
  }

  /** Sets the {@link CommitResult#contentDigest} of a commit by this committer. */
  public void setContentDigest(String digest) {
    writer.setContentDigest(digest);
  }

  /**
   * Runs {@code action} after the checks and before each intent. It throws to refuse the commit.
   */
  public void setPrecondition(Runnable action) {
    precondition = action;
  }

  /** Makes every commit of this committer fail that has not yet begun to store its intent. */
  public void cancelCommit() {
    isCancelled = true;
  }

  /** Runs the checks as a commit on the current version would, and publishes nothing. */
  public void checkVersion() {
    table.callWithHead(
        head -> {
          List<String> checks = commitChecks.listChecks(head.orElse(null));
          if (!checks.isEmpty()) {
            commitChecks.runChecks(proposeVersion(), checks);
          }
          return checks;
        });
  }

  /**
   * Writes the version that a commit on the current one would publish. It ignores the conflicts
   * that another base version overrides, but not those of a rewrite (rule 18).
   */
  public VersionChecker.Proposal proposeVersion() {
    job.checkPlanVersion();
    List<RangeRecord> ranges = recovery.recoverAllRanges();
    CommitBase base =
        table.callWithHead(head -> readBase(stateMachine.readState(), head.orElse(null)));
    return writer.proposeVersion(ranges, base);
  }

  private CommitBase readBase(JobStateMachine.Observation openState, @Nullable TableHead head) {
    MountChecker.checkTable(table);
    change.checkHead(head);
    return CommitBase.read(job, openState, head);
  }

  /** Commits on the base version of the plan, as {@link #commitJob(long, Consumer)} does. */
  public CommitResult commitJob() {
    return commitJob(job.getPlan().baseVersion());
  }

  /** Commits on {@code baseVersion}, as {@link #commitJob(long, Consumer)} does. */
  public CommitResult commitJob(long baseVersion) {
    return commitJob(baseVersion, result -> {});
  }

  /**
   * Publishes the job, or returns the version that it already has. Idempotent.
   *
   * @param baseVersion the version whose data the caller accepts to replace
   * @param onVisible called once before a normal return, as soon as the version is known to be
   *     visible
   * @throws StagewriteException FRAGMENTS_MISSING or CONFLICT, after which the job is OPEN;
   *     JOB_ABORTED; or OUTCOME_UNKNOWN, which another call resolves; CORRUPT_DATA if the published
   *     version has a {@link CommitResult#defect}. Nothing is ever deleted.
   */
  public CommitResult commitJob(long baseVersion, Consumer<CommitResult> onVisible) {
    if (TableLayout.isInspection(job.getId())) {
      throw StagewriteException.ofInvalidInput(
          "Job '%s' only reads its table, and cannot be committed", job.getId());
    }
    writer.discardStatedManifests();
    int lostRaceCount = 0;
    Proposed sent = null;
    for (CommitBase prepared = preparedBase.getAndSet(null); ; prepared = null) {
      if (prepared != null && !commitChecks.listChecks(prepared.head()).isEmpty()) {
        // A failed check would be repeated on a fresh head.
        continue;
      }
      PhaseTimer timer = new PhaseTimer();
      long startMillis = table.getEnvironment().clock().millis();
      JobStateMachine.Observation observation =
          prepared != null
              ? prepared.openState()
              : callWithUnknownOutcome(stateMachine::resolveState);
      if (observation.state().hasEnded()) {
        CommitResult result = getOutcome(job.getId(), observation.state());
        // The response to this committer's request may have been lost.
        if (sent != null && sent.candidate().result().version() == result.version()) {
          result = auditResult(sent, result);
        }
        onVisible.accept(result);
        result.checkDefect();
        return result;
      }
      if (!job.isCurrent(observation.state())) {
        throw StagewriteException.of(
            ErrorCode.CONFLICT,
            "Commit of job '%s' refused: a later run replaced its plan %s, or restarted one of its stages",
            job.getId(),
            job.getPlanId());
      }
      job.checkPlanVersion();
      Proposed proposed;
      try {
        List<RangeRecord> ranges = recovery.recoverAllRanges();
        Function<CommitBase, Proposed> propose =
            base ->
                new Proposed(ranges, base, writer.writeCandidate(ranges, base, baseVersion, timer));
        proposed =
            prepared != null
                ? propose.apply(prepared)
                : table.callWithHead(
                    head -> propose.apply(readBase(observation, head.orElse(null))));
      } catch (StagewriteException e) {
        // A refusal stands only if it rests on a fresh head and no other committer acted meanwhile:
        // its commit looks like a conflict, and the cleanup after it looks like missing records.
        if (prepared == null
            && callWithUnknownOutcome(stateMachine::readState).etag().equals(observation.etag())) {
          throw e;
        }
        continue;
      }
      precondition.run();
      if (isCancelled) {
        throw StagewriteException.of(
            ErrorCode.FAILURE, "Commit of job '%s' was cancelled", job.getId());
      }
      sent = proposed;
      VersionBuilder.Candidate candidate = proposed.candidate();
      Optional<AppliedIntent> applied =
          callWithUnknownOutcome(() -> applyCandidate(observation, candidate, startMillis, timer));
      if (applied.isPresent()) {
        timer.endPhase("pointer");
        commitPhases = timer.formatFields();
        CommitResult result = auditResult(proposed, candidate.result());
        onVisible.accept(result);
        result.checkDefect();
        recordResult(applied.get(), candidate);
        return result;
      }
      // A prepared base is often just outdated.
      if (prepared == null) {
        waitAfterLostRace(lostRaceCount++, startMillis);
      }
    }
  }

  /** Stores the intent and sends its update, with a new time if the attempt has been slow. */
  private Optional<AppliedIntent> applyCandidate(
      JobStateMachine.Observation openState,
      VersionBuilder.Candidate candidate,
      long attemptStartMillis,
      PhaseTimer timer) {
    PointerUpdate update = candidate.update();
    return stateMachine
        .writeState(openState, openState.state().toCommitting(update))
        .map(
            written -> {
              timer.endPhase("intent");
              long ageMillis = table.getEnvironment().clock().millis() - attemptStartMillis;
              return new AppliedIntent(
                  written,
                  ageMillis < STALL_LIMIT_MILLIS
                      ? update
                      : table.getPointer().renewTimestamp(update));
            })
        .filter(intent -> table.applyUpdate(intent.update()));
  }

  /** Returns {@code result}, with the defect that a catalog's version has, after recording that. */
  private CommitResult auditResult(Proposed proposed, CommitResult result) {
    CommitResult audited = result;
    try {
      if (table.isInCatalog()) {
        audited =
            writer
                .findDefect(proposed.ranges(), proposed.base(), proposed.candidate())
                .map(result::withDefect)
                .orElse(result);
      }
      // Any reader of the state may have recorded the commit without the defect.
      for (boolean isRecorded = audited.equals(result); !isRecorded; ) {
        JobStateMachine.Observation current = stateMachine.readState();
        isRecorded =
            stateMachine
                .writeState(
                    current, current.state().toCommitted(audited, proposed.candidate().tableUuid()))
                .isPresent();
      }
    } catch (StagewriteException e) {
      LOGGER.warn(
          "job={} is published, but its audit is incomplete: {}", job.getId(), e.getMessage());
    }
    return audited;
  }

  /**
   * Each attempt writes a version's metadata, and only one of the concurrent attempts wins. So the
   * losers spread out over a growing multiple of an attempt's duration.
   */
  private void waitAfterLostRace(int earlierCount, long attemptStartMillis) {
    Environment environment = table.getEnvironment();
    long attemptMillis =
        Math.max(MINIMUM_BACKOFF_MILLIS, environment.clock().millis() - attemptStartMillis);
    if (earlierCount > 0) {
      double boundMillis =
          Math.min(MAXIMUM_BACKOFF_MILLIS, attemptMillis * Math.pow(2, earlierCount));
      environment
          .sleeper()
          .sleep(Duration.ofMillis(environment.random().nextLong((long) boundMillis)));
    }
  }

  /** Returns the durations of this committer's commit as log fields; empty if it made none. */
  public String getCommitPhases() {
    return commitPhases;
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

  private void recordResult(AppliedIntent applied, VersionBuilder.Candidate candidate) {
    JobStateMachine.Observation intentState = applied.state();
    try {
      change.recordUpdate(applied.update());
      stateMachine.writeState(
          intentState, intentState.state().toCommitted(candidate.result(), candidate.tableUuid()));
    } catch (StagewriteException e) {
      LOGGER.warn(
          "job={} is published; the next reader of its state records that: {}",
          job.getId(),
          e.getMessage());
    }
  }

  private <T> T callWithUnknownOutcome(Supplier<T> step) {
    try {
      return step.get();
    } catch (StagewriteException e) {
      throw new StagewriteException(
          ErrorCode.OUTCOME_UNKNOWN,
          describeUnknownOutcome(table.getLocation(), job.getId(), String.valueOf(e.getMessage())),
          e);
    }
  }

  /** Returns the message for a job whose outcome {@code cause} has left unknown. */
  public static String describeUnknownOutcome(Location table, String jobId, String cause) {
    return String.format(
        "The outcome of job '%s' is unknown: %s. Running the query under another job id could duplicate rows. To resolve it, run: stagewrite job commit --table %s --job-id %s",
        jobId, cause, table, jobId);
  }

  /** Formats indexes as intervals, such as {@code 0-3, 7}. */
  public static String formatIndexes(BitSet indexes) {
    return Intervals.formatIndexes(indexes, REPORTED_INTERVAL_LIMIT);
  }
}
