package dev.stagewrite.core.table;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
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
    FileIO fileIo = new StoreFileIo(environment.store());
    return environment
        .parallelism()
        .map(
            snapshot.allManifests(fileIo),
            manifest -> {
              List<T> results = new ArrayList<>();
              if (manifest.content() == ManifestContent.DATA) {
                try (ManifestReader<DataFile> reader =
                    ManifestFiles.read(manifest, fileIo, metadata.specsById())) {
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
   * Reads the manifest list of a snapshot that Stagewrite wrote. Unlike {@code
   * Snapshot.allManifests}, it caches nothing.
   */
  public static List<ManifestDescriptor> readManifestList(ObjectStore store, Snapshot snapshot) {
    return SnapshotParser.fromJson(SnapshotParser.toJson(snapshot, false))
        .allManifests(new StoreFileIo(store))
        .stream()
        .map(ManifestDescriptor::of)
        .toList();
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
    FileIO fileIo = new StoreFileIo(location -> content);
    try (ManifestReader<DataFile> reader =
        ManifestFiles.read(
            new ManifestFileView(manifest), fileIo, Map.of(manifest.specId(), spec))) {
      reader.forEach(consumer);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read manifest " + manifest.location(), e);
    }
  }
}
