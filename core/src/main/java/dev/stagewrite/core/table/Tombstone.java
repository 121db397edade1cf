package dev.stagewrite.core.table;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.RecordFormat;
import dev.stagewrite.core.storage.StoredObject;
import dev.stagewrite.core.storage.WriteCondition;
import java.util.Optional;

/**
 * What a drop leaves, so that the next table at its location shares no pointer record and no file
 * with the dropped one (rule 27).
 *
 * @param lastPointerNumber no update of a dropped table had a higher number
 */
public record Tombstone(long lastPointerNumber) {
  /** Stands for the tombstone of a location at which no table was dropped. */
  static final Tombstone NONE = new Tombstone(0);

  /** Matches what {@link #renameFile} may put before the extension of a file. */
  public static final String NAME_SUFFIX_PATTERN = "(?:_d[0-9]+)?";

  private static final RecordFormat<Tombstone> FORMAT =
      RecordFormat.of("tombstone", Tombstone.class);

  /** Reads the tombstone at the location of {@code table}. */
  public static Tombstone read(Table table) {
    Location location = table.getLayout().getTombstone();
    return decodeObject(location, table.getStore().getObject(location));
  }

  static Tombstone decodeObject(Location location, Optional<StoredObject> object) {
    return object.map(found -> FORMAT.decodeRecord(found.content(), location)).orElse(NONE);
  }

  /** Stores a tombstone whose number exceeds both {@code usedNumber} and the existing one's. */
  public static void advanceNumber(Table table, long usedNumber) {
    Location location = table.getLayout().getTombstone();
    while (true) {
      Optional<StoredObject> stored = table.getStore().getObject(location);
      Tombstone next =
          new Tombstone(Math.max(usedNumber, decodeObject(location, stored).lastPointerNumber) + 1);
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

  /** Returns the path that a data file, manifest or list gets in a copy at this location. */
  public String renameFile(String path) {
    return path.replaceFirst(
        NAME_SUFFIX_PATTERN + "(?=\\.[a-z]+$)",
        lastPointerNumber == 0 ? "" : "_d" + lastPointerNumber);
  }

  /** Returns the value that {@code pointerValue} gets in a copy at this location. */
  public String renumberPointer(String pointerValue) {
    return TableHead.formatPointerValue(
        lastPointerNumber + TableHead.parseNumber(pointerValue).orElseThrow(),
        TableHead.parseUpdateId(pointerValue));
  }
}
