package dev.stagewrite.planner;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.BatchTiling;
import dev.stagewrite.plan.ExchangeColumn;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.ExchangeSource;
import dev.stagewrite.plan.HotKeyRole;
import dev.stagewrite.plan.HotKeyVariants;
import dev.stagewrite.plan.RangePartitioning;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.Reproducibility;
import dev.stagewrite.plan.RowOrder;
import dev.stagewrite.plan.ScanSource;
import dev.stagewrite.plan.SizingSettings;
import dev.stagewrite.plan.StageHints;
import dev.stagewrite.plan.StageKind;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.plan.StageSink;
import dev.stagewrite.plan.StageSource;
import dev.stagewrite.plan.TableSink;
import dev.stagewrite.plan.TableSink.Arrangement;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Arranges a query's result in files. It changes the graph's last stage, and adds the stages that
 * bring the rows of a table partition or of a range of the sort order together. No choice here can
 * change the set of rows. See journal/file-layout.md.
 */
final class LayoutPlanner {
  private static final String ROWS_VIEW = "arranged_rows";
  private static final ExchangeColumn PARTITION_HASH =
      new ExchangeColumn("partition_hash", "CAST(NULL AS UBIGINT)");

  /** Every row carries these bits. They leave 64 values for each of 16,384 exchange partitions. */
  private static final int PARTITION_HASH_BITS = 20;

  /** One batch sorts this much faster than two more stages could sample it. */
  private static final long SINGLE_SORT_BYTES = 16_000_000;

  /** The output that a batch can hold in open files, however its partitions are interleaved. */
  private static final long OPEN_FILES_BYTES = 100_000_000;

  /** The exchange size above which its readers get more than {@link #OPEN_FILES_BYTES}. */
  private static final long LARGE_EXCHANGE_BYTES = 25_000_000_000L;

  private final PlanningContext context;
  private final SizingSettings sizing;
  private final FileLayout layout;
  private final ResultRows rows;
  private final List<StagePlan> stages;
  private final List<List<BatchDescription>> batches;
  private final StagePlan lastStage;

  /** The last stage's variant for hot keys, which needs every change of that stage's SQL. */
  private final @Nullable Variant variant;

  private final List<BatchDescription> lastBatches;
  private final Set<String> keyColumns = new TreeSet<>();
  private final List<SortKey> partitionKeys;
  private final List<SortKey> sortKeys;

  private record Variant(StagePlan stage, ResultRows rows) {}

  LayoutPlanner(
      PlanningContext context,
      SizingSettings sizing,
      FileLayout layout,
      PlannedGraph graph,
      ResultRows rows) {
    this.context = context;
    this.sizing = sizing;
    this.layout = layout;
    this.rows = rows;
    stages = new ArrayList<>(graph.stages());
    batches = new ArrayList<>(graph.batches());
    lastStage = stages.remove(stages.size() - 1);
    HotKeyVariants.checkPairing(lastStage);
    lastBatches = batches.remove(batches.size() - 1);
    variant =
        lastStage.hasRole(HotKeyRole.Type.CONSUMER)
            ? describeVariant(stages.remove(stages.size() - 1))
            : null;
    batches.subList(stages.size(), batches.size()).clear();
    partitionKeys =
        layout.spec().fields().stream()
            .map(
                field ->
                    new SortKey(layout.formatPartitionKey(field, this::useKeyColumn), false, false))
            .toList();
    if (layout.sortOrder().isSorted()) {
      sortKeys = layout.formatSortKeys(this::useKeyColumn);
    } else {
      sortKeys = rows.getOrder();
      keyColumns.addAll(SortKey.listColumns(sortKeys));
    }
  }

  private Variant describeVariant(StagePlan stage) {
    Operator root = context.variantRoots().get(requireNonNull(stage.hotKeys()).name());
    return new Variant(stage, rows.replaceQuery(stage.sql(), requireNonNull(root)));
  }

  private String useKeyColumn(String tableColumn) {
    String name = rows.resolveColumn(tableColumn);
    keyColumns.add(name);
    return name;
  }

  /** Returns the final graph. Unless {@code isAdaptive}, it has the same stages and batches. */
  PlannedGraph planLayout(boolean isAdaptive) {
    boolean isSingle =
        lastStage.sources().stream()
            .allMatch(
                source ->
                    source.mode() == ReadMode.WHOLE
                        || (lastBatches.size() <= 1 && !(source instanceof ExchangeSource)));
    if (!isAdaptive
        || layout.isAbsent()
        || (isSingle
            && (partitionKeys.isEmpty()
                || !sortKeys.isEmpty()
                || lastStage.estimatedOutputBytes() <= OPEN_FILES_BYTES))) {
      writeInPlace(lastBatches, new TableSink());
    } else if (!sortKeys.isEmpty()) {
      exchangeSorted();
    } else {
      planUnsorted();
    }
    return new PlannedGraph(stages, batches);
  }

  /** Returns a graph whose last stage writes the rows of an exchange, whatever their layout. */
  PlannedGraph planExchange() {
    if (sortKeys.isEmpty()) {
      exchangeUnsorted();
    } else {
      exchangeSorted();
    }
    return new PlannedGraph(stages, batches);
  }

