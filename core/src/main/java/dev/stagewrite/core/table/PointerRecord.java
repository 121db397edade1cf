package dev.stagewrite.core.table;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.RecordFormat;
import dev.stagewrite.core.storage.StoredObject;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The permanent evidence that the version pointer had a value (rule 25). Create-only. */
public record PointerRecord(String pointerValue) {
  private static final Logger LOGGER = LoggerFactory.getLogger(PointerRecord.class);
  static final RecordFormat<PointerRecord> FORMAT =
      RecordFormat.of("pointer", PointerRecord.class, 2);

  /**
   * Returns the pointer value in a stored record, or empty if it is corrupt. A corrupt record still
   * proves that the pointer reached its number.
   */
  public static Optional<String> decodeValue(Location location, StoredObject object) {
    try {
      return Optional.of(FORMAT.decodeRecord(object.content(), location).pointerValue());
    } catch (StagewriteException e) {
      LOGGER.warn("The value of a pointer record is ignored: {}", e.getMessage());
      return Optional.empty();
    }
  }
}
