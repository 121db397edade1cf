package dev.stagewrite.cli.table;

import dev.stagewrite.cli.common.OutputOption;
import dev.stagewrite.cli.common.TableOption;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.maintenance.VersionManager;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Creates or deletes a tag. */
@Command(
    name = "tag",
    description = "Names a version, which keeps it from expiring. history lists the tags.",
    footer =
        "%nExample:%n  stagewrite tag --table s3://warehouse/invoices --name audit-2026 --version 6")
public final class TagCommand implements Runnable {
  @Mixin private TableOption table;
  @Mixin private OutputOption output;

  @Option(names = "--name", required = true, paramLabel = "NAME", description = "The tag.")
  private String name;

  @Option(
      names = "--version",
      paramLabel = "N",
      description = "The version to tag (default: the current one).")
  private @Nullable Long version;

  @Option(names = "--delete", description = "Delete the tag.")
  private boolean isDelete;

  @Option(names = "--dry-run", description = "Check the request, and change nothing.")
  private boolean isDryRun;

  @Override
  public void run() {
    if (isDelete && version != null) {
      throw StagewriteException.ofInvalidInput("--delete does not take --version");
    }
    VersionManager manager = new VersionManager(table.openTable());
    output.printResult(
        isDelete ? manager.deleteTag(name, isDryRun) : manager.createTag(name, version, isDryRun));
  }
}
