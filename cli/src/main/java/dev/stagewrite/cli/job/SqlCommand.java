package dev.stagewrite.cli.job;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.stagewrite.cli.common.ParameterOption;
import dev.stagewrite.cli.common.RowOutputOption;
import dev.stagewrite.cli.common.WarehouseOption;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobService;
import dev.stagewrite.cluster.api.SqlService;
import dev.stagewrite.cluster.api.SqlSubmission;
import dev.stagewrite.cluster.api.StatementResult;
import dev.stagewrite.cluster.coordinator.InProcessCluster;
import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.cluster.worker.WorkerSettings;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.engine.NativeLibraries;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.input.text.TextOptions;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.QueryResult;
import dev.stagewrite.query.inspect.TableQuery;
import dev.stagewrite.query.statement.SqlRequest;
import dev.stagewrite.sql.statement.Parameters;
import dev.stagewrite.sql.statement.StatementParser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a script of statements, or a shell. */
@Command(
    name = "sql",
    description = {
      "Runs SQL statements in order, and stops at the first failure. Each write is one job and one version.",
      "It runs on the cluster in STAGEWRITE_COORDINATORS, and otherwise in this process. Without --sql and --sql-file it is a shell, or reads a script from standard input."
    },
    footer = {
      "%nExample:",
      "  stagewrite sql --input feed=s3://landing/2027-01-09 --job-id load-2027-01-09 \\",
      "    --sql 'INSERT INTO raw.events BY NAME FROM feed'"
    })
public final class SqlCommand implements Callable<Integer> {

  @Option(
      names = "--sql",
      paramLabel = "TEXT",
      description = "Statements, separated by semicolons.")
  private @Nullable String sql;

  @Option(names = "--sql-file", paramLabel = "FILE", description = "A UTF-8 file of statements.")
  private @Nullable Path sqlFile;

  @Option(
      names = "--job-id",
      paramLabel = "ID",
      description =
          "Names the script for ever; running it again skips its finished statements. Statement N has the id ID-N.")
  private @Nullable String jobId;

  @Option(
      names = "--input",
      arity = "1..*",
      paramLabel = "NAME=LOCATION",
      description = "As for run. It hides a table of its name.")
  private List<String> inputs = new ArrayList<>();

  @Option(names = "--csv-option", paramLabel = "INPUT.KEY=VALUE", description = "As for run.")
  private List<String> csvOptions = new ArrayList<>();

  @Option(names = "--json-option", paramLabel = "INPUT.KEY=VALUE", description = "As for run.")
  private List<String> jsonOptions = new ArrayList<>();

  @Option(names = "--time-zone", paramLabel = "ZONE", description = "As for run (default UTC).")
  private String timeZone = QueryRequest.DEFAULT_TIME_ZONE;

  @Option(
      names = "--limit",
      paramLabel = "ROWS",
      description =
          "The most rows that a query prints (default 10000). Without it, csv has every row or the command fails.")
  private @Nullable Integer rowLimit;

  @Option(
      names = "--restart",
      description = "Plans the open job of the first unfinished statement again.")
  private boolean shouldRestart;

  @Option(names = "--priority", paramLabel = "N", description = "As for run (default 0).")
  private int priority;

  @Option(names = "--slots", paramLabel = "COUNT", description = "As for run.")
  private int slotCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--incremental",
      arity = "0..1",
      fallbackValue = "automatic",
      paramLabel = "required",
      description = "As for run, for each CREATE OR REPLACE TABLE AS.")
  private @Nullable String incremental;

  @Mixin private ParameterOption parameters;
  @Mixin private WarehouseOption warehouse;
  @Mixin private RowOutputOption output;

  @Override
  public Integer call() throws IOException {
    Optional<CoordinatorClient> client = CoordinatorClient.fromVariables(System.getenv());
    if (client.isPresent()) {
      warehouse.requireAbsence();
      runStatements(client.get(), client.get());
      return 0;
    }
    NativeLibraries.startLoading();
    try (InProcessCluster cluster =
        new InProcessCluster(
            warehouse.createEnvironment(),
            WorkerSettings.of("in-process", slotCount, ScratchDirectory.getDefaultRoot()))) {
      runStatements(cluster.getStatements(), cluster);
    }
    return 0;
  }

  @SuppressWarnings("SystemConsoleNull") // It is null without a terminal on Java 17.
  private void runStatements(SqlService statements, JobService jobs) throws IOException {
    boolean hasScript = sql != null || sqlFile != null;
    if (hasScript || System.console() == null) {
      String script =
          hasScript
              ? QueryOptions.readSql(sql, sqlFile)
              : QueryOptions.readText(System.in, "Standard input");
      runScript(statements, script, parameters.getValues(), state -> {});
    } else if (jobId != null) {
      throw StagewriteException.ofInvalidInput(
          "--job-id names a script, and so needs --sql or --sql-file");
    } else {
      SqlShell.runShell(
          jobs,
          (script, listener) ->
              runScript(
                  statements,
                  script,
                  new Parameters(parameters.getValues()).selectValues(script),
                  listener));
    }
  }

  private void runScript(
      SqlService statements,
      String script,
      Map<String, String> values,
      Consumer<StatementResult> listener) {
    Map<String, List<Location>> locations = QueryOptions.parseInputs(inputs);
    SqlRequest request =
        new SqlRequest(
            requireNonNullElse(jobId, JobOpener.generateJobId()),
            script,
            locations,
            TextOptions.groupByInput(csvOptions, locations.keySet()),
            TextOptions.groupByInput(jsonOptions, locations.keySet()),
            values,
            timeZone,
            requireNonNullElse(
                rowLimit,
                output.isCsv() ? SqlRequest.MAXIMUM_ROW_LIMIT : TableQuery.DEFAULT_ROW_LIMIT));
    if (jobId == null && request.listStatements().stream().anyMatch(StatementParser::isWrite)) {
      System.err.println("job id: " + request.jobId());
    }
    AtomicReference<ProgressBar> bar = new AtomicReference<>(ProgressBar.onStandardError());
    try {
      statements.runScript(
          new SqlSubmission(
              request, 1, shouldRestart, priority, QueryOptions.parseIncremental(incremental)),
          state -> {
            Optional.ofNullable(state.job()).ifPresent(bar.get());
            if (state.isFinished()) {
              bar.getAndSet(ProgressBar.onStandardError()).close();
              printResult(state);
            }
            listener.accept(state);
          });
    } finally {
      requireNonNull(bar.get()).close();
    }
  }

  private void printResult(StatementResult state) {
    QueryResult rows = state.result();
    if (rows != null
        && rows.isTruncated()
        && state.isLast()
        && output.isCsv()
        && rowLimit == null) {
      throw StagewriteException.ofInvalidInput(
          "The result has more than %d rows. Write it to a table, or pass --limit",
          SqlRequest.MAXIMUM_ROW_LIMIT);
    }
    JobProgress job = state.job();
    String message = state.message();
    output.printResult(
        rows != null
            ? rows
            : job != null
                ? JobReport.of(job)
                : message != null
                    ? Map.of("message", message)
                    : requireNonNull(state.explanation()),
        state.isLast());
  }
}
