package dev.stagewrite.planner;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.Column;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.parquet.predicate.ValueRange;
import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.BatchInput;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.ExchangeSource;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.ScanSource;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.sql.relation.Relation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionField;

/**
 * Estimates whether the batches of a stage already follow the table's partitioning: whether they
 * would write fewer than two files for each batch and partition.
 */
final class PartitionLocality {
  /** Below 2, since the sample may miss the batches with the most partitions. */
  private static final double MAXIMUM_FILE_RATIO = 1.75;

  private static final int RUN_COUNT = 3;
  private static final int RUN_LENGTH = 16;

  private final PlanningContext context;
  private final FileLayout layout;
  private final ResultRows rows;
  private final Set<String> sourceColumns = new TreeSet<>();
  private final List<String> keys = new ArrayList<>();
  private final List<String> bucketSources = new ArrayList<>();

  PartitionLocality(PlanningContext context, FileLayout layout, ResultRows rows) {
    this.context = context;
    this.layout = layout;
    this.rows = rows;
    for (PartitionField field : layout.spec().fields()) {
      if (FileLayout.isBucket(field)) {
        bucketSources.add(layout.formatField(field.sourceId(), this::useColumn));
      } else {
        keys.add(layout.formatPartitionKey(field, this::useColumn));
      }
    }
  }

  private String useColumn(String tableColumn) {
    String name = rows.resolveColumn(tableColumn);
    sourceColumns.add(name);
    return name;
  }

  boolean isFollowed(
      StagePlan stage, List<BatchDescription> batches, List<StagePlan> earlierStages) {
    return layout.spec().isUnpartitioned()
        || stage.sources().stream()
            .filter(source -> source.mode() != ReadMode.WHOLE && source.mode() != ReadMode.BY_SPLIT)
            .allMatch(
                source ->
                    traceColumns(sourceColumns, source.viewName())
                            .filter(lineage -> lineage.viewColumns().isEmpty())
                            .isPresent()
                        || (source instanceof ScanSource scan
                            ? isFollowedByScan(scan, batches, /* allowsManyPartitions= */ true)
                            : isFollowedByHash((ExchangeSource) source, earlierStages)));
  }

  /** Returns whether a scan's statistics show that each batch writes few partitions. */
  boolean hasFewPartitionsPerBatch(StagePlan stage, List<BatchDescription> batches) {
    return stage.listScans().stream()
        .filter(
            scan ->
                scan.mode() != ReadMode.WHOLE
                    && traceColumns(sourceColumns, scan.viewName()).isPresent())
        .anyMatch(scan -> isFollowedByScan(scan, batches, /* allowsManyPartitions= */ false));
  }

  private Optional<ColumnLineage> traceColumns(Collection<String> columns, String viewName) {
    Relation relation = rows.relation();
    return relation == null
        ? Optional.empty()
        : ColumnLineage.traceColumns(relation.operator(), columns, viewName);
  }

  /** Returns whether the partition determines the exchange's key, so that one batch writes it. */
  private boolean isFollowedByHash(ExchangeSource source, List<StagePlan> stages) {
    Set<String> determinedColumns = new HashSet<>();
    for (PartitionField field : layout.spec().fields()) {
      String value = layout.formatField(field.sourceId(), rows::resolveColumn);
      if (field.transform().isIdentity() && sourceColumns.contains(value)) {
        traceColumns(List.of(value), source.viewName())
            .filter(ColumnLineage::isCopy)
            .ifPresent(lineage -> determinedColumns.addAll(lineage.viewColumns().values()));
      }
    }
    return source.mode() == ReadMode.PARTITIONED
        && determinedColumns.containsAll(
            ((ExchangeSink) stages.get(source.producerStage()).sink()).keyColumns());
  }

  private boolean isFollowedByScan(
      ScanSource scan, List<BatchDescription> batches, boolean allowsManyPartitions) {
    List<BatchInput> splits =
        batches.stream()
            .flatMap(batch -> Stream.ofNullable(batch.splits().get(scan.viewName())))
            .filter(split -> !split.files().isEmpty())
            .toList();
    ColumnLineage lineage = traceColumns(sourceColumns, scan.viewName()).orElse(null);
    if (splits.isEmpty() || lineage == null) {
      // In a join of key ranges, the side that has the partition columns decides.
      return batches.stream()
          .filter(batch -> batch.splits().containsKey(scan.viewName()))
          .limit(1)
          .allMatch(
              batch ->
                  batch.splits().keySet().stream()
                      .anyMatch(view -> traceColumns(sourceColumns, view).isPresent()));
    }
    PlanningInput planningInput = Objects.requireNonNull(context.inputs().get(scan.inputName()));
    PinnedInput input = planningInput.allFiles();
    Environment environment = context.divider().getEnvironment();
    List<List<BatchValues>> values =
        environment
            .parallelism()
            .map(
                sampleSplits(splits, planningInput, lineage.viewColumns().values()),
                split ->
                    lineage.viewColumns().values().stream()
                        .flatMap(
                            column ->
                                BatchValues.readValues(environment, input, split.files(), column)
                                    .stream())
                        .toList());
    if (values.stream().anyMatch(batch -> batch.size() < lineage.viewColumns().size())) {
      return false;
    }
    return (allowsManyPartitions
            && lineage.isCopy()
            && sourceColumns.size() == 1
            && bucketSources.isEmpty()
            && areOrdered(values.stream().map(batch -> batch.get(0)).toList()))
        || (values.stream().flatMap(List::stream).noneMatch(BatchValues::hasUnlistedStrings)
            && hasFewFiles(
                lineage.formatQuery(formatPoints(input, lineage, values)),
                /* arePointsOrdered= */ lineage.viewColumns().size() == 1
                    && values.stream().allMatch(batch -> batch.get(0).range() != null)));
  }

