package dev.stagewrite.core.commit;

import dev.stagewrite.core.storage.Location;

/** A data file that the commit of its job would publish. */
public record PublishableFile(Location location, long sizeBytes, long rowCount) {}
