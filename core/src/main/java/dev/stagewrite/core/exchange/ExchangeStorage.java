package dev.stagewrite.core.exchange;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.RangeSink;
import dev.stagewrite.core.storage.WriteCondition;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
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

  /** Replicating an object up to this size costs far less than running its producer again. */
  private static final long REPLICATED_LIMIT_BYTES = 256 << 10;

  private static final Logger LOGGER = LoggerFactory.getLogger(ExchangeStorage.class);

  private record Worker(
      ExchangeSettings settings, ExchangeDirectory directory, WorkerClient client) {}

  private final @Nullable Worker worker;
  private final AtomicBoolean isFallingBack = new AtomicBoolean();

  private ExchangeStorage(@Nullable Worker worker) {
    this.worker = worker;
  }

  /** Returns the storage of a process of a worker, whose credentials are in {@code variables}. */
  public static ExchangeStorage fromVariables(
      ExchangeSettings settings, Map<String, String> variables) {
    String token = requireNonNull(variables.get("STAGEWRITE_TOKEN"), "STAGEWRITE_TOKEN is not set");
    String authorities = variables.getOrDefault("STAGEWRITE_TLS_CA", "");
    Path trustedCertificates = authorities.isEmpty() ? null : Path.of(authorities);
    return new ExchangeStorage(
        new Worker(
            settings,
            new ExchangeDirectory(Path.of(settings.directory())),
            new WorkerClient(token, settings.address().usesTls(), trustedCertificates)));
  }

  /** Returns whether the failure of one node can lose the object. */
  public static boolean hasSingleCopy(Location location) {
    return location.uri().endsWith(ObjectStore.SINGLE_COPY_SUFFIX)
        || WorkerAddress.findHolder(location).isPresent();
  }

  /**
   * Writes an object that its producer can reproduce, and returns its location.
   *
   * @param createKey returns an unused key of the attempt that ends with the given suffix
   */
  public Location writeObject(
      ObjectStore store,
      ExchangeDirectory.Owner owner,
      Function<String, Location> createKey,
      Payload payload) {
    ExchangeMode mode =
        worker == null || payload.getSizeBytes() <= REPLICATED_LIMIT_BYTES
            ? ExchangeMode.REPLICATED
            : worker.settings().mode();
    if (worker != null && mode == ExchangeMode.WORKERS) {
      Location location = worker.settings().address().appendTo(createKey.apply(""));
      try {
        worker.directory().writeFile(owner, location, payload);
        isFallingBack.set(false);
        return location;
      } catch (IOException e) {
        if (!isFallingBack.getAndSet(true)) {
          LOGGER.warn(
              "Exchange data goes to the store instead of the local disk: {}", e.toString());
        }
      }
    }
    Location location =
        createKey.apply(mode == ExchangeMode.REPLICATED ? "" : ObjectStore.SINGLE_COPY_SUFFIX);
    store.putObject(location, payload, WriteCondition.NONE);
    return location;
  }

  /**
   * Delivers a range of any exchange object. Throws {@link ErrorCode#OBJECT_CHANGED} or {@link
   * ErrorCode#CORRUPT_DATA} if the object is lost.
   */
  public void readRange(
      ObjectStore store, Location location, long offset, long length, RangeSink sink) {
    WorkerAddress holder = WorkerAddress.findHolder(location).orElse(null);
    if (holder == null) {
      store.readRange(location, null, offset, length, sink);
    } else if (worker == null) {
      throw WorkerClient.createLostException(location, "only a worker can read it");
    } else if (holder.equals(worker.settings().address())) {
      try (FileChannel channel = FileChannel.open(worker.directory().getFile(location))) {
        sink.copyStream(
            Channels.newInputStream(channel.position(offset)), location, offset, length);
      } catch (ClosedByInterruptException e) {
        throw new StagewriteException(
            ErrorCode.FAILURE, "Reading " + location + " was interrupted", e);
      } catch (IOException e) {
        throw WorkerClient.createLostException(location, e.toString());
      }
    } else if (length > 0) {
      worker
          .client()
          .readRange(
              holder,
              location,
              offset,
              length,
              sink,
              () -> {
                LOGGER.warn(
                    "The exchange port of {}:{} is unreachable", holder.host(), holder.port());
                store.putObject(
                    getUnreachableMarker(ExchangeDirectory.getStagePrefix(location), holder),
                    Payload.of(new byte[0]),
                    WriteCondition.NONE);
              });
    }
  }

  /**
   * Returns the key with which readers tell a worker, if it is alive, that they cannot reach it.
   */
  public static Location getUnreachableMarker(Location stagePrefix, WorkerAddress worker) {
    return stagePrefix.resolve("unreachable-" + worker.instanceId());
  }
}
