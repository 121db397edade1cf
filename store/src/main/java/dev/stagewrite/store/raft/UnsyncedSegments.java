package dev.stagewrite.store.raft;

import dev.stagewrite.store.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Makes the log durable before Ratis loads it. After a failed fsync, Linux marks the unwritten
 * pages clean, so reads still return their entries and a second fsync succeeds without writing
 * them. Only a new write of the content is safe.
 */
final class UnsyncedSegments {
  private static final Pattern SEGMENT_NAME =
      Pattern.compile("log_(?:inprogress_)?(\\d{1,18})(?:-\\d+)?");

  /**
   * A failed fsync stops the log, at the latest one segment later: see {@link
   * SegmentDirectorySync}.
   */
  private static final int UNSYNCED_SEGMENT_COUNT = 2;

  private UnsyncedSegments() {}

  /** Replaces the newest segments in {@code directory} with synced copies. */
  static void rewriteSegments(Path directory) throws IOException {
    NavigableMap<Long, Path> segments = new TreeMap<>(Comparator.reverseOrder());
    for (Path path : DurableFiles.listDirectory(directory)) {
      Matcher name = SEGMENT_NAME.matcher(String.valueOf(path.getFileName()));
      if (name.matches()) {
        segments.put(Long.valueOf(name.group(1)), path);
      }
    }
    Path copy = directory.resolveSibling("segment.partial");
    try {
      for (Path segment : segments.values().stream().limit(UNSYNCED_SEGMENT_COUNT).toList()) {
        // Files.copy may share the blocks of the file instead of writing them.
        DurableFiles.syncPath(Files.write(copy, Files.readAllBytes(segment)));
        DurableFiles.movePath(copy, segment);
      }
    } finally {
      Files.deleteIfExists(copy);
    }
  }
}
