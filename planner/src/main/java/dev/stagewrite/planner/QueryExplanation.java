package dev.stagewrite.planner;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.RefreshReport;
import dev.stagewrite.core.job.StageDefinition;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.plan.InputReport;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.StageSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A plan as {@code --dry-run} shows it.
 *
 * @param table the table that the job writes; null from a coordinator before release 0.5.0
 * @param batchCount the batches that are known before the job runs
 * @param mapBatchCount those of them that feed an exchange
 * @param schema the output columns, with their Iceberg types
 * @param readsTable whether an input is the table that the job writes, under any name
 * @param refresh null unless the request is incremental
 */
public record QueryExplanation(
    @Nullable Location table,
    int batchCount,
    int mapBatchCount,
    List<StageSummary> stages,
    List<InputReport.InputSummary> inputs,
    List<OutputColumn> schema,
    Map<String, Set<String>> columnsRead,
    List<String> warnings,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        boolean readsTable,
    @Nullable RefreshReport refresh) {

  /** Describes a job that {@link QueryPlanner} has defined. */
  public static QueryExplanation of(Location table, JobDefinition definition) {
    QueryPlan plan = QueryPlan.parsePlan(definition.producer());
    List<StageSummary> stages = new ArrayList<>();
    int firstBatchIndex = 0;
    int batchCount = 0;
    int mapBatchCount = 0;
    for (StageDefinition stage : definition.stages()) {
      int knownCount = stage.batchInputs().size();
      stages.add(
          StageSummary.of(
              plan, stages.size(), stage.dependencies(), firstBatchIndex, stage.batchCount()));
      firstBatchIndex += stage.reservedBatchCount();
      batchCount += knownCount;
      mapBatchCount += stage.isPublished() ? 0 : knownCount;
    }
    Map<String, Set<String>> columnsRead = new TreeMap<>();
    plan.inputs().forEach(input -> columnsRead.put(input.name(), plan.getColumnsRead(input)));
    return new QueryExplanation(
        table,
        batchCount,
        mapBatchCount,
        stages,
        plan.report().inputs(),
        definition.definition().parseSpec().schema().columns().stream()
            .map(field -> new OutputColumn(field.name(), field.type().toString()))
            .toList(),
        columnsRead,
        plan.report().warnings(),
        definition.readsTable(),
        plan.report().refresh());
  }

  /** A column of the result, with its Iceberg type. */
  public record OutputColumn(String name, String type) {}
}
