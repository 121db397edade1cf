package dev.stagewrite.core.maintenance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.job.PointerHistory;
import dev.stagewrite.core.job.StateReconciler;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.StoredObject;
import dev.stagewrite.core.table.DiscardedVersions;
import dev.stagewrite.core.table.MetadataEditor;
import dev.stagewrite.core.table.PointerRecord;
import dev.stagewrite.core.table.PointerUpdate;
import dev.stagewrite.core.table.SnapshotChecker;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.core.table.TableLayout;
import dev.stagewrite.core.table.WriterVersion;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * Resolves a contradiction between the version pointer, the pointer records and the job states
 * (rule 26). It deletes nothing, and can be interrupted and repeated.
 */
public final class TableRepairer {
  private static final String DISCARDED_REASON = "repair --accept-pointer discarded its version ";

  /**
   * What a repair did, or in a dry run would do.
   *
   * @param previousPointer null if the pointer was missing or unreadable
   * @param version the current version afterwards
   * @param repairedJobs the jobs whose state was rewritten to agree with the table
   * @param discardedJobs committed jobs that the accepted pointer lacks; they are now aborted
   * @param unknownJobs committed jobs that the accepted pointer may lack; they are now aborted
   * @param restartedJobs unfinished jobs whose staged batches were discarded
   * @param droppedVersions versions of the accepted pointer of which a file no longer exists
   */
  public record RepairReport(
      boolean isDryRun,
      @Nullable String previousPointer,
      String pointer,
      long version,
      List<String> repairedJobs,
      List<String> discardedJobs,
      List<String> unknownJobs,
      List<String> restartedJobs,
      List<Long> droppedVersions) {}

  /** The state of a job; {@code state} is null if the record is corrupt. */
  private record StoredState(@Nullable JobState state, String etag) {}

  private final Table table;
  private final TableLayout layout;
  private final ObjectStore store;
  private final PrefixLister lister;
  private final PointerHistory history;

  public TableRepairer(Table table) {
    table.checkNotInCatalog("repairs");
    this.table = table;
    this.layout = table.getLayout();
    this.store = table.getStore();
    this.lister = new PrefixLister(table);
    this.history = new PointerHistory(table);
  }

  /** Moves a lost or outdated pointer to the last committed metadata, and rebuilds job states. */
  public RepairReport restorePointer(boolean isDryRun) {
    table.checkNotDropping(store.getObject(layout.getDropMarker()));
    lister.awaitFreshListings();
    Map<String, StoredState> states = readStates();
    Optional<String> newestValue = findNewestValue(states);
    // Read last, so that the pointer of an intact table is not behind the evidence.
    Optional<StoredObject> pointer = store.getObject(layout.getPointer());
    Optional<String> currentValue = pointer.flatMap(TableRepairer::parseValue);
    String value =
        currentValue
            .filter(
                current ->
                    parseNumber(current) > newestValue.map(TableRepairer::parseNumber).orElse(0L))
            .filter(current -> store.getObject(layout.getMetadataFile(current)).isPresent())
            .or(() -> newestValue)
            .or(() -> currentValue)
            .orElseThrow(table::describeAbsence);
    TableHead head = readHead(value);
    if (findOrigin(head).isPresent()) {
      throw StagewriteException.ofInvalidInput(
          "Table %s was copied or moved from %s. Move it back, or create an independent table from it: stagewrite copy --table %1$s --to LOCATION. If copy refuses its pointer, see what keeping that pointer discards: stagewrite repair --table %1$s --accept-pointer --dry-run",
          table.getLocation(), head.metadata().location());
    }
    Map<String, Long> excludedJobs = findExcludedJobs(states, head);
    if (!excludedJobs.values().stream()
        .allMatch(version -> DiscardedVersions.isDiscarded(head, version))) {
      throw StagewriteException.of(
          ErrorCode.CORRUPT_DATA,
          "Table %s cannot be repaired without loss: its last committed metadata, %s, lacks the committed jobs %s. To see what keeping the current pointer discards, run: stagewrite repair --table %s --accept-pointer --dry-run",
          table.getLocation(),
          value,
          excludedJobs.keySet(),
          table.getLocation());
    }
    if (!currentValue.equals(Optional.of(value))) {
      Optional<String> damage = new SnapshotChecker(table).findDamage(head.getSnapshot(null));
      if (damage.isPresent()) {
        throw StagewriteException.of(
            ErrorCode.CORRUPT_DATA,
            "Table %s cannot be repaired without loss: its last committed version, %d, is incomplete: %s. Restore that file from a backup. Otherwise %s: stagewrite repair --table %1$s --accept-pointer --dry-run",
            table.getLocation(),
            head.getCurrentVersion(),
            damage.get(),
            currentValue.isPresent()
                ? "keep the current pointer, as after a restore"
                : "write the name of an earlier metadata file, without .metadata.json, to "
                    + layout.getPointer()
                    + ", and accept it");
      }
      if (!isDryRun) {
        publishUpdate(new PointerUpdate(pointer.map(StoredObject::etag).orElse(null), value));
      }
    }
    if (!isDryRun) {
      ensurePointerRecord();
    }
    List<String> discardedJobs = abortJobs(states, excludedJobs, DISCARDED_REASON, isDryRun);
    return new RepairReport(
        isDryRun,
        currentValue.orElse(null),
        value,
        head.getCurrentVersion(),
        repairStates(states, head, isDryRun),
        discardedJobs,
        List.of(),
        List.of(),
        List.of());
  }

