package dev.stagewrite.core.exchange;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.RangeSink;
import org.jspecify.annotations.Nullable;

/**
 * A range of an exchange object, and the sink of its bytes. {@code length} is positive.
 *
 * @param objectSizeBytes the size of the whole object; 0 if it is unknown
 * @param owner the stage that wrote the object; null if no copy on the worker's disk may be made
 */
public record RangeRead(
    Location location,
    long offset,
    long length,
    RangeSink sink,
    long objectSizeBytes,
    ExchangeDirectory.@Nullable Owner owner) {
  /** Creates a read that makes no copy on the worker's disk. */
  public RangeRead(
      Location location, long offset, long length, RangeSink sink, long objectSizeBytes) {
    this(location, offset, length, sink, objectSizeBytes, null);
  }

  /** Creates a read of an object of unknown size. */
  public RangeRead(Location location, long offset, long length, RangeSink sink) {
    this(location, offset, length, sink, 0);
  }
}
