package dev.stagewrite.planner;

import static dev.stagewrite.planner.SplitPositions.POSITION_BYTES;

import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.planner.estimate.Estimate;
import dev.stagewrite.planner.estimate.Estimator;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.Filter;
import dev.stagewrite.sql.relation.Join;
import dev.stagewrite.sql.relation.JoinKey;
import dev.stagewrite.sql.relation.JoinType;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Project;
import dev.stagewrite.sql.relation.Window;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * Plans a partitioned join whose probe rows are wide. Only their keys and positions are exchanged
 * and joined. A second scan of the probe side then attaches the build side's columns by position
 * (journal/position-join.md).
 */
final class PositionJoinPlanner {
  /** Scanning a stored byte costs at most this much of exchanging it. */
  private static final double SCAN_COST_FRACTION = 0.25;

  /** Covers the positional join, the further stage, and errors of the estimates. */
  private static final double REQUIRED_GAIN = 1.5;

  /** A slot exchanges this much in about ten times the fixed time of a stage. */
  private static final double MINIMUM_SLOT_BYTES = 10_000_000;

  private final PlanningContext context;
  private final SplitPositions positions;
  private final PlannerSettings settings;
  private final List<Operator> allOperators;

  /**
   * The operator of the probe side that first has each row's number in its split.
   *
   * @param rows the numbered rows, of which {@code selection} may keep only some
   */
  private record Numbering(Operator selection, Window rows) {
    String getColumn() {
      return rows.calls().keySet().iterator().next();
    }
  }

  PositionJoinPlanner(
      PlanningContext context,
      ExchangePlanner exchanges,
      PlannerSettings settings,
      List<Operator> allOperators) {
    this.context = context;
    this.positions = new SplitPositions(context, exchanges, settings.sizing().slotCount());
    this.settings = settings;
    this.allOperators = allOperators;
  }

  /**
   * Returns the join with at least the columns that the query reads, if positions are cheaper.
   *
   * @param joiner plans the partitioned join of a narrower probe side
   */
  Optional<Subplan> planJoin(
      Join join, boolean isProbeLeft, Subplan probe, Subplan build, UnaryOperator<Subplan> joiner) {
    if (!settings.isAdaptive()
        || join.isAsOf()
        || join.isVolatile()
        || join.type() == JoinType.MARK
        || !join.type().canDivideSide(isProbeLeft)
        || isPartitioningReused(join)) {
      return Optional.empty();
    }
    List<String> probeColumns = probe.root().listColumns();
    List<String> narrowColumns =
        Operator.mergeColumns(join.listKeyColumns(), Expression.listColumns(join.conditions()))
            .stream()
            .filter(probeColumns::contains)
            .toList();
    List<String> buildColumns =
        listReadColumns(join).stream().filter(column -> !probeColumns.contains(column)).toList();
    if (!isCheaper(join, isProbeLeft, probe, build, narrowColumns, buildColumns)) {
      return Optional.empty();
    }
    PositionCheck check =
        new PositionCheck(
            join.keys().stream().map(key -> key.getColumn(isProbeLeft)).toList(),
            context.factory().createColumn());
    if (SplitPositions.canScanTwice(probe)) {
      List<BatchDescription> splits = positions.listSplits(probe);
      Operator numbered =
          DeduplicationPlanner.numberRows(probe.root(), context.factory().createColumn());
      Subplan rows = SplitPositions.assignBatches(probe, splits).addOperator(numbered);
      Numbering numbering = new Numbering(rows.root(), (Window) rows.root());
      return Optional.of(planStages(rows, numbering, check, narrowColumns, buildColumns, joiner));
    }
    return findSelection(probe.root())
        .filter(unused -> hasFixedSplits(probe))
        .map(numbering -> planStages(probe, numbering, check, narrowColumns, buildColumns, joiner));
  }

  /** A later operator on the join's key would have to exchange the wide rows after all. */
  private boolean isPartitioningReused(Join join) {
    return allOperators.stream()
        .anyMatch(
            operator ->
                !Collections.disjoint(operator.listKeyColumns(), join.listKeyColumns())
                    && operator.listInputs().stream()
                        .flatMap(Operator::streamOperators)
                        .anyMatch(join::equals));
  }

  /** Returns the columns of {@code join} that the operator above it reads. */
  private List<String> listReadColumns(Join join) {
    List<Operator> readers =
        allOperators.stream().filter(operator -> operator.listInputs().contains(join)).toList();
    if (readers.size() != 1 || !(readers.get(0) instanceof Project project)) {
      return join.listColumns();
    }
    Collection<String> read =
        Operator.mergeColumns(
            project.keptColumns(), Expression.listColumns(project.listExpressions()));
    return join.listColumns().stream().filter(read::contains).toList();
  }

