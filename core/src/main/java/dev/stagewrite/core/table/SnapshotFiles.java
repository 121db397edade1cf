package dev.stagewrite.core.table;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;

/** Reads the live data files of a snapshot of any Iceberg table. */
public final class SnapshotFiles {
  private SnapshotFiles() {}

  /**
   * Applies {@code function} to each live data file, reading manifests in parallel. A snapshot with
   * delete files is refused.
   */
  public static <T> List<T> mapDataFiles(
      Environment environment,
      TableMetadata metadata,
      Snapshot snapshot,
      Function<DataFile, T> function) {
    return mapDataFiles(environment, metadata, snapshot, metadata::spec, function);
  }

  /** As the other overload, but partition values have the types of {@code getSpec}'s results. */
  public static <T> List<T> mapDataFiles(
      Environment environment,
      TableMetadata metadata,
      Snapshot snapshot,
      IntFunction<PartitionSpec> getSpec,
      Function<DataFile, T> function) {
    FileIO fileIo = new StoreFileIo(environment.store());
    return environment
        .parallelism()
        .map(
            snapshot.allManifests(fileIo),
            manifest -> {
              List<T> results = new ArrayList<>();
              if (manifest.content() == ManifestContent.DATA) {
                try (ManifestReader<DataFile> reader =
                    ManifestFiles.read(
                        manifest,
                        fileIo,
                        Map.of(
                            manifest.partitionSpecId(),
                            getSpec.apply(manifest.partitionSpecId())))) {
                  reader.forEach(file -> results.add(function.apply(file)));
                } catch (IOException e) {
                  throw new UncheckedIOException("Cannot read manifest " + manifest.path(), e);
                }
              } else if (manifest.hasAddedFiles() || manifest.hasExistingFiles()) {
                throw StagewriteException.ofInvalidInput(
                    "Table %s has delete files (manifest %s), which are not supported. Compact the table first",
                    metadata.location(), manifest.path());
              }
              return results;
            })
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  /**
   * Reads the data manifests in a snapshot's list. Unlike {@code Snapshot.allManifests}, it caches
   * nothing.
   */
  public static List<ManifestDescriptor> readManifestList(ObjectStore store, Snapshot snapshot) {
    return decodeManifestList(
        snapshot, store.readObject(Location.parse(snapshot.manifestListLocation())));
  }

  /** Verifies and decodes the {@code content} of a snapshot's manifest list. */
  public static List<ManifestDescriptor> decodeManifestList(Snapshot snapshot, byte[] content) {
    List<ManifestDescriptor> manifests = decodeManifests(snapshot, content, ManifestContent.DATA);
    String fileCount =
        snapshot.summary() == null ? null : snapshot.summary().get("total-data-files");
    if (fileCount != null) {
      checkFileCount(
          snapshot.manifestListLocation(),
          manifests.stream().mapToLong(ManifestDescriptor::countLiveFiles).sum(),
          Long.parseLong(fileCount));
    }
    return manifests;
  }

  /** Returns the delete manifests in the {@code content} of a snapshot's manifest list. */
  public static List<ManifestDescriptor> decodeDeleteManifests(Snapshot snapshot, byte[] content) {
    return decodeManifests(snapshot, content, ManifestContent.DELETES);
  }

  private static List<ManifestDescriptor> decodeManifests(
      Snapshot snapshot, byte[] content, ManifestContent kind) {
    Location location = Location.parse(snapshot.manifestListLocation());
    AvroHeader.verifyChecksum(location, content);

    try {
      return SnapshotParser.fromJson(SnapshotParser.toJson(snapshot, false))
          .allManifests(new StoreFileIo(unused -> content))
          .stream()
          .filter(manifest -> manifest.content() == kind)
          .map(manifest -> ManifestDescriptor.of(manifest, manifest.length()))
          .toList();
    } catch (RuntimeException e) {
      throw describeCorruption(location, e);
    }
  }

  /**
   * Passes the location of each live file of a manifest to {@code consumer}, without decoding
   * partitions or statistics.
   */
  public static void forEachLiveLocation(
      ManifestDescriptor manifest, byte[] content, Consumer<String> consumer) {
    readManifest(
        manifest,
        content,
        PartitionSpec.unpartitioned(),
        List.of(DataFile.FILE_PATH.name()),
        file -> consumer.accept(file.location()));
  }

  /**
   * Passes each live file of a manifest to {@code consumer}, which must copy what it keeps.
   * Partition values have the types of {@code spec}.
   */
  public static void forEachLiveFile(
      ManifestDescriptor manifest,
      byte[] content,
      PartitionSpec spec,
      Consumer<DataFile> consumer) {
    readManifest(manifest, content, spec, List.of("*"), consumer);
  }

  /** As {@link #forEachLiveFile}, but decodes only each file's location, size and row count. */
  public static void forEachLiveFileSize(
      ManifestDescriptor manifest, byte[] content, Consumer<DataFile> consumer) {
    readManifest(
        manifest,
        content,
        PartitionSpec.unpartitioned(),
        List.of(DataFile.FILE_PATH.name(), DataFile.FILE_SIZE.name(), DataFile.RECORD_COUNT.name()),
        consumer);
  }

  private static void readManifest(
      ManifestDescriptor manifest,
      byte[] content,
      PartitionSpec spec,
      List<String> columns,
      Consumer<DataFile> consumer) {
    checkManifest(manifest, content);
    long fileCount = 0;
    try (ManifestReader<DataFile> reader =
        ManifestFiles.read(
                new ManifestFileView(manifest),
                new StoreFileIo(location -> content),
                Map.of(manifest.specId(), spec))
            .select(columns)) {
      for (DataFile file : reader) {
        consumer.accept(file);
        fileCount++;
      }
    } catch (StagewriteException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      throw describeCorruption(manifest.location(), e);
    }
    checkFileCount(manifest.location().uri(), fileCount, manifest.countLiveFiles());
  }

  /**
   * Avro reads a truncated file as a shorter one, whose missing entries would look unreferenced.
   */
  private static void checkFileCount(String location, long fileCount, long expectedCount) {
    if (fileCount != expectedCount) {
      throw StagewriteException.of(
          ErrorCode.CORRUPT_DATA,
          "%s is corrupt: it lists %d data files; expected %d",
          location,
          fileCount,
          expectedCount);
    }
  }

  /**
   * Verifies the length and the checksum of a manifest, and returns false if it has no checksum.
   *
   * @throws StagewriteException CORRUPT_DATA if the manifest is damaged
   */
  public static boolean checkManifest(ManifestDescriptor manifest, byte[] content) {
    if (content.length != manifest.sizeBytes()) {
      throw StagewriteException.of(
          ErrorCode.CORRUPT_DATA,
          "%s is corrupt: it has sizeBytes=%d; expected %d",
          manifest.location(),
          content.length,
          manifest.sizeBytes());
    }
    return AvroHeader.verifyChecksum(manifest.location(), content);
  }

  static StagewriteException describeCorruption(Location location, Exception cause) {
    return new StagewriteException(
        ErrorCode.CORRUPT_DATA,
        location
            + " is corrupt: "
            + Objects.requireNonNullElse(cause.getMessage(), cause.toString()),
        cause);
  }
}
