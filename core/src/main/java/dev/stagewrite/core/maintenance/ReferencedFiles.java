package dev.stagewrite.core.maintenance;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.ChecksumFile;
import dev.stagewrite.core.table.ManifestDescriptor;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.Table;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.apache.iceberg.Snapshot;

/**
 * The manifest lists, manifests, checksum files and data files that some snapshots reference.
 *
 * <p>A file is identified by a 64-bit hash of its name, which contains a random id. The name,
 * unlike the whole location, is the same when the table is reached through a symbolic link or was
 * copied. A hash collision only keeps a file.
 */
final class ReferencedFiles {
  private static final int MANIFEST_CONCURRENCY = 32;

  private final long[] sortedHashes;

  private ReferencedFiles(long[] sortedHashes) {
    this.sortedHashes = sortedHashes;
  }

  /**
   * Reads the manifests of {@code snapshots} that {@code filter} accepts. Any unreadable file fails
   * the call.
   */
  static ReferencedFiles read(
      Table table, List<Snapshot> snapshots, Predicate<ManifestDescriptor> filter) {
    Parallelism parallelism = table.getEnvironment().parallelism().limitTo(MANIFEST_CONCURRENCY);
    Map<Location, ManifestDescriptor> manifests = new ConcurrentSkipListMap<>();
    parallelism.forEach(
        snapshots,
        snapshot ->
            SnapshotFiles.readManifestList(table.getStore(), snapshot).stream()
                .filter(filter)
                .forEach(manifest -> manifests.putIfAbsent(manifest.location(), manifest)));
    List<long[]> manifestHashes =
        parallelism.map(
            List.copyOf(manifests.values()),
            manifest -> {
              LongStream.Builder hashes =
                  LongStream.builder()
                      .add(hashName(manifest.location().uri()))
                      .add(hashName(ChecksumFile.getLocation(manifest.location()).uri()));
              SnapshotFiles.forEachLiveLocation(
                  manifest,
                  table.getStore().readObject(manifest.location()),
                  location -> hashes.add(hashName(location)));
              return hashes.build().toArray();
            });
    return new ReferencedFiles(
        LongStream.concat(
                snapshots.stream().mapToLong(snapshot -> hashName(snapshot.manifestListLocation())),
                manifestHashes.stream().flatMapToLong(LongStream::of))
            .sorted()
            .toArray());
  }

  boolean containsFile(Location location) {
    return Arrays.binarySearch(sortedHashes, hashName(location.uri())) >= 0;
  }

  private static long hashName(String location) {
    UUID digest =
        UUID.nameUUIDFromBytes(location.substring(location.lastIndexOf('/') + 1).getBytes(UTF_8));
    return digest.getMostSignificantBits() ^ digest.getLeastSignificantBits();
  }
}
