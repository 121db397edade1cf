package dev.stagewrite.engine;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * The engine memory of one process, in equal shares, which the reservations never exceed. A batch
 * computes in one share. After it ran out of memory it can reserve those of all slots, but never
 * the spare one, in which other jobs keep running. Thread-safe.
 */
public final class MemoryPool {
  private static final long POLL_INTERVAL_MILLIS = 50;

  private final int slotCount;
  private final Semaphore freeShares;

  /** Two batches that each wait for several shares could block each other. */
  private final Semaphore largeReservations = new Semaphore(1, true);

  /** Memory that a batch may use until it closes the reservation. */
  public final class Reservation implements AutoCloseable {
    private final int heldCount;
    private final int idleCount;
    private final boolean isLarge;

    private Reservation(int heldCount, boolean isLarge) {
      this.heldCount = heldCount;
      this.idleCount =
          Math.max(0, freeShares.availablePermits() - (countShares(slotCount) - slotCount));
      this.isLarge = isLarge;
    }

    /** Returns the memory limit, as a multiple of a slot's. */
    public int getShareCount() {
      return heldCount;
    }

    /** Returns the number of slots in which no other batch was computing. */
    public int getAvailableSlotCount() {
      return heldCount + idleCount;
    }

    @Override
    public void close() {
      freeShares.release(heldCount);
      if (isLarge) {
        largeReservations.release();
      }
    }
  }

  /** Creates the pool of a process that computes {@code slotCount} batches at once. */
  public MemoryPool(int slotCount) {
    this.slotCount = slotCount;
    this.freeShares = new Semaphore(countShares(slotCount), true);
  }

  /** Returns one share for each slot, and a spare one unless no batch can run beside another. */
  public static int countShares(int slotCount) {
    return slotCount > 1 ? slotCount + 1 : 1;
  }

  /** Waits for one share. {@code checkCancellation} runs meanwhile and may throw. */
  public Reservation reserveShare(Runnable checkCancellation) {
    acquirePermits(freeShares, 1, checkCancellation);
    return new Reservation(1, false);
  }

  /** Waits for the shares of half of the slots, and also takes those that are free. */
  public Reservation reserveMaximum(Runnable checkCancellation) {
    int heldCount = (slotCount + 1) / 2;
    acquirePermits(largeReservations, 1, checkCancellation);
    try {
      acquirePermits(freeShares, heldCount, checkCancellation);
    } catch (RuntimeException e) {
      largeReservations.release();
      throw e;
    }
    while (heldCount < slotCount && freeShares.tryAcquire()) {
      heldCount++;
    }
    return new Reservation(heldCount, true);
  }

  /** Returns the heap in which one batch encodes its output. */
  public long getEncoderHeapBytes() {
    return MemoryBudget.ENCODER_HEAP_BYTES / slotCount;
  }

  private static void acquirePermits(Semaphore semaphore, int count, Runnable checkCancellation) {
    try {
      // A long wait would lose its position in the queue at each timeout, so permits are taken
      // singly.
      for (int acquiredCount = 0; acquiredCount < count; acquiredCount++) {
        try {
          while (!semaphore.tryAcquire(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)) {
            checkCancellation.run();
          }
        } catch (InterruptedException | RuntimeException e) {
          semaphore.release(acquiredCount);
          throw e;
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StagewriteException(ErrorCode.FAILURE, "Interrupted while waiting for memory", e);
    }
  }
}
