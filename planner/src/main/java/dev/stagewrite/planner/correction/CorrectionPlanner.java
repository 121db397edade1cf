package dev.stagewrite.planner.correction;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.Rewrite;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.input.IcebergTypes;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.parquet.predicate.InputFilter;
import dev.stagewrite.plan.ExchangeColumn;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.HotKeyVariants;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.ScanSource;
import dev.stagewrite.plan.StageKind;
import dev.stagewrite.plan.TableSink;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.planner.source.IcebergSource;
import dev.stagewrite.planner.source.InputSource;
import dev.stagewrite.sql.analysis.SelectStatement;
import dev.stagewrite.sql.statement.RowChange;
import dev.stagewrite.sql.syntax.SqlExpression;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Turns a request whose mode {@link WriteMode#isRewrite} into a row change or a compaction. */
public record CorrectionPlanner(
    Table table, Engine engine, QueryRequest request, SqlPlanner sqlPlanner) {
  private static final String BASE = BaseVersion.INPUT_NAME;

  /** Each of these columns is exchanged once more for every changed row. */
  private static final int MAXIMUM_LABEL_COUNT = 3;

  /** Defines the job that only adds the rows of a request's SQL. */
  @FunctionalInterface
  public interface SqlPlanner {
    /** The SQL may read {@code otherSources} beside the request's inputs. */
    JobDefinition defineJob(
        QueryRequest request, Optional<TableHead> head, Map<String, InputSource> otherSources);

    /** Plans a copy of the base files in {@code input}, which has no stage if there is no file. */
    default JobDefinition planCopy(QueryRequest request, TableHead head, PinnedInput input) {
      String items =
          IcebergTypes.toColumns(head.metadata().schema()).stream()
              .map(column -> Sql.quoteIdentifier(column.name()))
              .collect(Collectors.joining(", "));
      JobDefinition query =
          defineJob(
              request.withSql(
                  "SELECT " + items + RowLineage.formatSelectItems(input) + " FROM " + BASE),
              Optional.of(head),
              Map.of(BASE, new FileListSource(input)));
      return input.files().isEmpty()
          ? new JobBuilder(query).removeStages().buildDefinition()
          : query;
    }
  }

  /** Defines the job on {@code head}. */
  public JobDefinition defineJob(Optional<TableHead> head) {
    if (Objects.equals(request.isAdaptive(), false)) {
      throw StagewriteException.ofInvalidInput(
          "A job that replaces single rows decides its batches while it runs, so it needs --adaptive");
    }
    WriteMode mode = request.mode();
    if (mode == WriteMode.UPDATE || mode == WriteMode.REFRESH) {
      throw StagewriteException.ofInvalidInput(
          "A request cannot have mode=%s; use %s",
          mode.getOptionValue(),
          mode == WriteMode.UPDATE ? "an UPDATE statement" : "--incremental");
    }
    if (mode == WriteMode.UPSERT) {
      return RowChangePlanner.defineJob(
          table,
          head,
          mode,
          sqlPlanner.defineJob(request, head, Map.of()),
          new RowSelector.ResultKeys(request.keys()));
    }
    if (mode == WriteMode.OVERWRITE_WHERE) {
      return defineReplacement(head);
    }
    TableHead base = head.orElseThrow(table::describeAbsence);
    List<Column> columns = BaseVersion.listColumns(table, base);
    if (mode == WriteMode.MERGE) {
      return defineStatement(base);
    }
    if (mode == WriteMode.COMPACT) {
      return new CompactionPlanner(table, base, request, sqlPlanner)
          .defineJob(request.where() == null ? List.of() : planCondition(columns).filters());
    }
    RowSelector condition = planCondition(columns);
    return RowChangePlanner.defineJob(
        table,
        head,
        mode,
        sqlPlanner.planCopy(request, base, PinnedInput.ofParquet(BASE, columns, List.of())),
        condition);
  }

  /**
   * Defines UPDATE, DELETE or MERGE. Any other scan of the target counts as a read of the table.
   */
  private JobDefinition defineStatement(TableHead head) {
    BaseVersion base = new BaseVersion(table, head);
    BaseSource source =
        new BaseSource(
            base.getSource(),
            base.selectFiles(
                List.of(), Rewrite.ofKeys(List.of()), List.of(), head.metadata().schema()));
    InputSource target =
        new IcebergSource(
            table.getEnvironment(),
            RowChange.TARGET_NAME,
            table.getLocation(),
            head.metadata(),
            head.metadata().currentSnapshot());
    JobDefinition query =
        sqlPlanner.defineJob(
            request, Optional.of(head), Map.of(BASE, source, RowChange.TARGET_NAME, target));
    QueryPlan plan = QueryPlan.parsePlan(query.producer());
    // The plan's own filters can also rest on the key bounds of this version.
    List<InputFilter> filters =
        BaseVersion.listScans(plan).stream().allMatch(scan -> scan.filters().isEmpty())
            ? List.of()
            : source.selectTableFilters(
                deriveFilters(
                    plan.sql(),
                    plan.inputs().stream()
                        .map(
                            input ->
                                PinnedInput.ofParquet(input.name(), input.columns(), List.of()))
                        .toList()));
    RowChange statement = ChangeQuery.parseStatement(engine, request.sql());
    int changeStage = findChangeStage(plan);
    return RowChangePlanner.defineJob(
        table,
        Optional.of(head),
        WriteMode.valueOf(statement.kind().name()),
        query,
        new RowSelector.Positions(
            changeStage,
            selectLabelColumns(
                statement,
                target.getColumns(),
                (ExchangeSink) plan.stages().get(changeStage).sink()),
            source.selectFiles(filters),
            filters));
  }

  /** Returns the written columns that the statement's join with its source names. */
  private static Map<String, ExchangeColumn> selectLabelColumns(
      RowChange statement, List<Column> tableColumns, ExchangeSink changes) {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    names.addAll(statement.usingColumns());
    SqlExpression condition = statement.condition();
    if (condition != null && statement.source() != null) {
      condition
          .findOwnNodes(SqlExpression.ColumnReference.class)
          .forEach(column -> names.add(column.getName()));
    }
    Map<String, ExchangeColumn> columns = new LinkedHashMap<>();
    List<ExchangeColumn> written =
        changes.columns().subList(ChangeColumns.NAMES.size(), changes.columns().size());
    for (int index = 0; index < Math.min(tableColumns.size(), written.size()); index++) {
      Column column = tableColumns.get(index);
      if (names.contains(column.name()) && columns.size() < MAXIMUM_LABEL_COUNT) {
        columns.put(column.name(), written.get(index));
      }
    }
    return columns;
  }

  /** Returns the last stage that computes the rows of an exchange. */
  private static int findChangeStage(QueryPlan plan) {
    return IntStream.range(0, plan.stages().size())
        .filter(index -> plan.stages().get(index).sink() instanceof ExchangeSink)
        .filter(index -> plan.stages().get(index).kind() != StageKind.MERGE)
        .max()
        .orElseThrow();
  }

  /** Defines an overwrite with a condition, which every row of its result must satisfy. */
  private JobDefinition defineReplacement(Optional<TableHead> head) {
    Optional<RowSelector> baseCondition =
        head.map(base -> planCondition(BaseVersion.listColumns(table, base)));
    JobDefinition query = sqlPlanner.defineJob(request, head, Map.of());
    List<Column> columns = IcebergTypes.toColumns(query.definition().parseSpec().schema());
    RowCondition check = RowCondition.parse(engine, requireNonNull(request.where()), columns);
    List<Column> resultColumns =
        engine.describeQuery(SelectStatement.parse(engine, request.sql()).sql());
    JobBuilder builder = new JobBuilder(query);
    Collections.copy(
        builder.getPlans(),
        HotKeyVariants.mapSql(
            builder.getPlans(),
            stage -> stage.sink() instanceof TableSink,
            sql -> check.formatCheckedQuery(sql, resultColumns, columns)));
    return RowChangePlanner.defineJob(
        table,
        head,
        request.mode(),
        builder.buildDefinition(),
        baseCondition.orElseGet(() -> planCondition(columns)));
  }

  /** Lets the query planner bind the request's condition and derive filters from it. */
  private RowSelector planCondition(List<Column> columns) {
    RowCondition condition = RowCondition.parse(engine, requireNonNull(request.where()), columns);
    List<InputFilter> filters =
        deriveFilters(
            "SELECT 1 AS is_match FROM %s t WHERE %s".formatted(BASE, condition.sql()),
            List.of(PinnedInput.ofParquet(BASE, columns, List.of())));
    return new RowSelector.Condition(
        condition.sql(), condition.findColumnsRead(engine, columns), filters);
  }

  /**
   * Returns the filters of the only scan of the base version in {@code sql}. They hold for any
   * version, because {@code emptyInputs} have no statistics.
   */
  private List<InputFilter> deriveFilters(String sql, List<PinnedInput> emptyInputs) {
    JobDefinition search =
        sqlPlanner.defineJob(
            QueryRequest.of(request.jobId(), request.table(), sql, Map.of())
                .withTimeZone(request.timeZone()),
            Optional.empty(),
            emptyInputs.stream().collect(Collectors.toMap(PinnedInput::name, FileListSource::new)));
    List<ScanSource> scans = BaseVersion.listScans(QueryPlan.parsePlan(search.producer()));
    return scans.size() == 1 ? scans.get(0).filters() : List.of();
  }
}
