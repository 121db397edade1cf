package dev.stagewrite.core.maintenance;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.StoredObject;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.AvroHeader;
import dev.stagewrite.core.table.AvroRewriter;
import dev.stagewrite.core.table.DataFileChecksums;
import dev.stagewrite.core.table.ManifestDescriptor;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.core.table.TableLayout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.jspecify.annotations.Nullable;

/** Copies the manifest lists, manifests and data files of snapshots that the target table lacks. */
final class SnapshotCopier {
  private static final int BUFFERED_MEBIBYTE_LIMIT =
      (int) Math.min(512, (Runtime.getRuntime().maxMemory() >> 20) / 4);
  private static final int READ_SIZE_BYTES = 64 << 20;
  private static final int MANIFEST_CONCURRENCY = 8;

  private final Table source;
  private final Table target;
  private final TargetNames names;
  private final Parallelism parallelism;
  private final VectorCopier vectorCopier;
  private final Map<String, ObjectInfo> manifestCopies = new ConcurrentHashMap<>();
  private final Set<Location> intactCopies = ConcurrentHashMap.newKeySet();
  private final Semaphore bufferedMebibytes = new Semaphore(BUFFERED_MEBIBYTE_LIMIT, true);
  private final AtomicLong copiedFileCount = new AtomicLong();
  private final AtomicLong copiedSizeBytes = new AtomicLong();

  SnapshotCopier(Table source, Table target, TargetNames names) {
    this.source = source;
    this.target = target;
    this.names = names;
    this.parallelism = source.getEnvironment().parallelism();
    this.vectorCopier =
        new VectorCopier(source, target, this::resolveSourceFile, this::resolveTargetFile);
  }

  long getCopiedFileCount() {
    return copiedFileCount.get();
  }

  long getCopiedSizeBytes() {
    return copiedSizeBytes.get();
  }

  /**
   * An existing list or manifest proves nothing: the target may have lost its files, or another
   * tool may have copied it.
   */
  void copySnapshot(TableHead head, Snapshot snapshot) {
    byte[] content =
        source.getStore().readObject(resolveSourceFile(snapshot.manifestListLocation()));
    List<ManifestDescriptor> manifests = SnapshotFiles.decodeManifestList(snapshot, content);
    parallelism
        .limitTo(MANIFEST_CONCURRENCY)
        .forEach(
            manifests.stream()
                .filter(manifest -> !manifestCopies.containsKey(manifest.location().uri()))
                .toList(),
            manifest ->
                manifestCopies.put(
                    manifest.location().uri(),
                    copyManifest(manifest, head.getSpec(snapshot, manifest.specId()))));
    Location copy = resolveTargetFile(snapshot.manifestListLocation());
    List<String> expectedEntries =
        manifests.stream()
            .map(manifest -> requireNonNull(manifestCopies.get(manifest.location().uri())))
            .map(manifest -> manifest.sizeBytes() + " " + manifest.location())
            .toList();
    if (findIntactCopy(target, copy)
        .filter(
            list ->
                SnapshotFiles.decodeManifestList(snapshot, list).stream()
                    .map(manifest -> manifest.sizeBytes() + " " + manifest.location())
                    .toList()
                    .equals(expectedEntries))
        .isEmpty()) {
      target.writeFile(
          copy,
          AvroRewriter.relocateManifestList(
              content, uri -> requireNonNull(manifestCopies.get(uri))));
    }
  }

  /** Returns the content of a list or manifest of the target, unless it is missing or corrupt. */
  static Optional<byte[]> findIntactCopy(Table target, Location location) {
    return findUnlessCorrupt(
        () -> {
          Optional<byte[]> content =
              target.getStore().getObject(location).map(StoredObject::content);
          content.ifPresent(bytes -> AvroHeader.verifyChecksum(location, bytes));
          return content;
        });
  }

