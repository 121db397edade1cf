package dev.stagewrite.planner;

import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.ExchangeColumn;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.ExchangeSource;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.Reproducibility;
import dev.stagewrite.plan.ScanSource;
import dev.stagewrite.plan.StageHints;
import dev.stagewrite.plan.StageKind;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.plan.StageSource;
import dev.stagewrite.sql.relation.ColumnPruner;
import dev.stagewrite.sql.relation.Relation;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans the two stages that estimate the quantiles of a stage's sort keys.
 *
 * @param firstStageIndex the index of the first of those stages
 */
record RangeSampler(StagePlan stage, List<BatchDescription> batches, int firstStageIndex) {
  static final ExchangeColumn SORT_KEY = new ExchangeColumn("sort_key", "CAST(NULL AS BLOB)");
  static final String QUANTILES_SQL = "SELECT hex(sort_key) FROM sort_quantiles ORDER BY sort_key";

  private static final int MAXIMUM_BATCH_COUNT = 4096;
  private static final int KEYS_PER_BATCH = 1024;

  /** A sampled key is cut to the first of these lengths that no other key of its batch shares. */
  private static final int SHORT_KEY_BYTES = 128;

  private static final int MEDIUM_KEY_BYTES = 512;
  private static final int MAXIMUM_KEY_BYTES = 16_384;
  private static final int SAMPLED_KEYS_PER_QUANTILE = 16;

  /** Every batch loads all quantiles, so only an output that needs more gets more than this. */
  private static final int USUAL_QUANTILE_COUNT = 32_768;

  /** The output between two quantiles, of which a consumer reads a few. */
  private static final long QUANTILE_BYTES = 160_000_000;

  /** The output of a batch among whose rows its keys are chosen. */
  private static final long CANDIDATE_BYTES = 1_000_000;

  /** Limits what an overestimated output does to the sample. */
  private static final long MAXIMUM_ROW_STRIDE = 16;

  /** Returns evenly spaced batches. */
  List<BatchDescription> selectBatches() {
    int count = Math.min(MAXIMUM_BATCH_COUNT, batches.size());
    return IntStream.range(0, count)
        .mapToObj(index -> batches.get((int) ((long) index * batches.size() / count)))
        .toList();
  }

  /**
   * Each batch returns random keys, each with the number of rows that it represents. It returns
   * fewer of the keys above {@link #MEDIUM_KEY_BYTES}, so that the sample's size stays bounded.
   */
  StagePlan createSampleStage(ResultRows keyRows, String keySql) {
    String sql =
        """
        SELECT prefix, weight * greatest(1, octet_length(prefix) / %2$s) FROM (
          SELECT weight, CASE WHEN count(*) OVER (PARTITION BY sort_key[1:%1$s]) = 1 THEN sort_key[1:%1$s]
            WHEN count(*) OVER (PARTITION BY sort_key[1:%2$s]) = 1 THEN sort_key[1:%2$s]
            ELSE sort_key[1:%3$s] END AS prefix
          FROM (SELECT unnest(keys) AS sort_key, row_count / len(keys) AS weight
            FROM (SELECT min_by(%4$s, random(), %5$s) AS keys, count(*) AS row_count FROM %6$s%7$s)))
        WHERE random() * octet_length(prefix) < %2$s"""
            .formatted(
                SHORT_KEY_BYTES,
                MEDIUM_KEY_BYTES,
                MAXIMUM_KEY_BYTES,
                keySql,
                KEYS_PER_BATCH,
                keyRows.formatTable(),
                formatRowFilter());
    return new StagePlan(
        StageKind.SAMPLE,
        sql,
        "sample the sort keys",
        stage.sources().stream().map(source -> pruneSource(source, keyRows.relation())).toList(),
        new ExchangeSink(
            List.of(SORT_KEY, new ExchangeColumn("weight", "CAST(NULL AS DOUBLE)")), List.of()),
        stage.estimatedInputBytes(),
        estimateSampleBytes(),
        Reproducibility.NONE,
        false,
        StageHints.of(stage.hints().disabledOptimizers(), stage.hints().joinOptions(), null));
  }

  /** Large batches compute the keys of only some rows. All weights shrink by the same factor. */
  private String formatRowFilter() {
    long stride =
        Math.min(
            MAXIMUM_ROW_STRIDE,
            stage.estimatedOutputBytes() / Math.max(1, batches.size()) / CANDIDATE_BYTES);
    return stride > 1 ? " WHERE random() < 1 / " + stride : "";
  }

  private long estimateSampleBytes() {
    return 16L * KEYS_PER_BATCH * Math.max(1, Math.min(MAXIMUM_BATCH_COUNT, batches.size()));
  }

  private StageSource pruneSource(StageSource source, @Nullable Relation relation) {
    if (relation == null || !(source instanceof ScanSource scan) || scan.mode() == ReadMode.WHOLE) {
      return source;
    }
    Set<String> columns = ColumnPruner.listScannedColumns(relation.operator(), scan.viewName());
    batches.stream()
        .flatMap(batch -> Stream.ofNullable(batch.splits().get(scan.viewName())))
        .flatMap(split -> Stream.ofNullable(split.keyRange()))
        .forEach(range -> columns.add(range.column()));
    Set<String> enumCandidates = new TreeSet<>(scan.enumCandidates());
    enumCandidates.retainAll(columns);
    return new ScanSource(
        scan.viewName(),
        scan.inputName(),
        scan.mode(),
        columns,
        scan.filters(),
        scan.files(),
        enumCandidates);
  }

  /** A key is repeated once for each quantile that its weight covers. */
  StagePlan createQuantileStage() {
    String sql =
        """
        SELECT sort_key FROM (
          SELECT sort_key, unnest(range(round((end_rank - weight) * scale)::BIGINT, round(end_rank * scale)::BIGINT))
          FROM (
            SELECT sort_key, weight, sum(weight) OVER (ORDER BY sort_key ROWS UNBOUNDED PRECEDING) AS end_rank,
              least(%s, 1 + count(*) OVER () / %s) / sum(weight) OVER () AS scale
            FROM sampled_keys))
        """
            .formatted(
                Math.max(USUAL_QUANTILE_COUNT, stage.estimatedOutputBytes() / QUANTILE_BYTES),
                SAMPLED_KEYS_PER_QUANTILE);
    return new StagePlan(
        StageKind.OPERATORS,
        sql,
        "choose the ranges of the sort keys",
        List.of(new ExchangeSource("sampled_keys", firstStageIndex, ReadMode.WHOLE)),
        new ExchangeSink(List.of(SORT_KEY), List.of()),
        estimateSampleBytes(),
        estimateSampleBytes() / SAMPLED_KEYS_PER_QUANTILE,
        Reproducibility.NONE,
        false,
        StageHints.NONE);
  }

  StageSource createQuantileSource() {
    return new ExchangeSource("sort_quantiles", firstStageIndex + 1, ReadMode.WHOLE);
  }
}
