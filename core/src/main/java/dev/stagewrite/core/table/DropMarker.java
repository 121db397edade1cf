package dev.stagewrite.core.table;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.RecordFormat;
import dev.stagewrite.core.storage.StoredObject;
import java.util.Optional;

/**
 * The record that exists while a table is being dropped (rule 27). It applies only while the
 * tombstone has its {@code dropCount}, so a delayed copy of its PUT does nothing to a later table.
 *
 * @param dropId makes the content unique
 */
public record DropMarker(String dropId, long dropCount) {
  public static final RecordFormat<DropMarker> FORMAT =
      RecordFormat.of("drop marker", DropMarker.class);

  /** Returns empty for a corrupt marker, and for one of a release before 0.5.0, which is a UUID. */
  public static Optional<DropMarker> decodeObject(Table table, StoredObject object) {
    try {
      return Optional.of(FORMAT.decodeRecord(object.content(), table.getLayout().getDropMarker()));
    } catch (StagewriteException e) {
      if (e.getCode() != ErrorCode.CORRUPT_DATA) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** Returns whether a drop of {@code table} has started and not ended. */
  public static boolean isActive(Table table) {
    return isActive(table, table.getStore().getObject(table.getLayout().getDropMarker()));
  }

  static boolean isActive(Table table, Optional<StoredObject> object) {
    return object.isPresent()
        && decodeObject(table, object.get())
            .map(marker -> marker.dropCount == Tombstone.read(table).dropCount())
            .orElse(true);
  }
}
