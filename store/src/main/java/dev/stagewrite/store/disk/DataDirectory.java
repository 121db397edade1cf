package dev.stagewrite.store.disk;

import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.peer.StoreIdentity;
import dev.stagewrite.store.peer.Topology;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicLong;

/** A node's locked data directory. */
public final class DataDirectory implements AutoCloseable {
  /** The part of the reserve that only elections, snapshots and deletes may use. */
  private static final long MINIMUM_FREE_BYTES = 64L << 20;

  private final Path root;
  private final int nodeIndex;
  private final long reservedBytes;
  private final FileChannel lockChannel;
  private final FileStore fileStore;
  private final FormatFile formatFile;

  /** The bytes that bodies in progress have been granted and have yet to write. */
  private final AtomicLong allocatedBytes = new AtomicLong();

  private volatile StoreIdentity identity;

  /** Locks and checks {@code root}, or formats it if it holds no store. */
  public DataDirectory(Path root, Topology topology, long reservedBytes) throws IOException {
    this.root = DurableFiles.createDirectory(root.toAbsolutePath());
    this.nodeIndex = topology.nodeIndex();
    this.reservedBytes = reservedBytes;
    formatFile = new FormatFile(this.root, topology);
    fileStore = Files.getFileStore(root);
    lockChannel =
        FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (lockChannel.tryLock() == null) {
        throw new IOException("data directory " + root + " is in use by another process");
      }
      identity = formatFile.loadIdentity();
    } catch (IOException | RuntimeException e) {
      lockChannel.close();
      throw e;
    }
  }

  public StoreIdentity getIdentity() {
    return identity;
  }

  /** Returns whether the store has an id, which implies that no node runs release 0.1.0. */
  public boolean hasStoreId() {
    return !identity.secret().isEmpty();
  }

  public void saveIdentity(StoreIdentity newIdentity) throws IOException {
    formatFile.saveIdentity(newIdentity);
    identity = newIdentity;
  }

  public Path getRoot() {
    return root;
  }

  public Path getGroupDirectory(int groupIndex) {
    return formatFile.getGroupDirectory(groupIndex);
  }

  /**
   * Throws a 507 failure unless {@code sizeBytes} fit above the reserve, which keeps elections,
   * reads and deletes working.
   */
  public void requireSpace(long sizeBytes) {
    requireSpace(sizeBytes, false);
  }

  /** With {@code usesReserve}, the write may take all but the last part of the reserve. */
  public void requireSpace(long sizeBytes, boolean usesReserve) {
    requireUnallocatedSpace(sizeBytes, usesReserve, allocatedBytes.get());
  }

  /** Like {@link #requireSpace}, and withholds the bytes from other writes until their release. */
  public void allocateSpace(long sizeBytes, boolean usesReserve) {
    long otherBytes;
    do {
      otherBytes = allocatedBytes.get();
      requireUnallocatedSpace(sizeBytes, usesReserve, otherBytes);
    } while (!allocatedBytes.compareAndSet(otherBytes, otherBytes + sizeBytes));
  }

  /** Ends the allocation of bytes that have been written or never will be. */
  public void releaseSpace(long sizeBytes) {
    allocatedBytes.addAndGet(-sizeBytes);
  }

  /** Returns how many bytes compactions may write; not positive if the disk is too full. */
  public long getCompactionBytes() {
    return getFreeBytes() - allocatedBytes.get() - MINIMUM_FREE_BYTES;
  }

  private void requireUnallocatedSpace(long sizeBytes, boolean usesReserve, long otherBytes) {
    long requiredBytes = usesReserve ? Math.min(reservedBytes, MINIMUM_FREE_BYTES) : reservedBytes;
    long freeBytes = getFreeBytes() - otherBytes;
    if (freeBytes - sizeBytes < requiredBytes) {
      throw Failures.createDiskFull(
          "the disk of store node "
              + nodeIndex
              + " is full: "
              + freeBytes
              + " bytes are free, the write needs "
              + sizeBytes
              + " and "
              + requiredBytes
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
      return getFreeBytes() - allocatedBytes.get() >= sizeBytes;
    } catch (UncheckedIOException e) {
      return false;
    }
  }

  public long getFreeBytes() {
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
