package dev.stagewrite.cli.inspect;

import dev.stagewrite.cli.common.LocalOption;
import dev.stagewrite.cli.common.OutputOption;
import dev.stagewrite.cli.common.TableOption;
import dev.stagewrite.engine.NativeLibraries;
import dev.stagewrite.query.inspect.TableVerifier;
import dev.stagewrite.query.inspect.VerificationReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Reads a table version back and compares it with what was recorded. */
@Command(
    name = "verify",
    description =
        "Reads every file of a version, compares it with its manifest entry, and prints a row checksum. Exits with 6 on a mismatch.",
    footer = "%nExample:%n  stagewrite verify --table s3://warehouse/invoices --rerun")
public final class VerifyCommand implements Runnable {
  @Mixin private TableOption table;
  @Mixin private VersionOption version;
  @Mixin private LocalOption local;
  @Mixin private OutputOption output;

  @Option(
      names = "--rerun",
      description =
          "Also run the job's query on this machine, unsplit, over its pinned inputs, and compare the rows. Exits with 8 if they differ and the query does not determine them.")
  private boolean shouldRerun;

  @Override
  public void run() {
    NativeLibraries.startLoading();
    VerificationReport report =
        new TableVerifier(table.openTable().getEnvironment(), local.findCluster())
            .verifyTable(
                table.getLocation(), version.resolveVersion(table.openTable()), shouldRerun);
    output.printResult(report);
    report.requireValid();
  }
}
