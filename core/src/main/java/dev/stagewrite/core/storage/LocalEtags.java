package dev.stagewrite.core.storage;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.Digests;
import dev.stagewrite.core.Sleeper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoField;
import java.util.Map;

/**
 * The ETags of local files. That of a large file is its size, modification time, inode and change
 * time. A program can restore the first three after a write in place, but not the change time.
 */
final class LocalEtags {
  // Inode numbers are reused and file times are coarse, so small objects, which include most
  // objects that the protocol replaces, get an ETag from their content.
  static final int CONTENT_ETAG_LIMIT_BYTES = 4096;
  private static final String CHANGE_TIME_SEPARATOR = "-ctime:";
  // Twice the longest tick of the Linux clock that stamps files.
  private static final Duration CLOCK_TICK = Duration.ofMillis(20);
  // A file that keeps changing gets an outdated ETag, which its first read refuses.
  private static final int MAXIMUM_WAIT_COUNT = 3;

  private LocalEtags() {}

  /** A file's size and ETag, and when its inode last changed. */
  private record FileState(ObjectInfo info, Instant changedAt) {}

  /**
   * Describes a file with an ETag that any later write changes. Two writes within one clock tick
   * can get the same change time, so this waits until the tick of the last change has ended.
   */
  static ObjectInfo describeSettledFile(Path path) throws IOException {
    for (int waitCount = 1; ; waitCount++) {
      FileState state = readState(path);
      // Some file systems store whole seconds.
      Duration tick =
          CLOCK_TICK.plusSeconds(state.changedAt().get(ChronoField.NANO_OF_SECOND) == 0 ? 1 : 0);
      Duration age = Duration.between(state.changedAt(), Instant.now());
      if (state.info().sizeBytes() <= CONTENT_ETAG_LIMIT_BYTES || age.abs().compareTo(tick) >= 0) {
        return state.info();
      }
      Sleeper.SYSTEM.sleep(tick.minus(age));
      if (waitCount == MAXIMUM_WAIT_COUNT) {
        return state.info();
      }
    }
  }

  /** Returns the current ETag of a file, without waiting. */
  static String readEtag(Path path) throws IOException {
    return readState(path).info().etag();
  }

  private static FileState readState(Path path) throws IOException {
    if (!LocalFiles.isRegularFile(path)) {
      throw new NoSuchFileException(path.toString());
    }
    Map<String, Object> attributes =
        Files.readAttributes(path, "unix:size,lastModifiedTime,ino,ctime");
    long sizeBytes = (Long) requireNonNull(attributes.get("size"));
    Instant changedAt = ((FileTime) requireNonNull(attributes.get("ctime"))).toInstant();
    String etag =
        sizeBytes <= CONTENT_ETAG_LIMIT_BYTES
            ? Digests.computeSha256(Files.readAllBytes(path))
            : sizeBytes
                + "-"
                + attributes.get("lastModifiedTime")
                + "-"
                + attributes.get("ino")
                + CHANGE_TIME_SEPARATOR
                + changedAt;
    return new FileState(new ObjectInfo(Location.of(path), sizeBytes, etag), changedAt);
  }

  /**
   * Returns the part of {@code etag} that a link or a rename keeps. Releases up to 0.3.0 stored
   * only this part.
   */
  static String removeChangeTime(String etag) {
    int index = etag.indexOf(CHANGE_TIME_SEPARATOR);
    return index < 0 ? etag : etag.substring(0, index);
  }

  /** Compares the change times only if {@code expectedEtag} has one. */
  static boolean matchesEtag(String expectedEtag, String currentEtag) {
    return expectedEtag.equals(currentEtag) || expectedEtag.equals(removeChangeTime(currentEtag));
  }
}
