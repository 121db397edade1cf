package dev.stagewrite.core.exchange;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes and reads the exchange objects that may have a single copy (rules 15 and 16). The name of
 * an object says where it is, so processes with different modes can share a job. Thread-safe.
 */
public final class ExchangeStorage {
  /** For a process that is no worker. It treats an object on a worker's disk as lost. */
  public static final ExchangeStorage STORE_ONLY = new ExchangeStorage(null);

  /** The most requests that one fetch has in flight. */
  static final int MAXIMUM_FETCH_CONCURRENCY = 48;

  private static final int MINIMUM_FETCH_CONCURRENCY = 16;

  /**
   * A fetch from hundreds of workers takes about this many round trips, of which the first to each
   * worker also opens a connection.
   */
  private static final int FETCH_ROUND_COUNT = 12;

  /** Replicating an object up to this size costs far less than running its producer again. */
  private static final long REPLICATED_LIMIT_BYTES = 256 << 10;

  /** A worker sends a range without copying it only if that is the only one of its request. */
  private static final long SEPARATE_RANGE_BYTES = 1 << 20;

  /** Bounds what a retry repeats, and lets a few workers be read over several connections. */
  private static final long REQUEST_LIMIT_BYTES = 4 << 20;

  /**
   * With fewer producers, the requests for small objects cost less than waiting for a paused
   * worker.
   */
  private static final int CACHED_PRODUCER_COUNT = 16;

  /** One loss may be an accident, which is not worth a replicated exchange. */
  public static final int REPEATED_LOSS_COUNT = 2;

  private static final int REPLACEMENT_LIMIT = 100_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(ExchangeStorage.class);

  private record Worker(
      ExchangeSettings settings,
      ExchangeDirectory directory,
      WorkerClient client,
      Cache<BatchKey, Replacement> replacements,
      SmallObjectCache smallObjects) {}

  /** The prefix includes the stage's generation. */
  private record BatchKey(Location stagePrefix, int batchIndex) {}

  private final @Nullable Worker worker;
  private final AtomicBoolean isFallingBack = new AtomicBoolean();
  private volatile boolean hasReceivedUpdate;
  private volatile Set<String> lostInstanceIds = Set.of();
  private volatile List<WorkerAddress> adopters = List.of();
  private volatile Consumer<String> unreachableListener = instanceId -> {};

  private ExchangeStorage(@Nullable Worker worker) {
    this.worker = worker;
  }

  /** Returns the storage of a process of a worker, whose credentials are in {@code variables}. */
  public static ExchangeStorage fromVariables(
      ExchangeSettings settings, Map<String, String> variables) {
    String token = requireNonNull(variables.get("STAGEWRITE_TOKEN"), "STAGEWRITE_TOKEN is not set");
    String authorities = variables.getOrDefault("STAGEWRITE_TLS_CA", "");
    Path trustedCertificates = authorities.isEmpty() ? null : Path.of(authorities);
    ExchangeDirectory directory = new ExchangeDirectory(Path.of(settings.directory()));
    return new ExchangeStorage(
        new Worker(
            settings,
            directory,
            new WorkerClient(token, settings.address().usesTls(), trustedCertificates),
            Caffeine.newBuilder()
                .maximumSize(REPLACEMENT_LIMIT)
                .expireAfterAccess(Duration.ofHours(6))
                .executor(Runnable::run)
                .build(),
            new SmallObjectCache(new DiskObjectCache(directory))));
  }

  /** Returns whether the failure of one node can lose the object. */
  public static boolean hasSingleCopy(Location location) {
    return (location.uri().endsWith(ObjectStore.SINGLE_COPY_SUFFIX)
            && CopyPair.findPair(location).isEmpty())
        || WorkerAddress.findHolder(location).isPresent();
  }

