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
import java.util.function.Predicate;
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
    results.addAll(
        parallelism.map(parentManifests, manifest -> carryManifest(manifest, changedPaths)));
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

  private Result carryManifest(ManifestDescriptor manifest, Set<String> changedPaths) {
    if (changedPaths.isEmpty()) {
      return new Result(List.of(manifest), List.of(), List.of(), true);
    }
    Predicate<DeleteFile> isDropped =
        file -> {
          String dataFile = ContentFileUtil.referencedDataFileLocation(file);
          return dataFile != null && changedPaths.contains(dataFile);
        };
    PartitionSpec spec = bindSpec(manifest.specId());
    byte[] content = job.getTable().getStore().readObject(manifest.location());
    List<DeleteFile> files = SnapshotFiles.readDeleteFiles(manifest, content, spec);
    List<DeleteFile> droppedFiles = files.stream().filter(isDropped).toList();
    boolean hasOnlyVectors = files.stream().allMatch(ContentFileUtil::isDV);
    if (droppedFiles.isEmpty()) {
      return new Result(List.of(manifest), List.of(), List.of(), hasOnlyVectors);
    }
    if (droppedFiles.size() < files.size()) {
      EarlierSpecs.checkTypes(spec);
    }
    List<Long> addingSnapshotIds = FileRemover.readSnapshotIds(manifest, content);
    ManifestDescriptor replacement =
        writeManifest(
            spec,
            writer -> {
              for (DeleteFile file : files) {
                if (isDropped.test(file)) {
                  writer.delete(file, file.dataSequenceNumber(), file.fileSequenceNumber());
                } else {
                  writer.existing(
                      file,
                      addingSnapshotIds.get(Math.toIntExact(file.pos())),
                      file.dataSequenceNumber(),
                      file.fileSequenceNumber());
                }
              }
            });
    return new Result(List.of(replacement), List.of(), droppedFiles, hasOnlyVectors);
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
