package dev.stagewrite.core.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.ListPage;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.UserAccessException;
import dev.stagewrite.core.storage.UserRights;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.AvroHeader;
import dev.stagewrite.core.table.CatalogPointer;
import dev.stagewrite.core.table.DiscardedVersions;
import dev.stagewrite.core.table.ManifestDescriptor;
import dev.stagewrite.core.table.MountChecker;
import dev.stagewrite.core.table.NewTableChecker;
import dev.stagewrite.core.table.PointerRecord;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.core.table.TableLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.apache.iceberg.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * Compares a job's state with the table, either of which may have been lost or restored (rules 25
 * and 26). Thread-safe.
 */
public final class StateReconciler {
  /** The plan id, plan hash and options hash of a rebuilt state whose manifest list lacks them. */
  public static final String UNKNOWN = "";

  private static final String STATE_PROPERTY = "stagewrite.job-state";

  /** A state, empty if the job was never opened, and a head that was read after it and agrees. */
  public record Reconciled(
      Optional<JobStateMachine.Observation> observation, Optional<TableHead> head) {}

  private final Table table;
  private final String jobId;
  private final JobStateMachine stateMachine;

  public StateReconciler(Table table, String jobId) {
    this.table = table;
    this.jobId = jobId;
    this.stateMachine = new JobStateMachine(table, jobId);
  }

  /** Returns the property of a manifest list from which {@link #recordCommit} rebuilds a state. */
  public static Map<String, String> encodeProperty(JobState openState) {
    return Map.of(STATE_PROPERTY, new String(JobState.FORMAT.encodeRecord(openState), UTF_8));
  }

  /**
   * Reads the state and then the head. A missing or OPEN state becomes COMMITTED if a retained
   * snapshot names the job.
   *
   * @throws StagewriteException CORRUPT_DATA if the job is COMMITTED and the head contradicts that
   */
  public Reconciled reconcileState() {
    while (true) {
      Optional<JobStateMachine.Observation> observation = stateMachine.findState();
      Optional<TableHead> head = table.findHead();
      JobState state = observation.map(JobStateMachine.Observation::state).orElse(null);
      if (state != null && state.status() != JobState.Status.OPEN) {
        checkCommit(state, head);
      } else if (head.filter(found -> found.hasPublished(jobId)).isPresent()) {
        recordCommit(observation.orElse(null), head.get());
        continue;
      }
      return new Reconciled(observation, head);
    }
  }

  /**
   * Tries to replace {@code previous}, which is null for a missing state, by COMMITTED. {@code
   * head} must have the job's snapshot.
   */
  public Optional<JobStateMachine.Observation> recordCommit(
      JobStateMachine.@Nullable Observation previous, TableHead head) {

    JobState state =
        previous != null
            ? previous.state()
            : head.findSnapshotOfJob(jobId)
                .map(this::rebuildOpenState)
                .orElseGet(() -> createUnknownState(head.metadata().lastUpdatedMillis()));
    table.ensurePointerRecord(head);
    return stateMachine.writeState(
        previous, state.toCommitted(CommitResult.of(head, jobId), head.metadata().uuid()));
  }

  /**
   * Records that the job is COMMITTED and that its snapshot in {@code head} may be dropped. Until
   * then the snapshot is the evidence of the commit, and afterwards a second copy of the state
   * (rules 8 and 25).
   */
  public void recordExpiry(TableHead head) {
    long version = CommitResult.of(head, jobId).version();
    while (true) {
      JobStateMachine.Observation current = stateMachine.findState().orElse(null);
      // The state may be of a later table at this location, so only a later head can commit it.
      if (current == null || !current.state().hasEnded()) {
        current = reconcileState().observation().isPresent() ? stateMachine.resolveState() : null;
      }
      if (current != null && current.state().status() == JobState.Status.ABORTED) {
        return;
      }
      CommitResult result = current == null ? null : current.state().result();
      if (current == null
          || result == null
          || (result.version() != version && !isCurrentTable(head))
          || findExclusion(current.state(), head).isPresent()) {
        throw table.describeReplacement();
      }
      JobState state = current.state().withDefaultUser(findUserOfVersion(head).orElse(null));
      if (state.isExpired() || stateMachine.writeState(current, state.toExpired()).isPresent()) {
        writeExpiredState(state, result, head);
        return;
      }
    }
  }

