package dev.stagewrite.engine;

import dev.stagewrite.core.storage.LocalFiles;
import dev.stagewrite.core.storage.RangeSink;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A local file for fetched input. It lies in memory while the process's budget allows, and on disk
 * otherwise. A closed memory file is kept for half a minute and overwritten by the next fetch,
 * which saves allocating and zeroing its pages (journal/input-fetch.md).
 */
public final class ScratchFile implements AutoCloseable {
  private static final long MEMORY_BUDGET_BYTES = MemoryBudget.FETCHED_BYTES;
  private static final long SMALL_FILE_BYTES = 1 << 20;

  /** Lets the small batches at the end of a job reuse the files of its large ones. */
  private static final int MAXIMUM_OVERSIZE_FACTOR = 8;

  private static final Optional<Path> MEMORY_ROOT = ScratchSpace.findMemoryRoot();
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);
  private static final Executor EXPIRY_EXECUTOR =
      CompletableFuture.delayedExecutor(IDLE_TIMEOUT.toSeconds(), TimeUnit.SECONDS, Runnable::run);

  /** The reusable files, the most recently closed first. Its monitor guards all mutable state. */
  private static final Deque<ScratchFile> IDLE_FILES = new ArrayDeque<>();

  private static long memoryBytes;
  private static boolean isExpiryScheduled;
  private static boolean isShuttingDown;

  static {
    try {
      Runtime.getRuntime()
          .addShutdownHook(new Thread(ScratchFile::stopReuse, "stagewrite-scratch-cleanup"));
    } catch (IllegalStateException e) {
      isShuttingDown = true;
    }
  }

  private final ScratchSpace space;
  private final Path path;
  private final boolean isInMemory;
  private long sizeBytes;
  private long closeNanos;
  private ByteBuffer mapping = ByteBuffer.allocate(0);

  private ScratchFile(Path root, boolean isInMemory) throws IOException {
    this.isInMemory = isInMemory;
    space = ScratchSpace.open(root);
    try {
      path = space.createInputFile();
    } catch (IOException e) {
      space.close();
      throw e;
    }
  }

  /**
   * Returns a memory file that may hold {@code sizeBytes} and may have old content, if there is
   * room.
   */
  public static Optional<ScratchFile> allocateInMemory(long sizeBytes) throws IOException {
    if (MEMORY_ROOT.isEmpty()) {
      return Optional.empty();
    }
    synchronized (IDLE_FILES) {
      ScratchFile file = findIdleFile(sizeBytes);
      long growthBytes = Math.max(0, sizeBytes - (file == null ? 0 : file.sizeBytes));
      for (Iterator<ScratchFile> oldest = IDLE_FILES.descendingIterator();
          !hasRoom(growthBytes); ) {
        if (!oldest.hasNext()) {
          return Optional.empty();
        }
        ScratchFile idle = oldest.next();
        if (!idle.equals(file)) {
          oldest.remove();
          idle.deleteFile();
        }
      }
      if (file == null) {
        file = new ScratchFile(MEMORY_ROOT.get(), true);
      } else {
        IDLE_FILES.remove(file);
      }
      file.sizeBytes += growthBytes;
      memoryBytes += growthBytes;
      return Optional.of(file);
    }
  }

  /** Returns the smallest idle file that needs no new page, or else the one that needs fewest. */
  private static @Nullable ScratchFile findIdleFile(long sizeBytes) {
    return IDLE_FILES.stream()
        .filter(idle -> idle.sizeBytes <= MAXIMUM_OVERSIZE_FACTOR * sizeBytes + SMALL_FILE_BYTES)
        .min(
            Comparator.<ScratchFile, Boolean>comparing(idle -> idle.sizeBytes < sizeBytes)
                .thenComparingLong(idle -> Math.abs(idle.sizeBytes - sizeBytes)))
        .orElse(null);
  }

  /** Half of the free space is left to other processes. */
  private static boolean hasRoom(long growthBytes) {
    return growthBytes == 0
        || (memoryBytes + growthBytes <= MEMORY_BUDGET_BYTES
            && growthBytes <= MEMORY_ROOT.orElseThrow().toFile().getUsableSpace() / 2);
  }

  /** Returns an empty file below {@code root}, or fails if {@code sizeBytes} do not fit there. */
  public static ScratchFile allocateOnDisk(Path root, long sizeBytes) throws IOException {
    ScratchFile file = new ScratchFile(root, false);
    long freeBytes = file.path.toFile().getUsableSpace();
    if (sizeBytes > freeBytes) {
      file.deleteFile();
      throw new IOException(
          "No space left on device: they need "
              + sizeBytes
              + " bytes, and "
              + freeBytes
              + " are free");
    }
    return file;
  }

  public Path getPath() {
    return path;
  }

  /** Returns the mapped prefix of the file, which is empty unless the file was reused. */
  public ByteBuffer getMapping() {
    return mapping.asReadOnlyBuffer();
  }

  public FileChannel openChannel() throws IOException {
    return FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE);
  }

  /**
   * Returns a thread-safe sink. It overwrites old content through a mapping, because concurrent
   * writes to one file spin on its inode lock. New pages go through {@code channel}, which reports
   * a full file system as an error where a mapping would fault.
   */
  public RangeSink createSink(FileChannel channel) throws IOException {
    if (Math.min(channel.size(), Integer.MAX_VALUE)
        > mapping.capacity() * 9L / 8 + SMALL_FILE_BYTES) {
      mapping =
          channel.map(
              FileChannel.MapMode.READ_WRITE, 0, Math.min(channel.size(), Integer.MAX_VALUE));
    }
    ByteBuffer oldContent = mapping;
    RangeSink channelSink = RangeSink.of(channel);
    return (position, data) -> {
      if (position + data.remaining() <= oldContent.capacity()) {
        oldContent.slice((int) position, data.remaining()).put(data);
      } else {
        channelSink.write(position, data);
      }
    };
  }

  /** Deletes the file, instead of keeping it for reuse. */
  public void deleteFile() {
    synchronized (IDLE_FILES) {
      memoryBytes -= sizeBytes;
    }
    try (space) {
      // A mapping lasts until it is garbage collected, and would keep the pages of a deleted file.
      if (mapping.capacity() > 0 && LocalFiles.exists(path)) {
        Files.write(path, new byte[0]);
      }
      Files.deleteIfExists(path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    synchronized (IDLE_FILES) {
      if (!isInMemory || isShuttingDown) {
        deleteFile();
        return;
      }
      closeNanos = System.nanoTime();
      IDLE_FILES.addFirst(this);
      if (!isExpiryScheduled) {
        isExpiryScheduled = true;
        EXPIRY_EXECUTOR.execute(ScratchFile::deleteExpiredFiles);
      }
    }
  }

  /**
   * Files in use are left to their owners, because a worker finishes its batches during shutdown.
   */
  private static void stopReuse() {
    synchronized (IDLE_FILES) {
      isShuttingDown = true;
      IDLE_FILES.forEach(ScratchFile::deleteFile);
      IDLE_FILES.clear();
    }
  }

  private static void deleteExpiredFiles() {
    synchronized (IDLE_FILES) {
      while (!IDLE_FILES.isEmpty()
          && System.nanoTime() - IDLE_FILES.getLast().closeNanos > IDLE_TIMEOUT.toNanos()) {
        IDLE_FILES.removeLast().deleteFile();
      }
      isExpiryScheduled = !IDLE_FILES.isEmpty();
      if (isExpiryScheduled) {
        EXPIRY_EXECUTOR.execute(ScratchFile::deleteExpiredFiles);
      }
    }
  }
}
