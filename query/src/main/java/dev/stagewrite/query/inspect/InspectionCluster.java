package dev.stagewrite.query.inspect;

import dev.stagewrite.planner.request.QueryRequest;
import java.util.function.Supplier;

/** A cluster that runs inspections as jobs. */
public interface InspectionCluster {
  /** An inspection of fewer bytes ends sooner on one machine. */
  long MINIMUM_SIZE_BYTES = 256_000_000;

  /** Stages every batch of the request's job, and does not commit it. */
  void stageJob(QueryRequest request);

  /** Aborts the request's job if it exists, so that its files are deleted. Never fails. */
  void discardJob(QueryRequest request);

  /** Returns the size from which an inspection runs on this cluster. */
  default long getMinimumSizeBytes() {
    return MINIMUM_SIZE_BYTES;
  }

  /** Stages the request's job, and calls {@code resultReader} before the job is discarded. */
  default <T> T runJob(QueryRequest request, Supplier<T> resultReader) {
    try {
      stageJob(request);
      return resultReader.get();
    } finally {
      discardJob(request);
    }
  }
}
