package dev.stagewrite.query.plan;

import dev.stagewrite.core.Json;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.query.analysis.QueryClass;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.input.PinnedInput;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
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
    QueryPlanV1 plan = Json.MAPPER.convertValue(definition.producer(), QueryPlanV1.class);
    PinnedInput splitInput = plan.splitInput();
    Map<String, Set<String>> columnsRead = new TreeMap<>();
    plan.columnsRead().forEach((name, columns) -> columnsRead.put(name, new TreeSet<>(columns)));
    return new QueryExplanation(
        plan.queryClass(),
        plan.reason(),
        plan.method(),
        plan.keyColumns().isEmpty() ? null : String.join(",", plan.keyColumns()),
        splitInput == null ? null : splitInput.name(),
        definition.batchInputs().size(),
        definition.intermediateBatchCount(),
        definition.definition().parseSpec().schema().columns().stream()
            .map(field -> new Column(field.name(), field.type().toString()))
            .toList(),
        columnsRead);
  }
}
