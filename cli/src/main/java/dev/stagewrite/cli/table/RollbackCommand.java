package dev.stagewrite.cli.table;

import dev.stagewrite.cli.common.OutputOption;
import dev.stagewrite.cli.common.TableOption;
import dev.stagewrite.core.maintenance.VersionManager;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Makes a retained version current again. */
@Command(
    name = "rollback",
    description = "Makes a retained version current again, with its schema and partitioning.",
    footer = "%nExample:%n  stagewrite rollback --table s3://warehouse/invoices --version 6")
public final class RollbackCommand implements Runnable {
  @Mixin private TableOption table;
  @Mixin private OutputOption output;

  @Option(
      names = "--version",
      required = true,
      paramLabel = "N",
      description = "The version to restore.")
  private long version;

  @Option(names = "--dry-run", description = "Check the version, and change nothing.")
  private boolean isDryRun;

  @Override
  public void run() {
    output.printResult(new VersionManager(table.openTable()).rollBack(version, isDryRun));
  }
}
