package dev.stagewrite.core.commit;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.AvroRewriter;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.ManifestDescriptor;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.Table;
import java.util.List;

/** The id of a job's snapshot, and the manifests of the files that it adds. */
record AddedManifests(long snapshotId, List<ManifestDescriptor> manifests) {
  private static final int CONCURRENCY = 16;

  /** Draws an id for the staged manifests, whose entries inherit it. It sends no request. */
  static AddedManifests inheritId(Job job, List<RangeRecord> ranges) {
    return new AddedManifests(
        job.getTable().getEnvironment().random().nextLong(1, Long.MAX_VALUE),
        ranges.stream().flatMap(range -> range.manifests().stream()).toList());
  }

  /**
   * Writes copies whose entries state the id. pyiceberg cannot rewrite an entry that inherits it.
   */
  AddedManifests writeStatedIds(Job job) {
    Table table = job.getTable();
    Environment environment = table.getEnvironment();
    return new AddedManifests(
        snapshotId,
        environment
            .parallelism()
            .limitTo(CONCURRENCY)
            .map(
                manifests,
                manifest -> {
                  byte[] staged = table.getStore().readObject(manifest.location());
                  SnapshotFiles.checkManifest(manifest, staged);
                  byte[] content = AvroRewriter.setSnapshotId(staged, snapshotId);
                  Location copy =
                      table
                          .getLayout()
                          .getManifestPrefix(job.getId())
                          .resolve(environment.generateUuid() + ".avro");
                  table.writeFile(copy, content);
                  return manifest.withFile(copy, content.length);
                }));
  }
}
