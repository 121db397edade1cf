package dev.stagewrite.core.commit;

import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.AvroHeader;
import dev.stagewrite.core.table.DeletionVector;
import dev.stagewrite.core.table.ManifestDescriptor;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.util.ContentFileUtil;

/**
 * Builds the delete manifests of a new version. It drops the delete files that refer only to a data
 * file which the version removes or gives a new deletion vector, so no data file has two vectors.
 */
record DeleteManifestEditor(
    Job job, TableMetadata metadata, int formatVersion, long snapshotId, long sequenceNumber) {
  /**
   * The delete manifests of a version.
   *
   * @param hasOnlyVectors false if a changed data file may have deletes of another kind, whose
   *     number of rows is unknown
   */
  record Result(
      List<ManifestDescriptor> manifests,
      List<DeleteFile> addedFiles,
      List<DeleteFile> droppedFiles,
      boolean hasOnlyVectors) {
    static final Result EMPTY = new Result(List.of(), List.of(), List.of(), true);

    static Result combineResults(List<Result> results) {
      return new Result(
          results.stream().flatMap(result -> result.manifests.stream()).toList(),
          results.stream().flatMap(result -> result.addedFiles.stream()).toList(),
          results.stream().flatMap(result -> result.droppedFiles.stream()).toList(),
          results.stream().allMatch(Result::hasOnlyVectors));
    }

    long countAddedPositions() {
      return addedFiles.stream().mapToLong(DeleteFile::recordCount).sum();
    }

    long countDroppedPositions() {
      return droppedFiles.stream().mapToLong(DeleteFile::recordCount).sum();
    }
  }

  /** A manifest's live files, and the snapshot that added each entry if any file is dropped. */
  private record ParentManifest(
      ManifestDescriptor descriptor,
      List<DeleteFile> keptFiles,
      List<DeleteFile> droppedFiles,
      List<Long> addingSnapshotIds) {}

  /**
   * Writes the manifests that differ from {@code parentManifests}.
   *
   * @param removedPaths the data files that the version removes
   * @param vectors the new vectors, by the manifest entry of their data file
   */
  Result editManifests(
      List<ManifestDescriptor> parentManifests,
      Set<String> removedPaths,
      Map<DataFile, DeletionVector> vectors) {
    Set<String> changedPaths = new HashSet<>(removedPaths);
    Map<Integer, List<DeleteFile>> addedFilesBySpec = new TreeMap<>();
    vectors.forEach(
        (dataFile, vector) -> {
          changedPaths.add(dataFile.location());
          addedFilesBySpec
              .computeIfAbsent(dataFile.specId(), specId -> new ArrayList<>())
              .add(
                  vector
                      .toDeleteFile(bindSpec(dataFile.specId()), dataFile.location())
                      .withPartition(dataFile.partition())
                      .build());
        });
    Parallelism parallelism = job.getTable().getEnvironment().parallelism();
    List<Result> results =
        new ArrayList<>(
            parallelism.map(
                List.copyOf(addedFilesBySpec.entrySet()),
                files -> addVectors(bindSpec(files.getKey()), files.getValue())));
    if (changedPaths.isEmpty()) {
      return new Result(parentManifests, List.of(), List.of(), true);
    }
    List<ParentManifest> parents =
        parallelism.map(parentManifests, manifest -> readManifest(manifest, changedPaths));
    Set<String> livePaths =
        parents.stream()
            .flatMap(parent -> parent.keptFiles().stream())
            .map(DeleteFile::location)
            .collect(Collectors.toSet());
    results.addAll(parallelism.map(parents, parent -> carryManifest(parent, livePaths)));
    return Result.combineResults(results);
  }

  private PartitionSpec bindSpec(int specId) {
    return EarlierSpecs.bindSpec(metadata, specId);
  }

  private Result addVectors(PartitionSpec spec, List<DeleteFile> files) {
    EarlierSpecs.checkTypes(spec);
    files.sort(Comparator.comparing(DeleteFile::referencedDataFile));
    return new Result(
        List.of(writeManifest(spec, writer -> files.forEach(writer::add))), files, List.of(), true);
  }

  private ParentManifest readManifest(ManifestDescriptor manifest, Set<String> changedPaths) {
    byte[] content = job.getTable().getStore().readObject(manifest.location());
    List<DeleteFile> keptFiles = new ArrayList<>();
    List<DeleteFile> droppedFiles = new ArrayList<>();
    for (DeleteFile file :
        SnapshotFiles.readDeleteFiles(manifest, content, bindSpec(manifest.specId()))) {
      String dataFile = ContentFileUtil.referencedDataFileLocation(file);
      (dataFile != null && changedPaths.contains(dataFile) ? droppedFiles : keptFiles).add(file);
    }
    return new ParentManifest(
        manifest,
        keptFiles,
        droppedFiles,
        droppedFiles.isEmpty() ? List.of() : FileRemover.readSnapshotIds(manifest, content));
  }

  /**
   * Iceberg's expiry deletes the file of each DELETED entry, so a vector gets none while its Puffin
   * file is one of {@code livePaths}. Those entries have a manifest of their own, so that the next
   * version drops their partition values.
   */
  private Result carryManifest(ParentManifest parent, Set<String> livePaths) {
    boolean hasOnlyVectors =
        Stream.concat(parent.keptFiles().stream(), parent.droppedFiles().stream())
            .allMatch(ContentFileUtil::isDV);
    if (parent.droppedFiles().isEmpty()) {
      return new Result(List.of(parent.descriptor()), List.of(), List.of(), hasOnlyVectors);
    }
    PartitionSpec spec = bindSpec(parent.descriptor().specId());
    List<ManifestDescriptor> manifests = new ArrayList<>();
    if (!parent.keptFiles().isEmpty()) {
      EarlierSpecs.checkTypes(spec);
      manifests.add(writeManifest(spec, writer -> keepFiles(parent, writer)));
    }
    List<DeleteFile> deletedFiles =
        parent.droppedFiles().stream()
            .filter(file -> !livePaths.contains(file.location()))
            .toList();
    if (!deletedFiles.isEmpty()) {
      manifests.add(
          writeManifest(
              spec,
              writer ->
                  deletedFiles.forEach(
                      file ->
                          writer.delete(
                              file, file.dataSequenceNumber(), file.fileSequenceNumber()))));
    }
    return new Result(manifests, List.of(), parent.droppedFiles(), hasOnlyVectors);
  }

  private static void keepFiles(ParentManifest parent, ManifestWriter<DeleteFile> writer) {
    for (DeleteFile file : parent.keptFiles()) {
      writer.existing(
          file,
          parent.addingSnapshotIds().get(Math.toIntExact(file.pos())),
          file.dataSequenceNumber(),
          file.fileSequenceNumber());
    }
  }

  private ManifestDescriptor writeManifest(
      PartitionSpec spec, Consumer<ManifestWriter<DeleteFile>> addEntries) {
    Table table = job.getTable();
    Location location =
        table
            .getLayout()
            .getManifestPrefix(job.getId())
            .resolve(table.getEnvironment().generateUuid() + ".avro");
    InMemoryOutputFile output = new InMemoryOutputFile(location.uri());
    ManifestWriter<DeleteFile> writer =
        ManifestFiles.writeDeleteManifest(formatVersion, spec, output, snapshotId);
    try (writer) {
      addEntries.accept(writer);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    byte[] content = AvroHeader.addChecksum(output.toByteArray(), Map.of());
    table.writeFile(location, content);
    return ManifestDescriptor.of(writer.toManifestFile(), content.length)
        .assignSnapshot(snapshotId, sequenceNumber);
  }
}
