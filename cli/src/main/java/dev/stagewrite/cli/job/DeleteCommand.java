package dev.stagewrite.cli.job;

import dev.stagewrite.core.job.WriteMode;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Removes rows from a table. */
@Command(
    name = "delete",
    description = "Publishes a version without the rows that match a condition.",
    footer =
        "%nExample:%n  stagewrite delete --table s3://warehouse/invoices --where 'customer_id = 42'")
public final class DeleteCommand implements Runnable {
  @Mixin private RewriteOptions rewrite;

  @Option(
      names = "--where",
      paramLabel = "CONDITION",
      required = true,
      description = "A SQL expression over the table's columns.")
  private String where;

  @Mixin private ExecutionOptions execution;

  @Override
  public void run() {
    execution.runJob(rewrite.toRequest(WriteMode.DELETE, where));
  }
}
