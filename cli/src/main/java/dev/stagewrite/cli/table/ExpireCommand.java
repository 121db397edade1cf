package dev.stagewrite.cli.table;

import dev.stagewrite.cli.common.OutputOption;
import dev.stagewrite.cli.common.TableOption;
import dev.stagewrite.cli.common.Units;
import dev.stagewrite.core.maintenance.VersionManager;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Drops old versions. */
@Command(
    name = "expire",
    description =
        "Drops old versions, except tagged ones. Run gc afterwards to delete their files.",
    footer = "%nExample:%n  stagewrite expire --table s3://warehouse/invoices --older-than 30d")
public final class ExpireCommand implements Runnable {
  @Mixin private TableOption table;
  @Mixin private OutputOption output;

  @Option(
      names = "--older-than",
      paramLabel = "DURATION",
      description = "The minimum time since a version was superseded (default: 7d).")
  private String olderThan = VersionManager.DEFAULT_EXPIRY_AGE.toDays() + "d";

  @Option(
      names = "--retain-last",
      paramLabel = "N",
      description = "Keep the N versions that were current most recently (default: 2).")
  private int retainLast = VersionManager.DEFAULT_RETAINED_COUNT;

  @Option(names = "--dry-run", description = "Report what would expire, and change nothing.")
  private boolean isDryRun;

  @Override
  public void run() {
    output.printResult(
        new VersionManager(table.openTable())
            .expireVersions(Units.parseDuration("--older-than", olderThan), retainLast, isDryRun));
  }
}
