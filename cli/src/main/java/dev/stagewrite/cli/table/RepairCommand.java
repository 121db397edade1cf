package dev.stagewrite.cli.table;

import dev.stagewrite.cli.common.OutputOption;
import dev.stagewrite.cli.common.TableOption;
import dev.stagewrite.core.maintenance.TableRepairer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Resolves a contradiction between a table's pointer and its records. */
@Command(
    name = "repair",
    description = "Restores a lost or outdated version pointer, and rebuilds lost job states.",
    footer = "%nExample:%n  stagewrite repair --table s3://warehouse/invoices --dry-run")
public final class RepairCommand implements Runnable {
  @Mixin private TableOption table;
  @Mixin private OutputOption output;

  @Option(
      names = "--accept-pointer",
      description = "Keep the pointer instead, and discard the jobs that committed after it.")
  private boolean acceptsPointer;

  @Option(names = "--dry-run", description = "Report what would change, and change nothing.")
  private boolean isDryRun;

  @Override
  public void run() {
    TableRepairer repairer = new TableRepairer(table.openTable());
    output.printResult(
        acceptsPointer ? repairer.acceptPointer(isDryRun) : repairer.restorePointer(isDryRun));
  }
}
