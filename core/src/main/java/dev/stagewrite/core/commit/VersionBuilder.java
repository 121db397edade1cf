package dev.stagewrite.core.commit;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.RecordedProperties;
import dev.stagewrite.core.job.RefreshReport;
import dev.stagewrite.core.job.StateReconciler;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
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
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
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
      VersionPointer.PreparedUpdate prepared,
      CommitResult result,
      MetadataEditor editor) {
    PointerUpdate update() {
      return prepared.update();
    }

    String tableUuid() {
      return editor.getTableUuid();
    }

    /** Returns the same version with the present time, by which readers travel to it. */
    Candidate renewTimestamp(Table table, CommitBase base) {
      editor.renewTimestamp();
      return new Candidate(files, prepareUpdate(table, base, editor), result, editor);
    }
  }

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
    TableChange change = TableChange.of(job);
    TableHead head = base.head();
    Schema schema =
        head == null
            ? job.getSpec().schema()
            : DefinitionChecker.reconcileSchema(job, head.metadata());
    MetadataEditor editor = new MetadataEditor(table, head);
    if (head != null) {
      editor.setProperties(change.listColumnProperties(head, schema));
      editor.setProperties(ColumnProperties.listJsonRemovals(head.metadata(), schema));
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
    DeleteManifestEditor.Result deletes =
        head == null
            ? DeleteManifestEditor.Result.EMPTY
            : new DeleteManifestEditor(
                    job, head.metadata(), editor.getFormatVersion(), snapshotId, version)
                .editManifests(
                    base.deleteManifests(), remover.getRemovedFiles(), remover.getVectors());
    StagedTotals totals =
        ranges.stream().map(RangeRecord::totals).reduce(StagedTotals.ZERO, StagedTotals::addTotals);
    RowBalance balance = RowBalance.of(totals, manifests, version, deletes);
    CommitResult result =
        totals
            .toResult(job.getId(), version, countRemovedRows(job, ranges, head, balance))
            .withContentDigest(contentDigest)
            .withRefresh(RefreshReport.findInPlan(job.getPlan()).orElse(null));
    Snapshot parent = head == null ? null : change.findParent(head);
    Long parentId =
        parent != null
            ? Long.valueOf(parent.snapshotId())
            : change.chooseRootParentId(head, snapshotId);
    List<ManifestDescriptor> allManifests =
        Stream.concat(manifests.stream(), deletes.manifests().stream()).toList();
    if (parent != null) {
      change.checkManifests(parent, snapshotId, allManifests);
    }
    Map<String, String> summary =
        VersionSummary.summarizeVersion(
            job.getPlan(),
            result,
            parent,
            manifests,
            balance,
            rewrites.stream().mapToLong(FileRemover.Result::deletedSizeBytes).sum());
    Location manifestList =
        table
            .getLayout()
            .getManifestPrefix(job.getId())
            .resolve("snap-" + snapshotId + change.generateListSuffix() + ".avro");
    editor.setDefinition(schema, job.getSpec());
    JsonNode sortOrder = job.getPlan().definition().sortOrderJson();
    if (sortOrder != null) {
      editor.setSortOrder(sortOrder.get("fields"));
    }

    editor.addSnapshot(snapshotId, parentId, manifestList, summary);
    if (head != null) {
      editor.setProperties(change.listJobProperties(head, result));
    }
    Map<String, String> listProperties = encodeListProperties(table, base, editor);
    Map<Location, Supplier<byte[]>> files = new LinkedHashMap<>();
    files.put(
        manifestList,
        () ->
            ManifestListEncoder.encodeManifestList(
                editor.getFormatVersion(),
                snapshotId,
                parentId,
                version,
                allManifests,
                listProperties));

    inherited.files().forEach((location, content) -> files.put(location, () -> content));
    return new Candidate(files, prepareUpdate(table, base, editor), result, editor);
  }

  private static Map<String, String> encodeListProperties(
      Table table, CommitBase base, MetadataEditor editor) {
    Map<String, String> properties =
        new TreeMap<>(StateReconciler.encodeProperty(base.openState().state()));
    if (!table.isInCatalog()) {
      properties.putAll(RecordedProperties.encodeProperties(editor.getProperties()));
    }
    return properties;
  }

  private static VersionPointer.PreparedUpdate prepareUpdate(
      Table table, CommitBase base, MetadataEditor editor) {
    return table
        .getPointer()
        .prepareCommit(base.head(), editor, base.openState().state().openedAtMillis());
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
        ? FileRemover.LocationSelector.of(RangeRecord.listChangedFiles(ranges))
        : job.getPlan().mode() == WriteMode.OVERWRITE
            ? new FileRemover.FullSelector()
            : new PartitionReplacer(job, ranges, schema);
  }

  /** Returns null if other engines' delete files leave the number of replaced rows unknown. */
  private static @Nullable Long countRemovedRows(
      Job job, List<RangeRecord> ranges, @Nullable TableHead head, RowBalance balance) {
    WriteMode mode = job.getPlan().mode();
    if (mode.isRewrite()) {
      return balance.countMatchedRows(job, RangeRecord.listChangedFiles(ranges));
    }
    Snapshot current = head == null ? null : head.metadata().currentSnapshot();
    if (current != null && mode == WriteMode.OVERWRITE) {
      return TableChange.of(job).countReplacedRows(current, balance);
    }
    return balance.findExactHiddenRowCount();
  }
}