  /** Consecutive batches show how many partitions neighbours share. The widest may lie between. */
  private static List<BatchInput> sampleSplits(
      List<BatchInput> splits, PlanningInput input, Collection<String> columnNames) {
    if (splits.size() <= RUN_COUNT * RUN_LENGTH) {
      return splits;
    }
    Set<Integer> indexes = new TreeSet<>();
    for (int run = 0; run < RUN_COUNT; run++) {
      int start = run * (splits.size() - RUN_LENGTH) / (RUN_COUNT - 1);
      IntStream.range(start, start + RUN_LENGTH).forEach(indexes::add);
    }
    for (Column column : input.allFiles().columns()) {
      // An Iceberg source would read its manifests again, and return no bounds of another type.
      if (columnNames.contains(column.name())
          && (input.allFiles().fieldMapping() == null
              || column.type().isInteger()
              || BatchValues.isTemporal(column))) {
        indexes.addAll(
            BatchOverlap.findWidestSplits(
                splits, input.source().readIntegerRanges(column.name()), RUN_LENGTH));
      }
    }
    return indexes.stream().map(splits::get).toList();
  }

  /** Returns whether no value lies strictly inside the ranges of three batches. */
  private static boolean areOrdered(List<BatchValues> batches) {
    List<ValueRange> ranges =
        batches.stream()
            .flatMap(batch -> Stream.ofNullable(batch.range()))
            .sorted(
                Comparator.comparing(
                    range -> Objects.requireNonNull(range.lower()), ValueRange::compareBounds))
            .toList();
    for (int index = 2; index < ranges.size(); index++) {
      if (ValueRange.compareBounds(
              Objects.requireNonNull(ranges.get(index - 2).upper()),
              Objects.requireNonNull(ranges.get(index).lower()))
          > 0) {
        return false;
      }
    }
    return ranges.size() == batches.size();
  }

  /** Returns a query of representative rows of each batch. */
  private static String formatPoints(
      PinnedInput input, ColumnLineage lineage, List<List<BatchValues>> values) {
    Map<String, Column> columns =
        input.columns().stream().collect(Collectors.toMap(Column::name, column -> column));
    List<String> viewColumns = List.copyOf(lineage.viewColumns().values());
    StringJoiner batches = new StringJoiner(", ");
    for (int batchIndex = 0; batchIndex < values.size(); batchIndex++) {
      List<BatchValues> batch = values.get(batchIndex);
      StringJoiner row =
          new StringJoiner(", ", "(", ")")
              .add(Integer.toString(batchIndex))
              .add(
                  Integer.toString(
                      batch.stream().mapToInt(column -> column.texts().size()).max().orElse(1)));
      for (int index = 0; index < batch.size(); index++) {
        row.add(
            batch
                .get(index)
                .formatList(Objects.requireNonNull(columns.get(viewColumns.get(index)))));
      }
      batches.add(row.toString());
    }
    // Values of one file stay together. Points of ranges are combined at random.
    StringJoiner items = new StringJoiner(", ");
    List<String> names = List.copyOf(lineage.viewColumns().keySet());
    for (int index = 0; index < names.size(); index++) {
      String position =
          index == 0 || values.get(0).get(index).range() == null
              ? "point_index"
              : "hash(point_index + 64 * " + index + ")";
      items.add(
          "%1$s[1 + (%2$s %% len(%1$s))::BIGINT] AS %1$s".formatted(names.get(index), position));
    }
    return "SELECT batch_index, point_index, %s FROM (SELECT *, unnest(range(point_count)) AS point_index FROM (VALUES %s) batches(batch_index, point_count, %s))"
        .formatted(items, batches, String.join(", ", names));
  }

  /**
   * A batch most of whose points are in different partitions may have many more. So may one in
   * which ordered points leave a partition and return to it, since its values are scattered.
   */
  private boolean hasFewFiles(String pointsSql, boolean arePointsOrdered) {
    String sql =
        """
        WITH points AS (SELECT batch_index, point_index, hash(%s) AS partition_hash, hash(%s) AS bucket_hash FROM (%s))
        SELECT max(bucket_count) = 1 AND max(file_count) <= %s
          AND sum(file_count) <= %s * (count(*) + (SELECT count(DISTINCT partition_hash) FROM points))
          AND NOT (%s AND EXISTS (
            FROM points WINDOW neighbors AS (PARTITION BY batch_index ORDER BY point_index)
            QUALIFY lag(partition_hash) OVER neighbors = lead(partition_hash) OVER neighbors
              AND count(*) OVER (PARTITION BY batch_index, partition_hash) = 1))
        FROM (SELECT count(DISTINCT partition_hash) AS file_count, count(DISTINCT bucket_hash) AS bucket_count FROM points GROUP BY batch_index)
        """
            .formatted(
                formatArguments(keys),
                formatArguments(bucketSources),
                pointsSql,
                BatchValues.POINT_COUNT / 2,
                MAXIMUM_FILE_RATIO,
                arePointsOrdered);
    try {
      return context.engine().query(sql, row -> row.getBoolean(1)).get(0);
    } catch (StagewriteException e) {
      if (context.engine().isCancelled()) {
        throw e;
      }
      // The user's expressions may fail on a point that is no value of the input.
      return false;
    }
  }

  private static String formatArguments(List<String> expressions) {
    return expressions.isEmpty() ? "0" : String.join(", ", expressions);
  }
}
