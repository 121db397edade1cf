package dev.stagewrite.core.commit;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.job.StateReconciler;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.JobProperties;
import dev.stagewrite.core.table.ManifestDescriptor;
import dev.stagewrite.core.table.ManifestListEncoder;
import dev.stagewrite.core.table.MetadataEditor;
import dev.stagewrite.core.table.PointerUpdate;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.core.table.VersionPointer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * Checks a job's definition against a base, and encodes the manifest list and the metadata file
 * that would publish it there.
 */
final class VersionBuilder {
  /**
   * The encoders of the files to write, which may run in parallel, and the pointer update that
   * publishes them.
   */
  record Candidate(
      Map<Location, Supplier<byte[]>> files,
      PointerUpdate update,
      CommitResult result,
      String tableUuid,
      Function<Location, byte[]> metadataEncoder) {}

  private VersionBuilder() {}

  /**
   * Builds a candidate or throws {@link ErrorCode#CONFLICT}. It sends requests only for a job that
   * removes some files or merges manifests, or whose table is in a catalog.
   */
  static Candidate buildVersion(
      Job job,
      List<RangeRecord> ranges,
      AddedManifests added,
      CommitBase base,
      @Nullable String contentDigest) {
    Table table = job.getTable();
    TableHead head = base.head();
    Schema schema =
        head == null
            ? job.getSpec().schema()
            : DefinitionChecker.reconcileSchema(job, head.metadata());
    MetadataEditor editor = new MetadataEditor(table, head);
    if (head != null && head.isInCatalog()) {
      editor.setProperties(ColumnProperties.listChanges(head.metadata(), schema));
    }
    editor.setProperties(job.getPlan().properties());
    FileRemover remover = createRemover(job, ranges, head, schema, editor.getFormatVersion());

    long version = editor.getNextSequenceNumber();
    long snapshotId = added.snapshotId();
    List<FileRemover.Result> rewrites =
        remover.rewriteManifests(base.parentManifests(), snapshotId, version);
    ManifestMerger.Result inherited =
        base.merger()
            .mergeManifests(
                rewrites.stream().map(FileRemover.Result::manifest).toList(),
                job.getSpec().toUnbound().bind(schema),
                editor.getFormatVersion(),
                snapshotId,
                version);
    List<ManifestDescriptor> manifests =
        editor.assignRowIds(
            Stream.concat(
                    added.manifests().stream()
                        .map(manifest -> manifest.assignSnapshot(snapshotId, version)),
                    inherited.manifests().stream())
                .toList());
    CommitResult result =
        createResult(job, ranges, base, manifests, version).withContentDigest(contentDigest);
    Snapshot parent = CommitBase.getParent(job, head);
    // A catalog accepts a snapshot without a parent under a used sequence number (rule 20).
    Long parentId =
        parent != null
            ? Long.valueOf(parent.snapshotId())
            : table.isInCatalog() ? Long.valueOf(snapshotId ^ 1) : null;
    List<FileRemover.Result> deleteRewrites =
        table
            .getEnvironment()
            .parallelism()
            .map(
                base.deleteManifests(),
                manifest ->
                    new DeleteFileRemover(
                            job,
                            Objects.requireNonNull(head).metadata(),
                            editor.getFormatVersion(),
                            snapshotId,
                            version)
                        .carryManifest(manifest, remover.getRemovedFiles()));
    List<ManifestDescriptor> deleteManifests =
        deleteRewrites.stream().map(FileRemover.Result::manifest).toList();
    if (parent != null && table.isInCatalog()) {
      checkInheritedPaths(
          table, parent, snapshotId, Stream.concat(manifests.stream(), deleteManifests.stream()));
    }
    long deletedSizeBytes =
        Stream.concat(rewrites.stream(), deleteRewrites.stream())
            .mapToLong(FileRemover.Result::deletedSizeBytes)
            .sum();
    Map<String, String> summary =
        summarizeVersion(job, result, parent, manifests, deletedSizeBytes);
    summarizeDeleteFiles(deleteManifests, summary);

    Location manifestList = nameManifestList(job, snapshotId);
    editor.setDefinition(schema, job.getSpec());
    JsonNode sortOrder = job.getPlan().definition().sortOrderJson();
    if (sortOrder != null) {
      editor.setSortOrder(sortOrder.get("fields"));
    }

    editor.addSnapshot(snapshotId, parentId, manifestList, summary);
    if (head != null && head.isInCatalog()) {
      editor.setProperties(listJobPropertyChanges(table, head, result));
    }
    VersionPointer.PreparedUpdate prepared =
        table.getPointer().prepareCommit(head, editor, base.openState().state().openedAtMillis());
    Map<Location, Supplier<byte[]>> files = new LinkedHashMap<>();
    files.put(
        manifestList,
        () ->
            ManifestListEncoder.encodeManifestList(
                editor.getFormatVersion(),
                snapshotId,
                parentId,
                version,
                manifests,
                deleteManifests,
                StateReconciler.encodeProperty(base.openState().state())));
    files.putAll(prepared.files());
    inherited.files().forEach((location, content) -> files.put(location, () -> content));
    return new Candidate(
        files, prepared.update(), result, editor.getTableUuid(), editor::encodeMetadata);
  }

