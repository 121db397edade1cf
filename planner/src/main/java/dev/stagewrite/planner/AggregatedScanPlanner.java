package dev.stagewrite.planner;

import dev.stagewrite.engine.Column;
import dev.stagewrite.plan.AggregatedScan;
import dev.stagewrite.plan.ExchangeColumn;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.ScanSource;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.planner.scan.ScanAggregator;
import dev.stagewrite.sql.relation.Operator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;

/** Gives a stage the query that it runs over the groups of an {@link AggregatedScan}. */
final class AggregatedScanPlanner {
  private AggregatedScanPlanner() {}

  /**
   * Returns {@code stage}, whose SQL was printed from {@code subplan}, with its aggregated scan.
   *
   * @param printer for other operators and the columns of the scan's view, returns their SQL if it
   *     has the result types of the stage
   */
  static StagePlan annotateStage(
      PlanningContext context,
      Subplan subplan,
      StagePlan stage,
      BiFunction<Operator, ViewColumns, Optional<String>> printer) {
    List<Source> divided = subplan.listDividedSources();
    if (divided.size() != 1
        || !(divided.get(0) instanceof Source.InputScan scan)
        || scan.division() != null) {
      return stage;
    }
    return new ScanAggregator(
            context.factory(),
            context.engine().isUtc(),
            scan.viewName(),
            scan.input().columns(),
            scan.estimate())
        .rewriteOperators(subplan.root())
        .flatMap(
            result ->
                printer
                    .apply(
                        result.root(),
                        new ViewColumns(
                            scan.viewName(),
                            result.aggregation().listResultColumns().stream()
                                .map(
                                    field ->
                                        ExchangeColumn.of(new Column(field.name(), field.type())))
                                .toList()))
                    .map(sql -> AggregatedScan.of(stage.sql(), sql, result.aggregation())))
        .map(
            groups ->
                stage.withSources(
                    stage.sources().stream()
                        .map(
                            source ->
                                source instanceof ScanSource split && split.mode() == ReadMode.SPLIT
                                    ? split.withAggregatedScan(groups)
                                    : source)
                        .toList()))
        .orElse(stage);
  }

  /** The columns of one view of a stage. */
  record ViewColumns(String viewName, List<ExchangeColumn> columns) {}
}
