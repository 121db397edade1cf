package dev.stagewrite.planner.correction;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.Rewrite;
import dev.stagewrite.core.job.StageDefinition;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableDefinition;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.EngineVersion;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.parquet.predicate.InputFilter;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.RemovalSink;
import dev.stagewrite.plan.ScanSource;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.plan.TableSink;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.planner.source.InputSource;
import dev.stagewrite.planner.source.TableFilters;
import dev.stagewrite.sql.analysis.SelectStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortField;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.SortOrderParser;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.TypeUtil;
import org.jspecify.annotations.Nullable;

/** Defines an upsert, a delete, an overwrite with a condition, or a compaction (rule 18). */
public final class CorrectionPlanner {
  private static final String BASE = BaseVersion.INPUT_NAME;

  /** Defines the job that only adds the rows of a request's SQL. */
  @FunctionalInterface
  public interface SqlPlanner {
    /** The SQL may read {@code otherSources} beside the request's inputs. */
    JobDefinition defineJob(
        QueryRequest request, Optional<TableHead> head, Map<String, InputSource> otherSources);
  }

  private final Table table;
  private final Engine engine;
  private final QueryRequest request;
  private final SqlPlanner sqlPlanner;
  private final List<StagePlan> plans = new ArrayList<>();
  private final List<StageDefinition> definitions = new ArrayList<>();
  private final Map<String, PinnedInput> inputs = new TreeMap<>();
  private final Map<String, Payload> attachments = new TreeMap<>();

  private CorrectionPlanner(
      Table table, Engine engine, QueryRequest request, SqlPlanner sqlPlanner) {
    this.table = table;
    this.engine = engine;
    this.request = request;
    this.sqlPlanner = sqlPlanner;
  }

  /** Defines the job of a request whose mode {@link WriteMode#isRewrite}. */
  public static JobDefinition defineJob(
      Table table,
      Engine engine,
      QueryRequest request,
      Optional<TableHead> head,
      SqlPlanner sqlPlanner) {
    if (Objects.equals(request.isAdaptive(), false)) {
      throw StagewriteException.ofInvalidInput(
          "A job that replaces single rows decides its batches while it runs, so it needs --adaptive");
    }
    return new CorrectionPlanner(table, engine, request, sqlPlanner).defineJob(head);
  }

  /** Returns whether a stage belongs to the user's query, whose stages precede all others. */
  public static boolean isQueryStage(StagePlan stage) {
    return stage.listScans().stream()
        .map(ScanSource::inputName)
        .noneMatch(Set.of(BASE, CorrectionStages.RESULT_NAME)::contains);
  }

  private JobDefinition defineJob(Optional<TableHead> head) {
    if (head.isEmpty() && request.sql().isEmpty()) {
      throw table.describeAbsence();
    }
    BaseVersion base = head.map(found -> new BaseVersion(table, found)).orElse(null);
    RowCondition condition =
        request.where() == null
            ? null
            : RowCondition.parse(
                engine, request.where(), base == null ? List.of() : base.getSource().getColumns());
    ScanSource scan =
        base == null || condition == null
            ? null
            : planConditionScan(condition, base.getSource().getColumns());
    List<InputFilter> filters = scan == null ? List.of() : scan.filters();
    Expression filter =
        head.map(found -> TableFilters.toExpression(filters, found.metadata()))
            .orElse(Expressions.alwaysTrue());
    if (request.mode() == WriteMode.COMPACT) {
      return defineCompaction(
          head.orElseThrow(),
          requireNonNull(base),
          filters,
          Rewrite.ofFilter(filter, head.orElseThrow().metadata().schema()));
    }
    JobDefinition query =
        request.mode() == WriteMode.DELETE
            ? planCopy(
                head,
                PinnedInput.ofParquet(
                    BASE, requireNonNull(base).getSource().getColumns(), List.of()))
            : addQuery(sqlPlanner.defineJob(request, head, Map.of()));
    Schema schema = query.definition().parseSpec().schema();
    PinnedInput result = PinnedInput.ofIceberg(CorrectionStages.RESULT_NAME, schema, List.of());
    List<Column> keys =
        findKeys(result.columns(), base == null ? result.columns() : base.getSource().getColumns());
    Rewrite rewrite =
        condition != null
            ? head.map(found -> createRewrite(filter, found, schema))
                .orElseGet(
                    () -> createFirstRewrite(query.definition().parseSpec(), result.columns()))
            : Rewrite.ofKeys(
                keys.stream().map(key -> schema.asStruct().field(key.name()).fieldId()).toList());
    if (condition == null) {
      inputs.put(result.name(), result);
    } else if (!plans.isEmpty()) {
      checkResultRows(
          RowCondition.parse(engine, requireNonNull(request.where()), result.columns()),
          result.columns());
    }
    BaseVersion.Selection selection =
        base == null
            ? new BaseVersion.Selection(PinnedInput.ofIceberg(BASE, schema, List.of()), List.of())
            : base.selectFiles(engine, filters, rewrite, rewrite.keyFieldIds(), schema);
    if (condition == null || scan != null) {
      Correction correction =
          createCorrection(head, query.definition(), selection, condition, keys);
      Set<String> enumCandidates = listTextColumns(selection.input(), schema);
      enumCandidates.removeAll(
          scan == null ? keys.stream().map(Column::name).toList() : scan.columns());
      new CorrectionStages(correction, enumCandidates).defineStages(plans, definitions, scan);
      attachments.putAll(correction.toAttachment());
    }
    return finishDefinition(query, rewrite);
  }

