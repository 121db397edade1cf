package dev.stagewrite.cli.inspect;

import dev.stagewrite.cli.common.OutputOption;
import dev.stagewrite.cli.common.TableOption;
import dev.stagewrite.query.engine.NativeLibraries;
import dev.stagewrite.query.inspect.TableQuery;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a SELECT over one table version. */
@Command(
    name = "query",
    description =
        "Runs a SELECT over one version on this machine. The table is named t, and also as the last segment of its location.",
    footer =
        "%nExample:%n  stagewrite query --table s3://warehouse/invoices --sql 'SELECT count(*) FROM t'")
public final class QueryCommand implements Runnable {
  @Mixin private TableOption table;
  @Mixin private VersionOption version;
  @Mixin private OutputOption output;

  @Option(
      names = "--sql",
      required = true,
      paramLabel = "TEXT",
      description = "One SELECT statement, in DuckDB's dialect.")
  private String sql;

  @Option(
      names = "--limit",
      paramLabel = "ROWS",
      description = "The most rows to print. Default: ${DEFAULT-VALUE}.")
  private int rowLimit = TableQuery.DEFAULT_ROW_LIMIT;

  @Override
  public void run() {
    NativeLibraries.startLoading();
    output.printResult(
        new TableQuery(table.openTable().getEnvironment())
            .runQuery(table.getLocation(), version.getVersion(), sql, rowLimit));
  }
}
