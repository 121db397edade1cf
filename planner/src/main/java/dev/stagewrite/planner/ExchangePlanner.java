package dev.stagewrite.planner;

import dev.stagewrite.core.ByteSizes;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.planner.estimate.Estimate;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.ExpressionFactory;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Project;
import dev.stagewrite.sql.relation.Scan;
import dev.stagewrite.sql.relation.Window;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Brings rows together: by the way in which they are already divided, or else by an exchange. */
final class ExchangePlanner {
  /** A batch processes this many rows in less time than one more query stage takes. */
  static final double SMALL_ROW_COUNT = 200_000;

  /** A partial reduction that keeps more of its rows costs more than the exchange that it saves. */
  private static final double USEFUL_REDUCTION_FRACTION = 0.2;

  /** With more batches for each slot, the first batches' measured reduction decides instead. */
  private static final int ESTIMATED_ROUND_COUNT = 8;

  private final ExpressionFactory factory;
  private final ScanDivider divider;
  private final PlannerSettings settings;

  /** The estimates and the partitioning of its subplans are not those of their hot parts. */
  private final boolean isForHotKeys;

  /** A subplan in which all rows with equal values of {@code keys} are in one batch. */
  record Partitioned(Subplan subplan, List<String> keys) {}

  ExchangePlanner(ExpressionFactory factory, ScanDivider divider, PlannerSettings settings) {
    this(factory, divider, settings, false);
  }

  private ExchangePlanner(
      ExpressionFactory factory,
      ScanDivider divider,
      PlannerSettings settings,
      boolean isForHotKeys) {
    this.isForHotKeys = isForHotKeys;
    this.factory = factory;
    this.divider = divider;
    this.settings = settings;
  }

  /** Returns a planner that always reduces rows before an exchange, and never avoids one. */
  ExchangePlanner forHotKeys() {
    return new ExchangePlanner(factory, divider, settings, true);
  }

  /** Ends a query stage with {@code subplan}. */
  PendingStage createStage(Subplan subplan, List<String> keys, @Nullable Operator unreducedRoot) {
    return new PendingStage(
        subplan.root().listColumns().isEmpty()
            ? subplan.selectColumns(
                List.of(), Map.of(factory.createColumn(), Expression.of("true")))
            : subplan,
        keys,
        unreducedRoot);
  }

  /** Returns a scan of a stage's result; {@code sourceColumns} has its name of each column. */
  Subplan readStage(PendingStage stage, ReadMode mode, Map<String, String> sourceColumns) {
    return Subplan.scanSource(
        new Source.StageResult(factory.createName("exchange"), mode, stage), sourceColumns);
  }

  /** Sends the rows of {@code subplan} through an exchange, and returns the next stage's scan. */
  Subplan exchangeRows(Subplan subplan, ReadMode mode, List<String> keys) {
    return readAllColumns(createStage(subplan, keys, null), mode);
  }

  private Subplan readAllColumns(PendingStage stage, ReadMode mode) {
    Map<String, String> columns = new LinkedHashMap<>();
    stage.getSubplan().root().listColumns().forEach(column -> columns.put(column, column));
    return readStage(stage, mode, columns);
  }

  /** Returns whether {@code subplan} is so little work that it needs only one batch. */
  boolean fitsOneBatch(Subplan subplan) {
    return !isForHotKeys
        && subplan.listDividedSources().stream()
            .allMatch(
                source ->
                    source instanceof Source.InputScan scan
                        ? divider.countBatches(scan) == 1
                        : settings.sizing().batchSizeBytes() == null
                            && subplan.estimateInputRows() <= SMALL_ROW_COUNT);
  }

  /** Returns the expected number of batches of the stage of {@code subplan}. */
  double countBatches(Subplan subplan) {
    for (Source source : subplan.listDividedSources()) {
      if (source instanceof Source.InputScan scan && scan.division() != null) {
        return scan.division().batches().size();
      }
    }
    return fitsOneBatch(subplan)
        ? 1
        : Math.max(
            settings.sizing().slotCount(),
            subplan.estimateInputBytes() / BatchSizer.LARGE_BATCH_BYTES);
  }