  /**
   * Creates the second copy of each state whose version an earlier release has expired, or a
   * catalog's engines can expire.
   */
  public static void completeExpiredStates(Table table, TableHead head) {
    TableLayout layout = table.getLayout();
    Map<Location, String> jobIdOfCopy = new TreeMap<>();
    JobStateMachine.listJobIds(table)
        .forEach(jobId -> jobIdOfCopy.put(layout.getExpiredState(jobId), jobId));
    table
        .getStore()
        .forEachPage(
            layout.getExpiredStatesPrefix(),
            ObjectStore.Depth.DESCENDANTS,
            page -> page.objects().forEach(object -> jobIdOfCopy.remove(object.location())));
    if (!head.isInCatalog()) {
      head.metadata()
          .snapshots()
          .forEach(
              snapshot ->
                  jobIdOfCopy.remove(layout.getExpiredState(CommitResult.of(snapshot).jobId())));
    }
    table
        .getEnvironment()
        .parallelism()
        .forEach(
            List.copyOf(JobStateMachine.findStates(table, jobIdOfCopy.values()).entrySet()),
            job -> {
              CommitResult result = job.getValue().result();
              if (result != null && findExclusion(job.getValue(), head).isEmpty()) {
                new StateReconciler(table, job.getKey())
                    .writeExpiredState(job.getValue(), result, head);
              }
            });
  }

  /** Stores the second copy of the state of a job that is in the history of {@code head}. */
  public void writeExpiredState(JobState state, CommitResult result, TableHead head) {
    JobState expired = state.toCommitted(result, head.metadata().uuid()).toExpired();
    table
        .getStore()
        .putObject(
            table.getLayout().getExpiredState(jobId),
            Payload.of(JobState.FORMAT.encodeRecord(expired)).withReserveAccess(),
            WriteCondition.NONE);
  }

  /**
   * A state of release 0.1.0 has no UUID. If it names another version than the job's snapshot,
   * either the table was replaced or that release published the job twice.
   */
  private boolean isCurrentTable(TableHead head) {
    return table
        .findHead()
        .filter(current -> current.metadata().uuid().equals(head.metadata().uuid()))
        .isPresent();
  }

  /** Refuses a job that was opened on an earlier catalog table of this name (rule 19). */
  public void checkTableUuid(JobState state, Optional<TableHead> head) {
    if (table.isInCatalog() && !belongsToTable(state, head)) {
      throw StagewriteException.ofInvalidInput(
          "Job '%s' is %s and belongs to an earlier table %s with tableUuid=%s, which was dropped or renamed. %sUse another job id",
          jobId,
          state.status(),
          table.getLocation(),
          state.tableUuid(),
          state.status() == JobState.Status.COMMITTING
              ? "That table may have the job's rows. "
              : "");
    }
  }

  /** Refuses a named user who repeats the id of a job that another user has committed. */
  public void checkUser(JobState state) {
    UserRights rights = table.getEnvironment().getRights();
    CommitResult result = state.result();
    if (rights != null && result != null) {
      String user =
          Optional.ofNullable(state.user())
              .or(() -> table.findHead().flatMap(this::findUserOfVersion))
              .orElseThrow(
                  () ->
                      new UserAccessException(
                          "Job '%s' was already published as version %d, which has expired, and this run wrote nothing. An earlier release did not record whether user '%s' opened it. If these are other rows, use another job id"
                              .formatted(jobId, result.version(), rights.name())));
      rights.checkJobOwner(
          jobId,
          user.equals(JobState.ADMINISTRATOR) ? null : user,
          "committed as version " + result.version());
    }
  }

  /** A state of release 0.4.0 names no user, but the job's snapshot does while it is retained. */
  private Optional<String> findUserOfVersion(TableHead head) {
    return head.findSnapshotOfJob(jobId)
        .map(
            snapshot ->
                snapshot.summary().getOrDefault(TableHead.USER_PROPERTY, JobState.ADMINISTRATOR));
  }

  /** A repeated id must not succeed for rows that another engine may have rolled back (rule 23). */
  public void checkAncestryKnown(TableHead head, CommitResult result) {
    if (head.isInCatalog() && !head.isAncestryKnown(result.version())) {
      throw StagewriteException.ofInvalidInput(
          "Job '%s' was already published as version %d of table %s, and is not published again. The retained snapshots do not show whether a rollback undid that version. If its rows are missing, use another job id",
          result.jobId(), result.version(), table.getLocation());
    }
  }

  /** Returns whether {@code state} has the UUID of the table of {@code head}. */
  public static boolean belongsToTable(JobState state, Optional<TableHead> head) {
    return head.filter(found -> found.metadata().uuid().equals(state.tableUuid())).isPresent();
  }

  /** Refuses a COMMITTED {@code state} that {@code head}, which was read after it, contradicts. */
  public void checkCommit(JobState state, Optional<TableHead> head) {
    findCommitFailure(state, head)
        .ifPresent(
            failure -> {
              throw failure;
            });
  }

