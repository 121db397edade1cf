package dev.stagewrite.planner;

import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.JoinFilter;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.ScanSource;
import dev.stagewrite.plan.SizingSettings;
import dev.stagewrite.plan.StageSink;
import dev.stagewrite.plan.StageSource;
import dev.stagewrite.sql.relation.Filter;
import dev.stagewrite.sql.relation.Join;
import dev.stagewrite.sql.relation.JoinKey;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Project;
import dev.stagewrite.sql.relation.Relation;
import dev.stagewrite.sql.relation.Scan;
import dev.stagewrite.sql.relation.SharedReference;
import dev.stagewrite.sql.relation.SqlPrinter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Finds the columns of a stage's SPLIT scans by which the other side of a join can prune them. */
final class JoinFilterPlanner {
  private final Subplan subplan;
  private final List<StageSource> sources;
  private final int batchCount;
  private final SizingSettings sizing;

  JoinFilterPlanner(
      Subplan subplan, List<StageSource> sources, int batchCount, SizingSettings sizing) {
    this.subplan = subplan;
    this.sources = sources;
    this.batchCount = batchCount;
    this.sizing = sizing;
  }

  /**
   * Returns the sources with their join filters, and with their columns that are keys of {@code
   * sink}.
   */
  List<StageSource> annotateSources(StageSink sink) {
    return sources.stream()
        .map(
            source ->
                source instanceof ScanSource scan && isOnlyReader(scan)
                    ? annotateScan(scan, sink)
                    : source)
        .toList();
  }

  private boolean isOnlyReader(ScanSource scan) {
    return scan.mode() == ReadMode.SPLIT
        && Collections.frequency(listViews(subplan.root()), scan.viewName()) == 1;
  }

  private StageSource annotateScan(ScanSource scan, StageSink sink) {
    Map<String, String> keyColumns = new TreeMap<>();
    if (sink instanceof ExchangeSink exchange) {
      exchange
          .keyColumns()
          .forEach(
              key ->
                  traceColumn(subplan.root(), key, scan.viewName())
                      .ifPresent(column -> keyColumns.put(key, column)));
    }
    List<JoinFilter> filters = new ArrayList<>();
    for (Operator operator : subplan.root().streamOperators().toList()) {
      if (operator instanceof Join join && !join.isAsOf()) {
        filters.addAll(findFilters(join, true, scan));
        filters.addAll(findFilters(join, false, scan));
      }
    }
    return scan.withJoinFilters(filters, keyColumns);
  }

  private List<JoinFilter> findFilters(Join join, boolean isProbeLeft, ScanSource scan) {
    Operator build = join.getInput(!isProbeLeft);
    List<String> buildViews = listViews(build);
    List<StageSource> buildSources =
        sources.stream().filter(source -> buildViews.contains(source.viewName())).toList();
    double rowCount =
        subplan.sources().stream()
            .filter(source -> buildViews.contains(source.viewName()))
            .mapToDouble(source -> source.estimate().rowCount())
            .sum();
    if (join.type().needsUnmatchedRows(isProbeLeft)
        || !Determinism.repeatsOrder(build)
        || build.streamOperators().anyMatch(SharedReference.class::isInstance)
        || buildSources.stream().anyMatch(source -> source.mode() != ReadMode.WHOLE)
        || !JoinFilter.isWorthwhile(rowCount, batchCount, sizing)) {
      return List.of();
    }
    List<JoinFilter> filters = new ArrayList<>();
    for (JoinKey key : join.keys()) {
      List<String> buildKey = List.of(key.getColumn(!isProbeLeft));
      traceColumn(join.getInput(isProbeLeft), key.getColumn(isProbeLeft), scan.viewName())
          .filter(column -> key.comparison().equals(JoinKey.EQUAL))
          .ifPresent(
              column ->
                  filters.add(
                      new JoinFilter(
                          column,
                          SqlPrinter.formatRelation(
                              new Relation(build, buildKey, List.of()), buildKey),
                          buildSources)));
    }
    return filters;
  }

  /**
   * Returns the column of {@code viewName} that {@code column} copies, if removing rows of the scan
   * removes only rows with their values from the result of {@code operator}, and changes no other.
   */
  static Optional<String> traceColumn(Operator operator, String column, String viewName) {
    if (operator instanceof Scan read && read.sourceName().equals(viewName)) {
      return Optional.ofNullable(read.sourceColumns().get(column));
    } else if (operator instanceof Filter filter) {
      return traceColumn(filter.input(), column, viewName);
    } else if (operator instanceof Project project) {
      return Optional.ofNullable(
              project.items().containsKey(column)
                  ? project.listCopiedColumns().get(column)
                  : column)
          .flatMap(name -> traceColumn(project.input(), name, viewName));
    } else if (operator instanceof Join join && !join.isAsOf()) {
      return Stream.of(true, false)
          .filter(
              isLeft ->
                  join.type().canDivideSide(isLeft)
                      && join.getInput(isLeft).listColumns().contains(column))
          .flatMap(isLeft -> traceColumn(join.getInput(isLeft), column, viewName).stream())
          .findFirst();
    }
    return Optional.empty();
  }

  static List<String> listViews(Operator root) {
    return root.streamOperators()
        .filter(Scan.class::isInstance)
        .map(operator -> ((Scan) operator).sourceName())
        .toList();
  }
}