  static <T> Optional<T> findUnlessCorrupt(Supplier<Optional<T>> request) {
    try {
      return request.get();
    } catch (StagewriteException e) {
      if (e.getCode() != ErrorCode.CORRUPT_DATA) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private ObjectInfo copyManifest(ManifestDescriptor manifest, PartitionSpec spec) {
    Location original = resolveSourceFile(manifest.location().uri());
    byte[] content = source.getStore().readObject(original);
    if (manifest.listsDeleteFiles()) {
      return vectorCopier.copyManifest(manifest, content, spec);
    }
    DataFileChecksums checksums = DataFileChecksums.read(source.getStore(), original, content);
    List<DataFile> files = new ArrayList<>();
    List<@Nullable Integer> entryChecksums =
        new ArrayList<>(
            Collections.nCopies(
                Math.toIntExact(manifest.countLiveFiles() + manifest.deletedFileCount()), null));
    SnapshotFiles.forEachLiveFile(
        manifest,
        content,
        spec,
        file -> {
          files.add(file.copyWithoutStats());
          entryChecksums.set(Math.toIntExact(file.pos()), checksums.getCrc32c(file));
        });
    parallelism.forEach(files, file -> copyDataFile(file, checksums.getCrc32c(file)));
    Location copy = resolveTargetFile(original.uri());
    Optional<byte[]> existing =
        findIntactCopy(target, copy)
            .filter(
                bytes ->
                    AvroRewriter.listFilePaths(bytes).stream()
                        .allMatch(uri -> resolveTargetFile(uri).uri().equals(uri)));
    if (existing.isPresent()) {
      return new ObjectInfo(copy, existing.get().length, "");
    }
    byte[] newContent =
        AvroRewriter.relocateManifest(
            content,
            uri -> resolveTargetFile(uri).uri(),
            DataFileChecksums.encodeProperty(entryChecksums));
    target.writeFile(copy, newContent);
    return new ObjectInfo(copy, newContent.length, "");
  }

  private void copyDataFile(DataFile file, @Nullable Integer expectedCrc32c) {
    Location original = resolveSourceFile(file.location());
    Location copy = resolveTargetFile(file.location());
    if (intactCopies.contains(copy)) {
      return;
    }
    long sizeBytes = file.fileSizeInBytes();
    int mebibytes = (int) Math.min(BUFFERED_MEBIBYTE_LIMIT, (sizeBytes >> 20) + 1);
    bufferedMebibytes.acquireUninterruptibly(mebibytes);
    try {
      if (!isIntactCopy(copy, sizeBytes, expectedCrc32c)) {
        Payload payload = readDataFile(source, original, sizeBytes);
        if (expectedCrc32c != null && payload.getCrc32c() != expectedCrc32c) {
          throw StagewriteException.of(
              ErrorCode.CORRUPT_DATA,
              "%s is corrupt: it has crc32c=%08x; expected %08x",
              original,
              payload.getCrc32c(),
              expectedCrc32c);
        }
        target.getStore().putObject(copy, payload, WriteCondition.NONE);
        copiedFileCount.incrementAndGet();
        copiedSizeBytes.addAndGet(sizeBytes);
      }
    } finally {
      bufferedMebibytes.release(mebibytes);
    }
    intactCopies.add(copy);
  }

  private boolean isIntactCopy(Location copy, long sizeBytes, @Nullable Integer expectedCrc32c) {
    return findUnlessCorrupt(
            () ->
                target
                    .getStore()
                    .headObject(copy)
                    .filter(object -> object.sizeBytes() == sizeBytes)
                    .filter(
                        object ->
                            expectedCrc32c == null
                                || readDataFile(target, copy, sizeBytes).getCrc32c()
                                    == expectedCrc32c))
        .isPresent();
  }

  private static Payload readDataFile(Table table, Location location, long sizeBytes) {
    List<ByteBuffer> buffers = new ArrayList<>();
    for (long offset = 0; offset < sizeBytes; offset += READ_SIZE_BYTES) {
      int length = (int) Math.min(READ_SIZE_BYTES, sizeBytes - offset);
      buffers.add(ByteBuffer.wrap(table.getStore().readBytes(location, null, offset, length)));
    }
    return Payload.of(buffers);
  }

  private Location resolveSourceFile(String uri) {
    return source.getLayout().root().resolve(TableLayout.getRelativePath(uri));
  }

  Location resolveTargetFile(String uri) {
    return names.resolveFile(uri);
  }
}
