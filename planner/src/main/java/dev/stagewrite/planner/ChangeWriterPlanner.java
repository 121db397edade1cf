package dev.stagewrite.planner;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.plan.ExchangeColumn;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.SizingSettings;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.planner.correction.ChangeColumns;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.apache.iceberg.MetadataColumns;

/**
 * Ends the graph of a query of row changes. Its rows go to an exchange, so that the written rows
 * and the removed positions come from one evaluation.
 */
record ChangeWriterPlanner(PlanningContext context, SizingSettings sizing, FileLayout layout) {

  /** Returns {@code graph} with the stages that write rows, if its result has their columns. */
  PlannedGraph planWriter(PlannedGraph graph) {
    List<Column> columns = context.engine().describeQuery(context.statement().sql());
    int lastIndex = graph.stages().size() - 1;
    StagePlan changes = graph.stages().get(lastIndex);
    if (columns.size() == ChangeColumns.NAMES.size()) {
      return replaceLastStage(
          graph,
          changes.withSink(
              new ExchangeSink(columns.stream().map(ExchangeColumn::of).toList(), List.of())));
    }
    PlannedGraph arranged =
        new LayoutPlanner(
                context, sizing, layout, graph, new ResultRows(columns, changes.sql(), null))
            .planExchange();
    List<Column> written = columns.subList(ChangeColumns.NAMES.size(), columns.size());
    StringJoiner items = new StringJoiner(", ");
    written.forEach(column -> items.add(Sql.quoteIdentifier(column.name())));
    if (written.size() > layout.spec().schema().columns().size()) {
      // An updated row keeps its id, and inherits the sequence number of the new version.
      items.add("CAST(NULL AS BIGINT) AS " + MetadataColumns.LAST_UPDATED_SEQUENCE_NUMBER.name());
    }
    StagePlan writer = arranged.stages().get(arranged.stages().size() - 1);
    return replaceLastStage(
        arranged,
        writer.mapSql(
            sql -> "SELECT %s FROM (%s) WHERE %s".formatted(items, sql, ChangeColumns.IS_WRITTEN)));
  }

  private static PlannedGraph replaceLastStage(PlannedGraph graph, StagePlan stage) {
    List<StagePlan> stages = new ArrayList<>(graph.stages());
    stages.set(stages.size() - 1, stage);
    return new PlannedGraph(stages, graph.batches());
  }
}
