package dev.stagewrite.core.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.testing.TestCatalog;
import dev.stagewrite.core.testing.TestTable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.inmemory.InMemoryFileIO;

/** Changes a catalog table with Iceberg's own API, as Spark or Trino would. */
record OtherEngine(TestCatalog catalog, TestTable fixture, TableIdentifier identifier) {
  /**
   * Runs {@code change}, and copies files between the fixture's store and the catalog's FileIO
   * around it.
   */
  void changeTable(Consumer<org.apache.iceberg.Table> change) {
    org.apache.iceberg.Table table = catalog.backend.loadTable(identifier);
    InMemoryFileIO fileIo = (InMemoryFileIO) table.io();
    fixture
        .store
        .getObjects()
        .forEach((location, object) -> fileIo.addFile(location.uri(), object.content()));
    change.accept(table);
    for (Snapshot snapshot : catalog.backend.loadTable(identifier).snapshots()) {
      copyToStore(fileIo, snapshot.manifestListLocation());
      snapshot.allManifests(fileIo).forEach(manifest -> copyToStore(fileIo, manifest.path()));
    }
  }

  void appendRow(String row) {
    changeTable(table -> table.newFastAppend().appendFile(writeRow(table, row)).commit());
  }

  /**
   * Replaces the table as a REST client does whose query runs during {@code rivalAction}: its
   * snapshot has no parent, and keeps the sequence number that it got before.
   */
  void replaceRows(String row, Runnable rivalAction) {
    changeTable(
        table -> {
          Transaction transaction =
              catalog.backend.buildTable(identifier, table.schema()).replaceTransaction();
          Snapshot snapshot = transaction.newFastAppend().appendFile(writeRow(table, row)).apply();
          rivalAction.run();
          changeTable(
              current -> {
                TableOperations operations = ((HasTableOperations) current).operations();
                TableMetadata base = operations.current();
                operations.commit(
                    base,
                    TableMetadata.buildFrom(base)
                        .setBranchSnapshot(snapshot, SnapshotRef.MAIN_BRANCH)
                        .build());
              });
        });
  }

  private DataFile writeRow(org.apache.iceberg.Table table, String row) {
    Location location =
        Location.parse(table.location()).resolve("data/" + UUID.randomUUID() + ".parquet");
    fixture.table.writeFile(location, row.getBytes(UTF_8));
    return DataFiles.builder(table.spec())
        .withPath(location.uri())
        .withFileSizeInBytes(row.length())
        .withRecordCount(1)
        .build();
  }

  /** In a partitioned table, {@code dataFile} must be in the partition eu. */
  void addDeleteFile(Location dataFile) {
    addDeleteFile(builder -> builder.withReferencedDataFile(dataFile.uri()));
  }

  /** {@code setDataFile} identifies the data file whose rows are deleted. */
  void addDeleteFile(UnaryOperator<FileMetadata.Builder> setDataFile) {
    changeTable(
        table ->
            table
                .newRowDelta()
                .addDeletes(
                    setDataFile
                        .apply(FileMetadata.deleteFileBuilder(table.spec()))
                        .ofPositionDeletes()
                        .withPartitionPath(table.spec().isPartitioned() ? "region=eu" : "")
                        .withPath(table.location() + "/data/" + UUID.randomUUID() + ".parquet")
                        .withFileSizeInBytes(1)
                        .withRecordCount(1)
                        .build())
                .commit());
  }

  void rollBack(long version) {
    long snapshotId = fixture.table.loadHead().getSnapshot(version).snapshotId();
    changeTable(table -> table.manageSnapshots().setCurrentSnapshot(snapshotId).commit());
  }

  void expireVersion(long version) {
    long snapshotId = fixture.table.loadHead().getSnapshot(version).snapshotId();
    changeTable(
        table ->
            table
                .expireSnapshots()
                .expireSnapshotId(snapshotId)
                .cleanupLevel(ExpireSnapshots.CleanupLevel.NONE)
                .commit());
  }

  /** Removes the current version, as REPLACE TABLE without rows does. */
  void replaceTable() {
    changeTable(
        table ->
            catalog
                .backend
                .buildTable(identifier, TestTable.SCHEMA)
                .replaceTransaction()
                .commitTransaction());
  }

  private void copyToStore(InMemoryFileIO fileIo, String path) {
    try (InputStream input = fileIo.newInputFile(path).newStream()) {
      fixture.table.writeFile(Location.parse(path), input.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
