package dev.stagewrite.query.inspect;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.DeepQueries;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.EngineSettings;
import dev.stagewrite.engine.PhysicalPlan;
import dev.stagewrite.engine.PhysicalSettings;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.input.fetch.FetchedInput;
import dev.stagewrite.input.fetch.InputFetcher;
import dev.stagewrite.parquet.ParquetFooter;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.planner.refresh.RefreshRecord;
import dev.stagewrite.planner.source.InputSource;
import dev.stagewrite.planner.source.UnprunedInputs;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.guard.RangeJoinGuard;
import dev.stagewrite.sql.order.AggregateOrderGuard;
import dev.stagewrite.sql.order.UndeterminedOperators;
import dev.stagewrite.sql.order.UndividedQueries;
import dev.stagewrite.sql.pipeline.RewritePipeline;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Runs the query of a job on one engine, and shares as little with the job as it can: no stages,
 * pruning, statistics, ENUM columns or Java scan.
 */
final class QueryRerun {
  /** Without these, joins and IN lists take quadratic time, and unreadable columns are read. */
  private static final Set<String> REQUIRED_OPTIMIZERS =
      Set.of(
          "filter_pushdown", "join_order", "build_side_probe_side", "in_clause", "unused_columns");

  private QueryRerun() {}

  /** The rows of the rerun, and the operators by which a correct job can have other rows. */
  record Result(RowChecksum rows, List<String> undeterminedOperators) {
    /** Compares these rows with the {@code publishedRows} of the job {@code jobId}. */
    VerificationReport.Rerun compareRows(
        String jobId, RowChecksum publishedRows, boolean areFilesIntact) {
      VerificationReport.RerunOutcome outcome = VerificationReport.RerunOutcome.EQUAL;
      if (!rows.equals(publishedRows)) {
        outcome =
            areFilesIntact && !undeterminedOperators.isEmpty()
                ? VerificationReport.RerunOutcome.NOT_DETERMINED
                : VerificationReport.RerunOutcome.MISMATCH;
      }
      return new VerificationReport.Rerun(
          jobId, rows.rowCount(), rows.formatHashSum(), outcome, undeterminedOperators);
    }
  }

  static Result rerunQuery(Job job, List<Column> columns) {
    WriteMode mode = job.getPlan().mode();
    if (!mode.addsRows() || mode == WriteMode.UPDATE || mode == WriteMode.MERGE) {
      throw StagewriteException.ofInvalidInput(
          "Job '%s' has mode %s, and no query to run again", job.getId(), mode.getOptionValue());
    }
    QueryPlan plan = QueryPlan.of(job);
    if (plan.report().refresh() != null) {
      // The stages of a refresh read other inputs and columns than its query does.
      RefreshRecord record =
          RefreshRecord.find(job)
              .orElseThrow(
                  () ->
                      StagewriteException.ofInvalidInput(
                          "Job '%s' has lost its refresh record", job.getId()));
      return DeepQueries.runTask(
          plan.sql(),
          () ->
              runQuery(
                  job,
                  plan,
                  record.inputs(),
                  input -> requireNonNull(record.columnsRead().get(input.name())),
                  columns));
    }
    return DeepQueries.runTask(
        plan.sql(), () -> runQuery(job, plan, plan.readInputs(job), plan::getColumnsRead, columns));
  }

  private static Result runQuery(
      Job job,
      QueryPlan plan,
      List<PinnedInput> plannedInputs,
      Function<PinnedInput, Set<String>> getColumnsRead,
      List<Column> columns) {
    UnprunedInputs unprunedInputs = new UnprunedInputs(job);
    InputFetcher fetcher =
        new InputFetcher(job.getTable().getEnvironment(), ScratchDirectory.getDefaultRoot());
    List<FetchedInput> inputs = new ArrayList<>();
    try (Engine engine =
        plan.session()
            .openEngine(
                AggregateOrderGuard.limitThreads(
                    EngineSettings.ofAllCores(ScratchDirectory.getDefaultRoot()), plan.sql()))) {
      Map<String, List<Column>> schemas =
          plannedInputs.stream().collect(Collectors.toMap(PinnedInput::name, PinnedInput::columns));
      String sql = RewritePipeline.rewriteSql(engine, plan.sql(), schemas);
      List<String> undeterminedOperators =
          AnalysisContext.useEmptyTables(
              engine,
              sql,
              schemas,
              context -> UndeterminedOperators.listOperators(engine, context.getSql()));
      sql = UndividedQueries.restoreOrder(engine, sql, schemas);
      for (PinnedInput plannedInput : plannedInputs) {
        Optional<InputSource> source = unprunedInputs.openInput(plannedInput.name());
        PinnedInput input =
            source
                .map(opened -> plannedInput.withFiles(opened.pinInput(List.of()).files()))
                .orElse(plannedInput);
        Set<String> columnNames = new HashSet<>(input.listColumnNames());
        if (input.textFormat() != null) {
          // A value need not fit the type of a column that the job did not read.
          columnNames.retainAll(getColumnsRead.apply(plannedInput));
        } else {
          source.ifPresent(opened -> columnNames.removeIf(name -> !isReadable(opened, name)));
        }
        inputs.add(
            fetcher.fetchInput(
                input.withFilters(List.of()),
                columnNames,
                file -> Optional.of(readFooter(job, file))));
        inputs.get(inputs.size() - 1).attachView(engine);
      }

      Set<String> optimizers = new HashSet<>(REQUIRED_OPTIMIZERS);
      engine.enableOnlyOptimizers(optimizers);
      if (new PhysicalPlan(engine, sql).getOperatorNames().contains("BLOCKWISE_NL_JOIN")) {
        // Only this finds a join key that is repeated in each branch of an OR.
        optimizers.add("expression_rewriter");
      }
      engine.enableOnlyOptimizers(optimizers);
      sql = RangeJoinGuard.rewriteSql(engine, AggregateOrderGuard.rewriteSql(engine, sql));
      PhysicalSettings.chooseSettings(engine, sql, optimizers).applySettings(engine);
      return new Result(RowChecksum.compute(engine, sql, columns), undeterminedOperators);
    } finally {
      inputs.forEach(FetchedInput::close);
    }
  }

  private static boolean isReadable(InputSource source, String columnName) {
    try {
      source.checkColumns(Set.of(columnName));
      return true;
    } catch (StagewriteException e) {
      return false;
    }
  }

  private static ParquetFooter readFooter(Job job, InputFile file) {
    return removeStatistics(
        ParquetFooter.read(
                job.getTable().getStore(),
                file.attachmentName() == null
                    ? file.location()
                    : job.getAttachment(file.attachmentName()),
                file.etag(),
                file.sizeBytes())
            .ensureChecksums(file.crc32c()));
  }

  /** Changes {@code footer} so that a reader can only decode the values, and returns it. */
  static ParquetFooter removeStatistics(ParquetFooter footer) {
    footer.getMetadata().getRow_groups().stream()
        .flatMap(rowGroup -> rowGroup.getColumns().stream())
        .forEach(chunk -> chunk.getMeta_data().unsetStatistics());
    return footer;
  }
}
