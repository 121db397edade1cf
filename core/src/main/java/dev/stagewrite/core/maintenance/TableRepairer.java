package dev.stagewrite.core.maintenance;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.PointerHistory;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.StoredObject;
import dev.stagewrite.core.table.DiscardedVersions;
import dev.stagewrite.core.table.MetadataEditor;
import dev.stagewrite.core.table.PointerUpdate;
import dev.stagewrite.core.table.SnapshotChecker;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.core.table.TableLayout;
import dev.stagewrite.core.table.WriterVersion;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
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

  private final Table table;
  private final TableLayout layout;
  private final ObjectStore store;
  private final PrefixLister lister;
  private final PointerHistory history;
  private final PointerEvidence evidence;

  public TableRepairer(Table table) {
    table.checkNotInCatalog("repairs");
    this.table = table;
    this.layout = table.getLayout();
    this.store = table.getStore();
    this.lister = new PrefixLister(table);
    this.history = new PointerHistory(table);
    this.evidence = new PointerEvidence(table, history);
  }

  /** Moves a lost or outdated pointer to the last committed metadata, and rebuilds job states. */
  public RepairReport restorePointer(boolean isDryRun) {
    table.checkNotDropping(store.getObject(layout.getDropMarker()));
    lister.awaitFreshListings();
    JobStateRepairer states = new JobStateRepairer(table, isDryRun);
    Optional<String> newestValue = evidence.findNewestValue(states);
    // Read last, so that the pointer of an intact table is not behind the evidence.
    Optional<StoredObject> pointer = store.getObject(layout.getPointer());
    Optional<String> currentValue = pointer.flatMap(PointerEvidence::parseValue);
    String value =
        currentValue
            .filter(
                current ->
                    PointerEvidence.parseNumber(current)
                        > newestValue.map(PointerEvidence::parseNumber).orElse(0L))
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
    Map<String, Long> excludedJobs = states.findExcludedJobs(head);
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
    List<String> discardedJobs = states.abortJobs(excludedJobs, DISCARDED_REASON);
    return new RepairReport(
        isDryRun,
        currentValue.orElse(null),
        value,
        head.getCurrentVersion(),
        states.repairStates(head),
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
            .flatMap(PointerEvidence::parseEditedValue)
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
    JobStateRepairer states = new JobStateRepairer(table, isDryRun);
    Optional<String> newestValue = evidence.findNewestValue(states);
    long lastRecordNumber = evidence.listRecordNumbers().stream().findFirst().orElse(0L);
    NavigableMap<Long, List<String>> values = history.listValues();
    Optional<StoredObject> pointer = store.getObject(layout.getPointer());
    String value =
        pointer
            .flatMap(PointerEvidence::parseEditedValue)
            .orElseThrow(
                () ->
                    StagewriteException.ofInvalidInput(
                        "%s is missing or unreadable, so it cannot be accepted. Run repair without --accept-pointer to restore it",
                        layout.getPointer()));
    TableHead head = readHead(value);
    List<Snapshot> droppedSnapshots = findIncompleteSnapshots(head);
    DiscardedHistory discarded =
        new DiscardedHistory(table, head, values.tailMap(head.getNumber(), false), newestValue);
    Map<String, Long> discardedJobs = states.findExcludedJobs(head);
    long lastNumber = Math.max(lastRecordNumber, discarded.getLastNumber());
    long lastVersion =
        Stream.concat(
                discardedJobs.values().stream(),
                states.listUnfinishedJobs().stream().map(this::readBaseVersion))
            .reduce(discarded.getLastVersion(lastNumber), Math::max);
    discardedJobs.putAll(
        discarded.findUnrecordedJobs(jobId -> !states.hasState(jobId), states::isUnfinished));
    boolean isOutdated =
        lastNumber > head.getNumber()
            || newestValue
                .filter(
                    newest ->
                        PointerEvidence.parseNumber(newest) == head.getNumber()
                            && !newest.equals(value))
                .isPresent();
    TableHead newHead = head;
    if (!isDryRun) {
      if (isOutdated
          || pointer.flatMap(PointerEvidence::parseValue).isEmpty()
          || !discardedJobs.isEmpty()
          || !droppedSnapshots.isEmpty()
          || !states.listUnfinishedJobs().isEmpty()) {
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
            states.findJobsWithoutUuid(head),
            droppedSnapshots,
            values.values().stream().flatMap(List::stream).toList());
    discardedJobs.putAll(unproven.foreignJobs());
    List<String> abortedJobs = states.abortJobs(discardedJobs, DISCARDED_REASON);
    List<String> unknownJobs = states.abortJobs(unproven.unknownJobs(), UnprovenJobs.ABORT_REASON);
    List<String> repairedJobs = states.repairStates(newHead);
    List<String> restartedJobs = states.restartUnfinishedJobs(head);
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

  private void ensurePointerRecord() {
    table.findHead().ifPresent(table::ensurePointerRecord);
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

  private void publishUpdate(PointerUpdate update) {
    if (!table.applyUpdate(update)
        && !store
            .getObject(layout.getPointer())
            .flatMap(PointerEvidence::parseValue)
            .equals(Optional.of(update.pointerValue()))) {
      throw JobStateRepairer.describeRace(layout.getPointer());
    }
  }
}
