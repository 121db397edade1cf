package dev.stagewrite.planner.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.Digests;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.parquet.predicate.InputFilter;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.SnapshotUtil;

/**
 * The files that a job reads of an Iceberg snapshot, in a form that outlives the snapshot.
 *
 * @param schemaId the schema whose columns {@code scans} name
 * @param scans the conjunction of filters of each scan
 * @param fileHashes for each file, 64 bits of the digest of its location and those of its deletes
 */
record SnapshotReads(int schemaId, List<List<InputFilter>> scans, List<Long> fileHashes) {
  private static final List<List<InputFilter>> FULL_SCAN = List.of(List.of());

  static SnapshotReads of(IcebergSource source, List<List<InputFilter>> scans) {
    return new SnapshotReads(source.getSchemaId(), scans, List.copyOf(hashFiles(source, scans)));
  }

  static SnapshotReads ofAllFiles(IcebergSource source) {
    return of(source, FULL_SCAN);
  }

  private static Set<Long> hashFiles(IcebergSource source, List<List<InputFilter>> scans) {
    return scans.stream()
        .flatMap(filters -> source.pinInput(filters).files().stream())
        .map(SnapshotReads::hashFile)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  private static long hashFile(InputFile file) {
    StringBuilder text = new StringBuilder(file.location().uri());
    file.listDeletes().forEach(delete -> text.append('\n').append(delete.location()));
    return HexFormat.fromHexDigitsToLong(
        Digests.computeSha256(text.toString().getBytes(UTF_8)), 0, 2 * Long.BYTES);
  }

  /**
   * Returns whether a file has left the table since {@code pinnedId} while new files have entered
   * it. A compaction does neither, but only a retained snapshot shows that it was one.
   *
   * @param openSnapshot opens a snapshot of {@code metadata} with a schema
   */
  boolean hasReplacedFile(
      TableMetadata metadata,
      long pinnedId,
      Snapshot current,
      BiFunction<Snapshot, Schema, IcebergSource> openSnapshot) {
    Schema schema = metadata.schemasById().get(schemaId);
    Deque<Snapshot> successors = new ArrayDeque<>();
    for (Snapshot snapshot : SnapshotUtil.ancestorsOf(current.snapshotId(), metadata::snapshot)) {
      successors.addFirst(snapshot);
      if (Objects.equals(snapshot.parentId(), pinnedId)) {
        return hasReplacedFile(
            successors,
            later ->
                schema == null
                    ? hashFiles(openSnapshot.apply(later, metadata.schema()), FULL_SCAN)
                    : hashFiles(openSnapshot.apply(later, schema), scans));
      }
    }
    Set<Long> currentHashes = hashFiles(openSnapshot.apply(current, metadata.schema()), FULL_SCAN);
    Snapshot pinned = metadata.snapshot(pinnedId);
    return !currentHashes.containsAll(fileHashes)
        && !(pinned == null
                ? Set.copyOf(fileHashes)
                : hashFiles(
                    openSnapshot.apply(pinned, IcebergSource.getSchema(metadata, pinned)),
                    FULL_SCAN))
            .containsAll(currentHashes);
  }

  private boolean hasReplacedFile(
      Collection<Snapshot> successors, Function<Snapshot, Set<Long>> hashScannedFiles) {
    Collection<Long> trackedHashes = fileHashes;
    boolean hasRemoval = false;
    boolean hasAddition = false;
    for (Snapshot snapshot : successors) {
      String operation = snapshot.operation();
      boolean isCompaction = DataOperations.REPLACE.equals(operation);
      hasAddition |= !isCompaction && addsFiles(snapshot);
      if (hasRemoval || DataOperations.APPEND.equals(operation)) {
        continue;
      }
      Set<Long> hashes = hashScannedFiles.apply(snapshot);
      if (!hashes.containsAll(trackedHashes)) {
        hasRemoval = !isCompaction;
        // The rows that the job read are now in some of these files.
        trackedHashes = hashes;
      }
    }
    return hasRemoval && hasAddition;
  }

  private static boolean addsFiles(Snapshot snapshot) {
    Map<String, String> summary = snapshot.summary();
    // A summary without totals proves nothing. Iceberg omits a count that is zero.
    return summary == null
        || !summary.containsKey(SnapshotSummary.TOTAL_DATA_FILES_PROP)
        || !summary.getOrDefault(SnapshotSummary.ADDED_FILES_PROP, "0").equals("0");
  }
}