  /**
   * A filter for a column's old type could exclude a rival's rows of the type that the job sets.
   */
  private static Rewrite createRewrite(Expression filter, TableHead head, Schema schema) {
    Rewrite rewrite = Rewrite.ofFilter(filter, schema);
    return rewrite.findFilterFieldIds(schema).stream()
            .allMatch(id -> schema.findType(id).equals(head.metadata().schema().findType(id)))
        ? rewrite
        : Rewrite.ofFilter(Expressions.alwaysTrue(), schema);
  }

  /** Returns the rewrite of a job that creates its table, which a rival may create first. */
  private Rewrite createFirstRewrite(PartitionSpec spec, List<Column> columns) {
    ScanSource scan =
        planConditionScan(
            RowCondition.parse(engine, requireNonNull(request.where()), columns), columns);
    return Rewrite.ofFilter(
        TableFilters.toExpression(scan.filters(), spec.schema(), List.of(spec)), spec.schema());
  }

  private JobDefinition defineCompaction(
      TableHead head, BaseVersion base, List<InputFilter> filters, Rewrite rewrite) {
    Schema schema = head.metadata().schema();
    List<Integer> sortFieldIds =
        listSortFields(head.metadata().sortOrder(), head).stream()
            .limit(1)
            .map(SortField::sourceId)
            .toList();
    BaseVersion.Selection selection =
        base.selectFiles(engine, filters, rewrite, sortFieldIds, schema);
    // The query planner divides a sorted group that fills several files, and all files for a new
    // order.
    Map<Boolean, List<List<BaseFile>>> groups =
        request.sortBy() != null
            ? Map.of(true, List.of(selection.files()), false, List.of())
            : selectGroups(selection, schema, sortFieldIds).stream()
                .collect(
                    Collectors.partitioningBy(
                        group ->
                            !sortFieldIds.isEmpty()
                                && BaseFile.sumSizeBytes(group)
                                    > 2 * request.targetFileSizeBytes()));
    List<BaseFile> dividedFiles =
        requireNonNull(groups.get(true)).stream().flatMap(List::stream).toList();
    JobDefinition query =
        planCopy(
            Optional.of(head),
            selection
                .input()
                .withColumns(
                    RowLineage.isInInput(selection.input())
                        ? RowLineage.appendColumns(base.getSource().getColumns())
                        : base.getSource().getColumns())
                .withFiles(BaseFile.toInputFiles(dividedFiles)));
    CorrectionStages stages =
        new CorrectionStages(
            createCorrection(Optional.of(head), query.definition(), selection, null, List.of()),
            listTextColumns(selection.input(), schema));
    StagePlan rewriteStage = stages.createRewriteStage("", List.of(), List.of());
    // A file of an earlier partition spec can hold several of today's partitions.
    plans.add(
        sortFieldIds.isEmpty() && head.metadata().specs().size() == 1
            ? rewriteStage.withSink(new TableSink(TableSink.Arrangement.COPIED_FILES, 0))
            : rewriteStage);
    definitions.add(
        StageDefinition.ofFixed(
            CompactionSelector.divideGroups(
                requireNonNull(groups.get(false)), QueryPlan.parsePlan(query.producer()).sizing()),
            List.of(),
            true));
    plans.add(stages.createRemovalStage());
    definitions.add(
        StageDefinition.ofFixed(
            CompactionSelector.divideRemovals(
                groups.values().stream().flatMap(List::stream).flatMap(List::stream).toList()),
            List.of(),
            false));
    return finishDefinition(query, rewrite);
  }

