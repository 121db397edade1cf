package dev.stagewrite.core.table;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.RecordFormat;
import dev.stagewrite.core.storage.StoredObject;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The permanent evidence that the version pointer had a value (rule 25). Create-only.
 *
 * @param publishedAtMillis a time after the pointer got that value; null for an earlier release
 */
public record PointerRecord(String pointerValue, @Nullable Long publishedAtMillis) {

  private static final Logger LOGGER = LoggerFactory.getLogger(PointerRecord.class);
  static final RecordFormat<PointerRecord> FORMAT = RecordFormat.of("pointer", PointerRecord.class);

  /**
   * Returns the pointer value in a stored record, or empty if it is corrupt. A corrupt record still
   * proves that the pointer reached its number.
   */
  public static Optional<String> decodeValue(Location location, StoredObject object) {
    return decodeRecord(location, object).map(PointerRecord::pointerValue);
  }

  /** Decodes a stored record, or returns empty if it is corrupt. */
  public static Optional<PointerRecord> decodeRecord(Location location, StoredObject object) {
    try {
      return Optional.of(FORMAT.decodeRecord(object.content(), location));
    } catch (StagewriteException e) {
      LOGGER.warn("The value of a pointer record is ignored: {}", e.getMessage());
      return Optional.empty();
    }
  }
}
