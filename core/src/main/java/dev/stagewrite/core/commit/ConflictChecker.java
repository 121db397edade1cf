package dev.stagewrite.core.commit;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobPlan;
import dev.stagewrite.core.job.PlannedBase;
import dev.stagewrite.core.job.Rewrite;
import dev.stagewrite.core.job.TableProperties;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.ManifestDescriptor;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.TableHead;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Snapshot;
import org.jspecify.annotations.Nullable;

/** Decides whether a job may be published on a version other than its base (rules 7 and 18). */
record ConflictChecker(Job job, List<RangeRecord> ranges, CommitBase base) {
  /**
   * Throws {@link ErrorCode#CONFLICT} if data that the job read or would replace differs between
   * {@code baseVersion} and the head.
   */
  void checkData(long baseVersion) {
    JobPlan plan = job.getPlan();
    Rewrite rewrite = plan.rewrite();
    if (rewrite != null && baseVersion != plan.baseVersion()) {
      throw StagewriteException.ofInvalidInput(
          "Job '%s' has mode=%s and rewrote files of version %d, so it cannot be committed with baseVersion=%d. %s",
          job.getId(),
          plan.mode().getOptionValue(),
          plan.baseVersion(),
          baseVersion,
          Job.RESTART_ADVICE);
    }
    Optional<String> reason =
        findDefinitionConflict(baseVersion)
            .or(() -> isAtBase(baseVersion) ? Optional.empty() : findConflict(baseVersion));
    if (reason.isPresent()) {
      throw StagewriteException.of(
          ErrorCode.CONFLICT,
          "Commit of job '%s' refused: baseVersion=%d, but the table is at version %d and %s. %s",
          job.getId(),
          baseVersion,
          base.getVersion(),
          reason.get(),
          rewrite != null || base.getVersion() == baseVersion
              ? Job.RESTART_ADVICE
              : "The staged batches are kept; to publish them anyway, run: stagewrite job commit --table "
                  + job.getTable().getLocation()
                  + " --job-id "
                  + job.getId()
                  + " --base-version "
                  + base.getVersion());
    }
  }

  /** Returns whether the current snapshot is the one that {@code baseVersion} stands for. */
  boolean isAtBase(long baseVersion) {
    TableHead head = base.head();
    return head == null
        ? baseVersion == 0
        : isBase(head, head.metadata().currentSnapshot(), baseVersion);
  }

  private boolean isBase(TableHead head, @Nullable Snapshot snapshot, long baseVersion) {
    return baseVersion == job.getPlan().baseVersion()
        ? job.getPlan().isBaseSnapshot(head, snapshot)
        : head.isOnlySnapshotOfVersion(snapshot, baseVersion);
  }

  /** Applies also under the base snapshot, because another engine's ALTER adds no snapshot. */
  private Optional<String> findDefinitionConflict(long baseVersion) {
    TableHead head = base.head();
    if (head == null) {
      return Optional.empty();
    }
    JobPlan plan = job.getPlan();
    // These changes are reported first, because no baseVersion overcomes them.
    DefinitionChecker.reconcileSchema(job, head.metadata());
    Rewrite rewrite = plan.rewrite();
    if (rewrite != null) {
      return new RewriteChecker(job, rewrite, ranges).findDefinitionConflict(head);
    }
    if (baseVersion != plan.baseVersion()) {
      return Optional.empty();
    }
    PlannedBase plannedBase = plan.base();
    if (plan.mode() == WriteMode.APPEND
        && plannedBase != null
        && !Objects.equals(
            plannedBase.buildId(), head.metadata().properties().get(TableProperties.BUILD_ID))) {
      return Optional.of("was built again: its " + TableProperties.BUILD_ID + " changed");
    }
    return plan.mode() == WriteMode.OVERWRITE && DefinitionChecker.isAltered(job, head.metadata())
        ? Optional.of("its columns or its partitioning changed")
        : Optional.empty();
  }

