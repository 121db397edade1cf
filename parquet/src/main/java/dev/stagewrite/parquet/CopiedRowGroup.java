package dev.stagewrite.parquet;

import dev.stagewrite.core.storage.Location;
import org.apache.parquet.format.RowGroup;

/** A row group of a local file, with its source object and the index there of its first row. */
public record CopiedRowGroup(Location source, long firstRowIndex, RowGroup metadata) {}
