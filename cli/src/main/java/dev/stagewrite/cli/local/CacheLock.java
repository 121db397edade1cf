package dev.stagewrite.cli.local;

import dev.stagewrite.engine.ScratchDirectory;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** Protects a startup cache, from which a running node starts its child processes. */
public final class CacheLock {
  /** The garbage collector would close an unreferenced channel, which releases its lock. */
  private static @Nullable FileChannel ownCache;

  private CacheLock() {}

  /** Keeps the cache that this process was started from until the process ends. */
  public static void retainOwnCache() {
    String directory = System.getProperty(JvmOptions.SNAPPY_DIRECTORY_PROPERTY);
    if (directory != null) {
      try {
        ownCache = FileChannel.open(Path.of(directory, "arguments"));
        ownCache.lock(0, Long.MAX_VALUE, /* shared= */ true);
      } catch (IOException e) {
        // The cache is being prepared, or the directory is not a cache.
        ownCache = null;
      }
    }
  }

  /** Deletes a cache unless a process {@linkplain #retainOwnCache retains} it. */
  public static void deleteUnusedCache(Path directory) throws IOException {
    try (FileChannel arguments =
        FileChannel.open(directory.resolve("arguments"), StandardOpenOption.WRITE)) {
      if (arguments.tryLock() == null) {
        return;
      }
    } catch (NoSuchFileException e) {
      // No process starts from an unfinished cache.
    }
    ScratchDirectory.deleteRecursively(directory);
  }
}
