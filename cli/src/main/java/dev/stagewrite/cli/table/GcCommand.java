package dev.stagewrite.cli.table;

import dev.stagewrite.cli.common.OutputOption;
import dev.stagewrite.cli.common.TableOption;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.maintenance.GarbageCollector;
import dev.stagewrite.core.maintenance.GarbageReport;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Deletes unreferenced objects. */
@Command(
    name = "gc",
    description =
        "Deletes what the protocol proves unreferenced, and aborts jobs that are past their deadline. Safe at any moment.",
    footer = "%nExample:%n  stagewrite gc --table s3://warehouse/invoices --dry-run")
public final class GcCommand implements Callable<Integer> {
  @Mixin private TableOption table;
  @Mixin private OutputOption output;

  @Option(names = "--job-id", paramLabel = "ID", description = "Collect only this job.")
  private @Nullable String jobId;

  @Option(names = "--dry-run", description = "Report what would be deleted, and change nothing.")
  private boolean isDryRun;

  @Override
  public Integer call() {
    GarbageReport report = new GarbageCollector(table.openTable()).collectExisting(jobId, isDryRun);
    output.printResult(report);
    return report.failureCount() == 0 ? 0 : ErrorCode.FAILURE.getExitCode();
  }
}
