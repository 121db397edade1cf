package dev.stagewrite.core.commit;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobPlan;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.table.TableHead;
import java.util.Collections;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** Decides whether a job may be published on the table's current head. */
final class ConflictChecker {
  private ConflictChecker() {}

  /** Throws {@link ErrorCode#CONFLICT} unless the job may commit on {@code head}. */
  static void checkConflicts(Job job, long baseVersion, @Nullable TableHead head) {
    long currentVersion = head == null ? 0 : head.getCurrentVersion();
    JobPlan plan = job.getPlan();
    if (currentVersion != baseVersion && (plan.mode() != WriteMode.APPEND || plan.readsTable())) {
      throw StagewriteException.of(
          ErrorCode.CONFLICT,
          "Commit of job '%s' refused: baseVersion=%d, but the table is at version %d. The staged batches are kept; to publish them anyway, run: stagewrite job commit --table %s --job-id %s --base-version %d",
          job.getId(),
          baseVersion,
          currentVersion,
          job.getTable().getLocation(),
          job.getId(),
          currentVersion);
    }
    if (head == null) {
      return;
    }
    Schema schema = job.getSpec().schema();
    TableMetadata metadata = head.metadata();
    boolean agrees =
        metadata.schema().sameSchema(schema)
            || (plan.mode() == WriteMode.OVERWRITE
                && (metadata.schemas().stream().anyMatch(schema::sameSchema)
                    || Collections.min(schema.idToName().keySet()) > metadata.lastColumnId()));
    if (!agrees) {
      throw StagewriteException.of(
          ErrorCode.CONFLICT,
          "Commit of job '%s' refused: its files have schema %s, which disagrees with the table's schema %s",
          job.getId(),
          schema,
          metadata.schema());
    }
  }
}
