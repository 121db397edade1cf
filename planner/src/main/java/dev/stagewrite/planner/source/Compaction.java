package dev.stagewrite.planner.source;

import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.input.PinnedInput;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.SnapshotUtil;

/** The files of an Iceberg input before and after a snapshot that changed no row. */
public record Compaction(PinnedInput before, PinnedInput after) {
  /** Each costs two more reads of the input's manifests. */
  private static final int MAXIMUM_COUNT = 8;

  /**
   * Returns Stagewrite's own compactions between the snapshot {@code previousId} and that of {@code
   * source}, oldest first. It omits those that the retained snapshots do not show.
   */
  public static List<Compaction> listCompactions(IcebergSource source, long previousId) {
    TableMetadata metadata = source.getMetadata();
    Long snapshotId = source.getSnapshotId();
    if (snapshotId == null || snapshotId == previousId) {
      return List.of();
    }
    Deque<Snapshot> compactions = new ArrayDeque<>();
    for (Snapshot snapshot : SnapshotUtil.ancestorsOf(snapshotId, metadata::snapshot)) {
      Long parentId = snapshot.parentId();
      if (isOwnCompaction(snapshot) && parentId != null && metadata.snapshot(parentId) != null) {
        compactions.addFirst(snapshot);
      }
      if (Objects.equals(parentId, previousId)) {
        return compactions.stream()
            .limit(MAXIMUM_COUNT)
            .map(
                compaction ->
                    new Compaction(
                        source
                            .openSnapshot(metadata.snapshot(compaction.parentId()))
                            .pinInput(List.of()),
                        source.openSnapshot(compaction).pinInput(List.of())))
            .toList();
      }
    }
    return List.of();
  }

  private static boolean isOwnCompaction(Snapshot snapshot) {
    return DataOperations.REPLACE.equals(snapshot.operation())
        && snapshot.summary() != null
        && snapshot.summary().containsKey(TableHead.JOB_ID_PROPERTY);
  }
}
