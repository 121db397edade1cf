package dev.stagewrite.planner.correction;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.parquet.predicate.InputFilter;
import dev.stagewrite.plan.ExchangeColumn;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.ExchangeSource;
import dev.stagewrite.plan.JoinFilter;
import dev.stagewrite.plan.MergeStage;
import dev.stagewrite.plan.PositionSink;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.Reproducibility;
import dev.stagewrite.plan.ScanSource;
import dev.stagewrite.plan.StageHints;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.plan.StageSink;
import dev.stagewrite.plan.StageSource;
import dev.stagewrite.planner.correction.SearchRecord.Step;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Plans the stages that turn a {@link RowSelector} into a bitmap of positions for each base file.
 * Keys and positions pass through exchanges, unless the stage records find that they are few.
 */
final class SearchStages {
  /** The name of the input that consists of the staged files of an upsert's query. */
  static final String RESULT_NAME = "stagewrite_result";

  private static final String BASE = BaseVersion.INPUT_NAME;
  private static final String KEYS = "stagewrite_keys";
  private static final String CHANGES = "stagewrite_changes";
  private static final List<String> POSITION_NAMES =
      List.of(ChangeColumns.FILE_ID, ChangeColumns.POSITION);
  private static final String POSITION_ITEMS = String.join(", ", POSITION_NAMES);
  private static final String FIND_DESCRIPTION = "find the positions of the matching rows";

  private final int firstStage;
  private final long baseSizeBytes;
  private final boolean mayMerge;
  private final Map<Step, StagePlan> plans = new EnumMap<>(Step.class);
  private final Map<Step, StagePlan> broadcastPlans = new EnumMap<>(Step.class);

  /** {@code mayMerge} gives each exchange a merge stage, whose record decides whether it runs. */
  SearchStages(int firstStage, long baseSizeBytes, boolean mayMerge) {
    this.mayMerge = mayMerge;
    this.firstStage = firstStage;
    this.baseSizeBytes = baseSizeBytes;
  }

  /** Returns the stages in order, as they run with exchanges. */
  Map<Step, StagePlan> getPlans() {
    return plans;
  }

  Map<Step, StagePlan> getBroadcastPlans() {
    return broadcastPlans;
  }

  void planCondition(RowSelector.Condition condition) {
    StagePlan search =
        createSearch(
            BASE + " t WHERE " + condition.sql(),
            scanBase(condition.columns(), condition.filters()));
    plans.put(Step.FIND_ROWS, search);
    broadcastPlans.put(Step.FIND_ROWS, search);
  }

  /** An upsert reads its keys back from its staged files, so they are compared as stored. */
  void planResultKeys(List<Column> keys) {
    Set<String> names = new TreeSet<>(listNames(keys));
    Function<ReadMode, StageSource> readKeys =
        mode -> new ScanSource(KEYS, RESULT_NAME, mode, names, List.of(), List.of(), Set.of());
    hashKeys(keys, listNames(keys), readKeys.apply(ReadMode.SPLIT), List.of());
    plans.put(Step.CHECK_KEYS, createKeyCheck(keys, readStep(KEYS, Step.HASH_KEYS)));
    broadcastPlans.put(Step.CHECK_KEYS, createKeyCheck(keys, readKeys.apply(ReadMode.WHOLE)));
    joinKeys(keys, listNames(keys), "=", readKeys.apply(ReadMode.WHOLE), List.of());
  }

  void planStageKeys(RowSelector.StageKeys selector, List<Column> keys) {
    hashKeys(
        keys,
        selector.exchangeColumns(),
        new ExchangeSource(KEYS, selector.stageIndex(), ReadMode.SPLIT),
        selector.baseFilters());
    joinKeys(
        keys,
        selector.exchangeColumns(),
        "IS NOT DISTINCT FROM",
        new ExchangeSource(KEYS, selector.stageIndex(), ReadMode.WHOLE),
        selector.baseFilters());
  }

