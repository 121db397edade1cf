package dev.stagewrite.core.storage;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.Digests;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.ObjectStore.Depth;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.AccessMode;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * A store on a local file system. A write goes to a temporary file, is fsynced, and is then linked
 * or renamed to its name. A temporary file that a crash leaves is reported as an incomplete upload.
 */
public final class LocalObjectStore implements ObjectStore {
  private static final String TEMPORARY_PREFIX = ".stagewrite-upload-";
  private static final String LOCK_NAME = ".stagewrite-lock";
  private static final int BUFFER_BYTES = 256 * 1024;
  // A file lock belongs to the process, and closing any channel of the file releases it, so threads
  // need a lock of their own. A string literal is the same object in every class loader.
  private static final Object PROCESS_LOCK = "Stagewrite local object store lock";
  private static final int WRITE_ATTEMPT_COUNT = 10;
  // Covers data/<job>/<hash>, and never reaches far above a table.
  private static final int PRUNED_DIRECTORY_DEPTH = 2;
  private static final int MAXIMUM_SYNCED_DIRECTORY_COUNT = 10_000;
  private static final Queue<ByteBuffer> IDLE_BUFFERS = new ConcurrentLinkedQueue<>();
  private final Set<Path> syncedDirectories = ConcurrentHashMap.newKeySet();

  @Override
  public Optional<StoredObject> getObject(Location location) {
    Path path = location.toPath();
    return access(
        "read",
        location,
        () -> {
          while (LocalFiles.isRegularFile(path)) {
            String fileEtag = LocalEtags.readEtag(path);
            byte[] content = Files.readAllBytes(path);
            // Its writer may not have synced the name yet, and the caller may act on what it reads.
            syncDirectory(requireNonNull(path.getParent()));
            if (content.length <= LocalEtags.CONTENT_ETAG_LIMIT_BYTES) {
              return new StoredObject(content, Digests.computeSha256(content));
            }
            if (fileEtag.equals(LocalEtags.readEtag(path))) {
              return new StoredObject(content, fileEtag);
            }
          }
          throw new NoSuchFileException(path.toString());
        });
  }

  @Override
  public Optional<ObjectInfo> headObject(Location location) {
    return access("read", location, () -> LocalEtags.describeSettledFile(location.toPath()));
  }

  @Override
  public Optional<Duration> findObjectAge(Location location) {
    return access(
        "read",
        location,
        () -> {
          Instant modifiedAt = Files.getLastModifiedTime(location.toPath()).toInstant();
          // A new file shows the clock of a network file system's server.
          Path probe =
              Files.createFile(
                  location.toPath().resolveSibling(TEMPORARY_PREFIX + UUID.randomUUID()));
          try {
            return Duration.between(modifiedAt, Files.getLastModifiedTime(probe).toInstant());
          } finally {
            Files.deleteIfExists(probe);
          }
        });
  }

  @Override
  public void readRange(
      Location location, @Nullable String etag, long offset, long length, RangeSink sink) {
    boolean isComplete =
        access(
                "read",
                location,
                () -> {
                  ByteBuffer buffer =
                      Objects.requireNonNullElseGet(
                          IDLE_BUFFERS.poll(), () -> ByteBuffer.allocateDirect(BUFFER_BYTES));
                  try (FileChannel channel = FileChannel.open(location.toPath())) {
                    for (long position = offset; position < offset + length; ) {
                      buffer
                          .clear()
                          .limit((int) Math.min(buffer.capacity(), offset + length - position));
                      int count = channel.read(buffer, position);
                      if (count < 0) {
                        return false;
                      }
                      sink.write(position, buffer.flip());
                      position += count;
                    }
                  } finally {
                    IDLE_BUFFERS.add(buffer);
                  }
                  // Checked after the read, so that a change during the read is detected too.
                  return etag == null
                      || LocalEtags.matchesEtag(etag, LocalEtags.readEtag(location.toPath()));
                })
            .orElse(false);
    if (!isComplete) {
      throw StorageErrors.createChangedException(location, etag);
    }
  }