  private List<List<BaseFile>> selectGroups(
      BaseVersion.Selection selection, Schema schema, List<Integer> sortFieldIds) {
    try (SortBoundsReader sortBounds =
        sortFieldIds.isEmpty()
            ? null
            : new SortBoundsReader(
                table.getEnvironment(), selection.input(), schema, sortFieldIds.get(0))) {
      return new CompactionSelector(request.targetFileSizeBytes(), sortBounds)
          .selectGroups(selection.files());
    }
  }

  /**
   * Plans a copy of the base files in {@code input}, and adds its stages unless there is no file.
   */
  private JobDefinition planCopy(Optional<TableHead> head, PinnedInput input) {
    JobDefinition query =
        sqlPlanner.defineJob(
            request.withSql("SELECT " + RowLineage.formatAllColumns(input) + " FROM " + BASE),
            head,
            Map.of(BASE, new FileListSource(input)));
    return input.files().isEmpty() ? query : addQuery(query);
  }

  private JobDefinition addQuery(JobDefinition query) {
    QueryPlan plan = QueryPlan.parsePlan(query.producer());
    plans.addAll(plan.stages());
    definitions.addAll(query.stages());
    plan.inputs().forEach(input -> inputs.put(input.name(), input));
    return query;
  }

  /** Lets the query planner bind the condition and derive filters from it. */
  private ScanSource planConditionScan(RowCondition condition, List<Column> columns) {
    QueryRequest search =
        QueryRequest.of(
                request.jobId(),
                request.table(),
                "SELECT 1 AS is_match FROM %s t WHERE %s".formatted(BASE, condition.sql()),
                Map.of())
            .withTimeZone(request.timeZone());
    List<ScanSource> scans =
        QueryPlan.parsePlan(
                sqlPlanner
                    .defineJob(
                        search,
                        Optional.empty(),
                        Map.of(
                            BASE,
                            new FileListSource(PinnedInput.ofParquet(BASE, columns, List.of()))))
                    .producer())
            .stages()
            .stream()
            .flatMap(stage -> stage.listScans().stream())
            .toList();
    return new ScanSource(
        BASE,
        BASE,
        ReadMode.SPLIT,
        Stream.concat(
                condition.findColumnsRead(engine, columns).stream(),
                Stream.of(RemovalSink.FILE_ID_COLUMN))
            .collect(Collectors.toSet()),
        scans.size() == 1 ? scans.get(0).filters() : List.of(),
        List.of(),
        Set.of());
  }

  private void checkResultRows(RowCondition condition, List<Column> tableColumns) {
    List<Column> resultColumns =
        engine.describeQuery(SelectStatement.parse(engine, request.sql()).sql());
    plans.replaceAll(
        stage ->
            stage.sink() instanceof TableSink
                ? stage.mapSql(
                    sql -> condition.formatCheckedQuery(sql, resultColumns, tableColumns))
                : stage);
  }

