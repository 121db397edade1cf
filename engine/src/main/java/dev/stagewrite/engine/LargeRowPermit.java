package dev.stagewrite.engine;

import java.util.concurrent.Semaphore;

/**
 * Limits how many threads of this process hold a row that is too large for a core's share of the
 * heap. A holder must not wait for another batch, nor take a second permit.
 */
public final class LargeRowPermit implements AutoCloseable {
  /** A row is on the heap several times, beside other buffers and garbage. */
  private static final int HEAP_FACTOR = 16;

  /** Each permit stands for the heap that a row of this size needs. */
  private static final long PERMIT_ROW_BYTES = 32 << 20;

  private static final long HEAP_ROW_BYTES = Runtime.getRuntime().maxMemory() / HEAP_FACTOR;
  private static final long THRESHOLD_BYTES =
      Math.max(1 << 20, HEAP_ROW_BYTES / Runtime.getRuntime().availableProcessors());
  private static final int PERMIT_COUNT = (int) Math.max(1, HEAP_ROW_BYTES / PERMIT_ROW_BYTES);
  private static final Semaphore PERMITS = new Semaphore(PERMIT_COUNT, /* fair= */ true);

  private int count;

  /** Waits for the permit, unless this has it or a row of {@code sizeBytes} needs none. */
  public void acquireIfLarge(long sizeBytes) {
    if (count == 0 && sizeBytes > THRESHOLD_BYTES) {
      count = (int) Math.min(PERMIT_COUNT, 1 + (sizeBytes - 1) / PERMIT_ROW_BYTES);
      PERMITS.acquireUninterruptibly(count);
    }
  }

  public boolean isHeld() {
    return count > 0;
  }

  /** Releases the permit, which can then be acquired again. */
  @Override
  public void close() {
    if (count > 0) {
      PERMITS.release(count);
      count = 0;
    }
  }
}
