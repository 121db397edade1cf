package dev.stagewrite.cluster.api;

import dev.stagewrite.core.job.CommitResult;
import org.jspecify.annotations.Nullable;

/**
 * A job as its coordinator sees it. It has ended once {@code result} or {@code failure} is present.
 *
 * @param commitLatencyMillis from the last batch's report to the end of the commit
 */
public record JobProgress(
    JobKey key,
    int batchCount,
    int stagedBatchCount,
    long rowCount,
    long sizeBytes,
    int replayCount,
    double commitLatencyMillis,
    @Nullable CommitResult result,
    @Nullable Failure failure) {}
