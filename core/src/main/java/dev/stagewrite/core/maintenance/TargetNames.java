package dev.stagewrite.core.maintenance;

import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.AvroRewriter;
import dev.stagewrite.core.table.DeletionVector;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.core.table.TableLayout;
import dev.stagewrite.core.table.Tombstone;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * Names the files of a copy (rule 27). A job that the target references keeps its names, because
 * cleanup deletes any other file of an ended job. The files of a new job get the tombstone's
 * suffix, so that a delayed delete of the dropped table misses them. Thread-safe.
 */
final class TargetNames {
  private static final int MANIFEST_CONCURRENCY = 32;
  private static final Pattern SUFFIX_PATTERN =
      Pattern.compile(Tombstone.NAME_SUFFIX_PATTERN + "(?=\\.[a-z]+$)");

  private final Table target;
  private final Location root;
  private final String newSuffix;
  private final Map<String, String> suffixesByJob = new ConcurrentHashMap<>();

  /**
   * Reads the lists, manifests and Puffin files of {@code previous}, the target's head, that are
   * intact.
   */
  TargetNames(Table target, Tombstone tombstone, @Nullable TableHead previous) {
    this.target = target;
    this.root = target.getLayout().root();
    this.newSuffix = tombstone.lastPointerNumber() == 0 ? "" : "_d" + tombstone.lastPointerNumber();
    if (previous != null) {
      readReferences(previous.metadata().snapshots());
    }
  }

  /** Returns the location in the target of the source's data file, manifest or list. */
  Location resolveFile(String uri) {
    String suffix = suffixesByJob.getOrDefault(TableLayout.getJobIdOfFile(uri), newSuffix);
    return root.resolve(
        SUFFIX_PATTERN.matcher(TableLayout.getRelativePath(uri)).replaceFirst(suffix));
  }

  private void readReferences(List<Snapshot> snapshots) {
    Set<String> manifests = ConcurrentHashMap.newKeySet();
    Parallelism parallelism = target.getEnvironment().parallelism().limitTo(MANIFEST_CONCURRENCY);
    parallelism.forEach(
        snapshots,
        snapshot ->
            readFile(snapshot.manifestListLocation())
                .map(content -> SnapshotFiles.decodeManifestList(snapshot, content))
                .orElse(List.of())
                .forEach(manifest -> manifests.add(manifest.location().uri())));
    Set<String> puffinFiles = ConcurrentHashMap.newKeySet();
    parallelism.forEach(
        List.copyOf(manifests),
        uri ->
            readFile(uri)
                .map(AvroRewriter::listFilePaths)
                .orElse(List.of())
                .forEach(
                    path -> {
                      addReference(path);
                      if (path.endsWith(DeletionVector.FILE_SUFFIX)) {
                        puffinFiles.add(path);
                      }
                    }));
    parallelism.forEach(List.copyOf(puffinFiles), this::readFooter);
  }

  /**
   * Another name for the data file of a dead vector would change the size of a live Puffin file.
   */
  private void readFooter(String uri) {
    Location location = root.resolve(TableLayout.getRelativePath(uri));
    SnapshotCopier.findUnlessCorrupt(
            () ->
                target
                    .getStore()
                    .getObject(location)
                    .map(object -> DeletionVector.listDataFiles(location, object.content())))
        .orElse(List.of())
        .forEach(this::addReference);
  }

  private Optional<byte[]> readFile(String uri) {
    addReference(uri);
    return SnapshotCopier.findIntactCopy(target, root.resolve(TableLayout.getRelativePath(uri)));
  }

  /** A list or manifest that another tool has put here can name the files of another table. */
  private void addReference(String uri) {
    Matcher matcher = SUFFIX_PATTERN.matcher(uri);
    if (uri.equals(root.uri() + "/" + TableLayout.getRelativePath(uri)) && matcher.find()) {
      suffixesByJob.putIfAbsent(TableLayout.getJobIdOfFile(uri), matcher.group());
    }
  }
}
