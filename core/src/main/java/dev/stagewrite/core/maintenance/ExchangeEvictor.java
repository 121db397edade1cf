package dev.stagewrite.core.maintenance;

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
import java.util.function.Consumer;

/**
 * Moves the exchange objects of a worker's disk to the store, when the worker leaves or its batches
 * need the space (journal/exchange-eviction.md). The key of the upload follows from the object's
 * name, so a reader finds it without a hint. Thread-safe, also across the processes of a worker.
 */
public record ExchangeEvictor(Environment environment, ExchangeDirectory directory) {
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
    for (Map.Entry<ExchangeDirectory.Owner, Path> stage :
        listStages(Comparator.comparingInt(owner -> -owner.stageIndex()))) {
      if (isNeeded(stage.getKey())) {
        runWithLock(
            stage.getValue(),
            () ->
                forEachObject(
                    stage.getValue(),
                    object -> {
                      if (uploadObject(stage.getKey(), object)) {
                        listener.accept(CachedCopy.getStoredLocation(object.location()));
                      }
                    }));
      }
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
    List<Map.Entry<ExchangeDirectory.Owner, Path>> stages =
        listStages(Comparator.comparingInt(ExchangeDirectory.Owner::stageIndex));
    stages.forEach(stage -> evictStage(stage.getKey(), stage.getValue(), false));
    stages.forEach(stage -> evictStage(stage.getKey(), stage.getValue(), true));
  }

  private void evictStage(ExchangeDirectory.Owner owner, Path path, boolean mayUpload) {
    if (directory.hasReservedSpace()
        || directory.listObjects(path).stream().noneMatch(directory::hasFile)) {
      return;
    }
    boolean isNeeded = isNeeded(owner);
    runWithLock(
        path,
        () ->
            forEachObject(
                path,
                object -> {
                  if (!directory.hasReservedSpace()
                      && (!isNeeded
                          || object.isStored()
                          || (mayUpload && uploadObject(owner, object)))) {
                    directory.deleteFile(object);
                  }
                }));
  }

  private void forEachObject(Path path, Consumer<ExchangeDirectory.LocalObject> action) {
    environment
        .parallelism()
        .limitTo(UPLOAD_CONCURRENCY)
        .forEach(directory.listObjects(path), action);
  }

  /** Returns whether the store has the object afterwards. */
  private boolean uploadObject(
      ExchangeDirectory.Owner owner, ExchangeDirectory.LocalObject object) {
    return object.isStored() || directory.uploadFile(getTable(owner).getStore(), object);
  }

  private List<Map.Entry<ExchangeDirectory.Owner, Path>> listStages(
      Comparator<ExchangeDirectory.Owner> order) {
    try {
      return directory.listStages().entrySet().stream()
          .sorted(Map.Entry.comparingByKey(order))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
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
