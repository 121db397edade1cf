package dev.stagewrite.core.exchange;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.RangeSink;

/**
 * A range of an exchange object, and the sink of its bytes. {@code length} is positive.
 *
 * @param objectSizeBytes the size of the whole object; 0 if it is unknown
 */
public record RangeRead(
    Location location, long offset, long length, RangeSink sink, long objectSizeBytes) {
  /** Creates a read of an object of unknown size. */
  public RangeRead(Location location, long offset, long length, RangeSink sink) {
    this(location, offset, length, sink, 0);
  }
}
