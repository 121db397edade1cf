package dev.stagewrite.core.maintenance;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.AvroHeader;
import dev.stagewrite.core.table.DataFileChecksums;
import dev.stagewrite.core.table.ManifestDescriptor;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableLayout;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.apache.iceberg.Snapshot;

/**
 * The manifest lists, manifests, data files and delete files that some snapshots reference, by the
 * job that wrote them. Thread-safe.
 *
 * <p>A file is identified by a 64-bit hash of its name, which contains a random id. A hash
 * collision only keeps a file. Above a memory limit, a manifest is read again when its job is
 * collected.
 */
final class ReferencedFiles {
  private static final int MANIFEST_CONCURRENCY = 32;
  private static final long BUFFERED_HASH_LIMIT = 8_000_000;

  /** So few hashes of one job in one manifest are buffered even above the limit. */
  private static final int SMALL_HASH_COUNT = 64;

  private static final class JobFiles {
    final Queue<long[]> bufferedHashes = new ConcurrentLinkedQueue<>();
    final Queue<ManifestDescriptor> unbufferedManifests = new ConcurrentLinkedQueue<>();
    final Queue<ManifestDescriptor> manifestsWithoutChecksum = new ConcurrentLinkedQueue<>();
    final AtomicLong hashSum = new AtomicLong();
  }

  private final Table table;
  private final Parallelism parallelism;
  private final Map<String, JobFiles> filesByJob = new ConcurrentSkipListMap<>();
  private final AtomicLong remainingHashCount;

  ReferencedFiles(Table table) {
    this(table, BUFFERED_HASH_LIMIT);
  }

  ReferencedFiles(Table table, long bufferedHashLimit) {
    this.table = table;
    this.parallelism = table.getEnvironment().parallelism().limitTo(MANIFEST_CONCURRENCY);
    this.remainingHashCount = new AtomicLong(bufferedHashLimit);
  }

  /**
   * Adds the files of those manifests of {@code snapshots} that {@code filter} accepts, or of all
   * manifests of a list that has no checksum. Any unreadable file fails the call.
   */
  ReferencedFiles readSnapshots(List<Snapshot> snapshots, Predicate<ManifestDescriptor> filter) {
    Map<Location, ManifestDescriptor> manifests = new ConcurrentSkipListMap<>();
    parallelism.forEach(
        snapshots,
        snapshot -> {
          Location list = Location.parse(snapshot.manifestListLocation());
          byte[] content = table.getStore().readObject(list);
          boolean hasChecksum = AvroHeader.verifyChecksum(list, content);
          addFile(list);
          SnapshotFiles.decodeManifestList(snapshot, content).stream()
              .filter(manifest -> !hasChecksum || filter.test(manifest))
              .forEach(manifest -> manifests.putIfAbsent(manifest.location(), manifest));
        });
    parallelism.forEach(List.copyOf(manifests.values()), this::readManifest);
    return this;
  }

  /** Returns the jobs of which a file is referenced. */
  Set<String> getJobIds() {
    return filesByJob.keySet();
  }

  /** Returns a value that changes when a file of the job loses its last reference. */
  long getFingerprint(String jobId) {
    return getFiles(jobId).hashSum.get();
  }

  /** Returns a test of whether an object of the job is referenced. */
  Predicate<Location> loadReferences(String jobId) {
    JobFiles files = getFiles(jobId);
    List<long[]> hashes = new ArrayList<>(files.bufferedHashes);
    hashes.addAll(
        parallelism.map(
            List.copyOf(files.unbufferedManifests),
            manifest ->
                readLocations(manifest, jobId).stream()
                    .mapToLong(ReferencedFiles::hashName)
                    .toArray()));
    long[] sortedHashes = sortHashes(hashes);
    return location -> Arrays.binarySearch(sortedHashes, hashName(location.uri())) >= 0;
  }

