package dev.stagewrite.store.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.peer.Topology;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** A node's locked data directory. */
public final class DataDirectory implements AutoCloseable {
  private static final int FORMAT_VERSION = 1;
  private static final String FORMAT_FILE = "format";
  private final Path root;
  private final int nodeIndex;
  private final long reservedBytes;
  private final FileChannel lockChannel;
  private final FileStore fileStore;

  /** Locks and checks {@code root}, or formats it if it holds no store. */
  public DataDirectory(Path root, Topology topology, long reservedBytes) throws IOException {
    this.root = DurableFiles.createDirectory(root.toAbsolutePath());
    this.nodeIndex = topology.nodeIndex();
    this.reservedBytes = reservedBytes;
    fileStore = Files.getFileStore(root);
    lockChannel =
        FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (lockChannel.tryLock() == null) {
        throw new IOException("data directory " + root + " is in use by another process");
      }
      checkFormat(
          "stagewrite-store version="
              + FORMAT_VERSION
              + " nodeCount="
              + topology.getNodeCount()
              + " nodeIndex="
              + nodeIndex);
    } catch (IOException | RuntimeException e) {
      lockChannel.close();
      throw e;
    }
  }

  private void checkFormat(String expected) throws IOException {
    Path file = root.resolve(FORMAT_FILE);
    if (Files.exists(file)) {
      String actual = new String(Files.readAllBytes(file), UTF_8).strip();
      if (!actual.equals(expected)) {
        throw new IOException(
            "data directory "
                + root
                + " has the format '"
                + actual
                + "', but this node needs '"
                + expected
                + "'");
      }
    } else if (Files.exists(root.resolve("groups"))) {
      throw new IOException(
          "data directory " + root + " holds data but no '" + FORMAT_FILE + "' file");
    } else {
      Path temporary = Files.writeString(root.resolve(FORMAT_FILE + ".partial"), expected + "\n");
      DurableFiles.syncPath(temporary);
      DurableFiles.movePath(temporary, file);
    }
  }

  public Path getRoot() {
    return root;
  }

  public Path getGroupDirectory(int groupIndex) {
    return root.resolve("groups").resolve(Integer.toString(groupIndex));
  }

  /**
   * Throws a 507 failure unless {@code sizeBytes} fit above the reserve, which keeps elections,
   * reads and deletes working.
   */
  public void requireSpace(long sizeBytes) {
    long freeBytes = getFreeBytes();
    if (freeBytes - sizeBytes < reservedBytes) {
      throw Failures.createDiskFull(
          "the disk of store node "
              + nodeIndex
              + " is full: "
              + freeBytes
              + " bytes are free, the write needs "
              + sizeBytes
              + " and "
              + reservedBytes
              + " are reserved");
    }
  }

  /** Returns whether the reserve is free. */
  public boolean hasSpace() {
    return hasFreeBytes(reservedBytes);
  }

  /** Returns whether {@code sizeBytes} are free; false if the file system cannot be queried. */
  public boolean hasFreeBytes(long sizeBytes) {
    try {
      return getFreeBytes() >= sizeBytes;
    } catch (UncheckedIOException e) {
      return false;
    }
  }

  private long getFreeBytes() {
    try {
      return fileStore.getUsableSpace();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }
}
