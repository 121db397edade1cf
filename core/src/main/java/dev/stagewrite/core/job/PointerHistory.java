package dev.stagewrite.core.job;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.MetadataChecksum;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.iceberg.Snapshot;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the values that the version pointer had, from a listing of the metadata files. It serves
 * {@code repair}, and tables of release 0.1.0, which have no pointer records.
 */
public final class PointerHistory {
  private static final Logger LOGGER = LoggerFactory.getLogger(PointerHistory.class);

  private final Table table;

  public PointerHistory(Table table) {
    this.table = table;
  }

  /**
   * Refuses a head of release 0.1.0, or a missing one, if the metadata files prove that the pointer
   * was ahead of it. Pointer records cover every other head, for which this sends no request. A
   * failed listing is ignored only for a missing head.
   */
  public void checkHead(Optional<TableHead> head) {
    checkHead(head, /* toleratesOutage= */ head.isEmpty());
  }

  /** Like {@link #checkHead}, for cleanup and copies, which must fail if the listing does. */
  public void requireCheckedHead(Optional<TableHead> head) {
    checkHead(head, /* toleratesOutage= */ false);
  }

  private void checkHead(Optional<TableHead> head, boolean toleratesOutage) {
    if (table.isInCatalog() || head.filter(TableHead::hasChecksum).isPresent()) {
      return;
    }
    long number = table.getLastNumber(head.orElse(null));
    NavigableMap<Long, List<String>> laterValues;
    try {
      // A table that another tool restored, or that an earlier release created, can have numbers
      // below that of a tombstone.
      laterValues = listValues().tailMap(head.isPresent() ? number : 0, false);
    } catch (StagewriteException e) {
      if (!toleratesOutage || e.getCode() != ErrorCode.STORE_UNAVAILABLE) {
        throw e;
      }
      // A commit must not depend on listings. Opening a new table's job does, as does cleanup.
      LOGGER.warn(
          "table={} was not checked for a lost version pointer: {}",
          table.getLocation(),
          e.getMessage());
      return;
    }
    if (laterValues.isEmpty()) {
      return;
    }
    List<String> values = laterValues.values().stream().flatMap(List::stream).toList();
    Optional<String> evidence =
        laterValues.lastKey() > number + 1 || values.stream().anyMatch(this::isCommitted)
            ? Optional.of("it had reached number " + Math.min(number + 1, laterValues.lastKey()))
            : head.flatMap(found -> findRefChange(found, values));
    if (evidence.isPresent() && table.getLastNumber(table.findHead().orElse(null)) == number) {
      throw table.describeContradiction(
          "the version pointer is "
              + head.map(found -> "at " + found.pointerValue()).orElse("missing")
              + ", although "
              + evidence.get());
    }
  }

  /**
   * Release 0.1.0 left no record of a rollback or tag, so one that follows {@code head} was either
   * interrupted or undone by a restore. Only {@code repair} then records the head.
   */
  private Optional<String> findRefChange(TableHead head, List<String> laterValues) {
    return laterValues.stream()
        .flatMap(value -> findHead(value).stream())
        .filter(
            later ->
                !head.hasPointerRecord()
                    && !later.hasChecksum()
                    && later.metadata().lastSequenceNumber() == head.metadata().lastSequenceNumber()
                    && !later.metadata().refs().equals(head.metadata().refs()))
        .findFirst()
        .map(
            later ->
                "release 0.1.0 then began the rollback or tag in %s. A repair keeps the pointer, so repeat that command afterwards if it had succeeded"
                    .formatted(later.pointerValue()));
  }

  /** Does {@link Table#loadHead} and {@link #checkHead}, for a reader that may be denied either. */
  public TableHead loadCheckedHead() {
    TableHead head = table.loadHead();
    try {
      checkHead(Optional.of(head));
    } catch (StagewriteException e) {
      if (e.getCode() == ErrorCode.CORRUPT_DATA || !e.getCode().isConclusive()) {
        throw e;
      }
      LOGGER.debug("The version pointer is not checked: {}", e.getMessage());
    }
    return head;
  }

  /**
   * Returns the pointer values of all metadata files by their number, unpublished ones included.
   */
  public NavigableMap<Long, List<String>> listValues() {
    NavigableMap<Long, List<String>> values = new TreeMap<>();
    table
        .getStore()
        .forEachPage(
            table.getLayout().getMetadataPrefix(),
            ObjectStore.Depth.CHILDREN,
            page ->
                page.objects().stream()
                    .flatMap(
                        object -> table.getLayout().findPointerValue(object.location()).stream())
                    .forEach(
                        value ->
                            values
                                .computeIfAbsent(
                                    TableHead.parseNumber(value).orElseThrow(),
                                    number -> new ArrayList<>())
                                .add(value)));
    return values;
  }

  /**
   * Returns the head that a pointer value names, without an ETag, or empty if its file is missing.
   */
  public Optional<TableHead> findHead(String pointerValue) {
    Location location = table.getLayout().getMetadataFile(pointerValue);
    return table
        .getStore()
        .getObject(location)
        .map(
            file ->
                new TableHead(
                    pointerValue,
                    "",
                    Table.parseMetadata(location, file.content()),
                    false,
                    MetadataChecksum.verifyChecksum(location, file.content())));
  }

  /** Returns the snapshot that the update to {@code head} added, or empty for maintenance. */
  public static Optional<Snapshot> findAddedSnapshot(TableHead head) {
    return Optional.ofNullable(head.metadata().currentSnapshot())
        .filter(snapshot -> snapshot.timestampMillis() == head.metadata().lastUpdatedMillis());
  }

  private boolean isCommitted(String pointerValue) {
    return findHead(pointerValue)
        .flatMap(PointerHistory::findAddedSnapshot)
        .map(CommitResult::of)
        .flatMap(
            added ->
                new JobStateMachine(table, added.jobId())
                    .findState()
                    .map(found -> found.state().result())
                    .filter(result -> result.version() == added.version()))
        .isPresent();
  }
}