  /** Returns a subplan whose one batch has all rows. */
  Subplan gatherRows(Subplan subplan, String operatorName) {
    checkSingleBatchSize(subplan, operatorName);
    boolean onlyReads =
        subplan
            .root()
            .streamOperators()
            .allMatch(
                operator ->
                    operator instanceof Scan
                        || (operator instanceof Project project
                            && project.listCopiedColumns().size() == project.items().size()));
    return fitsOneBatch(subplan) || onlyReads
        ? subplan.toSingle()
        : exchangeRows(subplan, ReadMode.WHOLE, List.of());
  }

  /**
   * Returns a subplan that gives the same rows in every batch that runs it. Unless it is small and
   * provably deterministic, an earlier stage computes it once.
   */
  Subplan broadcastRows(Subplan subplan) {
    checkSingleBatchSize(subplan, "a join without a usable equality");
    double inputRowCount = subplan.estimateInputRows();
    boolean isCheap =
        inputRowCount <= SMALL_ROW_COUNT
            || subplan.root() instanceof Scan
            || settings.splitInput() != null;
    return isCheap && Determinism.repeatsRows(subplan.root())
        ? subplan.toSingle()
        : exchangeRows(subplan, ReadMode.WHOLE, List.of());
  }

  /** Refuses what is certainly too large. The job measures the rest before it runs the stage. */
  private void checkSingleBatchSize(Subplan subplan, String operatorName) {
    if (!fitsOneBatch(subplan) && exceedsSingleBatchLimit(subplan) && hasAllInputRows(subplan)) {
      throw StagewriteException.ofInvalidInput(
          "The query has %s, whose input one batch must read whole. That is about %s, and the limit is %s. Filter or aggregate those rows first, or give the operator a key",
          operatorName,
          ByteSizes.formatSize((long) subplan.estimateOutputBytes()),
          ByteSizes.formatSize(settings.singleBatchLimitBytes()));
    }
  }

  /** Returns whether the estimated result of {@code subplan} is more than one batch may read. */
  boolean exceedsSingleBatchLimit(Subplan subplan) {
    return subplan.estimateOutputBytes() > (double) settings.singleBatchLimitBytes();
  }

  private static boolean hasAllInputRows(Subplan subplan) {
    return subplan
            .root()
            .streamOperators()
            .allMatch(
                operator ->
                    operator instanceof Scan
                        || operator instanceof Project
                        || operator instanceof Window)
        && subplan.sources().stream()
            .allMatch(
                source ->
                    !(source instanceof Source.StageResult result)
                        || hasAllInputRows(result.producer().getSubplan()));
  }

  /** Returns a subplan in which all rows with equal {@code keys} are in one batch. */
  Subplan groupRows(Subplan subplan, List<String> keys, String operatorName) {
    return keys.isEmpty()
        ? gatherRows(subplan, operatorName)
        : findGrouped(subplan, keys, true).orElseGet(() -> partitionRows(subplan, keys));
  }

  /**
   * Returns {@code subplan} with equal {@code keys} in one batch, if that needs no exchange.
   *
   * @param usesInputLayout whether scans may be divided anew, by their inputs' partitions or order
   */
  Optional<Subplan> findGrouped(Subplan subplan, List<String> keys, boolean usesInputLayout) {
    if (fitsOneBatch(subplan)) {
      return Optional.of(subplan.toSingle());
    }
    return findPartitioned(subplan, keys)
        .map(Partitioned::subplan)
        .or(
            () ->
                keys.stream()
                    .filter(key -> usesInputLayout || isDividedBy(subplan, key))
                    .flatMap(
                        key ->
                            divideScans(subplan.listDividedSources(), subplan.getOrigin(key))
                                .stream())
                    .findFirst()
                    .map(subplan::fixDivision));
  }

  private static boolean isDividedBy(Subplan subplan, String key) {
    return subplan.listDividedSources().get(0) instanceof Source.InputScan scan
        && scan.division() != null
        && scan.division().keyColumns().equals(subplan.getOrigin(key));
  }

  /**
   * Returns a function that divides each of {@code sources} by its column in {@code keyColumns}, if
   * they are all scans of inputs whose layout allows it.
   */
  Optional<UnaryOperator<Source>> divideScans(
      List<Source> sources, Map<String, String> keyColumns) {
    List<Source.InputScan> scans = new ArrayList<>();
    for (Source source : sources) {
      // Operators may already rely on an earlier division, so its key must stay.
      if (!(source instanceof Source.InputScan scan)
          || !keyColumns.containsKey(scan.viewName())
          || (scan.division() != null
              && !keyColumns.entrySet().containsAll(scan.division().keyColumns().entrySet()))) {
        return Optional.empty();
      }
      scans.add(scan);
    }
    return divider
        .divideByKey(scans, keyColumns)
        .map(division -> source -> ((Source.InputScan) source).withDivision(division));
  }

