package dev.stagewrite.core.commit;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.job.WriteMode.OVERWRITE_PARTITIONS;
import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.maintenance.GarbageCollector;
import dev.stagewrite.core.maintenance.VersionManager;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.table.DataFileChecksums;
import dev.stagewrite.core.table.ManifestDescriptor;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.core.testing.ReleasedFormat;
import dev.stagewrite.core.testing.TestTable;
import java.io.IOException;
import java.time.Duration;
import java.util.stream.IntStream;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.io.CloseableIterable;
import org.junit.jupiter.api.Test;

class ManifestMergerTest {
  private final TestTable fixture = new TestTable();

  @Test
  void appendsKeepFewManifestsAndMetadataFiles() throws IOException {
    for (int version = 1; version <= 110; version++) {
      fixture.commitJob("job-" + version, APPEND, "region" + version % 3 + ":" + version);
      new GarbageCollector(fixture.table).collectJob("job-" + version, false);
      assertThat(
              SnapshotFiles.readManifestList(
                  fixture.store, fixture.table.loadHead().getSnapshot(null)))
          .hasSizeLessThanOrEqualTo(8);
    }
    assertThat(fixture.listPaths("metadata/0")).hasSize(101);
    TableHead head = fixture.table.loadHead();
    for (ManifestDescriptor manifest :
        SnapshotFiles.readManifestList(fixture.store, head.getSnapshot(null))) {
      byte[] content = fixture.store.readObject(manifest.location());
      DataFileChecksums checksums =
          DataFileChecksums.read(fixture.store, manifest.location(), content);
      SnapshotFiles.forEachLiveFile(
          manifest,
          content,
          head.metadata().spec(),
          file -> {
            byte[] row = fixture.store.readObject(Location.parse(file.location()));
            assertThat(new String(row, UTF_8)).endsWith(":" + file.dataSequenceNumber());
            assertThat(checksums.getCrc32c(file)).isEqualTo(Payload.of(row).getCrc32c());
          });
    }
    try (CloseableIterable<FileScanTask> addedFiles =
        fixture
            .loadIcebergTable()
            .newIncrementalAppendScan()
            .fromSnapshotExclusive(head.getSnapshot(90L).snapshotId())
            .planFiles()) {
      assertThat(addedFiles).hasSize(20);
    }
    fixture.commitJob("replace", OVERWRITE_PARTITIONS, "region0:new");
    new VersionManager(fixture.table).expireVersions(Duration.ZERO, 1, false);
    new GarbageCollector(fixture.table).collectTable(false);
    assertThat(fixture.readRows()).hasSize(75).doesNotHaveDuplicates();
    assertThat(fixture.listPaths("data/")).hasSize(75);
  }

  @Test
  void uncheckedManifestThatNamesMissingFileGetsNoChecksum() {
    IntStream.range(0, 8)
        .forEach(index -> fixture.commitJob("job-" + index, APPEND, "eu:" + index, "us:" + index));
    ReleasedFormat.downgradeTable(fixture);
    fixture
        .store
        .getObjects()
        .remove(TestTable.LOCATION.resolve(fixture.listPaths("data/job-3/00/").get(0)));
    fixture.commitJob("append", APPEND, "eu:8");
    assertThat(
            SnapshotFiles.readManifestList(
                fixture.store, fixture.table.loadHead().getSnapshot(null)))
        .hasSize(9);
    assertFailure(
        () -> fixture.commitJob("replace", OVERWRITE_PARTITIONS, "us:new"),
        ErrorCode.OBJECT_CHANGED,
        "data/job-3/00/");
  }
}
