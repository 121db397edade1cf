package dev.stagewrite.cli.inspect;

import dev.stagewrite.cli.common.OutputOption;
import dev.stagewrite.cli.common.TableOption;
import dev.stagewrite.query.engine.NativeLibraries;
import dev.stagewrite.query.inspect.TableVerifier;
import dev.stagewrite.query.inspect.VerificationReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Reads a table version back and compares it with what was recorded. */
@Command(
    name = "verify",
    description =
        "Reads every file of a version, checks its size, CRC32C and row count, and prints a row checksum. Exits with 6 on a mismatch.",
    footer = "%nExample:%n  stagewrite verify --table s3://warehouse/invoices --rerun")
public final class VerifyCommand implements Runnable {
  @Mixin private TableOption table;
  @Mixin private VersionOption version;
  @Mixin private OutputOption output;

  @Option(
      names = "--rerun",
      description =
          "Also run the job's query on this machine, unsplit, over its pinned inputs, and compare the rows.")
  private boolean shouldRerun;

  @Override
  public void run() {
    NativeLibraries.startLoading();
    VerificationReport report =
        new TableVerifier(table.openTable().getEnvironment())
            .verifyTable(table.getLocation(), version.getVersion(), shouldRerun);
    output.printResult(report);
    report.requireValid();
  }
}