  /**
   * Finds those of {@code candidates} by which the exchanges that {@code subplan} reads are hashed.
   */
  Optional<Partitioned> findPartitioned(Subplan subplan, List<String> candidates) {
    Map<String, List<String>> keysByView = new HashMap<>();
    for (Source source : subplan.listDividedSources()) {
      keysByView.put(
          source.viewName(),
          source instanceof Source.StageResult result
              ? result.producer().getKeyColumns()
              : List.of());
    }
    List<Integer> keyCounts = keysByView.values().stream().map(List::size).distinct().toList();
    if (isForHotKeys || keyCounts.size() != 1 || keyCounts.get(0) == 0) {
      return Optional.empty();
    }
    List<String> keys =
        IntStream.range(0, keyCounts.get(0))
            .boxed()
            .flatMap(
                index ->
                    candidates.stream()
                        .filter(
                            column ->
                                keysByView.entrySet().stream()
                                    .allMatch(
                                        view ->
                                            view.getValue()
                                                .get(index)
                                                .equals(
                                                    subplan.getOrigin(column).get(view.getKey()))))
                        .limit(1))
            .toList();
    return keys.size() == keyCounts.get(0)
        ? Optional.of(
            new Partitioned(
                subplan.fixDivision(source -> source.withMode(ReadMode.PARTITIONED)), keys))
        : Optional.empty();
  }

  /** Returns a subplan that is hashed by exactly {@code keys}, in their order. */
  Subplan partitionRows(Subplan subplan, List<String> keys) {
    chooseSharedKeys(subplan, keys);
    return findPartitioned(subplan, keys)
        .filter(found -> found.keys().equals(keys))
        .map(Partitioned::subplan)
        .orElseGet(() -> exchangeRows(subplan, ReadMode.PARTITIONED, keys));
  }

  /** Hashes an exchange without keys by {@code keys}, if that spares its consumer another one. */
  void chooseSharedKeys(Subplan subplan, List<String> keys) {
    List<Source> sources = subplan.listDividedSources();
    if (sources.size() == 1
        && sources.get(0) instanceof Source.StageResult result
        && result.producer().canChooseKeys()
        && keys.stream().allMatch(key -> subplan.getOrigin(key).containsKey(result.viewName()))) {
      result
          .producer()
          .setKeyColumns(
              keys.stream().map(key -> subplan.getOrigin(key).get(result.viewName())).toList());
    }
  }

  /** Returns whether each batch should reduce its rows by {@code keys} before an exchange. */
  boolean isReductionUseful(Subplan subplan, List<String> keys) {
    return isForHotKeys
        || isReductionLarge(subplan, keys)
        || countBatches(subplan) > ESTIMATED_ROUND_COUNT * settings.sizing().slotCount();
  }

  /**
   * Returns whether the estimates let a batch of {@code subplan} have few distinct {@code keys}.
   */
  boolean isReductionLarge(Subplan subplan, List<String> keys) {
    return subplan.estimate().getLocalGroupFraction(keys, countBatches(subplan))
        <= USEFUL_REDUCTION_FRACTION;
  }

  /**
   * Exchanges the result of a partial aggregate, DISTINCT or top-N, so that equal {@code keys}
   * meet.
   *
   * @param reduced {@code input} with that operator, and with the estimate of one batch of all rows
   * @param unreducedRoot returns the same columns without the operator
   */
  Subplan exchangeReducedRows(
      Subplan input, Subplan reduced, List<String> keys, @Nullable Operator unreducedRoot) {
    Estimate total = reduced.estimate().scaleRows(countBatches(input));
    Estimate estimate =
        new Estimate(
            Math.min(total.rowCount(), input.estimate().rowCount()),
            Math.min(total.unfilteredRowCount(), input.estimate().unfilteredRowCount()),
            total.columns());
    Subplan exchanged =
        readAllColumns(
            createStage(reduced.withEstimate(estimate), keys, isForHotKeys ? null : unreducedRoot),
            ReadMode.PARTITIONED);
    return keys.isEmpty() || fitsOneBatch(exchanged) ? exchanged.toSingle() : exchanged;
  }
}
