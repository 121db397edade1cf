package dev.stagewrite.spark;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;

/**
 * Tells a retry from a second write with the same job id, whose rows would be skipped. A plan's
 * hash is comparable only within one session.
 */
final class CommittedQueries {
  private static final Cache<JobKey, Integer> PLAN_HASH_BY_JOB =
      Caffeine.newBuilder().maximumSize(10_000).build();

  private record JobKey(String sessionId, Location table, String jobId) {
    JobKey(WriteOptions options) {
      this(RunningQuery.getSessionId(), options.location(), options.jobId());
    }
  }

  private CommittedQueries() {}

  /** Records that the running query has committed its job. */
  static void recordQuery(WriteOptions options) {
    if (!options.isJobIdGenerated()) {
      PLAN_HASH_BY_JOB.put(new JobKey(options), RunningQuery.computePlanHash());
    }
  }

  /** Throws if another query of this session committed the running query's job. */
  static void checkSameQuery(WriteOptions options) {
    Integer committedHash = PLAN_HASH_BY_JOB.getIfPresent(new JobKey(options));
    if (committedHash != null && committedHash != RunningQuery.computePlanHash()) {
      throw StagewriteException.ofInvalidInput(
          "This session already committed job '%s' of table %s from another DataFrame. This write published nothing; if it is not a retry, give it its own job-id",
          options.jobId(), options.location());
    }
  }
}