  void planPositions(int changeStage, Map<String, ExchangeColumn> labelColumns) {
    List<ExchangeColumn> columns = new ArrayList<>(listPositionColumns());
    columns.add(ExchangeColumn.of(new Column(ChangeColumns.IS_WRITTEN, "BOOLEAN")));
    columns.addAll(labelColumns.values());
    String items = String.join(", ", ChangeColumns.NAMES);
    String removedRows =
        "%s AS changes(%s) WHERE %s IS NOT NULL".formatted(CHANGES, items, ChangeColumns.FILE_ID);
    addExchange(
        Step.HASH_POSITIONS,
        Step.MERGE_POSITIONS,
        createStage(
            "SELECT "
                + formatNames(columns.stream().map(ExchangeColumn::name).toList())
                + " FROM "
                + removedRows,
            "hash the positions of the changed rows by file, if they are many",
            new ExchangeSink(columns, List.of(ChangeColumns.FILE_ID)),
            new ExchangeSource(CHANGES, changeStage, ReadMode.SPLIT)));
    String sql =
        "SELECT %s, CASE WHEN count(*) > 1 AND bool_or(%s) THEN error(%s) ELSE %s END FROM %s GROUP BY %s"
            .formatted(
                ChangeColumns.FILE_ID,
                ChangeColumns.IS_WRITTEN,
                formatDuplicateMessage(labelColumns),
                ChangeColumns.POSITION,
                removedRows,
                POSITION_ITEMS);
    plans.put(
        Step.FIND_ROWS,
        createStage(
            sql, FIND_DESCRIPTION, new PositionSink(), readStep(CHANGES, Step.HASH_POSITIONS)));
    broadcastPlans.put(
        Step.FIND_ROWS,
        createStage(
            sql,
            FIND_DESCRIPTION,
            new PositionSink(),
            new ExchangeSource(CHANGES, changeStage, ReadMode.WHOLE)));
  }

  private static String formatDuplicateMessage(Map<String, ExchangeColumn> labelColumns) {
    StringJoiner values = new StringJoiner(", ', ', ", ", ' to ', ", "").setEmptyValue("");
    labelColumns.forEach(
        (name, column) ->
            values.add(
                "%s, coalesce(max(%s)::VARCHAR, 'NULL')"
                    .formatted(Sql.quoteLiteral(name + "="), Sql.quoteIdentifier(column.name()))));
    return "concat('Several source rows match one row of the table, and one of them updates it'%s, %s)"
        .formatted(
            values,
            Sql.quoteLiteral(
                ". Reduce the source to one row for each key, for example with QUALIFY row_number() OVER (PARTITION BY key ORDER BY ...) = 1"));
  }

  private void hashKeys(
      List<Column> keys, List<String> sourceNames, StageSource source, List<JoinFilter> filters) {
    List<String> names = listNames(keys);
    List<ExchangeColumn> keyColumns = keys.stream().map(ExchangeColumn::of).toList();
    addExchange(
        Step.HASH_KEYS,
        Step.MERGE_KEYS,
        createStage(
            "SELECT " + formatNames(sourceNames) + " FROM " + KEYS,
            "hash the keys, if they are many",
            new ExchangeSink(keyColumns, names),
            source));
    addExchange(
        Step.HASH_BASE_KEYS,
        Step.MERGE_BASE_KEYS,
        createStage(
            "SELECT " + formatNames(names) + ", " + POSITION_ITEMS + " FROM " + BASE,
            "hash the table's keys, if the keys are many",
            new ExchangeSink(
                Stream.concat(keyColumns.stream(), listPositionColumns().stream()).toList(), names),
            scanBase(names, List.of()).withJoinFilters(filters, Map.of())));
  }

  private void joinKeys(
      List<Column> keys,
      List<String> sourceNames,
      String operator,
      StageSource wholeSource,
      List<JoinFilter> filters) {
    addExchange(
        Step.HASH_POSITIONS,
        Step.MERGE_POSITIONS,
        createStage(
            "SELECT " + POSITION_ITEMS + " FROM " + formatJoin(keys, listNames(keys), operator),
            "join the hashed keys",
            new ExchangeSink(listPositionColumns(), List.of(ChangeColumns.FILE_ID)),
            readStep(BASE, Step.HASH_BASE_KEYS),
            readStep(KEYS, Step.HASH_KEYS)));
    plans.put(Step.FIND_ROWS, createSearch(CHANGES, readStep(CHANGES, Step.HASH_POSITIONS)));
    broadcastPlans.put(
        Step.FIND_ROWS,
        createSearch(
            formatJoin(keys, sourceNames, operator),
            scanBase(listNames(keys), List.of()).withJoinFilters(filters, Map.of()),
            wholeSource));
  }

