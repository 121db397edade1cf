package dev.stagewrite.query.plan;

import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.query.analysis.QueryClass;
import dev.stagewrite.query.engine.Column;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A plan as {@code --dry-run} shows it.
 *
 * @param reason why the query has its class
 * @param method how the rows of the split input reach their batches
 * @param key the columns that a key-local query is divided by, separated by commas
 * @param batchCount all batches, map batches included
 * @param mapBatchCount the batches that feed the exchange; 0 without an exchange
 * @param schema the output columns, with their Iceberg types
 */
public record QueryExplanation(
    QueryClass queryClass,
    String reason,
    String method,
    @Nullable String key,
    @Nullable String splitInput,
    int batchCount,
    int mapBatchCount,
    List<Column> schema,
    Map<String, Set<String>> columnsRead) {
  static QueryExplanation of(JobDefinition definition) {
    QueryPlan plan = QueryPlan.parsePlan(definition.producer());
    QueryPlan.Summary summary = plan.summary();
    Map<String, Set<String>> columnsRead = new TreeMap<>();
    plan.inputs().forEach(input -> columnsRead.put(input.name(), plan.getColumnsRead(input)));
    return new QueryExplanation(
        summary.queryClass(),
        summary.reason(),
        summary.method(),
        summary.keyColumns().isEmpty() ? null : String.join(",", summary.keyColumns()),
        summary.splitInput(),
        definition.stages().stream().mapToInt(stage -> stage.batchInputs().size()).sum(),
        definition.stages().stream()
            .filter(stage -> !stage.isPublished())
            .mapToInt(stage -> stage.batchInputs().size())
            .sum(),
        definition.definition().parseSpec().schema().columns().stream()
            .map(field -> new Column(field.name(), field.type().toString()))
            .toList(),
        columnsRead);
  }
}
