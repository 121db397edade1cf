package dev.stagewrite.cli.inspect;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import org.apache.iceberg.Snapshot;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --version} option. */
final class VersionOption {
  @Option(
      names = "--version",
      paramLabel = "VERSION",
      description = "The number or tag of a retained version. Default: the current one.")
  private @Nullable String version;

  /** Returns null without the option. Refuses digits that name two versions. */
  @Nullable Long resolveVersion(Table table) {
    if (version == null) {
      return null;
    }
    TableHead head = table.loadHead();
    Snapshot tagged =
        head.metadata().refs().containsKey(version)
            ? head.metadata().snapshot(head.metadata().ref(version).snapshotId())
            : null;
    if (version.matches("[0-9]{1,18}")
        && (tagged == null || head.findSnapshot(Long.parseLong(version)).isPresent())) {
      if (tagged != null && tagged.sequenceNumber() != Long.parseLong(version)) {
        throw StagewriteException.ofInvalidInput(
            "--version %s is ambiguous: it is both a version number and a tag of version %d. Give that number, or replace the tag by one with a letter",
            version, tagged.sequenceNumber());
      }
      return Long.valueOf(version);
    }
    if (tagged == null) {
      throw StagewriteException.ofInvalidInput(
          "--version '%s' is invalid: expected a number or one of %s",
          version, head.metadata().refs().keySet());
    }
    return tagged.sequenceNumber();
  }
}