  private Optional<String> findConflict(long baseVersion) {
    JobPlan plan = job.getPlan();
    Rewrite rewrite = plan.rewrite();
    TableHead head = base.head();
    boolean hasSameRows = head != null && leadsToBase(head, baseVersion, snapshot -> false);
    if (!hasSameRows && (plan.readsTable() || plan.mode() == WriteMode.REFRESH)) {
      return Optional.of("the job read the table");
    }
    if (rewrite != null) {
      return new RewriteChecker(job, rewrite, ranges).findConflict(head, hasSameRows);
    }
    if (plan.readsTable()) {
      return Optional.empty();
    }
    if (plan.mode() == WriteMode.APPEND) {
      return Optional.empty();
    }
    if (plan.mode() == WriteMode.OVERWRITE || head == null) {
      return hasSameRows ? Optional.empty() : Optional.of("its rows may have changed");
    }
    Snapshot baseSnapshot =
        head.metadata().snapshots().stream()
            .filter(snapshot -> baseVersion > 0 && isBase(head, snapshot, baseVersion))
            .findAny()
            .orElse(null);
    if (baseSnapshot == null && baseVersion != 0) {
      return Optional.of("the base version is not retained");
    }
    PartitionReplacer replacer =
        new PartitionReplacer(job, ranges, DefinitionChecker.reconcileSchema(job, head.metadata()));
    return hasSameRows(replacer, baseSnapshot, head.metadata().currentSnapshot())
            || leadsToBase(
                head,
                baseVersion,
                snapshot -> hasSameRows(replacer, snapshot, findParent(head, snapshot)))
        ? Optional.empty()
        : Optional.of("the job's partitions changed");
  }

  /**
   * Returns whether parent links lead from the head to {@code baseVersion} through retained
   * versions, each of which is a compaction or satisfies {@code isUnrelated}.
   */
  private boolean leadsToBase(TableHead head, long baseVersion, Predicate<Snapshot> isUnrelated) {
    Snapshot snapshot = head.metadata().currentSnapshot();
    while (snapshot != null && snapshot.sequenceNumber() > baseVersion) {
      Snapshot parent = findParent(head, snapshot);
      if (parent == null
          || !(DataOperations.REPLACE.equals(snapshot.operation()) || isUnrelated.test(snapshot))) {
        return false;
      }
      snapshot = parent;
    }
    return snapshot != null && isBase(head, snapshot, baseVersion);
  }

  private static @Nullable Snapshot findParent(TableHead head, Snapshot snapshot) {
    return snapshot.parentId() == null ? null : head.metadata().snapshot(snapshot.parentId());
  }

  private boolean hasSameRows(
      PartitionReplacer replacer, @Nullable Snapshot first, @Nullable Snapshot second) {
    List<ManifestDescriptor> firstManifests = readManifests(first);
    List<ManifestDescriptor> secondManifests = readManifests(second);
    return replacer.hasSameFiles(
            selectDataManifests(firstManifests), selectDataManifests(secondManifests))
        && findDeleteManifests(replacer, firstManifests)
            .equals(findDeleteManifests(replacer, secondManifests));
  }

  private static List<ManifestDescriptor> selectDataManifests(List<ManifestDescriptor> manifests) {
    return manifests.stream().filter(manifest -> !manifest.listsDeleteFiles()).toList();
  }

  /** Returns the delete manifests that may apply to the job's partitions. */
  private Set<Location> findDeleteManifests(
      PartitionReplacer replacer, List<ManifestDescriptor> manifests) {
    return manifests.stream()
        .filter(ManifestDescriptor::listsDeleteFiles)
        .filter(
            manifest ->
                manifest.countLiveFiles() > 0
                    && (manifest.specId() != job.getSpec().specId()
                        || replacer.mayOverlap(manifest)))
        .map(ManifestDescriptor::location)
        .collect(Collectors.toSet());
  }

  private List<ManifestDescriptor> readManifests(@Nullable Snapshot snapshot) {
    return snapshot == null
        ? List.of()
        : SnapshotFiles.readAllManifests(job.getTable().getStore(), snapshot);
  }
}
