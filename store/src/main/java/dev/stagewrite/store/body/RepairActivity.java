package dev.stagewrite.store.body;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Remembers whether this node has just copied bodies from its peers. It is then slower than they
 * are, or was absent, and has no bandwidth to forward uploads. Thread-safe.
 */
public final class RepairActivity {
  /** Spans the time until the next upload that drops this replica is committed. */
  private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private volatile long copiedAtNanos = System.nanoTime() - MEMORY_NANOS;

  private final AtomicLong pendingBytes = new AtomicLong();

  void addPendingBytes(long incrementBytes) {
    pendingBytes.addAndGet(incrementBytes);
  }

  /** Returns the size of the bodies in the running rounds of copies. */
  public long getPendingBytes() {
    return pendingBytes.get();
  }

  void recordCopy() {
    copiedAtNanos = System.nanoTime();
  }

  public boolean isRepairing() {
    return System.nanoTime() - copiedAtNanos < MEMORY_NANOS;
  }
}
