package dev.stagewrite.engine;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.LocalFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.AccessMode;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A reference to this process's private directory below a scratch root. The directory exists while
 * a reference is open. A file lock beside it tells other processes that its owner is alive; they
 * delete a directory whose lock is free.
 */
public final class ScratchSpace implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ScratchSpace.class);

  /** Starts the name of each space. An engine can read the fetched inputs of its whole space. */
  public static final String PREFIX = "stagewrite-scratch-";

  private static final String LOCK_SUFFIX = ".lock";

  /**
   * Shared by all class loaders of the process. They must not probe each other's lock files,
   * because closing any descriptor of a file releases the process's lock on it.
   */
  private static final String PROCESS_PREFIX =
      PREFIX
          + System.getProperties()
              .computeIfAbsent("stagewrite.process.id", key -> UUID.randomUUID().toString());

  private static final String DIRECTORY_NAME =
      PROCESS_PREFIX + "-" + Long.toHexString(UUID.randomUUID().getLeastSignificantBits());
  private static final String INPUT_DIRECTORY_NAME = "inputs";
  private static final Path MEMORY_ROOT = Path.of("/dev/shm");
  private static final Map<Path, ScratchSpace> OPEN_SPACES = new HashMap<>();

  private final Path directory;
  private final FileChannel lockChannel;
  private int referenceCount;

  private ScratchSpace(Path directory) throws IOException {
    this.directory = directory;
    lockChannel = lockFile(getLockPath(directory));
    try {
      Files.createDirectories(
          directory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    } catch (IOException e) {
      // A lock that stayed held would fail every later attempt of this process.
      lockChannel.close();
      throw e;
    }
  }

  /** Opens a reference, which must be closed exactly once. */
  public static ScratchSpace open(Path root) {
    synchronized (OPEN_SPACES) {
      try {
        Path realRoot =
            (LocalFiles.isDirectory(root) ? root : Files.createDirectories(root)).toRealPath();
        Path directory = realRoot.resolve(DIRECTORY_NAME);
        ScratchSpace space = OPEN_SPACES.get(directory);
        if (space == null) {
          deleteAbandonedDirectories(realRoot);
          space = new ScratchSpace(directory);
          OPEN_SPACES.put(directory, space);
        }
        space.referenceCount++;
        return space;
      } catch (IOException e) {
        throw createFailure(root, e);
      }
    }
  }

  /** Deletes what dead processes have left below {@code root}. */
  public static void deleteAbandonedSpaces(Path root) {
    synchronized (OPEN_SPACES) {
      try {
        deleteAbandonedDirectories(root);
      } catch (IOException e) {
        LOGGER.debug("Cannot list {}", root, e);
      }
    }
  }

  /** Deletes all scratch files of this process, which is about to halt. */
  public static void deleteOpenSpaces() {
    synchronized (OPEN_SPACES) {
      OPEN_SPACES.values().forEach(ScratchSpace::deleteSelf);
    }
  }

  static StagewriteException createFailure(Path root, IOException cause) {
    return new StagewriteException(
        ErrorCode.FAILURE, "Cannot create a scratch directory in " + root + ": " + cause, cause);
  }

  /** Returns the root of the memory file system, if this machine has a writable one. */
  public static Optional<Path> findMemoryRoot() {
    try {
      return isWritable(MEMORY_ROOT) ? Optional.of(MEMORY_ROOT.toRealPath()) : Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Any error counts as a refusal, such as that of a read-only mount: the disk serves instead. */
  private static boolean isWritable(Path directory) {
    try {
      return LocalFiles.isAccessible(directory, AccessMode.WRITE);
    } catch (IOException e) {
      return false;
    }
  }

  /** Returns {@code root}, or the memory root if {@code root} lacks {@code requiredBytes}. */
  public static Path chooseRoot(Path root, long requiredBytes) {
    return !Files.notExists(root) && root.toFile().getUsableSpace() < requiredBytes
        ? findMemoryRoot().orElse(root)
        : root;
  }

  /** Returns the directories in which fetched inputs may lie, on this root and in memory. */
  List<Path> listInputDirectories() {
    return Stream.concat(
            Stream.of(directory),
            findMemoryRoot().map(root -> root.resolve(DIRECTORY_NAME)).stream())
        .map(parent -> parent.resolve(INPUT_DIRECTORY_NAME))
        .toList();
  }

  /** Creates a new empty directory. */
  Path createDirectory() throws IOException {
    return Files.createTempDirectory(Files.createDirectories(directory), "directory-");
  }

  /** Creates a new empty file that every engine on this root can read. */
  public Path createInputFile() throws IOException {
    return Files.createTempFile(
        Files.createDirectories(directory.resolve(INPUT_DIRECTORY_NAME)), "input-", ".parquet");
  }

  @Override
  public void close() {
    synchronized (OPEN_SPACES) {
      if (--referenceCount == 0) {
        OPEN_SPACES.remove(directory);
        deleteSelf();
      }
    }
  }

  private void deleteSelf() {
    try (lockChannel) {
      deleteDirectory(directory, lockChannel);
    } catch (IOException | UncheckedIOException e) {
      LOGGER.debug("Cannot delete scratch directory {}; the next process will", directory, e);
    }
  }

  private static FileChannel lockFile(Path lockPath) throws IOException {
    while (true) {
      FileChannel channel =
          FileChannel.open(lockPath, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      channel.lock();
      // Another process may have found the file before it was locked, and deleted it.
      if (LocalFiles.exists(lockPath)) {
        return channel;
      }
      channel.close();
    }
  }

  private static void deleteAbandonedDirectories(Path root) throws IOException {
    try (DirectoryStream<Path> lockPaths =
        Files.newDirectoryStream(root, PREFIX + "*" + LOCK_SUFFIX)) {
      for (Path lockPath : lockPaths) {
        String lockName = lockPath.getFileName().toString();
        String name = lockName.substring(0, lockName.length() - LOCK_SUFFIX.length());
        if (name.startsWith(PROCESS_PREFIX)) {
          continue;
        }
        try (FileChannel channel =
            FileChannel.open(
                lockPath,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                LinkOption.NOFOLLOW_LINKS)) {
          if (channel.tryLock() != null && channel.size() == 0) {
            deleteDirectory(root.resolve(name), channel);
          }
        } catch (IOException | UncheckedIOException | OverlappingFileLockException e) {
          LOGGER.debug(
              "Skipping scratch directory {}, which is another user's or is being deleted",
              name,
              e);
        }
      }
    }
  }

  /**
   * Leaves the unlinked lock file nonempty. Another process may have opened it already, and must
   * not take its free lock for that of the owner's next directory, which has the same name.
   */
  private static void deleteDirectory(Path directory, FileChannel lockChannel) throws IOException {
    ScratchDirectory.deleteRecursively(directory);
    Files.deleteIfExists(getLockPath(directory));
    lockChannel.write(ByteBuffer.allocate(1));
  }

  private static Path getLockPath(Path directory) {
    return Path.of(directory + LOCK_SUFFIX);
  }
}
