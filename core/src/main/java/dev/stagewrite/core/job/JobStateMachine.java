package dev.stagewrite.core.job;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.RecordFormat;
import dev.stagewrite.core.storage.StoredObject;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.CatalogPointer;
import dev.stagewrite.core.table.PointerUpdate;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.core.table.TableLayout;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads and conditionally writes a job's state, and resolves an intent. Thread-safe. */
public final class JobStateMachine {
  private final Table table;
  private final String jobId;
  private final Location location;

  /** A state with the ETag on which its successor is conditional. */
  public record Observation(JobState state, String etag) {}

  /** Refuses an invalid {@code jobId}; sends no request. */
  public JobStateMachine(Table table, String jobId) {
    TableLayout.checkJobId(jobId);
    this.table = table;
    this.jobId = jobId;
    this.location = table.getLayout().getJobState(jobId);
  }

  /**
   * Reads the state, or returns empty if the job was never opened. In a catalog, the outcome of a
   * job follows a renamed table, and is refused for a new table of the old name (rule 19).
   */
  public Optional<Observation> findState() {
    Optional<Observation> stored = findStoredState(location);
    if (!(table.getPointer() instanceof CatalogPointer catalog)
        || stored.filter(found -> !found.state().hasEnded()).isPresent()) {
      return stored;
    }
    Optional<TableHead> head = catalog.findKnownHead();
    Optional<Observation> outcome =
        stored
            .filter(found -> StateReconciler.belongsToTable(found.state(), head))
            .or(() -> head.flatMap(this::findOutcomeUnderOtherName))
            .or(() -> stored);
    outcome
        .filter(found -> !isAbortedBeforeTableCreation(found.state()))
        .ifPresent(found -> new StateReconciler(table, jobId).checkTableUuid(found.state(), head));
    return outcome;
  }

  /** Returns whether the job was aborted before its catalog table existed, and so has no UUID. */
  static boolean isAbortedBeforeTableCreation(JobState state) {
    return state.tableUuid() == null && state.abortReason() != null;
  }

  /**
   * Returns a final state that the job reached while the table of {@code head} had another name.
   */
  public Optional<Observation> findOutcomeUnderOtherName(TableHead head) {
    return table.getPointer() instanceof CatalogPointer catalog
        ? catalog.listOtherStates(head, jobId).stream()
            .flatMap(key -> findStoredState(key).stream())
            .filter(
                found ->
                    found.state().hasEnded()
                        && StateReconciler.belongsToTable(found.state(), Optional.of(head)))
            .max(Comparator.comparing(found -> found.state().result() != null))
        : Optional.empty();
  }

  /** Returns {@code state} as COMMITTED, if the job committed while its table had another name. */
  public Optional<JobState> findCommitUnderOtherName(JobState state, Optional<TableHead> head) {
    return head.filter(found -> StateReconciler.belongsToTable(state, head))
        .flatMap(this::findOutcomeUnderOtherName)
        .map(found -> found.state().result())
        .map(result -> state.toCommitted(result, requireNonNull(state.tableUuid())));
  }

  private Optional<Observation> findStoredState(Location key) {
    return table
        .getStore()
        .getObject(key)
        .map(
            object ->
                new Observation(
                    JobState.FORMAT.decodeRecord(object.content(), key), object.etag()));
  }

  /** Reads the states of those {@code jobIds} that name an opened job, in the order of the ids. */
  public static Map<String, JobState> findStates(Table table, Collection<String> jobIds) {
    Map<String, JobState> states = new ConcurrentSkipListMap<>();
    table
        .getEnvironment()
        .parallelism()
        .forEach(
            jobIds.stream().filter(TableLayout::isJobId).toList(),
            jobId ->
                new JobStateMachine(table, jobId)
                    .findStoredState(table.getLayout().getJobState(jobId))
                    .ifPresent(found -> states.put(jobId, found.state())));
    return states;
  }