  @Override
  public Optional<String> putObject(Location location, Payload payload, WriteCondition condition) {
    // A concurrent delete removes the directory while it is empty.
    for (int attempt = 0; attempt < WRITE_ATTEMPT_COUNT; attempt++) {
      Optional<Optional<String>> result = attemptWrite(location, payload, condition);
      if (result.isPresent()) {
        return result.get();
      }
    }
    throw StagewriteException.of(
        ErrorCode.FAILURE,
        "Cannot write %s: its directory or its temporary file was removed %d times",
        location,
        WRITE_ATTEMPT_COUNT);
  }

  /**
   * Returns the result of the write, or empty if its directory or its temporary file was removed.
   */
  private Optional<Optional<String>> attemptWrite(
      Location location, Payload payload, WriteCondition condition) {
    Path path = location.toPath();
    Path directory = requireNonNull(path.getParent());
    Path temporaryPath = directory.resolve(TEMPORARY_PREFIX + UUID.randomUUID());
    return access(
        "write",
        location,
        () -> {
          createDirectories(directory);
          try {
            try (FileChannel channel =
                FileChannel.open(
                    temporaryPath, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
              for (ByteBuffer buffer : payload.getBuffers()) {
                // The JDK copies a heap buffer to a direct buffer of the same size, and keeps
                // that.
                while (buffer.hasRemaining()) {
                  int count =
                      channel.write(
                          buffer.slice(
                              buffer.position(), Math.min(buffer.remaining(), BUFFER_BYTES)));
                  buffer.position(buffer.position() + count);
                }
              }
              channel.force(true);
            }
            String writtenEtag = LocalEtags.removeChangeTime(LocalEtags.readEtag(temporaryPath));
            boolean isWritten = publishFile(temporaryPath, path, condition);
            // Removing the second link sets the change time, so it precedes the read of the ETag.
            Files.deleteIfExists(temporaryPath);
            // Also after a refusal: the caller relies on the winner's object, which may not be
            // synced yet.
            syncDirectory(directory);
            return isWritten
                ? Optional.of(findEtag(path, writtenEtag).orElse(writtenEtag))
                : Optional.<String>empty();
          } finally {
            Files.deleteIfExists(temporaryPath);
          }
        });
  }

  private boolean publishFile(Path temporaryPath, Path path, WriteCondition condition)
      throws IOException {
    if (!(condition instanceof WriteCondition.IfMatch)) {
      try {
        Files.createLink(path, temporaryPath);
        return true;
      } catch (FileAlreadyExistsException e) {
        if (LocalFiles.isDirectory(path)) {
          throw new IOException("the path is a directory", e);
        }
        if (condition instanceof WriteCondition.IfAbsent) {
          return false;
        }
      }
    }
    return runLocked(
        path,
        () -> {
          if (condition instanceof WriteCondition.IfMatch match && !hasEtag(path, match.etag())) {
            return false;
          }
          Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
          return true;
        });
  }

  /**
   * Returns the ETag of {@code path} unless the file that had {@code etag} was replaced or deleted.
   * This store never writes in place, so the change time, which a new link also sets, is ignored.
   */
  private static Optional<String> findEtag(Path path, String etag) {
    return access("read", Location.of(path), () -> LocalEtags.readEtag(path))
        .filter(current -> LocalEtags.matchesEtag(LocalEtags.removeChangeTime(etag), current));
  }

  /** Excludes every other replacement in the directory of {@code path}, in any process. */
  private static <T> T runLocked(Path path, FileOperation<T> operation) throws IOException {
    synchronized (PROCESS_LOCK) {
      try (FileChannel lockChannel =
          FileChannel.open(
              path.resolveSibling(LOCK_NAME),
              StandardOpenOption.CREATE,
              StandardOpenOption.WRITE)) {
        lockChannel.lock();
        return operation.run();
      }
    }
  }

  @Override
  public ListPage listPage(Location prefix, Depth depth, @Nullable String token) {
    List<ObjectInfo> objects = new ArrayList<>();
    List<Location> prefixes = new ArrayList<>();
    findEntries(prefix, depth)
        .forEach(
            (path, attributes) -> {
              if (attributes.isDirectory()) {
                if (containsFile(Location.of(path))) {
                  prefixes.add(Location.of(path));
                }
              } else if (!String.valueOf(path.getFileName()).startsWith(TEMPORARY_PREFIX)) {
                headObject(Location.of(path)).ifPresent(objects::add);
              }
            });
    return new ListPage(objects, prefixes, null);
  }

  @Override
  public List<DeleteFailure> deleteObjects(List<Location> locations) {
    List<DeleteFailure> failures = new ArrayList<>();
    for (Location location : locations) {
      try {
        Path path = location.toPath();
        // A directory without a lock file has had no replacement, and its deletes need not create
        // one.
        if (LocalFiles.isRegularFile(path.resolveSibling(LOCK_NAME))) {
          runLocked(path, () -> Files.deleteIfExists(path));
        } else {
          Files.deleteIfExists(path);
        }
      } catch (IOException e) {
        failures.add(new DeleteFailure(location, e.toString()));
      }
    }
    locations.stream()
        .map(location -> location.toPath().getParent())
        .distinct()
        .forEach(LocalObjectStore::pruneDirectories);
    return failures;
  }

  @Override
  public boolean deleteUnchangedObject(Location location, String etag) {
    Path path = location.toPath();
    return access(
            "delete",
            location,
            () -> runLocked(path, () -> hasEtag(path, etag) && Files.deleteIfExists(path)))
        .orElse(false);
  }

  private static boolean hasEtag(Path path, String etag) {
    return findEtag(path, etag).isPresent();
  }

  /**
   * Removes the directories at and below {@code prefix} that hold no object, with their lock files.
   * No conditional write below it may be in progress.
   */
  public static void removeEmptyDirectories(Location prefix) {
    findEntries(prefix, Depth.CHILDREN)
        .forEach(
            (path, attributes) -> {
              if (attributes.isDirectory()) {
                removeEmptyDirectories(Location.of(path));
              }
            });
    Path directory = prefix.toPath();
    if (isKnownDirectory(directory) && findEntries(prefix, Depth.CHILDREN).isEmpty()) {
      access(
          "delete",
          prefix,
          () -> {
            Files.deleteIfExists(directory.resolve(LOCK_NAME));
            return directory.toFile().delete();
          });
    }
  }

  /** Returns false for a link, and after an error, which only leaves an empty directory behind. */
  private static boolean isKnownDirectory(Path path) {
    try {
      return Files.readAttributes(path, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS)
          .isDirectory();
    } catch (IOException e) {
      return false;
    }
  }

  /** Removes empty directories, which every later listing would have to walk. */
  private static void pruneDirectories(@Nullable Path deepest) {
    Path directory = deepest;
    for (int depth = 0; depth < PRUNED_DIRECTORY_DEPTH; depth++) {
      if (directory == null || !isKnownDirectory(directory) || !directory.toFile().delete()) {
        return;
      }
      directory = directory.getParent();
    }
  }

  @Override
  public List<IncompleteUpload> listIncompleteUploads(Location prefix) {
    return findEntries(prefix, Depth.DESCENDANTS).keySet().stream()
        .map(Location::of)
        .filter(location -> location.getName().startsWith(TEMPORARY_PREFIX))
        .map(location -> new IncompleteUpload(location, location.getName()))
        .toList();
  }

  @Override
  public void abortUpload(IncompleteUpload upload) {
    access("delete", upload.location(), () -> Files.deleteIfExists(upload.location().toPath()));
  }

  @Override
  public Optional<Duration> findListingStaleness(Location prefix) {
    return Optional.of(Duration.ZERO);
  }

  /** As on S3, a prefix exists only while something is stored below it. */
  private static boolean containsFile(Location prefix) {
    return findEntries(prefix, Depth.CHILDREN).entrySet().stream()
        .anyMatch(
            entry -> !entry.getValue().isDirectory() || containsFile(Location.of(entry.getKey())));
  }

  /** Returns the entries other than lock files. With DESCENDANTS, none is a directory. */
  private static SortedMap<Path, BasicFileAttributes> findEntries(Location prefix, Depth depth) {
    return findEntries(prefix, depth, /* isHiddenPrefix= */ false);
  }

  /** No reader takes a hidden file for data, so its undecodable name is omitted, not refused. */
  private static SortedMap<Path, BasicFileAttributes> findEntries(
      Location prefix, Depth depth, boolean isHiddenPrefix) {
    SortedMap<Path, BasicFileAttributes> entries = new TreeMap<>();
    access("list", prefix, () -> LocalFiles.listChildren(prefix.toPath()))
        .orElse(Map.of())
        .forEach(
            (path, attributes) -> {
              String name = String.valueOf(path.getFileName());
              boolean isHidden =
                  isHiddenPrefix
                      || name.startsWith(".")
                      || (name.startsWith("_")
                          && !(attributes.isDirectory() && name.contains("=")));
              if (depth == Depth.DESCENDANTS && !isDecodable(path)) {
                if (isHidden) {
                  return;
                }
                throw createUndecodableException(path);
              }
              if (attributes.isDirectory() && depth == Depth.DESCENDANTS) {
                entries.putAll(findEntries(Location.of(path), depth, isHidden));
              } else if (!path.endsWith(LOCK_NAME)) {
                entries.put(path, attributes);
              }
            });
    return entries;
  }

  /** The location of such a path names no file, so a listing would take the file for deleted. */
  private static boolean isDecodable(Path path) {
    try {
      return path.endsWith(String.valueOf(path.getFileName()));
    } catch (InvalidPathException e) {
      return false;
    }
  }

  private static StagewriteException createUndecodableException(Path path) {
    return StagewriteException.ofInvalidInput(
        "Cannot list %s: its name is not valid in the file name encoding %s. Rename it, or set LC_ALL to an installed locale with its encoding, such as C.UTF-8",
        path, System.getProperty("sun.jnu.encoding"));
  }

  /** Also syncs the name of a directory that exists: its creator may not have done so yet. */
  private void createDirectories(Path directory) throws IOException {
    Path parent = directory.getParent();
    boolean isPresent = LocalFiles.isDirectory(directory);
    if (parent == null || (isPresent && syncedDirectories.contains(directory))) {
      return;
    }
    createDirectories(parent);
    if (!isPresent) {
      try {
        Files.createDirectory(directory);
      } catch (FileAlreadyExistsException e) {
        if (LocalFiles.isRegularFile(directory)) {
          throw e;
        }
      }
    }
    syncDirectory(parent);
    if (syncedDirectories.size() >= MAXIMUM_SYNCED_DIRECTORY_COUNT) {
      syncedDirectories.clear();
    }
    syncedDirectories.add(directory);
  }

  /** Ignores a failure in a read-only directory, whose file system may not support the call. */
  private static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    } catch (IOException e) {
      if (e instanceof NoSuchFileException || !isReadOnly(directory)) {
        throw e;
      }
    }
  }

  private static boolean isReadOnly(Path directory) throws IOException {
    try {
      directory.getFileSystem().provider().checkAccess(directory, AccessMode.WRITE);
      return false;
    } catch (FileSystemException e) {
      return e instanceof AccessDeniedException || Files.getFileStore(directory).isReadOnly();
    }
  }

  private interface FileOperation<T> {
    T run() throws IOException;
  }

  /** Runs a file operation; returns empty if a file does not exist. */
  private static <T> Optional<T> access(
      String verb, Location location, FileOperation<T> operation) {
    try {
      return Optional.of(operation.run());
    } catch (NoSuchFileException e) {
      return Optional.empty();
    } catch (IOException e) {
      throw new StagewriteException(
          e instanceof AccessDeniedException ? ErrorCode.ACCESS_DENIED : ErrorCode.FAILURE,
          "Cannot " + verb + " " + location + ": " + e,
          e);
    }
  }
}
