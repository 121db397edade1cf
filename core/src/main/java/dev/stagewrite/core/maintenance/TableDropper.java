package dev.stagewrite.core.maintenance;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.job.PointerHistory;
import dev.stagewrite.core.storage.LocalObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.StoredObject;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.DropMarker;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.core.table.TableLayout;
import dev.stagewrite.core.table.Tombstone;
import dev.stagewrite.core.table.WriterVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes a table (rule 27), even a damaged or copied one. It deletes only objects below the
 * table's location whose keys Stagewrite generates. Repeating it finishes an interrupted drop.
 */
public final class TableDropper {
  private static final Logger LOGGER = LoggerFactory.getLogger(TableDropper.class);
  private static final String UUID_PATTERN = "[0-9a-f-]{36}";
  private static final Pattern OWN_PATH_PATTERN =
      Pattern.compile(
          String.join(
              "|",
              "_(jobs|exchange|pointers|states)/.*",
              "data/[^/]+/[0-9a-f]{2}/[0-9]+-"
                  + UUID_PATTERN
                  + "-[0-9]+"
                  + Tombstone.NAME_SUFFIX_PATTERN
                  + "\\.(parquet|puffin)",
              "metadata/[0-9]+-" + UUID_PATTERN + "(-c|-w[0-9]+)?\\.metadata\\.json",
              "metadata/[^/]+/(snap-[0-9]+|"
                  + UUID_PATTERN
                  + ")"
                  + Tombstone.NAME_SUFFIX_PATTERN
                  + "\\.avro(\\.checksums)?",
              ".*\\.probe-" + UUID_PATTERN));
  private static final int REPORTED_LOCATION_LIMIT = 100;

  /**
   * What a drop deleted, or in a dry run would delete.
   *
   * @param unknownLocations the first objects in the table's prefixes that Stagewrite did not
   *     write; they remain
   */
  public record DropReport(
      boolean isDryRun,
      long deletedObjectCount,
      long deletedSizeBytes,
      List<Location> unknownLocations) {}

  /** A drop that has started, and the tombstone that was read before its marker. */
  private record Drop(ObjectInfo marker, Tombstone tombstone) {}

  private final Table table;
  private final TableLayout layout;
  private final ObjectStore store;
  private final PrefixLister lister;

  public TableDropper(Table table) {
    table.checkNotInCatalog("dropping it");
    this.table = table.ignoreDropMarker();
    this.layout = table.getLayout();
    this.store = table.getStore();
    this.lister = new PrefixLister(table);
  }

  /** Ends the table's jobs and deletes it. A location without a table is invalid input. */
  public DropReport dropTable(boolean isDryRun) {
    checkTable();
    checkLinks();
    Deleter deleter = new Deleter(store, isDryRun);
    Set<Location> unknownLocations = new ConcurrentSkipListSet<>();
    if (isDryRun) {
      deleteObjects(deleter, unknownLocations, () -> true);
    } else {
      startDrop(() -> true).ifPresent(drop -> finishDrop(drop, deleter, unknownLocations));
    }
    GarbageReport report = deleter.createReport(List.of(), List.of(), List.of());
    return new DropReport(
        isDryRun,
        report.deletedObjectCount(),
        report.deletedSizeBytes(),
        unknownLocations.stream().limit(REPORTED_LOCATION_LIMIT).toList());
  }

  /**
   * Drops the table if it has {@code uuid}, or finishes a drop that has started. A call that pauses
   * while another finishes the drop spares a later table at the location.
   */
  public void dropTableWithUuid(@Nullable String uuid) {
    startDrop(() -> checkUuid(uuid))
        .ifPresent(
            drop ->
                finishDrop(
                    drop,
                    new Deleter(store, /* isDryRun= */ false),
                    new ConcurrentSkipListSet<>()));
  }

  /** Returns whether the table has {@code uuid}, and if so refuses one that has unsafe links. */
  private boolean checkUuid(@Nullable String uuid) {
    boolean hasUuid =
        table.findHead().filter(head -> head.metadata().uuid().equals(uuid)).isPresent();
    if (hasUuid) {
      checkLinks();
    }
    return hasUuid;
  }

