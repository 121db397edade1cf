package dev.stagewrite.core.exchange;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.exchange.AdoptionRequest.Item;
import dev.stagewrite.core.exchange.AdoptionRequest.State;
import dev.stagewrite.core.exchange.AdoptionRequest.Status;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.RangeSink;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies stored exchange objects to a worker's disk, from which it serves them like its own
 * (journal/exchange-adoption.md). However many readers ask for an object, it has at most one read
 * of it in flight, and none after a success. Thread-safe; no method waits for the store.
 */
public final class ObjectAdopter {
  /** How long the outcome of a failed read answers requests, before one of them repeats it. */
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(2);

  /** The copies take only a fraction of the free space, which batches need for spilling. */
  private static final int FREE_SPACE_DIVISOR = 4;

  private static final class Copy {
    long startNanos;
    long endNanos;
    long reservedBytes;
    boolean isRunning;
    volatile boolean isForgotten;

    /** Null while the object is loading, which includes an outage of the store. */
    @Nullable Status outcome;
  }

  private final ObjectStore store;
  private final ExchangeDirectory directory;
  private final WorkerAddress address;
  private final Function<ExchangeDirectory.Owner, Location> stagePrefixes;
  private final Executor executor;
  private final LongSupplier nanoClock;
  private final Map<ExchangeDirectory.Owner, Map<Item, Copy>> copiesByStage = new HashMap<>();
  private long copiedBytes;
  private volatile long progressNanos;

  /**
   * Creates the adopter of the worker at {@code address}.
   *
   * @param stagePrefixes returns the prefix of a stage's exchange objects; no other key is read
   * @param executor runs the reads, and bounds their concurrency
   */
  public ObjectAdopter(
      ObjectStore store,
      ExchangeDirectory directory,
      WorkerAddress address,
      Function<ExchangeDirectory.Owner, Location> stagePrefixes,
      Executor executor,
      LongSupplier nanoClock) {
    this.store = store;
    this.directory = directory;
    this.address = address;
    this.stagePrefixes = stagePrefixes;
    this.executor = executor;
    this.nanoClock = nanoClock;
    this.progressNanos = nanoClock.getAsLong();
  }

  /** Starts the missing copies, and returns the status of each object. */
  public synchronized List<Status> adoptObjects(AdoptionRequest request) {
    Location prefix = stagePrefixes.apply(request.owner());
    return request.objects().stream()
        .map(
            object ->
                request.adopter().equals(address)
                        && ExchangeDirectory.getStagePrefix(object.location()).equals(prefix)
                    ? adoptObject(request.owner(), object)
                    : Status.of(State.REFUSED, "the request names another worker or stage"))
        .toList();
  }

  /** Forgets the copies of a stage whose directory was deleted. */
  public synchronized void forgetStage(ExchangeDirectory.Owner owner) {
    Map<Item, Copy> copies = copiesByStage.remove(owner);
    if (copies != null) {
      copies.values().forEach(this::releaseSpace);
      copies.values().forEach(copy -> copy.isForgotten = true);
    }
  }

  private Status adoptObject(ExchangeDirectory.Owner owner, Item object) {
    long nowNanos = nanoClock.getAsLong();
    Copy copy = copiesByStage.getOrDefault(owner, Map.of()).get(object);
    if (copy == null) {
      copy = new Copy();
      copy.startNanos = nowNanos;
      copiesByStage.computeIfAbsent(owner, unused -> new HashMap<>()).put(object, copy);
      startRead(owner, object, copy);
    } else if (copy.outcome != null && copy.outcome.state() == State.READY) {
      // Another copy would take the space for which this one was evicted.
      return directory.hasFile(toLocalObject(object))
          ? copy.outcome
          : Status.of(State.REFUSED, "the copy was evicted");
    } else if (!copy.isRunning && nowNanos - copy.endNanos >= RETRY_INTERVAL.toNanos()) {
      if (copy.outcome != null) {
        copy.startNanos = nowNanos;
        copy.outcome = null;
      }
      startRead(owner, object, copy);
    }
    return copy.outcome != null
        ? copy.outcome
        : new Status(
            State.LOADING,
            Duration.ofNanos(nowNanos - copy.startNanos).toMillis(),
            Duration.ofNanos(Math.min(nowNanos - copy.startNanos, nowNanos - progressNanos))
                .toMillis(),
            "");
  }

  private void startRead(ExchangeDirectory.Owner owner, Item object, Copy copy) {
    if (copiedBytes + object.sizeBytes()
        > directory.getRoot().toFile().getUsableSpace() / FREE_SPACE_DIVISOR) {
      finishRead(copy, Status.of(State.REFUSED, "the disk has too little free space"));
      return;
    }
    copy.reservedBytes = object.sizeBytes();
    copiedBytes += copy.reservedBytes;
    copy.isRunning = true;
    executor.execute(
        () -> {
          if (!copy.isForgotten) {
            finishRead(copy, readObject(owner, object));
          }
        });
  }

  private synchronized void finishRead(Copy copy, @Nullable Status outcome) {
    copy.outcome = outcome;
    copy.endNanos = nanoClock.getAsLong();
    copy.isRunning = false;
    if (outcome == null || outcome.state() != State.READY) {
      releaseSpace(copy);
    }
  }

  private void releaseSpace(Copy copy) {
    copiedBytes -= copy.reservedBytes;
    copy.reservedBytes = 0;
  }

  /** Returns null if the store has not answered. */
  private @Nullable Status readObject(ExchangeDirectory.Owner owner, Item object) {
    try {
      directory.writeFile(
          owner,
          toLocalObject(object),
          object.sizeBytes(),
          channel ->
              HedgedRead.readRange(
                  store,
                  object.location(),
                  0,
                  object.sizeBytes(),
                  (position, data) -> {
                    progressNanos = nanoClock.getAsLong();
                    RangeSink.of(channel).write(position, data);
                  }));
      return Status.of(State.READY, "");
    } catch (StagewriteException e) {
      return e.getCode() == ErrorCode.STORE_UNAVAILABLE
          ? null
          : Status.of(
              ExchangeStorage.indicatesLoss(e) ? State.LOST : State.REFUSED,
              String.valueOf(e.getMessage()));
    } catch (IOException | RuntimeException e) {
      return Status.of(State.REFUSED, e.toString());
    }
  }

  private ExchangeDirectory.LocalObject toLocalObject(Item object) {
    return new ExchangeDirectory.LocalObject(
        AdoptionRequest.getCopyLocation(object.location(), address), true);
  }
}