  private void exchangeSorted() {
    if (lastStage.estimatedOutputBytes()
        <= Math.min(SINGLE_SORT_BYTES, layout.targetFileSizeBytes() / 4)) {
      exchangeByHash(List.of(), /* isSorted= */ true);
    } else {
      exchangeByRange();
    }
  }

  private void exchangeUnsorted() {
    exchangeByHash(
        partitionKeys,
        (layout.mayHaveManyPartitions() && lastStage.estimatedOutputBytes() > LARGE_EXCHANGE_BYTES)
            || layout.mayHaveManyOpenColumns());
  }

  private void planUnsorted() {
    BatchCombiner combiner = new BatchCombiner(sizing, lastStage, lastBatches);
    List<BatchDescription> combined = combiner.combineForFileSize(layout.targetFileSizeBytes());
    if (combiner.isTooSelective(layout.targetFileSizeBytes())
        || !new PartitionLocality(context, layout, rows).isFollowed(lastStage, combined, stages)) {
      exchangeUnsorted();
    } else {
      writeInPlace(combined, new TableSink(Arrangement.QUERY_KEYS, layout.targetFileSizeBytes()));
    }
  }

  private void writeInPlace(List<BatchDescription> stageBatches, TableSink sink) {
    boolean needsSort =
        layout.sortOrder().isSorted()
            || (!sortKeys.isEmpty() && !partitionKeys.isEmpty())
            || (layout.mayHaveManyOpenColumns()
                && !new PartitionLocality(context, layout, rows)
                    .hasFewPartitionsPerBatch(lastStage, stageBatches));
    addVariant(
        other ->
            needsSort
                ? formatResult(other.rows().formatTable(), listAllKeys())
                : other.stage().sql(),
        List.of());
    stages.add(
        needsSort
            ? changeLastStage(
                formatResult(rows.formatTable(), listAllKeys()),
                lastStage.sources(),
                sink,
                Reproducibility.NONE)
            : lastStage.withSink(sink));
    addLastBatches(stageBatches);
  }

  private void exchangeByHash(List<SortKey> hashedKeys, boolean isSorted) {
    List<ExchangeColumn> columns = new ArrayList<>(listExchangeColumns());
    List<String> keys = List.copyOf(SortKey.listColumns(hashedKeys));
    String items = formatExchangeItems();
    if (keys.isEmpty()
        || context.statement().hasCollation()
        || !columns.stream().map(ExchangeColumn::name).toList().containsAll(keys)) {
      columns.add(PARTITION_HASH);
      items +=
          keys.isEmpty()
              ? ", 0"
              : ", hash(%s) >> %s"
                  .formatted(String.join(", ", keys), Long.SIZE - PARTITION_HASH_BITS);
      keys = List.of(PARTITION_HASH.name());
    }
    String select = "SELECT " + items + " FROM ";
    addVariant(other -> select + other.rows().formatTable(), List.of());
    addProducer(
        changeLastStage(
            select + rows.formatTable(),
            lastStage.sources(),
            new ExchangeSink(columns, keys),
            lastStage.reproducibility()));
    // Batches that divided an underestimated result would each sort only their own rows.
    addWriter(sortKeys.isEmpty() ? Arrangement.TABLE_PARTITIONS : Arrangement.QUERY_KEYS, isSorted);
  }

  private void exchangeByRange() {
    RangeSampler sampler =
        new RangeSampler(lastStage, lastBatches, stages.size() + (variant == null ? 0 : 1));
    addVariant(
        other ->
            sampler.createSampleStage(other.rows().pruneColumns(keyColumns), formatSortKey()).sql(),
        List.of());
    stages.add(
        pairWithVariant(sampler.createSampleStage(rows.pruneColumns(keyColumns), formatSortKey())));
    batches.add(sampler.selectBatches());
    stages.add(sampler.createQuantileStage());
    batches.add(List.of());
    List<ExchangeColumn> columns = listExchangeColumns();
    RangePartitioning ranges =
        new RangePartitioning(formatExchangeKey(), RangeSampler.QUANTILES_SQL);
    String select = "SELECT " + formatExchangeItems() + " FROM ";
    addVariant(
        other -> select + other.rows().formatTable(), List.of(sampler.createQuantileSource()));
    addProducer(
        changeLastStage(
            select + rows.formatTable(),
            Stream.concat(lastStage.sources().stream(), Stream.of(sampler.createQuantileSource()))
                .toList(),
            new ExchangeSink(
                columns,
                carriesSortKey() ? List.of(RangeSampler.SORT_KEY.name()) : List.copyOf(keyColumns),
                1,
                ranges),
            // The partition of a row with a frequent key depends on the row's position.
            lastStage.reproducibility() == Reproducibility.SAME_ORDER
                ? Reproducibility.SAME_ORDER
                : Reproducibility.NONE));
    addWriter(Arrangement.SORT_RANGES, /* isSorted= */ true);
  }

