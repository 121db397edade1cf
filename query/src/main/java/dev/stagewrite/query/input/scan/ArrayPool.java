package dev.stagewrite.query.input.scan;

import java.lang.ref.SoftReference;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Reuses large byte arrays, and limits their total size. The garbage collector may reclaim the idle
 * ones. Thread-safe.
 */
final class ArrayPool {
  private static final int MAXIMUM_LENGTH = 1 << 30;

  private final long limitBytes;

  /** The most recently released first. */
  private final Deque<IdleArray> idleArrays = new ArrayDeque<>();

  private long idleBytes;
  private long acquiredBytes;

  private record IdleArray(SoftReference<byte[]> reference, int length) {}

  ArrayPool(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Returns an array with arbitrary content, or null if that would exceed the limit. */
  byte @Nullable [] acquireArray(long minimumLength) {
    // The next page of a column has nearly the same size, and should fit too.
    long length = minimumLength + minimumLength / 32;
    synchronized (this) {
      byte[] array = removeIdleArray(minimumLength);
      if (array != null) {
        acquiredBytes += array.length;
        return array;
      }
      if (length > Math.min(MAXIMUM_LENGTH, limitBytes - acquiredBytes)) {
        return null;
      }
      acquiredBytes += length;
      while (acquiredBytes + idleBytes > limitBytes) {
        idleBytes -= idleArrays.removeLast().length();
      }
    }
    return new byte[(int) length];
  }

  private byte @Nullable [] removeIdleArray(long minimumLength) {
    for (Iterator<IdleArray> iterator = idleArrays.iterator(); iterator.hasNext(); ) {
      IdleArray idle = iterator.next();
      if (idle.length() >= minimumLength && idle.length() <= minimumLength + minimumLength / 4) {
        iterator.remove();
        idleBytes -= idle.length();
        return idle.reference().get();
      }
    }
    return null;
  }

  synchronized void releaseArray(byte[] array) {
    acquiredBytes -= array.length;
    idleBytes += array.length;
    idleArrays.addFirst(new IdleArray(new SoftReference<>(array), array.length));
  }
}