  private boolean isCheaper(
      Join join,
      boolean isProbeLeft,
      Subplan probe,
      Subplan build,
      List<String> narrowColumns,
      List<String> buildColumns) {
    double wideBytes = probe.estimateOutputBytes();
    if (settings.sizing().batchSizeBytes() == null
        && wideBytes < MINIMUM_SLOT_BYTES * settings.sizing().slotCount()) {
      return false;
    }
    Estimate rows = probe.estimate();
    Estimate joined =
        Estimator.estimateOperator(
            join, isProbeLeft ? List.of(rows, build.estimate()) : List.of(build.estimate(), rows));
    double narrowBytes = rows.getStoredBytes(narrowColumns);
    double costBytes =
        SCAN_COST_FRACTION * narrowBytes * rows.unfilteredRowCount() / Math.max(1, rows.rowCount())
            + narrowBytes
            + POSITION_BYTES * (rows.rowCount() + joined.rowCount())
            + joined.getStoredBytes(buildColumns);
    return REQUIRED_GAIN * costBytes < wideBytes;
  }

  /** Finds the last stage of a deduplication, below operators that keep each row at most once. */
  private static Optional<Numbering> findSelection(Operator operator) {
    if (operator instanceof Join join && DirectScanPlanner.selectsByRowNumber(join)) {
      Window rows = (Window) join.left();
      return Determinism.repeatsOrder(rows.input())
          ? Optional.of(new Numbering(join, rows))
          : Optional.empty();
    }
    return (operator instanceof Project || operator instanceof Filter)
            && !operator.isVolatile()
            && operator.listExpressions().stream().noneMatch(Expression::hasUnnest)
        ? findSelection(operator.listInputs().get(0))
        : Optional.empty();
  }

  private static boolean hasFixedSplits(Subplan probe) {
    return probe.sources().stream().anyMatch(source -> source.mode() == ReadMode.BY_SPLIT)
        && probe.sources().stream()
            .allMatch(
                source ->
                    source.mode() == ReadMode.BY_SPLIT
                        || (source instanceof Source.InputScan scan && scan.division() != null));
  }

  private Subplan planStages(
      Subplan probe,
      Numbering numbering,
      PositionCheck check,
      List<String> narrowColumns,
      List<String> buildColumns,
      UnaryOperator<Subplan> joiner) {
    String number = numbering.getColumn();
    String splitId = context.factory().createColumn();
    String matchedNumber = context.factory().createColumn();
    Subplan narrow =
        SplitPositions.pruneColumns(
            probe.withRoot(
                replaceSelection(probe.root(), numbering, numbering.selection(), List.of(number))),
            Operator.mergeColumns(narrowColumns, List.of(number)));
    Subplan matches =
        joiner
            .apply(
                narrow.selectColumns(
                    narrowColumns,
                    new TreeMap<>(
                        Map.of(
                            splitId,
                            SplitPositions.SPLIT_ID,
                            matchedNumber,
                            Expression.ofColumn(number)))))
            .selectColumns(
                Operator.mergeColumns(List.of(splitId, matchedNumber), buildColumns),
                Map.of(check.fingerprintColumn(), check.computeFingerprint()));
    List<Source> scans =
        probe.sources().stream().filter(Source.InputScan.class::isInstance).toList();
    Subplan returned =
        positions.returnPositions(
            matches,
            splitId,
            new Subplan(probe.root(), scans, Map.of(), probe.estimate(), List.of()),
            Objects.requireNonNull(((Source.InputScan) scans.get(0)).division()).batches());
    List<String> attachedColumns =
        Operator.mergeColumns(buildColumns, List.of(check.fingerprintColumn()));
    // The matches have only rows that the selection kept.
    Join attached =
        new Join(
            JoinType.INNER,
            false,
            numbering.rows(),
            Project.keepColumns(
                returned.root(), Operator.mergeColumns(List.of(matchedNumber), attachedColumns)),
            List.of(new JoinKey(number, JoinKey.EQUAL, matchedNumber)),
            List.of(),
            null);
    List<String> columns =
        Operator.mergeColumns(probe.root().listColumns(), buildColumns).stream()
            .filter(column -> !column.equals(number))
            .toList();
    return returned
        .withRoot(
            Project.keepColumns(
                new Filter(
                    replaceSelection(probe.root(), numbering, attached, attachedColumns),
                    List.of(check.createCondition())),
                columns))
        .withEstimate(matches.estimate());
  }

  /** The projections above the selection keep the {@code addedColumns} of its replacement. */
  private static Operator replaceSelection(
      Operator operator, Numbering numbering, Operator replacement, List<String> addedColumns) {
    if (operator.equals(numbering.selection())) {
      return replacement;
    }
    Operator replaced =
        operator.mapInputs(input -> replaceSelection(input, numbering, replacement, addedColumns));
    return replaced instanceof Project project
        ? new Project(
            project.input(),
            Operator.mergeColumns(project.keptColumns(), addedColumns),
            project.items())
        : replaced;
  }
}
