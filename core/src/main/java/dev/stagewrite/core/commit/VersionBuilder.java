package dev.stagewrite.core.commit;

import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.ManifestDescriptor;
import dev.stagewrite.core.table.ManifestListEncoder;
import dev.stagewrite.core.table.MetadataEditor;
import dev.stagewrite.core.table.PointerUpdate;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.Snapshot;
import org.jspecify.annotations.Nullable;

/** Encodes the manifest list and the metadata file that would publish a job. It writes nothing. */
final class VersionBuilder {
  /** The files to write, and the pointer update that publishes them. */
  record Candidate(Map<Location, byte[]> files, PointerUpdate update, CommitResult result) {}

  private VersionBuilder() {}

  static Candidate buildVersion(Job job, List<EncodedRange> ranges, @Nullable TableHead head) {
    Table table = job.getTable();
    MetadataEditor editor = new MetadataEditor(table, head);
    long version = editor.getNextSequenceNumber();
    long snapshotId = table.getEnvironment().random().nextLong(1, Long.MAX_VALUE);
    Map<Location, byte[]> files = new LinkedHashMap<>();
    List<ManifestDescriptor> manifests = new ArrayList<>();
    for (EncodedRange range : ranges) {
      files.putAll(range.unwrittenFiles());
      range
          .record()
          .manifests()
          .forEach(manifest -> manifests.add(manifest.assignSnapshot(snapshotId, version)));
    }
    CommitResult result =
        new CommitResult(
            job.getId(),
            version,
            job.getPlan().batchCount(),
            manifests.stream().mapToLong(ManifestDescriptor::addedRowCount).sum(),
            manifests.stream().mapToLong(ManifestDescriptor::addedFileCount).sum(),
            ranges.stream().mapToLong(range -> range.record().dataSizeBytes()).sum());

    boolean isAppend = job.getPlan().mode() == WriteMode.APPEND;
    Snapshot parent = isAppend && head != null ? head.metadata().currentSnapshot() : null;
    Long parentId = parent == null ? null : parent.snapshotId();
    if (parent != null) {
      parent
          .allManifests(table.getFileIo())
          .forEach(manifest -> manifests.add(ManifestDescriptor.of(manifest)));
    }
    Map<String, String> summary = new TreeMap<>(result.toSummary());
    summary.put("operation", isAppend ? "append" : "overwrite");
    Map.of(
            "total-records",
            result.rowCount(),
            "total-data-files",
            result.fileCount(),
            "total-files-size",
            result.sizeBytes(),
            "total-delete-files",
            0L,
            "total-position-deletes",
            0L,
            "total-equality-deletes",
            0L)
        .forEach(
            (name, added) ->
                summary.put(
                    name,
                    String.valueOf(
                        added
                            + (parent == null ? 0 : Long.parseLong(parent.summary().get(name))))));

    Location manifestList =
        table.getLayout().getManifestPrefix(job.getId()).resolve("snap-" + snapshotId + ".avro");
    files.put(
        manifestList,
        ManifestListEncoder.encodeManifestList(snapshotId, parentId, version, manifests));
    editor.setSchema(job.getSpec().schema());
    editor.setSpec(job.getSpec());
    editor.addSnapshot(snapshotId, parentId, manifestList, summary);
    PointerUpdate update = table.prepareUpdate(head);
    Location metadataFile = table.getLayout().getMetadataFile(update.pointerValue());
    files.put(metadataFile, editor.encodeMetadata(metadataFile));
    return new Candidate(files, update, result);
  }
}
