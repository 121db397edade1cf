package dev.stagewrite.core.exchange;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.RangeSink;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads a range of a stored exchange object. If the recorded copy of a {@link CopyPair} is slow or
 * unavailable, it also reads the spare, since the store's client knows no other replica of a single
 * copy. The sink gets each byte once, from the copy that delivers it first.
 */
final class HedgedRead {
  private static final Duration MINIMUM_DELAY = Duration.ofSeconds(5);
  private static final long MINIMUM_BYTES_PER_MILLISECOND = 10_000;
  private static final Executor EXECUTOR =
      Executors.newCachedThreadPool(Parallelism.createThreadFactory("stagewrite-copy-reader"));

  private final ObjectStore store;
  private final RangeSink sink;
  private final long endOffset;
  private final CompletionService<Boolean> reads = new ExecutorCompletionService<>(EXECUTOR);
  private long nextOffset;
  private boolean isClosed;

  /** The sink may have taken a part of the failed write, so no copy can continue. */
  private boolean hasSinkFailed;

  HedgedRead(ObjectStore store, long offset, long length, RangeSink sink) {
    this.store = store;
    this.sink = sink;
    this.nextOffset = offset;
    this.endOffset = offset + length;
  }

  /** Delivers a range as {@link ObjectStore#readRange} does. */
  static void readRange(
      ObjectStore store, Location location, long offset, long length, RangeSink sink) {
    CopyPair.findPair(location)
        .ifPresentOrElse(
            pair ->
                new HedgedRead(store, offset, length, sink)
                    .readPair(
                        pair, MINIMUM_DELAY.plusMillis(length / MINIMUM_BYTES_PER_MILLISECOND)),
            () -> store.readRange(location, null, offset, length, sink));
  }

  /** Throws the failure of the recorded copy, unless a copy has delivered the whole range. */
  void readPair(CopyPair pair, Duration delay) {
    try {
      Future<Boolean> recorded = startRead(pair.recorded());
      List<Future<Boolean>> running = new ArrayList<>(List.of(recorded));
      if (reads.poll(delay.toNanos(), TimeUnit.NANOSECONDS) != null) {
        running.clear();
        Throwable failure = findFailure(recorded);
        if (failure == null) {
          return;
        }
        // The caller turns to the spare itself, and remembers the loss.
        if (StagewriteException.getCodeOf(failure) != ErrorCode.STORE_UNAVAILABLE) {
          throw rethrowFailure(failure);
        }
      }
      running.add(startRead(pair.spare()));
      for (int index = 0; index < running.size(); index++) {
        if (findFailure(reads.take()) == null) {
          return;
        }
      }
      throw rethrowFailure(requireNonNull(findFailure(recorded)));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StagewriteException(
          ErrorCode.FAILURE, "Reading " + pair.recorded() + " was interrupted", e);
    } finally {
      synchronized (this) {
        isClosed = true;
      }
    }
  }

  private synchronized Future<Boolean> startRead(Location copy) {
    long offset = nextOffset;
    return reads.submit(
        () -> store.readRange(copy, null, offset, endOffset - offset, this::writeNewBytes), true);
  }

  private synchronized void writeNewBytes(long position, ByteBuffer data) throws IOException {
    if (isClosed || hasSinkFailed) {
      throw StagewriteException.of(ErrorCode.FAILURE, "The read of the other copy has ended");
    }
    long end = position + data.remaining();
    if (end > nextOffset) {
      hasSinkFailed = true;
      sink.write(nextOffset, data.position(data.position() + (int) (nextOffset - position)));
      hasSinkFailed = false;
      nextOffset = end;
    }
    data.position(data.limit());
  }

  private static @Nullable Throwable findFailure(Future<Boolean> read) throws InterruptedException {
    try {
      read.get();
      return null;
    } catch (ExecutionException e) {
      return e.getCause();
    }
  }

  private static RuntimeException rethrowFailure(Throwable failure) {
    if (failure instanceof Error error) {
      throw error;
    }
    throw (RuntimeException) failure;
  }
}