  /**
   * Checks that the job's files exist if a manifest without a checksum names them. A damaged name
   * would otherwise make the intact file look unreferenced (rule 24).
   */
  void verifyReferences(String jobId) {
    List<ManifestDescriptor> manifests = List.copyOf(getFiles(jobId).manifestsWithoutChecksum);
    if (manifests.isEmpty()) {
      return;
    }
    Queue<long[]> pages = new ConcurrentLinkedQueue<>();
    if (TableLayout.isJobId(jobId)) {
      new PrefixLister(table)
          .forEachPage(
              table.getLayout().getDataPrefix().resolve(jobId),
              objects ->
                  pages.add(
                      objects.stream()
                          .mapToLong(object -> hashName(object.location().uri()))
                          .toArray()));
    }
    long[] listedHashes = sortHashes(pages);
    parallelism.forEach(
        manifests,
        manifest -> {
          for (String location : readLocations(manifest, jobId)) {
            if (Arrays.binarySearch(listedHashes, hashName(location)) < 0
                && table.getStore().headObject(Location.parse(location)).isEmpty()) {
              throw StagewriteException.of(
                  ErrorCode.OBJECT_CHANGED,
                  "Manifest %s has no checksum and names %s, which does not exist. It may be corrupt, so nothing was deleted",
                  manifest.location(),
                  location);
            }
          }
        });
  }

  private JobFiles getFiles(String jobId) {
    return filesByJob.getOrDefault(jobId, new JobFiles());
  }

  private void addFile(Location location) {
    JobFiles files =
        filesByJob.computeIfAbsent(
            TableLayout.getJobIdOfFile(location.uri()), jobId -> new JobFiles());
    long hash = hashName(location.uri());
    files.bufferedHashes.add(new long[] {hash});
    files.hashSum.addAndGet(hash);
  }

  private void readManifest(ManifestDescriptor manifest) {
    byte[] content = table.getStore().readObject(manifest.location());
    boolean hasChecksum = SnapshotFiles.checkManifest(manifest, content);
    addFile(manifest.location());
    if (!hasChecksum) {
      addFile(DataFileChecksums.getSeparateFile(manifest.location()));
    }
    Map<String, LongStream.Builder> hashesByJob = new HashMap<>();
    SnapshotFiles.forEachLiveLocation(
        manifest,
        content,
        location ->
            hashesByJob
                .computeIfAbsent(
                    TableLayout.getJobIdOfFile(location), jobId -> LongStream.builder())
                .add(hashName(location)));
    hashesByJob.forEach(
        (jobId, builder) -> {
          JobFiles files = filesByJob.computeIfAbsent(jobId, unused -> new JobFiles());
          long[] hashes = builder.build().toArray();
          files.hashSum.addAndGet(LongStream.of(hashes).sum());
          if (remainingHashCount.addAndGet(-hashes.length) >= 0
              || hashes.length <= SMALL_HASH_COUNT) {
            files.bufferedHashes.add(hashes);
          } else {
            files.unbufferedManifests.add(manifest);
          }
          if (!hasChecksum) {
            files.manifestsWithoutChecksum.add(manifest);
          }
        });
  }

  private List<String> readLocations(ManifestDescriptor manifest, String jobId) {
    List<String> locations = new ArrayList<>();
    SnapshotFiles.forEachLiveLocation(
        manifest, table.getStore().readObject(manifest.location()), locations::add);
    locations.removeIf(location -> !TableLayout.getJobIdOfFile(location).equals(jobId));
    return locations;
  }

  private static long[] sortHashes(Collection<long[]> arrays) {
    long[] hashes = new long[arrays.stream().mapToInt(array -> array.length).sum()];
    arrays.forEach(LongBuffer.wrap(hashes)::put);
    Arrays.sort(hashes);
    return hashes;
  }

  private static long hashName(String location) {
    UUID digest =
        UUID.nameUUIDFromBytes(location.substring(location.lastIndexOf('/') + 1).getBytes(UTF_8));
    return digest.getMostSignificantBits() ^ digest.getLeastSignificantBits();
  }
}