  /** Returns the ids of the stored jobs, in order. A stale listing may omit recent jobs. */
  public static Set<String> listJobIds(Table table) {
    Set<String> jobIds = new TreeSet<>();
    table
        .getStore()
        .forEachPage(
            table.getLayout().getStatesPrefix(),
            ObjectStore.Depth.CHILDREN,
            page -> page.prefixes().forEach(prefix -> jobIds.add(prefix.getName())));
    return jobIds;
  }

  /** Stores the state in the current format, if it has ended and has an earlier one. */
  void upgradeEndedState() {
    StoredObject stored = table.getStore().getObject(location).orElse(null);
    if (stored != null && RecordFormat.parseVersion(stored.content()) < RecordFormat.VERSION) {
      JobState state = JobState.FORMAT.decodeRecord(stored.content(), location);
      if (state.hasEnded()) {
        writeState(new Observation(state, stored.etag()), state);
      }
    }
  }

  /** Reads the state of a job that must exist. */
  public Observation readState() {
    return findState()
        .orElseThrow(
            () ->
                StagewriteException.ofInvalidInput(
                    "Table %s has no job '%s'", table.getLocation(), jobId));
  }

  /**
   * Replaces {@code previous}, or creates the state if it is null. {@code previous} must have been
   * read before the evidence for {@code next}. After an empty result the caller reads the state
   * again, because a resent write may have succeeded.
   */
  public Optional<Observation> writeState(@Nullable Observation previous, JobState next) {
    return table
        .getStore()
        .putObject(
            location,
            Payload.of(JobState.FORMAT.encodeRecord(next)),
            WriteCondition.ifUnchanged(previous == null ? null : previous.etag()))
        .map(etag -> new Observation(next, etag));
  }

  /** Reads the state and resolves any intent, so that the result is not COMMITTING. */
  public Observation resolveState() {
    Observation current = readState();
    while (current.state().status() == JobState.Status.COMMITTING) {
      PointerUpdate intent = requireNonNull(current.state().intent());
      // The head is read first, because it refuses a pointer that was restored to the intent's
      // base.
      TableHead head = table.findHead().orElse(null);
      if (table.getPointer().canApply(intent, head)) {
        table.getPointer().resolveUpdate(intent);
      } else if (requireNonNull(head).hasPublished(jobId)) {
        current =
            new StateReconciler(table, jobId)
                .recordCommit(current, head)
                .orElseGet(this::readState);
      } else {
        // Expiry moves a job to COMMITTED before it drops its snapshot, so this write then fails.
        current = writeState(current, current.state().toOpen()).orElseGet(this::readState);
      }
    }
    return current;
  }

  /** Aborts the job unless it committed, and returns its final state. */
  public JobState abortJob(String reason) {
    return abortJob(reason, state -> true);
  }

  /** As above, but returns an OPEN state unchanged unless {@code shouldAbort} accepts it. */
  public JobState abortJob(String reason, Predicate<JobState> shouldAbort) {
    Optional<TableHead> head = new StateReconciler(table, jobId).reconcileState().head();
    while (true) {
      Observation current = resolveState();
      if (current.state().hasEnded() || !shouldAbort.test(current.state())) {
        return current.state();
      }
      writeState(current, createFinalState(current.state(), head, reason));
    }
  }

  /** Returns the state that an abort gives an OPEN job: COMMITTED if it has published after all. */
  public JobState createFinalState(JobState state, Optional<TableHead> head, String reason) {
    return findCommitUnderOtherName(state, head)
        .or(() -> head.flatMap(this::findExpiredCommit))
        .orElseGet(() -> state.toAborted(reason));
  }

  /** Rebuilds the COMMITTED state of an expired job from its second copy. */
  Optional<JobState> findExpiredCommit(TableHead head) {
    return StateReconciler.findExpiredState(table, head, table.getLayout().getExpiredState(jobId))
        .flatMap(
            copy ->
                Optional.ofNullable(copy.result())
                    .map(result -> copy.toCommitted(result, head.metadata().uuid()).toExpired()));
  }
}