  /**
   * Joins the drop that has started, or starts one if {@code isRequestedTable}. Returns empty also
   * if another process has finished it. The drop count is read first, so a marker that is stored
   * after that table's drop has no effect.
   */
  private Optional<Drop> startDrop(BooleanSupplier isRequestedTable) {
    Tombstone tombstone = Tombstone.read(table);
    long dropCount = tombstone.dropCount();
    Location location = layout.getDropMarker();
    while (true) {
      Optional<StoredObject> stored = store.getObject(location);
      Optional<DropMarker> marker =
          stored.flatMap(object -> DropMarker.decodeObject(table, object));
      if (marker.filter(found -> found.dropCount() == dropCount).isPresent()) {
        StoredObject object = stored.orElseThrow();
        return Optional.of(
            new Drop(new ObjectInfo(location, object.content().length, object.etag()), tombstone));
      }
      boolean hasMarkerWithoutCount = stored.isPresent() && marker.isEmpty();
      if (hasEnded(dropCount) || !(hasMarkerWithoutCount || isRequestedTable.getAsBoolean())) {
        return Optional.empty();
      }
      DropMarker newMarker = new DropMarker(table.getEnvironment().generateUuid(), dropCount);
      store.putObject(
          location,
          Payload.of(DropMarker.FORMAT.encodeRecord(newMarker)).withReserveAccess(),
          WriteCondition.ifUnchanged(stored.map(StoredObject::etag).orElse(null)));
    }
  }

  private boolean hasEnded(long dropCount) {
    return Tombstone.read(table).dropCount() != dropCount;
  }

  private boolean hasMarker() {
    return findMarker().isPresent();
  }

  /** A response to HEAD has no error code, so only a GET tells absence from a gateway's 404. */
  private Optional<ObjectInfo> findMarker() {
    Location location = layout.getDropMarker();
    return store
        .headObject(location)
        .or(
            () ->
                store
                    .getObject(location)
                    .map(
                        object ->
                            new ObjectInfo(location, object.content().length, object.etag())));
  }

  private void finishDrop(Drop drop, Deleter deleter, Set<Location> unknownLocations) {
    BooleanSupplier isActive =
        () ->
            findMarker().equals(Optional.of(drop.marker()))
                && !hasEnded(drop.tombstone().dropCount());
    deleteTable(drop, deleter, unknownLocations, isActive);
    if (isActive.getAsBoolean()) {
      if (table.getLocation().isLocal()) {
        listPrefixes().forEach(LocalObjectStore::removeEmptyDirectories);
      }
      Tombstone.endDrop(table, drop.tombstone().dropCount());
    }
    deleteMarker(drop.marker());
  }

  /**
   * Once another process has finished the drop, what was just listed may belong to a later table.
   * So {@code isActive} is evaluated between each listing and the change that follows it.
   */
  private void deleteTable(
      Drop drop, Deleter deleter, Set<Location> unknownLocations, BooleanSupplier isActive) {
    // A job that opened before the marker existed can write until its state is deleted.
    boolean hasAbortedJob;
    boolean hasTombstone = false;
    do {
      lister.awaitFreshListings();
      List<String> jobIds = listJobIds();
      if (!isActive.getAsBoolean()) {
        return;
      }
      // An abort rewrites a state, which a listing can omit until after the next wait.
      hasAbortedJob = endJobs(jobIds);
      if (!hasTombstone) {
        // Only one more update can land: that of a writer which read the head before the marker.
        Tombstone.advanceNumber(table, drop.tombstone(), findLastNumber());
        hasTombstone = true;
      }
    } while (deleteObjects(deleter, unknownLocations, isActive) || hasAbortedJob);
  }

  /** Another engine's table has metadata files with the same names, but none of these objects. */
  private void checkTable() {
    Optional<String> pointerValue = findPointerValue();
    pointerValue.ifPresent(value -> WriterVersion.checkPointerValue(table.getLocation(), value));
    if (pointerValue.isEmpty()
        && !hasMarker()
        && store.headObject(layout.getPointerRecord(1)).isEmpty()) {
      lister.awaitFreshListings();
      // The drop of an earlier release leaves the metadata files that have a writer version.
      if (listJobIds().isEmpty() && streamMetadataValues().noneMatch(WriterVersion::hasVersion)) {
        throw StagewriteException.ofInvalidInput("No Stagewrite table at %s", table.getLocation());
      }
    }
  }

  /** The pointer may be lost or restored, so the names of the metadata files count too. */
  private long findLastNumber() {
    return Stream.concat(streamMetadataValues(), findPointerValue().stream())
        .mapToLong(value -> TableHead.parseNumber(value).orElseThrow())
        .max()
        .orElse(0);
  }

  private Stream<String> streamMetadataValues() {
    return new PointerHistory(table).listValues().values().stream().flatMap(List::stream);
  }

  private Optional<String> findPointerValue() {
    return store
        .getObject(layout.getPointer())
        .map(pointer -> new String(pointer.content(), UTF_8))
        .filter(value -> TableHead.parseNumber(value).isPresent());
  }

