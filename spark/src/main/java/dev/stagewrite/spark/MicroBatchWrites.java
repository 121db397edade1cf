package dev.stagewrite.spark;

import dev.stagewrite.core.StagewriteException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.WeakHashMap;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.SparkSession;

/**
 * Distinguishes the writes of one {@code foreachBatch} call. {@link RddDigest} identifies an RDD
 * that it cannot compare only by its micro-batch, so that a replay is equal.
 */
final class MicroBatchWrites {
  static final String QUERY_ID_PROPERTY = "sql.streaming.queryId";
  static final String BATCH_ID_PROPERTY = "streaming.sql.batchId";

  /** A restarted stream is another key. */
  private static final Map<Object, Batch> BATCH_BY_STREAM = new WeakHashMap<>();

  private record Batch(String id, Map<List<String>, List<Integer>> rddIdsByJob) {}

  private MicroBatchWrites() {}

  /**
   * Records that {@code query} was published or skipped. Throws if the current micro-batch has done
   * so with other RDDs under the same job id.
   */
  static synchronized void recordWrite(
      SparkSession session, JobRequest request, LogicalPlan query) {
    String queryId = session.sparkContext().getLocalProperty(QUERY_ID_PROPERTY);
    String batchId = session.sparkContext().getLocalProperty(BATCH_ID_PROPERTY);
    if (queryId == null || batchId == null) {
      return;
    }
    Batch batch =
        BATCH_BY_STREAM.compute(
            session.sharedState().activeStreamingQueries().get(UUID.fromString(queryId)),
            (stream, last) ->
                last != null && last.id().equals(batchId)
                    ? last
                    : new Batch(batchId, new HashMap<>()));
    List<Integer> rddIds =
        PlanNodes.listScannedRdds(query)
            .filter(rdd -> !RddDigest.isComparable(rdd))
            .map(RDD::id)
            .toList();
    String jobId = request.options().jobId();
    List<String> jobKey = List.of(request.options().location().uri(), jobId);
    if (!batch.rddIdsByJob().computeIfAbsent(jobKey, key -> rddIds).equals(rddIds)) {
      throw StagewriteException.ofInvalidInput(
          "Job '%s' was already committed by another query of micro-batch %s, as version %d: its RDDs or checkpoints differ. This write published nothing. If that version lacks its rows, give it its own job id",
          jobId, batchId, request.checkCommittedQuery());
    }
  }
}
