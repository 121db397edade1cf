package dev.stagewrite.core.commit;

import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.DeletionVector;
import dev.stagewrite.core.table.ManifestDescriptor;
import dev.stagewrite.core.table.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.InternalData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.Types;

/**
 * Rewrites the manifests of a version's parent, with DELETED entries for the files that a job
 * removes.
 */
final class FileRemover {
  private static final int MANIFEST_CONCURRENCY = 16;
  private static final Schema SNAPSHOT_ID_SCHEMA =
      new Schema(Types.NestedField.optional(1, "snapshot_id", Types.LongType.get()));

  /** A manifest of the new version, and the size of the files that it marks as deleted. */
  record Result(ManifestDescriptor manifest, long deletedSizeBytes) {}

  /** Selects the files to remove. */
  interface Selector {
    /** Returns false only if {@code manifest} has no such file. */
    boolean mayOverlap(ManifestDescriptor manifest);

    boolean isReplaced(DataFile file);

    /** Returns the new vector of a file that stays. */
    default Optional<DeletionVector> findVector(DataFile file) {
      return Optional.empty();
    }
  }

  /** Selects files by their locations. */
  record LocationSelector(Map<Location, Optional<DeletionVector>> vectors) implements Selector {
    static LocationSelector of(List<Fragment.RemovedFile> changedFiles) {
      Map<Location, Optional<DeletionVector>> vectors = new HashMap<>();
      changedFiles.forEach(
          file -> vectors.put(file.location(), Optional.ofNullable(file.vector())));
      return new LocationSelector(vectors);
    }

    @Override
    public boolean mayOverlap(ManifestDescriptor manifest) {
      return !vectors.isEmpty();
    }

    @Override
    public boolean isReplaced(DataFile file) {
      return Optional.empty().equals(vectors.get(Location.parse(file.location())));
    }

    @Override
    public Optional<DeletionVector> findVector(DataFile file) {
      return vectors.getOrDefault(Location.parse(file.location()), Optional.empty());
    }
  }

  /** Selects every file. */
  record FullSelector() implements Selector {
    @Override
    public boolean mayOverlap(ManifestDescriptor manifest) {
      return true;
    }

    @Override
    public boolean isReplaced(DataFile file) {
      return true;
    }
  }

  private final Set<String> removedFiles = ConcurrentHashMap.newKeySet();
  private final Map<DataFile, DeletionVector> vectors = new ConcurrentHashMap<>();
  private final Job job;
  private final Selector selector;
  private final int formatVersion;
  private final IntFunction<PartitionSpec> specOfId;

  /** {@code specOfId} returns a spec of the table, bound to its schema after the commit. */
  FileRemover(Job job, Selector selector, IntFunction<PartitionSpec> specOfId, int formatVersion) {
    this.job = job;
    this.formatVersion = formatVersion;
    this.selector = selector;
    this.specOfId = specOfId;
  }

  /** Returns {@code manifests} with a written replacement for each one that has selected files. */
  List<Result> rewriteManifests(
      List<ManifestDescriptor> manifests, long snapshotId, long sequenceNumber) {
    Map<Location, List<Result>> replacements = new ConcurrentHashMap<>();
    job.getTable()
        .getEnvironment()
        .parallelism()
        .limitTo(MANIFEST_CONCURRENCY)
        .forEach(
            manifests.stream().filter(selector::mayOverlap).toList(),
            manifest ->
                replacements.put(
                    manifest.location(), rewriteManifest(manifest, snapshotId, sequenceNumber)));
    return manifests.stream()
        .flatMap(
            manifest ->
                replacements
                    .getOrDefault(manifest.location(), List.of(new Result(manifest, 0)))
                    .stream())
        .toList();
  }

  /** Returns the files that {@link #rewriteManifests} has marked as deleted. */
  Set<String> getRemovedFiles() {
    return removedFiles;
  }

  /** Returns the new vectors of the files that {@link #rewriteManifests} has found. */
  Map<DataFile, DeletionVector> getVectors() {
    return vectors;
  }

  private List<Result> rewriteManifest(
      ManifestDescriptor manifest, long snapshotId, long sequenceNumber) {
    Table table = job.getTable();
    PartitionSpec spec = specOfId.apply(manifest.specId());
    ExistingManifest existing = ExistingManifest.read(table, manifest, spec);
    for (DataFile file : existing.liveFiles()) {
      selector.findVector(file).ifPresent(vector -> vectors.put(file.copyWithoutStats(), vector));
    }
    List<DataFile> replacedFiles =
        existing.liveFiles().stream().filter(selector::isReplaced).toList();
    if (replacedFiles.isEmpty()) {
      return List.of(new Result(manifest, 0));
    }
    List<Result> results = new ArrayList<>();
    ManifestEncoder encoder = new ManifestEncoder(job, spec, snapshotId, formatVersion);
    if (replacedFiles.size() < existing.liveFiles().size()) {
      EarlierSpecs.checkTypes(spec);
      existing.prepareCopy(selector::isReplaced).accept(encoder);
      if (spec.isPartitioned()) {
        // A DELETED entry needs its partition value, which the user may have erased. The next
        // version drops a manifest that has no other entries.
        results.add(
            new Result(writeManifest(encoder).assignSnapshot(snapshotId, sequenceNumber), 0));
        encoder = new ManifestEncoder(job, spec, snapshotId, formatVersion);
      }
    }
    replacedFiles.forEach(encoder::deleteFile);
    replacedFiles.forEach(file -> removedFiles.add(file.location()));
    results.add(
        new Result(
            writeManifest(encoder).assignSnapshot(snapshotId, sequenceNumber),
            replacedFiles.stream().mapToLong(DataFile::fileSizeInBytes).sum()));
    return results;
  }

  private ManifestDescriptor writeManifest(ManifestEncoder encoder) {
    Map<Location, byte[]> files = new TreeMap<>();
    ManifestDescriptor manifest = encoder.finishManifest(files);
    files.forEach(job.getTable()::writeFile);
    return manifest;
  }

  /**
   * Reads the snapshot id of each entry, which Iceberg's public manifest reader does not expose.
   */
  static List<Long> readSnapshotIds(ManifestDescriptor manifest, byte[] content) {
    List<Long> snapshotIds = new ArrayList<>();
    try (CloseableIterable<StructLike> entries =
        InternalData.read(FileFormat.AVRO, new InMemoryInputFile(content))
            .project(SNAPSHOT_ID_SCHEMA)
            .build()) {
      entries.forEach(
          entry ->
              snapshotIds.add(
                  Objects.requireNonNullElse(entry.get(0, Long.class), manifest.snapshotId())));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return snapshotIds;
  }
}