  /**
   * Keeps the version that the pointer names, and discards every later update. Neither their
   * version numbers nor their job ids are used again. Unfinished jobs start again, because a backup
   * does not hold their records from one moment.
   */
  public RepairReport acceptPointer(boolean isDryRun) {
    table.checkNotDropping(store.getObject(layout.getDropMarker()));
    Optional<Location> origin =
        store
            .getObject(layout.getPointer())
            .flatMap(TableRepairer::parseEditedValue)
            .map(this::readHead)
            .flatMap(this::findOrigin);
    if (origin.isPresent() && table.getLocation().isLocal()) {
      LinkChecker.checkLinks(table, "was copied or moved from " + origin.get(), "repair");
    }
    return (origin.isPresent() ? new TableRepairer(table.acceptMove()) : this)
        .discardLaterUpdates(isDryRun);
  }

  /** Returns the location from which another tool has copied or moved the table. */
  private Optional<Location> findOrigin(TableHead head) {
    return Optional.of(Location.parse(head.metadata().location()))
        .filter(recorded -> !layout.isRoot(recorded));
  }

  private RepairReport discardLaterUpdates(boolean isDryRun) {
    lister.awaitFreshListings();
    Map<String, StoredState> states = readStates();
    Optional<String> newestValue = findNewestValue(states);
    long lastRecordNumber = listRecordNumbers().stream().findFirst().orElse(0L);
    NavigableMap<Long, List<String>> values = history.listValues();
    Optional<StoredObject> pointer = store.getObject(layout.getPointer());
    String value =
        pointer
            .flatMap(TableRepairer::parseEditedValue)
            .orElseThrow(
                () ->
                    StagewriteException.ofInvalidInput(
                        "%s is missing or unreadable, so it cannot be accepted. Run repair without --accept-pointer to restore it",
                        layout.getPointer()));
    TableHead head = readHead(value);
    List<Snapshot> droppedSnapshots = findIncompleteSnapshots(head);
    DiscardedHistory discarded =
        new DiscardedHistory(table, head, values.tailMap(head.getNumber(), false), newestValue);
    Map<String, Long> discardedJobs = findExcludedJobs(states, head);
    long lastNumber = Math.max(lastRecordNumber, discarded.getLastNumber());
    long lastVersion =
        Stream.concat(
                discardedJobs.values().stream(),
                states.keySet().stream()
                    .filter(jobId -> isUnfinished(states.get(jobId)))
                    .map(this::readBaseVersion))
            .reduce(discarded.getLastVersion(lastNumber), Math::max);
    discardedJobs.putAll(
        discarded.findUnrecordedJobs(
            jobId -> !states.containsKey(jobId), jobId -> isUnfinished(states.get(jobId))));
    boolean isOutdated =
        lastNumber > head.getNumber()
            || newestValue
                .filter(newest -> parseNumber(newest) == head.getNumber() && !newest.equals(value))
                .isPresent();
    TableHead newHead = head;
    if (!isDryRun) {
      if (isOutdated
          || pointer.flatMap(TableRepairer::parseValue).isEmpty()
          || !discardedJobs.isEmpty()
          || !droppedSnapshots.isEmpty()
          || states.values().stream().anyMatch(TableRepairer::isUnfinished)) {
        // This update excludes every restored intent. It comes before the states: its metadata
        // names the discarded versions, so either form of repair can finish an interrupted one.
        MetadataEditor editor = new MetadataEditor(table, head);
        DiscardedVersions.discardVersions(editor, head, lastVersion);
        editor.removeSnapshots(
            droppedSnapshots.stream().map(Snapshot::snapshotId).collect(Collectors.toSet()));
        PointerUpdate update = table.prepareUpdate(pointer.orElseThrow().etag(), lastNumber + 1);
        table.writeMetadata(update, editor);
        table.ensurePointerRecord(head);
        publishUpdate(update);
        newHead = readHead(update.pointerValue());
      }
      ensurePointerRecord();
    }
    UnprovenJobs unproven =
        UnprovenJobs.find(
            table,
            head,
            findJobsWithoutUuid(states, head),
            droppedSnapshots,
            values.values().stream().flatMap(List::stream).toList());
    discardedJobs.putAll(unproven.foreignJobs());
    List<String> abortedJobs = abortJobs(states, discardedJobs, DISCARDED_REASON, isDryRun);
    List<String> unknownJobs =
        abortJobs(states, unproven.unknownJobs(), UnprovenJobs.ABORT_REASON, isDryRun);
    List<String> repairedJobs = repairStates(states, newHead, isDryRun);
    List<String> restartedJobs =
        states.keySet().stream()
            .filter(jobId -> isUnfinished(states.get(jobId)) && !head.hasPublished(jobId))
            .filter(jobId -> isDryRun || restartStages(jobId))
            .toList();
    return new RepairReport(
        isDryRun,
        value,
        newHead.pointerValue(),
        head.getCurrentVersion(),
        repairedJobs,
        abortedJobs,
        unknownJobs,
        restartedJobs,
        droppedSnapshots.stream().map(Snapshot::sequenceNumber).toList());
  }

