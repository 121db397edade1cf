package dev.stagewrite.store.replication;

import dev.stagewrite.store.disk.DataDirectory;
import dev.stagewrite.store.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.nio.file.FileStore;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttributeView;
import java.nio.file.attribute.FileStoreAttributeView;
import org.jspecify.annotations.Nullable;

/** Reports the free space of a disk of a given capacity that holds only one data directory. */
final class FixedFileStore extends FileStore {
  private final Path root;
  private volatile long capacityBytes;

  private FixedFileStore(Path root) {
    this.root = root;
  }

  /** Replaces the file store of {@code directory} by one whose capacity is 0. */
  static FixedFileStore install(DataDirectory directory) throws ReflectiveOperationException {
    FixedFileStore store = new FixedFileStore(directory.getRoot());
    Field field = DataDirectory.class.getDeclaredField("fileStore");
    field.setAccessible(true);
    field.set(directory, store);
    return store;
  }

  void setCapacity(long sizeBytes) {
    capacityBytes = sizeBytes;
  }

  @Override
  public long getUsableSpace() {
    try {
      return Math.max(0, capacityBytes - DurableFiles.measureTree(root));
    } catch (IOException | UncheckedIOException e) {
      // The node has deleted a file during the measurement.
      return 0;
    }
  }

  @Override
  public long getUnallocatedSpace() {
    return getUsableSpace();
  }

  @Override
  public long getTotalSpace() {
    return capacityBytes;
  }

  @Override
  public String name() {
    return root.toString();
  }

  @Override
  public String type() {
    return "fixed";
  }

  @Override
  public boolean isReadOnly() {
    return false;
  }

  @Override
  public boolean supportsFileAttributeView(Class<? extends FileAttributeView> type) {
    return false;
  }

  @Override
  public boolean supportsFileAttributeView(String name) {
    return false;
  }

  @Override
  public <V extends FileStoreAttributeView> @Nullable V getFileStoreAttributeView(Class<V> type) {
    return null;
  }

  @Override
  public Object getAttribute(String attribute) {
    throw new UnsupportedOperationException("attribute=" + attribute + " is not supported");
  }
}
