package dev.stagewrite.core.commit;

import dev.stagewrite.core.storage.Location;
import java.util.Map;

/** A finished range, with the files that must be acknowledged before anything may refer to it. */
record EncodedRange(RangeRecord record, Map<Location, byte[]> unwrittenFiles) {}
