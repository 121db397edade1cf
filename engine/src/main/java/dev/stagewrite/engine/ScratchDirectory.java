package dev.stagewrite.engine;

import dev.stagewrite.core.storage.LocalFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A new directory in this process's {@link ScratchSpace}. Closing deletes it, and is idempotent.
 */
public final class ScratchDirectory implements AutoCloseable {
  private static final long REQUIRED_SPACE_BYTES = 64 << 20;
  private static final Logger LOGGER = LoggerFactory.getLogger(ScratchDirectory.class);
  private final ScratchSpace space;
  private final Path path;
  private final AtomicBoolean isClosed = new AtomicBoolean();

  /** Creates the directory below {@code root}. */
  public ScratchDirectory(Path root) {
    space = ScratchSpace.open(root);
    try {
      path = space.createDirectory();
    } catch (IOException e) {
      space.close();
      throw ScratchSpace.createFailure(root, e);
    }
  }

  /** Returns the default parent of scratch directories. */
  public static Path getDefaultRoot() {
    return Path.of(System.getProperty("java.io.tmpdir"));
  }

  /**
   * Returns the default root, or one in memory if that is full. Planning and checks write little.
   */
  public static Path chooseDefaultRoot() {
    return ScratchSpace.chooseRoot(getDefaultRoot(), REQUIRED_SPACE_BYTES);
  }

  public Path getPath() {
    return path;
  }

  ScratchSpace getSpace() {
    return space;
  }

  /** Deletes a file or a directory tree, if it exists. */
  public static void deleteRecursively(Path root) {
    try (Stream<Path> paths = LocalFiles.exists(root) ? Files.walk(root) : Stream.empty()) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.deleteIfExists(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    if (!isClosed.getAndSet(true)) {
      try (space) {
        deleteRecursively(path);
      } catch (UncheckedIOException e) {
        LOGGER.warn("Scratch directory {} was not deleted: {}", path, e.toString());
      }
    }
  }
}
