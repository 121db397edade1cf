package dev.stagewrite.store.state;

import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.disk.DamagedFileException;
import dev.stagewrite.store.disk.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Checkpoint;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;

/**
 * A RocksDB instance that may be closed while other threads use it. It is a disposable copy: every
 * start rebuilds it from a snapshot and the Raft log.
 */
public final class Database implements AutoCloseable {
  // A snapshot flushes the write buffer while applies wait, so the buffer is small.
  private static final long WRITE_BUFFER_BYTES = 16L << 20;
  private static final double WRITE_BUFFER_BLOOM_RATIO = 0.01;
  private static final int BLOOM_BITS_PER_KEY = 10;

  /** Work on the open database. */
  interface Action<T> {
    T run(RocksDB database) throws RocksDBException;
  }

  private final ReentrantReadWriteLock lock = new ReentrantReadWriteLock();
  private final BloomFilter filter = new BloomFilter(BLOOM_BITS_PER_KEY);
  private final Options options =
      new Options()
          .setCreateIfMissing(true)
          .setWriteBufferSize(WRITE_BUFFER_BYTES)
          .setMaxWriteBufferNumber(4)
          .setMemtableWholeKeyFiltering(true)
          .setMemtablePrefixBloomSizeRatio(WRITE_BUFFER_BLOOM_RATIO)
          .setCompressionType(CompressionType.LZ4_COMPRESSION)
          .setAvoidFlushDuringShutdown(true)
          .setAllowFAllocate(false)
          .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
          .setTableFormatConfig(new BlockBasedTableConfig().setFilterPolicy(filter));
  private final Consumer<Throwable> failureHandler;
  private final RocksDB database;
  private boolean closed;

  /**
   * Loads RocksDB from a copy in {@code directory}; a temporary file would be leaked by every
   * crash.
   */
  public static void loadLibrary(Path directory) throws IOException {
    NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
    RocksDB.loadLibrary();
  }

  /** Replaces {@code directory} with a copy of {@code checkpoint}, or with an empty database. */
  public Database(Path directory, @Nullable Path checkpoint, Consumer<Throwable> failureHandler)
      throws IOException {
    this.failureHandler = failureHandler;
    try {
      DurableFiles.deleteTree(directory);
      // Fails if the directory remains: the log must never be replayed on a later state.
      Files.createDirectory(directory);
      for (Path file :
          checkpoint == null ? List.<Path>of() : DurableFiles.listDirectory(checkpoint)) {
        Path copy = directory.resolve(file.getFileName());
        if (file.toString().endsWith(".sst")) {
          Files.createLink(copy, file);
        } else {
          Files.copy(file, copy);
        }
      }
      database = RocksDB.open(options.setCreateIfMissing(checkpoint == null), directory.toString());
    } catch (IOException | RocksDBException e) {
      options.close();
      filter.close();
      throw new IOException("cannot open the database in " + directory + ": " + e, e);
    }
  }

  /** Runs {@code action}, and reports a storage failure to the handler as well as the caller. */
  <T> T runAction(Action<T> action) {
    lock.readLock().lock();
    try {
      if (closed) {
        throw Failures.createUnavailable("the replica's database is closed");
      }
      return action.run(database);
    } catch (RocksDBException e) {
      failureHandler.accept(e);
      throw Failures.convertFailure(e);
    } finally {
      lock.readLock().unlock();
    }
  }

  /**
   * Rewrites the table files without deleted values, if the remaining ones take at most {@code
   * limitBytes} and three quarters of the files.
   */
  public void compactFiles(long limitBytes) {
    runAction(
        open -> {
          try (FlushOptions flush = new FlushOptions().setWaitForFlush(true)) {
            open.flush(flush);
          }
          long remainingBytes = Math.min(limitBytes, getTableFileBytes() / 4 * 3);
          try (RocksIterator iterator = open.newIterator()) {
            for (iterator.seekToFirst();
                iterator.isValid() && remainingBytes > 0;
                iterator.next()) {
              remainingBytes -= (long) iterator.key().length + iterator.value().length;
            }
            iterator.status();
          }
          if (remainingBytes > 0) {
            open.compactRange();
          }
          return true;
        });
  }

  /** Returns the size of the table files, which lack the content of the write buffer. */
  public long getTableFileBytes() {
    return runAction(open -> open.getLongProperty("rocksdb.live-sst-files-size"));
  }

  /** Writes a durable copy, mostly of hard links, to a directory that does not exist yet. */
  public void writeCheckpoint(Path directory) {
    runAction(
        open -> {
          try (Checkpoint checkpoint = Checkpoint.create(open)) {
            checkpoint.createCheckpoint(directory.toString());
          }
          return true;
        });
  }

  /**
   * Throws unless the MANIFEST of a checkpoint names exactly the table files beside it. RocksDB
   * takes a truncated MANIFEST for a crash, and silently opens an earlier state.
   */
  public static void verifyCheckpoint(Path directory, boolean readsBlocks) throws IOException {
    List<Path> files = DurableFiles.listDirectory(directory);
    requireManifest(directory, files);
    try (Options readOptions = new Options().setMaxFileOpeningThreads(1);
        RocksDB checkpoint = RocksDB.openReadOnly(readOptions, directory.toString())) {
      Set<Path> expected =
          checkpoint.getLiveFilesMetaData().stream()
              .map(file -> Path.of(file.fileName()).getFileName())
              .collect(Collectors.toSet());
      Set<Path> actual =
          files.stream()
              .map(Path::getFileName)
              .filter(name -> name.toString().endsWith(".sst"))
              .collect(Collectors.toSet());
      if (!actual.equals(expected)) {
        throw new DamagedFileException(
            "the checkpoint in %s has the table files %s, but its MANIFEST names %s"
                .formatted(directory, actual, expected));
      }
      if (readsBlocks) {
        checkpoint.verifyChecksum();
      }
    } catch (RocksDBException e) {
      if (e.getStatus() != null && e.getStatus().getCode() == Status.Code.Corruption) {
        throw new DamagedFileException("the checkpoint in " + directory + " is damaged: " + e);
      }
      throw new IOException("cannot read the checkpoint in " + directory + ": " + e, e);
    }
  }

  /** RocksDB reports a missing CURRENT or MANIFEST as an I/O error, which proves no damage. */
  private static void requireManifest(Path directory, List<Path> files) throws IOException {
    Path current = directory.resolve("CURRENT");
    if (!files.contains(current)) {
      throw new DamagedFileException("the checkpoint in " + directory + " has no file CURRENT");
    }
    String manifest = Files.readString(current, StandardCharsets.ISO_8859_1).strip();
    if (files.stream().noneMatch(file -> String.valueOf(file.getFileName()).equals(manifest))) {
      throw new DamagedFileException(
          "the checkpoint in " + directory + " lacks the MANIFEST that its file CURRENT names");
    }
  }

  /** Reads every block and throws if a checksum is wrong. */
  public void verifyChecksums() {
    runAction(
        open -> {
          open.verifyChecksum();
          return true;
        });
  }

  @Override
  public void close() {
    lock.writeLock().lock();
    try {
      closed = true;
      database.close();
      options.close();
      filter.close();
    } finally {
      lock.writeLock().unlock();
    }
  }
}
