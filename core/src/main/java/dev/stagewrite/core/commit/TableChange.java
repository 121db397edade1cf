package dev.stagewrite.core.commit;

import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.table.ManifestDescriptor;
import dev.stagewrite.core.table.PointerUpdate;
import dev.stagewrite.core.table.TableHead;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * The steps of one job's commit that depend on who else may change the table: nobody for a {@link
 * PathTableChange}, and other engines for a {@link CatalogTableChange}. Thread-safe.
 */
sealed interface TableChange permits PathTableChange, CatalogTableChange {
  static TableChange of(Job job) {
    return job.getTable().isInCatalog() ? new CatalogTableChange(job) : new PathTableChange(job);
  }

  /** Refuses a head that contradicts the job's plan or the table's other objects. */
  default void checkHead(@Nullable TableHead head) {}

  /** Returns the snapshot whose manifests the job's snapshot inherits or replaces. */
  @Nullable Snapshot findParent(TableHead head);

  /** Returns the parent id of a snapshot for which {@link #findParent} finds none. */
  default @Nullable Long chooseRootParentId(@Nullable TableHead head, long snapshotId) {
    return null;
  }

  /** Returns the part of a manifest list's name that follows its snapshot id. */
  default String generateListSuffix() {
    return "";
  }

  /** Refuses {@code manifests} if another engine could delete one of them. */
  default void checkManifests(
      Snapshot parent, long snapshotId, List<ManifestDescriptor> manifests) {}

  /** Returns the changes of table properties that follow from the new {@code schema}. */
  default Map<String, String> listColumnProperties(TableHead head, Schema schema) {
    return Map.of();
  }

  /** Returns the changes of table properties that record the publication of {@code result}. */
  default Map<String, String> listJobProperties(TableHead head, CommitResult result) {
    return Map.of();
  }

  /** Returns the rows that a full overwrite of {@code current} removes, or null if unknown. */
  @Nullable Long countReplacedRows(Snapshot current, RowBalance balance);

  /** Returns whether the pointer update fails if the table's properties have changed. */
  boolean guardsProperties();

  /** Returns whether the job's manifests can take their snapshot id from the manifest list. */
  boolean inheritsSnapshotIds();

  /** Records an update that was applied, before its job becomes COMMITTED. */
  default void recordUpdate(PointerUpdate update) {}
}
