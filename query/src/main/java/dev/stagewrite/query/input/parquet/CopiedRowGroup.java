package dev.stagewrite.query.input.parquet;

import dev.stagewrite.core.storage.Location;
import org.apache.parquet.format.RowGroup;

/** A row group of a local file, and the object that it was copied from. */
public record CopiedRowGroup(Location source, RowGroup metadata) {}
