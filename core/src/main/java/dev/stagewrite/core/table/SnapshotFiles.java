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
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;

/** Reads the live data files of a snapshot of any Iceberg table. */
public final class SnapshotFiles {
  private SnapshotFiles() {}

  /** Applies {@code function} to each live data file, whatever rows its delete files remove. */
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
            snapshot.dataManifests(fileIo),
            manifest -> {
              List<T> results = new ArrayList<>();
              try (ManifestReader<DataFile> reader =
                  ManifestFiles.read(
                      manifest,
                      fileIo,
                      Map.of(
                          manifest.partitionSpecId(), getSpec.apply(manifest.partitionSpecId())))) {
                reader.forEach(file -> results.add(function.apply(file)));
              } catch (IOException e) {
                throw new UncheckedIOException("Cannot read manifest " + manifest.path(), e);
              }
              return results;
            })
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  /** Returns the rows that readers see, as far as the summary of {@code snapshot} states them. */
  public static @Nullable Long findLiveRowCount(Snapshot snapshot) {
    String total = snapshot.summary().get(SnapshotSummary.TOTAL_RECORDS_PROP);
    return total == null
        ? null
        : Long.parseLong(total)
            - Long.parseLong(
                snapshot.summary().getOrDefault(SnapshotSummary.TOTAL_POS_DELETES_PROP, "0"));
  }

  /** Reads the data manifests in a snapshot's list. */
  public static List<ManifestDescriptor> readManifestList(ObjectStore store, Snapshot snapshot) {
    return readAllManifests(store, snapshot).stream()
        .filter(manifest -> !manifest.listsDeleteFiles())
        .toList();
  }

  /**
   * Reads the data and delete manifests in a snapshot's list. Unlike {@code Snapshot.allManifests},
   * it caches nothing.
   */
  public static List<ManifestDescriptor> readAllManifests(ObjectStore store, Snapshot snapshot) {
    return decodeManifestList(
        snapshot, store.readObject(Location.parse(snapshot.manifestListLocation())));
  }

  /** Verifies the {@code content} of a manifest list, and returns its data and delete manifests. */
  public static List<ManifestDescriptor> decodeManifestList(Snapshot snapshot, byte[] content) {
    List<ManifestDescriptor> manifests = decodeManifests(snapshot, content);
    String fileCount =
        snapshot.summary() == null ? null : snapshot.summary().get("total-data-files");
    if (fileCount != null) {
      checkFileCount(
          snapshot.manifestListLocation(),
          manifests.stream()
              .filter(manifest -> !manifest.listsDeleteFiles())
              .mapToLong(ManifestDescriptor::countLiveFiles)
              .sum(),
          Long.parseLong(fileCount));
    }
    return manifests;
  }

  private static List<ManifestDescriptor> decodeManifests(Snapshot snapshot, byte[] content) {
    Location location = Location.parse(snapshot.manifestListLocation());
    AvroHeader.verifyChecksum(location, content);

    try {
      return SnapshotParser.fromJson(SnapshotParser.toJson(snapshot, false))
          .allManifests(new StoreFileIo(unused -> content))
          .stream()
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
    readManifest(manifest, content, spec, List.of("*"), file -> consumer.accept((DataFile) file));
  }

  /** Returns the live files of a delete manifest, with partition values of {@code spec}'s types. */
  public static List<DeleteFile> readDeleteFiles(
      ManifestDescriptor manifest, byte[] content, PartitionSpec spec) {
    List<DeleteFile> files = new ArrayList<>();
    readManifest(
        manifest, content, spec, List.of("*"), file -> files.add(((DeleteFile) file).copy()));
    return files;
  }

  /** As {@link #forEachLiveLocation}, but also decodes each file's size and row count. */
  public static void forEachLiveFileSize(
      ManifestDescriptor manifest, byte[] content, Consumer<ContentFile<?>> consumer) {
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
      Consumer<ContentFile<?>> consumer) {
    checkManifest(manifest, content);
    long fileCount = 0;
    ManifestFile view = new ManifestFileView(manifest);
    FileIO fileIo = new StoreFileIo(location -> content);
    Map<Integer, PartitionSpec> specs = Map.of(manifest.specId(), spec);
    try (ManifestReader<?> reader =
        manifest.listsDeleteFiles()
            ? ManifestFiles.readDeleteManifest(view, fileIo, specs)
            : ManifestFiles.read(view, fileIo, specs)) {
      for (ContentFile<?> file : reader.select(columns)) {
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
