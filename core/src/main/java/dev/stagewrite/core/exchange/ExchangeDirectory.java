package dev.stagewrite.core.exchange;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.Digests;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.storage.LocalFiles;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The exchange objects on a worker's disk, in one directory for each generation of a stage. Several
 * processes may use it at once. Nothing is synced, because no file outlives the worker.
 */
public final class ExchangeDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(ExchangeDirectory.class);
  private static final String OWNER_FILE = "stage.json";
  private static final String LOCK_FILE = "lock";

  /** Has a {@link LocalObject} on a line for each complete file, and another for its upload. */
  private static final String LIST_FILE = "objects.txt";

  /** Exists once a stage's directory has an uploaded object. */
  private static final String UPLOAD_FILE = "uploaded";

  private static final String SUSPENSION_FILE = "suspended";
  private static final String DRAIN_FILE = "draining";
  private static final int HASH_BYTES = 16;

  /** A tenth of the disk, up to this size, stays free for spilling. */
  private static final long MAXIMUM_RESERVED_BYTES = 16L << 30;

  private final Path root;

  /** The scratch space that the batches of this process have reserved. */
  private final AtomicLong reservedBytes = new AtomicLong();

  /** An object that was written here. Its file may be deleted if it {@code isStored}. */
  public record LocalObject(Location location, boolean isStored) {}

  /** The generation of a stage to which the files of one directory belong. */
  public record Owner(Location table, String jobId, int stageIndex, long generation) {}

  /** Fills a new file. */
  @FunctionalInterface
  interface ContentWriter {
    void writeContent(FileChannel channel) throws IOException;
  }

  /** Uses the existing directory {@code root}. */
  public ExchangeDirectory(Path root) {
    this.root = root;
  }

  public Path getRoot() {
    return root;
  }

  /** Returns the path of an object below the root, which is also the path of its URL. */
  static String formatFilePath(Location location) {
    return "/" + computeHash(getStagePrefix(location).uri()) + "/" + computeHash(location.uri());
  }

  /** A key consists of the prefix of its stage, a hash and a name. */
  static Location getStagePrefix(Location location) {
    String uri = location.uri();
    return new Location(uri.substring(0, uri.lastIndexOf('/', uri.lastIndexOf('/') - 1)));
  }

  private static String computeHash(String text) {
    return Digests.computeSha256(text.getBytes(UTF_8)).substring(0, 2 * HASH_BYTES);
  }

  /** Returns the file of {@code range}, which may not exist. */
  public Path getFile(FileRange range) {
    return root.resolve(range.path().substring(1));
  }

  Path getFile(Location location) {
    return root.resolve(formatFilePath(location).substring(1));
  }

  /** Writes an object, or throws if the disk is nearly full or writes are suspended. */
  void writeFile(Owner owner, LocalObject object, Payload payload) throws IOException {
    if (LocalFiles.exists(root.resolve(SUSPENSION_FILE))) {
      throw new IOException("other workers cannot reach this one");
    }
    if (LocalFiles.exists(root.resolve(DRAIN_FILE))) {
      throw new IOException("this worker is draining");
    }
    writeFile(owner, object, payload.getSizeBytes(), payload::writeTo);
  }

  /** Writes a file of {@code sizeBytes}, or throws if the disk is nearly full. */
  void writeFile(Owner owner, LocalObject object, long sizeBytes, ContentWriter writer)
      throws IOException {
    File disk = root.toFile();
    if (disk.getUsableSpace() - sizeBytes
        < reservedBytes.get() + Math.min(MAXIMUM_RESERVED_BYTES, disk.getTotalSpace() / 10)) {
      throw new IOException("the disk of " + root + " is nearly full");
    }
    Path file = getFile(object.location());
    Path ownerFile = file.resolveSibling(OWNER_FILE);
    // Readers ask for an adopted copy before it is complete.
    Path partialFile = file.resolveSibling(file.getFileName() + ".partial");
    try {
      if (!LocalFiles.exists(ownerFile)) {
        Files.createDirectories(requireNonNull(file.getParent()));
        Files.write(file.resolveSibling(LOCK_FILE), new byte[0]);
        Files.move(
            Files.write(partialFile, Json.encodeValue(owner)),
            ownerFile,
            StandardCopyOption.ATOMIC_MOVE);
      }
      try (FileChannel channel =
          FileChannel.open(partialFile, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
        writer.writeContent(channel);
      }
      Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
      appendObject(object);
    } catch (IOException | RuntimeException e) {
      Files.deleteIfExists(partialFile);
      Files.deleteIfExists(file);
      throw e;
    }
  }

  private void appendObject(LocalObject object) throws IOException {
    // The first line break ends a line that a full disk has cut, which the reader skips.
    Files.writeString(
        getFile(object.location()).resolveSibling(LIST_FILE),
        "\n" + Json.MAPPER.writeValueAsString(object) + "\n",
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
  }

  /** Returns the objects that were written to the directory of a stage, oldest first. */
  public List<LocalObject> listObjects(Path stageDirectory) {
    Map<Location, LocalObject> objects = new LinkedHashMap<>();
    try {
      for (String line :
          new String(Files.readAllBytes(stageDirectory.resolve(LIST_FILE)), UTF_8)
              .lines()
              .toList()) {
        if (line.endsWith("true}") || line.endsWith("false}")) {
          LocalObject object = Json.MAPPER.readValue(line, LocalObject.class);
          objects.put(object.location(), object);
        }
      }
    } catch (NoSuchFileException e) {
      return List.of();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return List.copyOf(objects.values());
  }

  /** Returns the keys of the stored objects of the stages from which one was uploaded. */
  public Set<Location> listUploads() throws IOException {
    return listStages().values().stream()
        .filter(stageDirectory -> !Files.notExists(stageDirectory.resolve(UPLOAD_FILE)))
        .flatMap(stageDirectory -> listObjects(stageDirectory).stream())
        .filter(LocalObject::isStored)
        .map(object -> CachedCopy.getStoredLocation(object.location()))
        .collect(Collectors.toSet());
  }

  /** Returns false if the object was evicted or deleted. */
  public boolean hasFile(LocalObject object) {
    return !Files.notExists(getFile(object.location()));
  }

  /** Copies an object to the store. Returns false if its file cannot be read. */
  public boolean uploadFile(ObjectStore store, LocalObject object) {
    Payload payload;
    try {
      payload = Payload.ofFile(getFile(object.location()));
    } catch (UncheckedIOException e) {
      return false;
    }
    store.putObject(CachedCopy.getStoredLocation(object.location()), payload, WriteCondition.NONE);
    try {
      appendObject(new LocalObject(object.location(), true));
      Files.write(getFile(object.location()).resolveSibling(UPLOAD_FILE), new byte[0]);
    } catch (IOException e) {
      // Readers find the upload anyway; without the line, the worker does not report it.
      LOGGER.debug("Cannot list the upload of {}: {}", object.location(), e.toString());
    }
    return true;
  }

  /** Frees an object's space at once, although its upload's mapping lasts until it is collected. */
  public void deleteFile(LocalObject object) {
    Path file = getFile(object.location());
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      Files.delete(file);
      channel.truncate(0);
    } catch (NoSuchFileException e) {
      LOGGER.trace("{} was already deleted", object.location());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Opens a file of a stage's directory that can be locked even if the disk is full. */
  public static FileChannel openLockFile(Path stageDirectory) throws IOException {
    return FileChannel.open(stageDirectory.resolve(LOCK_FILE), StandardOpenOption.WRITE);
  }

  /** Changes the space that new files must leave free for the batches of this process. */
  public void addReservedBytes(long incrementBytes) {
    reservedBytes.addAndGet(incrementBytes);
  }

  /** Returns whether the free space covers the reservations. */
  public boolean hasReservedSpace() {
    return root.toFile().getUsableSpace() >= reservedBytes.get();
  }

  /** Makes every process of the worker write to the store from now on. */
  public void stopWrites() throws IOException {
    Files.write(root.resolve(DRAIN_FILE), new byte[0]);
  }

  /** Makes every process of the worker use the store, or its disk again. */
  public void setSuspended(boolean isSuspended) throws IOException {
    if (isSuspended) {
      Files.write(root.resolve(SUSPENSION_FILE), new byte[0]);
    } else {
      Files.deleteIfExists(root.resolve(SUSPENSION_FILE));
    }
  }

  /** Returns the directory of each stage that has files here. */
  public Map<Owner, Path> listStages() throws IOException {
    Map<Owner, Path> stages = new HashMap<>();
    try (Stream<Path> directories = Files.list(root)) {
      for (Path directory : directories.toList()) {
        if (!LocalFiles.isDirectory(directory)) {
          continue;
        }
        try {
          stages.put(
              Json.MAPPER.readValue(Files.readAllBytes(directory.resolve(OWNER_FILE)), Owner.class),
              directory);
        } catch (NoSuchFileException e) {
          LOGGER.trace("{} is being created or deleted", directory);
        }
      }
    }
    return stages;
  }
}
