package dev.stagewrite.planner.source;

import dev.stagewrite.engine.MemoryBudget;
import java.util.concurrent.Semaphore;

/** Limits the total stored size of the footers that are being read and decoded. Thread-safe. */
final class FooterBudget {
  /** A decoded footer takes about ten times its stored size, so this is an eighth of the heap. */
  static final FooterBudget SHARED =
      new FooterBudget((int) Math.min(Integer.MAX_VALUE, MemoryBudget.FOOTER_HEAP_BYTES));

  private final int limitBytes;
  private final Semaphore freeBytes;

  FooterBudget(int limitBytes) {
    this.limitBytes = limitBytes;
    // A fair semaphore would start only one read for each thread wake-up
    // (journal/planning-time.md).
    freeBytes = new Semaphore(limitBytes);
  }

  Reservation createReservation() {
    return new Reservation();
  }

  /** The bytes of one footer, for one thread. */
  final class Reservation implements AutoCloseable {
    private int heldBytes;

    /** Blocks until it holds {@code sizeBytes}, or the whole budget if that is less. */
    void reserveBytes(int sizeBytes) {
      int neededBytes = Math.min(sizeBytes, limitBytes);
      if (neededBytes > heldBytes) {
        // Threads that kept their bytes while waiting for more would deadlock.
        freeBytes.release(heldBytes);
        freeBytes.acquireUninterruptibly(neededBytes);
        heldBytes = neededBytes;
      }
    }

    @Override
    public void close() {
      freeBytes.release(heldBytes);
    }
  }
}