  /**
   * Writes an object, and returns its location. A replicated one may also get a cached copy on this
   * worker's disk, from which consumers read many objects with one request.
   *
   * @param createKey returns an unused key of the attempt that ends with the given suffix, for the
   *     given number of bytes in the store
   * @param isReproducible whether the object may have a single copy
   * @param producerCount the number of batches of its stage
   */
  public Location writeObject(
      ObjectStore store,
      ExchangeDirectory.Owner owner,
      BiFunction<String, Long, Location> createKey,
      Payload payload,
      boolean isReproducible,
      int producerCount) {
    ExchangeMode mode = worker == null ? ExchangeMode.REPLICATED : worker.settings().mode();
    boolean isSmall = payload.getSizeBytes() <= REPLICATED_LIMIT_BYTES;
    boolean isReplicated = mode == ExchangeMode.REPLICATED || isSmall || !isReproducible;
    if (worker != null
        && mode == ExchangeMode.WORKERS
        && (!isSmall || producerCount >= CACHED_PRODUCER_COUNT)) {
      Location location =
          createKey.apply(
              worker.settings().address().toSuffix() + (isReplicated ? CachedCopy.SUFFIX : ""),
              isReplicated ? payload.getSizeBytes() : 0);
      Location local = CachedCopy.findLocation(location).orElse(location);
      if (writeLocalObject(
          owner, new ExchangeDirectory.LocalObject(local, isReplicated), payload)) {
        if (isReplicated) {
          store.putObject(location, payload, WriteCondition.NONE);
        }
        return location;
      }
    }
    if (!isReplicated) {
      Location single = createKey.apply(ObjectStore.SINGLE_COPY_SUFFIX, payload.getSizeBytes());
      if (store.putObject(single, payload.withAbandonment(), WriteCondition.NONE).isPresent()) {
        return single;
      }
    }
    Location location = createKey.apply("", payload.getSizeBytes());
    store.putObject(location, payload, WriteCondition.NONE);
    return location;
  }

  /**
   * Writes a merged object to this worker's disk and as two single copies, and returns its
   * location. Returns empty if the object must be replicated instead.
   *
   * @param createKey returns an unused key of the attempt that ends with the given suffix
   */
  public Optional<Location> writeCopyPair(
      ObjectStore store,
      Parallelism parallelism,
      ExchangeDirectory.Owner owner,
      Function<String, Location> createKey,
      Payload payload) {
    if (worker == null
        || worker.settings().mode() != ExchangeMode.WORKERS
        || payload.getSizeBytes() <= REPLICATED_LIMIT_BYTES) {
      return Optional.empty();
    }
    Location cached = createKey.apply(worker.settings().address().toSuffix());
    CopyPair pair = CopyPair.selectPair(store, cached, payload.getSizeBytes()).orElse(null);
    if (pair == null
        || !writeLocalObject(owner, new ExchangeDirectory.LocalObject(cached, true), payload)) {
      return Optional.empty();
    }
    return Optional.of(pair.uploadCopies(store, parallelism, payload));
  }

  /** Returns whether this worker's disk has accepted the object. */
  private boolean writeLocalObject(
      ExchangeDirectory.Owner owner, ExchangeDirectory.LocalObject object, Payload payload) {
    try {
      requireNonNull(worker).directory().writeFile(owner, object, payload);
      isFallingBack.set(false);
      return true;
    } catch (IOException e) {
      if (!isFallingBack.getAndSet(true)) {
        LOGGER.warn("Exchange data goes to the store instead of the local disk: {}", e.toString());
      }
      return false;
    }
  }

  /** Returns the locations at which the store has the object that a record or a hint names. */
  public static List<Location> listStoredCopies(Location location) {
    return CopyPair.findPair(location).map(CopyPair::listStoredCopies).orElse(List.of(location));
  }

  /**
   * Returns the cached copy of a replicated object, unless this process is known to be unable to
   * read it.
   */
  public Optional<Location> findCachedCopy(Location location) {
    return CachedCopy.findLocation(location)
        .filter(copy -> worker != null && !isDeclaredLost(copy));
  }

  /**
   * Returns where the store has an object if its worker has uploaded it. It has none of a lost
   * worker of which the coordinator knows no upload.
   */
  public Optional<Location> findEvictedCopy(Location location) {
    return WorkerObject.findObject(location)
        .filter(
            object ->
                !isDeclaredLost(location)
                    || lostInstanceIds.contains(
                        LossUpdate.markUploads(object.holder().instanceId())))
        .map(object -> CachedCopy.getStoredLocation(location));
  }

  /** Returns the directory of this worker's objects; empty in a process that is no worker. */
  public Optional<ExchangeDirectory> findDirectory() {
    return Optional.ofNullable(worker).map(Worker::directory);
  }

