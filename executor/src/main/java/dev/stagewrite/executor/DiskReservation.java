package dev.stagewrite.executor;

import dev.stagewrite.core.maintenance.ExchangeEvictor;
import dev.stagewrite.core.table.Environment;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Scratch space on a worker's disk that its exchange data must leave free, until it is closed.
 * Thread-safe.
 */
final class DiskReservation implements AutoCloseable {
  /** The errors of the file system, of {@code ScratchFile} and of DuckDB's spill limit. */
  private static final Pattern FULL_DISK_PATTERN =
      Pattern.compile("No space left on device|Disk quota exceeded|max_temp_directory_size");

  private final @Nullable ExchangeEvictor evictor;
  private long reservedBytes;

  /** Starts with no space. It has no effect in a process that keeps no exchange data. */
  DiskReservation(Environment environment) {
    evictor =
        environment
            .exchange()
            .findDirectory()
            .map(directory -> new ExchangeEvictor(environment, directory))
            .orElse(null);
  }

  /** Raises the reservation to {@code sizeBytes}, and evicts exchange data until all fit. */
  void reserveBytes(long sizeBytes) {
    if (evictor != null) {
      synchronized (this) {
        evictor.directory().addReservedBytes(Math.max(0, sizeBytes - reservedBytes));
        reservedBytes = Math.max(reservedBytes, sizeBytes);
      }
      evictor.evictObjects();
    }
  }

  /**
   * Reserves the whole disk if {@code failure} is for lack of space, and returns whether the failed
   * step should run again.
   */
  boolean reserveDiskAfter(RuntimeException failure) {
    if (evictor == null
        || !FULL_DISK_PATTERN.matcher(String.valueOf(failure.getMessage())).find()) {
      return false;
    }
    reserveBytes(evictor.directory().getRoot().toFile().getTotalSpace());
    return true;
  }

  @Override
  public synchronized void close() {
    if (evictor != null) {
      evictor.directory().addReservedBytes(-reservedBytes);
      reservedBytes = 0;
    }
  }
}
