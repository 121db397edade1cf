package dev.stagewrite.query.inspect;

import dev.stagewrite.planner.request.QueryRequest;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The steps of an inspecting query that need an engine. */
public interface QueryEvaluator {
  /** Runs the query on one engine, unless it reads more than {@code sizeLimitBytes}. */
  Optional<QueryResult> runLocally(QueryRequest request, long sizeLimitBytes);

  /** Reads the rows that the request's job has staged. */
  QueryResult readStagedRows(QueryRequest request);

  /** Runs the query on {@code cluster} if there is one and the query is large enough. */
  default QueryResult runQuery(QueryRequest request, @Nullable InspectionCluster cluster) {
    return cluster == null
        ? runLocally(request, Long.MAX_VALUE).orElseThrow()
        : runLocally(request, cluster.getMinimumSizeBytes())
            .orElseGet(() -> cluster.runJob(request, () -> readStagedRows(request)));
  }
}