  /** Returns the refusal of {@link #checkCommit}. It throws only if a request fails. */
  public Optional<StagewriteException> findCommitFailure(JobState state, Optional<TableHead> head) {
    return findContradiction(state, head)
        // An expiry between the two reads has changed the state.
        .filter(
            contradiction ->
                stateMachine
                    .findState()
                    .filter(found -> !found.state().equals(state))
                    .filter(found -> findContradiction(found.state(), head).isEmpty())
                    .isEmpty())
        .map(table::describeContradiction);
  }

  private static Optional<String> findContradiction(JobState state, Optional<TableHead> head) {
    CommitResult result = state.result();
    if (result == null) {
      return Optional.empty();
    }
    if (head.filter(TableHead::isInCatalog).isPresent()) {
      // Other engines expire versions without a mark, and reuse the table's name.
      return belongsToTable(state, head) ? findExclusion(state, head.get()) : Optional.empty();
    }
    boolean lacksSnapshot =
        state.tableUuid() != null
            && !state.isExpired()
            && head.flatMap(found -> found.findSnapshot(result.version())).isEmpty();
    return (head.isEmpty()
            ? Optional.of("the version pointer is missing")
            : findExclusion(state, head.get()))
        .or(
            () ->
                Optional.of("that version is neither retained nor expired")
                    .filter(reason -> lacksSnapshot))
        .map(
            reason ->
                "job '"
                    + result.jobId()
                    + "' committed version "
                    + result.version()
                    + ", but "
                    + reason);
  }

  /** Returns the proof that the history of {@code head} does not include a committed job. */
  public static Optional<String> findExclusion(JobState state, TableHead head) {
    CommitResult result = state.result();
    if (result == null) {
      return Optional.empty();
    }
    if (state.tableUuid() != null && !head.metadata().uuid().equals(state.tableUuid())) {
      return Optional.of("it did so in another table, with tableUuid=" + state.tableUuid());
    }
    if (DiscardedVersions.isDiscarded(head, result.version())) {
      return Optional.of("repair --accept-pointer discarded that version");
    }
    if (result.version() > head.metadata().lastSequenceNumber()) {
      return Optional.of("the table ends at version " + head.metadata().lastSequenceNumber());
    }
    return head.findSnapshot(result.version())
        .map(snapshot -> snapshot.summary().get(TableHead.JOB_ID_PROPERTY))
        .filter(owner -> !owner.equals(result.jobId()))
        .map(owner -> "so did job '" + owner + "'");
  }

  /**
   * Refuses a job without a snapshot that was published in an expired version, and whose state was
   * lost or restored. It sends no request unless a version after {@code baseVersion} has expired.
   */
  public void checkUnpublished(TableHead head, long baseVersion) {
    checkFilesUnreferenced(head, baseVersion);
    long retainedCount =
        head.metadata().snapshots().stream()
            .filter(snapshot -> snapshot.sequenceNumber() > baseVersion)
            .count();
    if (retainedCount < head.metadata().lastSequenceNumber() - baseVersion) {
      checkNotExpired(head);
    }
  }

  /**
   * Returns the second copy of a state at {@code location} if its job is in the history of {@code
   * head}. One with an intent was written by a table copy, and counts only if that update happened.
   */
  public static Optional<JobState> findExpiredState(
      Table table, TableHead head, Location location) {
    return JobState.FORMAT
        .findRecord(table.getStore(), location)
        .filter(state -> findExclusion(state, head).isEmpty())
        .filter(
            state ->
                state.intent() == null || wasPublished(table, head, state.intent().pointerValue()));
  }

  private static boolean wasPublished(Table table, TableHead head, String pointerValue) {
    Location record =
        table.getLayout().getPointerRecord(TableHead.parseNumber(pointerValue).orElse(0));
    return head.pointerValue().equals(pointerValue)
        || table
            .getStore()
            .getObject(record)
            .flatMap(object -> PointerRecord.decodeValue(record, object))
            .equals(Optional.of(pointerValue));
  }

  private void checkNotExpired(TableHead head) {
    checkNotExpired(head, table.getLayout().getExpiredState(jobId));
    if (table.getPointer() instanceof CatalogPointer catalog) {
      catalog
          .listOtherLayouts(head)
          .forEach(layout -> checkNotExpired(head, layout.getExpiredState(jobId)));
    }
  }

  private void checkNotExpired(TableHead head, Location copy) {
    CommitResult result = findExpiredState(table, head, copy).map(JobState::result).orElse(null);
    if (result != null
        && stateMachine.findState().filter(found -> found.state().hasEnded()).isEmpty()) {
      throw StagewriteException.of(
          ErrorCode.CORRUPT_DATA,
          "Job '%s' is refused: it was already published as version %d of table %s, and its state %s was lost or restored. Replace that state by its copy %s, and use another job id for new rows",
          jobId,
          result.version(),
          table.getLocation(),
          table.getLayout().getJobState(jobId),
          copy);
    }
  }

