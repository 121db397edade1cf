package dev.stagewrite.cli.table;

import dev.stagewrite.cli.common.OutputOption;
import dev.stagewrite.cli.common.TableOption;
import dev.stagewrite.core.maintenance.TableCopier;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Table;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Backs up, restores or moves a table. */
@Command(
    name = "copy",
    description =
        "Copies a table's retained versions to an independent table, or updates an earlier copy. Jobs may commit meanwhile.",
    footer =
        "%nExample:%n  stagewrite copy --table s3://warehouse/invoices --to /mnt/backup/invoices")
public final class CopyCommand implements Runnable {
  @Mixin private TableOption table;
  @Mixin private OutputOption output;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "LOCATION",
      description = "The location of the copy.")
  private String target;

  @Override
  public void run() {
    Table source = table.openTable();
    output.printResult(
        TableCopier.copyTable(source, Table.at(source.getEnvironment(), Location.parse(target))));
  }
}
