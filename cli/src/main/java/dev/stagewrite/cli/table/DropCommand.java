package dev.stagewrite.cli.table;

import dev.stagewrite.cli.common.OutputOption;
import dev.stagewrite.cli.common.TableOption;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.maintenance.TableDropper;
import java.io.Console;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Removes a table. */
@Command(
    name = "drop",
    description = "Aborts a table's jobs, and deletes all of its versions, files and job ids.",
    footer = "%nExample:%n  stagewrite drop --table s3://warehouse/trial --yes")
public final class DropCommand implements Runnable {
  @Mixin private TableOption table;
  @Mixin private OutputOption output;

  @Option(
      names = "--yes",
      description = "Do not ask for confirmation. Required without a terminal.")
  private boolean isConfirmed;

  @Option(names = "--dry-run", description = "Report what would be deleted, and change nothing.")
  private boolean isDryRun;

  @Override
  public void run() {
    if (!isConfirmed && !isDryRun && !askConfirmation()) {
      throw StagewriteException.ofInvalidInput(
          "Table %s was not dropped. Confirm it on a terminal, or pass --yes", table.getLocation());
    }
    output.printResult(new TableDropper(table.openTable()).dropTable(isDryRun));
  }

  @SuppressWarnings("SystemConsoleNull") // It is null without a terminal on Java 17.
  private boolean askConfirmation() {
    Console console = System.console();
    String answer =
        console == null
            ? null
            : console.readLine(
                "Delete table %s and all of its versions? [y/N] ", table.getLocation());
    return answer != null && answer.strip().matches("(?i)y|yes");
  }
}
