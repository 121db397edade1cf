package dev.stagewrite.query.plan;

import dev.stagewrite.query.exchange.Exchange;
import java.util.List;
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
}