  /** Takes what the coordinator has announced. */
  public void applyUpdate(LossUpdate update) {
    if (worker != null) {
      hasReceivedUpdate = true;
      for (Replacement replacement : update.replacements()) {
        worker
            .replacements()
            .put(
                new BatchKey(
                    ExchangeDirectory.getStagePrefix(replacement.location()),
                    replacement.batchIndex()),
                replacement);
      }
      if (update.lostInstanceIds() != null) {
        lostInstanceIds = Set.copyOf(update.lostInstanceIds());
        worker.client().setLostWorkers(lostInstanceIds);
      }
      if (update.adopters() != null) {
        adopters = update.adopters();
      }
    }
  }

  /** Sets the receiver of the instance id of each worker that this process finds unreachable. */
  public void setUnreachableListener(Consumer<String> listener) {
    unreachableListener = listener;
  }

  /** Returns whether the coordinator has named workers that serve stored objects. */
  public boolean hasAdopters() {
    return !adopters.isEmpty();
  }

  /** Starts one fetch of objects of {@code owner}. */
  public AdoptedReads startAdoptedReads(ExchangeDirectory.Owner owner, Parallelism parallelism) {
    return new AdoptedReads(
        new AnnouncedAdopters(),
        owner,
        parallelism.limitTo(MINIMUM_FETCH_CONCURRENCY),
        Sleeper.SYSTEM);
  }

  private final class AnnouncedAdopters implements AdoptedReads.Adopters {
    /**
     * An object has few long ranges. Without a loss, a small one is in the store because its stage
     * is small too.
     */
    @Override
    public boolean shouldAdopt(AdoptionRequest.Item object, long length) {
      return hasAdopters()
          && length < SEPARATE_RANGE_BYTES
          && object.sizeBytes() > (hasLostWorkers() ? 0 : REPLICATED_LIMIT_BYTES)
          && WorkerObject.findObject(object.location()).isEmpty();
    }

    @Override
    public List<WorkerAddress> listAdopters() {
      WorkerClient client = requireNonNull(worker).client();
      return adopters.stream().filter(client::isUsableAdopter).toList();
    }

    @Override
    public Optional<List<AdoptionRequest.Status>> requestAdoption(AdoptionRequest request) {
      return requireNonNull(worker).client().requestAdoption(request);
    }
  }

  private void reportUnreachable(WorkerAddress holder) {
    LOGGER.warn("The exchange port of {}:{} is unreachable", holder.host(), holder.port());
    unreachableListener.accept(holder.instanceId());
  }

  /**
   * Returns whether a coordinator will announce the object's replacement, so that no reader polls
   * for it.
   */
  public boolean expectsAnnouncement(Location location) {
    return hasReceivedUpdate && WorkerObject.findObject(location).isPresent();
  }

  /**
   * Returns whether this worker keeps its objects on its disk, and advertises a loopback address.
   */
  public boolean isConfinedToMachine() {
    if (worker == null || worker.settings().mode() != ExchangeMode.WORKERS) {
      return false;
    }
    InetSocketAddress address = new InetSocketAddress(worker.settings().address().host(), 0);
    return !address.isUnresolved() && address.getAddress().isLoopbackAddress();
  }

  /** Returns the settings of this process's worker. */
  public Optional<ExchangeSettings> findSettings() {
    return Optional.ofNullable(worker).map(Worker::settings);
  }

  /** Returns whether a worker that held objects of the running jobs has left. */
  public boolean hasLostWorkers() {
    return !lostInstanceIds.isEmpty();
  }

  /** Returns whether the running jobs have lost so many workers that more losses are likely. */
  public boolean expectsLosses() {
    return LossUpdate.countAbruptLosses(lostInstanceIds) >= REPEATED_LOSS_COUNT;
  }

  /** Returns whether the coordinator has declared the object's worker lost. */
  public boolean isDeclaredLost(Location location) {
    return worker != null
        && WorkerObject.findObject(location)
            .map(WorkerObject::holder)
            .filter(worker.client()::isDeclaredLost)
            .isPresent();
  }

  /** Returns the last announced replacement of the object {@code recorded} of a batch. */
  public Optional<Replacement> findReplacement(Location recorded, int batchIndex) {
    return worker == null || worker.replacements().estimatedSize() == 0
        ? Optional.empty()
        : Optional.ofNullable(
            worker
                .replacements()
                .getIfPresent(
                    new BatchKey(ExchangeDirectory.getStagePrefix(recorded), batchIndex)));
  }

