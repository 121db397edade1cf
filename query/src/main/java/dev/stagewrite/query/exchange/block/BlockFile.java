package dev.stagewrite.query.exchange.block;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Verified blocks in the first {@code sizeBytes} of a local file.
 *
 * @param path null if there are no blocks
 */
public record BlockFile(@Nullable Path path, long sizeBytes, long rowCount) {
  /** A file without rows. */
  public static final BlockFile EMPTY = new BlockFile(null, 0, 0);
}
