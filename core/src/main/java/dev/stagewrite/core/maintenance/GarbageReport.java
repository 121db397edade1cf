package dev.stagewrite.core.maintenance;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import java.util.List;

/**
 * What one cleanup did, or in a dry run would do.
 *
 * @param deletedObjectCount excludes the objects that the store failed to delete
 * @param deletedObjects the first of those objects in key order
 * @param failures the first of the {@code failureCount} objects and uploads that remain because of
 *     an error
 * @param abortedJobs unfinished jobs that were past their deadline
 * @param activeJobs unfinished jobs, of which nothing was deleted
 * @param unknownLocations objects and prefixes that belong to no known job, and were left
 */
public record GarbageReport(
    boolean isDryRun,
    long deletedObjectCount,
    long deletedSizeBytes,
    long abortedUploadCount,
    long failureCount,
    List<Location> deletedObjects,
    List<ObjectStore.DeleteFailure> failures,
    List<String> abortedJobs,
    List<String> activeJobs,
    List<Location> unknownLocations) {}
