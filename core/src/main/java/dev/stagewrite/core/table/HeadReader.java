package dev.stagewrite.core.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.StoredObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a table's head, and checks the pointer against the pointer records (rule 25). */
final class HeadReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(HeadReader.class);

  /**
   * One read of the pointer, and what the records say against it if the pointer has not moved
   * since.
   */
  private record Observation(Optional<TableHead> head, @Nullable String contradiction) {}

  private final Table table;
  private final TableLayout layout;
  private final boolean requiresRecords;

  /** Without {@code requiresRecords}, a record that the store refuses to return is ignored. */
  HeadReader(Table table, boolean requiresRecords) {
    this.table = table;
    this.layout = table.getLayout();
    this.requiresRecords = requiresRecords;
  }

  /** Returns a head whose successor had no record when it was read, or empty for a new table. */
  Optional<TableHead> readHead() {
    String previousContradiction = null;
    while (true) {
      Observation observation =
          table.followPointer(this::observePointer).orElseGet(this::observeAbsence);
      String contradiction = observation.contradiction();
      if (contradiction == null) {
        return observation.head();
      }
      // The description contains the pointer's value, which never repeats in an undamaged table.
      if (contradiction.equals(previousContradiction)) {
        throw table.describeContradiction(contradiction);
      }
      previousContradiction = contradiction;
    }
  }

  private Observation observeAbsence() {
    List<Optional<StoredObject>> objects =
        readBesideDropMarker(
            List.of(
                () -> findRecord(layout.getPointerRecord(1)),
                () -> findRecord(layout.getTombstone())));
    Tombstone tombstone = Tombstone.decodeObject(layout.getTombstone(), objects.get(1));
    table.setTombstone(tombstone);
    Optional<StoredObject> firstRecord =
        tombstone.equals(Tombstone.NONE)
            ? objects.get(0)
            : findRecord(layout.getPointerRecord(tombstone.lastPointerNumber() + 1));
    return new Observation(
        Optional.empty(),
        firstRecord.isPresent()
            ? "the version pointer "
                + layout.getPointer()
                + " is missing, although a version was committed"
            : null);
  }

  private Optional<Observation> observePointer(StoredObject pointer, Location metadataFile) {
    String value = new String(pointer.content(), UTF_8);
    long number = TableHead.parseNumber(value).orElseThrow();
    Location record = layout.getPointerRecord(number);
    List<Optional<StoredObject>> objects =
        readBesideDropMarker(
            List.of(
                () -> table.getStore().getObject(metadataFile),
                () -> findRecord(record),
                () -> findRecord(layout.getPointerRecord(number + 1))));
    Optional<StoredObject> ownRecord = objects.get(1);
    String contradiction =
        objects
            .get(2)
            .map(nextRecord -> "it had reached number " + (number + 1))
            .or(
                () ->
                    ownRecord
                        .flatMap(object -> PointerRecord.decodeValue(record, object))
                        .filter(recordedValue -> !recordedValue.equals(value))
                        .map(recordedValue -> "that number was committed as " + recordedValue))
            .map(evidence -> "the version pointer is at " + value + ", although " + evidence)
            .orElse(null);
    return objects
        .get(0)
        .map(
            file ->
                new TableHead(
                    value,
                    pointer.etag(),
                    Table.parseMetadata(metadataFile, file.content()),
                    ownRecord.isPresent(),
                    MetadataChecksum.verifyChecksum(metadataFile, file.content())))
        .map(head -> new Observation(Optional.of(head), contradiction));
  }

  /** Runs {@code reads} in parallel, and refuses a table that is being dropped (rule 27). */
  private List<Optional<StoredObject>> readBesideDropMarker(
      List<Supplier<Optional<StoredObject>>> reads) {
    List<Supplier<Optional<StoredObject>>> allReads = new ArrayList<>(reads);
    allReads.add(() -> findRecord(layout.getDropMarker()));
    List<Optional<StoredObject>> objects =
        table.getEnvironment().parallelism().map(allReads, Supplier::get);
    table.checkNotDropping(objects.get(reads.size()));
    return objects;
  }

  private Optional<StoredObject> findRecord(Location location) {
    try {
      return table.getStore().getObject(location);
    } catch (StagewriteException e) {
      if (requiresRecords || !e.getCode().isConclusive()) {
        throw e;
      }
      LOGGER.debug("The version pointer is not checked: {}", e.getMessage());
      return Optional.empty();
    }
  }
}
