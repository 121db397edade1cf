package dev.stagewrite.core.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.ListPage;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.ManifestDescriptor;
import dev.stagewrite.core.table.SnapshotFiles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks that staged files exist with their sizes. The files of an adopted range record are checked
 * again, because that record may be days old. Thread-safe.
 */
final class StagedFileChecker {
  private static final Logger LOGGER = LoggerFactory.getLogger(StagedFileChecker.class);

  /**
   * From this file count, a listing of the job's 256 prefixes takes fewer requests than HEADs do.
   */
  private static final int LISTING_FILE_COUNT = 256;

  private static final int MANIFEST_CONCURRENCY = 32;

  /** Decoding manifests competes for CPU time with the recovery that started the check. */
  private static final int BACKGROUND_MANIFEST_CONCURRENCY = 4;

  private final Job job;
  private final ObjectStore store;
  private final Parallelism parallelism;
  private final Map<Location, ManifestDescriptor> uncheckedManifests =
      new ConcurrentSkipListMap<>();

  StagedFileChecker(Job job) {
    this.job = job;
    this.store = job.getTable().getStore();
    this.parallelism = job.getTable().getEnvironment().parallelism();
  }

  /** Throws OBJECT_CHANGED unless the file exists and has {@code sizeBytes}. */
  void checkFile(Location location, long sizeBytes) {
    if (store.headObject(location).filter(info -> info.sizeBytes() == sizeBytes).isEmpty()) {
      throw StagewriteException.of(
          ErrorCode.OBJECT_CHANGED,
          "Staged file %s is missing or does not have sizeBytes=%d, so job '%s' cannot commit. %s",
          location,
          sizeBytes,
          job.getId(),
          Job.RESTART_ADVICE);
    }
  }

  /** Checks each Puffin file that the job publishes. */
  void checkVectors(List<RangeRecord> ranges) {
    Map<Location, Long> sizes = new TreeMap<>();
    RangeRecord.listChangedFiles(ranges).stream()
        .flatMap(file -> Stream.ofNullable(file.vector()))
        .forEach(vector -> sizes.put(vector.location(), vector.sizeBytes()));
    parallelism.forEach(
        List.copyOf(sizes.entrySet()), file -> checkFile(file.getKey(), file.getValue()));
  }

  void addAdoptedManifest(ManifestDescriptor manifest) {
    uncheckedManifests.put(manifest.location(), manifest);
  }

  boolean hasUncheckedManifests() {
    return !uncheckedManifests.isEmpty();
  }

  /** Checks the files of each adopted manifest that has not passed yet. */
  void checkAdoptedFiles() {
    checkAdoptedFiles(MANIFEST_CONCURRENCY);
  }

  private void checkAdoptedFiles(int manifestConcurrency) {
    List<ManifestDescriptor> manifests = List.copyOf(uncheckedManifests.values());
    Supplier<long[]> listing =
        manifests.stream().mapToLong(ManifestDescriptor::countLiveFiles).sum() < LISTING_FILE_COUNT
            ? () -> new long[0]
            : parallelism.startTask(this::listFileHashes);
    parallelism
        .limitTo(manifestConcurrency)
        .forEach(
            manifests,
            manifest -> {
              List<PublishableFile> files = readFiles(job, manifest);
              long[] listedHashes = listing.get();
              parallelism.forEach(
                  files.stream()
                      .filter(
                          file ->
                              Arrays.binarySearch(
                                      listedHashes, hashFile(file.location(), file.sizeBytes()))
                                  < 0)
                      .toList(),
                  file -> checkFile(file.location(), file.sizeBytes()));
              uncheckedManifests.remove(manifest.location());
            });
  }

  /** Starts {@link #checkAdoptedFiles()} in the background. The commit repeats what fails there. */
  void startChecking() {
    parallelism
        .executor()
        .execute(
            () -> {
              try {
                checkAdoptedFiles(BACKGROUND_MANIFEST_CONCURRENCY);
              } catch (StagewriteException e) {
                LOGGER.warn(
                    "job={} has staged files that did not pass their check: {}",
                    job.getId(),
                    e.getMessage());
              }
            });
  }

  /** Reads the files of one of the job's range manifests. */
  static List<PublishableFile> readFiles(Job job, ManifestDescriptor manifest) {
    List<PublishableFile> files = new ArrayList<>();
    SnapshotFiles.forEachLiveFileSize(
        manifest.assignSnapshot(0, 0),
        job.getTable().getStore().readObject(manifest.location()),
        file ->
            files.add(
                new PublishableFile(
                    new Location(file.location()), file.fileSizeInBytes(), file.recordCount())));
    return files;
  }

  /** A file that a stale or failed listing omits is checked by HEAD. */
  private long[] listFileHashes() {
    LongStream.Builder hashes = LongStream.builder();
    try {
      store.forEachPage(
          job.getTable().getLayout().getDataPrefix().resolve(job.getId()),
          ObjectStore.Depth.CHILDREN,
          children ->
              parallelism.forEach(
                  children.prefixes(),
                  prefix ->
                      store.forEachPage(
                          prefix, ObjectStore.Depth.DESCENDANTS, page -> addHashes(page, hashes))));
    } catch (StagewriteException e) {
      LOGGER.warn("job={} could not list its files: {}", job.getId(), e.getMessage());
    }
    return hashes.build().sorted().toArray();
  }

  private void addHashes(ListPage page, LongStream.Builder hashes) {
    long[] pageHashes =
        page.objects().stream()
            .mapToLong(object -> hashFile(object.location(), object.sizeBytes()))
            .toArray();
    synchronized (this) {
      Arrays.stream(pageHashes).forEach(hashes);
    }
  }

  private static long hashFile(Location location, long sizeBytes) {
    return UUID.nameUUIDFromBytes((location.getName() + "/" + sizeBytes).getBytes(UTF_8))
        .getLeastSignificantBits();
  }
}
