package dev.stagewrite.core.maintenance;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.exchange.CachedCopy;
import dev.stagewrite.core.exchange.ExchangeDirectory;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.job.StageLayout;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the exchange objects of a worker's disk to the store, when the worker leaves or its batches
 * need the space (journal/exchange-eviction.md). The key of the upload follows from the object's
 * name, so a reader finds it without a hint. Thread-safe, also across the processes of a worker.
 */
public record ExchangeEvictor(Environment environment, ExchangeDirectory directory) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ExchangeEvictor.class);

  /** Enough to fill a 10 Gbit/s link at the 150 MB/s of one S3 connection. */
  private static final int UPLOAD_CONCURRENCY = 8;

  /** A file lock excludes only other processes. */
  private static final Object PROCESS_LOCK = new Object();

  /** Tells the workers to delete their files of a stage that was released (rule 15). */
  public static void markReleased(Job job, int stageIndex) {
    job.getTable()
        .getStore()
        .putObject(
            getReleaseMarker(job.getStageLayout(stageIndex)),
            Payload.of(new byte[0]).withReserveAccess(),
            WriteCondition.NONE);
  }

  private static Location getReleaseMarker(StageLayout layout) {
    return layout.getExchangeIndex("released");
  }

  /** Returns the keys of the stage of {@code owner}. */
  public StageLayout getStageLayout(ExchangeDirectory.Owner owner) {
    return new StageLayout(
        getTable(owner).getLayout(), owner.jobId(), owner.stageIndex(), owner.generation(), false);
  }

  private Table getTable(ExchangeDirectory.Owner owner) {
    return Table.at(environment, owner.table());
  }

  /** Returns false if the stage was released or restarted, or if its job has ended. */
  public boolean isNeeded(ExchangeDirectory.Owner owner) {
    Table table = getTable(owner);
    return new JobStateMachine(table, owner.jobId())
            .findState()
            .map(JobStateMachine.Observation::state)
            .filter(
                state ->
                    !state.hasEnded()
                        && owner.stageIndex() < state.generations().size()
                        && state.getGeneration(owner.stageIndex()) == owner.generation())
            .isPresent()
        && table.getStore().headObject(getReleaseMarker(getStageLayout(owner))).isEmpty();
  }

  /**
   * Uploads every needed object that has no copy in the store, and keeps its file. Later stages
   * come first, because recomputing them can require the earlier ones.
   *
   * @param listener gets the key of each object in the store, including those of earlier uploads
   */
  public void uploadObjects(Consumer<Location> listener) {
    forEachStage(
        Comparator.comparingInt(owner -> -owner.stageIndex()),
        (owner, path) -> uploadStage(owner, path, listener));
  }

  private void uploadStage(ExchangeDirectory.Owner owner, Path path, Consumer<Location> listener) {
    if (isNeeded(owner)) {
      forEachObject(
          path,
          object -> {
            if (uploadObject(owner, object)) {
              listener.accept(CachedCopy.getStoredLocation(object.location()));
            }
          });
    }
  }

  /**
   * Deletes files until the directory's reservations fit: first those that need no upload, and then
   * those of the earliest stages.
   */
  public void evictObjects() {
    if (directory.hasReservedSpace()) {
      return;
    }
    Comparator<ExchangeDirectory.Owner> order =
        Comparator.comparingInt(ExchangeDirectory.Owner::stageIndex);
    forEachStage(order, (owner, path) -> evictStage(owner, path, false));
    forEachStage(order, (owner, path) -> evictStage(owner, path, true));
  }

  private void evictStage(ExchangeDirectory.Owner owner, Path path, boolean mayUpload) {
    if (directory.hasReservedSpace()
        || directory.listObjects(path).stream().noneMatch(directory::hasFile)) {
      return;
    }
    boolean isNeeded = isNeeded(owner);
    forEachObject(
        path,
        object -> {
          if (!directory.hasReservedSpace()
              && (!isNeeded || object.isStored() || (mayUpload && uploadObject(owner, object)))) {
            directory.deleteFile(object);
          }
        });
  }

  private void forEachObject(Path path, Consumer<ExchangeDirectory.LocalObject> action) {
    runWithLock(
        path,
        () ->
            environment
                .parallelism()
                .limitTo(UPLOAD_CONCURRENCY)
                .forEach(directory.listObjects(path), action));
  }

  /** Returns whether the store has the object afterwards. */
  private boolean uploadObject(
      ExchangeDirectory.Owner owner, ExchangeDirectory.LocalObject object) {
    return object.isStored() || directory.uploadFile(getTable(owner).getStore(), object);
  }

  /** Skips a stage whose requests fail, because the other stages may belong to other jobs. */
  private void forEachStage(
      Comparator<ExchangeDirectory.Owner> order, BiConsumer<ExchangeDirectory.Owner, Path> action) {
    List<Map.Entry<ExchangeDirectory.Owner, Path>> stages;
    try {
      stages =
          directory.listStages().entrySet().stream()
              .sorted(Map.Entry.comparingByKey(order))
              .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    for (Map.Entry<ExchangeDirectory.Owner, Path> stage : stages) {
      try {
        action.accept(stage.getKey(), stage.getValue());
      } catch (StagewriteException e) {
        LOGGER.warn("Cannot move the exchange data of {}: {}", stage.getKey(), e.getMessage());
      }
    }
  }

  /** An upload maps its file, which no other thread or process may truncate meanwhile. */
  private static void runWithLock(Path stageDirectory, Runnable action) {
    synchronized (PROCESS_LOCK) {
      try (FileChannel channel = ExchangeDirectory.openLockFile(stageDirectory)) {
        channel.lock();
        action.run();
      } catch (NoSuchFileException e) {
        // The stage was released, and its directory deleted.
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
