package dev.stagewrite.planner;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.ExchangeColumn;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.ExchangeSource;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.Reproducibility;
import dev.stagewrite.plan.SizingSettings;
import dev.stagewrite.plan.StageHints;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.plan.TableSink;
import dev.stagewrite.planner.correction.ChangeColumns;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.iceberg.MetadataColumns;

/**
 * Ends the graph of a query of row changes. Its rows go to an exchange, so that the written rows
 * and the removed positions come from one evaluation.
 */
record ChangeWriterPlanner(PlanningContext context, SizingSettings sizing, FileLayout layout) {
  private static final String VIEW_NAME = "changed_rows";

  /** Returns {@code graph} with the stages that write rows, if its result has their columns. */
  PlannedGraph planWriter(PlannedGraph graph) {
    List<Column> columns = context.engine().describeQuery(context.statement().sql());
    List<StagePlan> stages = new ArrayList<>(graph.stages());
    int changeIndex = stages.size() - 1;
    StagePlan changes = stages.get(changeIndex);
    stages.set(
        changeIndex,
        changes
            .withSink(
                new ExchangeSink(columns.stream().map(ExchangeColumn::of).toList(), List.of()))
            .prepareForSplitReads());
    if (columns.size() == ChangeColumns.NAMES.size()) {
      return new PlannedGraph(stages, graph.batches());
    }
    List<Column> written =
        new ArrayList<>(columns.subList(ChangeColumns.NAMES.size(), columns.size()));
    String items =
        written.stream()
            .map(column -> Sql.quoteIdentifier(column.name()))
            .collect(Collectors.joining(", "));
    if (written.size() > layout.spec().schema().columns().size()) {
      // An updated row keeps its id, and inherits the sequence number of the new version.
      String name = MetadataColumns.LAST_UPDATED_SEQUENCE_NUMBER.name();
      written.add(new Column(name, "BIGINT"));
      items += ", CAST(NULL AS BIGINT) AS " + name;
    }
    String sql = "SELECT " + items + " FROM " + VIEW_NAME + " WHERE " + ChangeColumns.IS_WRITTEN;
    stages.add(
        new StagePlan(
            sql,
            "select the inserted and updated rows",
            List.of(new ExchangeSource(VIEW_NAME, changeIndex, ReadMode.SPLIT)),
            new TableSink(),
            changes.estimatedOutputBytes(),
            changes.estimatedOutputBytes(),
            Reproducibility.SAME_ROWS,
            false,
            StageHints.NONE));
    List<List<BatchDescription>> batches = new ArrayList<>(graph.batches());
    batches.add(List.of());
    return new LayoutPlanner(
            context,
            sizing,
            layout,
            new PlannedGraph(stages, batches),
            new ResultRows(written, sql, null))
        .planLayout(/* isAdaptive= */ true);
  }
}