  private static String formatJoin(List<Column> keys, List<String> sourceNames, String operator) {
    return IntStream.range(0, keys.size())
        .mapToObj(
            index ->
                "CAST(%2$s.%3$s AS %1$s) %4$s CAST(%5$s.%6$s AS %1$s)"
                    .formatted(
                        keys.get(index).type(),
                        BASE,
                        Sql.quoteIdentifier(keys.get(index).name()),
                        operator,
                        KEYS,
                        Sql.quoteIdentifier(sourceNames.get(index))))
        .collect(Collectors.joining(" AND ", BASE + " SEMI JOIN " + KEYS + " ON ", ""));
  }

  private StagePlan createKeyCheck(List<Column> keys, StageSource source) {
    List<String> names = listNames(keys);
    String isNull =
        names.stream()
            .map(name -> Sql.quoteIdentifier(name) + " IS NULL")
            .collect(Collectors.joining(" OR "));
    String values =
        names.stream()
            .map(
                name ->
                    "%s || coalesce(%s::VARCHAR, 'NULL')"
                        .formatted(Sql.quoteLiteral(name + "="), Sql.quoteIdentifier(name)))
            .collect(Collectors.joining(" || ', ' || "));
    return createStage(
        "SELECT error('The result of an upsert has a ' || CASE WHEN %s THEN 'NULL' ELSE 'repeated' END || ' key: ' || %s)::BIGINT, 0::BIGINT FROM %s GROUP BY %s HAVING count(*) > 1 OR %s"
            .formatted(isNull, values, KEYS, formatNames(names), isNull),
        "refuse NULL and repeated keys",
        new PositionSink(),
        source);
  }

  private StagePlan createSearch(String fromClause, StageSource... sources) {
    return createStage(
        "SELECT " + POSITION_ITEMS + " FROM " + fromClause,
        FIND_DESCRIPTION,
        new PositionSink(),
        sources);
  }

  private StagePlan createStage(
      String sql, String description, StageSink sink, StageSource... sources) {
    boolean scansBase = sources[0] instanceof ScanSource && sources[0].viewName().equals(BASE);
    return new StagePlan(
        sql,
        description,
        List.of(sources),
        sink,
        scansBase ? baseSizeBytes : 0,
        0,
        Reproducibility.SAME_ROWS,
        false,
        // The base version stays the probe side of a join.
        StageHints.of(List.of("join_order", "build_side_probe_side"), List.of(), null));
  }

  private static ScanSource scanBase(Collection<String> columns, List<InputFilter> filters) {
    Set<String> allColumns = new TreeSet<>(columns);
    allColumns.addAll(POSITION_NAMES);
    return new ScanSource(BASE, BASE, ReadMode.SPLIT, allColumns, filters, List.of(), Set.of());
  }

  private ExchangeSource readStep(String viewName, Step producer) {
    return new ExchangeSource(viewName, getStageIndex(producer), ReadMode.PARTITIONED);
  }

  private int getStageIndex(Step step) {
    return firstStage + List.copyOf(plans.keySet()).indexOf(step);
  }

  private void addExchange(Step step, Step mergeStep, StagePlan producer) {
    plans.put(step, producer);
    if (mayMerge) {
      plans.put(mergeStep, MergeStage.createStage(producer, getStageIndex(step)));
    }
  }

  private static List<ExchangeColumn> listPositionColumns() {
    return POSITION_NAMES.stream()
        .map(name -> ExchangeColumn.of(new Column(name, "BIGINT")))
        .toList();
  }

  private static List<String> listNames(List<Column> columns) {
    return columns.stream().map(Column::name).toList();
  }

  private static String formatNames(List<String> names) {
    return names.stream().map(Sql::quoteIdentifier).collect(Collectors.joining(", "));
  }
}
