package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.InjectedFaults;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.core.Digests;
import dev.stagewrite.core.Json;
import java.util.TreeMap;

/**
 * What a successor needs to continue a job, beside the job's own plan and records.
 *
 * @param optionsHash the digest of the query options, with which a client attaches
 * @param dispatchLimit the bound of the indexes that had been assigned when the entry was written
 */
record JobEntry(
    JobKey key,
    String optionsHash,
    boolean shouldCommit,
    InjectedFaults faults,
    int dispatchLimit) {
  static JobEntry of(JobSubmission submission) {
    return new JobEntry(
        submission.toKey(),
        Digests.computeSha256(Json.encodeValue(new TreeMap<>(submission.query().toOptions()))),
        submission.shouldCommit(),
        submission.faults(),
        0);
  }

  JobEntry withDispatchLimit(int limit) {
    return new JobEntry(key, optionsHash, shouldCommit, faults, limit);
  }
}
