package dev.stagewrite.cluster.worker;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.query.engine.Engine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's own directory. A lock marks it as used, so that the next worker deletes what a killed
 * one left.
 */
final class ScratchDirectory implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ScratchDirectory.class);
  private static final String PREFIX = "stagewrite-worker-";
  private static final String LOCK_NAME = "worker.lock";

  /**
   * The directories of this process. Closing any channel of a file would release the process's lock
   * on it.
   */
  private static final Set<Path> OWN_PATHS = ConcurrentHashMap.newKeySet();

  private final Path path;
  private final FileChannel lockChannel;

  ScratchDirectory(Path root) {
    try {
      Path realRoot = Files.createDirectories(root).toRealPath();
      deleteAbandonedDirectories(realRoot);
      path = Files.createTempDirectory(realRoot, PREFIX);
      OWN_PATHS.add(path);
      Path pendingLock = path.resolve(LOCK_NAME + ".new");
      lockChannel =
          FileChannel.open(pendingLock, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
      lockChannel.lock();
      Files.move(pendingLock, path.resolve(LOCK_NAME));
    } catch (IOException e) {
      throw new StagewriteException(
          ErrorCode.INVALID_INPUT, "Cannot create a scratch directory in " + root + ": " + e, e);
    }
  }

  Path getPath() {
    return path;
  }

  private static void deleteAbandonedDirectories(Path root) throws IOException {
    try (DirectoryStream<Path> directories = Files.newDirectoryStream(root, PREFIX + "*")) {
      for (Path directory : directories) {
        if (OWN_PATHS.contains(directory) || Files.isSymbolicLink(directory)) {
          continue;
        }
        try (FileChannel channel =
            FileChannel.open(directory.resolve(LOCK_NAME), StandardOpenOption.WRITE)) {
          if (channel.tryLock() != null) {
            Engine.deleteRecursively(directory);
          }
        } catch (IOException | UncheckedIOException | OverlappingFileLockException e) {
          LOGGER.debug(
              "Directory {} belongs to another user or worker: {}", directory, e.toString());
        }
      }
    }
  }

  @Override
  public void close() {
    try (lockChannel) {
      Engine.deleteRecursively(path);
    } catch (IOException | UncheckedIOException e) {
      LOGGER.warn("Scratch directory {} was not deleted: {}", path, e.toString());
    }
    OWN_PATHS.remove(path);
  }
}