  private List<Column> findKeys(List<Column> columns, List<Column> baseColumns) {
    List<Column> keys = new ArrayList<>();
    for (String name : request.keys()) {
      Column key =
          columns.stream()
              .filter(
                  column ->
                      column.name().equalsIgnoreCase(name)
                          && baseColumns.stream()
                              .anyMatch(baseColumn -> baseColumn.name().equals(column.name())))
              .findFirst()
              .orElseThrow(
                  () ->
                      StagewriteException.ofInvalidInput(
                          "Key column '%s' is not in table %s; expected one of %s",
                          name, request.table(), baseColumns.stream().map(Column::name).toList()));
      if (keys.contains(key) || !key.type().getChildren().isEmpty()) {
        throw StagewriteException.ofInvalidInput(
            "Key column '%s' of type %s is repeated, or is a struct, list or map",
            name, key.type());
      }
      keys.add(key);
    }
    return keys;
  }

  private Correction createCorrection(
      Optional<TableHead> head,
      TableDefinition definition,
      BaseVersion.Selection selection,
      @Nullable RowCondition condition,
      List<Column> keys) {
    inputs.put(BASE, selection.input());
    Schema schema = definition.parseSpec().schema();
    Set<String> baseNames = selection.input().listColumnNames();
    Set<String> textNames = listTextColumns(selection.input(), schema);
    String selectList =
        PinnedInput.ofIceberg(BASE, schema, List.of()).columns().stream()
            .map(
                column ->
                    textNames.contains(column.name())
                        ? Sql.quoteIdentifier(column.name())
                        : "CAST(%s AS %s) AS %s"
                            .formatted(
                                baseNames.contains(column.name())
                                    ? Sql.quoteIdentifier(column.name())
                                    : "NULL",
                                column.type(),
                                Sql.quoteIdentifier(column.name())))
            .collect(Collectors.joining(", "));
    StringJoiner orderByClause =
        new StringJoiner(", ", "ORDER BY " + BaseFile.PARTITION_COLUMN + ", ", "")
            .setEmptyValue("");
    JsonNode newOrder = definition.sortOrderJson();
    for (SortField field :
        head.map(
                found ->
                    listSortFields(
                        newOrder == null
                            ? found.metadata().sortOrder()
                            : SortOrderParser.fromJson(schema, newOrder),
                        found))
            .orElse(List.of())) {
      orderByClause.add(
          formatFieldPath(schema, field.sourceId())
              + " "
              + field.direction()
              + " "
              + field.nullOrder());
    }
    return new Correction(
        plans.size(),
        condition,
        keys,
        List.copyOf(new TreeSet<>(baseNames)),
        selectList + RowLineage.formatSelectItems(selection.input()),
        orderByClause.toString(),
        selection.files());
  }

  /** Returns the columns that are text both in {@code base} and in {@code schema}. */
  private static Set<String> listTextColumns(PinnedInput base, Schema schema) {
    return PinnedInput.ofIceberg(BASE, schema, List.of()).columns().stream()
        .filter(column -> column.type().equals(SqlType.VARCHAR) && base.columns().contains(column))
        .map(Column::name)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /**
   * Returns the leading fields of {@code order} that have no transform, without those that the job
   * adds, which are NULL in every rewritten row.
   */
  private static List<SortField> listSortFields(SortOrder order, TableHead head) {
    return order.fields().stream()
        .takeWhile(field -> field.transform().isIdentity())
        .filter(field -> head.metadata().schema().accessorForField(field.sourceId()) != null)
        .toList();
  }

  /** Returns the SQL that selects a column, or a field of a struct. */
  static String formatFieldPath(Schema schema, int fieldId) {
    Integer parentId = TypeUtil.indexParents(schema.asStruct()).get(fieldId);
    return (parentId == null ? "" : formatFieldPath(schema, parentId) + ".")
        + Sql.quoteIdentifier(schema.findField(fieldId).name());
  }

  private JobDefinition finishDefinition(JobDefinition query, Rewrite rewrite) {
    attachments.putAll(query.attachments());
    ObjectNode plan =
        Json.MAPPER.valueToTree(QueryPlan.parsePlan(query.producer()).withStages(plans));
    plan.put("engineVersion", EngineVersion.CURRENT)
        .set("inputs", Json.MAPPER.valueToTree(inputs.values()));
    return new JobDefinition(
        request.mode(),
        query.definition(),
        query.readsTable(),
        true,
        definitions,
        plan,
        attachments,
        query.properties(),
        rewrite);
  }
}