  /** The candidates of one commit to a catalog share their snapshot id. */
  private static Location nameManifestList(Job job, long snapshotId) {
    Table table = job.getTable();
    String suffix = table.isInCatalog() ? "-" + table.getEnvironment().generateUuid() : "";
    return table
        .getLayout()
        .getManifestPrefix(job.getId())
        .resolve("snap-" + snapshotId + suffix + ".avro");
  }

  /** Another engine's expiry would delete a manifest whose path differs from that in the parent. */
  private static void checkInheritedPaths(
      Table table, Snapshot parent, long snapshotId, Stream<ManifestDescriptor> manifests) {
    Set<String> paths =
        manifests
            .filter(manifest -> manifest.snapshotId() != snapshotId)
            .map(ManifestDescriptor::formatPath)
            .collect(Collectors.toCollection(TreeSet::new));
    parent.allManifests(table.getFileIo()).forEach(manifest -> paths.remove(manifest.path()));
    if (!paths.isEmpty()) {
      throw new IllegalStateException(
          "Snapshot " + parent.snapshotId() + " does not list the inherited manifests " + paths);
    }
  }

  private static FileRemover createRemover(
      Job job,
      List<RangeRecord> ranges,
      @Nullable TableHead head,
      Schema schema,
      int formatVersion) {
    return new FileRemover(
        job,
        createSelector(job, ranges, schema),
        specId ->
            specId == job.getSpec().specId()
                ? job.getSpec().toUnbound().bind(schema)
                : EarlierSpecs.bindSpec(Objects.requireNonNull(head).metadata(), specId),
        formatVersion);
  }

  private static FileRemover.Selector createSelector(
      Job job, List<RangeRecord> ranges, Schema schema) {
    return job.getPlan().mode().isRewrite()
        ? new FileRemover.LocationSelector(RangeRecord.collectRemovedFiles(ranges))
        : job.getPlan().mode() == WriteMode.OVERWRITE
            ? new FileRemover.FullSelector()
            : new PartitionReplacer(job, ranges, schema);
  }

  private static CommitResult createResult(
      Job job,
      List<RangeRecord> ranges,
      CommitBase base,
      List<ManifestDescriptor> manifests,
      long version) {
    StagedTotals totals =
        ranges.stream().map(RangeRecord::totals).reduce(StagedTotals.ZERO, StagedTotals::addTotals);

    Long removedRowCount = null;
    if (job.getPlan().mode().isRewrite()) {
      removedRowCount =
          RewriteChecker.countMatchedRows(
              job, ranges, totals, manifests, version, !base.deleteManifests().isEmpty());
    } else if (job.getPlan().mode() == WriteMode.APPEND
        || !hasDeleteFiles(job.getTable(), base.head())) {
      removedRowCount = countRemovedRows(job, base.head(), manifests, version);
    }
    return new CommitResult(
        job.getId(),
        version,
        totals.batchCount(),
        totals.rowCount(),
        totals.fileCount(),
        totals.sizeBytes(),
        removedRowCount);
  }

