package dev.stagewrite.core.maintenance;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.table.AvroRewriter;
import dev.stagewrite.core.table.DeletionVector;
import dev.stagewrite.core.table.ManifestDescriptor;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.Table;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.PartitionSpec;

/**
 * Copies delete manifests and their Puffin files, both of which name data files by their full
 * paths. Thread-safe.
 */
final class VectorCopier {
  private final Table source;
  private final Table target;
  private final Function<String, Location> resolveSourceFile;
  private final Function<String, Location> resolveTargetFile;
  private final Map<String, Long> sizesByPath = new ConcurrentHashMap<>();
  private final Set<DeletionVector> checkedVectors = ConcurrentHashMap.newKeySet();

  VectorCopier(
      Table source,
      Table target,
      Function<String, Location> resolveSourceFile,
      Function<String, Location> resolveTargetFile) {
    this.source = source;
    this.target = target;
    this.resolveSourceFile = resolveSourceFile;
    this.resolveTargetFile = resolveTargetFile;
  }

  /** Returns the copy of {@code manifest}, whose files all exist in the target. */
  ObjectInfo copyManifest(ManifestDescriptor manifest, byte[] content, PartitionSpec spec) {
    Map<String, Long> liveSizes = new ConcurrentHashMap<>();
    source
        .getEnvironment()
        .parallelism()
        .forEach(
            List.copyOf(
                SnapshotFiles.readDeleteFiles(manifest, content, spec).stream()
                    .collect(Collectors.groupingBy(DeleteFile::location))
                    .entrySet()),
            file -> liveSizes.put(file.getKey(), copyPuffinFile(file.getKey(), file.getValue())));
    byte[] newContent = AvroRewriter.relocateDeleteManifest(content, this::relocatePath, liveSizes);
    Location copy = resolveTargetFile.apply(manifest.location().uri());
    // Each encoding has another sync marker, and an earlier copy may be in use.
    byte[] storedContent =
        SnapshotCopier.findIntactCopy(target, copy)
            .filter(
                existing ->
                    AvroRewriter.listFilePaths(existing)
                            .equals(AvroRewriter.listFilePaths(newContent))
                        && AvroRewriter.listFileSizes(existing)
                            .equals(AvroRewriter.listFileSizes(newContent)))
            .orElse(null);
    if (storedContent == null) {
      target.writeFile(copy, newContent);
      storedContent = newContent;
    }
    return new ObjectInfo(copy, storedContent.length, "");
  }

  /** Returns the size of the copy. */
  private long copyPuffinFile(String path, List<DeleteFile> entries) {
    List<DeletionVector> vectors = entries.stream().map(DeletionVector::of).toList();
    Long knownSizeBytes = sizesByPath.get(path);
    if (knownSizeBytes != null && checkedVectors.containsAll(vectors)) {
      return knownSizeBytes;
    }
    Location original = resolveSourceFile.apply(path);
    Location copy = resolveTargetFile.apply(path);
    byte[] originalContent = source.getStore().readObject(original);
    DeletionVector.checkFooter(original, originalContent, entries);
    checkedVectors.addAll(vectors);
    byte[] content = DeletionVector.relocateFile(original, originalContent, this::relocatePath);
    if (SnapshotCopier.findUnlessCorrupt(() -> target.getStore().getObject(copy))
        .filter(existing -> Arrays.equals(existing.content(), content))
        .isEmpty()) {
      target.writeFile(copy, content);
    }
    sizesByPath.put(path, (long) content.length);
    return content.length;
  }

  private String relocatePath(String path) {
    return resolveTargetFile.apply(path).uri();
  }
}