  /**
   * A backup can have a plan without any other trace of its base. Returns 0 if the plan is lost.
   */
  private long readBaseVersion(String jobId) {
    try {
      return Job.load(table, jobId).getPlan().baseVersion();
    } catch (StagewriteException e) {
      if (e.getCode() != ErrorCode.OBJECT_CHANGED && e.getCode() != ErrorCode.CORRUPT_DATA) {
        throw e;
      }
      return 0;
    }
  }

  private static boolean isUnfinished(@Nullable StoredState stored) {
    return stored != null && stored.state() != null && !stored.state().hasEnded();
  }

  /** Returns the snapshots of which a file is missing or corrupt; refuses if the current one is. */
  private List<Snapshot> findIncompleteSnapshots(TableHead head) {
    SnapshotChecker checker = new SnapshotChecker(table);
    Optional<String> damage = checker.findDamage(head.getSnapshot(null));
    if (damage.isPresent()) {
      throw StagewriteException.of(
          ErrorCode.CORRUPT_DATA,
          "Pointer %s cannot be accepted, because its version %d is incomplete: %s",
          head.pointerValue(),
          head.getCurrentVersion(),
          damage.get());
    }
    return head.metadata().snapshots().stream()
        .filter(snapshot -> snapshot.sequenceNumber() != head.getCurrentVersion())
        .filter(snapshot -> checker.findDamage(snapshot).isPresent())
        .toList();
  }

  /**
   * Aborts the jobs of discarded {@code versions}, removes them from {@code states}, and returns
   * them.
   */
  private List<String> abortJobs(
      Map<String, StoredState> states,
      Map<String, Long> versions,
      String reasonPrefix,
      boolean isDryRun) {
    versions.forEach(
        (jobId, version) -> {
          StoredState stored = states.remove(jobId);
          JobState state =
              stored == null
                  ? StateReconciler.createUnknownState(table.getEnvironment().clock().millis())
                  : requireNonNull(stored.state());
          JobState aborted = state.toAborted(reasonPrefix + version);
          if (!isDryRun
              && !tryWriteState(jobId, stored, aborted)
              && new JobStateMachine(table, jobId).readState().state().status()
                  != JobState.Status.ABORTED) {
            throw describeRace(layout.getJobState(jobId));
          }
        });
    return List.copyOf(versions.keySet());
  }

  /** Gives every stage a new generation, and returns false if the job has ended or has none. */
  private boolean restartStages(String jobId) {
    JobStateMachine stateMachine = new JobStateMachine(table, jobId);
    while (true) {
      JobStateMachine.Observation current = stateMachine.resolveState();
      JobState state = current.state();
      if (state.hasEnded() || state.generations().isEmpty()) {
        return false;
      }
      List<Long> generations =
          state.generations().stream().map(unused -> Job.drawGeneration(table)).toList();
      if (stateMachine.writeState(current, state.toGenerations(generations)).isPresent()) {
        return true;
      }
    }
  }

  private void ensurePointerRecord() {
    table.findHead().ifPresent(table::ensurePointerRecord);
  }

