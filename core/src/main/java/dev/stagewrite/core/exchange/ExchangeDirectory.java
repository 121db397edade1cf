package dev.stagewrite.core.exchange;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.Digests;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The exchange objects on a worker's disk, in one directory for each generation of a stage. Several
 * processes may use it at once. Nothing is synced, because no file outlives the worker.
 */
public record ExchangeDirectory(Path root) {
  private static final String OWNER_FILE = "stage.json";
  private static final int HASH_BYTES = 16;

  /** A tenth of the disk, up to this size, stays free for spilling. */
  private static final long MAXIMUM_RESERVED_BYTES = 16L << 30;

  /** The generation of a stage to which the files of one directory belong. */
  public record Owner(Location table, String jobId, int stageIndex, long generation) {}

  /** Fills a new file. */
  @FunctionalInterface
  interface ContentWriter {
    void writeContent(FileChannel channel) throws IOException;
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
  void writeFile(Owner owner, Location location, Payload payload) throws IOException {
    if (Files.exists(getSuspensionFile())) {
      throw new IOException("other workers cannot reach this one");
    }
    writeFile(owner, location, payload.getSizeBytes(), payload::writeTo);
  }

  /** Writes a file of {@code sizeBytes}, or throws if the disk is nearly full. */
  void writeFile(Owner owner, Location location, long sizeBytes, ContentWriter writer)
      throws IOException {
    File disk = root.toFile();
    if (disk.getUsableSpace() - sizeBytes
        < Math.min(MAXIMUM_RESERVED_BYTES, disk.getTotalSpace() / 10)) {
      throw new IOException("the disk of " + root + " is nearly full");
    }
    Path file = getFile(location);
    Path ownerFile = file.resolveSibling(OWNER_FILE);
    try {
      if (!Files.exists(ownerFile)) {
        Files.createDirectories(requireNonNull(file.getParent()));
        Files.move(
            Files.write(file, Json.encodeValue(owner)), ownerFile, StandardCopyOption.ATOMIC_MOVE);
      }
      try (FileChannel channel =
          FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
        writer.writeContent(channel);
      }
    } catch (IOException | RuntimeException e) {
      Files.deleteIfExists(file);
      throw e;
    }
  }

  /** Makes every process of the worker use the store, or its disk again. */
  public void setSuspended(boolean isSuspended) throws IOException {
    if (isSuspended) {
      Files.write(getSuspensionFile(), new byte[0]);
    } else {
      Files.deleteIfExists(getSuspensionFile());
    }
  }

  private Path getSuspensionFile() {
    return root.resolve("suspended");
  }

  /** Returns the directory of each stage that has files here. */
  public Map<Owner, Path> listStages() throws IOException {
    Map<Owner, Path> stages = new HashMap<>();
    try (Stream<Path> directories = Files.list(root)) {
      for (Path directory : directories.toList()) {
        if (Files.exists(directory.resolve(OWNER_FILE))) {
          stages.put(
              Json.MAPPER.readValue(directory.resolve(OWNER_FILE).toFile(), Owner.class),
              directory);
        }
      }
    }
    return stages;
  }
}
