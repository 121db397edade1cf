package dev.stagewrite.query.plan;

import dev.stagewrite.core.job.StageDefinition;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The batches of a job.
 *
 * @param method how the rows of the split input reach their batches, in words for the user
 * @param keyColumns the columns that decide a row's batch; empty unless the query is key-local
 * @param batches with an exchange, the map batches and then one reducer for each bucket
 */
record Division(
    String method, List<String> keyColumns, List<BatchInput> batches, @Nullable Exchange exchange) {
  int countMapBatches() {
    return exchange == null ? 0 : batches.size() - exchange.bucketCount();
  }

  boolean fitsBatchSize(long maximumBytes) {
    return batches.stream().allMatch(batch -> batch.sumSizeBytes() <= maximumBytes);
  }

  List<StageDefinition> defineStages(QueryPlan plan) {
    int mapCount = countMapBatches();
    List<BatchDescription> descriptions =
        IntStream.range(0, batches.size())
            .mapToObj(
                index ->
                    QueryPlanV1.convertBatch(
                        plan,
                        mapCount,
                        mapCount > 0 && index >= mapCount ? 1 : 0,
                        index - mapCount,
                        batches.get(index)))
            .toList();
    return mapCount == 0
        ? List.of(StageDefinition.ofFixed(descriptions, List.of(), true))
        : List.of(
            StageDefinition.ofFixed(descriptions.subList(0, mapCount), List.of(), false),
            StageDefinition.ofFixed(
                descriptions.subList(mapCount, batches.size()), List.of(0), true));
  }
}
