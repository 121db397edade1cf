package dev.stagewrite.cli.table;

import dev.stagewrite.cli.common.OutputOption;
import dev.stagewrite.cli.common.TableOption;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Lists the data files of a version. */
@Command(
    name = "files",
    description = "Lists the data files of a version.",
    footer = "%nExample:%n  stagewrite files --table s3://warehouse/invoices --version 6")
public final class FilesCommand implements Runnable {
  private record FileEntry(
      String location, long rowCount, long sizeBytes, @Nullable String partition) {}

  private record FileList(
      long version, int fileCount, long rowCount, long sizeBytes, List<FileEntry> files) {}

  @Mixin private TableOption table;
  @Mixin private OutputOption output;

  @Option(
      names = "--version",
      paramLabel = "N",
      description = "The version (default: the current one).")
  private @Nullable Long version;

  @Override
  public void run() {
    Table openedTable = table.openTable();
    TableHead head = openedTable.loadHead();
    Snapshot snapshot = head.getSnapshot(version);
    Map<Integer, PartitionSpec> specs = new ConcurrentHashMap<>();
    IntFunction<PartitionSpec> getSpec =
        specId -> specs.computeIfAbsent(specId, unused -> head.getSpec(snapshot, specId));
    List<FileEntry> files =
        SnapshotFiles.mapDataFiles(
            openedTable.getEnvironment(),
            head.metadata(),
            snapshot,
            getSpec,
            file -> {
              PartitionSpec spec = getSpec.apply(file.specId());
              return new FileEntry(
                  file.location(),
                  file.recordCount(),
                  file.fileSizeInBytes(),
                  spec.isPartitioned() ? spec.partitionToPath(file.partition()) : null);
            });
    output.printResult(
        new FileList(
            snapshot.sequenceNumber(),
            files.size(),
            files.stream().mapToLong(FileEntry::rowCount).sum(),
            files.stream().mapToLong(FileEntry::sizeBytes).sum(),
            files));
  }
}