  /** Only other engines write delete files, and only to a catalog's table. */
  private static boolean hasDeleteFiles(Table table, @Nullable TableHead head) {
    Snapshot snapshot =
        head == null || !head.isInCatalog() ? null : head.metadata().currentSnapshot();
    return snapshot != null && !snapshot.deleteManifests(table.getFileIo()).isEmpty();
  }

  private static long countRemovedRows(
      Job job, @Nullable TableHead head, List<ManifestDescriptor> manifests, long version) {
    if (head != null && !head.isInCatalog() && job.getPlan().mode() == WriteMode.OVERWRITE) {
      return Long.parseLong(head.metadata().currentSnapshot().summary().get("total-records"));
    }
    return manifests.stream()
        .filter(manifest -> manifest.sequenceNumber() == version)
        .mapToLong(ManifestDescriptor::deletedRowCount)
        .sum();
  }

  private static Map<String, String> summarizeVersion(
      Job job,
      CommitResult result,
      @Nullable Snapshot parent,
      List<ManifestDescriptor> manifests,
      long deletedSizeBytes) {
    Map<String, String> summary = new TreeMap<>(result.toSummary());
    BiConsumer<String, Long> putNumber = (name, value) -> summary.put(name, value.toString());
    summary.put(
        "operation",
        switch (job.getPlan().mode()) {
          case APPEND -> DataOperations.APPEND;
          case COMPACT -> DataOperations.REPLACE;
          case DELETE -> result.fileCount() == 0 ? DataOperations.DELETE : DataOperations.OVERWRITE;
          default -> DataOperations.OVERWRITE;
        });
    summary.put(TableHead.MODE_PROPERTY, job.getPlan().mode().getOptionValue());
    if (job.getPlan().mode() == WriteMode.OVERWRITE_PARTITIONS) {
      summary.put("replace-partitions", "true");
    }
    if (parent != null && job.getPlan().mode() != WriteMode.APPEND) {
      List<ManifestDescriptor> newManifests =
          manifests.stream()
              .filter(manifest -> manifest.sequenceNumber() == result.version())
              .toList();

      putNumber.accept(
          "deleted-records",
          newManifests.stream().mapToLong(ManifestDescriptor::deletedRowCount).sum());
      putNumber.accept(
          "deleted-data-files",
          newManifests.stream().mapToLong(ManifestDescriptor::deletedFileCount).sum());
      putNumber.accept("removed-files-size", deletedSizeBytes);
    }
    String parentSizeBytes = parent == null ? "0" : parent.summary().get("total-files-size");
    if (job.getPlan().mode() == WriteMode.OVERWRITE) {
      putNumber.accept("total-files-size", result.sizeBytes());
    } else if (parentSizeBytes != null) {
      putNumber.accept(
          "total-files-size",
          Long.parseLong(parentSizeBytes) + result.sizeBytes() - deletedSizeBytes);
    }
    putNumber.accept(
        "total-records",
        manifests.stream()
            .mapToLong(manifest -> manifest.addedRowCount() + manifest.existingRowCount())
            .sum());
    putNumber.accept(
        "total-data-files", manifests.stream().mapToLong(ManifestDescriptor::countLiveFiles).sum());
    return summary;
  }

  private static void summarizeDeleteFiles(
      List<ManifestDescriptor> deleteManifests, Map<String, String> summary) {
    long fileCount = deleteManifests.stream().mapToLong(ManifestDescriptor::countLiveFiles).sum();
    summary.put("total-delete-files", String.valueOf(fileCount));
    if (fileCount == 0) {
      summary.put("total-position-deletes", "0");
      summary.put("total-equality-deletes", "0");
    }
  }

  /**
   * Sets this job's property, and removes those of the jobs that are COMMITTED, after storing a
   * second copy of their states (rule 20).
   */
  private static Map<String, String> listJobPropertyChanges(
      Table table, TableHead head, CommitResult result) {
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
}
