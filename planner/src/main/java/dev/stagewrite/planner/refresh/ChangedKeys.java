package dev.stagewrite.planner.refresh;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.RefreshReport;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.plan.StateSink;
import dev.stagewrite.planner.source.Compaction;
import dev.stagewrite.planner.source.IcebergSource;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.types.Types;

/**
 * The keys that the refreshes of an input have replaced between two of its snapshots. Every other
 * row of its added and removed files was only copied.
 *
 * @param column the input's column that has the keys
 * @param files have the keys as their only column
 */
public record ChangedKeys(String column, PinnedInput files) {
  /** The keys of each refresh are read once while planning. */
  private static final int MAXIMUM_REFRESH_COUNT = 8;

  /**
   * Returns empty unless only refreshes by one column, and compactions, follow {@code previousId}.
   */
  public static Optional<ChangedKeys> find(
      Environment environment, String inputName, IcebergSource source, long previousId) {
    List<Snapshot> successors = source.listSuccessors(previousId);
    List<Snapshot> refreshes =
        successors.stream()
            .filter(snapshot -> !Compaction.isOwnCompaction(snapshot) && !isUnchanged(snapshot))
            .toList();
    if (refreshes.isEmpty()
        || refreshes.size() > MAXIMUM_REFRESH_COUNT
        || !refreshes.stream()
            .allMatch(snapshot -> hasMethod(snapshot, RefreshReport.Method.INCREMENTAL))) {
      return Optional.empty();
    }
    try {
      Table table = Table.at(environment, source.getLocation());
      TableHead head = table.loadHead();
      return readKeys(
          inputName,
          refreshes.stream().map(snapshot -> RefreshBase.find(table, head, snapshot)).toList());
    } catch (FullRunException | StagewriteException e) {
      // This job may have no access to the plans of its input. Cancellation then finds the copies.
      return Optional.empty();
    }
  }

  private static Optional<ChangedKeys> readKeys(String inputName, List<RefreshBase> refreshes) {
    String column = refreshes.get(0).record().keyColumn();
    if (column == null
        || !refreshes.stream().allMatch(refresh -> column.equals(refresh.record().keyColumn()))) {
      return Optional.empty();
    }
    List<InputFile> files =
        refreshes.stream()
            .flatMap(refresh -> StateSink.readFile(refresh.job()).stream())
            .map(StateSink.StateFile::toInputFile)
            .toList();
    Schema schema = createSchema(refreshes.get(0).job().getSpec().schema(), column);
    return Optional.of(
            new ChangedKeys(
                column, PinnedInput.ofIceberg(inputName + " (changed keys)", schema, files)))
        .filter(unused -> files.size() == refreshes.size());
  }

  /** Another engine may copy the method to its own summary, but not the counts. */
  private static boolean isUnchanged(Snapshot snapshot) {
    return hasMethod(snapshot, RefreshReport.Method.UNCHANGED)
        && Stream.of(
                SnapshotSummary.ADDED_FILES_PROP,
                SnapshotSummary.DELETED_FILES_PROP,
                SnapshotSummary.ADDED_DELETE_FILES_PROP,
                SnapshotSummary.REMOVED_DELETE_FILES_PROP)
            .allMatch(name -> snapshot.summary().getOrDefault(name, "0").equals("0"));
  }

  private static boolean hasMethod(Snapshot snapshot, RefreshReport.Method method) {
    return snapshot.summary() != null
        && RefreshReport.findInSummary(snapshot.summary())
            .filter(report -> report.method() == method)
            .isPresent();
  }

  /** Returns the schema in which the keys of {@code column} are stored. */
  public static Schema createSchema(Schema tableSchema, String column) {
    return new Schema(
        Types.NestedField.optional(1, "c0", tableSchema.asStruct().field(column).type()));
  }
}
