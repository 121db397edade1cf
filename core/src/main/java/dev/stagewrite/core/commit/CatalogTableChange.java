package dev.stagewrite.core.commit;

import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.job.StateReconciler;
import dev.stagewrite.core.table.AnchorSnapshot;
import dev.stagewrite.core.table.JobProperties;
import dev.stagewrite.core.table.ManifestDescriptor;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.jspecify.annotations.Nullable;

/** A commit to a table of a REST catalog, beside other engines (rules 19 to 23). */
record CatalogTableChange(Job job) implements TableChange {
  /** A full overwrite has a parent too (rule 20). */
  @Override
  public @Nullable Snapshot findParent(TableHead head) {
    return head.metadata().currentSnapshot();
  }

  @Override
  public Long chooseRootParentId(@Nullable TableHead head, long snapshotId) {
    return AnchorSnapshot.chooseParentId(Objects.requireNonNull(head).metadata(), snapshotId);
  }

  /** The candidates of one commit share their snapshot id. */
  @Override
  public String generateListSuffix() {
    return "-" + job.getTable().getEnvironment().generateUuid();
  }

  /** Another engine's expiry would delete a manifest whose path differs from that in the parent. */
  @Override
  public void checkManifests(Snapshot parent, long snapshotId, List<ManifestDescriptor> manifests) {
    Set<String> paths =
        manifests.stream()
            .filter(manifest -> manifest.snapshotId() != snapshotId)
            .map(ManifestDescriptor::formatPath)
            .collect(Collectors.toCollection(TreeSet::new));
    parent
        .allManifests(job.getTable().getFileIo())
        .forEach(manifest -> paths.remove(manifest.path()));
    if (!paths.isEmpty()) {
      throw new IllegalStateException(
          "Snapshot " + parent.snapshotId() + " does not list the inherited manifests " + paths);
    }
  }

  @Override
  public Map<String, String> listColumnProperties(TableHead head, Schema schema) {
    return ColumnProperties.listChanges(head.metadata(), schema);
  }

  /**
   * Sets this job's property, and removes those of the jobs that are COMMITTED, after storing a
   * second copy of their states (rule 20).
   */
  @Override
  public Map<String, String> listJobProperties(TableHead head, CommitResult result) {
    Table table = job.getTable();
    String prefix = TableHead.JOB_PROPERTY_PREFIX;
    Map<String, String> changes = new TreeMap<>();
    JobStateMachine.findStates(
            table,
            head.metadata().properties().keySet().stream()
                .filter(key -> key.startsWith(prefix))
                .map(key -> key.substring(prefix.length()))
                .toList())
        .forEach(
            (jobId, state) -> {
              if (state.status() == JobState.Status.COMMITTED
                  && StateReconciler.belongsToTable(state, Optional.of(head))) {
                new StateReconciler(table, jobId)
                    .writeExpiredState(state, Objects.requireNonNull(state.result()), head);
                changes.put(prefix + jobId, "");
              }
            });
    changes.putAll(new JobProperties(head).encodeCommit(table, result.jobId(), result));
    return changes;
  }

  @Override
  public @Nullable Long countReplacedRows(Snapshot current, RowBalance balance) {
    return current.deleteManifests(job.getTable().getFileIo()).isEmpty()
        ? balance.findExactHiddenRowCount()
        : null;
  }

  /** No requirement of a catalog's commit covers the properties. */
  @Override
  public boolean guardsProperties() {
    return false;
  }

  @Override
  public boolean inheritsSnapshotIds() {
    return false;
  }
}
