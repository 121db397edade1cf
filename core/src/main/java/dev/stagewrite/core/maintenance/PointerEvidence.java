package dev.stagewrite.core.maintenance;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.PointerHistory;
import dev.stagewrite.core.job.StateReconciler;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.StoredObject;
import dev.stagewrite.core.table.PointerRecord;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.core.table.TableLayout;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.apache.iceberg.Snapshot;

/** Derives the last published pointer value from the pointer records and the metadata files. */
final class PointerEvidence {
  private final Table table;
  private final TableLayout layout;
  private final ObjectStore store;
  private final PointerHistory history;

  PointerEvidence(Table table, PointerHistory history) {
    this.table = table;
    this.layout = table.getLayout();
    this.store = table.getStore();
    this.history = history;
  }

  /** Returns the numbers of the pointer records, highest first. */
  Set<Long> listRecordNumbers() {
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
  Optional<String> findNewestValue(JobStateRepairer states) {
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
  private boolean wasPublished(TableHead head, JobStateRepairer states, boolean hasRecord) {
    Snapshot snapshot = PointerHistory.findAddedSnapshot(head).orElse(null);
    if (snapshot == null) {
      return hasRecord
          || (!head.hasChecksum()
              && store
                  .getObject(layout.getPointer())
                  .flatMap(PointerEvidence::parseValue)
                  .filter(
                      current ->
                          parseNumber(current) == head.getNumber() - 1
                              || parseNumber(current) == head.getNumber())
                  .flatMap(history::findHead)
                  .isEmpty());
    }
    String jobId = CommitResult.of(snapshot).jobId();
    // Of two committers' metadata for one version, cleanup keeps only the winner's manifest list.
    // The metadata of a failed copy can have the id and version of a job that ran here later.
    return states
        .findState(jobId)
        .filter(
            state ->
                state.result() != null
                    && state.result().version() == snapshot.sequenceNumber()
                    && store
                        .getObject(table.locateFile(snapshot.manifestListLocation()))
                        .isPresent()
                    && !state.hasOtherPlanThan(
                        new StateReconciler(table, jobId).rebuildOpenState(snapshot)))
        .isPresent();
  }

  static Optional<String> parseValue(StoredObject pointer) {
    return Optional.of(new String(pointer.content(), UTF_8))
        .filter(value -> TableHead.parseNumber(value).isPresent());
  }

  /** An editor or {@code echo} ends the value with a line break. */
  static Optional<String> parseEditedValue(StoredObject pointer) {
    return Optional.of(new String(pointer.content(), UTF_8).strip())
        .filter(value -> TableHead.parseNumber(value).isPresent());
  }

  static long parseNumber(String value) {
    return TableHead.parseNumber(value).orElseThrow();
  }
}
