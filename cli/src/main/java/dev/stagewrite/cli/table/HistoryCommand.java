package dev.stagewrite.cli.table;

import dev.stagewrite.cli.common.OutputOption;
import dev.stagewrite.cli.common.TableOption;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.TableHead;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Snapshot;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Lists the retained versions. */
@Command(
    name = "history",
    description = "Lists the retained versions, newest first.",
    footer = "%nExample:%n  stagewrite history --table s3://warehouse/invoices")
public final class HistoryCommand implements Runnable {
  private enum Status {
    CURRENT,
    SUPERSEDED,
    ROLLED_BACK
  }

  private record Version(
      long version,
      Status status,
      String committedAt,
      @Nullable String jobId,
      @Nullable String user,
      @Nullable String mode,
      @Nullable Long rowCount,
      @Nullable Long addedRowCount,
      @Nullable Long fileCount,
      @Nullable Long sizeBytes,
      List<String> tags) {}

  private record History(long currentVersion, List<Version> versions) {}

  @Mixin private TableOption table;
  @Mixin private OutputOption output;

  @Option(names = "--version", paramLabel = "N", description = "Show only this version.")
  private @Nullable Long version;

  @Override
  public void run() {
    TableHead head = table.openTable().loadHead();
    List<Snapshot> snapshots =
        version == null ? head.metadata().snapshots() : List.of(head.getSnapshot(version));
    output.printResult(
        new History(
            head.getCurrentVersion(),
            snapshots.stream()
                .sorted(Comparator.comparingLong(Snapshot::sequenceNumber).reversed())
                .map(snapshot -> describeVersion(head, snapshot))
                .toList()));
  }

  private static Version describeVersion(TableHead head, Snapshot snapshot) {
    long number = snapshot.sequenceNumber();
    Map<String, String> summary = snapshot.summary();
    Status earlierStatus = head.isRolledBack(number) ? Status.ROLLED_BACK : Status.SUPERSEDED;
    return new Version(
        number,
        snapshot.equals(head.metadata().currentSnapshot()) ? Status.CURRENT : earlierStatus,
        Instant.ofEpochMilli(snapshot.timestampMillis()).toString(),
        summary.get(TableHead.JOB_ID_PROPERTY),
        summary.get(TableHead.USER_PROPERTY),
        summary.get(TableHead.MODE_PROPERTY),
        SnapshotFiles.findLiveRowCount(snapshot),
        findNumber(summary, "added-records"),
        findNumber(summary, "total-data-files"),
        findNumber(summary, "total-files-size"),
        head.metadata().refs().entrySet().stream()
            .filter(
                ref ->
                    ref.getValue().isTag() && ref.getValue().snapshotId() == snapshot.snapshotId())
            .map(Map.Entry::getKey)
            .sorted()
            .toList());
  }

  /** Another engine may omit any count. */
  private static @Nullable Long findNumber(Map<String, String> summary, String name) {
    String value = summary.get(name);
    return value == null ? null : Long.valueOf(value);
  }
}