  /** Earlier releases stored no second copy of a state. */
  private void checkFilesUnreferenced(TableHead head, long baseVersion) {

    List<Snapshot> oldestSnapshots =
        head.findSnapshotsWithExpiredParent().stream()
            .filter(snapshot -> snapshot.sequenceNumber() > baseVersion + 1)
            .toList();
    if (oldestSnapshots.isEmpty()
        || !(mayHaveFiles(table.getLayout().getDataPrefix().resolve(jobId))
            || mayHaveFiles(table.getLayout().getManifestPrefix(jobId)))) {
      return;
    }
    for (Snapshot snapshot : oldestSnapshots) {
      if (referencesFile(snapshot, baseVersion)
          && stateMachine.findState().filter(found -> found.state().hasEnded()).isEmpty()) {
        throw StagewriteException.of(
            ErrorCode.CORRUPT_DATA,
            "Job '%s' is refused: version %d of table %s contains its files, so it was already published, and its state %s was lost or restored. Use another job id for new rows",
            jobId,
            snapshot.sequenceNumber(),
            table.getLocation(),
            table.getLayout().getJobState(jobId));
      }
    }
  }

  /**
   * Returns the result of {@code planning}, after checking beside it that the job may get a new
   * plan on {@code head}.
   */
  <T> T callWithOpenChecks(Optional<TableHead> head, Supplier<T> planning) {
    MountChecker.checkTable(table);

    CompletableFuture<Void> checks =
        CompletableFuture.runAsync(
            () -> {
              List<Runnable> listings =
                  new ArrayList<>(List.of(() -> new PointerHistory(table).checkHead(head)));
              if (head.isEmpty() && !table.isInCatalog() && !TableLayout.isInspection(jobId)) {
                listings.add(() -> NewTableChecker.checkLocation(table));
              }
              table.getEnvironment().parallelism().forEach(listings, Runnable::run);
              table.callWithHead(
                  head,
                  current -> {
                    current.ifPresent(found -> checkFilesUnreferenced(found, 0));
                    current
                        .filter(found -> !TableLayout.isInspection(jobId))
                        .ifPresent(found -> TableUpgrader.completeLostStates(table, found));
                    current.ifPresent(this::checkNotExpired);
                    return current;
                  });
            },
            table.getEnvironment().parallelism().executor());
    T result = planning.get();
    try {
      checks.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
    return result;
  }

  /** The listing only saves reading the manifests, so a job does not depend on it. */
  private boolean mayHaveFiles(Location prefix) {
    try {
      ListPage page = table.getStore().listPage(prefix, ObjectStore.Depth.DESCENDANTS, null);
      return !page.objects().isEmpty() || page.nextToken() != null;
    } catch (StagewriteException e) {
      return true;
    }
  }

  private boolean referencesFile(Snapshot snapshot, long baseVersion) {
    List<ManifestDescriptor> manifests = SnapshotFiles.readAllManifests(table.getStore(), snapshot);
    // The root can differ if a writer used a symbolic link.
    String manifestDirectory = table.getLayout().getMetadataPrefix().getName() + "/" + jobId + "/";
    if (manifests.stream()
        .anyMatch(
            manifest ->
                TableLayout.getRelativePath(manifest.location().uri())
                    .startsWith(manifestDirectory))) {
      return true;
    }
    AtomicBoolean isReferenced = new AtomicBoolean();
    table
        .getEnvironment()
        .parallelism()
        .forEach(
            manifests.stream().filter(manifest -> manifest.sequenceNumber() > baseVersion).toList(),
            manifest ->
                SnapshotFiles.forEachLiveLocation(
                    manifest,
                    table.getStore().readObject(manifest.location()),
                    location -> {
                      if (TableLayout.getJobIdOfFile(location).equals(jobId)) {
                        isReferenced.set(true);
                      }
                    }));
    return isReferenced.get();
  }

  /** Returns the state that the job had before it committed {@code snapshot}. */
  public JobState rebuildOpenState(Snapshot snapshot) {
    Location location = table.locateFile(snapshot.manifestListLocation());
    String record =
        AvroHeader.readProperties(location, table.getStore().readObject(location))
            .get(STATE_PROPERTY);
    return record != null
        ? JobState.FORMAT.decodeRecord(record.getBytes(UTF_8), location)
        : createUnknownState(snapshot.timestampMillis());
  }

  /** Returns an OPEN state without a plan, to be ended at once. */
  public static JobState createUnknownState(long timeMillis) {
    return new JobState(
        JobState.Status.OPEN,
        0,
        UNKNOWN,
        UNKNOWN,
        List.of(),
        UNKNOWN,
        timeMillis,
        timeMillis,
        null,
        null,
        null,
        null,
        false,
        null);
  }
}
