package dev.stagewrite.core.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.RecordFormat;
import dev.stagewrite.core.storage.StoredObject;
import dev.stagewrite.core.storage.WriteCondition;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongFunction;

/**
 * What a drop leaves, so that the next table at its location shares no pointer record and no file
 * with the dropped one (rule 27).
 *
 * @param lastPointerNumber no update of a dropped table had a higher number
 * @param dropCount the number of finished drops; absent before format version 4
 */
public record Tombstone(long lastPointerNumber, Long dropCount) {
  /** Stands for the tombstone of a location at which no table was dropped. */
  static final Tombstone NONE = new Tombstone(0, 0L);

  /** Matches what a copy may put before the extension of a file. */
  public static final String NAME_SUFFIX_PATTERN = "(?:_d[0-9]+)?";

  private static final RecordFormat<Tombstone> FORMAT =
      RecordFormat.of("tombstone", Tombstone.class);

  /** Accepts a tombstone without {@code dropCount}. */
  public Tombstone {
    dropCount = dropCount == null ? 0 : dropCount;
  }

  /** Reads the tombstone at the location of {@code table}. */
  public static Tombstone read(Table table) {
    Location location = table.getLayout().getTombstone();
    return decodeObject(location, table.getStore().getObject(location));
  }

  static Tombstone decodeObject(Location location, Optional<StoredObject> object) {
    return object.map(found -> FORMAT.decodeRecord(found.content(), location)).orElse(NONE);
  }

  /** Returns whether the location has a pointer other than that of a dropped table. */
  public static boolean hasLivePointer(ObjectStore store, TableLayout layout) {
    return store
        .getObject(layout.getPointer())
        .filter(pointer -> !coversPointer(store, layout, pointer))
        .isPresent();
  }

  /**
   * Returns whether {@code pointer} is what a delayed first update of a dropped table has stored:
   * the tombstone covers its number, and its metadata is gone. The location then has no table.
   */
  static boolean coversPointer(ObjectStore store, TableLayout layout, StoredObject pointer) {
    String value = new String(pointer.content(), UTF_8);
    OptionalLong number = TableHead.parseNumber(value);
    Location location = layout.getTombstone();
    return number.isPresent()
        && store.getBoundedObject(layout.getMetadataFile(value), 0).isEmpty()
        && number.getAsLong()
            <= decodeObject(location, store.getObject(location)).lastPointerNumber;
  }

  /**
   * Raises the number above {@code usedNumber} and above {@code previous}, unless the drop that has
   * read {@code previous} has ended.
   */
  public static void advanceNumber(Table table, Tombstone previous, long usedNumber) {
    long minimum = Math.max(usedNumber, previous.lastPointerNumber) + 1;
    updateRecord(
        table,
        previous.dropCount,
        number -> new Tombstone(Math.max(minimum, number), previous.dropCount));
  }

  /** Ends the drop with {@code dropCount}, unless it has ended. */
  public static void endDrop(Table table, long dropCount) {
    updateRecord(table, dropCount, number -> new Tombstone(number, dropCount + 1));
  }

  private static void updateRecord(
      Table table, long dropCount, LongFunction<Tombstone> getSuccessor) {
    Location location = table.getLayout().getTombstone();
    while (true) {
      Optional<StoredObject> stored = table.getStore().getObject(location);
      Tombstone current = decodeObject(location, stored);
      Tombstone next = getSuccessor.apply(current.lastPointerNumber);
      if (current.dropCount != dropCount || next.equals(current)) {
        return;
      }
      if (table
          .getStore()
          .putObject(
              location,
              Payload.of(FORMAT.encodeRecord(next)).withReserveAccess(),
              WriteCondition.ifUnchanged(stored.map(StoredObject::etag).orElse(null)))
          .isPresent()) {
        return;
      }
    }
  }
}
