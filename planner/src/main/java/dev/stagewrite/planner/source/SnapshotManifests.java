package dev.stagewrite.planner.source;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.AvroHeader;
import dev.stagewrite.core.table.DataFileChecksums;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.StoreFileIo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.StreamSupport;
import org.apache.avro.AvroRuntimeException;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** The manifests of a snapshot that have live files, checked against the counts in its metadata. */
final class SnapshotManifests {
  /** More decoding threads would starve the JIT compiler of a new process (journal/pruning.md). */
  private static final Semaphore DECODING_PERMITS =
      new Semaphore(Math.max(1, Runtime.getRuntime().availableProcessors() / 2));

  /** A manifest of release 0.1.0 has no checksum, but lies in the directory of its job. */
  private static final Pattern OWN_PATH_PATTERN = Pattern.compile("/metadata/[^/]+/[^/]+$");

  private final ObjectStore store;
  private final TableMetadata metadata;
  private final @Nullable Snapshot snapshot;
  private final FileIO fileIo;
  private final List<ManifestFile> manifests;
  private final boolean hasDeleteFiles;

  SnapshotManifests(
      Environment environment, TableMetadata metadata, @Nullable Snapshot snapshot, FileIO fileIo) {
    store = environment.store();
    this.metadata = metadata;
    this.snapshot = snapshot;
    this.fileIo = fileIo;
    List<ManifestFile> allManifests =
        snapshot == null
            ? List.of()
            : snapshot.allManifests(fileIo).stream()
                .filter(manifest -> manifest.hasAddedFiles() || manifest.hasExistingFiles())
                .sorted(Comparator.comparingLong(manifest -> getCommitMillis(metadata, manifest)))
                .toList();
    manifests =
        allManifests.stream()
            .filter(manifest -> manifest.content() == ManifestContent.DATA)
            .toList();
    List<ManifestFile> deleteManifests =
        allManifests.stream()
            .filter(manifest -> manifest.content() != ManifestContent.DATA)
            .toList();
    if (snapshot != null) {
      checkFileCount(
          String.valueOf(snapshot.manifestListLocation()),
          countLiveFiles(manifests),
          findTotal(SnapshotSummary.TOTAL_DATA_FILES_PROP));
      checkFileCount(
          String.valueOf(snapshot.manifestListLocation()),
          countLiveFiles(deleteManifests),
          findTotal(SnapshotSummary.TOTAL_DELETE_FILES_PROP));
    }
    environment.parallelism().forEach(deleteManifests, this::checkDeleteManifest);
    hasDeleteFiles = !deleteManifests.isEmpty();
  }

  private void checkDeleteManifest(ManifestFile manifest) {
    try (ManifestReader<DeleteFile> reader =
        ManifestFiles.readDeleteManifest(manifest, fileIo, metadata.specsById())
            .select(List.of("file_path"))) {
      checkFileCount(manifest, StreamSupport.stream(reader.spliterator(), false).count());
    } catch (IOException | UncheckedIOException | AvroRuntimeException e) {
      throw createManifestException(manifest, e);
    }
  }

  private StagewriteException createManifestException(ManifestFile manifest, Exception cause) {
    PartitionSpec spec = metadata.spec(manifest.partitionSpecId());
    boolean hasFixedValue =
        spec != null
            && spec.partitionType().fields().stream()
                .anyMatch(field -> field.type() instanceof Types.FixedType);
    return new StagewriteException(
        ErrorCode.INVALID_INPUT,
        "Cannot read manifest "
            + manifest.path()
            + ": "
            + cause.getMessage()
            + (hasFixedValue
                ? ". It has a partition value of type fixed, which Iceberg's Java library cannot read from other writers. Rewrite the table with another partitioning"
                : ""),
        cause);
  }

  /** Orders the appends of format version 1, which has no sequence numbers. */
  private static long getCommitMillis(TableMetadata metadata, ManifestFile manifest) {
    Snapshot origin =
        manifest.snapshotId() == null ? null : metadata.snapshot(manifest.snapshotId());
    return origin == null || manifest.sequenceNumber() > 0 ? 0 : origin.timestampMillis();
  }

  @Nullable Long findTotal(String property) {
    String total =
        snapshot == null || snapshot.summary() == null ? null : snapshot.summary().get(property);
    return total == null ? null : Long.valueOf(total);
  }

  /** Returns null if a manifest of format version 1 has no counts. */
  private static @Nullable Long countLiveFiles(List<ManifestFile> manifests) {
    return manifests.stream()
            .anyMatch(
                manifest ->
                    manifest.addedFilesCount() == null || manifest.existingFilesCount() == null)
        ? null
        : Long.valueOf(
            manifests.stream()
                .mapToLong(manifest -> manifest.addedFilesCount() + manifest.existingFilesCount())
                .sum());
  }

  /** Avro reads a truncated file as a shorter one, which would silently drop input. */
  private static void checkFileCount(
      String path, @Nullable Long fileCount, @Nullable Long expectedCount) {
    if (fileCount != null && expectedCount != null && fileCount < expectedCount) {
      throw StagewriteException.ofInvalidInput(
          "%s is corrupt: it lists %d files; expected %d", path, fileCount, expectedCount);
    }
  }

  /**
   * Passes the {@code columnNames} of each live entry to {@code action}, with its file's CRC32C.
   */
  void readDataFiles(
      ManifestFile manifest,
      Map<Integer, PartitionSpec> specs,
      List<String> columnNames,
      BiConsumer<DataFile, @Nullable Integer> action) {
    Location location = Location.parse(manifest.path());
    byte[] content = store.readObject(location);
    boolean isOwnManifest =
        AvroHeader.verifyChecksum(location, content)
            || OWN_PATH_PATTERN.matcher(location.uri()).find();
    DataFileChecksums checksums =
        isOwnManifest ? DataFileChecksums.read(store, location, content) : null;
    try (ManifestReader<DataFile> reader =
        ManifestFiles.read(manifest, new StoreFileIo(unused -> content), specs)
            .select(columnNames)) {
      long fileCount = 0;
      DECODING_PERMITS.acquireUninterruptibly();
      try {
        for (DataFile file : reader) {
          fileCount++;
          action.accept(file, checksums == null ? null : checksums.getCrc32c(file));
        }
      } finally {
        DECODING_PERMITS.release();
      }
      checkFileCount(manifest, fileCount);
    } catch (IOException
        | UncheckedIOException
        | AvroRuntimeException
        | IndexOutOfBoundsException e) {
      throw createManifestException(manifest, e);
    }
  }

  private static void checkFileCount(ManifestFile manifest, long fileCount) {
    checkFileCount(manifest.path(), fileCount, countLiveFiles(List.of(manifest)));
  }

  List<ManifestFile> getDataManifests() {
    return manifests;
  }

  boolean hasDeleteFiles() {
    return hasDeleteFiles;
  }
}