  private void addVariant(Function<Variant, String> formatSql, List<StageSource> addedSources) {
    if (variant != null) {
      String sql = formatSql.apply(variant);
      StagePlan stage = variant.stage();
      stages.add(
          stage
              .mapSql(unused -> sql)
              .withSources(
                  Stream.concat(stage.sources().stream(), addedSources.stream()).toList()));
      batches.add(List.of());
    }
  }

  private void addProducer(StagePlan stage) {
    stages.add(stage);
    addLastBatches(new BatchCombiner(sizing, lastStage, lastBatches).combineForExchange());
  }

  private void addLastBatches(List<BatchDescription> combined) {
    for (ScanSource scan : lastStage.listScans()) {
      BatchTiling.checkFiles(
          scan.viewName(),
          BatchTiling.streamSplits(scan.viewName(), lastBatches)
              .flatMap(split -> split.files().stream()),
          combined);
    }
    batches.add(combined);
  }

  private void addWriter(Arrangement arrangement, boolean isSorted) {
    List<SortKey> order =
        carriesSortKey()
            ? List.of(new SortKey(RangeSampler.SORT_KEY.name(), false, false))
            : listAllKeys();
    RowOrder sourceOrder =
        arrangement == Arrangement.SORT_RANGES
            ? new RowOrder(formatExchangeKey(), formatTerms(order))
            : null;
    boolean hasOrderBy = isSorted && sourceOrder == null;
    stages.add(
        new StagePlan(
            StageKind.OPERATORS,
            formatResult(ROWS_VIEW, hasOrderBy ? order : List.of()),
            isSorted ? "sort and write the rows" : "write the rows in full files",
            List.of(
                new ExchangeSource(
                    ROWS_VIEW, stages.size() - 1, ReadMode.PARTITIONED, null, sourceOrder)),
            new TableSink(arrangement, layout.targetFileSizeBytes()),
            lastStage.estimatedOutputBytes(),
            lastStage.estimatedOutputBytes(),
            Reproducibility.NONE,
            !hasOrderBy,
            StageHints.NONE));
    batches.add(List.of());
  }

  private StagePlan changeLastStage(
      String sql, List<StageSource> sources, StageSink sink, Reproducibility reproducibility) {
    return pairWithVariant(
        new StagePlan(
            lastStage.kind(),
            sql,
            lastStage.description(),
            sources,
            sink,
            lastStage.estimatedInputBytes(),
            lastStage.estimatedOutputBytes(),
            reproducibility,
            lastStage.isOrderSensitive(),
            lastStage.hints()));
  }

  /** {@link #addVariant} must have added the variant of {@code stage}. */
  private StagePlan pairWithVariant(StagePlan stage) {
    return variant == null
        ? stage
        : HotKeyVariants.pairWithVariant(stage, requireNonNull(lastStage.hotKeys()).name());
  }

  /** The result's columns cannot give an ORDER BY of other expressions, or under a collation. */
  private boolean carriesSortKey() {
    return layout.sortOrder().isUnsorted()
        && !sortKeys.isEmpty()
        && (context.statement().hasCollation()
            || !rows.listExchangeColumns().stream()
                .map(ExchangeColumn::name)
                .toList()
                .containsAll(keyColumns));
  }

  private List<ExchangeColumn> listExchangeColumns() {
    return Stream.concat(
            rows.listExchangeColumns().stream(),
            carriesSortKey() ? Stream.of(RangeSampler.SORT_KEY) : Stream.empty())
        .toList();
  }

  private String formatExchangeItems() {
    return rows.listExchangeColumns().stream()
            .map(ExchangeColumn::name)
            .collect(Collectors.joining(", "))
        + (carriesSortKey() ? ", " + formatSortKey() : "");
  }

  private String formatExchangeKey() {
    return carriesSortKey() ? RangeSampler.SORT_KEY.name() : formatSortKey();
  }

  private static String formatTerms(List<SortKey> order) {
    return order.stream().map(SortKey::formatTerm).collect(Collectors.joining(", "));
  }

  private List<SortKey> listAllKeys() {
    return Stream.concat(partitionKeys.stream(), sortKeys.stream()).toList();
  }

  /**
   * Returns a BLOB expression whose bytes order rows by partition, and then by the sort order. The
   * constant string keeps DuckDB from returning a short key as a BIGINT.
   */
  private String formatSortKey() {
    return listAllKeys().stream()
        .map(
            key ->
                "%s, '%s NULLS %s'"
                    .formatted(
                        key.column(),
                        key.isDescending() ? "DESC" : "ASC",
                        key.isNullsFirst() ? "FIRST" : "LAST"))
        .collect(Collectors.joining(", ", "create_sort_key(", ", '', 'ASC NULLS LAST')"));
  }

  /** Sorts in a subquery, where no name of the result can hide a column. */
  private String formatResult(String table, List<SortKey> order) {
    // A sort by partition alone keeps the input's clustering within each partition.
    String terms = formatTerms(order) + (sortKeys.isEmpty() ? ", row_number() OVER ()" : "");
    return "SELECT "
        + rows.formatResultItems()
        + " FROM "
        + (order.isEmpty() ? table : "(FROM " + table + " ORDER BY " + terms + ")");
  }
}
