package dev.stagewrite.cli.job;

import dev.stagewrite.core.job.WriteMode;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Merges a table's small files. */
@Command(
    name = "compact",
    description = "Publishes the same rows in files of the target size, in the table's sort order.",
    footer = "%nExample:%n  stagewrite compact --table s3://warehouse/invoices")
public final class CompactCommand implements Runnable {
  @Mixin private RewriteOptions rewrite;

  @Option(
      names = "--where",
      paramLabel = "CONDITION",
      description = "Considers only the files that may hold a matching row.")
  private @Nullable String where;

  @Option(
      names = "--sort-by",
      paramLabel = "COLUMNS",
      description = "Sets the table's sort order, and rewrites every file that is considered.")
  private @Nullable String sortBy;

  @Mixin private ExecutionOptions execution;

  @Override
  public void run() {
    execution.runJob(rewrite.toRequest(WriteMode.COMPACT, where).withSortBy(sortBy));
  }
}
