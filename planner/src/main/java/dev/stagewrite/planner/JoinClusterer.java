package dev.stagewrite.planner;

import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.planner.estimate.ColumnEstimate;
import dev.stagewrite.planner.estimate.Estimate;
import dev.stagewrite.planner.estimate.Estimator;
import dev.stagewrite.sql.relation.Filter;
import dev.stagewrite.sql.relation.Join;
import dev.stagewrite.sql.relation.JoinType;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Project;
import dev.stagewrite.sql.relation.Relation;
import dev.stagewrite.sql.relation.Scan;
import dev.stagewrite.sql.relation.Sort;
import dev.stagewrite.sql.relation.SortKey;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Sorts a join's larger side by the key if the table receives many copies of each row of the other
 * side. Adjacent copies cost the writer almost no bytes and little time
 * (journal/join-output-order.md).
 */
final class JoinClusterer {
  /** The output that the writer compresses in the time that DuckDB takes to sort one row. */
  private static final double SORT_COST_BYTES = 8;

  private static final Set<JoinType> JOIN_TYPES =
      Set.of(JoinType.INNER, JoinType.LEFT, JoinType.RIGHT, JoinType.FULL);

  private final List<Source> sources;

  private JoinClusterer(List<Source> sources) {
    this.sources = sources;
  }

  /** Returns the last stage's {@code subplan}, with the same rows in an order that suits files. */
  static Subplan clusterJoins(Subplan subplan, Relation result, FileLayout layout) {
    return layout.isAbsent() || layout.sortOrder().isSorted() || !result.order().isEmpty()
        ? subplan
        : subplan.withRoot(
            new JoinClusterer(subplan.sources()).clusterRows(subplan.root(), result.columns()));
  }

  /** Descends through the operators that keep the order of their rows and do not depend on it. */
  private Operator clusterRows(Operator operator, Collection<String> writtenColumns) {
    if (operator instanceof Project project) {
      Map<String, String> oldNames = project.listCopiedColumns();
      List<String> copied =
          writtenColumns.stream().map(name -> oldNames.getOrDefault(name, name)).toList();
      return project.mapInputs(input -> clusterRows(input, copied));
    }
    if (operator instanceof Filter) {
      return operator.mapInputs(input -> clusterRows(input, writtenColumns));
    }
    if (!(operator instanceof Join join)
        || join.isAsOf()
        || join.keys().isEmpty()
        || !JOIN_TYPES.contains(join.type())) {
      return operator;
    }
    boolean isProbeLeft =
        estimateRows(join.left()).rowCount() >= estimateRows(join.right()).rowCount();
    List<String> keys =
        join.keys().stream().map(key -> key.getColumn(isProbeLeft)).distinct().toList();
    Operator probe = join.getInput(isProbeLeft);
    Operator build = join.getInput(!isProbeLeft);
    Operator arranged =
        isSortCheaper(join, isProbeLeft, keys, writtenColumns)
            ? sortRows(probe, keys)
            : clusterRows(probe, writtenColumns);
    return isProbeLeft ? join.withInputs(arranged, build) : join.withInputs(build, arranged);
  }

  /**
   * DuckDB's sort would shuffle the rows of a key. Their most distinct number, usually an id or a
   * time, restores their sequence.
   */
  private Operator sortRows(Operator probe, List<String> keys) {
    Estimate estimate = estimateRows(probe);
    Optional<String> tieBreaker =
        probe.listColumns().stream()
            .filter(
                name -> !keys.contains(name) && estimate.getColumn(name).range().lower() != null)
            .max(Comparator.comparingDouble(name -> estimate.getColumn(name).distinctCount()));
    return Sort.sortRows(
        probe,
        SortKey.appendColumns(
            List.of(), Operator.mergeColumns(keys, tieBreaker.stream().toList())));
  }

  private boolean isSortCheaper(
      Join join, boolean isProbeLeft, List<String> keys, Collection<String> writtenColumns) {
    Operator buildSide = join.getInput(!isProbeLeft);
    // The copies of a broadcast row are spread over all batches.
    if (buildSide
        .streamOperators()
        .flatMap(operator -> findSource(operator).stream())
        .allMatch(source -> source.mode() == ReadMode.WHOLE)) {
      return false;
    }
    Estimate probe = estimateRows(join.getInput(isProbeLeft));
    Estimate build = estimateRows(buildSide);
    double copyCount = estimateRows(join).rowCount() / Math.max(1, build.rowCount());
    double savedBytes =
        (copyCount - 1)
            * build.getStoredBytes(
                writtenColumns.stream().filter(buildSide.listColumns()::contains).toList());
    // Wide rows sort more slowly, and may compress worse in the new order.
    double costBytes =
        Math.max(
            SORT_COST_BYTES * probe.rowCount(),
            probe.getStoredBytes(join.getInput(isProbeLeft).listColumns()) / 2);
    return savedBytes > costBytes
        && keys.stream().map(probe::getColumn).anyMatch(key -> isScattered(key, copyCount));
  }

  /** Returns false if the input seems to store equal keys in runs, or all in one row group. */
  private static boolean isScattered(ColumnEstimate key, double copyCount) {
    return key.storedBytes() >= 1 && key.localDistinctFraction() * copyCount >= 1.5;
  }

  private Estimate estimateRows(Operator operator) {
    if (!operator.listInputs().isEmpty()) {
      return Estimator.estimateOperator(
          operator, operator.listInputs().stream().map(this::estimateRows).toList());
    }
    return findSource(operator)
        .map(source -> source.estimate().renameColumns(((Scan) operator).sourceColumns()))
        .orElse(new Estimate(0, 0, Map.of()));
  }

  private Optional<Source> findSource(Operator operator) {
    return sources.stream()
        .filter(
            source -> operator instanceof Scan scan && scan.sourceName().equals(source.viewName()))
        .findFirst();
  }
}
