package dev.stagewrite.core.exchange;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.RangeSink;

/** A range of an exchange object, and the sink of its bytes. {@code length} is positive. */
public record RangeRead(Location location, long offset, long length, RangeSink sink) {}