  private Map<String, StoredState> readStates() {
    Map<String, StoredState> states = new ConcurrentSkipListMap<>();
    store.forEachPage(
        layout.getStatesPrefix(),
        ObjectStore.Depth.CHILDREN,
        page ->
            table
                .getEnvironment()
                .parallelism()
                .forEach(
                    page.prefixes(),
                    prefix -> {
                      Location location = layout.getJobState(prefix.getName());
                      store
                          .getObject(location)
                          .ifPresent(
                              object ->
                                  states.put(prefix.getName(), decodeState(location, object)));
                    }));
    return states;
  }

  private static StoredState decodeState(Location location, StoredObject object) {
    try {
      return new StoredState(
          JobState.FORMAT.decodeRecord(object.content(), location), object.etag());
    } catch (StagewriteException e) {
      if (e.getCode() != ErrorCode.CORRUPT_DATA) {
        throw e;
      }
      return new StoredState(null, object.etag());
    }
  }

  /** Returns the numbers of the pointer records, highest first. */
  private Set<Long> listRecordNumbers() {
    Set<Long> numbers = new TreeSet<>(Comparator.reverseOrder());
    store.forEachPage(
        layout.getPointerRecordPrefix(),
        ObjectStore.Depth.DESCENDANTS,
        page ->
            page.objects().stream()
                .map(object -> object.location().getName())
                .filter(name -> name.matches("[0-9]{1,18}"))
                .forEach(name -> numbers.add(Long.parseLong(name))));
    return numbers;
  }

  /** Returns the last pointer value that a record or, failing that, a metadata file proves. */
  private Optional<String> findNewestValue(Map<String, StoredState> states) {
    Set<Long> numbers = listRecordNumbers();
    NavigableMap<Long, List<String>> values = history.listValues();
    numbers.addAll(values.keySet());
    Set<String> loggedNames = new HashSet<>();
    for (long number : numbers) {
      Location location = layout.getPointerRecord(number);
      Optional<StoredObject> record = store.getObject(location);
      Optional<String> recordedValue =
          record.flatMap(object -> PointerRecord.decodeValue(location, object));
      if (recordedValue.isPresent()) {
        return recordedValue;
      }
      for (String value : values.getOrDefault(number, List.of())) {
        TableHead head = history.findHead(value).orElse(null);
        if (head != null
            && (loggedNames.isEmpty()
                ? wasPublished(head, states, record.isPresent())
                : loggedNames.contains(layout.getMetadataFile(value).getName()))) {
          return Optional.of(value);
        }
      }
      // Even unpublished metadata proves that its base was published.
      values.getOrDefault(number, List.of()).stream()
          .flatMap(value -> history.findHead(value).stream())
          .forEach(head -> loggedNames.addAll(head.getMetadataFileNames()));
    }
    return Optional.empty();
  }

  /**
   * Judges metadata that nothing refers to. A tag, rollback or expiry of release 0.1.0 leaves no
   * evidence, so it counts as published unless the pointer is intact at its base.
   */
  private boolean wasPublished(TableHead head, Map<String, StoredState> states, boolean hasRecord) {
    Snapshot snapshot = PointerHistory.findAddedSnapshot(head).orElse(null);
    if (snapshot == null) {
      return hasRecord
          || (!head.hasChecksum()
              && store
                  .getObject(layout.getPointer())
                  .flatMap(TableRepairer::parseValue)
                  .filter(
                      current ->
                          parseNumber(current) == head.getNumber() - 1
                              || parseNumber(current) == head.getNumber())
                  .flatMap(history::findHead)
                  .isEmpty());
    }
    StoredState stored = states.get(CommitResult.of(snapshot).jobId());
    CommitResult result = stored == null || stored.state() == null ? null : stored.state().result();
    // Of two committers' metadata for one version, cleanup keeps only the winner's manifest list.
    return result != null
        && result.version() == snapshot.sequenceNumber()
        && store.getObject(table.locateFile(snapshot.manifestListLocation())).isPresent();
  }

  private TableHead readHead(String value) {
    WriterVersion.checkPointerValue(table.getLocation(), value);
    TableHead head;
    try {
      head =
          history
              .findHead(value)
              .orElseThrow(
                  () ->
                      StagewriteException.of(
                          ErrorCode.CORRUPT_DATA,
                          "Metadata file %s does not exist",
                          layout.getMetadataFile(value)));
    } catch (StagewriteException e) {
      throw e.getCode() != ErrorCode.CORRUPT_DATA
          ? e
          : StagewriteException.of(
              ErrorCode.CORRUPT_DATA,
              "%s. Restore that file from a backup. Otherwise write the name of an earlier metadata file, without .metadata.json, to %s, and run repair with --accept-pointer",
              e.getMessage(),
              layout.getPointer());
    }
    return head;
  }

