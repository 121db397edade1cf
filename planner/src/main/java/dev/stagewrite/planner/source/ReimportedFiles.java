package dev.stagewrite.planner.source;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.StoreFileIo;
import dev.stagewrite.input.InputFile;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotChanges;
import org.apache.iceberg.StaticTableOperations;

/**
 * Another engine can remove a file from a table, overwrite it and add it again. The file has no
 * checksum in its manifest, so only the retained snapshots show that.
 */
public final class ReimportedFiles {
  private ReimportedFiles() {}

  /**
   * Returns one of {@code oldFiles}, which the snapshot {@code previousId} had, that may have other
   * rows in {@code source}.
   */
  public static Optional<Location> findFile(
      Environment environment, IcebergSource source, long previousId, List<InputFile> oldFiles) {
    Set<Location> locations =
        oldFiles.stream()
            .filter(file -> file.crc32c() == null)
            .map(InputFile::location)
            .collect(Collectors.toSet());
    if (locations.isEmpty() || Long.valueOf(previousId).equals(source.getSnapshotId())) {
      return Optional.empty();
    }
    BaseTable table =
        new BaseTable(
            new StaticTableOperations(source.getMetadata(), new StoreFileIo(environment.store())),
            "input");
    List<Snapshot> successors = source.listSuccessors(previousId);
    Stream<Location> candidates =
        successors.isEmpty()
            ? source.pinInput(List.of()).files().stream().map(InputFile::location)
            : successors.stream()
                .dropWhile(successor -> DataOperations.APPEND.equals(successor.operation()))
                .filter(successor -> !DataOperations.DELETE.equals(successor.operation()))
                .flatMap(successor -> listAddedFiles(table, successor).stream());
    return candidates.filter(locations::contains).findFirst();
  }

  private static List<Location> listAddedFiles(BaseTable table, Snapshot snapshot) {
    return StreamSupport.stream(
            SnapshotChanges.builderFor(table)
                .snapshot(snapshot)
                .build()
                .addedDataFiles()
                .spliterator(),
            false)
        .map(file -> Location.parse(file.location()))
        .toList();
  }
}
