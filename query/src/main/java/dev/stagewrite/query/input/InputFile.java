package dev.stagewrite.query.input;

import dev.stagewrite.core.storage.Location;
import org.jspecify.annotations.Nullable;

/**
 * A pinned Parquet file.
 *
 * @param etag null for a file of an Iceberg snapshot, which is immutable
 */
public record InputFile(Location location, long sizeBytes, @Nullable String etag) {}
