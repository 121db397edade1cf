package dev.stagewrite.planner;

import dev.stagewrite.plan.JoinOption;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.planner.estimate.Estimate;
import dev.stagewrite.planner.estimate.Estimator;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Project;
import dev.stagewrite.sql.relation.Scan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Operators that each batch of one query stage runs. The relation is the concatenation of the
 * batches' results; running the operators once over whole sources gives the same rows.
 *
 * @param origins for a column that copies a column of divided sources: that column by view name. If
 *     the sources are divided by those columns, all rows with one value are in one batch.
 * @param joinOptions the choices that are left to the stage record
 */
record Subplan(
    Operator root,
    List<Source> sources,
    Map<String, Map<String, String>> origins,
    Estimate estimate,
    List<JoinOption> joinOptions) {
  /** Returns the subplan of {@code root}, an operator over the roots of {@code inputs}. */
  static Subplan combineInputs(
      Operator root, List<Subplan> inputs, Map<String, Map<String, String>> origins) {
    return new Subplan(
        root,
        inputs.stream().flatMap(input -> input.sources.stream()).toList(),
        origins,
        Estimator.estimateOperator(root, inputs.stream().map(Subplan::estimate).toList()),
        inputs.stream().flatMap(input -> input.joinOptions.stream()).toList());
  }

  /** Returns a scan of a source; {@code sourceColumns} has the source's name of each column. */
  static Subplan scanSource(Source source, Map<String, String> sourceColumns) {
    Map<String, Map<String, String>> origins = new HashMap<>();
    if (source.mode() != ReadMode.WHOLE) {
      sourceColumns.forEach(
          (name, sourceName) -> origins.put(name, Map.of(source.viewName(), sourceName)));
    }
    return new Subplan(
        new Scan(source.viewName(), sourceColumns),
        List.of(source),
        origins,
        source.estimate().renameColumns(sourceColumns),
        List.of());
  }

  /** Applies {@code operator}, in place of whose one input it puts this subplan, in each batch. */
  Subplan addOperator(Operator operator) {
    Map<String, Map<String, String>> newOrigins = new HashMap<>(origins);
    if (operator instanceof Project project) {
      project
          .listCopiedColumns()
          .forEach((name, oldName) -> newOrigins.put(name, getOrigin(oldName)));
    }
    // Ordinals follow the batch index, so no later operator may divide the scans by a key.
    if (operator instanceof Project && operator.isOrderSensitive()) {
      newOrigins.clear();
    }
    Operator newRoot = operator.mapInputs(input -> root);
    newOrigins.keySet().retainAll(Set.copyOf(newRoot.listColumns()));
    return combineInputs(newRoot, List.of(this), newOrigins);
  }

  /** Returns this subplan with only {@code columns}, and {@code items} added. */
  Subplan selectColumns(List<String> columns, Map<String, Expression> items) {
    return addOperator(new Project(root, columns, items));
  }

  Map<String, String> getOrigin(String column) {
    return origins.getOrDefault(column, Map.of());
  }

  /** Returns the sources of which a batch reads only a part. */
  List<Source> listDividedSources() {
    return sources.stream().filter(source -> source.mode() != ReadMode.WHOLE).toList();
  }

  /** Returns whether one batch computes all rows. */
  boolean isSingle() {
    return listDividedSources().isEmpty();
  }

  /** Returns this subplan over whole sources. */
  Subplan toSingle() {
    return new Subplan(
        root,
        sources.stream().map(source -> source.withMode(ReadMode.WHOLE)).toList(),
        Map.of(),
        estimate,
        List.of());
  }

  /**
   * Replaces the divided sources. The caller relies on their division, so no join may change it.
   */
  Subplan fixDivision(UnaryOperator<Source> mapper) {
    return new Subplan(
        root,
        sources.stream()
            .map(source -> source.mode() == ReadMode.WHOLE ? source : mapper.apply(source))
            .toList(),
        origins,
        estimate,
        joinOptions.stream()
            .map(
                option ->
                    new JoinOption(
                        option.probeView(), option.buildView(), false, option.canFilterProbe()))
            .toList());
  }

  /** Replaces the source that has the view name of {@code replacement}. */
  Subplan replaceSource(Source replacement) {
    return new Subplan(
        root,
        sources.stream()
            .map(source -> source.viewName().equals(replacement.viewName()) ? replacement : source)
            .toList(),
        origins,
        estimate,
        joinOptions);
  }

  Subplan withEstimate(Estimate newEstimate) {
    return new Subplan(root, sources, origins, newEstimate, joinOptions);
  }

  Subplan withRoot(Operator newRoot) {
    return new Subplan(newRoot, sources, origins, estimate, joinOptions);
  }

  double estimateInputRows() {
    return sources.stream().mapToDouble(source -> source.estimate().unfilteredRowCount()).sum();
  }

  double estimateInputBytes() {
    return sources.stream().mapToDouble(Source::estimateBytes).sum();
  }

  double estimateHashTableBytes() {
    return estimate.rowCount() * estimate.getHashedRowBytes(root.listColumns());
  }

  double estimateOutputBytes() {
    return estimate.getStoredBytes(root.listColumns());
  }
}