  /** Returns the version of each committed job that is not in the history of {@code head}. */
  private static Map<String, Long> findExcludedJobs(
      Map<String, StoredState> states, TableHead head) {
    Map<String, Long> versions = new TreeMap<>();
    states.forEach(
        (jobId, stored) -> {
          JobState state = stored.state();
          if (state != null && StateReconciler.findExclusion(state, head).isPresent()) {
            versions.put(jobId, requireNonNull(state.result()).version());
          }
        });
    return versions;
  }

  /** Returns the version of each committed job that has no table UUID, and is not excluded. */
  private static Map<String, Long> findJobsWithoutUuid(
      Map<String, StoredState> states, TableHead head) {
    Map<String, Long> versions = new TreeMap<>();
    states.values().stream()
        .map(StoredState::state)
        .filter(
            state ->
                state != null
                    && state.tableUuid() == null
                    && StateReconciler.findExclusion(state, head).isEmpty())
        .flatMap(state -> Stream.ofNullable(state.result()))
        .forEach(result -> versions.put(result.jobId(), result.version()));
    return versions;
  }

  private List<String> repairStates(
      Map<String, StoredState> states, TableHead head, boolean isDryRun) {
    Map<String, JobState> newStates = new TreeMap<>();
    Map<String, StoredState> statesWithoutSnapshot = new TreeMap<>(states);
    for (Snapshot snapshot : head.metadata().snapshots()) {
      CommitResult result = CommitResult.of(snapshot);
      StoredState stored = statesWithoutSnapshot.remove(result.jobId());
      JobState state = stored == null ? null : stored.state();
      if (state == null || state.result() == null) {
        JobState previous =
            state != null
                ? state
                : new StateReconciler(table, result.jobId()).rebuildOpenState(snapshot);
        newStates.put(result.jobId(), previous.toCommitted(result, head.metadata().uuid()));
      }
    }
    List<Location> corruptStates = new ArrayList<>();
    statesWithoutSnapshot.forEach(
        (jobId, stored) -> {
          JobState state = stored.state();
          Optional<JobState> expiredState =
              state != null && state.result() != null
                  ? Optional.empty()
                  : StateReconciler.findExpiredState(table, head, layout.getExpiredState(jobId));
          if (expiredState.isPresent()) {
            newStates.put(jobId, expiredState.get().withIntent(null));
          } else if (state == null) {
            corruptStates.add(layout.getJobState(jobId));
          } else if (state.result() != null && state.tableUuid() != null && !state.isExpired()) {
            newStates.put(jobId, state.toExpired());
          }
        });
    List<String> repairedJobs = new ArrayList<>();
    newStates.forEach(
        (jobId, state) -> {
          if (isDryRun || tryWriteState(jobId, states.get(jobId), state)) {
            repairedJobs.add(jobId);
          }
        });
    if (!corruptStates.isEmpty()) {
      throw StagewriteException.of(
          ErrorCode.CORRUPT_DATA,
          "These states are corrupt, and no retained version names their jobs: %s. Restore them from a backup, or delete them; gc then reports the jobs' objects as unknown and keeps them",
          corruptStates);
    }
    return repairedJobs;
  }

  private boolean tryWriteState(String jobId, @Nullable StoredState previous, JobState next) {
    return new JobStateMachine(table, jobId)
        .writeState(
            previous == null ? null : new JobStateMachine.Observation(next, previous.etag()), next)
        .isPresent();
  }

  private void publishUpdate(PointerUpdate update) {
    if (!table.applyUpdate(update)
        && !store
            .getObject(layout.getPointer())
            .flatMap(TableRepairer::parseValue)
            .equals(Optional.of(update.pointerValue()))) {
      throw describeRace(layout.getPointer());
    }
  }

  private static StagewriteException describeRace(Location location) {
    return StagewriteException.of(
        ErrorCode.CONFLICT, "%s changed during the repair. Run repair again", location);
  }

  private static Optional<String> parseValue(StoredObject pointer) {
    return Optional.of(new String(pointer.content(), UTF_8))
        .filter(value -> TableHead.parseNumber(value).isPresent());
  }

  /** An editor or {@code echo} ends the value with a line break. */
  private static Optional<String> parseEditedValue(StoredObject pointer) {
    return Optional.of(new String(pointer.content(), UTF_8).strip())
        .filter(value -> TableHead.parseNumber(value).isPresent());
  }

  private static long parseNumber(String value) {
    return TableHead.parseNumber(value).orElseThrow();
  }
}