  /**
   * Divides reads of distinct objects into requests. The small ranges on one worker share a
   * request.
   */
  public static List<List<RangeRead>> groupReads(List<RangeRead> reads) {
    List<List<RangeRead>> requests = new ArrayList<>();
    Map<WorkerAddress, List<RangeRead>> readsByHolder = new LinkedHashMap<>();
    for (RangeRead read : reads) {
      WorkerObject.findObject(read.location())
          .filter(object -> read.length() < SEPARATE_RANGE_BYTES)
          .ifPresentOrElse(
              object ->
                  readsByHolder
                      .computeIfAbsent(object.holder(), unused -> new ArrayList<>())
                      .add(read),
              () -> requests.add(List.of(read)));
    }
    for (List<RangeRead> holderReads : readsByHolder.values()) {
      int start = 0;
      long sizeBytes = 0;
      for (int end = 1; end <= holderReads.size(); end++) {
        sizeBytes += holderReads.get(end - 1).length();
        if (end == holderReads.size()
            || end - start == FileRange.MAXIMUM_COUNT
            || sizeBytes >= REQUEST_LIMIT_BYTES) {
          requests.add(holderReads.subList(start, end));
          start = end;
          sizeBytes = 0;
        }
      }
    }
    return requests;
  }

  /** Prepares for the {@code reads} of one batch, and returns how many requests to send at once. */
  public int prepareFetch(List<RangeRead> reads) {
    int workerCount =
        (int)
            reads.stream()
                .flatMap(read -> WorkerObject.findObject(read.location()).stream())
                .map(WorkerObject::holder)
                .distinct()
                .count();
    if (worker != null) {
      worker.client().expectWorkers(workerCount);
    }
    return Math.max(
        MINIMUM_FETCH_CONCURRENCY,
        Math.min(MAXIMUM_FETCH_CONCURRENCY, workerCount / FETCH_ROUND_COUNT));
  }

  /**
   * Delivers the ranges of one request from {@link #groupReads}, and returns the cause of the loss
   * of each object that is missing, damaged or unreachable.
   */
  public Map<Location, String> readRanges(ObjectStore store, List<RangeRead> reads) {
    return readRanges(store, reads, false);
  }

  /** As above. If {@code areAdopted}, the objects also fail when their worker is slow. */
  public Map<Location, String> readRanges(
      ObjectStore store, List<RangeRead> reads, boolean areAdopted) {
    Location first = reads.get(0).location();
    WorkerAddress holder = WorkerObject.findObject(first).map(WorkerObject::holder).orElse(null);
    if (holder != null && worker != null && !holder.equals(worker.settings().address())) {
      return areAdopted
          ? worker.client().readAdoptedRanges(holder, reads)
          : worker.client().readRanges(holder, reads, () -> reportUnreachable(holder));
    }
    Map<Location, String> lossCauses = new HashMap<>();
    for (RangeRead read : reads) {
      (holder == null ? readFromStore(store, read) : readFromDisk(read))
          .ifPresent(cause -> lossCauses.put(read.location(), cause));
    }
    return lossCauses;
  }

  /** Returns whether a read failed in a way that repeating it cannot fix. */
  public static boolean indicatesLoss(StagewriteException failure) {
    return failure.getCode() == ErrorCode.CORRUPT_DATA
        || failure.getCode() == ErrorCode.OBJECT_CHANGED;
  }

  /** Discards this process's in-memory copy of an object whose bytes failed verification. */
  public void evictObject(Location location) {
    if (worker != null) {
      worker.smallObjects().evictObject(location);
    }
  }

  private Optional<String> readFromStore(ObjectStore store, RangeRead read) {
    try {
      if (worker == null) {
        HedgedRead.readRange(store, read.location(), read.offset(), read.length(), read.sink());
      } else {
        worker.smallObjects().readRange(store, read);
      }
      return Optional.empty();
    } catch (StagewriteException e) {
      if (!indicatesLoss(e)) {
        throw e;
      }
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  private Optional<String> readFromDisk(RangeRead read) {
    if (worker == null) {
      return Optional.of("only a worker can read it");
    }
    try (FileChannel channel = FileChannel.open(worker.directory().getFile(read.location()))) {
      read.sink()
          .copyStream(
              Channels.newInputStream(channel.position(read.offset())),
              read.location(),
              read.offset(),
              read.length());
      return Optional.empty();
    } catch (ClosedByInterruptException e) {
      throw new StagewriteException(
          ErrorCode.FAILURE, "Reading " + read.location() + " was interrupted", e);
    } catch (IOException e) {
      return Optional.of(e.toString());
    }
  }
}
