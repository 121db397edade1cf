package dev.stagewrite.core.commit;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.ManifestDescriptor;
import dev.stagewrite.core.table.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.iceberg.PartitionSpec;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges adjacent small manifests that a version inherits, which keeps the order of their files. It
 * remembers its result, so a commit that was prepared ahead reads nothing. Thread-safe.
 */
final class ManifestMerger {
  private static final Logger LOGGER = LoggerFactory.getLogger(ManifestMerger.class);

  /** A manifest with fewer entries costs a reader more for its header than for its entries. */
  private static final int SMALL_ENTRY_COUNT = 250;

  private static final int MINIMUM_MANIFEST_COUNT = 8;

  /** Limits the work of one commit in a table whose manifests were never merged. */
  private static final int MAXIMUM_ENTRY_COUNT = 2000;

  /** The inherited manifests after a merge, and the content of the one that is new, if any. */
  record Result(List<ManifestDescriptor> manifests, Map<Location, byte[]> files) {}

  private record Merge(
      List<ManifestDescriptor> sources, ManifestDescriptor merged, Map<Location, byte[]> files) {}

  private final Job job;
  private @Nullable Merge lastMerge;

  ManifestMerger(Job job) {
    this.job = job;
  }

  /**
   * Merges one run of the {@code manifests} that have {@code spec} and that snapshot did not write.
   */
  synchronized Result mergeManifests(
      List<ManifestDescriptor> manifests,
      PartitionSpec spec,
      int formatVersion,
      long snapshotId,
      long sequenceNumber) {
    List<ManifestDescriptor> sources =
        selectRun(
            manifests,
            manifest ->
                manifest.specId() == spec.specId()
                    && manifest.snapshotId() != snapshotId
                    && manifest.countLiveFiles() < SMALL_ENTRY_COUNT);
    if (sources.isEmpty()) {
      return new Result(manifests, Map.of());
    }
    if (lastMerge == null || !lastMerge.sources().equals(sources)) {
      try {
        lastMerge = encodeMerge(sources, spec, formatVersion);
      } catch (StagewriteException e) {
        LOGGER.warn(
            "table={} job={} commits without merging manifests: {}",
            job.getTable().getLocation(),
            job.getId(),
            e.getMessage());
        return new Result(manifests, Map.of());
      }
    }
    List<ManifestDescriptor> result = new ArrayList<>(manifests);
    int start = result.indexOf(sources.get(0));
    result.subList(start, start + sources.size()).clear();
    result.add(start, lastMerge.merged().assignSnapshot(snapshotId, sequenceNumber));
    return new Result(result, lastMerge.files());
  }

  /** Returns the longest run, or none while all runs together have few manifests. */
  private static List<ManifestDescriptor> selectRun(
      List<ManifestDescriptor> manifests, Predicate<ManifestDescriptor> isMergeable) {
    List<List<ManifestDescriptor>> runs = new ArrayList<>();
    long entryCount = MAXIMUM_ENTRY_COUNT;
    for (ManifestDescriptor manifest : manifests) {
      if (!isMergeable.test(manifest)) {
        entryCount = MAXIMUM_ENTRY_COUNT;
        continue;
      }
      if (entryCount >= MAXIMUM_ENTRY_COUNT) {
        runs.add(new ArrayList<>());
        entryCount = 0;
      }
      runs.get(runs.size() - 1).add(manifest);
      entryCount += manifest.countLiveFiles();
    }
    runs.removeIf(run -> run.size() == 1);
    return runs.stream().mapToInt(List::size).sum() < MINIMUM_MANIFEST_COUNT
        ? List.of()
        : Collections.max(runs, Comparator.comparingInt(List::size));
  }

  private Merge encodeMerge(
      List<ManifestDescriptor> sources, PartitionSpec spec, int formatVersion) {
    Table table = job.getTable();
    ManifestEncoder encoder = new ManifestEncoder(job, spec, null, formatVersion);
    table
        .getEnvironment()
        .parallelism()
        .map(
            sources,
            source -> ExistingManifest.read(table, source, spec).prepareCopy(file -> false))
        .forEach(copy -> copy.accept(encoder));
    Map<Location, byte[]> files = new HashMap<>();
    return new Merge(sources, encoder.finishManifest(files), files);
  }
}