  /** Another tool copies a symbolic link as a link, which then leads to the original's files. */
  private void checkLinks() {
    if (!table.getLocation().isLocal()) {
      return;
    }
    Optional<Location> recorded = table.findRecordedLocation();
    // An interrupted drop has passed this check and deleted the pointer.
    if (recorded.map(layout::isRoot).orElseGet(() -> DropMarker.isActive(table))) {
      return;
    }
    String origin =
        recorded
            .map(location -> "was copied or moved from " + location)
            .orElse("has no readable metadata, so it may be an unfinished copy of another table");
    LinkChecker.checkLinks(table, origin, "drop");
  }

  private List<String> listJobIds() {
    return List.copyOf(JobStateMachine.listJobIds(table));
  }

  /** Returns whether it aborted a job. */
  private boolean endJobs(List<String> jobIds) {
    AtomicBoolean hasAbortedJob = new AtomicBoolean();
    table
        .getEnvironment()
        .parallelism()
        .forEach(
            jobIds,
            jobId -> {
              try {
                JobStateMachine stateMachine = new JobStateMachine(table, jobId);
                if (stateMachine
                    .findState()
                    .filter(found -> !found.state().hasEnded())
                    .isPresent()) {
                  stateMachine.abortJob("its table was dropped");
                  hasAbortedJob.set(true);
                }
              } catch (StagewriteException e) {
                if (e.getCode().isRetryable()) {
                  throw e;
                }
                LOGGER.debug(
                    "job={} cannot be aborted, and cannot commit either: {}",
                    jobId,
                    e.getMessage());
              }
            });
    return hasAbortedJob.get();
  }

  /**
   * Deletes the pointer, files, records and states in that order, and returns whether it found any.
   * It deletes only what it found before {@code mayDelete} held. The keys of the pointer and the
   * states recur in a later table, so their deletes are conditional.
   */
  private boolean deleteObjects(
      Deleter deleter, Set<Location> unknownLocations, BooleanSupplier mayDelete) {
    List<ObjectInfo> pointer = store.headObject(layout.getPointer()).stream().toList();
    if (!mayDelete.getAsBoolean()) {
      return false;
    }
    AtomicBoolean hasFoundObject = new AtomicBoolean(!pointer.isEmpty());
    pointer.forEach(deleter::deleteUnchangedObject);
    checkFailures(deleter);
    for (Location prefix : listPrefixes()) {
      lister.forEachPage(
          prefix,
          objects -> {
            List<ObjectInfo> ownObjects = new ArrayList<>();
            for (ObjectInfo object : objects) {
              if (OWN_PATH_PATTERN
                  .matcher(layout.root().relativize(object.location()).orElse(""))
                  .matches()) {
                ownObjects.add(object);
              } else if (!object.location().equals(layout.getPointer())) {
                unknownLocations.add(object.location());
              }
            }
            List<ObjectInfo> deletedObjects =
                ForeignMetadata.excludeFiles(table, ownObjects, unknownLocations);
            if (!deletedObjects.isEmpty() && mayDelete.getAsBoolean()) {
              hasFoundObject.set(true);
              if (prefix.equals(layout.getStatesPrefix())) {
                table
                    .getEnvironment()
                    .parallelism()
                    .forEach(deletedObjects, deleter::deleteUnchangedObject);
              } else {
                deleter.deleteObjects(deletedObjects);
              }
            }
          });
      List<ObjectStore.IncompleteUpload> uploads = store.listIncompleteUploads(prefix);
      if (!uploads.isEmpty() && mayDelete.getAsBoolean()) {
        table.getEnvironment().parallelism().forEach(uploads, deleter::abortUpload);
      }
      checkFailures(deleter);
    }
    return hasFoundObject.get();
  }

  private void deleteMarker(ObjectInfo marker) {
    Deleter deleter = new Deleter(store, /* isDryRun= */ false);
    deleter.deleteUnchangedObject(marker);
    checkFailures(deleter);
  }

  private List<Location> listPrefixes() {
    return List.of(
        layout.getDataPrefix(),
        layout.getMetadataPrefix(),
        layout.getExchangePrefix(),
        layout.getJobsPrefix(),
        layout.getPointerRecordPrefix(),
        layout.getStatesPrefix());
  }

  private void checkFailures(Deleter deleter) {
    List<ObjectStore.DeleteFailure> failures =
        deleter.createReport(List.of(), List.of(), List.of()).failures();
    if (!failures.isEmpty()) {
      throw StagewriteException.of(
          ErrorCode.FAILURE,
          "Cannot delete %s: %s. To finish, run: stagewrite drop --table %s",
          failures.get(0).location(),
          failures.get(0).reason(),
          table.getLocation());
    }
  }
}
