package dev.stagewrite.core.maintenance;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.storage.ObjectStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Deletes objects and uploads, and counts what the store confirmed. Thread-safe. */
final class Deleter {
  private static final int REPORTED_OBJECT_LIMIT = 100;

  private final ObjectStore store;
  private final boolean isDryRun;
  private final TreeSet<Location> deletedObjects = new TreeSet<>();
  private final List<ObjectStore.DeleteFailure> failures = new ArrayList<>();
  private long deletedObjectCount;
  private long deletedSizeBytes;
  private long abortedUploadCount;
  private long failureCount;

  Deleter(ObjectStore store, boolean isDryRun) {
    this.store = store;
    this.isDryRun = isDryRun;
  }

  void deleteObjects(List<ObjectInfo> objects) {
    for (int start = 0; start < objects.size(); start += ObjectStore.MAXIMUM_DELETE_COUNT) {
      List<ObjectInfo> chunk =
          objects.subList(
              start, Math.min(objects.size(), start + ObjectStore.MAXIMUM_DELETE_COUNT));
      recordDeletion(
          chunk,
          isDryRun
              ? List.of()
              : store.deleteObjects(chunk.stream().map(ObjectInfo::location).toList()));
    }
  }

  /** Deletes an object whose key a later table may use, if it still has the listed content. */
  void deleteUnchangedObject(ObjectInfo object) {
    if (isDryRun || store.deleteUnchangedObject(object.location(), object.etag())) {
      recordDeletion(List.of(object), List.of());
    } else if (store.headObject(object.location()).filter(object::equals).isPresent()) {
      // The store has no conditional deletes.
      deleteObjects(List.of(object));
    }
  }

  void abortUpload(ObjectStore.IncompleteUpload upload) {
    try {
      if (!isDryRun) {
        store.abortUpload(upload);
      }
      synchronized (this) {
        abortedUploadCount++;
      }
    } catch (StagewriteException e) {
      recordFailure(
          new ObjectStore.DeleteFailure(upload.location(), StagewriteException.describeFailure(e)));
    }
  }

  /** Returns whether every object that was passed so far is gone. */
  synchronized boolean hasDeletedAll() {
    return !isDryRun && failureCount == 0;
  }

  synchronized GarbageReport createReport(
      Collection<String> abortedJobs,
      Collection<String> activeJobs,
      Collection<Location> unknownLocations) {
    return new GarbageReport(
        isDryRun,
        deletedObjectCount,
        deletedSizeBytes,
        abortedUploadCount,
        failureCount,
        List.copyOf(deletedObjects),
        List.copyOf(failures),
        List.copyOf(abortedJobs),
        List.copyOf(activeJobs),
        List.copyOf(unknownLocations));
  }

  private synchronized void recordDeletion(
      List<ObjectInfo> objects, List<ObjectStore.DeleteFailure> newFailures) {
    newFailures.forEach(this::recordFailure);
    Set<Location> remaining =
        newFailures.stream().map(ObjectStore.DeleteFailure::location).collect(Collectors.toSet());
    for (ObjectInfo object : objects) {
      if (!remaining.contains(object.location())) {
        deletedObjectCount++;
        deletedSizeBytes += object.sizeBytes();
        deletedObjects.add(object.location());
        if (deletedObjects.size() > REPORTED_OBJECT_LIMIT) {
          deletedObjects.pollLast();
        }
      }
    }
  }

  private synchronized void recordFailure(ObjectStore.DeleteFailure failure) {
    failureCount++;
    if (failures.size() < REPORTED_OBJECT_LIMIT) {
      failures.add(failure);
    }
  }

  boolean isDryRun() {
    return isDryRun;
  }
}
