package dev.stagewrite.planner.source;

import dev.stagewrite.core.StagewriteException;
import java.util.List;
import java.util.TreeSet;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** Finds the snapshot that {@code --input-version} names. */
final class SnapshotSelector {
  private SnapshotSelector() {}

  /** Without a {@code version}, returns the current snapshot, which is null in an empty table. */
  static @Nullable Snapshot findSnapshot(
      String inputName, TableMetadata metadata, @Nullable String version) {
    return version == null
        ? metadata.currentSnapshot()
        : selectSnapshot(inputName, metadata, version);
  }

  /**
   * {@code version} is a version number, which is a sequence number, a snapshot id, a tag or a
   * branch.
   */
  private static Snapshot selectSnapshot(String inputName, TableMetadata metadata, String version) {
    SnapshotRef reference = metadata.ref(version);
    List<Snapshot> snapshots =
        metadata.snapshots().stream()
            .filter(
                snapshot ->
                    (reference != null && reference.snapshotId() == snapshot.snapshotId())
                        || version.equals(String.valueOf(snapshot.snapshotId()))
                        || (snapshot.sequenceNumber() > 0
                            && version.equals(String.valueOf(snapshot.sequenceNumber()))))
            .toList();
    if (snapshots.isEmpty()) {
      throw StagewriteException.ofInvalidInput(
          "Input '%s' has no version, snapshot id, tag or branch '%s'; it expired or never existed. Its last version is %d, and its tags and branches are %s",
          inputName,
          version,
          metadata.lastSequenceNumber(),
          new TreeSet<>(metadata.refs().keySet()));
    }
    if (snapshots.size() > 1) {
      throw StagewriteException.ofInvalidInput(
          "Version '%s' of input '%s' is ambiguous: several snapshots have it as their number or name. Give one of the snapshot ids %s",
          version, inputName, snapshots.stream().map(Snapshot::snapshotId).toList());
    }
    return snapshots.get(0);
  }

  /**
   * As in Spark and Trino, a branch has the table's schema, and any other version its snapshot's.
   */
  static Schema selectSchema(
      TableMetadata metadata, @Nullable Snapshot snapshot, @Nullable String version) {
    if (snapshot == null || version == null) {
      return IcebergSource.getSchema(metadata, snapshot);
    }
    SnapshotRef reference = metadata.ref(version);
    return reference != null && reference.isBranch()
        ? metadata.schema()
        : metadata.schemasById().getOrDefault(snapshot.schemaId(), metadata.schema());
  }
}
