package dev.stagewrite.cli.inspect;

import dev.stagewrite.cli.common.LocalOption;
import dev.stagewrite.cli.common.OutputOption;
import dev.stagewrite.cli.common.ParameterOption;
import dev.stagewrite.cli.common.TableOption;
import dev.stagewrite.cli.common.WarehouseOption;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.engine.NativeLibraries;
import dev.stagewrite.planner.ParameterBinder;
import dev.stagewrite.planner.request.Inspection;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.TableQuery;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a SELECT over one table version. */
@Command(
    name = "query",
    description =
        "Runs a SELECT over one version. The table is named t, and also as the last segment of its location.",
    footer =
        "%nExample:%n  stagewrite query --table s3://warehouse/invoices --sql 'SELECT count(*) FROM t'")
public final class QueryCommand implements Runnable {
  @Mixin private TableOption table;
  @Mixin private VersionOption version;
  @Mixin private LocalOption local;
  @Mixin private ParameterOption parameters;
  @Mixin private WarehouseOption warehouse;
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

  @Option(
      names = "--job-id",
      paramLabel = "ID",
      description =
          "Reads what this job's checks read: t is its result, even before it is committed.")
  private @Nullable String jobId;

  @Override
  public void run() {
    NativeLibraries.startLoading();
    Table opened = Table.at(warehouse.createEnvironment(), table.getLocation());
    Long number = version.resolveVersion(opened);
    if (number != null && jobId != null) {
      throw StagewriteException.ofInvalidInput("Pass at most one of --version and --job-id");
    }
    Inspection inspection =
        jobId == null
            ? Inspection.ofTable(opened, number, rowLimit)
            : TableQuery.inspectJob(opened, jobId, rowLimit);
    QueryRequest request =
        ParameterBinder.bindParameters(
            inspection.toRequest(opened, sql).withParameters(parameters.getValues()));
    TableQuery query = new TableQuery(opened.getEnvironment());
    output.printResult(
        query.runQuery(jobId == null ? query.resolveNames(request) : request, local.findCluster()));
  }
}
