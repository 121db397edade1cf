package dev.stagewrite.planner.source;

import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.input.PinnedInput;
import java.util.List;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Snapshot;

/** The files of an Iceberg input before and after a snapshot that changed no row. */
public record Compaction(PinnedInput before, PinnedInput after) {
  /** Each costs two more reads of the input's manifests. */
  private static final int MAXIMUM_COUNT = 8;

  /**
   * Returns Stagewrite's own compactions between the snapshot {@code previousId} and that of {@code
   * source}, oldest first. It omits those that the retained snapshots do not show.
   */
  public static List<Compaction> listCompactions(IcebergSource source, long previousId) {
    List<Snapshot> successors = source.listSuccessors(previousId);
    return successors.stream()
        .filter(
            snapshot ->
                isOwnCompaction(snapshot)
                    && source.getMetadata().snapshot(snapshot.parentId()) != null)
        .limit(MAXIMUM_COUNT)
        .map(
            compaction ->
                new Compaction(
                    source
                        .openSnapshot(source.getMetadata().snapshot(compaction.parentId()))
                        .pinInput(List.of()),
                    source.openSnapshot(compaction).pinInput(List.of())))
        .toList();
  }

  /** Returns whether Stagewrite's {@code compact} wrote {@code snapshot}. */
  private static boolean isOwnCompaction(Snapshot snapshot) {
    return DataOperations.REPLACE.equals(snapshot.operation())
        && snapshot.summary() != null
        && snapshot.summary().containsKey(TableHead.JOB_ID_PROPERTY);
  }
}
